#!/usr/bin/env python3
"""run.py FOLDER [bench options]: the bank day from PostgreSQL, with what each node holds over time.

Run it in the repository's root. FOLDER gets the bench's output, and holds its servers meanwhile.
"""
import json
import os
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

SAMPLE_SECONDS = 60
BENCH = ["./tidemark", "bench", "--day", "--source", "postgres", "--pin", "--json"]


def nodes(folder: Path) -> list[str]:
    """Each node's resident MB, threads and open files."""
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        try:
            arguments = (process / "cmdline").read_text().replace("=", "\0").split("\0")
            if "--name" in arguments and any(str(folder) in each for each in arguments):
                status = dict(line.split(":", 1) for line in (process / "status").read_text().splitlines())
                resident = int(status["VmRSS"].split()[0]) >> 10
                files = len(os.listdir(process / "fd"))
                found.append(f"{arguments[arguments.index('--name') + 1]} {resident}/{int(status['Threads'])}/{files}")
        except (OSError, KeyError):
            continue  # It has ended.
    return sorted(found)


def queue_mb(folder: Path) -> int:
    folders = [str(each) for each in folder.glob("tidemark-cluster-*")]
    sizes = subprocess.run(["du", "-sm", os.devnull, *folders], capture_output=True, text=True).stdout
    return sum(int(line.split()[0]) for line in sizes.splitlines())


def summarize(result: dict[str, Any]) -> None:
    lag = result["lag"]
    print("minute, median of p50, median of p99, worst ms, undo MB, data MB")
    for minute in range(0, len(lag["timeline"]) // 60):
        seconds = lag["timeline"][60 * minute:60 * minute + 60]
        samples = [each for each in lag["samples"] if each["second"] // 60 == minute]
        medians = [round(sorted(each[key] for each in seconds)[30]) for key in ("p50_ms", "p99_ms")]
        sizes = [max((each[key] for each in samples), default=0) for key in ("undo_mb", "data_mb")]
        print(minute, *medians, round(max(each["max_ms"] for each in seconds)), *sizes)
    print("above 1 s:", *(f"{each['second']}:{each['max_ms'] / 1000:.1f}"
                          for each in lag["timeline"] if each["max_ms"] > 1000))


def main() -> None:
    folder = Path(sys.argv[1]).resolve()
    folder.mkdir(parents=True, exist_ok=True)
    began = time.monotonic()
    with open(folder / "bench.log", "w") as log:
        environment = {**os.environ, "TIDEMARK_TMPDIR": str(folder)}
        bench = subprocess.Popen(BENCH + sys.argv[2:], stdout=log, stderr=log, env=environment)
        while bench.poll() is None:
            try:
                bench.wait(SAMPLE_SECONDS)
            except subprocess.TimeoutExpired:
                print(round(time.monotonic() - began), *nodes(folder), f"disk {queue_mb(folder)} MB", flush=True)
    *table, report = (folder / "bench.log").read_text().splitlines()
    print(*table, sep="\n")
    summarize(json.loads(report)["results"]["tidemark"])


if __name__ == "__main__":
    main()
