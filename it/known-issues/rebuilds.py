"""Open bugs of shards that have lost their rows."""
from cluster import *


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
