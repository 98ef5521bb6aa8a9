#!/usr/bin/env python3
"""stages.py FROM TO: how long after its cut each flush between two seconds of a trace passed each stage."""
import bisect
import collections
import os
import statistics
import sys

from show import Call, origin, read


def spread(values: list[float]) -> str:
    return f"{statistics.median(values):.1f}/{sorted(values)[len(values) * 99 // 100]:.0f}" if values else "-"


def reached(calls: list[Call], zero: float) -> dict[str, list[tuple[int, float]]]:
    """For each stage, the commit times that it has reached, and when."""
    stages: dict[str, list[tuple[int, float]]] = {"durable": [], "gate": [], "committed": [], "shown": []}
    for call in calls:
        ended = call.second + call.ms / 1e3
        micros = round((call.second + zero) * 1e6)
        if call.method == "CaptureLoop.step":
            stages["durable"].append((int(call.detail.split()[1]), call.second))
        elif call.method == "SchedulerDriver.setApplyLimit":
            stages["gate"].append((micros - int(call.detail), call.second))
        elif call.method == "Scheduler.takeReportDue" and call.detail != "0":
            stages["committed"].append((int(call.detail), ended))
        elif call.method == "PublishSession.published":
            stages["shown"].append((micros - int(call.detail), ended))
    return stages


def lags(calls: list[Call], zero: float) -> list[float]:
    """From each tenth of a millisecond of commits until that was shown."""
    shown = reached(calls, zero)["shown"]
    return [(at + zero) * 1e3 - micros / 1e3 for (before, _), (upto, at) in zip(shown, shown[1:])
            for micros in range(before, upto, 100)]


def main(start: float, end: float) -> None:
    folder = os.environ.get("TRACE", "/tmp/trace")
    zero = origin(folder)
    calls = [call for call in read(folder) if start <= call.second <= end]
    named: dict[str, list[Call]] = collections.defaultdict(list)
    for call in calls:
        named[call.method.split(".")[-1]].append(call)
    cuts = named["flush"][:-20]
    print(f"cuts {len(cuts) / (end - start):.0f}/s age", spread([(c.second + zero) * 1e3 - int(c.detail) / 1e3 for c in cuts]),
          "sent", spread([c.ms for c in cuts]), end=" ")
    adds = [call.second for call in named["addEntry"]]
    bursts = [(cut.second, adds[bisect.bisect(adds, cut.second):bisect.bisect(adds, later.second)])
              for cut, later in zip(cuts, cuts[1:])]
    for name, nth in (("first", 0), ("last", -1)):
        print(name, spread([(own[nth] - began) * 1e3 for began, own in bursts if own]), end=" ")
    for name, steps in reached(calls, zero).items():
        places = ((bisect.bisect_left(steps, (int(cut.detail) - 2, 0)), cut) for cut in cuts)
        print(name, spread([(steps[at][1] - cut.second) * 1e3 for at, cut in places if at < len(steps)]), end=" ")
    for name in ("forceWrite", "writeBeforeGate", "work", "write", "commit", "commitWritten", "run", "gc"):
        print(f"{name} {len(named[name]) / (end - start):.0f}x{spread([call.ms for call in named[name]])}", end=" ")
    print("lag", spread(lags(calls, zero)), "effort", spread([int(call.detail) for call in named["write"]]))


if __name__ == "__main__":
    main(*map(float, sys.argv[1:3]))
