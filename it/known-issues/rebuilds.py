"""Open bugs of shards that have lost their rows."""
from cluster import *

DOCUMENTS = """
CREATE TABLE documents (id int PRIMARY KEY, version int, body text);
ALTER TABLE documents ALTER body SET STORAGE EXTERNAL;
INSERT INTO documents SELECT i, 0, repeat('x', 2500) FROM generate_series(1, 50) i;
"""


def staged(condition, what):
    assert eventually(condition, 150), f"the set-up has failed: {what}"


@expected_to_fail("shards-rebuild-each-other-in-turn", fails_with="shard 0 was intact")
@case(Cluster, servers="head a b1 b2", sites="sites.main.heads = [{head}]\nsites.main.shards = [[{a}], [{b1}, {b2}]]",
      config='channels = 4\nplan."public.documents" = "0-3"')
def shard_that_lacks_a_moved_row_is_not_rebuilt_with_the_other(rig):
    """Shard 1 is rebuilt past a key update. Shard 0 gets there while an event trigger holds up the build of the second copy."""
    rig.b2.sql("""CREATE FUNCTION pg_catalog.hang() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(3600); END';
                  CREATE EVENT TRIGGER hang ON ddl_command_start WHEN TAG IN ('CREATE SCHEMA') EXECUTE FUNCTION pg_catalog.hang()""")
    empty_and_slow = rig.b2.backup()
    rig.b2.sql("DROP FUNCTION pg_catalog.hang CASCADE")
    rig.follow(DOCUMENTS)
    rig.b1.stop()
    rig.b2.stop()
    with contextlib.closing(rig.stall(rig.a, "documents")):
        rig.source.sql("UPDATE documents SET version = 1")
        rig.source.sql("UPDATE documents SET id = -id")
        seen = len(rig.log())
        rig.b1.wipe()
        staged(lambda: "copy main/1/0 is built" in rig.log()[seen:], "the first copy is not built")
        rig.b2.restore(empty_and_slow)
        staged(lambda: "building copy main/1/1" in rig.log()[seen:], "the second copy is not being built")
        seen = len(rig.log())
    outcome = r"closed public.documents|building \[.*\] from the source|site main has caught up"
    staged(lambda: re.search(outcome, rig.log()[seen:]), "shard 0 has not got to the key update")
    harm = re.search(r"closed public.documents|building \[main/0/0\] from the source", rig.log()[seen:])
    assert not harm, f"shard 0 was intact, and the log says: {harm[0]}"


@expected_to_fail("head-denies-a-table-that-an-old-shard-lacks", fails_with="42P01")
@case(Cluster, **ONE_COPY)
def head_denies_a_table_that_an_old_shard_lacks(rig):
    """The shard returns with a disk from before an ALTER TABLE, and is kept from catching up. The reader begins as the documents advise."""
    rig.follow()
    image = rig.a.backup()
    rig.source.sql("UPDATE accounts SET balance = 0")
    rig.source.sql("ALTER TABLE accounts ADD note text")
    assert rig.caught_up(150), "the set-up has failed"
    rig.kill()
    rig.a.restore(image)
    with contextlib.closing(rig.stall(rig.a)), contextlib.closing(left_open(rig, "BEGIN; SELECT txid_current()")):
        rig.start()
        deadline = time.monotonic() + 120
        while time.monotonic() < deadline:
            answer = attempt(rig.head, "SELECT tidemark.consistent_lsn(); SELECT count(*) FROM accounts")
            assert "42P01" not in answer, answer
            time.sleep(0.2)
