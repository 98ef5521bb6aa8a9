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


@expected_to_fail("rebuilt-spare-copy-makes-the-gate-discard-intact-ones", fails_with="both shards were intact")
@case(Cluster, servers="head a1 a2 b", sites="sites.main.heads = [{head}]\nsites.main.shards = [[{a1}, {a2}], [{b}]]",
      config='channels = 4\napply.give-up = "3600s"\nplan."public.documents" = "0-3"', settings={"a1": "max_prepared_transactions = 1"})
def rebuilt_spare_makes_the_gate_discard_intact_copies(rig):
    """The spare copy is filled from the source, past a key update. The other copy of its shard has all it needs, and is only slow."""
    rig.follow(DOCUMENTS)
    with contextlib.closing(rig.stall(rig.a1, "documents")) as slow:
        ask(slow, "PREPARE TRANSACTION 'slow'")
    with contextlib.closing(rig.stall(rig.b, "documents")):
        rig.a1.stop()
        rig.a2.stop()
        rig.source.sql("UPDATE documents SET version = 1")
        rig.source.sql("UPDATE documents SET id = -id")
        seen = len(rig.log())
        rig.a2.wipe()
        staged(lambda: "copy main/0/1 is built" in rig.log()[seen:], "the spare is not built")
        rig.a1.start()
        staged(lambda: rig.a1.sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'relation' AND application_name ~ 'apply'"), "its peer is not back")
        seen = len(rig.log())
    harm = eventually(lambda: re.search(r"building \[.*main/1/0.*\] from the source", rig.log()[seen:]), 120)
    assert not harm, f"both shards were intact, and the log says: {harm[0]}"
