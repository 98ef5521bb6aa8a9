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


@expected_to_fail("many-changes-behind-a-frozen-read-stop-the-site", fails_with="the site stands still")
@case(shards=1, config='channels = 4\napply.evict-after = "1s"',
      replica={"extra": "max_connections = 100\nmax_locks_per_transaction = 32"})
def many_changes_behind_a_frozen_read_stop_the_site(rig):
    """A prepared transaction stands for the reader. The head can keep 106 names."""
    rig.follow()
    rig.replica.sql("BEGIN; LOCK bystander IN ACCESS SHARE MODE; PREPARE TRANSACTION 'reader'")
    rig.source.sql("ALTER TABLE bystander ADD later int")
    assert rig.caught_up(150), "the set-up has failed"
    rig.source.sql("".join(f"CREATE TABLE t{number} (id int);" for number in range(110)))
    assert eventually(lambda: "too many tables have changed" in rig.log() or rig.caught_up(1), 150), "the set-up has failed"
    assert rig.caught_up(5), "the site stands still"


@expected_to_fail("locked-table-of-a-user-holds-up-a-head", fails_with="the site stands still")
@case(shards=1, config='channels = 4\napply.evict-after = "500ms"')
def locked_table_of_a_user_holds_up_a_head(rig):
    """A prepared transaction keeps a user's table from being renamed."""
    rig.follow()
    rig.replica.sql("CREATE TABLE reports AS SELECT 2 AS id")
    rig.replica.sql("BEGIN; TABLE reports; PREPARE TRANSACTION 'reader'")
    rig.source.sql("CREATE TABLE reports (id int)")
    waiting = "SELECT 1 FROM pg_locks WHERE relation = 'reports'::regclass AND NOT granted"
    assert eventually(lambda: rig.replica.sql(waiting) or rig.caught_up(0.1), 150), "the set-up has failed"
    assert rig.caught_up(20), "the site stands still"


@expected_to_fail("head-that-alone-survives-is-left-behind", fails_with="the head is refused")
@case(Cluster, **ONE_COPY)
def head_alone_survives(rig):
    """The only node and the only copy return empty."""
    rig.follow()
    rig.kill()
    shutil.rmtree(rig.folder / "one")
    rig.a.wipe()
    rig.source.sql("INSERT INTO bystander DEFAULT VALUES")
    rig.start()
    refusal = "is not a head of this replicator"
    assert eventually(lambda: refusal in rig.log() or attempt(rig.head, "TABLE bystander") == [(1,)], 150), "the set-up has failed"
    assert refusal not in rig.log(), "the head is refused"
