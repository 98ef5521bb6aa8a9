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
