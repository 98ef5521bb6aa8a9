"""What a user of the source can still keep waiting."""
from cluster import *
from interference import in_background
from replica_locks import staged


@expected_to_fail("any-role-on-the-source-can-hold-up-capture", fails_with="stands still behind a lock")
@case()
def ordinary_role_queues_a_lock_on_a_note(rig):
    """CREATE RULE asks for its lock before it checks the owner, and waits behind a reader of the same role."""
    rig.follow("CREATE ROLE mallory")
    (note,), = rig.source.sql("SELECT oid::regclass FROM pg_class WHERE relname = 'read_limit'")
    with contextlib.closing(left_open(rig, f"SET ROLE mallory; BEGIN; TABLE {note}")) as reader:
        in_background(rig.source, f"SET ROLE mallory; CREATE RULE r AS ON INSERT TO {note} DO NOTHING")
        only_the_reader_is_ahead = f"""SELECT 1 FROM pg_locks WHERE relation = '{note}'::regclass
            HAVING bool_or(NOT granted AND mode = 'AccessExclusiveLock') AND count(*) FILTER (WHERE granted) = 1"""
        staged(lambda: rig.source.sql(only_the_reader_is_ahead), "nothing waits")
        (limit,), = ask(reader, f"SELECT last_value FROM {note}")
        while number(rig.source.sql("SELECT pg_current_wal_insert_lsn()")[0][0]) <= limit:
            rig.source.sql("SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal()")
        rig.source.sql("INSERT INTO bystander DEFAULT VALUES")
        assert rig.caught_up(10), "the replica stands still behind a lock"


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
