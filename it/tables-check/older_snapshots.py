#!/usr/bin/python3 -B
"""Changes to the schema, each read by a snapshot from before every step of it, and by a new one.

    older_snapshots.py [NAME]...
"""
import sys
import time

from stand import Stand, ask, attempt

PLAIN = """CREATE TABLE t (id int PRIMARY KEY, n numeric(10, 2), s varchar(10), at timestamp(6));
INSERT INTO t SELECT i, i + 0.55, 'a ', '2020-01-01 00:00:00.777777' FROM generate_series(1, 5) i"""
KEYLESS = PLAIN.replace(" PRIMARY KEY", "")
PARTS = """CREATE TABLE t (id int, n numeric(10, 2), PRIMARY KEY (id)) PARTITION BY RANGE (id); CREATE INDEX ON t (n);
CREATE TABLE a PARTITION OF t FOR VALUES FROM (0) TO (10); CREATE TABLE b PARTITION OF t FOR VALUES FROM (10) TO (20);
CREATE TABLE m PARTITION OF t FOR VALUES FROM (20) TO (40) PARTITION BY RANGE (id);
CREATE TABLE c PARTITION OF m FOR VALUES FROM (20) TO (30); CREATE TABLE d PARTITION OF m FOR VALUES FROM (30) TO (40);
INSERT INTO t VALUES (1, 1), (11, 2), (21, 3), (31, 4)"""
DEFAULT = PARTS + "; CREATE TABLE z PARTITION OF t DEFAULT; INSERT INTO t VALUES (50, 5)"
HEIRS = PLAIN + "; CREATE TABLE a () INHERITS (t); INSERT INTO a VALUES (9, 9)"
ENUM = "CREATE TYPE e AS ENUM ('x', 'y'); CREATE TABLE t (id int, n numeric, e e); INSERT INTO t VALUES (1, 1, 'x'), (2, 2, 'y')"
BIG = "(SELECT string_agg(md5(i::text), '') FROM generate_series(1, 500) i)"
SWAP_LABELS = "ALTER TYPE e RENAME VALUE 'x' TO 'o'; ALTER TYPE e RENAME VALUE 'y' TO 'x'; ALTER TYPE e RENAME VALUE 'o' TO 'y'"
DETACH = "ALTER TABLE t DETACH PARTITION a"
CHANGES = {
    "add_default": [PLAIN, "ALTER TABLE t ADD x int NOT NULL DEFAULT 7", "ALTER TABLE t ALTER x SET DEFAULT 8"],
    "add_volatile": [PLAIN, "ALTER TABLE t ADD x float DEFAULT random()"],
    "add_stable": [KEYLESS, "ALTER TABLE t ADD x timestamptz DEFAULT now(), ADD y text[] DEFAULT '{NULL,\"a b\"}'"],
    "narrow": [PLAIN, "ALTER TABLE t ALTER n TYPE numeric(10, 1)", "ALTER TABLE t ALTER at TYPE timestamp(1)"],
    "widen": [KEYLESS, "ALTER TABLE t ALTER id TYPE int8", "ALTER TABLE t ALTER s TYPE text", "ALTER TABLE t ALTER s TYPE bpchar"],
    "using": [PLAIN, "ALTER TABLE t ALTER n TYPE numeric(10, 2) USING n * 2"],
    "zone": [PLAIN, "SET TimeZone = UTC; ALTER TABLE t ALTER at TYPE timestamptz"],
    "swap_columns": [PLAIN, "ALTER TABLE t RENAME id TO x; ALTER TABLE t RENAME n TO id; ALTER TABLE t RENAME x TO n"],
    "change_key": [KEYLESS, "ALTER TABLE t ADD PRIMARY KEY (id)", "ALTER TABLE t DROP CONSTRAINT t_pkey; INSERT INTO t TABLE t"],
    "generated": [PLAIN, "ALTER TABLE t ADD g numeric GENERATED ALWAYS AS (n * 2) STORED", "ALTER TABLE t ALTER g DROP EXPRESSION"],
    "swap_labels": [ENUM, SWAP_LABELS],
    "add_label": [ENUM, "ALTER TYPE e ADD VALUE 'w' BEFORE 'x'", "INSERT INTO t VALUES (3, 3, 'w')"],
    "composite": ["CREATE TYPE p AS (x int); CREATE TABLE t (id int, n numeric, p p); INSERT INTO t VALUES (1, 1, ROW(1))",
                  "ALTER TYPE p ADD ATTRIBUTE y int"],
    "swap_tables": [PLAIN + "; CREATE TABLE a (LIKE t); INSERT INTO a VALUES (9, 9)",
                    "ALTER TABLE t RENAME TO x; ALTER TABLE a RENAME TO t; ALTER TABLE x RENAME TO a"],
    "swap_schemas": [PLAIN + "; CREATE SCHEMA @_new; GRANT USAGE ON SCHEMA @_new TO risk; CREATE TABLE @_new.t (LIKE t);"
                     "GRANT SELECT ON @_new.t TO risk", "ALTER SCHEMA @ RENAME TO @_old; ALTER SCHEMA @_new RENAME TO @"],
    "view_for_table": [PLAIN, "ALTER TABLE t RENAME TO a; CREATE VIEW t AS SELECT * FROM a WHERE id > 2"],
    "unlogged": [PLAIN, "ALTER TABLE t SET UNLOGGED; DELETE FROM t WHERE id = 1; ALTER TABLE t SET LOGGED"],
    "reattach": [PARTS, DETACH, "UPDATE a SET id = 45", "ALTER TABLE t ATTACH PARTITION a FOR VALUES FROM (40) TO (50)"],
    "replace_partition": [PARTS, DETACH, "CREATE TABLE z PARTITION OF t FOR VALUES FROM (0) TO (10); INSERT INTO t VALUES (2, 9)"],
    "detach_and_write": [PARTS, DETACH, "INSERT INTO a VALUES (15, 1), (99, 1)", "TRUNCATE t"],
    "detach_and_truncate": [PARTS, DETACH, "INSERT INTO a SELECT generate_series(100, 250000), 1", "TRUNCATE a"],
    "detach_and_alter": [PARTS, DETACH, "ALTER TABLE a DROP n, ADD n text DEFAULT 'x'", "ALTER TABLE t ADD y int DEFAULT 1"],
    "detach_below_and_alter": [PARTS, "ALTER TABLE m DETACH PARTITION c", "ALTER TABLE t ADD y int DEFAULT 1",
                               "ALTER TABLE t RENAME n TO k", "ALTER TABLE t RENAME k TO n"],
    "detach_below_and_drop": [PARTS + "; ALTER TABLE t ADD y int DEFAULT 3", "ALTER TABLE m DETACH PARTITION c", "ALTER TABLE t DROP y"],
    "detach_and_drop_parent": [PARTS, DETACH, "DROP TABLE t", "CREATE TABLE t (LIKE a)"],
    "detach_two_levels": [PARTS, "ALTER TABLE m DETACH PARTITION c", "ALTER TABLE t DETACH PARTITION m", "INSERT INTO c VALUES (99, 1)"],
    "move_up": [PARTS, "ALTER TABLE t DETACH PARTITION m; ALTER TABLE m DETACH PARTITION c;"
                "ALTER TABLE t ATTACH PARTITION c FOR VALUES FROM (20) TO (30)"],
    "drop_subtree": [PARTS, "DROP TABLE m", "DROP TABLE a"],
    "drop_below": [PARTS, "DROP TABLE c", "DROP TABLE m"],
    "add_default_partition": [PARTS, DETACH, "CREATE TABLE z PARTITION OF t DEFAULT; INSERT INTO t VALUES (2, 9)"],
    "split_default": [DEFAULT, "DELETE FROM z; CREATE TABLE y PARTITION OF t FOR VALUES FROM (50) TO (60); INSERT INTO t VALUES (50, 6)"],
    "drop_beside_default": [DEFAULT, "DROP TABLE a; INSERT INTO t VALUES (2, 9)", "ALTER TABLE t DETACH PARTITION z"],
    "attach_emptied": [PARTS + "; CREATE TABLE z (LIKE t INCLUDING ALL); INSERT INTO z VALUES (99, 1)",
                       "DELETE FROM z; ALTER TABLE t ATTACH PARTITION z FOR VALUES FROM (50) TO (60)"],
    "attach_as_default": [PARTS + "; CREATE TABLE z (LIKE t INCLUDING ALL); INSERT INTO z VALUES (99, 1)",
                          "ALTER TABLE t ATTACH PARTITION z DEFAULT"],
    "heirs": [HEIRS, "ALTER TABLE a NO INHERIT t", "ALTER TABLE a INHERIT t", "ALTER TABLE t ADD x int DEFAULT 1", "DROP TABLE a"],
    "split_partitioned_default": [PARTS + "; CREATE TABLE z PARTITION OF t DEFAULT PARTITION BY HASH (id);"
                                  "CREATE TABLE z0 PARTITION OF z FOR VALUES WITH (MODULUS 1, REMAINDER 0); INSERT INTO t VALUES (50, 5)",
                                  "DELETE FROM z; CREATE TABLE y PARTITION OF t FOR VALUES FROM (50) TO (60)"],
    "split_leaving_default": [DEFAULT, "ALTER TABLE t DETACH PARTITION z", "CREATE TABLE y PARTITION OF t FOR VALUES FROM (50) TO (60)"],
    "detach_concurrently": [PARTS, DETACH + " CONCURRENTLY", "INSERT INTO a VALUES (5, 1)"],
    "swap_labels_with_key": [ENUM.replace("id int", "id int PRIMARY KEY"), SWAP_LABELS],
    "replace_view": [PLAIN + "; CREATE VIEW a AS TABLE t", "CREATE OR REPLACE VIEW a AS SELECT * FROM t WHERE id > 2",
                     "DROP VIEW a; CREATE VIEW a AS SELECT id FROM t"],
    "replace_function": [PLAIN + "; CREATE FUNCTION f() RETURNS int LANGUAGE sql RETURN 1; CREATE VIEW a AS SELECT f() AS id FROM t",
                         "CREATE OR REPLACE FUNCTION f() RETURNS int LANGUAGE sql RETURN 2"],
    "view_over_swap": [PLAIN + "; CREATE VIEW a AS TABLE t; CREATE TABLE z (LIKE t); INSERT INTO z VALUES (9, 9)",
                       "ALTER TABLE t RENAME TO x; ALTER TABLE z RENAME TO t; CREATE OR REPLACE VIEW a AS TABLE t; DROP TABLE x"],
    "view_over_resync": [PLAIN + "; CREATE VIEW a AS SELECT id, n FROM t", "ALTER TABLE t ALTER s TYPE int USING id"],
    "view_over_drops": [PARTS + "; CREATE VIEW z AS TABLE t", "DROP TABLE a", "DROP TABLE b"],
    "equal_keys": ["CREATE TABLE t (k numeric, f float, i interval, c bpchar, id int, n numeric, PRIMARY KEY (k, f, i, c));"
                   "INSERT INTO t VALUES (1.0, 0, '1 day', 'a', 1, 1), ('NaN', 'NaN', '0', '', 2, 2)",
                   "UPDATE t SET k = k * 1.0", "UPDATE t SET f = -f, i = '24 h', c = 'a ' WHERE id = 1"],
    "equal_rows": ["CREATE TABLE t (id int, n numeric, f float, j json, s text); INSERT INTO t VALUES"
                   "(1, 1.0, 0, '{}', ''), (1, 1.00, 0, '{}', ''), (1, 1.0, '-0', '{ }', NULL), (1, 1.0, 0, '{}', '')",
                   "DELETE FROM t WHERE n::text = '1.00'", "UPDATE t SET id = 2 WHERE s IS NULL"],
    "deferred_key": [PLAIN.replace("PRIMARY KEY", "PRIMARY KEY DEFERRABLE INITIALLY DEFERRED"), "UPDATE t SET id = 6 - id",
                     "UPDATE t SET id = 1; UPDATE t SET n = n + 1; UPDATE t SET id = n"],
    "moved_toast": [PARTS + "; ALTER TABLE t ADD s text; UPDATE t SET s = " + BIG, "UPDATE t SET id = (id + 12) % 40",
                    "UPDATE t SET id = id + 1; UPDATE t SET n = 0; UPDATE t SET id = id + 1"],
    "keyless_toast": [KEYLESS + "; ALTER TABLE t ADD x text; UPDATE t SET x = " + BIG, "UPDATE t SET id = 1", "ALTER TABLE t DROP x"],
    "other_order": [PARTS + "; CREATE TABLE z (o int, n numeric(10, 2), id int PRIMARY KEY); ALTER TABLE z DROP o",
                    "ALTER TABLE t ATTACH PARTITION z FOR VALUES FROM (50) TO (60); INSERT INTO t VALUES (50, 1)",
                    "ALTER TABLE t ADD x int DEFAULT 1, ADD y int DEFAULT 2", "UPDATE t SET id = 51 WHERE id = 1"],
    "bounds_of_time": ["SET TimeZone = 'Asia/Tokyo'; SET DateStyle = 'SQL, DMY';"
                       "CREATE TABLE t (at timestamptz, id int, n numeric) PARTITION BY RANGE (at);"
                       "CREATE TABLE a PARTITION OF t FOR VALUES FROM ('01/02/2020') TO ('02/02/2020');"
                       "INSERT INTO t VALUES ('01/02/2020', 1, 1)"],
    "bounds_of_text": ["SET standard_conforming_strings = off; CREATE TABLE t (s text, id int, n numeric) PARTITION BY LIST (s);"
                       r"CREATE TABLE a PARTITION OF t FOR VALUES IN (E'a\\b', NULL, 'é''');"
                       r"INSERT INTO t VALUES (E'a\\b', 1, 1), (NULL, 2, 2)"],
    "unchecked_domain": ["CREATE DOMAIN d AS int; CREATE TABLE t (id int, n numeric, d d); INSERT INTO t VALUES (1, 1, -1)",
                         "ALTER DOMAIN d ADD CHECK (VALUE > 0) NOT VALID"],
    "domain_with_default": [PLAIN + "; CREATE DOMAIN d AS int NOT NULL DEFAULT 5", "ALTER TABLE t ADD x d"],
    "not_null_at_once": [PLAIN, "ALTER TABLE t ADD x int; UPDATE t SET x = id; ALTER TABLE t ALTER x SET NOT NULL",
                         "ALTER TABLE t ALTER x DROP NOT NULL; UPDATE t SET x = NULL"],
    "index_that_would_fail": [PLAIN, "CREATE INDEX i ON t ((1 / id))", "DROP INDEX i; INSERT INTO t VALUES (0, 0)"],
    "collation": [PLAIN + "; UPDATE t SET s = (ARRAY['a', 'B', 'c', 'D', 'e'])[id]", 'ALTER TABLE t ALTER s TYPE varchar(10) COLLATE "C"'],
    "defaults_of_partitions": [PARTS + "; CREATE TABLE z (LIKE t INCLUDING ALL); INSERT INTO z VALUES (50, 1)",
                               "ALTER TABLE z ADD x int DEFAULT 2; ALTER TABLE t ADD x int DEFAULT 1;"
                               "ALTER TABLE t ATTACH PARTITION z FOR VALUES FROM (50) TO (60)", "VACUUM FULL z"],
    "identity_index": [PLAIN + "; ALTER TABLE t ALTER n SET NOT NULL; CREATE UNIQUE INDEX i ON t (n)",
                       "ALTER TABLE t REPLICA IDENTITY USING INDEX i", "UPDATE t SET id = id + 10", "DROP INDEX i"],
    "no_columns": [KEYLESS, "ALTER TABLE t DROP id, DROP n, DROP s, DROP at", "ALTER TABLE t ADD id int, ADD n int DEFAULT 1"],
}
# The conditions let the planner prune partitions by bounds that may be newer than the snapshot.
QUERIES = [f"SELECT count(*), min(r::text), max(r::text), sum(hashtext(r::text)) FROM {source}"
           for source in ("t r", "a r", "m r", "c r", "z r", "t r WHERE id = 50", "t r WHERE id < 10", "a r WHERE id > 10")]


def answers(session, schema):
    found = []
    for query in QUERIES:
        ask(session, f"SAVEPOINT s; SET search_path = {schema}")
        found.append(attempt(session, query))
        ask(session, "ROLLBACK TO s")
    return found


def snapshot(stand, server):
    session = stand.login(server, "risk")
    ask(session, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT")
    return session


def present(stand, server, schema):
    session = snapshot(stand, server)
    found = answers(session, schema)
    session.close()
    return found


def check(stand, name, steps):
    schema, older = "s_" + name, []
    stand.bank(f"CREATE SCHEMA {schema}; GRANT USAGE ON SCHEMA {schema} TO risk;"
               f"ALTER DEFAULT PRIVILEGES IN SCHEMA {schema} GRANT SELECT ON TABLES TO risk")
    for step in [*steps, "UPDATE t SET n = n + 100"]:
        stand.change(f"SET search_path = {schema}", step.replace("@", schema))
        truth, deadline = present(stand, stand.source, schema), time.monotonic() + 30
        while "40001" in str(got := present(stand, stand.replica, schema)) and time.monotonic() < deadline:
            time.sleep(0.2)
        yield from (f"after {step}: {query}: source {a}, replica {b}" for query, a, b in zip(QUERIES, truth, got) if a != b)
        for session, before in older:
            for query, a, b in zip(QUERIES, before, answers(session, schema)):
                if a != b and not str(b).startswith(("40001", "42P01", "42703")):
                    yield f"an older snapshot, after {step}: {query}: source had {a}, replica {b}"
        older.append((snapshot(stand, stand.replica), truth))
    for session, _ in older:
        session.close()


def run(stand, names):
    """Returns how many answers were wrong."""
    failures = 0
    for name in names or CHANGES:
        found = list(check(stand, name, CHANGES[name]))
        failures += len(found)
        print(name, "FAILS:" if found else "holds", *(f"\n  {each}" for each in found), flush=True)
    return failures


if __name__ == "__main__":
    with Stand() as started:
        started.follow()
        sys.exit(run(started, sys.argv[1:]) > 0)
