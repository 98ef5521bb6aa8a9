"""Open bugs of a node's data directory."""
from cluster import *


@expected_to_fail("slot-of-a-lost-node-and-replica-keeps-wal", fails_with="the old slot stays")
@case()
def slot_of_a_lost_node_and_replica_stays(rig):
    """The node's data directory and the replica's database are both new."""
    rig.follow()
    (old,), = rig.source.sql("SELECT slot_name FROM pg_replication_slots WHERE NOT temporary")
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
