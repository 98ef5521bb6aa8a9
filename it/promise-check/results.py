#!/usr/bin/python3 -B
"""results.py FOLDER...: judges several passes again, and prints the tables for docs/internals/promises.md, by pass and by promise, and each kind of finding."""
import collections
import multiprocessing
import re
import sys
from pathlib import Path

from history import load
from judge import HARNESS, PROMISES, Judge
from layout import Layout

# Each promise of the list, each further one that has a rule, and what checks it.
LISTED = {int(number): checked_by for name in ("promises.md", "further-promises.md")
          for number, checked_by in re.findall(r"(?m)^\| (\d+) (?:\|.*)?\| ([^|]+) \|$", Path(__file__).with_name(name).read_text())}
TESTED = {
    19: "conditions meet only visible rows, and views refuse writes", 45: "no trigger of a user's is fired", 55: "a command reaches only its own Tidemark",
    61: "no user gains Tidemark's rights", 62: "a reader reads only what it was granted", 63: "no user forges rows or a schema change",
    64: "with TLS, only certificates are served", 65: "no password shows", 67: "another release's data is never misread",
    68: "nothing is applied above the gate", 69: "a gap in a queue is never skipped", 70: "old row versions are removed", 71: "resyncs are independent",
    73: "commands ask first, and remove only their own", 74: "a promoted sequence gives no value twice",
    75: "a promotion widens no right", 76: "the source can shut down", 77: "row security and column grants are not bypassed",
    78: "what is inexact is refused", 79: "an upgrade copies no table again",
    90: "carried definitions mean the same", 91: "an export has one LSN", 92: "partitions change beside their readers",
    93: "declared indexes come back", 94: "a node that cannot work is not added", 95: "a switchover and back keeps the schema",
    96: "cut-offs never hold up replication", 97: "a cut-off gives no right back", 98: "a reload is checked, and no old file undoes it",
    99: "roles stay among equal machines", 100: "a node is safe to stop when the status says so", 101: "ZooKeeper never has two majorities",
    102: "a reader can carry its LSN to another site", 103: "an upgrade refuses first, and resumes", 104: "a promoted first site hinders no resync",
    105: "compaction changes no answer", 106: "no prepared statement outlives its type",
}


def judged(folder):
    layout = Layout(folder)
    judge = Judge(layout, load(layout)).run()
    name = f"`{Path(layout.timetable).name}`" if layout.timetable else f"seed {layout.seed}"
    name += ", plain roles" * (layout.roles_of_tidemark == "plain")
    return {"name": f"{layout.kind} | {name}", "folder": layout.out.name, "pressure": judge.figures["processor pressure"].split()[0],
            "cores": judge.figures.get("its own cores", ""),
            "kinds": [(promise, what) for promise, kinds in judge.broken.items() for what in kinds], **judge.summary()}


def numbers(promises):
    return ", ".join(map(str, sorted(promises))) or "none"


def main(folders):
    with multiprocessing.Pool(4) as pool:
        passes = pool.map(judged, folders, 1)
    print("| Layout | Timetable | Cores | Pressure | Reads | Faults | Wrong | Broken |\n|---|---|---|---|---|---|---|---|")
    for one in passes:
        print(f"| {one['name']} | {one['cores']} | {one['pressure']} | {one['reads']:,} | {one['faults']} | {one['wrong']} | {numbers(one['broken'])} |")
    print(f"| **{len(passes)} passes** | | |", " | ".join(f"**{sum(one[key] for one in passes):,}**" for key in ("reads", "faults", "wrong")), "| |\n")
    broken, exercised = (set().union(*(one[key] for one in passes)) for key in ("broken", "exercised"))
    for title, promises in ("Held", exercised - broken), ("Broken", broken), ("Not exercised", set(LISTED) - exercised):
        print(f"{title} ({len(promises - {HARNESS})}): {numbers(promises)}.")
    seen = collections.defaultdict(list)
    for one in passes:
        for kind in one["kinds"]:
            seen[kind].append(one["folder"])
    print("\n| # | Promise | Checks | Result |\n|---|---|---|---|")
    for promise, checked_by in LISTED.items():
        checks, kinds = sum(one["checks"][promise] for one in passes), [what for number, what in seen if number == promise]
        result = f"**Broken:** {'; '.join(kinds)}" if kinds else "Held" if checks else "Not exercised" + f". {checked_by}" * (promise not in PROMISES)
        print(f"| {promise} | {PROMISES.get(promise) or TESTED[promise]} | {checks:,} | {result} |")
    print("", *(f"{promise:2} {what}: {' '.join(where)}" for (promise, what), where in sorted(seen.items())), sep="\n")
    sys.exit(bool(broken))


if __name__ == "__main__":
    main(sys.argv[1:])
