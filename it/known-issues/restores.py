"""Open bugs of restarts and restores that leave no witness."""
from cluster import *


def copy_of(server):
    server.tool("pg_ctl", "-D", server.folder, "-m", "fast", "stop")
    image = Path(f"{server.folder}.image")
    sh("cp", "-a", server.folder, image)
    server.start()
    return image


@expected_to_fail("paused-site-refuses-after-a-restart-of-everything", fails_with="readers get 40001")
@case()
def paused_site_refuses_after_a_restart_of_everything(rig):
    """The machine with the only node and the replica boots again during a pause."""
    rig.follow()
    assert rig.command("pause")[0] == 0, "the pause failed"
    rig.source.sql("INSERT INTO bystander DEFAULT VALUES")
    rig.kill()
    rig.replica.stop()
    rig.replica.start()
    rig.start()
    assert eventually(lambda: "paused" in rig.command("status")[1].lower(), 120, 1), "the pause is forgotten"
    eventually(lambda: attempt(rig.replica, "TABLE bystander") == [], 10)
    answer = attempt(rig.replica, "TABLE bystander")
    assert answer == [], f"readers get {answer}"


@expected_to_fail("restored-source-with-an-early-clock-commits-below-the-consistent-lsn", fails_with="a row has appeared")
@case(Cluster, **SINGLE)
def restored_source_with_an_early_clock_commits_below_the_consistent_lsn(rig):
    """The data directory is lost, and the source is restored to an image that lacks no commit. A replication origin's time stands for
    its clock."""
    rig.follow("CREATE TABLE t (k int PRIMARY KEY); SELECT pg_replication_origin_create('early')")
    rig.goes_on()
    image = copy_of(rig.source)
    rig.source.sql("SELECT pg_switch_wal()")
    rig.source.sql("SELECT pg_logical_emit_message(false, '', ''), txid_current()")
    assert rig.reaches(rig.replica, 120), "the replica stands still"
    rig.kill()
    shutil.rmtree(rig.folder / "tidemark-data")
    rig.source.restore(image)
    with contextlib.closing(session(rig.source)) as early:
        ask(early, "SELECT pg_replication_origin_session_setup('early')")
        ask(early, "SELECT pg_replication_origin_xact_setup('0/1', '2001-01-01'); INSERT INTO t VALUES (1)")
    for _ in range(3):
        rig.source.sql("SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal()")
    rig.start()
    eventually(lambda: attempt(rig.replica, "TABLE t") == [(1,)] or "was not there" in rig.log(), 120)
    assert attempt(rig.replica, "TABLE t") != [(1,)], "a row has appeared below an LSN that readers had seen"


@expected_to_fail("two-bad-disks-lose-acknowledged-frames", fails_with="never gets the row")
@case(Cluster, servers="replica", sites="replica = {replica}", nodes={name: f"roles = {ALL_ROLES}" for name in ("one", "two", "three")})
def two_bad_disks_lose_acknowledged_frames(rig):
    """Two of three nodes have acknowledged a frame, the source has released its WAL, and both return empty."""
    rig.follow()
    rig.kill("three")
    rig.replica.stop()
    rig.source.sql("INSERT INTO bystander DEFAULT VALUES")
    end = rig.source.sql("SELECT pg_current_wal_insert_lsn()")[0][0]
    released = f"SELECT 1 FROM pg_replication_slots WHERE confirmed_flush_lsn >= '{end}'"
    assert eventually(lambda: rig.source.sql(released), 120), "the source keeps the WAL"
    rig.kill()
    for name in ("one", "two"):
        shutil.rmtree(rig.folder / name)
    rig.replica.start()
    rig.start()
    assert eventually(lambda: attempt(rig.replica, "TABLE bystander") == [(1,)], 25), "the replica never gets the row"
