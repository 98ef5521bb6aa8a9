#!/usr/bin/python3 -B
"""results.py FOLDER...: judges several passes again, and prints their rows for docs/promises.md, the totals, and each kind of finding."""
import collections
import multiprocessing
import sys
from pathlib import Path

from history import load
from judge import HARNESS, Judge
from layout import Layout

ALL = set(range(1, 68))


def judged(folder):
    layout = Layout(folder)
    judge = Judge(layout, load(layout.record)).run()
    name = f"`{Path(layout.timetable).name}`" if layout.timetable else f"seed {layout.seed}"
    return {"name": f"{layout.kind} | {name}", "folder": layout.out.name, "pressure": judge.figures["processor pressure"].split()[0],
            "kinds": [(promise, what) for promise, kinds in judge.broken.items() for what in kinds], **judge.summary()}


def numbers(promises):
    return ", ".join(map(str, sorted(promises))) or "none"


def main(folders):
    with multiprocessing.Pool(4) as pool:
        passes = pool.map(judged, folders, 1)
    print("| Layout | Timetable | Pressure | Reads | Faults | Wrong | Broken |\n|---|---|---|---|---|---|---|")
    for one in passes:
        print(f"| {one['name']} | {one['pressure']} | {one['reads']:,} | {one['faults']} | {one['wrong']} | {numbers(one['broken'])} |")
    print(f"| **{len(passes)} passes** | | |", " | ".join(f"**{sum(one[key] for one in passes):,}**" for key in ("reads", "faults", "wrong")), "| |\n")
    broken, exercised = (set().union(*(one[key] for one in passes)) for key in ("broken", "exercised"))
    for title, promises in ("Held", exercised - broken), ("Broken", broken), ("Not exercised", ALL - exercised):
        print(f"{title} ({len(promises - {HARNESS})}): {numbers(promises)}.")
    seen = collections.defaultdict(list)
    for one in passes:
        for kind in one["kinds"]:
            seen[kind].append(one["folder"])
    print("", *(f"{promise:2} {what}: {' '.join(where)}" for (promise, what), where in sorted(seen.items())), sep="\n")
    sys.exit(bool(broken))


if __name__ == "__main__":
    main(sys.argv[1:])
