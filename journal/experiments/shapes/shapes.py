"""Runs loads that nobody tuned to on the servers of ../ddl-cost/rig.sh, and prints the lag of a heartbeat beside each.

    shapes.py SOURCE_PORT REPLICA_PORT SECONDS RATE_FACTOR [SHAPE]...
"""
import statistics
import subprocess
import sys
import threading
import time

import psycopg2
from psycopg2.extensions import cursor

WIDE = [f"c{n}" for n in range(40)]
SCHEMA = f"""
CREATE TABLE branch (id int PRIMARY KEY, balance int8);
CREATE TABLE teller (id int PRIMARY KEY, balance int8);
CREATE TABLE account (id int PRIMARY KEY, balance int8, filler char(84));
CREATE TABLE history (account int, delta int, at timestamptz);
CREATE TABLE wide (id int PRIMARY KEY, {', '.join(f'{name} text' for name in WIDE)});
{''.join(f'CREATE INDEX ON wide ({name});' for name in WIDE[:10])}
CREATE TABLE job (id bigserial PRIMARY KEY, worker int, body text);
CREATE INDEX ON job (worker, id);
CREATE TABLE staging (id int, body text);
CREATE TABLE counter (id int, n int8);
INSERT INTO branch SELECT generate_series(1, 10), 0;
INSERT INTO counter SELECT generate_series(1, 10), 0;
INSERT INTO teller SELECT generate_series(1, 100), 0;
INSERT INTO account SELECT generate_series(1, 100000), 0, '';
INSERT INTO wide SELECT i, {', '.join(f"md5(i || '{name}')" for name in WIDE)} FROM generate_series(1, 10000) i;
"""
TRANSFER = "UPDATE account SET balance = balance + 1 WHERE id = :n; INSERT INTO history VALUES (:n, 1, now());"
# Each has its transactions a second, and its statements.
SHAPES = {
    "branches": (20000, f"{TRANSFER} UPDATE teller SET balance = balance + 1 WHERE id = 1 + :n % 100;"
                        " UPDATE branch SET balance = balance + 1 WHERE id = 1 + :n % 10;"),
    "wide": (10000, "UPDATE wide SET c0 = md5(random()::text), c20 = now() WHERE id = 1 + :n % 10000;"),
    "queue": (2000, "DELETE FROM job WHERE worker = :client_id;"
                    " INSERT INTO job (worker, body) SELECT :client_id, repeat('x', 200) FROM generate_series(1, 10);"),
    "keyless": (5000, "UPDATE counter SET n = n + 1 WHERE id = 1 + :n % 10;"),
    "temporary": (300, f"CREATE TEMP TABLE scratch (id int) ON COMMIT DROP; {TRANSFER}"),
    "truncates": (40, "TRUNCATE staging; INSERT INTO staging SELECT generate_series(1, 20), 'x';"),
}


def connect(port: str) -> cursor:
    connection = psycopg2.connect(host="127.0.0.1", port=port, user="postgres")
    connection.autocommit = True
    return connection.cursor()


def seen(replica: cursor) -> int:
    replica.execute("SELECT n FROM beat")
    return int(replica.fetchall()[0][0])


def beat(source: cursor, sent: list[int]) -> None:
    now = time.monotonic_ns()
    sent.append(now)
    source.execute(f"UPDATE beat SET n = {now}")


def measure(name: str, source: cursor, replica: cursor) -> None:
    rate, statements = SHAPES[name]
    script = "\\set n random(1, 100000)\n" + f"BEGIN; SET LOCAL synchronous_commit = off; {statements} END".replace(";", "\\;")
    load = subprocess.Popen(
        ["pgbench", "-n", "-h", "127.0.0.1", "-p", sys.argv[1], "-U", "postgres", "-c", "8", "-j", "2", "-T", sys.argv[3],
         "-R", str(rate * float(sys.argv[4])), "-f", "-", "postgres"],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert load.stdin and load.stdout
    load.stdin.write(script)
    load.stdin.close()
    sent: list[int] = []

    def keep_beating() -> None:
        while load.poll() is None:
            beat(source, sent)
            time.sleep(0.02)

    beating = threading.Thread(target=keep_beating)
    beating.start()
    lags: list[float] = []
    while beating.is_alive() or len(lags) < len(sent):
        newest = seen(replica)
        lags += [(time.monotonic_ns() - at) / 1e6 for at in sent[len(lags):] if at <= newest]
        time.sleep(0.002)
    achieved = load.stdout.read().rpartition("tps = ")[2].partition(".")[0]
    print(f"{name} {achieved}/s: median {statistics.median(lags):.0f}, worst {max(lags):.0f} ms", flush=True)


def main() -> None:
    source, replica = connect(sys.argv[1]), connect(sys.argv[2])
    source.execute("SELECT to_regclass('branch')")
    if source.fetchall()[0][0] is None:
        source.execute(SCHEMA)
    sent: list[int] = []
    beat(source, sent)
    while seen(replica) < sent[0]:
        time.sleep(0.1)
    for name in sys.argv[5:] or SHAPES:
        measure(name, source, replica)


if __name__ == "__main__":
    main()
