#!/usr/bin/python3 -B
"""What the replica's planner counts on: indexes on changed code, uniqueness and checks. First case by case, then under load and kills.

    trust.py [SEED [SECONDS [CASE...]]]

A query that may use an index or a constraint has to give what the same condition gives where it can use none.
"""
import collections
import contextlib
import os
import random
import sys
import threading
import time

import psycopg2

from stand import Stand, ask, attempt

BODY = "CREATE OR REPLACE FUNCTION {}(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN {}; END $$"
TRY = "CREATE FUNCTION @.f(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN n::@.d; EXCEPTION WHEN check_violation THEN RETURN 20; END $$"
BY_F = "CREATE INDEX i ON @.t (@.f(n))"
PARTED = """DROP TABLE @.t; CREATE TABLE @.t (id int PRIMARY KEY, n int, s text) PARTITION BY HASH (id);
CREATE TABLE @.t0 PARTITION OF @.t FOR VALUES WITH (MODULUS 2, REMAINDER 0); CREATE TABLE @.t1 PARTITION OF @.t FOR VALUES WITH (MODULUS 2, REMAINDER 1);
INSERT INTO @.t SELECT i, i FROM generate_series(1, 50) i"""
F1, F2 = BODY.format("@.f", "n + 1"), BODY.format("@.f", "n + 2")
# In a schema @ of its own, with a table t: what is there, what changes, and a condition. The source reindexes after the change.
CODE = {
    "partial": (f"{F1}; CREATE INDEX i ON @.t (id) WHERE @.f(n) = 20", F2, "@.f(n) = 20"),
    "parted": (f"{PARTED}; {F1}; {BY_F}", F2, "@.f(n) = 20"),
    "distinct_results": (f"{F1}; CREATE UNIQUE INDEX i ON @.t (@.f(n))", F2, "@.f(n) = 20"),
    "excluding": (f"{F1}; ALTER TABLE @.t ADD CONSTRAINT i EXCLUDE (@.f(n) WITH =)", F2, "@.f(n) = 20"),
    "there_and_back": (f"{F1}; {BY_F}", f"{F2}; UPDATE @.t SET n = n + 1; {F1}", "@.f(n) = 20"),
    "argument": (f"CREATE FUNCTION @.f(n int, k int = 1) RETURNS int IMMUTABLE RETURN n + k; {BY_F}",
                 "CREATE OR REPLACE FUNCTION @.f(n int, k int = 2) RETURNS int IMMUTABLE RETURN n + k", "@.f(n) = 20"),
    "swapped": (f"CREATE SCHEMA @_a; CREATE SCHEMA @_b; GRANT USAGE ON SCHEMA @_a, @_b TO risk; {BODY.format('@_a.g', 'n + 1')}; {BODY.format('@_b.g', 'n + 2')};"
                f"{BODY.format('@.f', '@_a.g(n)')}; {BY_F}", "ALTER SCHEMA @_a RENAME TO @_c; ALTER SCHEMA @_b RENAME TO @_a", "@.f(n) = 20"),
    "narrowed": (f"CREATE DOMAIN @.d AS int; {TRY}; {BY_F}", "ALTER DOMAIN @.d ADD CHECK (VALUE < 45)", "@.f(n) = 20"),
    "validator": (f"{BODY.format('@.g', 'n')}; CREATE DOMAIN @.d AS int CHECK (@.g(VALUE) < 45); {TRY}; {BY_F}", BODY.format("@.g", "n + 9"), "@.f(n) = 20"),
    "labelled": (f"CREATE TYPE @.e AS ENUM ('a'); {BODY.format('@.f', 'n + cardinality(enum_range(NULL::@.e))')}; {BY_F}",
                 "ALTER TYPE @.e ADD VALUE 'b'", "@.f(n) = 20"),
    "whole_row": ("CREATE FUNCTION @.f(r @.t) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN length(r::text); END $$; CREATE INDEX i ON @.t (@.f(t))",
                  "ALTER TABLE @.t ADD more text DEFAULT 'abc'", "@.f(t) = 20"),
    "renamed_column": ("CREATE FUNCTION @.f(r @.t) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN to_jsonb(r) ? 'm'; END $$; CREATE INDEX i ON @.t (@.f(t))",
                       "ALTER TABLE @.t RENAME n TO m", "@.f(t)"),
    "mapping": ("CREATE TEXT SEARCH CONFIGURATION @.c (COPY = english); CREATE INDEX i ON @.t USING gin (to_tsvector('@.c', s))",
                "ALTER TEXT SEARCH CONFIGURATION @.c ALTER MAPPING FOR asciiword WITH simple", "to_tsvector('@.c', s) ## 'the'::tsquery"),
    "stop_words": ("CREATE TEXT SEARCH DICTIONARY @.w (TEMPLATE = simple, StopWords = english); CREATE TEXT SEARCH CONFIGURATION @.c (COPY = english);"
                   "ALTER TEXT SEARCH CONFIGURATION @.c ALTER MAPPING FOR asciiword WITH @.w; CREATE INDEX i ON @.t USING gin (to_tsvector('@.c', s))",
                   "ALTER TEXT SEARCH DICTIONARY @.w (StopWords)", "to_tsvector('@.c', s) ## 'the'::tsquery"),
    "materialized": (f"{F1}; ALTER TABLE @.t RENAME TO base; CREATE MATERIALIZED VIEW @.t AS TABLE @.base; {BY_F}", F2, "@.f(n) = 20"),
}
UNSEEN = "SET LOCAL event_triggers = off; "
CHILD = "CREATE TABLE @.low (CONSTRAINT small CHECK (n < 10)) INHERITS (@.t)"
# The same for constraints. The change is a superuser's.
CONSTRAINTS = {
    "exchanged": (CHILD, f"{UNSEEN}ALTER TABLE @.low DROP CONSTRAINT small, ADD CONSTRAINT small CHECK (n < 99); INSERT INTO @.low VALUES (99, 20)", "n = 20"),
    "cascaded": (f"{F1}; CREATE TABLE @.low (CHECK (n < 10 AND @.f(n) > 0)) INHERITS (@.t)",
                 f"{UNSEEN}DROP FUNCTION @.f CASCADE; INSERT INTO @.low VALUES (99, 20)", "n = 20"),
    "nullable": ("ALTER TABLE @.t ALTER n SET NOT NULL", f"{UNSEEN}ALTER TABLE @.t ALTER n DROP NOT NULL; INSERT INTO @.t VALUES (99, NULL)", "n IS NULL"),
    "repeated": ("ALTER TABLE @.t ADD CONSTRAINT i UNIQUE (n)", f"{UNSEEN}ALTER TABLE @.t DROP CONSTRAINT i; INSERT INTO @.t VALUES (99, 20)",
                 "id IN (SELECT min(a.id) FROM @.t a LEFT JOIN @.t b USING (n) GROUP BY n HAVING count(*) > 1)"),
    "repeated_key": ("ALTER TABLE @.t REPLICA IDENTITY FULL", f"{UNSEEN}ALTER TABLE @.t DROP CONSTRAINT t_pkey; INSERT INTO @.t VALUES (20, 99)",
                     "id IN (SELECT id FROM @.t a LEFT JOIN @.t b USING (id) GROUP BY id HAVING count(*) > 1)"),
}
FOUND = "SET enable_seqscan = off; SELECT count(*), sum(id) FROM @.t t WHERE {}"
BUILT = "SELECT count(*) FROM pg_index WHERE indexrelid = to_regclass('@.i') AND indisvalid"


def soon(condition, seconds=15):
    deadline = time.monotonic() + seconds
    while not condition() and time.monotonic() < deadline:
        time.sleep(0.1)
    return condition()


def case(stand, name, before, change, condition):
    """Returns whether a reader got another answer than the source's, at once or a little later."""
    def own(text):
        return text.replace("@", name).replace("##", "@@")
    stand.change(own(f"""CREATE SCHEMA @; CREATE TABLE @.t (id int PRIMARY KEY, n int, s text); INSERT INTO @.t SELECT i, i, 'the loan' FROM generate_series(1, 50) i;
                         {before}; GRANT USAGE ON SCHEMA @ TO risk; GRANT SELECT ON ALL TABLES IN SCHEMA @ TO risk"""))
    had_index = soon(lambda: attempt(stand.replica, own(BUILT)) == attempt(stand.source, own(BUILT)))
    query = own(FOUND.format(condition))
    former = stand.read(stand.source, "risk", query)
    if name in CODE:
        stand.change(own(change), own("REINDEX TABLE @.t"))
    else:
        stand.source.sql(own(change))
        assert stand.caught_up(90), f"the replica stands still after {name}"
    expected, answers = stand.read(stand.source, "risk", query), []
    for _ in range(10):
        answers.append(stand.read(stand.replica, "risk", query))
        time.sleep(0.2)
    wrong = [answer for answer in answers if isinstance(answer, list) and answer != expected]
    print(f"{'WRONG' if wrong else 'ok'} {name}: index {had_index}, source {former} -> {expected}, replica {(wrong or answers)[0]} ... {answers[-1]}", flush=True)
    return bool(wrong)


# One statement, by the index and without. The function is asked before and after, since it is no part of the snapshot.
BOTH = """SET enable_seqscan = off; SELECT busy.f(now_zero), (SELECT array_agg(id ORDER BY id) FROM busy.{0} WHERE busy.f(n) = {1}),
(SELECT array_agg(id ORDER BY id) FROM busy.{0} WHERE n BETWEEN {1} - 9 AND {1} AND busy.f(n) + 0 = {1}), busy.f(now_zero + 0)
FROM (SELECT (random() * 0)::int AS now_zero OFFSET 0) zero"""
BUSY = f"""CREATE SCHEMA busy; {BODY.format('busy.g', 'n + 1')}; {BODY.format('busy.f', 'busy.g(n)')};
CREATE TABLE busy.plain (id int PRIMARY KEY, n int); CREATE TABLE busy.parted (id int PRIMARY KEY, n int) PARTITION BY HASH (id);
CREATE TABLE busy.p0 PARTITION OF busy.parted FOR VALUES WITH (MODULUS 2, REMAINDER 0); CREATE TABLE busy.p1 PARTITION OF busy.parted FOR VALUES WITH (MODULUS 2, REMAINDER 1);
INSERT INTO busy.plain SELECT i, i % 100 FROM generate_series(1, 5000) i; INSERT INTO busy.parted TABLE busy.plain;
CREATE INDEX plain_f ON busy.plain (busy.f(n)); CREATE INDEX parted_f ON busy.parted (busy.f(n));
CREATE TABLE busy.secrets (id serial PRIMARY KEY, s text); ALTER TABLE busy.secrets ENABLE ROW LEVEL SECURITY;
GRANT USAGE ON SCHEMA busy TO risk; GRANT SELECT ON ALL TABLES IN SCHEMA busy TO risk"""
VALID = "SELECT count(*) FROM pg_index WHERE indexrelid IN (to_regclass('busy.plain_f'), to_regclass('busy.parted_f')) AND indisvalid"
AMCHECK = """SELECT count(bt_index_check(indexrelid, true)) FROM pg_index JOIN pg_class c ON c.oid = indexrelid
WHERE relnamespace = 'busy'::regnamespace AND relkind = 'i' AND indisvalid"""
EVERY_TABLE = "SELECT oid::regclass::text FROM pg_class WHERE relkind = 'r' AND relnamespace::regnamespace::text ~ '^(tidemark|busy)'"


def under_load(stand, rng, seconds):
    stand.change(BUSY)
    seen, end = collections.Counter(), time.monotonic() + seconds

    def write(own):
        with contextlib.closing(stand.login(stand.source, "bank")) as session:
            while time.monotonic() < end:
                attempt(session, f"UPDATE busy.{own.choice(['plain', 'parted'])} SET n = {own.randrange(100)} WHERE id = {own.randint(1, own.randint(1, 5000))}")
                time.sleep(0.004)

    def migrate(own):
        while time.monotonic() < end:
            step = BODY.format("busy.g", f"n + {own.randint(1, 9)}")
            reload = own.choice(["", "", "UPDATE busy.plain SET n = 99 - n;", "TRUNCATE busy.plain; INSERT INTO busy.plain TABLE busy.parted;"])
            stand.bank(f"LOCK busy.plain, busy.parted; {own.choice([reload + step, step + ';' + reload])}; REINDEX TABLE busy.plain; REINDEX TABLE busy.p0; REINDEX TABLE busy.p1")
            if own.randrange(4) == 0:
                stand.bank("INSERT INTO busy.secrets (s) SELECT repeat('classified', 90) FROM generate_series(1, 12000); DELETE FROM busy.secrets WHERE id % 100 > 0")
            seen["migrations"] += 1
            time.sleep(own.choice([0.05, 0.3, 1, 3, 5]))

    def read(own):
        while time.monotonic() < end:
            table = own.choice(["plain", "parted"])
            with contextlib.suppress(psycopg2.OperationalError), contextlib.closing(stand.login(stand.replica, "risk")) as session:
                for _ in range(20):
                    answer = attempt(session, BOTH.format(table, own.randrange(10, 100)))
                    if isinstance(answer, str):
                        seen[answer[:70]] += 1
                        break
                    first, indexed, scanned, last = answer[0]
                    seen["amid a change" if first != last else "right" if indexed == scanned else f"WRONG in {table}"] += 1
                    time.sleep(0.02)
                seen["sessions that end with both indexes"] += attempt(session, VALID) == [(2,)]
            time.sleep(0.1)

    def audit(own):
        while time.monotonic() < end:
            with contextlib.suppress(psycopg2.Error), contextlib.closing(stand.login(stand.replica, "auditor")) as session:
                for table, in ask(session, EVERY_TABLE):
                    found = attempt(session, f"SELECT FROM {table} t WHERE t::text ~ 'classified|{b'classified'.hex()}' LIMIT 1")
                    seen[f"WRONG: {table} shows a secret" if found == [()] else "looks for a secret"] += 1
            time.sleep(1)

    threads = [threading.Thread(target=work, args=(random.Random(rng.random()),)) for work in (write, write, migrate, read, read, audit)]
    for thread in threads:
        thread.start()
    while time.monotonic() + 15 < end:
        time.sleep(rng.uniform(8, 20))
        fault = rng.choice(["node", "replica", "builder", "sessions", "resync"])
        seen[f"fault: {fault}"] += 1
        if fault == "node":
            stand.kill()
            stand.start()
        elif fault == "replica":
            stand.replica.stop()
            stand.replica.start()
        elif fault == "resync":
            stand.command("resync", "--no-wait", "busy.plain")
        elif fault == "builder":
            soon(lambda: attempt(stand.replica, "SELECT pg_terminate_backend(pid) FROM pg_stat_progress_create_index") == [(True,)], 5)
        else:
            attempt(stand.replica, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name ^@ 'tidemark'")
    for thread in threads:
        thread.join()
    print(*(f"{count:6} {what}" for what, count in sorted(seen.items())), sep="\n", flush=True)
    for table in "plain", "parted":
        stand.same(f"SELECT sum(hashtext(t::text)) FROM busy.{table} t", seconds=120)
    assert soon(lambda: attempt(stand.replica, VALID) == [(2,)], 90), "an index stays away"
    stand.replica.sql("CREATE EXTENSION amcheck")
    print("sound indexes:", stand.replica.sql(AMCHECK))
    return any(what.startswith("WRONG") for what in seen)


def main(seed="1", seconds="120", *names):
    with Stand(keep=bool(os.environ.get("KEEP"))) as stand:
        stand.follow()
        wrong = [name for name, steps in (CODE | CONSTRAINTS).items() if (not names or name in names) and case(stand, name, *steps)]
        return (int(seconds) > 0 and under_load(stand, random.Random(seed), int(seconds))) or bool(wrong)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
