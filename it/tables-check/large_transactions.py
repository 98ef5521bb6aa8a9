#!/usr/bin/python3 -B
"""What can happen to a large transaction once the replica has begun to write it.

    large_transactions.py [NAME]...
"""
import contextlib
import sys
import time

from stand import Stand, ask, attempt

SCHEMA = """
CREATE TABLE t (id int PRIMARY KEY, n int, s text) PARTITION BY RANGE (id);
CREATE TABLE a PARTITION OF t FOR VALUES FROM (0) TO (100000); CREATE TABLE b PARTITION OF t FOR VALUES FROM (100000) TO (200000);
INSERT INTO t SELECT generate_series(1, 200), 0, 'old'; INSERT INTO t VALUES (100001, 0, 'old');
CREATE TABLE k (id int, n int); INSERT INTO k VALUES (1, 1), (1, 1); GRANT SELECT ON t, k TO risk"""
LARGE = "UPDATE a SET n = 1 WHERE id <= 100; INSERT INTO a SELECT generate_series(1000, 60000), 1, repeat('x', 200)"
SUMS = "SELECT count(*), sum(hashtext(r::text)), (SELECT array_agg(k::text ORDER BY k) FROM k) FROM t r"
IS_EARLY = """SELECT pid FROM pg_locks JOIN pg_stat_activity USING (pid)
WHERE relation = '{}.a'::regclass AND mode = 'RowExclusiveLock' AND xact_start < now() - interval '1 s'"""
# "own" goes on with the large transaction, and "other" is another session.
ENDINGS = {
    "commit": [("own", "COMMIT")],
    "abort_and_same_keys": [("own", "ROLLBACK"), ("other", "UPDATE a SET n = 2; INSERT INTO a VALUES (1000, 2, 'new')")],
    "undo_and_same_keys": [("own", "ROLLBACK TO s"), ("other", "UPDATE a SET n = 2; INSERT INTO a VALUES (1000, 2, 'new')"),
                           ("own", "UPDATE a SET n = n + 1; COMMIT")],
    "undo_all_and_commit": [("own", "ROLLBACK TO s; COMMIT")],
    "source_crashes": [("crash", ""), ("other", "UPDATE a SET n = 2; INSERT INTO a VALUES (1000, 2, 'new')")],
    "later_row_of_another": [("other", "UPDATE a SET n = 5 WHERE id = 150; INSERT INTO a VALUES (500, 5, 'new')"),
                             ("own", "UPDATE a SET s = s || 'y'; COMMIT")],
    "equal_keyless_rows": [("own", "DELETE FROM k WHERE ctid = '(0,1)'"), ("other", "UPDATE k SET n = 2 WHERE ctid = '(0,2)'"),
                           ("own", "COMMIT")],
    "keys_change": [("own", "UPDATE t SET id = id + 110000 WHERE id % 2 = 0; DELETE FROM a WHERE id % 3 = 0"), ("own", "COMMIT")],
    "own_new_column": [("own", "ALTER TABLE t ADD x int DEFAULT 7; UPDATE a SET x = 8 WHERE id % 2 = 0"), ("own", "COMMIT")],
    "own_rewrite": [("own", "ALTER TABLE t ALTER n TYPE text USING n + 1"), ("own", "COMMIT")],
    "own_truncate": [("own", "TRUNCATE a; INSERT INTO a VALUES (1000, 3, 'new')"), ("own", "COMMIT")],
    "own_undone_truncate": [("own", "SAVEPOINT u; TRUNCATE a"), ("own", "ROLLBACK TO u; COMMIT")],
    "own_drop": [("own", "DROP TABLE a"), ("own", "COMMIT")],
    "own_revoke": [("own", "REVOKE SELECT ON t FROM risk"), ("own", "COMMIT")],
    "attach_beside": [("other", "CREATE TABLE c (LIKE t INCLUDING ALL); INSERT INTO c VALUES (-1, 1, '');"
                       "ALTER TABLE t ATTACH PARTITION c DEFAULT"), ("own", "COMMIT")],
    "prepared_and_committed": [("own", "PREPARE TRANSACTION 'p'"), ("other", "UPDATE k SET n = 3"), ("other", "COMMIT PREPARED 'p'")],
    "prepared_and_undone": [("own", "PREPARE TRANSACTION 'p'"), ("other", "ROLLBACK PREPARED 'p'"), ("other", "UPDATE a SET n = 2")],
    "paused": [("command", "pause"), ("own", "COMMIT"), ("command", "resume")],
    "resync": [("command", "resync @.a"), ("own", "UPDATE a SET n = n + 1; COMMIT")],
}


def await_early_writes(stand, schema):
    deadline = time.monotonic() + 20
    while not stand.replica.sql(IS_EARLY.format(schema)):
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


def compare(stand, query):
    assert stand.caught_up(60), "the replica stands still"
    truth, deadline = stand.read(stand.source, "risk", query), time.monotonic() + 30
    while str(got := stand.read(stand.replica, "risk", query)).startswith("40001") and time.monotonic() < deadline:
        time.sleep(0.2)
    assert got == truth, f"source {truth}, replica {got}"


def check(stand, name):
    schema = f"s_{name}"
    path = f"SET search_path = {schema}"
    stand.change(f"CREATE SCHEMA {schema}; GRANT USAGE ON SCHEMA {schema} TO risk; {path}; {SCHEMA}")
    with contextlib.closing(stand.login(stand.source, "bank")) as own:
        ask(own, path)
        ask(own, f"BEGIN; SAVEPOINT s; {LARGE}")
        assert await_early_writes(stand, schema), "nothing was written early"
        is_paused = False
        for who, step in ENDINGS[name]:
            if who == "own":
                ask(own, step)
            elif who == "other":
                stand.bank(path, step)
            elif who == "crash":
                stand.source.stop()
                stand.source.start()
            else:
                is_paused = step == "pause"
                print(" ", *stand.command(*step.replace("@", schema).split(), *["--no-wait"] * step.startswith("resync")), end="")
            # The source's own readers would wait for the locks of DDL.
            is_locked = isinstance(attempt(stand.source, f"SET lock_timeout = 100; {path}; {SUMS}"), str)
            if is_locked or is_paused or step.startswith("resync"):
                time.sleep(2)
            else:
                compare(stand, f"{path}; {SUMS}")
    stand.bank(f"DROP SCHEMA {schema} CASCADE")


if __name__ == "__main__":
    with Stand() as started:
        started.follow()
        failures = 0
        for each in sys.argv[1:] or ENDINGS:
            try:
                check(started, each)
                print(each, "holds", flush=True)
            except AssertionError as failure:
                failures += 1
                print(each, "FAILS:", failure, flush=True)
        print(*(line for line in started.log().splitlines() if " INFO: " not in line or "resync" in line), sep="\n")
        sys.exit(failures > 0)
