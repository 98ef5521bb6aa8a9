"""What a user of the source can still keep waiting."""
from cluster import *
from replica_locks import staged


@expected_to_fail("ddl-that-waits-for-a-standby-holds-up-capture", fails_with="stands still behind a commit")
@case(source={"extra": "synchronous_commit = local"})
def ddl_waits_for_a_standby_that_is_down(rig):
    """The standby is down, and nobody else waits for it."""
    def keep_committing():  # The checkpointer has to learn of the standby first.
        while not attempt(rig.source, "SET ROLE mallory; SET synchronous_commit = on; ALTER TABLE scratch ALTER id SET NOT NULL; INSERT INTO scratch DEFAULT VALUES"):
            time.sleep(0.1)

    rig.follow("CREATE ROLE mallory; CREATE TABLE scratch (id serial PRIMARY KEY); ALTER TABLE scratch OWNER TO mallory")
    rig.source.sql("ALTER SYSTEM SET synchronous_standby_names = absent")
    rig.source.sql("SELECT pg_reload_conf()")
    threading.Thread(target=keep_committing, daemon=True).start()
    staged(lambda: rig.source.sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query ~ 'mallory'"), "nothing waits")
    rig.source.sql("INSERT INTO bystander DEFAULT VALUES")
    assert rig.caught_up(10), "the replica stands still behind a commit"
