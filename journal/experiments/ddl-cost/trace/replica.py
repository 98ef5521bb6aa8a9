#!/usr/bin/env python3
"""replica.py FROM TO: where the bench's replica spends its cores between two seconds of a traced load.

It finds the replica under $TIDEMARK_TMPDIR. With pg_stat_statements preloaded, it lists the statements too.
"""
import collections
import contextlib
import glob
import os
import re
import subprocess
import sys
import time


def query(port: str, database: str, sql: str) -> list[list[str]]:
    answer = subprocess.run(["psql", "-XAt0", "-h", "127.0.0.1", "-p", port, "-U", "postgres", database, "-c", sql],
                            capture_output=True, text=True).stdout.split("\0")
    return [field.split("|", 5) for field in answer if "|" in field]


def find() -> tuple[int, str]:
    for name in glob.glob(os.environ["TIDEMARK_TMPDIR"] + "/**/postmaster.pid", recursive=True):
        pid, _, _, port, _, host = open(name).read().split("\n")[:6]
        publisher = "SELECT datname || '|' FROM pg_stat_activity WHERE application_name ~ 'publish'"
        if host == "127.0.0.1" and query(port, "postgres", publisher):
            return int(pid), port
    raise SystemExit("ERROR: there is no replica")


def ticks(postmaster: int, port: str) -> collections.Counter[str]:
    used: collections.Counter[str] = collections.Counter()
    for pid, name in query(port, "postgres", "SELECT pid || '|' || coalesce(nullif(application_name, ''), backend_type)"
                           " FROM pg_stat_activity WHERE backend_type <> 'autovacuum worker'"):
        with contextlib.suppress(OSError):
            used[re.sub(r"tidemark|[\W\d]", "", name)[:9]] += sum(map(int, open(f"/proc/{pid}/stat").read().split()[13:15]))
    used["ended"] = sum(map(int, open(f"/proc/{postmaster}/stat").read().split()[15:17]))
    return used


def await_load() -> None:
    while subprocess.run(f"grep -qsP 'ApplySession.write\\t\\d\\d' {os.environ['TRACE']}/*.calls", shell=True).returncode:
        time.sleep(0.5)


def main(start: float, end: float) -> None:
    await_load()
    time.sleep(start)
    postmaster, port = find()
    query(port, "postgres", "CREATE EXTENSION pg_stat_statements; SELECT pg_stat_statements_reset()")
    before = ticks(postmaster, port)
    time.sleep(end - start)
    seconds = end - start
    print(*(f"{name}={used / 100 / seconds:.2f}" for name, used in (ticks(postmaster, port) - before).most_common(8)))
    for row in query(port, "postgres", f"""
            SELECT format('%sx %sr exec %s plan %sx%s|%s', round(sum(calls) / {seconds}), round(sum(rows) / {seconds}),
              round(sum(total_exec_time) / {seconds}), round(sum(plans) / {seconds}), round(sum(total_plan_time) / {seconds}),
              query)
            FROM (SELECT calls, rows, total_exec_time, plans, total_plan_time,
              left(regexp_replace(query, '(tidemark_data.|"?)(current|undo|versions)_\\S*|\\s+|\\d+', '\\2', 'g'), 24) query
              FROM pg_stat_statements) s GROUP BY query ORDER BY sum(total_exec_time + total_plan_time) DESC LIMIT 9"""):
        print(*row)


if __name__ == "__main__":
    main(*map(float, sys.argv[1:3]))
