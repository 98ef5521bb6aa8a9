#!/usr/bin/env python3
"""Says where a switchover or a promotion has spent its time.

    patch -p1 < journal/experiments/switchover/statements.patch
    STATEMENTS=/tmp/statements ./tidemark scenario switchover --variant drill
    timeline.py /tmp/statements [LEAST MILLISECONDS] [STEPS, AS A PATTERN]

For each method in each step, a line has its first start and last end, the number of its statements, and their time.
"java" is the time in which no statement was running.
"""
import re
import sys
from typing import NamedTuple


class Statement(NamedTuple):
    start: int
    end: int
    caller: str
    sql: str


def show(name: str, statements: list[Statement], least: int) -> None:
    zero = busy = statements[0].start
    groups: dict[str, list[Statement]] = {}
    for each in statements:
        if each.start - busy >= least:
            groups[f"java {busy - zero}"] = [Statement(busy, each.start, "", "")]
        busy = max(busy, each.end)
        if "SessionMonitor" not in each.caller:
            groups.setdefault(re.sub(r"lambda\$|\$\d+", "", each.caller), []).append(each)
    print(f"== {name} {busy - zero}")
    for caller, group in groups.items():
        spent = sum(each.end - each.start for each in group)
        if spent >= least:
            print(group[0].start - zero, max(each.end for each in group) - zero, f"{len(group)}x", spent, caller)


def main(path: str, least: int, pattern: str) -> None:
    with open(path, errors="replace") as lines:
        rows = [line.rstrip("\n").split("\t") for line in lines]
    steps: list[tuple[str, list[Statement]]] = [("start", [])]
    for each in sorted(Statement(int(row[0]), int(row[1]), row[3], row[4]) for row in rows):
        if each.sql.startswith("STEP "):
            steps.append((each.sql[5:], []))
        steps[-1][1].append(each)
    for name, statements in steps:
        if statements and re.search(pattern, name):
            show(name, statements, least)


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]) if len(sys.argv) > 2 else 50, sys.argv[3] if len(sys.argv) > 3 else "")
