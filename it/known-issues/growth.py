from runner import *


@expected_to_fail("a-cluster-of-one-node-could-not-grow", fails_with=r"the bookie does not start")
@case()
def cluster_of_one_node_gets_a_second(rig):
    """An apply node is added to a cluster file that had one node, and that one is restarted."""
    rig.follow()
    rig.kill()
    with open(rig.config, "a") as config:
        config.write(f'\n[nodes.two]\nroles = ["apply"]\nport = {free_ports(5)}\n')
    rig.start()
    rig.source.sql("INSERT INTO bystander DEFAULT VALUES")
    deadline = time.monotonic() + 120
    while not rig.caught_up(1):
        assert "is not matching with" not in rig.log(), "the bookie does not start"
        assert time.monotonic() < deadline, "it did not resume"
