"""Open bugs of a node's data directory."""
from runner import *


@expected_to_fail("a-bookies-own-files-keep-a-small-disk-full", fails_with="stands still")
@case(config="channels = 2")
def bookie_has_little_room_above_its_reserve(rig):
    """The node has 60 MB above its reserve, and next to nothing is queued."""
    disk = rig.folder / "one"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1000m", "tmpfs", disk], check=True)
    rig.callback(lambda: (rig.kill(), subprocess.run(["umount", "-l", disk])))
    rig.follow("CREATE TABLE bulk (pad text)")
    rig.kill()
    rig.config.write_text(f'queue.reserve = "940MB"\n{rig.config.read_text()}')
    rig.start()
    for _ in range(30):  # It takes frames until it has looked at its disk.
        rig.source.sql("INSERT INTO bulk SELECT repeat('x', 4000) FROM generate_series(1, 1000)")
        assert rig.caught_up(15), "the replica stands still: " + " ".join(rig.command("status")[1].splitlines()[:2])


@expected_to_fail("record-of-the-heaps-is-lost-with-the-data-directory", fails_with="stands still, and no heap is named")
@case(config='channels = 2\nplan."public.bystander" = 0\nplan."public.wide" = 1')
def heap_and_data_directory_change_inside_a_commit(rig):
    """One channel has applied a commit with a wide row, and the other has not. Then the queues are made anew, by a node whose
    heap is too small for that row."""
    def stored(table):
        return rig.replica.sql(rf"SELECT oid::regclass::text FROM pg_class WHERE relname ~ '^current_{table}_\d+$'")[0][0]

    rig.follow("CREATE TABLE wide (id int PRIMARY KEY, a text, b text, c text)")
    rig.goes_on()
    with contextlib.closing(session(rig.replica)) as holder:
        ask(holder, f"BEGIN; LOCK {stored('bystander')} IN SHARE MODE")
        rig.source.sql("INSERT INTO wide SELECT 1, v, v, v FROM repeat('x', 2000000) v; INSERT INTO bystander DEFAULT VALUES")
        deadline = time.monotonic() + 90
        while not rig.replica.sql(f"SELECT id FROM {stored('wide')}"):
            assert time.monotonic() < deadline, "the set-up has failed"
            time.sleep(0.2)
        rig.kill()
        rig.replica.sql("SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE application_name ~ '^tidemark'")
    shutil.rmtree(rig.folder / "one")
    os.environ["TIDEMARK_OPTS"] = "-Xmx160m"
    rig.start()
    assert rig.caught_up(25) or "capture had a larger one" in rig.log(), \
        "the replica stands still, and no heap is named: " + " ".join(rig.command("status")[1].splitlines()[:2])


@expected_to_fail("slot-of-a-lost-node-and-replica-keeps-wal", fails_with="the old slot stays")
@case()
def slot_of_a_lost_node_and_replica_stays(rig):
    """The node's data directory and the replica's database are both new."""
    rig.follow()
    (old,), = rig.source.sql("SELECT slot_name FROM pg_replication_slots")
    rig.kill()
    shutil.rmtree(rig.folder / "one")
    rig.replica.stop()
    shutil.rmtree(rig.replica.folder)
    port, rig.replica = rig.replica.port, rig.server("replica", {})
    rig.replica.sql(f"ALTER SYSTEM SET port = {port}")
    rig.replica.stop()
    rig.replica.uri = rig.replica.uri.replace(f":{rig.replica.port}/", f":{port}/")
    rig.replica.start()
    rig.start()
    assert rig.caught_up(150), "the set-up has failed"
    assert (old,) not in rig.source.sql("SELECT slot_name FROM pg_replication_slots"), "the old slot stays"
