#!/usr/bin/python3
"""Transfers, DDL and eight large transactions at a time, with faults, while a reader checks that none is seen in part.

    unshare --net trial.py BIN LIBRARY SECONDS FAULT[,FAULT]... [SETTING=VALUE]...

Run it as root from a checkout. BIN has PostgreSQL's programs, and the folder LIBRARY has tidemark.so. The settings are the replica's.
Faults: none, backlog (the replica's rows are locked), backend, worker, drain (those three in a row), run,
cut (packets to the replica are dropped), freeze. LARGE is the number of sessions with large transactions.
MORE is added to the configuration.
"""
import collections
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from typing import Any, Callable

import psycopg2

SOURCE, REPLICA = 9501, 9502
NOBODY = ["setpriv", "--reuid", "nobody", "--regid", "nogroup", "--clear-groups"]
SCHEMA = """SET ROLE bank; CREATE TABLE accounts (id int PRIMARY KEY, balance int8, note text);
    INSERT INTO accounts SELECT n, 0, '' FROM generate_series(0, 19999) n;
    CREATE TABLE postings (batch int, n int, amount int, pad text, PRIMARY KEY (batch, n));
    CREATE TABLE batches (batch int PRIMARY KEY, size int); CREATE TABLE changing (id serial PRIMARY KEY);
    CREATE TABLE clock (id int PRIMARY KEY, at timestamptz); INSERT INTO clock VALUES (1, now());
    GRANT SELECT ON ALL TABLES IN SCHEMA public TO reader"""
WHOLE = """SELECT (SELECT sum(balance) FROM accounts) = 0 AND (SELECT count(*) FROM accounts) = 20000
    AND NOT EXISTS (SELECT FROM (SELECT batch, count(*), sum(amount) FROM postings GROUP BY 1) p FULL JOIN batches USING (batch)
      WHERE (count = size AND sum = size) IS NOT TRUE)"""
DIGEST = "SELECT concat(count(*), ' ', sum(hashtextextended(t::text, 0))) FROM {} t"

counts: collections.Counter[str] = collections.Counter()
lags: list[tuple[float, float]] = []
ended = threading.Event()


def connect(port: int, user: str = "postgres", database: str = "ledger") -> Any:
    """Over the Unix socket, which no cut reaches."""
    connection = psycopg2.connect(host=folder, port=port, user=user, dbname=database)
    connection.autocommit = True
    return connection.cursor()


def value(port: int, query: str) -> Any:
    cursor = connect(port)
    cursor.execute(query)
    return cursor.fetchone()[0]


def repeat(name: str, port: int, user: str, step: Callable[[Any], None]) -> threading.Thread:
    def work() -> None:
        while not ended.is_set():
            try:
                cursor = connect(port, user)
                while not ended.is_set():
                    step(cursor)
                    counts[name] += 1
            except psycopg2.Error as e:
                counts[f"{name}: {e.pgcode or str(e).strip()[-40:]}"] += 1
                time.sleep(0.2)
    thread = threading.Thread(target=work, daemon=True)
    thread.start()
    return thread


def transfer(cursor: Any) -> None:
    size = random.choice([1, 1, 5, 50, 400])
    first = int(random.random() ** 3 * (20000 - 2 * size))
    cursor.execute(f"""SELECT pg_advisory_xact_lock(1); UPDATE accounts
        SET balance = balance + CASE WHEN id < {first + size} THEN 7 ELSE -7 END, note = repeat(md5(random()::text), 6)
        WHERE id BETWEEN {first} AND {first + 2 * size - 1}; UPDATE clock SET at = clock_timestamp()""")
    time.sleep(0.01)


def large(cursor: Any) -> None:
    batch, size = random.randrange(1 << 30), random.choice([500, 9000, 12000])
    insert = f"INSERT INTO postings SELECT {batch}, n, %d, repeat(md5(n::text), 8) FROM generate_series(1, {size}) n"
    cursor.execute("BEGIN")
    if random.random() < 0.3:
        cursor.execute(f"SAVEPOINT s; {insert % 9}; SELECT pg_sleep(1); ROLLBACK TO s")
    cursor.execute(f"{insert % 2}; SELECT pg_sleep(2 + random() * 4); UPDATE postings SET amount = 1 WHERE batch = {batch}")
    cursor.execute(f"INSERT INTO batches VALUES ({batch}, {size}); {random.choice(['COMMIT'] * 4 + ['ROLLBACK'])}")
    time.sleep(6)
    cursor.execute(f"DELETE FROM postings WHERE batch = {batch} AND {batch} % 8 > 0; DELETE FROM batches WHERE batch = {batch} AND {batch} % 8 > 0")


def migrate(cursor: Any) -> None:
    name = f"c{random.randrange(1 << 30)}"
    cursor.execute(f"ALTER TABLE changing ADD {name} int DEFAULT 1; INSERT INTO changing ({name}) VALUES (2)")
    time.sleep(random.random() * 4)


def check(cursor: Any) -> None:
    cursor.execute(WHOLE)
    counts["WRONG"] += not cursor.fetchone()[0]
    time.sleep(0.3)


def watch(cursor: Any) -> None:
    cursor.execute("SELECT extract(epoch FROM clock_timestamp() - at)::float8 FROM clock")
    lags.append((time.time(), cursor.fetchone()[0]))
    cursor.execute("SELECT count(*) FROM pg_stat_activity WHERE application_name ^@ 'tidemark '")
    counts["most sessions"] = max(counts["most sessions"], cursor.fetchone()[0])
    time.sleep(0.1)


def start_run() -> subprocess.Popen[bytes]:
    return subprocess.Popen(["./tidemark", "run", "--config", f"{folder}/tidemark.toml"],
                            stdout=open(f"{folder}/run.log", "a"), stderr=subprocess.STDOUT)


def strike(fault: str) -> None:
    global run
    seconds = random.choice([2, 5, 9, 15])
    if fault == "run":
        run.kill()
        run.wait()
        run = start_run()
        time.sleep(10)
    elif fault in ("backend", "worker"):
        kind = "application_name ^@ 'tidemark apply'" if fault == "backend" else "backend_type ^@ 'tidemark'"
        counts["ended"] += value(REPLICA, f"""SELECT count(pg_terminate_backend(pid))
            FROM (SELECT pid FROM pg_stat_activity WHERE {kind} ORDER BY random() LIMIT 1) one""")
    elif fault == "backlog":
        cursor = connect(REPLICA)
        cursor.execute(f"BEGIN; LOCK tidemark.consistent IN SHARE MODE; SELECT pg_sleep({seconds}); COMMIT")
    elif fault == "drain":
        strike("backlog")
        for _ in range(3):
            time.sleep(random.random() / 2)
            strike(random.choice(["backend", "worker", "worker"]))
    elif fault == "freeze":
        postmaster = int(open(f"{folder}/{REPLICA}/postmaster.pid").readline())
        processes = [postmaster, *map(int, open(f"/proc/{postmaster}/task/{postmaster}/children").read().split())]
        for sent in (signal.SIGSTOP, signal.SIGCONT):
            subprocess.run(["kill", f"-{sent}", *map(str, processes)], stderr=subprocess.DEVNULL)
            time.sleep(seconds if sent == signal.SIGSTOP else 0)
    elif fault == "cut":
        subprocess.run(["nft", f"table ip cut {{ chain c {{ type filter hook input priority 0; tcp dport {REPLICA} drop; "
                               f"tcp sport {REPLICA} drop; }}; }}"], check=True)
        time.sleep(seconds)
        subprocess.run(["nft", "delete table ip cut"], check=True)
        back = time.time()
        while time.time() < back + 60 and not any(at - lag > back - seconds + 0.5 for at, lag in lags[-5:]):
            time.sleep(0.05)
        print(f"a cut of {seconds} s: moving again after {time.time() - back:.1f} s", flush=True)
    counts[fault] += 1


def is_equal() -> bool:
    try:
        return all(value(SOURCE, DIGEST.format(table)) == value(REPLICA, DIGEST.format(table))
                   for table in ("clock", "changing", "batches", "accounts", "postings"))
    except psycopg2.Error:
        return False


def await_equal() -> None:
    began = time.time()
    while not is_equal():
        assert time.time() < began + 180 and run.poll() is None, "the replica does not become equal"
        time.sleep(1)
    print(f"equal after {time.time() - began:.0f} s", flush=True)


programs, library, length, faults, *settings = sys.argv[1:]
assert subprocess.check_output(["ip", "-o", "link", "show", "up"]) == b"", "it needs a network namespace of its own"
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
folder = tempfile.mkdtemp()
shutil.chown(folder, "nobody")
preloading = ["shared_preload_libraries=tidemark", f"dynamic_library_path={library}:{programs}/../lib"]
for port, own in ((SOURCE, ["wal_level=logical"]), (REPLICA, [*preloading, *settings])):
    subprocess.run([*NOBODY, f"{programs}/initdb", "-U", "postgres", "-A", "trust", "-E", "UTF8", f"{folder}/{port}"], capture_output=True, cwd=folder)
    subprocess.run([*NOBODY, f"{programs}/pg_ctl", "-s", "-D", f"{folder}/{port}", "-l", f"{folder}/{port}.log", "start", "-o",
                    f"-p {port} -k {folder} " + " ".join(f"-c {each}" for each in own)], cwd=folder, check=True)
    for statement in ("CREATE ROLE bank LOGIN; CREATE ROLE reader LOGIN", "CREATE DATABASE ledger" + " OWNER bank" * (port == SOURCE)):
        connect(port, database="postgres").execute(statement)
connect(SOURCE).execute(SCHEMA)
with open(f"{folder}/tidemark.toml", "w") as config:
    config.write(f'source = "postgresql://postgres@127.0.0.1:{SOURCE}/ledger"\ndata-dir = "{folder}/node"\n'
                 f'replica = "postgresql://postgres@127.0.0.1:{REPLICA}/ledger"\n{os.environ.get("MORE", "")}\n')
run = start_run()
try:
    await_equal()
    assert value(REPLICA, "SELECT relkind FROM pg_class WHERE oid = 'accounts'::regclass") == "r"
    threads = [repeat(step.__name__, SOURCE, "bank", step) for step in [transfer] * 2 + [large] * int(os.environ.get("LARGE", "8")) + [migrate]]
    threads += [repeat(step.__name__, REPLICA, "reader", step) for step in (check, watch)]
    until = time.time() + int(length)
    while time.time() < until:
        time.sleep(2 + random.random() * 5)
        strike(random.choice(faults.split(",")))
    ended.set()
    for thread in threads:
        thread.join()
    await_equal()
finally:
    print(dict(counts), f"worst lag {max(lag for _, lag in lags or [(0, 0)]):.1f} s; logs in {folder}")
    run.kill()
    for port in (SOURCE, REPLICA):
        subprocess.run([*NOBODY, f"{programs}/pg_ctl", "-s", "-D", f"{folder}/{port}", "stop", "-m", "immediate"], cwd=folder)
        shutil.rmtree(f"{folder}/{port}")
    shutil.rmtree(f"{folder}/node", ignore_errors=True)
sys.exit(counts["WRONG"] > 0)
