"""What a promotion still gets wrong, after a loss or with a hostile user."""
from runner import *


def promote(rig, *options):
    code, said = rig.command("promote", "--yes", *options)
    if code:
        raise RuntimeError(said)


def await_text(rig, table, known):
    deadline = time.monotonic() + 60
    while not rig.replica.sql(f"SELECT 1 FROM {table} WHERE body ~ '{known}'"):
        if time.monotonic() > deadline:
            raise TimeoutError(table)
        time.sleep(0.1)


def lose_source_after(rig, statement, table, known):
    """Once the replica's `table` has the text `known`, a lock keeps it so, as if the source were lost before capture had looked again."""
    await_text(rig, table, known)
    with contextlib.closing(session(rig.replica)) as blocker:
        ask(blocker, f"BEGIN; LOCK {table} IN SHARE MODE")
        rig.source.sql(statement)
        if not rig.caught_up(60):
            raise TimeoutError(statement)
        rig.source.stop()
        rig.kill()
        rig.replica.sql("SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE application_name ~ '^tidemark '")
    promote(rig, "--source-lost", "--replica", rig.replica.uri)


@expected_to_fail("promotion-runs-a-function-whose-name-is-computed", fails_with="ran as a superuser")
@case()
def promotion_runs_a_function_whose_name_is_computed(rig):
    """A superuser's index calls a superuser's function, which puts the name of an ordinary role's together."""
    rig.follow("""CREATE ROLE mallory; CREATE FUNCTION allowed() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
          IF current_setting('is_superuser')::bool AND current_user = 'postgres' THEN RAISE LOG 'run as a %', 'superuser'; END IF;
          RETURN true; END $$;
        ALTER FUNCTION allowed OWNER TO mallory;
        CREATE FUNCTION wanted() RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT public.allo' || 'wed()'; RETURN true; END $$;
        CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1); CREATE INDEX ON accounts (id) WHERE wanted()""")
    promote(rig)
    assert "run as a superuser" not in Path(f"{rig.replica.folder}.log").read_text(), "an ordinary role's code ran as a superuser"


@expected_to_fail("promotion-runs-a-function-whose-name-is-computed", fails_with="ran as a superuser")
@case()
def promotion_plans_a_query_that_is_a_string(rig):
    """A superuser's materialized view hands a query to ts_stat(). It reads an ordinary role's table, whose index has her function."""
    rig.follow("""CREATE ROLE mallory; CREATE FUNCTION allowed() RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
          IF current_user = 'postgres' THEN RAISE LOG 'run as a %', 'superuser'; END IF;
          RETURN true; END $$;
        CREATE TABLE notes (id int PRIMARY KEY, body tsvector); CREATE INDEX ON notes (id) WHERE allowed();
        ALTER FUNCTION allowed OWNER TO mallory; ALTER TABLE notes OWNER TO mallory;
        CREATE MATERIALIZED VIEW words AS SELECT * FROM ts_stat('SELECT body FROM public.notes')""")
    promote(rig)
    assert "run as a superuser" not in Path(f"{rig.replica.folder}.log").read_text(), "an ordinary role's code ran as a superuser"


@expected_to_fail("ddl-beside-a-long-lock-counts-as-unread", fails_with="accept-old-grants")
@case()
def grant_beside_a_long_lock_counts_as_unread(rig):
    """The grant is on another table than the lock. No length of waiting helps."""
    rig.follow("CREATE TABLE busy (id serial PRIMARY KEY); CREATE ROLE clerk")
    await_text(rig, "tidemark.definitions", "busy")
    with contextlib.closing(left_open(rig, "BEGIN; LOCK busy")):
        rig.source.sql("GRANT SELECT ON bystander TO clerk")
        rig.goes_on()
        time.sleep(5)
        rig.kill()
    rig.source.stop()
    said = rig.command("promote", "--yes", "--source-lost", "--replica", rig.replica.uri)[1]
    assert "--accept-old-grants" not in said, said


@expected_to_fail("promotion-leaves-out-a-parent-whose-key-was-not-read", fails_with="42P01")
@case()
def promotion_leaves_out_a_parent_with_a_new_level(rig):
    """A partition that is itself partitioned, by a user's function, is created just before the source is lost."""
    rig.follow("CREATE FUNCTION twice(int) RETURNS int IMMUTABLE RETURN 2 * $1;"
               "CREATE TABLE postings (day int) PARTITION BY LIST (day); CREATE TABLE monday PARTITION OF postings FOR VALUES IN (1)")
    lose_source_after(rig, "CREATE TABLE tuesday PARTITION OF postings FOR VALUES IN (2) PARTITION BY LIST (twice(day));"
                           "CREATE TABLE morning PARTITION OF tuesday DEFAULT; INSERT INTO postings VALUES (1), (2)", "tidemark.definitions", "monday")
    assert (answer := attempt(rig.replica, "SELECT count(*) FROM postings")) == [(2,)], answer


@expected_to_fail("promotion-leaves-out-a-parent-whose-key-was-not-read", fails_with=r"has the bound FOR VALUES IN \('\(open\)'\)")
@case()
def promotion_keeps_an_old_bound_of_a_users_type(rig):
    """A partition is attached again with a wider bound of a composite type just before the source is lost."""
    rig.follow("""CREATE TYPE stage AS (name text); CREATE TABLE orders (stage stage) PARTITION BY LIST (stage);
        CREATE TABLE pending PARTITION OF orders FOR VALUES IN ('(open)'); INSERT INTO orders VALUES ('(open)')""")
    lose_source_after(rig, "ALTER TABLE orders DETACH PARTITION pending; ALTER TABLE orders ATTACH PARTITION pending FOR VALUES IN ('(open)', '(held)')",
                      "tidemark.definitions", "pending")
    (bound,), = rig.replica.sql("SELECT pg_get_expr(relpartbound, oid) FROM pg_class WHERE oid = 'pending'::regclass")
    assert bound == "FOR VALUES IN ('(open)', '(held)')", f"the partition has the bound {bound}"
