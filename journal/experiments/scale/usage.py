#!/usr/bin/env python3
"""What keeps a machine's processors busy.

  usage.py record              Prints a line each second, with the cores that each kind of process has used
  usage.py FILE FROM:TO...     Prints the means of such a file between Unix times
"""
import json
import os
import re
import sys
import time
from collections import Counter
from pathlib import Path

KINDS = {"walsenders": "walsender tidemark", "sessions": "^postgres: tidemark", "other walsenders": "walsender",
         "postgres": "^postgres|bin/postgres", "checker": "Drive|generator.check", "generator": "Lab.generator",
         "node": "java", "rest": ""}


def ticks() -> dict[tuple[str, str], int]:
    """Hundredths of a second so far, by kind and process."""
    machine = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    found = {("busy", ""): sum(machine[:3] + machine[5:7]), ("stolen", ""): machine[7]}
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            command = Path(f"/proc/{pid}/cmdline").read_text()
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        except OSError:
            continue
        kind = next(kind for kind, pattern in KINDS.items() if re.search(pattern, command))
        found[kind, pid] = int(fields[11]) + int(fields[12])
    return found


def record() -> None:
    before, then = ticks(), time.time()
    while True:
        time.sleep(1)
        after, now = ticks(), time.time()
        used: Counter[str] = Counter()
        for key, count in after.items():
            used[key[0]] += count - before.get(key, count)
        cores = {kind: round(count / 100 / (now - then), 2) for kind, count in used.items() if count}
        print(json.dumps([int(now), cores]), flush=True)
        before, then = after, now


def report(file: str, spans: list[str]) -> None:
    samples = [json.loads(line) for line in Path(file).read_text().splitlines()]
    for span in spans:
        first, last = map(int, span.split(":"))
        within = [cores for second, cores in samples if first < second <= last]
        means = {kind: sum(cores.get(kind, 0) for cores in within) / max(1, len(within))
                 for kind in ["busy", "stolen", *KINDS]}
        print(first, ", ".join(f"{kind} {mean:.2f}" for kind, mean in means.items() if mean >= 0.02))


if sys.argv[1] == "record":
    record()
else:
    report(sys.argv[1], sys.argv[2:])
