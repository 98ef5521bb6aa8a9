"""Open bugs of restarts and restores that leave no witness."""
from cluster import *


def copy_of(server):
    server.tool("pg_ctl", "-D", server.folder, "-m", "fast", "stop")
    image = Path(f"{server.folder}.image")
    sh("cp", "-a", server.folder, image)
    server.start()
    return image


@expected_to_fail("restarted-machine-stays-closed-while-the-source-is-down", fails_with="still refuses: 40001")
@case()
def restarted_machine_stays_closed_while_the_source_is_down(rig):
    """The only node and the replica restart with intact disks, while the source is down."""
    rig.follow()
    rig.kill()
    rig.source.stop()
    rig.replica.stop()
    rig.replica.start()
    rig.start()
    eventually(lambda: not refused(attempt(rig.replica, "TABLE bystander")), 20)
    answer = attempt(rig.replica, "TABLE bystander")
    assert answer == [], f"the replica still refuses: {answer}"


@expected_to_fail("short-restore-with-the-same-commit-times-goes-unnoticed", fails_with="is followed, and the replica has", race=True)
@case(Cluster, **SINGLE, settings={"source": "autovacuum = off"})
def short_restore_with_the_same_commit_times_goes_unnoticed(rig):
    """The first commit after the image has the same size and time in both histories. A replication origin's time stands for the clock.
    It is noticed if the source writes anything else before it."""
    def commit(value):
        with contextlib.closing(session(rig.source)) as timed:
            ask(timed, "SELECT pg_replication_origin_session_setup('clock')")
            ask(timed, f"SELECT pg_replication_origin_xact_setup('0/1', '2001-01-01'); INSERT INTO t VALUES ('{value}')")

    rig.follow("CREATE TABLE t (v text PRIMARY KEY); SELECT pg_replication_origin_create('clock')")
    rig.kill()
    image = copy_of(rig.source)
    commit("a")
    rig.start()
    assert eventually(lambda: attempt(rig.replica, "TABLE t") == [("a",)], 120), "the set-up has failed"
    rig.kill()
    rig.source.restore(image)
    commit("b")
    rig.source.sql("SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal()")
    rig.source.sql("INSERT INTO t VALUES ('c')")
    rig.start()
    eventually(lambda: attempt(rig.replica, "SELECT count(*) FROM t") == [(2,)] or "has lost WAL" in rig.log(), 120)
    answer = attempt(rig.replica, "TABLE t ORDER BY v")
    assert answer != [("a",), ("c",)], f"the source with b and c is followed, and the replica has {answer}"


@expected_to_fail("two-bad-disks-lose-frames-behind-a-stalled-site", fails_with="never gets the row")
@case(Cluster, servers="replica", sites="replica = {replica}", nodes={name: f"roles = {ALL_ROLES}" for name in ("one", "two", "three")},
      settings={"source": "max_slot_wal_keep_size = 100MB"})
def two_bad_disks_lose_frames_behind_a_stalled_site(rig):
    """The replica is down for more WAL than this source can spare. Two of three nodes have its frames, and return empty."""
    rig.follow()
    rig.kill("three")
    rig.replica.stop()
    rig.source.sql("INSERT INTO bystander DEFAULT VALUES")
    end = rig.source.sql("SELECT pg_current_wal_insert_lsn()")[0][0]
    for _ in range(4):
        rig.source.sql("SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal()")
    released = f"SELECT 1 FROM pg_replication_slots WHERE confirmed_flush_lsn >= '{end}'"
    assert eventually(lambda: rig.source.sql(released), 120), "the set-up has failed"
    rig.kill()
    for name in ("one", "two"):
        shutil.rmtree(rig.folder / name)
    rig.replica.start()
    rig.start()
    eventually(lambda: attempt(rig.replica, "TABLE bystander") == [(1,)] or "tidemark resync --all" in rig.log(), 120)
    assert attempt(rig.replica, "TABLE bystander") == [(1,)], "the replica never gets the row"


@expected_to_fail("setting-a-note-on-the-source-stops-replication", fails_with="is taken for a restored one")
@case()
def setting_a_note_on_the_source_stops_replication(rig):
    """A member of pg_write_all_data resets a sequence of Tidemark's."""
    rig.follow()
    rig.source.sql("INSERT INTO bystander DEFAULT VALUES")
    assert rig.caught_up(120), "the set-up has failed"
    rig.kill()
    rig.source.sql("SET ROLE pg_write_all_data; SELECT setval(oid, 1) FROM pg_class WHERE relname = 'read_limit'")
    rig.source.sql("DELETE FROM bystander")
    rig.start()
    eventually(lambda: attempt(rig.replica, "TABLE bystander") == [] or "has noted no reading" in rig.log(), 120)
    assert "has noted no reading" not in rig.log(), "the source is taken for a restored one"


@expected_to_fail("pause-without-the-source-is-lost-with-the-data-directory", fails_with="has moved on without a resume")
@case()
def pause_without_the_source_is_lost_with_the_data_directory(rig):
    """The source cannot note the pause. A limit on the sequence stands for a source that is down, and leaves capture alone."""
    rig.follow()
    (note,), = rig.source.sql("SELECT oid::regclass FROM pg_class WHERE relname = 'paused_at'")
    rig.source.sql(f"ALTER SEQUENCE {note} MAXVALUE 2")
    assert rig.caught_up(120) and eventually(lambda: rig.command("pause")[0] == 0, 120), "the set-up has failed"
    rig.kill()
    shutil.rmtree(rig.folder / "one")
    rig.source.sql(f"ALTER SEQUENCE {note} NO MAXVALUE; INSERT INTO bystander DEFAULT VALUES")
    rig.start()
    assert eventually(lambda: attempt(rig.replica, "TABLE bystander") == [(1,)] or "stays in force" in rig.log(), 120), "the set-up has failed"
    assert "stays in force" in rig.log(), "the replica has moved on without a resume"
