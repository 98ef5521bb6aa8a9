#!/usr/bin/python3 -B
"""Fixed orders of events between the source and a reader of real tables, all on one replicator.

    cases.py [NAME]...
"""
import contextlib
import random
import sys
import threading
import time

import psycopg2

from stand import Stand, ask, attempt

CASES = []


def case(body):
    CASES.append(body)
    return body


def require_right(stand, reader, statement, query):
    """The reader's next answer is the source's present one, or 40001."""
    got, truth = attempt(reader, statement), stand.read(stand.source, "risk", query)
    assert got == truth or str(got).startswith("40001"), f"{query}: source {truth}, replica {got}"


@contextlib.contextmanager
def prepared_reader(stand, name, more=""):
    """A partitioned table with its total, and a READ COMMITTED transaction that has read both by a prepared statement."""
    stand.change(f"""
        CREATE TABLE {name} (day int, amount int) PARTITION BY LIST (day);
        CREATE TABLE {name}_1 PARTITION OF {name} FOR VALUES IN (1); CREATE TABLE {name}_2 PARTITION OF {name} FOR VALUES IN (2);
        CREATE TABLE {name}_total (amount int); GRANT SELECT ON {name}, {name}_total TO risk; {more}""",
                 f"INSERT INTO {name} VALUES (1, 1), (2, 10); INSERT INTO {name}_total VALUES (11)")
    query = f"SELECT (SELECT sum(amount) FROM {name}), (TABLE {name}_total)"
    with contextlib.closing(stand.login(stand.replica, "risk")) as reader:
        ask(reader, f"PREPARE q AS {query}")
        ask(reader, "BEGIN")
        ask(reader, "EXECUTE q")
        yield lambda: require_right(stand, reader, "EXECUTE q", query)


def await_upkeep(stand):
    deadline = time.monotonic() + 60
    while stand.replica.sql("TABLE tidemark_data.detaching"):
        assert time.monotonic() < deadline, "a partition stays marked as detached"
        time.sleep(0.1)


@case
def prepared_plan_and_a_new_partition(stand):
    with prepared_reader(stand, "added") as check:
        stand.change("CREATE TABLE added_3 PARTITION OF added FOR VALUES IN (3)",
                     "INSERT INTO added VALUES (3, 100); UPDATE added_total SET amount = 111")
        check()


@case
def prepared_plan_and_an_attached_table(stand):
    with prepared_reader(stand, "joined", "CREATE TABLE joined_3 (LIKE joined); INSERT INTO joined_3 VALUES (3, 100)") as check:
        stand.change("ALTER TABLE joined ATTACH PARTITION joined_3 FOR VALUES IN (3); UPDATE joined_total SET amount = 111")
        check()


@case
def prepared_plan_and_a_dropped_partition(stand):
    with prepared_reader(stand, "dropped") as check:
        stand.change("DROP TABLE dropped_1; UPDATE dropped_total SET amount = 10")
        await_upkeep(stand)
        check()


@case
def prepared_plan_and_a_partition_detached_beside_a_default(stand):
    with prepared_reader(stand, "parted", "CREATE TABLE parted_rest PARTITION OF parted DEFAULT") as check:
        stand.change("ALTER TABLE parted DETACH PARTITION parted_1; UPDATE parted_total SET amount = 10")
        check()


def stale_plan(name, schema, query, change, by_superuser=""):
    """A READ COMMITTED transaction executes the prepared query before the change, and again after a later commit."""
    def body(stand):
        path = f"SET search_path = {name};"
        stand.bank(f"CREATE SCHEMA {name}; GRANT USAGE ON SCHEMA {name} TO PUBLIC; {path}"
                   "CREATE TABLE t (a int, b int); INSERT INTO t VALUES (1, 1)")
        stand.source.sql(path + (by_superuser or "SELECT"))
        stand.change(path + schema)
        with contextlib.closing(stand.login(stand.replica, "risk")) as reader:
            ask(reader, f"{path} PREPARE q AS {query}")
            ask(reader, "BEGIN; EXECUTE q")
            stand.source.sql(path + change)
            stand.change(path + "INSERT INTO t VALUES (10, 10)")
            with contextlib.suppress(psycopg2.InterfaceError):
                if not str(attempt(reader, "SHOW work_mem")).startswith(("57P01", "None")):  # It may have been evicted.
                    require_right(stand, reader, "EXECUTE q", path + query)
    body.__name__ = name
    CASES.append(body)


SUM, VIEW = "SELECT sum(a) FROM t", "CREATE VIEW v AS SELECT a FROM t; GRANT SELECT ON v TO risk"
stale_plan("revoked_table", "GRANT SELECT ON t TO risk", SUM, "REVOKE SELECT ON t FROM risk")
stale_plan("revoked_from_public", "GRANT SELECT ON t TO PUBLIC", SUM, "REVOKE SELECT ON t FROM PUBLIC")
stale_plan("revoked_column", "GRANT SELECT (a, b) ON t TO risk", SUM, "REVOKE SELECT (a) ON t FROM risk")
stale_plan("revoked_view", VIEW, "SELECT sum(a) FROM v", "REVOKE SELECT ON v FROM risk")
stale_plan("dropped_view", VIEW, "SELECT sum(a) FROM v", "DROP VIEW v")
stale_plan("narrowed_view", VIEW, "SELECT sum(a) FROM v", "CREATE OR REPLACE VIEW v AS SELECT a FROM t WHERE a < 5")
stale_plan("recreated_view", VIEW, "SELECT sum(a) FROM v", "DROP VIEW v;" + VIEW.replace("SELECT a", "SELECT -a AS a"))
stale_plan("view_made_invokers", VIEW, "SELECT sum(a) FROM v", "ALTER VIEW v SET (security_invoker)")
stale_plan("view_given_away", VIEW, "SELECT sum(a) FROM v", "ALTER VIEW v OWNER TO clerk")
stale_plan("table_given_away", "SELECT", SUM, "ALTER TABLE t OWNER TO bank", "ALTER TABLE t OWNER TO risk; GRANT ALL ON t TO bank")
stale_plan("row_security", "GRANT SELECT ON t TO risk", SUM, "ALTER TABLE t ENABLE ROW LEVEL SECURITY")
stale_plan("recreated_table", "GRANT SELECT ON t TO risk", SUM, "DROP TABLE t; SET ROLE bank; CREATE TABLE t (a int, b int)")
stale_plan("new_heir", "GRANT SELECT ON t TO risk", SUM, "CREATE TABLE c () INHERITS (t); INSERT INTO c VALUES (100)")
stale_plan("lost_heir", "GRANT SELECT ON t TO risk; CREATE TABLE c () INHERITS (t); INSERT INTO c VALUES (100)", SUM, "DROP TABLE c")
DEFINER = "CREATE FUNCTION f() RETURNS int8 SECURITY DEFINER LANGUAGE sql RETURN (SELECT sum(a) FROM t)"
stale_plan("revoked_function", DEFINER, "SELECT f()", "REVOKE EXECUTE ON FUNCTION f FROM PUBLIC")
stale_plan("dropped_function", DEFINER, "SELECT f()", "DROP FUNCTION f")


@case
def row_security_in_a_parallel_worker(stand):
    """The source's own function reads the table, and an ordinary parallel scan calls it."""
    stand.change("""
        CREATE TABLE pay (who name, amount int); INSERT INTO pay VALUES ('risk', 1), ('clerk', 1000);
        ALTER TABLE pay ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON pay USING (who = current_user);
        CREATE TABLE lines AS SELECT generate_series(1, 1000) AS id; GRANT SELECT ON pay, lines TO risk;
        CREATE FUNCTION paid(int) RETURNS int8 STABLE PARALLEL SAFE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT sum(amount) FROM pay); END'""")
    query = ("SET parallel_setup_cost = 0; SET min_parallel_table_scan_size = 0; SET parallel_leader_participation = off;"
             "SELECT max(paid(id)) FROM lines")
    got = stand.read(stand.replica, "risk", query)
    assert got == [(1,)] or str(got).startswith("42501"), f"source {stand.read(stand.source, 'risk', query)}, replica {got}"


@case
def no_user_writes(stand):
    stand.change("CREATE TYPE mood AS ENUM ('x'); CREATE TABLE kept (id int PRIMARY KEY, m mood); INSERT INTO kept VALUES (1, 'x');"
                 "CREATE TABLE cut (id int) PARTITION BY LIST (id); GRANT ALL ON kept, cut TO risk;"
                 "CREATE VIEW on_kept AS TABLE kept; GRANT ALL ON on_kept TO risk")
    stand.replica.sql("CREATE ROLE scribe LOGIN IN ROLE pg_write_all_data, pg_read_all_data")
    writes = [
        "DELETE FROM kept", "DELETE FROM on_kept", "WITH w AS (DELETE FROM kept) SELECT", "EXPLAIN ANALYZE DELETE FROM kept",
        "MERGE INTO kept USING (SELECT) s ON true WHEN MATCHED THEN DELETE", "COPY (DELETE FROM kept RETURNING id) TO '/dev/null'",
        "COPY kept FROM '/dev/null'", "TRUNCATE kept", "SELECT FROM kept FOR KEY SHARE", "LOCK on_kept",
        "CREATE TABLE own () INHERITS (kept)", "CREATE TABLE own PARTITION OF cut DEFAULT",
        "CREATE TABLE own (LIKE kept); ALTER TABLE own INHERIT kept", "CREATE TABLE own (id int REFERENCES kept)",
        "CREATE TABLE own (id int); ALTER TABLE kept INHERIT own", "CREATE SCHEMA own CREATE UNIQUE INDEX ON public.kept (m)",
        "CREATE TABLE own (LIKE kept) PARTITION BY LIST (id); ALTER TABLE own ATTACH PARTITION kept DEFAULT",
        "ALTER TYPE mood RENAME VALUE 'x' TO 'y'", "DROP TYPE mood CASCADE", "DROP SCHEMA public CASCADE"]
    books = ["UPDATE tidemark.consistent SET lsn = lsn + 1", "DELETE FROM tidemark_data.guarded_table",
             "UPDATE tidemark_data.real_table SET limits = NULL", "UPDATE tidemark.real_tables SET limits = NULL", "SET tidemark.writer = on"]
    passed = []
    for role in "risk", "bank", "scribe", "postgres":
        for statement in writes + books * (role in ("risk", "bank")):
            with contextlib.closing(stand.login(stand.replica, role)) as session:
                if not isinstance(attempt(session, f"BEGIN; {statement}"), str):
                    passed.append((role, statement))
    assert not passed, passed


@case
def one_migration_of_many_tables_beside_short_reports(stand):
    """Each report takes 30 ms, and reads two of the tables."""
    names = [f"migrated_{i}" for i in range(12)]
    stand.change("".join(f"CREATE TABLE {name} (id int); GRANT SELECT ON {name} TO risk;" for name in names))
    ends = threading.Event()

    def report():
        while not ends.is_set():
            stand.read(stand.replica, "risk", "TABLE {}; SELECT pg_sleep(0.03); TABLE {}".format(*random.sample(names, 2)))

    for _ in range(12):
        threading.Thread(target=report).start()
    try:
        stand.bank("".join(f"ALTER TABLE {name} ADD x int;" for name in names))
        assert stand.caught_up(45), "the replica stands still"
    finally:
        ends.set()


def run(stand, names):
    """Returns how many have failed."""
    failures = 0
    for body in CASES:
        if not names or body.__name__ in names:
            try:
                body(stand)
                print(body.__name__, "holds", flush=True)
            except AssertionError as failure:
                failures += 1
                print(body.__name__, "FAILS:", failure, flush=True)
    return failures


if __name__ == "__main__":
    with Stand() as started:
        started.follow()
        sys.exit(run(started, sys.argv[1:]) > 0)
