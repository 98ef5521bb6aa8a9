"""A record, and what follows from it: the source's state after given transactions, and what each site showed when."""
import collections
import itertools
import json
import math
import time
from bisect import bisect_left, bisect_right

from common import WRITERS


def load(folder):
    """The record's entries by their kind, each list in the order of time."""
    record, now = collections.defaultdict(list), time.time()
    for path in folder.glob("*.jsonl"):
        for line in open(path):
            if line.endswith("\n"):
                entry = json.loads(line)
                # While the run goes on, a file that is loaded later must not show what depends on entries that an earlier one lacks.
                if entry["entry"] not in ("read", "status", "readyz") or entry["end"] < now:
                    record[entry["entry"]].append(entry)
    for entries in record.values():
        entries.sort(key=lambda entry: entry["end"])
    return record


class Source:
    def __init__(self, record):
        self.initial = record["initial"][0]["digests"]
        # A transaction that did not commit was tried again under the same number, so the last attempt is the one that counts.
        self.writes = {(write["writer"], write["n"]): write for write in record["write"]}
        self.commits = {}
        for commit in record["commit"]:
            self.commits.setdefault((commit["writer"], commit["n"]), commit)
        self.totals = collections.defaultdict(dict)  # table -> writer -> (transaction numbers, the sums of their deltas)
        for (writer, n), write in sorted(self.writes.items()):
            for table, delta in write["delta"].items():
                numbers, sums = self.totals[table].setdefault(writer, ([0], [(0, 0, 0)]))
                numbers.append(n)
                sums.append(tuple(a + b for a, b in zip(sums[-1], delta)))
        ticks = sorted((write["lsn"], self.commits[key]["end"]) for key, write in self.writes.items() if key in self.commits)
        self.lsns = [lsn for lsn, _ in ticks]
        self.first_commit_from = list(itertools.accumulate((moment for _, moment in reversed(ticks)), min))[::-1]

    def digest(self, table, counts):
        """[rows, hash] once each writer has made so many transactions, or None if the table does not exist then."""
        parts = [sums[bisect_right(numbers, counts[writer]) - 1] for writer, (numbers, sums) in self.totals[table].items()]
        exists, *digest = map(sum, zip(self.initial.get(table, (0, 0, 0)), *parts))
        return digest if exists else None

    def absent_between(self, table, low, high):
        """Whether the table was missing in some state from one list of counts to another. One writer creates and drops a given name."""
        states = [low] + [low[:writer] + [n] + low[writer + 1:] for writer, (numbers, _) in self.totals[table].items()
                          for n in numbers[bisect_right(numbers, low[writer]):bisect_right(numbers, high[writer])]]
        return any(self.digest(table, counts) is None for counts in states)

    def age(self, lsn, moment):
        """For how long, at that time, the oldest transaction that is certainly above the LSN had been committed."""
        i = bisect_left(self.lsns, lsn)
        return max(0, moment - self.first_commit_from[i]) if i < len(self.lsns) else 0


class Site:
    def __init__(self, name, record):
        self.name = name
        self.reads = [read for read in record["read"] if read["site"] == name and len(read["counts"] or []) == WRITERS]
        self.ends = [read["end"] for read in self.reads]
        self.highest = list(itertools.accumulate(self.reads, lambda a, b: b if b["lsn"] > a["lsn"] else a))
        by_start = sorted(self.reads, key=lambda read: read["start"])
        self.starts = [read["start"] for read in by_start]
        self.lowest = list(itertools.accumulate(reversed(by_start), lambda a, b: b if b["lsn"] < a["lsn"] else a))[::-1]
        self.probes = [read for read in self.reads if read["kind"] == "probe"]
        self.probe_ends = [read["end"] for read in self.probes]
        self.promoted_at = next((note["end"] for note in record["promoting"] if note["site"] == name), math.inf)

    def before(self, moment):
        """Of the reads that had ended by then, the one with the highest LSN."""
        i = bisect_left(self.ends, moment)
        return self.highest[i - 1] if i else None

    def after(self, moment):
        """Of the reads that began later, the one with the lowest LSN."""
        i = bisect_right(self.starts, moment)
        return self.lowest[i] if i < len(self.lowest) else None

    def silent_since(self, moment):
        i = bisect_right(self.probe_ends, moment)
        return self.probe_ends[i - 1] if i else -math.inf

    def next_answer(self, moment):
        i = bisect_right(self.probe_ends, moment)
        return self.probe_ends[i] if i < len(self.probe_ends) else math.inf
