"""Open bugs of heads and shards."""
from cluster import *


@expected_to_fail("server-that-goes-back-without-a-restart-answers", fails_with="a reader had seen")
@case(Cluster, servers="replica other", sites="replica = {replica}", nodes={})
def machine_that_gets_its_address_back_answers_with_less(rig):
    """Another machine stands in for the replica for a while. Then the first returns, with no restart and no gate."""
    def move_address(old, new):
        sh(*old.inside, "ip", "address", "delete", f"{rig.replica.host}/24", "dev", "eth0")
        sh(*new.inside, "ip", "address", "add", f"{rig.replica.host}/24", "dev", "eth0")
        sh("ip", "neighbour", "flush", "all")

    rig.follow()
    rig.kill()
    rig.other.restore(rig.replica.backup())
    move_address(rig.replica, rig.other)
    rig.source.sql("INSERT INTO bystander DEFAULT VALUES")
    rig.start()
    assert eventually(lambda: attempt(rig.replica, "TABLE bystander") == [(1,)], 150), "the set-up has failed"
    rig.kill()
    move_address(rig.other, rig.replica)
    answer = attempt(rig.replica, "TABLE bystander")
    assert refused(answer) or answer == [(1,)], f"a reader had seen one row, and now gets {answer}"
