"""judge.py SETTINGS: holds a record against each promise, prints what it found, and exits with 1 if a promise was broken."""
import collections
import json
import math
import re
import sys
import time
from bisect import bisect_left, bisect_right

from common import BATCHES, WRITERS, parse_lsn
from history import Site, Source, load
from layout import SKEW_BYTES, Layout

# A healthy status allows two seconds of lag, and the probe waits two seconds for an answer.
STALE_SECONDS = 4
RESTART_SECONDS = 5
# Tidemark gives way to a statement on the source within about 0.3 s, and in two documented cases within about a second.
BLOCKED_SECONDS = 2
UNDEFINED = ("42P01", "3F000", "42703")


def clock(seconds):
    return time.strftime("%T", time.gmtime(seconds)) + f".{int(seconds * 10) % 10}"


class Judge:
    def __init__(self, layout, record):
        self.layout, self.record, self.source = layout, record, Source(record)
        self.sites = {name: Site(name, record) for name in layout.readable}
        self.faults = [line for line in record["line"] if line["is_fault"]]
        self.broken, self.remarks, self.figures = collections.defaultdict(list), collections.defaultdict(list), {}
        self.promotions_begin = min([site.promoted_at for site in self.sites.values()])

    def run(self):
        for check in (self.reads_equal_the_source, self.lsns_move_forward, self.errors_can_be_retried, self.source_is_unharmed,
                      self.channels_stay_in_step, self.status_is_truthful, self.closed_tables_are_named, self.restarts_answer_soon,
                      self.pause_holds, self.everything_catches_up, self.promotions_lose_nothing):
            check()
        for failure in self.record["harness_failure"]:
            self.fail("the harness failed", failure, failure["trace"])
        return self

    def fail(self, what, entry, detail=""):
        self.broken[what].append((entry["end"], f"{entry.get('server') or entry.get('site') or ''} {detail}"))

    def remark(self, what, entry, detail=""):
        self.remarks[what].append((entry["end"], f"{entry.get('server') or entry.get('site') or ''} {detail}"))

    def struck(self, names, kinds, start, end):
        return [line for line in self.faults if start <= line["end"] <= end and line["fault"] in kinds and set(names) & set(line["group"])]

    def reads_equal_the_source(self):
        states, source, sensitive = {}, self.source, 0
        for read in self.record["read"]:
            lsn, counts = read["lsn"], read["counts"] or []
            if len(counts) != WRITERS:
                self.fail("wrong rows", read, f"bank.tellers is {counts}")
                continue
            # A commit lies between the source's LSN just before it and the one just after it.
            for writer, n in enumerate(counts):
                if n and source.writes.get((writer, n), {"lsn": math.inf})["lsn"] >= lsn:
                    self.fail("shows a transaction above its LSN", read, f"writer {writer}, transaction {n}")
                if source.commits.get((writer, n + 1), {"lsn": math.inf})["lsn"] <= lsn:
                    self.fail("lacks a transaction at or below its LSN", read, f"writer {writer}, transaction {n + 1}")
            if states.setdefault(lsn, counts) != counts or read.get("changed"):
                self.fail("two states at one LSN or in one snapshot", read)
            for table, digest in read["digests"]:
                if digest != (expected := source.digest(table, counts)):
                    self.fail("wrong rows", read, f"{read['kind']} {table} at {lsn:X}: {digest}, on the source {expected}")
            if "own" in read and (counts[read["own"][0]] < read["own"][1] or lsn < read["own"][2]):
                self.fail("lacks the write that it waited for", read)
            if read["kind"] == "transfers":
                sensitive += read["digests"][-1][1] != source.digest("bank.holds", [max(0, counts[0] - 1)] + counts[1:])
        ordered = sorted(states.items())
        for (_, earlier), (lsn, later) in zip(ordered, ordered[1:]):
            if any(a > b for a, b in zip(earlier, later)):
                self.fail("lost a transaction that a lower LSN had", {"end": 0}, f"at {lsn:X}")
        committed = [write for key, write in source.writes.items() if key in source.commits]
        self.figures["transactions"] = f"{len(committed)} in {(committed[-1]['end'] - committed[0]['end']) / 60:.1f} minutes"
        self.figures["DDL"] = tally(kind for write in committed for kind in write["ddl"])
        self.figures["faults"] = tally(line["fault"] for line in self.faults)
        self.figures["reads"] = tally(read["kind"] for read in self.record["read"])
        self.figures["reads by server"] = tally(read["server"] for read in self.record["read"])
        self.figures["reads of transfers that would differ one transaction earlier"] = sensitive
        self.figures["longest snapshot"] = f"{max(read['end'] - read['start'] for read in self.record['read']):.0f} s"
        for write in committed:
            if write["writer"] == BATCHES and write["delta"].get("bank.batch", [0, 0])[1] > 0:
                seen = [next((clock(read["end"]) for read in site.reads if read["counts"][BATCHES] >= write["n"]), "never")
                        for site in self.sites.values()]
                self.figures[f"batch begun {clock(write['start'])}"] = f"committed {clock(write['end'])}, seen {seen}"

    def lsns_move_forward(self):
        for site in self.sites.values():
            for read in site.reads:
                if (earlier := site.before(read["start"])) and earlier["lsn"] > read["lsn"]:
                    self.fail("LSN went backward", read, f"{read['lsn']:X} after {earlier['lsn']:X} on {earlier['server']}")

    def errors_can_be_retried(self):
        self.figures["errors"] = tally(error["state"] for error in self.record["error"])
        for error in self.record["error"]:
            state, site, detail = error["state"], self.sites[error["site"]], f"{error['kind']} {error['state']} {error['message']}"
            if state in ("40001", "timeout") or state[:2] in ("08", "57"):
                continue
            if error["end"] > site.promoted_at and (error["kind"] in ("fan_out", "own write") or self.left_out(site, error["message"])):
                continue
            if state == "40P01":
                self.remark("deadlock of a reader, which the documents say to retry", error, detail)
            elif state in UNDEFINED:
                self.judge_denial(site, error, detail)
            else:
                self.fail("error that cannot be retried", error, detail)

    def left_out(self, site, text):
        reports = [json.loads(note["output"]) for note in self.record["promoted"] if note["site"] == site.name and note["code"] == 0]
        tables = {item["what"].removeprefix("table ") for report in reports for item in report["left_out"]}
        return bool(tables & set(re.findall(r"\w+\.\w+", text)))

    def judge_denial(self, site, error, detail):
        """A table may be denied only if it was missing in some state that the read could have had, or in the next one."""
        before, after = site.before(error["start"]), site.after(error["end"])
        low = before["counts"] if before else [0] * WRITERS
        high = [n + 1 for n in after["counts"]] if after else [math.inf] * WRITERS
        if error["state"] == "42P01" and any(self.source.absent_between(table, low, high)
                                             for table in error["tables"] if f'"{table}"' in error["message"]):
            return
        # The documents name cases in which a server cannot know a name, and say that tidemark.consistent_lsn() then fails first.
        if error.get("snapshot"):
            self.fail("denied an existing table after tidemark.consistent_lsn() had answered", error, detail)
        else:
            recent = [line for line in self.faults if 0 <= error["end"] - line["end"] < 60 and error["server"] in line["group"]]
            cause = f"after the fault '{recent[-1]['fault']}' on that server" if recent else "with no fault on that server"
            self.fail(f"denied an existing table {cause}", error, detail)

    def source_is_unharmed(self):
        for error in self.record["source_error"]:
            lost = error["state"][:2] in ("08", "57") or error["state"] == "timeout"
            if lost and self.struck(["source"], ("kill", "stop", "power"), error["start"] - 20, error["end"] + 20):
                continue
            if error["end"] > self.promotions_begin - 5 and (lost or error["state"] == "25006"):
                continue
            self.fail("statement failed on the source", error, f"writer {error['writer']}: {error['state']} {error['message']}")
        for wait in self.record["blocked"]:
            if wait["seconds"] > BLOCKED_SECONDS:
                detail = f"{wait['seconds']:.1f} s by {wait['holder']}: {wait['query']}"
                self.fail("Tidemark held up a statement on the source", wait, detail)
        longest = max((wait["seconds"] for wait in self.record["blocked"]), default=0)
        self.figures["longest wait for a lock of Tidemark's on the source"] = f"{longest:.2f} s"

    def channels_stay_in_step(self):
        for name, role in self.layout.roles.items():
            if role == "copy" and self.layout.clustered:
                samples = [sample for sample in self.record["skew"] if sample["server"] == name]
                if not samples:
                    self.fail("the harness failed", {"end": 0}, f"no sample of the skew on {name}")
                for sample in samples:
                    if sample["bytes"] > SKEW_BYTES:
                        self.fail("skew exceeded", sample, sample["bytes"])
                near = sum(sample["bytes"] > 0.8 * SKEW_BYTES for sample in samples)
                self.figures[f"skew on {name}"] = f"{len(samples)} samples, {near} near the limit"

    def status_is_truthful(self):
        self.figures["status"] = tally(status["state"] for status in self.record["status"])
        self.figures["readyz"] = tally(answer["code"] for answer in self.record["readyz"])
        self.figures["decoder"] = tally(status["decoder"] for status in self.record["status"])
        self.figures["answers that showed throttling"] = sum(status["throttled"] for status in self.record["status"])
        for site in self.sites.values():
            times, highest = [], [0]
            for answer in (answer for answer in self.record["status"] + self.record["readyz"] if answer["site"] == site.name):
                if not site.probe_ends or not site.probe_ends[0] + 3 < answer["start"] < site.promoted_at:
                    continue
                later = site.after(answer["end"])
                said = f"{answer['node']} said {answer.get('summary') or 'ready'}"
                if answer.get("state") in ("following", "degraded") or answer.get("code") == 200:
                    if later and (age := self.source.age(later["lsn"], answer["start"])) > STALE_SECONDS:
                        self.fail("reported health while stale", answer, f"{age:.1f} s behind; {said}")
                    if (silence := answer["start"] - site.silent_since(answer["end"])) > STALE_SECONDS:
                        self.fail("reported health while readers were refused", answer, f"for {silence:.1f} s; {said}")
                if answer.get("lsn"):
                    if later and answer["lsn"] > later["lsn"]:
                        self.fail("status gave an LSN above that of a later read", answer, said)
                    if answer["lsn"] < highest[bisect_left(times, answer["start"])]:
                        self.fail("the LSN in the status went backward", answer, said)
                    times.append(answer["end"])
                    highest.append(max(highest[-1], answer["lsn"]))

    def closed_tables_are_named(self):
        stretches, checked = collections.defaultdict(list), 0
        for refusal in self.record["refused"]:
            of_table = stretches[refusal["site"], refusal["table"]]
            if not of_table or refusal["end"] - of_table[-1][1] > 1:
                of_table.append([refusal["end"], 0])
            of_table[-1][1] = refusal["end"]
        answers = sorted(self.record["status"] + self.record["readyz"], key=lambda answer: answer["end"])
        ends = [answer["end"] for answer in answers]
        for (site, table), of_table in stretches.items():
            for start, end in of_table:
                # A reader that is told the table is open within the next second may just have been unlucky.
                for answer in answers[bisect_right(ends, start + STALE_SECONDS):bisect_left(ends, end - 1)]:
                    if answer["site"] != site or answer["start"] < start + STALE_SECONDS or answer["end"] > self.sites[site].promoted_at:
                        continue
                    checked += 1
                    detail = f"{table}, refused {clock(start)} to {clock(end)}; {answer['node']} said {answer.get('summary', 'ready')}"
                    if answer.get("state") == "following" or answer.get("code") == 200 and not answer["allows_closed"]:
                        self.fail("reported health while a table was closed", answer, detail)
                    elif "closed" in answer and table not in answer["closed"]:
                        self.fail("status did not name a closed table", answer, detail)
        self.figures["answers while a table had long been refused"] = checked

    def restarts_answer_soon(self):
        """Times a site from the moment at which the last of its restarted servers takes connections."""
        waits = []
        for up in self.record["up"]:
            site = self.sites[self.layout.site_of(up["server"])]
            servers, answer = self.layout.servers[site.name], site.next_answer(up["end"])
            if up["end"] > self.promotions_begin or not self.struck([up["server"]], ("kill", "stop", "power"), up["end"] - 45, up["end"]):
                continue
            if any(up["end"] < other["end"] < answer and other["server"] in servers for other in self.record["up"]):
                continue
            wait, since = answer - up["end"], site.silent_since(up["end"]) - 3
            gates = {name for line in self.struck(self.layout.gates, ("kill", "power", "empty"), since, answer) for name in line["group"]}
            if self.struck(servers, ("old", "empty"), since, answer):
                self.remark("restart of a site that lacked what was published", up, f"answered after {wait:.1f} s")
            elif site.name != "recovery" and gates >= set(self.layout.gates):
                self.remark("restart together with all of Tidemark", up, f"answered after {wait:.1f} s")
            else:
                waits.append(f"{up['server']} {wait:.1f}")
                if wait > RESTART_SECONDS:
                    self.fail("a restarted server refused readers for over 5 s", up, f"{wait:.1f} s")
        self.figures["seconds from a restart to the site's next answer"] = ", ".join(waits)

    def pause_holds(self):
        for paused, resuming in zip(self.record["paused"], self.record["resuming"]):
            report = json.loads(paused["output"]) if paused["code"] == 0 else {}
            if not report.get("reached"):
                self.fail("pause did not reach its LSN", paused, paused["output"])
                continue
            reads = [read for read in self.record["read"] if paused["end"] < read["start"] and read["end"] < resuming["end"]]
            self.figures[f"reads in the pause at {clock(paused['end'])}"] = len(reads)
            for read in reads:
                if read["lsn"] != parse_lsn(report["lsn"]):
                    self.fail("read at another LSN than that of the pause", read)

    def everything_catches_up(self):
        for note in self.record["command"]:
            self.figures[f"tidemark {note['command']}"] = f"exit code {note['code']} after {note['seconds']:.0f} s"
            if note["code"]:
                self.fail("did not catch up, or verify did not find all the same", note, f"{note['command']}: {summarize(note['output'])}")
        for note in self.record["verify_amid_ddl"]:
            verdict = json.loads(note["output"])["verdict"] if note["output"].startswith("{") else note["output"]
            self.figures["verify amid DDL and faults"] = verdict
            if verdict == "different":
                self.fail("verify found a difference", note, summarize(note["output"]))
        if not self.record["finished"]:
            self.fail("the harness failed", {"end": 0}, "the run was not finished")
        for note in self.record["finished"]:
            last = next(status for status in reversed(self.record["status"]) if status["end"] < note["end"])
            if set(last["copies"].values()) - {"following"}:
                self.fail("a copy was not following at the end", last, last["copies"])
        for sweep in self.record["sweep"]:
            site = self.sites[sweep["site"]]
            # Whether a table was rightly denied is judged with the other errors.
            unread = {table: state for table, state in sweep["unread"].items() if state != "42P01" and not self.left_out(site, table)}
            self.figures[f"sweep {sweep['label']} of {site.name}"] = sum(
                read.get("label") == sweep["label"] and bool(read["digests"]) for read in site.reads)
            if unread:
                self.fail("tables could not be read at the end", sweep, f"{sweep['label']}: {len(unread)}, as {list(unread.items())[:3]}")
        for note in self.record["memory"]:
            self.figures[f"memory of {note['machine']}"] = f"at most {note['megabytes']} MB"
            if note["exhausted"]:
                self.fail("ran out of memory", note, note["machine"])

    def promotions_lose_nothing(self):
        """A promoted database's rows, and that its LSN is below no earlier read, are judged as for any other read."""
        for note in self.record["promoted"]:
            site = self.sites[note["site"]]
            reads = [read for read in site.reads if read.get("label") == note["how"]]
            if note["code"] or not reads:
                self.fail("promotion failed", note, note["output"][-600:])
                continue
            report, counts = json.loads(note["output"]), reads[0]["counts"]
            above = sum(commit.get("acknowledged", False) and n > counts[writer] and commit["end"] < note["end"]
                        for (writer, n), commit in self.source.commits.items())
            self.figures[f"promotion of {site.name} ({note['how']})"] = (
                f"{note['seconds']:.0f} s, {above} commits above its LSN, left out {[item['what'] for item in report['left_out']][:8]}")
            if reads[0]["lsn"] != parse_lsn(report["final_lsn"]):
                self.fail("promotion reported another LSN than it has", note)
            if note["how"] == "planned" and (above or counts != self.record["source_at_promotion"][0]["counts"]):
                self.fail("planned promotion lost a commit", note)
        if len(self.record["promoted"]) != len(self.sites):
            self.fail("the harness failed", {"end": 0}, "not every site was promoted")
        for note in self.record["writes_after_promotion"]:
            expected = {"insert": "done", "key": "23505", "check": "23514", "foreign key": "done" if note["sharded"] else "23503"}
            if note["outcomes"] != expected:
                self.fail("a promoted database does not behave as the source did", note, note["outcomes"])

    def print_costs(self):
        print("Worst lag / longest time without an answer, in seconds, up to the next line, at", " and ".join(self.sites))
        for line, following in zip(self.record["line"], self.record["line"][1:]):
            cells = []
            for site in self.sites.values():
                first, last = bisect_left(site.probe_ends, line["end"]), bisect_left(site.probe_ends, following["end"])
                probes = site.probes[max(0, first - 1):last + 1]
                pairs = list(zip(probes, probes[1:]))
                lag = max((self.source.age(a["lsn"], b["end"]) for a, b in pairs), default=math.nan)
                cells.append(f"{lag:6.1f} /{max((b['end'] - a['end'] for a, b in pairs), default=math.nan):5.1f}")
            print(" ", clock(line["end"]), f"{' '.join([','.join(line['group']), line['fault'], *line['arguments']])[:38]:38}", *cells)

    def print_findings(self):
        for name, value in self.figures.items():
            print(f"{name}: {value}")
        for heading, findings in (("Remark", self.remarks), ("BROKEN", self.broken)):
            for what, cases in findings.items():
                cases.sort(key=lambda case: case[0])
                firsts = [case for case, previous in zip(cases, [(-math.inf,)] + cases) if case[0] - previous[0] > 3]
                print(f"{heading}: {what}: {len(cases)} times, in {len(firsts)} stretches")
                for (start, detail), (end, _) in list(zip(firsts, firsts[1:] + [(math.inf, "")]))[:8]:
                    times = [moment for moment, _ in cases if start <= moment < end]
                    print(f"  {clock(start)} +{times[-1] - start:.0f} s, {len(times)}x: {detail[:420]}")
        print("Promises were broken." if self.broken else "No promise was broken.")


def tally(values):
    counter = collections.Counter(values)
    return f"{sum(counter.values())} ({', '.join(f'{value} {count}' for value, count in counter.most_common())})"


def summarize(output):
    """Of verify's report, only the tables that are not the same."""
    try:
        return json.dumps([table for table in json.loads(output)["tables"] if table["verdict"] != "same"])
    except (ValueError, KeyError):
        return output


if __name__ == "__main__":
    run_layout = Layout(sys.argv[1])
    judge = Judge(run_layout, load(run_layout.record)).run()
    judge.print_costs()
    judge.print_findings()
    sys.exit(bool(judge.broken))
