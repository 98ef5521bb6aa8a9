#!/usr/bin/env python3
"""Runs run.py, and prints what the source's sessions waited for, and what the machine did, while the load ran.

    waits.py LABEL [OPTION OF ./tidemark bench]...

A line covers 6 s: MB of WAL a second, cores (computing/kernel/on disk/idle/stolen), dirty MB, and the mean number of sessions in each state.
It needs psql on the PATH. KEEP names a folder that gets the nodes' logs.
"""
import collections
import contextlib
import os
import pathlib
import shutil
import subprocess
import sys
import tempfile
import threading
import time

STEP = 6
QUERY = """SELECT pg_current_wal_insert_lsn() - '0/0', string_agg(coalesce(wait_event, 'run'), ' ') FROM pg_stat_activity
WHERE backend_type = 'client backend' AND datname = 'bank' AND xact_start IS NOT NULL \\watch 0.02
"""


def machine() -> list[float]:
    ticks = [int(each) / 100 for each in pathlib.Path("/proc/stat").read_text().split("\n")[0].split()[1:]]
    return [ticks[0], ticks[2] + ticks[5] + ticks[6], ticks[4], ticks[3], ticks[7]]


def follow(port: str, host: str, lines: list[str]) -> None:
    psql = subprocess.Popen(["psql", "-XAtq", "-h", host, "-p", port, "-U", "postgres"], text=True,
                            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    assert psql.stdin and psql.stdout
    psql.stdin.write(QUERY)
    psql.stdin.close()
    waits: collections.Counter[str] = collections.Counter()
    began, before, first, samples = time.time(), machine(), 0.0, 0
    for line in (each for each in psql.stdout if "|" in each):
        lsn, _, events = line.partition("|")
        first, samples = first or float(lsn), samples + 1
        waits.update(events.split())
        if time.time() - began >= STEP:
            now = machine()
            dirty = int(pathlib.Path("/proc/meminfo").read_text().partition("Dirty:")[2].split()[0]) >> 10
            if waits.total() > 2.5 * samples:
                lines.append(f"{(float(lsn) - first) / STEP / 1e6:.0f} " + "/".join(f"{(a - b) / STEP:.0f}" for a, b in zip(now, before))
                             + f" {dirty} " + " ".join(f"{name[:9]} {count / samples:.1f}" for name, count in waits.most_common(4)))
            began, before, first, samples = time.time(), now, 0.0, 0
            waits.clear()


def main() -> None:
    lines: list[str] = []
    seen: set[str] = set()
    with tempfile.TemporaryDirectory(dir=os.environ.get("TIDEMARK_TMPDIR")) as data:
        os.chmod(data, 0o755)
        bench = subprocess.Popen([pathlib.Path(__file__).with_name("run.py"), *sys.argv[1:]], env=os.environ | {"TIDEMARK_TMPDIR": data})
        while bench.poll() is None:
            time.sleep(0.5)
            with contextlib.suppress(OSError, ValueError):
                for path in pathlib.Path(data).glob("*/data/postmaster.pid"):
                    pid, _, _, port, _, host, _, state = path.read_text().splitlines()
                    if state.strip() == "ready" and pid not in seen:
                        seen.add(pid)
                        threading.Thread(target=follow, args=(port, host, lines), daemon=True).start()
                for path in pathlib.Path(data).glob("*/*.log") if "KEEP" in os.environ else ():
                    shutil.copy(path, pathlib.Path(os.environ["KEEP"], f"{path.parent.name}-{path.name}"))
    print(*lines[-int(os.environ.get("LINES_SHOWN", "17")):], sep="\n")


if __name__ == "__main__":
    main()
