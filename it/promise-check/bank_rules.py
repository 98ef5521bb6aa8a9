"""The judge's rules for real tables, and for what only a pass of `bank` has: the ledger, warm spares and keepers."""
import collections
import itertools
import math
import statistics
from array import array
from pathlib import Path
from typing import TYPE_CHECKING

from common import FAULTS, report_of
from ledger import CHANGES_IN_TRANSFER, STREAMS, Script

if TYPE_CHECKING:
    from judge import Judge

PROMISES = {
    253: "a real table is the source's table", 254: "nobody changes a real table", 255: "new rows come from the WAL",
    256: "a warm spare takes over within 5 s", 257: "a disaster loses no acknowledged commit", 258: "a fenced source acknowledges nothing",
    259: "keepers make no false claim", 260: "commits wait for two keepers, and not for three", 261: "the source is protected again by itself",
}


class Commits:
    """What the ledger's streams were told. Index n - 1 is a stream's n-th transfer."""

    def __init__(self, folder: Path, seed: int) -> None:
        self.script, self.lsns, self.times = Script(seed), [], []
        self.in_tenth: collections.Counter[int] = collections.Counter()  # The commits that returned in each tenth of a second.
        for stream in range(STREAMS):
            data = (folder / f"stream-{stream}.commits").read_bytes()
            numbers = array("d", data[:len(data) // 16 * 16])
            self.lsns.append(numbers[::2])
            self.times.append(numbers[1::2])
            self.in_tenth.update([int(moment * 10) for moment in self.times[-1] if moment > 0])

    def lsn_before(self, stream: int, n: int) -> float:
        """An LSN from between the commits of this transfer and the one before it. NaN, which fails every comparison, if none is known."""
        return self.lsns[stream][n - 1] if 0 < n <= len(self.lsns[stream]) else math.nan

    def acknowledged_after(self, counts: list[int]) -> int:
        return sum(moment > 0 for times, count in zip(self.times, counts) for moment in times[count:])

    def between(self, start: float, end: float) -> list[int]:
        return [self.in_tenth[tenth] for tenth in range(math.ceil(start * 10), int(end * 10))]

    def longest_silence(self, start: float, end: float) -> float:
        """It counts whole tenths of a second, so the true time may be up to two more."""
        return max((len(list(run)) / 10 for count, run in itertools.groupby(self.between(start, end)) if not count), default=0)


def new_rows_come_from_the_wal(judge: "Judge") -> None:
    for note in judge.record["nightly"]:
        judge.check([35, 255], all(answer == expected for answer, expected in note["answers"]), "wrong rows after nightly work", note, note["answers"])
        closed = [status["closed"][note["table"]] for status in judge.record["status"] if note["table"] in status["closed"]]
        judge.check(255, not closed, "the table was resynced", note, closed[:1])


def ledger_equals_the_script(judge: "Judge", commits: Commits) -> None:
    states: dict[int, list[int]] = {}
    reads = [read for read in judge.record["read"] if "ledger" in read]
    for read in reads:
        lsn, counts, promises = read["lsn"], read["transfers"], [1, 2] + [57] * ("label" in read)
        above = [stream for stream, n in enumerate(counts) if commits.lsn_before(stream, n) >= lsn]
        lacking = [stream for stream, n in enumerate(counts) if commits.lsn_before(stream, n + 2) <= lsn]
        judge.check(2, not above, "shows a transfer above its LSN", read, f"streams {above[:5]} at {lsn:X}")
        judge.check(promises, not lacking, "lacks a transfer at or below its LSN", read, f"streams {lacking[:5]} at {lsn:X}")
        judge.check(2, states.setdefault(lsn, counts) == counts, "two states of the ledger at one LSN", read, f"at {lsn:X}")
        for kind, group, digest in read["ledger"]:
            expected = commits.script.digest(kind, group, counts)
            judge.check(promises, digest == expected, "wrong rows in the ledger", read, f"{kind}_{group} at {lsn:X} is {digest}, by the script {expected}")
    for (_, earlier), (lsn, later) in itertools.pairwise(sorted(states.items())):
        judge.check(1, all(a <= b for a, b in zip(earlier, later)), "lost a transfer that a lower LSN had", {"end": 0}, f"at {lsn:X}")
    seconds = [sum(commits.between(second, second + 1)) for second in range(min(commits.in_tenth) // 10 + 1, max(commits.in_tenth) // 10)]
    median, mean = statistics.median(seconds), statistics.mean(seconds)
    judge.figures["the ledger"] = f"{sum(commits.in_tenth.values())} commits in {len(seconds)} s; {median:.0f} in the median second " \
        f"({median * CHANGES_IN_TRANSFER:.0f} row changes), {mean:.0f} on average; {sum(count >= 0.96 * judge.layout.ledger for count in seconds)} s within 4% " \
        f"of {judge.layout.ledger} or above; {len(judge.record['ledger_ddl'])} DDL statements; {len(reads)} reads"


def one_node_costs_little(judge: "Judge", commits: Commits) -> None:
    """A node that is lost while no other fault is under way, from then until 5 s after its return or the next fault."""
    site, gates, costs = judge.sites["replica"], set(judge.layout.gates), []
    for line in judge.struck(gates, ("kill", "freeze", "power", "cut", "old", "empty"), judge.synced, judge.promotions_begin):
        start, lost = line["start"], gates & set(line["group"])
        others = [other for other in judge.struck(None, FAULTS, start, line["end"] + 5) if other is not line]
        end = min([line["end"] + 5] + [other["start"] for other in others])
        if len(lost) > 1 and line["fault"] == "kill":
            judge.check(260, not any(commits.between(start + 1, start + line["arguments"][0])), "commits returned without two keepers", line)
        elif len(line["group"]) == 1 and end > start + 1 and not any(gates & set(other["group"]) and other["fault"] in FAULTS
                                                                     for other in judge.unsettled(start) if other is not line):
            silence, lag = commits.longest_silence(start, end), judge.worst_lag(site, start, end)
            amid = " amid the batch" * any(other["fault"] == "batch" for other in judge.unsettled(start))
            costs.append(f"{line['fault']}{amid} {lag:.1f}, {silence:.1f}")
            judge.check(260, silence <= judge.limit(0.5), "no commit returned", line, f"for {silence:.1f} s after {line['fault']} of {line['group']}")
            judge.check(256, lag <= judge.limit(5), f"lag{amid}", line, f"{lag:.1f} s after {line['fault']} of {line['group']}")
    judge.figures["a node is lost: the worst lag, and the longest time without a commit"] = "; ".join(costs)


def protection_is_truthful(judge: "Judge") -> None:
    """The keepers look at the list five times a second."""
    unprotected = [(0, note["end"] - 1) for note in judge.record["commits_wait"]] + [(note["start"] + 1, note["end"]) for note in judge.record["weakened"]]
    for status in judge.record["status"]:
        if any(start < status["start"] and status["end"] < end for start, end in unprotected):
            judge.check(259, not status["protected"], "'protected' while commits did not wait for two keepers", status, status["node"])
    for note in judge.record["protected"]:
        judge.check(261, note["protected"], "not within 30 s of calm", note, note["reasons"])


def disasters_lose_nothing(judge: "Judge", commits: Commits) -> None:
    for note in judge.record["doubted"]:
        judge.check(257, False, "the promotion was not sure, with two of three keepers", note, note["errors"][-400:])
    for note in judge.record["promoted"]:
        final = next((read for read in judge.record["read"] if "ledger" in read and read.get("label") == "lost"), None)
        if not judge.check(257, final, "there is no promoted ledger", note, note["errors"][-400:]) or not final:
            continue
        lost = commits.acknowledged_after(final["transfers"]) + sum(
            commit.get("acknowledged", False) and n > final["counts"][writer] for (writer, n), commit in judge.source.commits.items())
        claimed = report_of(note).get("all_acknowledged_commits")
        judge.check(257, not lost, "lost acknowledged commits", note, lost)
        judge.check(259, not (lost and claimed), "the report claimed every acknowledged commit", note, f"{lost} are lost")
        before = max(read["transfers"] for read in judge.record["read"] if "ledger" in read and read["end"] < note["start"])
        judge.figures["the disaster"] = f"{commits.acknowledged_after(before)} acknowledged transfers that no reader had seen before the promotion, " \
            f"{lost} commits lost; all_acknowledged_commits is {claimed}"


def judge_by(judge: "Judge") -> None:
    new_rows_come_from_the_wal(judge)
    for commits in (entry["commits"] for entry in judge.record["streams"]):
        ledger_equals_the_script(judge, commits)
        one_node_costs_little(judge, commits)
        protection_is_truthful(judge)
        disasters_lose_nothing(judge, commits)
