#!/usr/bin/env python3
"""run.py FOLDER [bench options]: a short bank day on `core`, with where the replica's disk and time go.

Run it in the repository's root. Few --tables shorten the time until each table has been the hottest once.
FOLDER gets the bench's output and the nodes' lines about compaction, and holds the servers meanwhile.
"""
import json
import os
import re
import statistics
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

PERIOD = int(os.environ.get("PERIOD", "30"))
BENCH = ["./tidemark", "bench", "--day", "--source", "postgres", "--pin", "--json"]
SIZES = """
SELECT format('undo %s (heap %s, largest %s, kept %s) current %s (updated tables %s) retired %s catalogs %s',
  sum(total) FILTER (WHERE is_undo)::int8 >> 20, sum(heap) FILTER (WHERE is_undo)::int8 >> 20,
  max(total) FILTER (WHERE is_undo) >> 20, (SELECT coalesce(sum(bytes), 0)::int8 >> 20 FROM tidemark_data.cutoff),
  sum(total) FILTER (WHERE schema = 'tidemark_data' AND NOT is_undo)::int8 >> 20,
  sum(total) FILTER (WHERE relname ~ '^current_(positions|customers|mandates|holds)')::int8 >> 20,
  sum(total) FILTER (WHERE schema ~ 'retired')::int8 >> 20, sum(total) FILTER (WHERE schema = 'pg_catalog')::int8 >> 20)
FROM pg_class, pg_total_relation_size(oid) total, pg_relation_size(oid) heap,
  LATERAL (SELECT relnamespace::regnamespace::text, relname ~ '^undo_') kind(schema, is_undo) WHERE relkind = 'r';
"""
ACTIVITY = r"""
SELECT CASE WHEN application_name ~ '^tidemark (collect|compact)' THEN 'C:' || substring(query FROM '^\s*(\w+ ?\S{0,9})')
  WHEN application_name ~ '^tidemark apply' THEN 'A:' || coalesce(wait_event, 'cpu') || CASE WHEN wait_event_type = 'Lock' THEN
    coalesce('<' || (SELECT min(substring(b.application_name FROM 10 FOR 5) || ' ' || left(b.query, 12))
                     FROM pg_stat_activity b WHERE b.pid = ANY (pg_blocking_pids(a.pid))), '') ELSE '' END
  WHEN backend_type = 'autovacuum worker' THEN 'V:' || coalesce(substring(query FROM '\.([a-z]+)'), '')
  WHEN application_name ~ '^tidemark' THEN 'T:' || substring(application_name FROM 10 FOR 7)
  ELSE 'R:' || coalesce(wait_event, 'cpu') END
FROM pg_stat_activity a WHERE state = 'active' AND pid <> pg_backend_pid();
"""


class Replica:
    """One psql session."""

    def __init__(self, port: str, database: str) -> None:
        self.psql = subprocess.Popen(["psql", "-XAtq", "-h", "127.0.0.1", "-p", port, "-U", "postgres", database],
                                     stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)

    def rows(self, query: str) -> list[str]:
        assert self.psql.stdin and self.psql.stdout
        self.psql.stdin.write(query + "\n\\echo END\n")
        self.psql.stdin.flush()
        found = []
        while (line := self.psql.stdout.readline().rstrip("\n")) != "END":
            if not line and self.psql.poll() is not None:
                raise BrokenPipeError
            found.append(line)
        return found


def find(folder: Path) -> Replica | None:
    query = "SELECT DISTINCT datname FROM pg_stat_activity WHERE application_name ^@ 'tidemark collect'"
    for file in folder.glob("tidemark-postgres-*/*/postmaster.pid"):
        port = file.read_text().split("\n")[3:4]
        found = port and subprocess.run(["psql", "-XAtq", "-h", "127.0.0.1", "-p", *port, "-U", "postgres", "-c", query],
                                        capture_output=True, text=True).stdout.strip()
        if found:
            return Replica(port[0], found)
    return None


def watch(replica: Replica, folder: Path) -> None:
    """Prints the sizes in MB, how often a worker waits for the collector, and the mean number of sessions at each activity."""
    began = time.monotonic()
    while True:
        seen: Counter[str] = Counter()
        samples, held, end = 0, 0, time.monotonic() + PERIOD
        while time.monotonic() < end:
            sessions = replica.rows(ACTIVITY)
            seen.update(re.sub(r"\d+", "", each) for each in sessions)
            held += any(each.startswith("A:relation<colle") for each in sessions)
            samples += 1
            time.sleep(0.1)
        lines = [line for log in folder.glob("tidemark-cluster-*/*.log")
                 for line in log.read_text(errors="replace").splitlines() if " compact" in line]
        (folder / "compactions.log").write_text("\n".join(lines))
        print(round(time.monotonic() - began), *replica.rows(SIZES), f"held {held / samples:.1%}", flush=True)
        print("  ", *(f"{name}={count / samples:.2f}" for name, count in seen.most_common(9)), flush=True)


def summarize(folder: Path) -> None:
    log = (folder / "bench.log").read_text()
    if not log.splitlines()[-1].startswith("{"):
        print(log[-1500:])
        return
    result = json.loads(log.splitlines()[-1])["results"]["tidemark"]
    lag = result["lag"]
    print({key: lag[key] for key in ("p50_ms", "p99_ms", "max_ms", "seconds_above_1s", "commit_p99_ms", "reports")},
          {key: result[key] for key in ("violations", "reads_checked", "reads_refused")},
          {role: round(cost["cores"], 1) for role, cost in lag["roles"].items()})
    print("second: medians of p50/p99, and worst")
    for start in range(0, len(lag["timeline"]), PERIOD):
        seconds = lag["timeline"][start:start + PERIOD]
        p50, p99 = (statistics.median(each[key] for each in seconds) for key in ("p50_ms", "p99_ms"))
        print(f"{start}: {p50:.0f}/{p99:.0f} {max(each['max_ms'] for each in seconds):.0f};", end=" ")
    print("\nabove 0.5 s:", *(f"{each['second']}:{each['max_ms'] / 1000:.1f}"
                              for each in lag["timeline"] if each["max_ms"] > 500))
    locked = sorted(int(ms) for ms in re.findall(r"compacted .* (\d+) ms", (folder / "compactions.log").read_text()))
    if locked:
        print(len(locked), "compactions, ms: median", locked[len(locked) // 2], "longest", locked[-5:], "sum", sum(locked))
    print("given up after ms:", *re.findall(r"gave up .* after (\d+) ms", (folder / "compactions.log").read_text()))


def main() -> None:
    folder = Path(sys.argv[1]).resolve()
    folder.mkdir(parents=True, exist_ok=True)
    with open(folder / "bench.log", "w") as log:
        bench = subprocess.Popen(BENCH + sys.argv[2:], stdout=log, stderr=log,
                                 env={**os.environ, "TIDEMARK_TMPDIR": str(folder), "TIDEMARK_LOG": "DEBUG"})
        while bench.poll() is None and not (replica := find(folder)):
            time.sleep(1)
        try:
            if replica:
                watch(replica, folder)
        except BrokenPipeError:
            pass  # The bench has stopped its servers.
        bench.wait()
    summarize(folder)


if __name__ == "__main__":
    main()
