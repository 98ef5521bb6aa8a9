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


def after_a_drill_on_the_first_site(rig):
    rig.follow()
    code, said = rig.command("promote", "--yes", "--source-lost", "--site", "main")
    assert code == 0, f"the set-up has failed: {said}"


TWO_SITES_OF_RUN = dict(servers="a b", sites="sites.main.replica = {a}\nsites.recovery.replica = {b}", nodes={})


@expected_to_fail("a-promoted-first-site-has-to-leave-the-configuration", fails_with="the second site is not resynced")
@case(Cluster, **TWO_SITES_OF_RUN)
def resync_of_all_beside_a_promoted_first_site(rig):
    """The first site has been promoted, and the second is still fed."""
    after_a_drill_on_the_first_site(rig)
    code, said = rig.command("resync", "--all", "--yes")
    assert "has been promoted" not in said, "the second site is not resynced"
    assert code == 0, said


@expected_to_fail("a-promoted-first-site-has-to-leave-the-configuration", fails_with="run has ended with 2")
@case(Cluster, **TWO_SITES_OF_RUN)
def data_directory_is_lost_beside_a_promoted_first_site(rig):
    """The same, and then the data directory is lost."""
    after_a_drill_on_the_first_site(rig)
    rig.kill()
    shutil.rmtree(rig.folder / "tidemark-data")
    rig.source.sql("INSERT INTO bystander DEFAULT VALUES")
    rig.start()
    run = rig.processes["run"]
    assert eventually(lambda: run.poll() is not None or attempt(rig.b, "TABLE bystander") == [(1,)], 150), "nothing has happened"
    assert run.poll() is None, f"run has ended with {run.poll()}"
