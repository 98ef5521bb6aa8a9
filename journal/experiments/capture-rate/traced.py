#!/usr/bin/env python3
"""Runs the bench from PostgreSQL on a build with trace.patch, and shows where capture's time goes.

    traced.py LABEL [OPTION OF ./tidemark bench]...

For the lag phase it prints the ages of commits when the source sent them, and from then to their frames. For the drain it prints
how fast the backlog got into the queues. For both it prints the cores of the busiest source processes and threads.
CAPTURE_CORES pins the nodes that capture and hold the queues. SAMPLE_START=1 adds where the threads of the last start were, in hundredths of a second.
"""
import collections
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

PINNING = """#!/bin/sh
case "$*" in *--name=capture*|*--name=queue*) exec taskset -c {cores} {java} "$@";; esac
exec {java} "$@"
"""
Ticks = dict[tuple[str, str], int]


def ticks(folder: str) -> Ticks:
    """By name and id."""
    found = {}
    for process in Path("/proc").glob("[0-9]*"):
        try:
            line = (process / "cmdline").read_text()
            node = re.search(r"--name=(capture|queue)", line) if folder in line else None
            decodes = re.match(r"postgres: .*(walsender|COPY)", line) if folder in os.readlink(process / "cwd") else None
            for task in (process / "task").glob("*") if node or decodes else []:
                name, _, rest = (task / "stat").read_text().partition("(")[2].rpartition(") ")
                name = node[1][0] + ":" + re.sub(r"[-#\d ]+$", "", name)[:10] if node else f"{decodes and decodes[1]}{process.name[-2:]}"
                found[name, task.name] = sum(map(int, rest.split()[11:13]))
        except OSError:
            continue
    return found


def busiest(samples: list[tuple[float, Ticks]], begin: float, end: float) -> str:
    used: collections.Counter[str] = collections.Counter()
    within = [sample for sample in samples if begin - 0.25 <= sample[0] <= end + 0.25]
    for (_, before), (_, after) in zip(within, within[1:]):
        for key in before.keys() & after.keys():
            used[key[0]] += after[key] - before[key]
    seconds = within[-1][0] - within[0][0]
    nodes = sum(count for name, count in used.items() if ":" in name)
    return f"nodes={nodes / 100 / seconds:.1f} " + " ".join(f"{name}={count / 100 / seconds:.2f}" for name, count in used.most_common(10))


def main(label: str, options: list[str]) -> None:
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o755)
        settings = {"TIDEMARK_TMPDIR": folder, "TRACE": f"{folder}/trace",
                    "JAVA_TOOL_OPTIONS": os.environ.get("JAVA_TOOL_OPTIONS", "") + " -XX:-UseDynamicNumberOfCompilerThreads"}
        if "CAPTURE_CORES" in os.environ:
            java = Path(folder, "java")
            java.write_text(PINNING.format(cores=os.environ["CAPTURE_CORES"], java=max(Path("/usr/lib/jvm").glob("*/bin/java"))))
            java.chmod(0o755)
            settings["TIDEMARK_JAVA"] = str(java)
        samples: list[tuple[float, Ticks]] = []
        bench = subprocess.Popen(["./tidemark", "bench", "--json", "--source=postgres", "--source-network=namespace", "--peers=none", *options],
                                 env=os.environ | settings, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

        def sample() -> None:
            while bench.poll() is None:
                samples.append((time.time(), ticks(folder)))
                time.sleep(0.5)

        threading.Thread(target=sample).start()
        steps: dict[str, float] = {}
        line = ""
        for line in bench.stdout or []:
            steps[(line.split() + ["", ""])[1]] = time.time()
        if not line.startswith("{"):
            sys.exit(f"{label} failed: {line}")
        result = json.loads(line)["results"]["tidemark"]
        trace = [[float(field) for field in each.split()] for each in Path(folder, "trace").read_text().splitlines()]
        start = "".join(path.read_text() for path in Path(folder).glob("trace.start"))
    print(start + label, "bad", result["violations"], result.get("decode", ""))
    if "lag" in result:
        lag = result["lag"]
        end = steps["lag"] + lag["warm_up_seconds"] + lag["seconds"]
        rows = [row for row in trace if end - lag["seconds"] < row[0] / 1e6 < end and row[1] > 100]
        sent, framed = ([statistics.median(row[at] for row in rows) / 1000, max(row[at + 1] for row in rows) / 1000] for at in (3, 5))
        print(" ms to arrive, held; looks, flushes a second:", *(statistics.median(row[at] for row in rows) / 1000 for at in range(7, 11)))
        print(f" lag {lag['p50_ms']}/{lag['p99_ms']}; median/worst p99: to send {sent[0]:.1f}/{sent[1]:.0f}, to frame {framed[0]:.1f}/{framed[1]:.0f}",
              *(f"{role[:4]}={cost['cores']:.1f}" for role, cost in lag["roles"].items()), "\n ", busiest(samples, end - lag["seconds"], end - 1))
    if "drain" in result:
        drain, begin = result["drain"], steps["draining"]
        rows = [row for row in trace if row[0] / 1e6 > begin]
        first = next(row[0] for row in rows if row[1] > 100) / 1e6 - 0.25
        last = max(row[0] for row in rows if row[1] > 100) / 1e6
        print(f" drain {drain['rows_per_second']} start {drain['start_seconds']}; queued {drain['rows'] / (last - first):.0f}/s from {first - begin:.1f}",
              *(f"{sum(row[1] for row in rows[at:at + 4]) / 1000:.0f}" for at in range(0, min(len(rows), 100), 4)), "\n ", busiest(samples, first, last))


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2:])
