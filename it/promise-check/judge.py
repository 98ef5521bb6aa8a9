#!/usr/bin/python3 -B
"""judge.py FOLDER: holds the record of a pass against each promise of promises.md, and exits with 1 if one was broken.

Nothing is excused because a document admits it. Findings are told apart by their circumstances, so that a known one hides no other.
"""
import collections
import math
import re
import sys
import time
from bisect import bisect_left, bisect_right

import bank_rules
import further
from common import BATCHES, CLOSER, FAULTS, FIXED, KINDS, LOST_DISKS, NEVER_ALTERED, RESTARTS, SLOW, WRITERS, clock, report_of
from history import Site, Source, load, set_aside_primaries
from layout import Layout
from operations_rules import OperationsRules

PROMISES = {
    1: "durable, once", 2: "whole", 3: "forward", 4: "a stall makes the LSN wait, and readers are answered", 5: "in step", 6: "throttles",
    7: "memory is bounded", 8: "a quiet source holds nothing back", 9: "the batch is atomic", 10: "an old or empty server never answers with less",
    11: "an old or empty node loses no frame", 12: "a table that exists is never denied", 13: "errors can be retried", 14: "one head answers",
    15: "fan_out sees one LSN", 16: "what was rolled back never shows", 17: "the physical decoder gives the same rows",
    18: "any table and value arrives as it is", 29: "a restored or other source is not followed", 34: "a cluster grows and rolls while it serves",
    40: "a change of selection touches only its tables", 41: "a user's objects on the replica stay", 66: "plain roles will do",
    72: "resync --all checks before it discards", 19: "a reader cannot write, or see through a view", 45: "no trigger of a user fires",
    62: "a reader reads only what it may", 65: "no password is shown", 74: "a promoted sequence gives no value twice",
    20: "everything catches up by itself", 21: "a cluster outlives any one machine", 22: "a restarted server answers within 5 s",
    23: "killed at any time, it resumes", 24: "no process ends by itself", 25: "what was lost is rebuilt", 26: "readers are answered while it is stopped",
    27: "SIGTERM ends it with 0", 28: "it goes on after a crash of the source", 30: "resync --all recovers", 31: "no user of the source holds it up",
    32: "no reader holds it up", 33: "a second site does not stop the first", 35: "DDL arrives with its transaction", 36: "closed tables open again",
    37: "only a table in trouble is closed", 38: "a value that prints a name is right", 39: "a site that waits publishes only whole LSNs",
    42: "no statement fails on the source", 43: "no statement waits on the source", 44: "the source's WAL is released",
    46: "check and plan change nothing", 47: "destroy leaves nothing", 48: "no false report of health", 49: "the status names tables that refuse",
    50: "the status's LSN is true", 51: "the status names a lock's holder", 52: "wait returns only when readers see it", 53: "pause holds one LSN",
    54: "verify is right", 56: "a planned promotion loses nothing", 57: "--source-lost ends at a consistent LSN", 58: "a promotion resumes",
    59: "the promoted database is the source's like", 60: "other sites go on after a promotion",
    80: "a cut-off shows its commit, and stays", 81: "rows that were written early never show", 82: "a slow or half-cut machine gives way",
    83: "two of three nodes are enough", 84: "readers need no gate", 85: "a switchover loses and copies nothing", 86: "a switchover resumes",
    87: "a replan copies no row and refuses no read", 88: "a retired site hands its readers on", 89: "a node is replaced while the cluster serves",
    **further.PROMISES, **bank_rules.PROMISES,
}
HARNESS, TIMED = 0, (4, 8, 21, 22, 26, 27, 31, 32, 33, 34, 43, 48, 49, 51, 82, 83, 84, 226, 256, 260)
WRONG_ANSWERS = (1, 2, 3, 35, 38, 80, 149, 168, 172)
# What else a wrong digest of these tables breaks.
ALSO_OF_TABLE = {"bank.accounts": [108], "bank.postings": [108], "kinds.parent": [108], "bank.documents": [121], "bank.events": [122], "kinds.keyless": [122]}


def tally(values):
    counter = collections.Counter(values)
    return f"{sum(counter.values())} ({', '.join(f'{value} {count}' for value, count in counter.most_common())})"


class Judge(OperationsRules):
    def __init__(self, layout, record):
        self.layout, self.record, self.source = layout, record, Source(record)
        if layout.switches:
            set_aside_primaries(record)
        self.sites = {name: Site(name, record) for name in layout.readable}
        ended = {line["start"] for line in record["line"]}
        self.lines = [{**line, "end": math.inf} if line.get("forever") else line for line in record["line"]]
        self.lines += [{**line, "end": math.inf} for line in record["striking"] if line["start"] not in ended]
        self.lines.sort(key=lambda line: line["start"])
        self.checks, self.broken, self.figures = collections.Counter(), collections.defaultdict(lambda: collections.defaultdict(list)), {}
        self.wrong = set()  # The answers with wrong rows or a wrong LSN.
        self.synced = next((note["end"] for note in record["synced"]), math.inf)
        self.promotions_begin = min(site.promoted_at for site in self.sites.values())
        self.pressures = [sample["end"] for sample in record["pressure"]]
        # The whole machine was suspended, or its clock was set. Times around that say nothing.
        self.gaps = [(a, b) for a, b in zip(self.pressures, self.pressures[1:]) if b - a > 8]

    def limit(self, seconds):
        return seconds * self.layout.slack

    def check(self, promises, held, what="", entry=None, detail=""):
        for promise in [promises] if isinstance(promises, int) else promises:
            if promise in TIMED and entry and any(start - 15 < entry["end"] < end + 50 for start, end in self.gaps):
                continue
            self.checks[promise] += 1
            if not held:
                if promise in WRONG_ANSWERS and entry.get("entry") in ("read", "shown", "cutoff_read", "pin_read", "definition", "restored") \
                        and entry.get("answer") != "42501":
                    self.wrong.add(id(entry))
                self.broken[promise][what].append((entry["end"], f"{entry.get('server') or entry.get('site') or ''} {detail}".strip()))
        return held

    def struck(self, names, kinds, start, end):
        return [line for line in self.lines if line["start"] <= end and line["end"] >= start and line["fault"] in kinds
                and (names is None or set(names) & set(line["group"]))]

    def unsettled(self, moment):
        """The lines of the round that was under way, from which things may not have recovered yet."""
        since = max((calm["end"] for calm in self.record["calm"] if calm["end"] < moment), default=0)
        return [line for line in self.lines if since - 0.1 <= line["start"] <= moment]

    def settled_before(self, moment: float) -> float:
        """All that began before this time had been put right 5 s before that moment, which leaves the status time to say so."""
        return max((calm["start"] for calm in self.record["calm"] if calm["end"] < moment - 5), default=0)

    def was_resynced(self, table: str, start: float, end: float) -> bool:
        """By an operator, with a request that may still have been under way at that start."""
        return any(note["table"] in (table, "all") and self.settled_before(start) < note["start"] < end for note in self.record["resync"])

    def run(self):
        for rule in (self.reads_equal_the_source, self.lsns_move_forward, self.one_head_answers, self.errors_can_be_retried,
                     self.source_is_unharmed, self.channels_stay_in_step, self.buffers_are_bounded, self.status_is_truthful,
                     self.refusing_tables_are_named, self.only_troubled_tables_close, self.stalls_are_named, self.restarts_answer_soon,
                     self.one_fault_costs_little, self.pause_holds, self.everything_catches_up, self.processes_behave,
                     self.single_requests, self.verify_is_right, self.promotions_lose_nothing, self.other_sources_are_not_followed,
                     self.cluster_serves_while_it_changes, self.selection_changes, self.users_objects_stay, self.plain_roles_will_do,
                     self.cutoffs_stay, self.slow_machines_give_way, self.two_of_three_are_enough, self.switchovers_lose_nothing,
                     self.replans_cost_little, self.retired_sites_hand_over, self.nodes_are_replaced):
            rule()
        for further_rule in (*further.RULES, bank_rules.judge_by):
            further_rule(self)
        for failure in self.record["harness_failure"]:
            self.check(HARNESS, False, "an exception", failure, failure["trace"][-400:])
        if not self.record["finished"] and not self.record["abandoned"]:
            self.check(HARNESS, False, "the pass was not finished", {"end": time.time()})
        self.figures["processor pressure"] = f"{sum(sample['percent'] for sample in self.record['pressure']) / max(1, len(self.pressures)):.0f}% on average"
        if busy := [sample["busy"] for sample in self.record["pressure"][1:] if "busy" in sample]:
            self.figures["its own cores"] = f"{self.record['pressure'][0]['cores']}, {sum(busy) / len(busy):.0f}% busy"
        return self

    # Right answers.

    def cutoffs_stay(self) -> None:
        created = {cutoff["name"]: cutoff for cutoff in self.record["cutoff"]}
        states: dict[str, tuple[int, list[int]]] = {}
        for read in self.record["cutoff_read"]:
            name, lsn, counts = read["name"], read["lsn"], read["counts"]
            self.check(80, name not in created or created[name]["above"] < lsn <= created[name]["up_to"], "another commit", read, f"{name} is {lsn:X}")
            self.check(80, states.setdefault(name, (lsn, counts)) == (lsn, counts), "two states of one cut-off", read, name)
            self.has_just_its_commits([80], read)
            for table, digest in read["digests"]:
                expected = self.source.digest(table, counts)
                self.check(80, bool(expected) and digest == expected[:len(digest)], "wrong rows", read, f"{table} at {name} is {digest}, on the source {expected}")
        for error in self.record["cutoff_error"]:
            if not self.may_be_rebuilt(error["site"], created.get(error["name"], {"end": 0})["end"], error["end"]):
                self.check(80, not error["message"].startswith("cut-off "), "a cut-off is gone", error, error["message"])

    def may_be_rebuilt(self, site: str, start: float, end: float) -> bool:
        """From the source, which has no cut-offs: the slot is lost, or each copy of a shard has lost its disk or has been given up."""
        def lost(copy: str) -> bool:
            return any(line["fault"] in LOST_DISKS or line["end"] - line["start"] > self.layout.give_up for line in self.struck([copy], FAULTS, start, end))

        return bool(self.struck(None, ("lose_slot", "resync_all"), start, end)) or any(all(map(lost, copies)) for copies in self.layout.shards[site])

    def has_just_its_commits(self, promises: list[int], read: dict, if_lost: tuple[int, ...] = ()) -> None:
        """A commit lies between the source's LSN just before it and the one just after it."""
        lsn = read["lsn"]
        for writer, n in enumerate(read["counts"]):
            if n and self.source.writes.get((writer, n), {"lsn": math.inf})["lsn"] >= lsn:
                self.check(promises, False, "shows a transaction above its LSN", read, f"writer {writer}, transaction {n}, at {lsn:X}")
            if self.source.commits.get((writer, n + 1), {"lsn": math.inf})["lsn"] <= lsn:
                self.check([*if_lost, *promises], False, "lacks a transaction at or below its LSN", read, f"writer {writer}, transaction {n + 1}, at {lsn:X}")

    def reads_equal_the_source(self):
        states, source, sensitive = {}, self.source, 0
        physical = sorted(status["end"] for status in self.record["status"] if status["decoder"] == "physical")
        lost_disks = self.struck(None, LOST_DISKS, 0, math.inf)
        ends = [(write["end"], write["lsn"]) for write in self.record["write"] if write["delta"].get("bank.batch", [0, 0])[1] > 0]
        batches = [(line["start"], next((lsn for end, lsn in ends if end > line["start"]), 0)) for line in self.struck(None, ("batch", "aborted_batch"), 0, math.inf)]
        for read in self.record["read"]:
            lsn, counts, end = read["lsn"], read["counts"] or [], read["end"]
            also = [15] * (read["kind"] == "fan_out") + [17] * (bisect_left(physical, end) > bisect_left(physical, end - 2))
            for line in lost_disks:
                if line["start"] < end < line["start"] + 60:
                    also += [11 if set(line["group"]) & set(self.layout.gates) else 10]
            also = list(set(also)) + ([57 if read.get("label") == "lost" else 56] if end > self.sites[read["site"]].promoted_at and "label" in read else [])
            if not self.check([1, 2] + also, len(counts) == WRITERS, "wrong rows", read, f"bank.tellers is {counts} at {lsn:X}"):
                continue
            self.has_just_its_commits([2] + also, read, if_lost=(1,))
            if states.setdefault(lsn, counts) != counts or read.get("changed"):
                self.check([2] + also, False, "two states at one LSN or in one snapshot", read, f"at {lsn:X}")
            for table, digest in read["digests"]:
                expected = source.digest(table, counts)
                of_table = [9] * (table == "bank.batch" and bool(expected and expected[0] or digest[0])) + [16] * (table in ("bank.bulk", "bank.holds")) + \
                           [35] * (table not in NEVER_ALTERED and table not in FIXED) + [18] * (table in KINDS) + ALSO_OF_TABLE.get(table, []) + \
                           [138] * bool(read.get("snapshot")) + [81] * (table == "bank.batch" and any(start < end and lsn < commit for start, commit in batches))
                if expected and digest == expected[:len(digest)]:
                    self.checks.update(of_table)
                elif read["kind"] == "outer join":
                    self.check(2, False, "wrong rows in an outer join", read, f"{table} at {lsn:X} has {digest} rows, on the source {expected and expected[:1]}")
                else:
                    self.check([1, 2] + also + of_table, False, "wrong rows", read, f"{read['kind']}: {table} at {lsn:X} is {digest}, on the source {expected}")
            if "own" in read:
                self.check(52, counts[read["own"][0]] >= read["own"][1] and lsn >= read["own"][2], "lacks the write that it waited for", read)
            if read["site"] in self.layout.waiting_sites and end > self.synced:
                self.check(39, counts[CLOSER] % 2 == 0, "published an LSN at which a table was closed", read, f"at {lsn:X}")
            if read["kind"] == "transfers":
                sensitive += read["digests"][-1][1] != source.digest("bank.holds", [max(0, counts[0] - 1)] + counts[1:])
        ordered = sorted(states.items())
        for (_, earlier), (lsn, later) in zip(ordered, ordered[1:]):
            if any(a > b for a, b in zip(earlier, later)):
                self.check(1, False, "lost a transaction that a lower LSN had", {"end": 0}, f"at {lsn:X}")
        committed = [write for key, write in source.writes.items() if key in source.commits]
        self.figures["transactions"] = f"{len(committed)} in {(self.record['write'][-1]['end'] - self.record['write'][0]['end']) / 60:.1f} minutes"
        self.figures["DDL"] = sum(len(write["ddl"]) for write in committed) + 2 * len(self.record["indexed"])
        self.figures["faults"] = tally(line["fault"] for line in self.lines if line["fault"] in FAULTS)
        self.figures["reads"] = f"{len(self.record['read'])}; {sensitive} of those across six tables would differ one transaction earlier"
        self.figures["other reads"] = tally(kind for kind in ("cutoff_read", "pin_read", "definition", "restored") for _ in self.record[kind])
        self.figures["largest batch"] = max((write["delta"].get("bank.batch", [0, 0])[1] for write in committed if write["writer"] == BATCHES), default=0)

    def lsns_move_forward(self):
        for site in self.sites.values():
            for read in site.reads:
                earlier = site.before(read["start"])
                if not self.check(3, not earlier or earlier["lsn"] <= read["lsn"], "the LSN went backward", read,
                                  earlier and f"{read['lsn']:X} after {earlier['lsn']:X} on {earlier['server']} at {clock(earlier['end'])}"):
                    if self.struck(self.layout.servers[site.name], LOST_DISKS, read["end"] - 60, read["end"]):
                        self.check(10, False, "the LSN went backward", read)

    def one_head_answers(self):
        """Answers that alternate between two heads faster than two changes of head could explain."""
        for site in self.sites.values():
            turns = []
            for read in site.reads if len(self.layout.readable[site.name]) > 1 else []:
                if read["end"] - read["start"] < 0.3 and read["end"] < site.promoted_at:
                    if not turns or read["server"] != turns[-1]["server"] and read["start"] > turns[-1]["end"]:
                        turns.append(read)
                        self.check(14, len(turns) < 5 or read["end"] - turns[-4]["start"] > 1.5, "both heads answered", read)

    def errors_can_be_retried(self):
        self.figures["errors"] = tally(error["state"] for error in self.record["error"])
        for error in self.record["error"]:
            state, site, detail = error["state"], self.sites[error["site"]], f"{error['kind']}: {error['state']} {error['message']}"
            if error["end"] > site.promoted_at and (error["kind"] in ("fan_out", "own write") or self.left_out(site, error["message"])):
                continue
            if state in ("42P01", "3F000", "42703", "42883"):
                self.judge_denial(site, error, detail)
            else:
                full = " with a full disk" * bool(self.struck(self.layout.servers[site.name], ["full"], error["start"] - 1, error["end"]))
                self.checks[12] += state == "40001"
                self.check(13, further.can_be_retried(state), f"{state}{full}", error, detail)

    def left_out(self, site, text):
        reports = [report_of(note) for note in self.record["promoted"] if note["site"] == site.name]
        return bool({item["what"].removeprefix("table ") for report in reports for item in report.get("left_out", [])} & set(re.findall(r"\w+\.\w+", text)))

    def judge_denial(self, site, error, detail):
        """A table may be denied only if it was missing in some state that the read could have had."""
        before, after = site.before(error["start"]), site.after(error["end"])
        if not before:
            return
        low, high = before["counts"], after["counts"] if after else [math.inf] * WRITERS
        named = [table for table in error["tables"] if f'"{table}"' in error["message"] and error["state"] == "42P01"]
        if any(self.source.absent_between(table, low, high) for table in named):
            return self.check(12, True)
        lines = [line for line in self.unsettled(error["end"]) if error["server"] in line["group"]]
        faults = {line["fault"] for line in lines}
        if faults & set(LOST_DISKS):
            what = f"on a server with an {min(faults & set(LOST_DISKS))} disk"
        elif any(self.source.absent_between(table, low, [n + 1 for n in high]) for table in named):
            what = "before its drop or rename was published"
        elif any(line["fault"] == "resync_all" for line in self.unsettled(error["end"])):
            what = "during resync --all"
        elif error["end"] > site.promoted_at:
            what = "during a promotion"
        elif faults & set(FAULTS):
            what = "on a server that was cut off, full or restarted"
        else:
            what = "with no fault on that server"
        self.check(12, False, what + ", after consistent_lsn() had answered" * bool(error.get("snapshot")), error, detail)

    def channels_stay_in_step(self):
        for sample in self.record["skew"]:
            if self.synced < sample["end"] < self.promotions_begin:
                rebuilt = any(line["fault"] in LOST_DISKS + ("resync_all",) for line in self.unsettled(sample["end"]))
                self.check(5, sample["bytes"] <= self.layout.skew * 1024, "skew exceeded" + " after a lost disk" * rebuilt, sample,
                           f"{sample['bytes']} bytes above {sample['lowest']:X}")
        self.figures["samples of the skew near its limit"] = sum(sample["bytes"] > 800 * self.layout.skew for sample in self.record["skew"])

    def buffers_are_bounded(self):
        for status in self.record["status"]:
            too_much = (status["queued"] or 0) > (self.layout.cap + 8) << 20
            if status["throttled"] or too_much:
                self.check(6, not too_much, "the queues were far above their cap", status, f"{status['queued']} bytes")
        for note in self.record["memory"]:
            if note["megabytes"]:
                self.check(7, note["megabytes"] < 1200, "a process grew above 1.2 GB", note, f"{note['machine']}: {note['megabytes']} MB")
        self.figures["largest process"] = f"{max((note['megabytes'] for note in self.record['memory']), default=0)} MB"
        self.figures["MB of the largest backend of a replica, by round"] = " ".join(str(note["megabytes"]) for note in self.record["backend"])

    # The source.

    def source_is_unharmed(self):
        self.checks.update({42: len(self.record["write"]), 43: len(self.record["write"])})
        for error in self.record["source_error"]:
            lost = error["state"][:2] in ("08", "57") or error["state"] == "timeout"
            if lost and self.struck(self.layout.primaries, RESTARTS + ("freeze",), error.get("opened", error["start"] - 30) - 15, error["end"]):
                continue
            if (lost or error["state"] == "25006") and any(note["began"] < error["end"] and error["opened"] < note["end"] for note in self.record["switched"]):
                continue
            planned = [note["end"] for note in self.record["promoting"] if note["how"] == "planned"]
            again = min((note["end"] for note in self.record["writable_again"]), default=math.inf)
            if planned and planned[0] < error["end"] and (lost and error["start"] < again + 60 or error["state"] == "25006" or
                                                          "not currently accepting connections" in error["message"] and error["start"] < again):
                continue
            self.check(42, False, error["state"], error, f"writer {error['writer']}: {error['message']}")
        for wait in self.record["blocked"]:
            snapshot = wait["lock"] == "virtualxid"
            if wait["seconds"] > self.limit(5 if snapshot else 1.5) and not self.struck(["source"], ["freeze"], wait["end"] - wait["seconds"], wait["end"]):
                doing = "verify" if any(note["start"] < wait["end"] < note["end"] for note in self.record["verified"]) else re.sub(r"[_ ]*\w*\d\w*", "", wait["holder"])
                self.check(43, False, f"waited for a {'snapshot' if snapshot else 'lock'} of '{doing}'", wait,
                           f"{wait['seconds']:.1f} s: `{wait['waiter']}` for `{wait['query']}`")
        self.figures["longest wait for Tidemark on the source"] = {
            lock: round(max(wait["seconds"] for wait in self.record["blocked"] if wait["lock"] == lock), 1) for lock in {wait["lock"] for wait in self.record["blocked"]}}

    # The status.

    def status_is_truthful(self):
        self.figures["status"] = tally(status["state"] for status in self.record["status"])
        self.figures["decoder"] = tally(status["decoder"] for status in self.record["status"])
        for status in self.record["status"]:
            if status["mismatch"]:
                self.check(17, False, "the audit found a difference", status, status["mismatch"])
        for site in self.sites.values():
            times, highest = [], [0]
            answers = [answer for kind in ("status", "readyz", "posted") for answer in self.record[kind] if answer["site"] == site.name]
            for answer in sorted(answers, key=lambda answer: answer["end"]):
                if not self.synced < answer["start"] < site.promoted_at or answer["end"] > site.promoted_at:
                    continue
                later, posted = site.after(answer["end"]), answer["entry"] == "posted"
                said, where = f"{answer['node']} said: {answer.get('summary') or 'ready'}", "tidemark.status" if posted else "/" + answer["entry"]
                # `following` allows 2 s of lag, and a reader waits 2 s for an answer. A post may be 5 s old.
                stale = self.limit(4) + 5 * posted
                age = self.source.age(later["lsn"], answer["start"]) if later else 0
                if answer.get("state") in ("following", "degraded") or answer.get("code") == 200:
                    self.check(48, age <= stale, f"{where} reported health while the data was late", answer, f"{age:.1f} s behind; {said}")
                    silence = answer["start"] - site.silent_since(answer["end"])
                    if silence > stale and site.next_answer(answer["start"]) > answer["end"] + self.limit(2.5):
                        self.check(48, False, f"{where} reported health while readers got no answer", answer, f"for {silence:.1f} s; {said}")
                elif answer.get("lag_ms") is not None and age > 1.5 * answer["lag_ms"] / 1000 + stale:
                    self.check(48, False, "/status understated the lag", answer, f"{age:.1f} s behind, lag_ms {answer['lag_ms']}; {said}")
                if answer.get("lsn"):
                    self.check(50, not later or answer["lsn"] <= later["lsn"], f"{where} gave an LSN above that of a later read", answer, said)
                if answer.get("lsn") and not posted:
                    before = highest[bisect_left(times, answer["start"])]
                    if answer["lsn"] < before:
                        lost = self.struck(None, LOST_DISKS, answer["end"] - 60, answer["end"])
                        self.check(50, False, "the LSN fell" + " after a lost disk" * bool(lost), answer, f"from {before:X}; {said}")
                    times.append(answer["end"])
                    highest.append(max(highest[-1], answer["lsn"]))

    def refusing_tables_are_named(self):
        stretches = collections.defaultdict(list)
        for refusal in self.record["refused"]:
            of_table = stretches[refusal["site"], refusal["table"]]
            if not of_table or refusal["end"] - of_table[-1][1] > 1:
                of_table.append([refusal["end"], 0])
            of_table[-1][1] = refusal["end"]
        answers = sorted(self.record["status"] + self.record["readyz"], key=lambda answer: answer["end"])
        ends, grace = [answer["end"] for answer in answers], self.limit(4)
        for (site, table), of_table in stretches.items():
            for start, end in of_table:
                if site in self.layout.waiting_sites and self.synced < start < end < self.sites[site].promoted_at:
                    faults = {line["fault"] for line in self.unsettled(end)} & {*FAULTS, "resync_all"}
                    asked = any(note["table"] == table and self.settled_before(start) < note["start"] < end for note in self.record["resync"])
                    self.check(39, asked or end - start <= self.limit(2), "a table refused" + " amid faults" * bool(faults), {"end": end, "site": site},
                               f"{table}, for {end - start:.0f} s; {sorted(faults)}")
                named = False
                for answer in answers[bisect_right(ends, start + grace):bisect_left(ends, end - 1)]:
                    if answer["site"] != site or answer["start"] < start + grace or answer["end"] > self.sites[site].promoted_at:
                        continue
                    detail = f"{table} refused from {clock(start)} to {clock(end)}; {answer['node']} said: {answer.get('summary', 'ready')}"
                    if answer.get("state") == "following" or answer.get("code") == 200 and not answer["allows_closed"]:
                        self.check(48, False, f"/{answer['entry']} reported health while a table refused", answer, detail)
                    # A status with no LSN says that it knows nothing of the site yet.
                    if "closed" in answer and answer["lsn"] and answer["closed_count"] <= len(answer["closed"]):
                        listed = any(name == table or name.startswith(table + "_") for name in answer["closed"])  # A partition stands for its parent.
                        named |= self.check(49, listed, f"in the state '{answer['state']}'", answer, detail)
                if not named and end - start > self.limit(10) and self.struck(self.layout.servers[site], ["lock"], start, end):
                    self.check(4, False, "a table that was not closed refused throughout a stall", {"end": end, "site": site}, f"{table}, for {end - start:.0f} s")

    def only_troubled_tables_close(self):
        seen = set()
        for status in self.record["status"]:
            for table, reason in status["closed"].items():
                if (case := (table, reason, self.settled_before(status["end"]))) not in seen and status["end"] > self.synced:
                    seen.add(case)
                    asked = self.was_resynced(table, status["end"], status["end"])
                    self.check(37, (asked or table not in NEVER_ALTERED) and not reason.startswith("replica"), "closed without a cause on the source", status, f"{table}: {reason}")

    def stalls_are_named(self):
        for lock in self.record["locked"]:
            site, start, end = self.sites[self.layout.site_of(lock["server"])], lock["start"], lock["end"]
            if end - start < 15 or any(line["fault"] != "lock" for line in self.unsettled(end)):
                continue
            silence, _ = self.costs(site, start, end)
            self.check(4, silence <= self.limit(7), "readers got no answer during a stall", lock, f"for {silence:.1f} s")
            said = [status for status in self.record["status"] if status["site"] == site.name and start + 10 < status["start"] < end - 1]
            pids = "|".join(str(other["pid"]) for other in self.record["locked"] if other["start"] < end and other["end"] > start)
            for status in said:
                if status["state"] == "waiting" and not status["closed"] or status["state"] == "waiting" and site.name not in self.layout.waiting_sites:
                    self.check(51, re.search(rf"pid ({pids})\b", status["summary"]), "did not name the lock's holder", status, status["summary"])

    # Time.

    def costs(self, site, start, end):
        """Within that time: the longest without an answer, and the longest for which the LSN stood still while the source was ahead.

        Promise 39 makes it stand just before a commit that closes a table. That counts from the commit that lets the table open.
        """
        probes = site.probes[max(0, bisect_left(site.probe_ends, start) - 1):bisect_left(site.probe_ends, end)]
        times = [start] + [probe["end"] for probe in probes[1:]] + [end]
        still, moved = 0, start
        for probe, following, moment in zip(probes, probes[1:] + [None], times[1:]):
            free = self.source.reopened(probe["counts"]) if site.name in self.layout.waiting_sites else 0
            still = max(still, min(moment - max(moved, free), self.source.age(probe["lsn"], moment)))
            moved = moment if following and following["lsn"] > probe["lsn"] else moved
        return max(b - a for a, b in zip(times, times[1:])), still

    def one_fault_costs_little(self):
        main, layout = self.sites[self.layout.first_site], self.layout
        for line in self.lines:
            others = [other for other in self.unsettled(line["end"]) if other is not line and other["fault"] not in ("dump", "close_books")]
            start, end, said = line["start"], line["end"], f"{line['group']} {line['fault']} at {clock(line['start'])}"
            if line["fault"] not in FAULTS or line["fault"] in ("lock", *SLOW) or not self.synced < start < end < self.promotions_begin or end - start < 8:
                continue
            silence, still = self.costs(main, start, end)
            far = set(layout.servers.get("recovery", [])) | {"rn"}
            if not layout.clustered:
                if line["group"] == ["run"] and not others:
                    self.check(26, silence <= self.limit(4), "readers got no answer", line, f"for {silence:.1f} s; {said}")
            elif all(set(other["group"]) <= far for other in others + [line]):
                throttled = any(status["throttled"] for status in self.record["status"] if start < status["end"] < end)
                self.check(33, silence <= self.limit(7) and (throttled or still <= self.limit(12)), "the first site was held up", line, f"{silence:.1f} s without an answer, {still:.1f} s still; {said}")
            elif not others and line["group"] == layout.gates and line["fault"] in ("kill", "stop", "freeze"):
                self.check(84, silence <= self.limit(7), "readers got no answer", line, f"for {silence:.1f} s; {said}")
            elif not others and len(line["group"]) == 1 and line["group"] not in (["source"], ["replica"]):
                self.check(21, silence <= self.limit(7), "readers got no answer", line, f"for {silence:.1f} s; {said}")
                closed = any(status["closed"] for status in self.record["status"] if status["site"] == main.name and start < status["end"] < end)
                self.check(21, still <= self.limit(8), "the LSN stood still" + " while a table was closed" * closed, line, f"for {still:.1f} s; {said}")

    def worst_lag(self, site: Site, start: float, end: float) -> float:
        """Each answer stands until the next."""
        probes = site.probes[max(0, bisect_left(site.probe_ends, start) - 1):bisect_left(site.probe_ends, end)]
        return max(self.source.age(probe["lsn"], until) for probe, until in zip(probes, [probe["end"] for probe in probes[1:]] + [end]))

    def slow_machines_give_way(self) -> None:
        main, costs = self.sites[self.layout.first_site], []
        for line in self.lines if self.layout.clustered else []:
            half_cut = line["fault"] == "cut" and len(line["arguments"]) > 1 and len(line["group"]) == 1
            if (line["fault"] in SLOW or half_cut) and line["end"] < math.inf and self.unsettled(line["end"]) == [line]:
                (silence, _), lag = self.costs(main, line["start"], line["end"]), self.worst_lag(main, line["start"], line["end"])
                what = f"{line['fault']} of a {self.layout.roles[line['group'][0]]}"
                costs.append(f"{what} {lag:.1f}")
                self.check(82, lag <= self.limit(15), f"lag, after {what}", line, f"{lag:.1f} s")
                self.check(82, silence <= self.limit(7), f"readers got no answer, after {what}", line, f"for {silence:.1f} s")
        if costs:
            self.figures["worst lag beside a slow or half-cut machine"] = ", ".join(costs)

    def two_of_three_are_enough(self) -> None:
        """A node has restarted, or all machines have, and another node stays dead for long after that."""
        main, gates = self.sites[self.layout.first_site], set(self.layout.gates)
        for line in self.struck(gates, ("kill", "stop", "power"), self.synced, self.promotions_begin):
            back = line["end"]
            dead = {name for other in self.struck(gates, ("kill", "power"), back, back) if other["end"] > back + 30 for name in other["group"]}
            if len(dead) == 1 and not any(other["fault"] in LOST_DISKS for other in self.unsettled(back)):
                what, limit = ("after a power loss", 30) if "source" in line["group"] else ("after a restart", 15)
                next_write = next(write["lsn"] for write in self.record["write"] if write["end"] > back)
                caught_up = next((probe["end"] for probe in main.probes if probe["lsn"] > next_write), math.inf)
                self.figures[f"two of three, {what}"] = f"answered after {main.next_answer(back) - back:.1f} s, following after {caught_up - back:.1f} s"
                self.check(83, main.next_answer(back) - back <= self.limit(15), f"readers got no answer {what}", line, f"for {main.next_answer(back) - back:.1f} s")
                self.check(83, caught_up - back <= self.limit(limit), f"did not follow {what}", line, f"for {caught_up - back:.1f} s")

    def restarts_answer_soon(self):
        """Times a site from the moment at which its restarted servers take connections, and no other fault keeps anyone from vouching for them."""
        waits, layout = [], self.layout
        for up in self.record["up"]:
            site = self.sites[layout.site_of(up["server"])]
            servers, answer = layout.servers[site.name], site.next_answer(up["end"])
            if not self.synced < up["end"] < self.promotions_begin or site.silent_since(up["end"]) > up["end"] - 0.3:
                continue
            if next((calm["late"] for calm in self.record["calm"] if calm["end"] > up["end"]), False) and answer > up["end"] + 30:
                continue  # A standstill, which counts under 20.
            lines = [line for line in self.unsettled(min(answer, up["end"] + 300)) if line["fault"] in FAULTS + ("resync_all",) and line["fault"] != "lock"]
            if any(up["end"] < other["end"] < answer and other["server"] in servers for other in self.record["up"]) or \
                    any(line["fault"] in ("resync_all", "lose_slot") or line["fault"] in LOST_DISKS and set(line["group"]) & {*servers, "run"} for line in lines):
                continue
            far = {*servers, "rn"} if site.name == "recovery" else set()
            island = [line for line in lines if line["fault"] == "cut" and set(line["group"]) == far and len(line["arguments"]) == 1 and line["start"] < up["end"] - 2 < line["end"]]
            restarted = {name for line in lines if line["fault"] in RESTARTS for name in line["group"]}
            hindering = [line for line in lines if line not in island and (line["group"] != ["source"] or restarted & set(layout.gates))]
            begin = max([up["end"]] + [line["end"] + 6 * bool(line["fault"] in RESTARTS and set(line["group"]) & {*layout.gates, "rn"}) for line in hindering])
            if begin == math.inf or answer < begin and begin > up["end"] + 1:  # A fault that has not ended starts no clock.
                continue
            what = "while its site was cut off" if island else "after a restart of nodes too" if restarted & set(layout.gates) else \
                "after other faults" if len(hindering) > 1 else "with no other fault"
            waits.append(f"{up['server']} {max(0, answer - begin):.1f}")
            self.check(22, answer - begin <= self.limit(5), what, up, f"answered {answer - begin:.1f} s after {clock(begin)}")
        self.figures["seconds from a restart to the site's next answer"] = ", ".join(waits)

    def everything_catches_up(self):
        for calm in self.record["calm"]:
            lines = [line for line in self.lines if line["round"] == calm["round"] and line["start"] < calm["start"]]
            faults = {(line["fault"], name) for line in lines for name in line["group"]}
            also = [promise for promise, met in (
                (25, any(fault in LOST_DISKS for fault, _ in faults)), (30, any(fault == "resync_all" for fault, _ in faults)),
                (23, any(fault in RESTARTS and self.layout.roles.get(name) == "node" for fault, name in faults)),
                (28, any(fault in RESTARTS and name == "source" for fault, name in faults))) if met]
            # One standstill counts against the likeliest of these alone.
            self.check([20, *also[:1 if calm["late"] else None]], not calm["late"], "nothing helped" if calm["missing"] else f"only after {calm['remedy']}", calm,
                       f"round {calm['round']}, {calm['end'] - calm['start']:.0f} s: {calm['late']}")
            self.check(36, not any("does not answer for" in text for text in calm["late"]), "tables stayed closed", calm, calm["late"])
        self.figures["seconds until calm"] = " ".join(f"{calm['end'] - calm['start']:.0f}" for calm in self.record["calm"])
        for note in self.record["waited"]:
            self.check(20, note["code"] == 0, "wait --whole failed at the end", note, note["errors"])
            self.check(52, note["code"] or not note["unread"], "wait --whole returned while tables refused", note, list(note["unread"].items())[:3])
        for sweep in self.record["sweep"]:
            unread = {table: state for table, state in sweep["unread"].items() if not self.left_out(self.sites[sweep["site"]], table)}
            self.check({"lost": 57, "planned": 56}.get(sweep["label"], 1), not unread, "tables could not be read", sweep, f"{sweep['label']}: {list(unread.items())[:3]}")

    def processes_behave(self):
        self.checks[24] += sum(line["fault"] in FAULTS for line in self.lines)
        for note in self.record["exited"]:
            if not note["database"] and note["end"] < self.promotions_begin:
                errors = re.findall(r"ERROR.*|Caused by.*", note["log"])
                young = "soon after its start" if note["end"] - note["start"] < 25 else "after it had run for a while"
                self.check(23 if "soon" in young else 24, False, f"ended with code {note['code']} {young}{' on a full disk' * note['full']}", note,
                           f"{note['machine']}: {errors[-1] if errors else note['log'][-200:]}")
        for note in self.record["stopped"]:
            if not note["database"] and note["age"] > 8 and not self.struck([note["machine"]], ("kill", "freeze", "image", "power") + LOST_DISKS, note["start"], note["end"]):
                self.check(27, note["code"] == 0 and note["end"] - note["start"] <= self.limit(5), "slow, or another code", note,
                           f"{note['machine']}: code {note['code']} after {note['end'] - note['start']:.1f} s")

    def single_requests(self):
        for mark in self.record["mark"]:
            promise, limit = {"idle": (8, 4), "hog": (32, 10), "the other site after a promotion": (60, 30),
                              "the right source is back": (29, 60)}.get(mark["what"], (31, 10))
            if mark["what"] != "hog" or not [line for line in self.unsettled(mark["end"]) if line["fault"] != "hog"]:
                self.check(promise, mark["reached"] and mark["end"] - mark["start"] <= self.limit(limit), mark["what"], mark,
                           f"{'reached after' if mark['reached'] else 'not reached in'} {mark['end'] - mark['start']:.1f} s; {mark['summary']}")
        for note in self.record["shown"]:
            self.check(38 if note["what"] == "role" else 35, note["right"], f"after the rename of a {note['what']}", note, f"{note['answer']}, and not {note['expected']}")
        for note in self.record["asked"]:
            self.check(note["promise"], note["answer"] in note["allowed"], note["what"], note, f"{note['answer']}, and not one of {note['allowed']}")
        for note in self.record["retained"]:
            self.check(44, note["slots"] == 1 and note["bytes"] < 200 << 20, "slots or WAL are kept", note, f"{note['slots']} slots, {note['bytes']} bytes")
        for note in self.record["preflight"]:
            self.check(46, note["same"] and note["results"] == [0, 0], "failed, or changed the source", note, note["results"])
        for note in self.record["destroyed"]:
            self.check(47, note["code"] == 0 and not note["left"], "failed, or left something", note, f"{note['left'][:5]} {note['errors'][-200:]}")

    # The verdict.

    def pressure(self, moment):
        i = bisect_left(self.pressures, moment)
        return self.record["pressure"][i - 1]["percent"] if i else 0

    def print(self):
        if self.gaps:
            self.figures["the machine stood still"] = ", ".join(f"{end - start:.0f} s at {clock(start)}" for start, end in self.gaps)
        for name, value in self.figures.items():
            print(f"{name}: {value}")
        for promise, title in sorted(PROMISES.items()) + [(HARNESS, "the check itself works")] * (HARNESS in self.broken):
            findings = self.broken.get(promise, {})
            verdict = f"BROKEN {sum(map(len, findings.values()))} times" if findings else f"held ({self.checks[promise]})" if self.checks[promise] else "not exercised"
            print(f"{promise:3} {title:55} {verdict}")
            for what, cases in findings.items():
                cases.sort(key=lambda case: case[0])
                stretches = 1 + sum(b[0] - a[0] > 5 for a, b in zip(cases, cases[1:]))
                print(f"     {what}: {len(cases)} in {stretches} stretches; first at {clock(cases[0][0])} (pressure {self.pressure(cases[0][0]):.0f}%): {cases[0][1][:500]}")
        print("The other promises are not checked here." + "".join(f" Abandoned: {note['reason'][:300]}" for note in self.record["abandoned"]))
        print("{reads} reads, {faults} faults, {wrong} wrong answers. Broken: {}.".format(", ".join(map(str, sorted(self.broken))) or "none", **self.summary()))

    def summary(self):
        return {"reads": len(self.record["read"]), "faults": sum(line["fault"] in FAULTS for line in self.lines), "wrong": len(self.wrong),
                "checks": self.checks, "broken": set(self.broken), "exercised": {promise for promise, count in self.checks.items() if count}}


def main(folder, promise=None):
    layout = Layout(folder)
    record = load(layout)
    if not record["write"]:
        sys.exit(f"The pass did not start: {[note['trace'] for note in record['harness_failure']]}")
    judge = Judge(layout, record).run()
    if promise is None:
        judge.print()
    for what, cases in judge.broken.get(int(promise or -1), {}).items():
        cases.sort(key=lambda case: case[0])
        firsts = [i for i in range(len(cases)) if i == 0 or cases[i][0] - cases[i - 1][0] > 5]
        for first, following in zip(firsts, firsts[1:] + [len(cases)]):
            (moment, detail), (last, last_detail) = cases[first], cases[following - 1]
            print(f"{clock(moment)} +{last - moment:.0f} s, {following - first}x, {what}: {last_detail[:700]}")
    sys.exit(bool(judge.broken))


if __name__ == "__main__":
    main(*sys.argv[1:])
