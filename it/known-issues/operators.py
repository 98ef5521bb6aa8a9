"""Open bugs that take an operator's step after a fault: a resync, a promotion, or an address that is used again."""
from cluster import *


def succeed(rig, *command):
    code, said = rig.command(*command, timeout=300)
    assert code == 0, f"the set-up has failed: {said}"


def insert_and_await(rig, server):
    rig.source.sql("INSERT INTO bystander VALUES (1)")
    return eventually(lambda: attempt(server, "TABLE bystander") == [(1,)], 240)


@expected_to_fail("a-resync-that-does-not-wait-misses-a-pause", fails_with="the request was taken during a pause")
@case(Cluster, **SINGLE)
def resync_that_does_not_wait_misses_a_pause(rig):
    """The slot is dropped while Tidemark is paused and stopped."""
    rig.follow()
    assert eventually(lambda: rig.command("pause")[0] == 0, 240), f"the set-up has failed: {rig.command('pause')}"
    rig.kill()
    drop = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots"
    assert eventually(lambda: attempt(rig.source, drop) == [], 120), "the set-up has failed: the slot stays"
    code, said = rig.command("resync", "--all", "--yes", "--no-wait")
    assert rig.replica.sql("SELECT requested FROM tidemark_data.full_resync") == [(False,)], f"the request was taken during a pause, with exit code {code}"
    assert "paused" in said, f"the set-up has failed: {said}"


@expected_to_fail("a-site-at-the-primarys-former-address-is-taken-for-the-source", fails_with="the empty site is taken for the source")
@case(Cluster, servers="near far moved", sites="sites.main.replica = {near}\nsites.recovery.replica = {far}", nodes={})
def site_at_the_primarys_former_address_is_taken_for_the_source(rig):
    """After a switchover the primary moves with its disk. Its machine is emptied, and replaces that of the second site."""
    rig.follow()
    succeed(rig, "switchover", "--yes", "--no-verify", "--site", "main")
    assert rig.settled(150), "the set-up has failed: the sites do not follow the new primary"
    rig.kill()
    rig.near.tool("pg_ctl", "-D", rig.near.folder, "-m", "fast", "-t", 120, "stop")
    rig.moved.restore(rig.near.folder)
    rig.near.wipe()
    rig.far.stop()
    rig.source = rig.moved  # For the file's "source". {source} stays the former source.
    rig.configure("sites.main.replica = {source}\nsites.recovery.replica = {near}")
    rig.moved.sql("INSERT INTO bystander VALUES (1)")
    rig.start()
    refusal = "the source is not the one that the replica was copied from"
    assert eventually(lambda: refusal in rig.log() or attempt(rig.near, "TABLE bystander") == [(1,)], 240), f"the set-up has failed: {rig.log()[-1000:]}"
    assert refusal not in rig.log(), "the empty site is taken for the source"
