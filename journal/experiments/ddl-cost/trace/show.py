#!/usr/bin/env python3
"""Reads what run.sh has traced.

    show.py                        the stalls, and the turns of each group of channels
    show.py FROM TO MS [PATTERN]   the calls between two seconds that took so many milliseconds
"""
import collections
import functools
import glob
import os
import re
import statistics
import sys
from typing import NamedTuple

STAGES = ("CaptureLoop.step", "SchedulerDriver.setApplyLimit", "PublishSession.")
STEPS = ("look", "keep", "applySchemaChange", "publish", "sweepSome", "tryToCatchUp", "gc", "connect")


class Call(NamedTuple):
    second: float
    ms: float
    thread: str
    method: str
    detail: str


@functools.cache
def load(folder: str) -> list[Call]:
    calls = []
    for name in glob.glob(f"{folder}/*.calls"):
        for fields in (line.rstrip("\n").split("\t") for line in open(name)):
            if len(fields) == 5:
                calls.append(Call(int(fields[0]) / 1e6, int(fields[1]) / 1e3, fields[2], fields[3], fields[4]))
    for name in glob.glob(f"{folder}/*.gc"):
        for end, ms in re.findall(r"\[(\d+)ms\].* Pause .* ([\d.]+)ms", open(name).read()):
            calls.append(Call((int(end) - float(ms)) / 1e3, float(ms), os.path.basename(name), "gc", ""))
    return calls


def origin(folder: str) -> float:
    """When the load began."""
    return min(call.second for call in load(folder) if call.method == "ApplySession.write" and int(call.detail) > 5)


def read(folder: str) -> list[Call]:
    first = origin(folder)
    return sorted(call._replace(second=call.second - first) for call in load(folder))


def spread(values: list[float]) -> str:
    return f"{statistics.median(values):.1f}/{sorted(values)[len(values) * 99 // 100]:.0f}" if values else "-"


def describe_stall(calls: list[Call], began: float, ended: float) -> str:
    """Its slow steps, as start+length in milliseconds, and the age that each stage has reached after each 100."""
    own = [call for call in calls if began - 0.2 <= call.second <= ended]
    steps = [f"{(call.second - began) * 1e3:.0f}+{call.ms:.0f}{call.method.split('.')[-1][:3]}" for call in own
             if call.ms >= 15 and "ForkJoin" not in call.thread and call.second >= began - 0.05 and call.method.endswith(STEPS)]
    ages = []
    for tenth in range(1, min(12, int((ended - began) * 10) + 1)):
        now = began + tenth / 10
        last = [[call for call in own if call.second <= now and call.method.startswith(stage)][-1:] for stage in STAGES]
        ages.append("/".join(f"{int(call.detail.split()[0]) / 1e3 + (now - call.second) * 1e3:.0f}" for one in last for call in one))
    return " ".join([f"@{began:.2f} {ended - began:.2f}s", *steps, "|", *ages])


def summarize(calls: list[Call]) -> None:
    end = max(call.second for call in calls if call.method == "ApplySession.write" and int(call.detail) > 5)
    published = [call for call in calls if call.method.startswith("PublishSession.") and 4 < call.second < end]
    stalls: list[list[float]] = []
    for before, call in zip(published, published[1:]):
        oldest = before.second - int(before.detail) / 1e6
        if call.second - oldest > 0.1:
            if not stalls or oldest > stalls[-1][1]:
                stalls.append([oldest, 0])
            stalls[-1][1] = call.second
    for began, ended in stalls:
        print(describe_stall(calls, began, ended))
    steady = [call for call in calls if 4 < call.second < end]
    for stage in STAGES:
        print(spread([int(call.detail.split()[0]) / 1e3 for call in steady if call.method.startswith(stage)]), end=" ")
    print("write", spread([call.ms for call in steady if call.method == "ApplySession.write"]), end=" ")
    turns: dict[str, list[Call]] = collections.defaultdict(list)
    for call in steady:
        if call.method in ("ApplyConnection.writeBeforeGate", "ApplyConnection.work"):
            turns[call.detail.split()[0]].append(call)
    print(*(f"g{group} {len(own)}x{spread([call.ms for call in own])}" for group, own in sorted(turns.items())))


def main() -> None:
    calls = read(os.environ.get("TRACE", "/tmp/trace"))
    if len(sys.argv) == 1:
        summarize(calls)
        return
    start, end, least = map(float, sys.argv[1:4])
    for call in calls:
        if start <= call.second <= end and call.ms >= least:
            line = f"{call.second:.4f} {call.ms:.1f} {call.thread[:14]} {call.method.split('.')[-1]} {call.detail[:110]}"
            if re.search("".join(sys.argv[4:]), line):
                print(line)


if __name__ == "__main__":
    main()
