"""Open bugs that users of the source and the replica can run into."""
from runner import *

PG18 = {"binaries": release("18")}


def in_background(where, sql):
    return concurrent.futures.ThreadPoolExecutor().submit(attempt, where, sql)


def until(condition, seconds):
    deadline = time.monotonic() + seconds
    while not (met := condition()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return met


def client(name, *args, input=None):
    return subprocess.run([f"{PGBIN}/{name}", *args], text=True, input=input, capture_output=True)


@expected_to_fail("set-unlogged-fails-or-locks-early", fails_with="55000")
@case()
def set_unlogged_fails_in_an_old_snapshot(rig):
    """SET UNLOGGED fails if its table was published after the snapshot, and another transaction has locked the publication."""
    rig.follow("CREATE UNLOGGED TABLE staging (id int PRIMARY KEY)")
    with contextlib.closing(left_open(rig, "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT 1")) as old:
        rig.source.sql("ALTER TABLE staging SET LOGGED")
        assert until(lambda: rig.source.sql("SELECT pubname FROM pg_publication_tables WHERE tablename = 'staging'"), 120)
        locks = "".join(f"; COMMENT ON PUBLICATION {name} IS NULL" for name, in rig.source.sql("SELECT pubname FROM pg_publication"))
        with contextlib.closing(left_open(rig, "BEGIN" + locks)):
            assert not (error := attempt(old, "ALTER TABLE staging SET UNLOGGED")), error


@expected_to_fail("open-alter-type-holds-up-all-tables", fails_with="waits for the lock")
@case(config=LOGICAL)
def open_alter_type_stops_all_tables(rig):
    """The walsender waits for an open ALTER TYPE of a composite, and no table is replicated until it ends."""
    rig.follow("CREATE TYPE price AS (amount numeric, currency text); CREATE TABLE a (id int PRIMARY KEY, p price)")
    rig.kill()  # Any lag will do.
    rig.source.sql("INSERT INTO a VALUES (1, (1, 'EUR'))")
    migration = left_open(rig, "BEGIN; ALTER TYPE price ADD ATTRIBUTE note text")
    rig.start()
    rig.source.sql("INSERT INTO bystander DEFAULT VALUES")
    waiting = "SELECT 1 FROM pg_locks WHERE NOT granted AND relation = 'price'::regclass"
    until(lambda: rig.source.sql(waiting) or rig.caught_up(1), 180)
    assert rig.caught_up(10), "the source waits for the lock"
    ask(migration, "COMMIT")


@expected_to_fail("source-users-notice-the-sync-and-the-triggers", fails_with="permission denied|must be|not been populated")
@case()
def owners_dump_of_the_source_no_longer_restores(rig):
    """pg_dump of the source has Tidemark's schema, event triggers and publications, so its owner can no longer restore it."""
    rig.source.sql("CREATE ROLE app LOGIN; ALTER DATABASE postgres OWNER TO app")
    rig.source.sql("SET ROLE app; CREATE TABLE a (id int PRIMARY KEY)")
    owner = rig.source.uri.replace("postgres@", "app@")

    def dump_and_restore(name):
        rig.source.sql(f"CREATE DATABASE {name} OWNER app")
        dump = client("pg_dump", "--no-owner", owner)
        restore = client("psql", "-qX1", "-v", "ON_ERROR_STOP=1", owner.removesuffix("postgres") + name, input=dump.stdout)
        return (dump.returncode or restore.returncode) and dump.stderr + restore.stderr.partition("ERROR:")[2].splitlines()[0]

    assert not dump_and_restore("control")
    rig.start()
    assert rig.caught_up(90), rig.log()
    assert not (error := dump_and_restore("restored")), error


@expected_to_fail("source-users-notice-the-sync-and-the-triggers", fails_with="55P03")
@case()
def short_lock_timeout_fails_behind_the_initial_sync(rig):
    """The sync gives way after 0.2 to 0.3 s, so a statement with a shorter lock_timeout fails because of Tidemark."""
    rig.source.sql("""CREATE FUNCTION gate() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN  -- The planner calls it.
                        IF current_setting('application_name') = 'tidemark copy' THEN PERFORM pg_sleep(600); END IF; RETURN 0; END $$;
                      CREATE TABLE big (id int PRIMARY KEY); INSERT INTO big VALUES (1); CREATE INDEX ON big (id) WHERE id > gate()""")
    rig.start()
    reading = "SELECT 1 FROM pg_stat_activity WHERE application_name = 'tidemark copy' AND wait_event = 'PgSleep'"
    assert until(lambda: rig.source.sql(reading), 120), "the set-up has failed: no sync was seen"
    assert not (error := attempt(rig.source, "SET lock_timeout = '1ms'; ALTER TABLE big ADD c int")), error


@expected_to_fail("index-build-waits-for-a-sync-that-is-reading", fails_with="55P03")
@case()
def index_build_waits_for_a_sync_that_is_reading(rig):
    """The sleep stands for a large table. The index is on another one."""
    rig.source.sql("""CREATE FUNCTION gate() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN  -- The planner calls it.
                        IF current_setting('application_name') = 'tidemark copy' THEN PERFORM pg_sleep(600); END IF; RETURN 0; END $$;
                      CREATE TABLE big (id int PRIMARY KEY); INSERT INTO big VALUES (1); CREATE INDEX ON big (id) WHERE id > gate();
                      CREATE TABLE other (id int PRIMARY KEY)""")
    rig.start()
    reading = "SELECT 1 FROM pg_stat_activity WHERE application_name = 'tidemark copy' AND wait_event = 'PgSleep'"
    assert until(lambda: rig.source.sql(reading), 120), "the set-up has failed: no sync was seen"
    # On a busy machine the sync can miss a heartbeat, and lose its snapshot. It then starts again.
    for _ in range(3):
        assert not (error := attempt(connect(rig.source.uri, "SET lock_timeout = '15s'"), "CREATE INDEX CONCURRENTLY ON other (id)")), error
        assert until(lambda: rig.source.sql(reading), 120), "the set-up has failed: no sync was seen"
