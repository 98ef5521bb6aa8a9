#!/usr/bin/env python3
"""knobs.py FROM ROUNDS SECONDS KNOBS...: beside a traced load, tries each setting of knobs.patch in turn.

For each it prints the lag from the commit to its publication, the cores of the replica without its readers, and those of the nodes.
"""
import bisect
import collections
import glob
import os
import statistics
import sys
import time

import replica
from show import origin, read
from stages import lags


def ticks_of_nodes(folder: str) -> int:
    pids = [os.path.basename(name).split(".")[0] for name in glob.glob(f"{folder}/*.calls") if os.path.getsize(name)]
    return sum(sum(map(int, open(f"/proc/{pid}/stat").read().split()[13:15])) for pid in pids if os.path.exists(f"/proc/{pid}"))


def main(start: float, rounds: int, seconds: float, settings: list[str]) -> None:
    folder = os.environ["TRACE"]
    replica.await_load()
    time.sleep(start)
    server = replica.find()
    windows: dict[str, list[tuple[float, float, float, float]]] = collections.defaultdict(list)
    for setting in settings * rounds:
        with open(f"{folder}.knobs", "w") as file:
            file.write(setting)
        time.sleep(0.2)
        before, nodes, began = replica.ticks(*server), ticks_of_nodes(folder), time.time()
        time.sleep(seconds - 0.25)
        used, took = replica.ticks(*server) - before, time.time() - began
        windows[setting].append((began, began + took, (used.total() - used["checker"]) / took / 100,
                                 (ticks_of_nodes(folder) - nodes) / took / 100))
    os.remove(f"{folder}.knobs")
    time.sleep(3)
    zero, calls = origin(folder), read(folder)
    times = [call.second + zero for call in calls]
    for setting, own in windows.items():
        parts = [calls[bisect.bisect(times, began):bisect.bisect(times, ended)] for began, ended, _, _ in own]
        lag = sorted(each for part in parts for each in lags(part, zero))
        print(setting, "/".join(f"{lag[len(lag) * n // 100]:.1f}" for n in (50, 90, 99)),
              *(f"{statistics.mean(window[nth] for window in own):.1f}" for nth in (2, 3)))


if __name__ == "__main__":
    main(float(sys.argv[1]), int(sys.argv[2]), float(sys.argv[3]), sys.argv[4:])
