#!/usr/bin/env python3
"""Runs the bench's drain, and shows where its time goes.

    watch.py LABEL [OPTION OF ./tidemark bench]...

It prints capture's log since its start; for each second the megabytes of WAL that are sent and visible and apply's busy
connections; and for each node its pauses and its busiest threads, in seconds.
PROFILE is a command to run meanwhile, with the nodes' ids in variables.
"""
import collections
import json
import os
import re
import subprocess
import sys
import tempfile
import threading
import time
from datetime import datetime
from pathlib import Path


def nodes(folder: str) -> dict[str, int]:
    found = {}
    for process in Path("/proc").glob("[0-9]*"):
        try:
            line = (process / "cmdline").read_text()
        except OSError:
            continue
        name = re.search(r"--name=(\w+)", line)
        if name and folder in line:
            found[name[1]] = int(process.name)
    return found


def threads(pid: int) -> dict[tuple[str, str], int]:
    ticks = {}
    for task in Path(f"/proc/{pid}/task").glob("*"):
        try:
            name, _, rest = (task / "stat").read_text().partition("(")[2].rpartition(") ")
        except OSError:
            continue
        ticks[task.name, re.sub(r"[-#\d ]+$", "", name)[:11]] = sum(map(int, rest.split()[11:13]))
    return ticks


def rows(uri: str, query: str) -> list[str]:
    return subprocess.run(["psql", uri, "-XAtc", query], capture_output=True, text=True).stdout.split()


def megabytes(uri: str, lsn: str) -> int:
    return sum(map(int, rows(uri, f"SELECT ((({lsn}) - '0/0') / 1e6)::int")))


def watch(folder: str, done: threading.Event) -> None:
    began = time.time()
    cluster = next(Path(folder).glob("tidemark-cluster-*"))
    source, replica = re.findall(r"postgresql://[^\"']+", (cluster / "cluster.toml").read_text())[:2]
    visible = "SELECT tidemark.consistent_lsn()"
    origin = megabytes(replica, visible)
    while "capture1" not in (pids := nodes(folder)):
        time.sleep(0.1)
    if os.environ.get("PROFILE"):
        subprocess.Popen(os.environ["PROFILE"], shell=True, env=os.environ | {name: str(pid) for name, pid in pids.items()})
    before = {name: threads(pid) for name, pid in pids.items()}
    after = {name: dict(ticks) for name, ticks in before.items()}
    progress: list[str] = []
    waits: collections.Counter[str] = collections.Counter()
    while not done.wait(began + len(progress) + 1 - time.time()):
        sent = megabytes(source, "SELECT max(sent_lsn) FROM pg_stat_replication WHERE application_name ~ 'physical'")
        events = rows(replica, "SELECT coalesce(wait_event, 'CPU') FROM pg_stat_activity WHERE application_name ~ '^tidemark apply'")
        waits.update(events if sent else [])
        busy = len(events) - events.count("ClientRead")
        progress.append(f"{max(0, sent - origin)}/{max(0, megabytes(replica, visible) - origin)}/{busy}")
        for name, pid in pids.items():
            after[name].update(threads(pid))
    for line in (cluster / "capture1.log").read_text().splitlines():
        if re.match(r"\d{4}-", line) and (at := datetime.fromisoformat(line[:23]).timestamp() - began) > 0:
            print(f"{at:.2f} {line[30:46]};", end=" ")
    print("\n", *progress, "\n", *(f"{event}={count}" for event, count in waits.most_common(6)))
    for name, pid in sorted(pids.items()):
        used: collections.Counter[str] = collections.Counter()
        for thread, ticks in after[name].items():
            used[thread[1]] += ticks - before[name].get(thread, 0)
        pauses = [float(ms) for at, ms in re.findall(r"\[(\d+)ms\].*Pause.* ([\d.]+)ms", Path(f"{folder}/gc-{pid}").read_text())
                  if int(at) > began * 1000]
        print(f" {name} paused {sum(pauses) / 1000:.1f}/{len(pauses)}:",
              ", ".join(f"{thread} {ticks / 100:.1f}" for thread, ticks in used.most_common(8) if ticks > 100))


def main(label: str, options: list[str]) -> None:
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o755)
        java = f"{os.environ.get('JAVA_TOOL_OPTIONS', '')} -Xlog:gc:{folder}/gc-%p:tm -XX:-UseDynamicNumberOfCompilerThreads"
        bench = subprocess.Popen(
            ["./tidemark", "bench", "--json", "--source=postgres", "--source-network=namespace", "--phases=drain", "--peers=none", *options],
            env=os.environ | {"TIDEMARK_TMPDIR": folder, "JAVA_TOOL_OPTIONS": java}, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        done = threading.Event()
        line = ""
        for line in bench.stdout or []:
            if line.startswith("tidemark: draining"):
                threading.Thread(target=watch, args=(folder, done)).start()
            elif line.startswith("tidemark: comparing"):
                done.set()
        done.set()
        if not line.startswith("{"):
            sys.exit(f"{label} failed: {line}")
        for name, result in json.loads(line)["results"].items():
            drain = result["drain"]
            print(label, name, "bad", result["violations"], drain["rows_per_second"], "rows/s", drain["seconds"], "s, start", drain["start_seconds"],
                  *(f"{role[:4]}={cost['cores']:.1f}" for role, cost in drain["roles"].items()))


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2:])
