from runner import *


@expected_to_fail("capture-cannot-start-during-a-refresh-of-the-secret", fails_with=r"stands still")
@case()
def capture_starts_during_a_refresh_of_the_secret(rig):
    """Capture waits for the view's lock, and all tables with it."""
    rig.follow()
    (slot,), = rig.source.sql("SELECT slot_name FROM pg_replication_slots WHERE NOT temporary")
    rig.kill()
    job = left_open(rig, f"BEGIN; REFRESH MATERIALIZED VIEW {slot}.signing_secret")
    rig.start()
    rig.source.sql("INSERT INTO bystander DEFAULT VALUES")
    deadline = time.monotonic() + 180
    while time.monotonic() < deadline and not rig.caught_up(1):
        if rig.source.sql(f"SELECT 1 FROM pg_locks WHERE NOT granted AND relation = '{slot}.signing_secret'::regclass"):
            break
    assert rig.caught_up(10), "the replica stands still"
    job.close()


@expected_to_fail("ddl-waits-for-a-lock-on-the-secret", fails_with=r"57014")
@case()
def ddl_waits_for_a_refresh_of_the_secret(rig):
    """A command on an unrelated table waits until its statement timeout."""
    rig.follow()
    (slot,), = rig.source.sql("SELECT slot_name FROM pg_replication_slots WHERE NOT temporary")
    job = left_open(rig, f"BEGIN; REFRESH MATERIALIZED VIEW {slot}.signing_secret")
    failure = attempt(rig.source, "SET statement_timeout = '5s'; CREATE TABLE t (id int PRIMARY KEY)")
    assert failure is None, failure
    job.close()


@expected_to_fail("a-stranger-can-replace-a-schema-that-is-dropped-by-hand", fails_with=r"was called", race=True)
@case()
def stranger_replaces_the_schema_after_the_check(rig):
    """A lock on a catalog holds the comparison between its check and its statement."""
    rig.follow("CREATE ROLE mallory; GRANT CREATE ON DATABASE postgres TO mallory; CREATE SEQUENCE calls")
    (slot,), = rig.source.sql("SELECT slot_name FROM pg_replication_slots WHERE NOT temporary")
    with contextlib.closing(session(rig.source)) as admin:
        ask(admin, f"""CREATE PROCEDURE replace_it() LANGUAGE plpgsql AS $$ BEGIN
            DROP SCHEMA {slot} CASCADE;
            SET LOCAL ROLE mallory;
            CREATE SCHEMA {slot};
            CREATE FUNCTION {slot}.is_selected(oid) RETURNS boolean LANGUAGE sql AS 'SELECT nextval(''public.calls'') > 0';
            RESET ROLE;
            LOCK pg_inherits;
            FOR i IN 1..3000 LOOP
              PERFORM pg_sleep(0.005), pg_stat_clear_snapshot();
              EXIT WHEN EXISTS (SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query LIKE '-- The version of each%');
            END LOOP;
          END $$""")
        rig.goes_on()
        ask(admin, "CALL replace_it()")
    time.sleep(3)
    assert not rig.source.sql("SELECT is_called FROM calls")[0][0], "the stranger's function was called"


@expected_to_fail("ddl-that-the-look-at-the-catalogs-misses", fails_with=r"the parent has", race=True)
@case(rig=lambda: Rig(source={"binaries": release("18")}))
def partition_is_detached_and_attached_unreported(rig):
    """Both happen while Tidemark is stopped. A reader in the way of a schema change holds the replica at an LSN in between."""
    rig.follow("""CREATE TABLE postings (id int PRIMARY KEY) PARTITION BY LIST (id);
                  CREATE TABLE one PARTITION OF postings FOR VALUES IN (1); INSERT INTO postings VALUES (1)""")
    rig.kill()
    rig.source.sql("SET event_triggers = off; ALTER TABLE postings DETACH PARTITION one")
    (detached,), = rig.source.sql("SELECT pg_current_wal_insert_lsn()")
    rig.source.sql("ALTER TABLE bystander ADD note text")
    (altered,), = rig.source.sql("SELECT pg_current_wal_insert_lsn()")
    rig.source.sql("SET event_triggers = off; ALTER TABLE postings ATTACH PARTITION one FOR VALUES IN (1)")
    with contextlib.closing(session(rig.replica)) as brake, contextlib.closing(session(rig.replica)) as reader:
        ask(brake, "BEGIN; TABLE public.bystander")
        rig.start()
        ask(reader, f"CALL tidemark.wait_for_lsn('{detached}', '120 s')")
        answer = attempt(reader, f"SELECT id FROM public.postings WHERE tidemark.consistent_lsn() <= '{altered}'")
    assert answer == [] or refused(answer), f"the parent has {answer}"
