"""What a user of the source, or a lost row, can still keep waiting."""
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


@expected_to_fail("index-builds-keep-a-resumed-sync-from-ending", fails_with="has all 600 changed rows to remove again")
@case()
def index_build_undoes_a_resumed_syncs_removals(rig):
    """The sync is killed once it has loaded the rows, which then change. A second for each row stands for a large table."""
    rig.source.sql("CREATE TABLE big (id int PRIMARY KEY, v int); INSERT INTO big SELECT generate_series(1, 600), 0")
    rig.replica.sql("""CREATE FUNCTION pg_catalog.hold() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
          IF to_regclass('tidemark_data.piece') IS NOT NULL THEN PERFORM pg_sleep(600) FROM tidemark_data.piece WHERE rows = 600; END IF; END $$;
        CREATE FUNCTION pg_catalog.dawdle() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(1); RETURN old; END';
        CREATE EVENT TRIGGER hold ON ddl_command_start WHEN TAG IN ('ALTER TABLE', 'CREATE INDEX') EXECUTE FUNCTION pg_catalog.hold()""")
    rig.start()
    staged(lambda: rig.replica.sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query ~ 'current_big'"), "no rows were loaded")
    rig.kill()
    rig.replica.sql("SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE application_name ~ '^tidemark '")
    (storage,), = rig.replica.sql("SELECT oid::regclass FROM pg_class WHERE relname ~ '^current_big_[0-9]+$'")
    rig.replica.sql(f"DROP EVENT TRIGGER hold; CREATE TRIGGER dawdle BEFORE DELETE ON {storage} FOR EACH ROW EXECUTE FUNCTION dawdle()")
    rig.source.sql("UPDATE big SET v = 1")
    rig.start()
    staged(lambda: rig.replica.sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query ~ 'DELETE FROM .*current_big'"), "nothing is removed")
    in_background(rig.source, "REINDEX TABLE CONCURRENTLY big")
    has_removed = f"SELECT 1 FROM {storage} HAVING count(*) < 600"
    staged(lambda: "no rows were being read" in rig.log() or rig.replica.sql(has_removed), "the sync has not given way")
    assert rig.replica.sql(has_removed), "the sync has given way, and has all 600 changed rows to remove again"


@expected_to_fail("lost-moved-row-before-a-schema-change-is-awaited-for-ever", fails_with="stands still")
@case(config='channels = 2\nplan."public.docs" = "0-1"')
def moved_row_is_lost_before_a_schema_change(rig):
    """Keys 1 and 3 have different channels. A trigger loses the row, and its sender waits at the schema change for the receiver."""
    rig.follow("""CREATE TABLE docs (id int PRIMARY KEY, body text); ALTER TABLE docs ALTER body SET STORAGE EXTERNAL;
                  INSERT INTO docs VALUES (1, repeat('x', 2500))""")
    rig.replica.sql("""CREATE FUNCTION forget() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
                       CREATE TRIGGER forget BEFORE INSERT ON tidemark_data.handover FOR EACH ROW EXECUTE FUNCTION forget()""")
    rig.source.sql("UPDATE docs SET id = 3; ALTER TABLE docs ADD note text; INSERT INTO docs SELECT generate_series(11, 30)")
    staged(lambda: rig.replica.sql("TABLE tidemark_data.awaited_row") or "missing from its former" in rig.log(), "no row is awaited")
    assert rig.caught_up(10), "the replica stands still"
