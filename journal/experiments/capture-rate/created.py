#!/usr/bin/env python3
"""Times how long a site stands still for a new table with rows. Run it as rate.py.

    created.py ROWS...

CREATE TABLE AS is resynced. The rows of CREATE TABLE and INSERT in one transaction come from the WAL.
"""
import subprocess
import sys
import time

import rate

ROWS = "SELECT i::int8 AS id, md5(i::text) AS note FROM generate_series(1, {rows}) i"
WAYS = {"AS": "CREATE TABLE {name} AS " + ROWS, "INSERT": "CREATE TABLE {name} (id int8, note text); INSERT INTO {name} " + ROWS}
AWAIT = "DO $$ BEGIN WHILE tidemark.consistent_lsn() < '{lsn}' LOOP PERFORM pg_sleep(0.002); COMMIT; END LOOP; END $$"


def on_replica(statement: str) -> str:
    return subprocess.check_output(rate.psql("-p", str(rate.REPLICA), "-c", statement), text=True).strip()


def wait_after(statement: str) -> float:
    lsn = subprocess.check_output(rate.psql("-c", statement, "-c", "SELECT pg_current_wal_flush_lsn()"), text=True).strip()
    began = time.monotonic()
    on_replica(AWAIT.format(lsn=lsn))
    return time.monotonic() - began


def main(sizes: list[int]) -> None:
    rate.start_servers()
    with open(rate.FOLDER / "run.log", "w") as log, subprocess.Popen(rate.RUN, stderr=log, stdout=log) as node:
        try:
            while "following the source" not in (rate.FOLDER / "run.log").read_text() and node.poll() is None:
                time.sleep(0.2)
            for turn, rows in enumerate(sizes):
                for way, statement in WAYS.items():
                    name = f"t{turn}_{way}"
                    seconds = wait_after(statement.format(name=name, rows=rows))
                    assert on_replica(f"SELECT count(*) FROM {name}") == str(rows)
                    print(f"{way} {rows}: {seconds:.2f} s", end="; ", flush=True)
                    time.sleep(1)
        finally:
            node.kill()
            rate.tool("pg_ctl", "stop", "-m", "immediate", "-D", f"{rate.FOLDER}/{rate.REPLICA}")
            rate.stop()


if __name__ == "__main__":
    main([int(size) for size in sys.argv[1:]])
