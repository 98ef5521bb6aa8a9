"""The judge's rules for further-promises.md."""
import json
import math
from typing import TYPE_CHECKING, Any

from common import BOOKS, CALENDAR, FAULTS, LOST_DISKS, NEVER_ALTERED, WRITERS

if TYPE_CHECKING:
    from judge import Judge

PROMISES = {
    108: "a parent shows its members' rows", 111: "sessions start read-only", 121: "a row moves with its large values",
    122: "a keyless table keeps its duplicates", 136: "DDL without a rewrite needs no resync", 138: "an older snapshot gets its own rows",
    149: "definitions and grants change with their commit", 163: "a cut-off is there if its transaction committed",
    165: "as_of holds for prepared statements", 166: "a cut-off gives only its documented errors", 168: "a pin is one state",
    172: "an export restores one LSN", 173: "an export's file is private and complete", 182: "a list of heads leads to the active one",
    194: "a promoted site's other heads refuse", 196: "promote repeats its report", 222: "pause exits with 0 only if all are held",
    225: "wait_for_lsn gives its documented errors", 226: "without a gate the SQL views say down", 228: "the status has its documented fields",
}
REWRITES = {"change type", "volatile default"}
Entry = dict[str, Any]


def can_be_retried(state: str) -> bool:
    return state in ("40001", "40P01", "timeout") or state[:2] in ("08", "57")


def has_its_rows(judge: "Judge", promises: list[int], read: Entry) -> None:
    if judge.check(promises, len(read["counts"] or []) == WRITERS, "wrong rows", read, f"bank.tellers is {read['counts']}"):
        judge.has_just_its_commits(promises, read)
        for table, digest in read["digests"]:
            expected = judge.source.digest(table, read["counts"])
            judge.check(promises, digest == expected, "wrong rows", read, f"{table} at {read['lsn']:X} is {digest}, on the source {expected}")


def definitions_change_with_their_commit(judge: "Judge") -> None:
    """A view or function is of its statement's day. A policy or grant is the latest, so of some day from that to the one of the next look."""
    for use in judge.record["definition"]:
        what, answer = use["what"], use["answer"]
        if use["end"] > judge.sites[use["site"]].promoted_at and answer == "42501":
            continue  # A promotion makes the grants last, and may withhold them. That is 59.
        first, last = (use["counts"] or use["before"])[CALENDAR], use["after"][CALENDAR]
        days = [first] if what in ("view", "function") else range(first, last + 1)
        allowed = [("42501" if day % 2 else 0) if what == "grant" else day for day in days]
        judge.check(149, answer in allowed, f"a {what} " + ("denied what is granted" if answer == "42501" else "of another commit"), use, f"{answer}, and not one of {allowed}")


def pins_hold(judge: "Judge") -> None:
    for read in judge.record["pin_read"]:
        promises, earlier = [168] + [165] * (read["how"] == "prepared"), judge.sites[read["site"]].before(read["pinned"])
        judge.check(promises, read["lsn"] == read["pin"], "another LSN than the pin's", read, f"{read['how']}: {read['lsn']:X} for {read['pin']:X}")
        judge.check(3, not earlier or earlier["lsn"] <= read["pin"], "a pin below an earlier read", read, f"{read['pin']:X}")
        has_its_rows(judge, promises, read)
    for error in judge.record["pin_error"]:
        site, detail = error["site"], f"{error['how']}, {error['table']}: {error['state']} {error['message']}"
        if error["end"] < judge.sites[site].promoted_at and not can_be_retried(error["state"]):
            changed = error["table"] not in NEVER_ALTERED and error["table"] != "bank.batch" or judge.was_resynced(error["table"], error["pinned"], error["end"])
            rebuilt = any(line["fault"] in LOST_DISKS + ("resync_all",) for line in judge.unsettled(error["end"]))
            judge.check(168, error["state"] == "55000" and changed or error["state"] in ("55000", "42704") and rebuilt, f"{error['state']} at a pin", error, detail)


def cutoffs_are_listed(judge: "Judge") -> None:
    for listed in judge.record["cutoffs_listed"]:
        if listed["end"] > judge.sites[listed["site"]].promoted_at:
            continue
        judge.check(163, not any(name.startswith("rolled back") for name in listed["names"]), "one that was rolled back is kept", listed)
        for cutoff in judge.record["cutoff"]:
            if cutoff["up_to"] <= listed["lsn"] and not judge.may_be_rebuilt(listed["site"], cutoff["end"], listed["end"]):
                judge.check(163, cutoff["name"] in listed["names"], "not kept at a later LSN", listed, f"{cutoff['name']}, at {listed['lsn']:X}")
    for error in judge.record["cutoff_error"]:
        if error["end"] < judge.sites[error["site"]].promoted_at:
            lost = " after a lost disk" * any(line["fault"] in LOST_DISKS and error["server"] in line["group"] for line in judge.unsettled(error["end"]))
            full = " with a full disk" * bool(judge.struck(judge.layout.servers[error["site"]], ["full"], error["start"] - 1, error["end"]))
            judge.check(166, can_be_retried(error["state"]) or error["state"] in ("55000", "42704"), error["state"] + lost + full, error, error["message"])


def exports_restore(judge: "Judge") -> None:
    created = {cutoff["name"]: cutoff for cutoff in judge.record["cutoff"]}
    for note in judge.record["exported"]:
        judge.check(173, note["mode"] == (None if note["code"] else 0o600), "a file that is not private, or not complete", note, f"code {note['code']}, mode {note['mode']}")
        if note["last"]:
            judge.check(172, note["code"] == 0, "failed with no fault and no DDL", note, note["errors"])
    for note in judge.record["restored"]:
        if not judge.check(172, not note["failure"], "does not restore", note, note["failure"]):
            continue
        has_its_rows(judge, [172], note)
        cutoff, earlier = created.get(note["cutoff"]), judge.sites[note["site"]].before(note["start"])
        judge.check(172, cutoff["above"] < note["lsn"] <= cutoff["up_to"] if cutoff else note["lsn"] >= earlier["lsn"], "another commit", note, f"{note['lsn']:X}")
        judge.check(172, all(day == note["counts"][CALENDAR] for day in note["days"]), "definitions of another commit", note, note["days"])
        judge.check(172, note["fresh"], "a sequence gives a value again", note)


def only_rewrites_are_resynced(judge: "Judge") -> None:
    """A rewrite changes the table's digest. One from before the last calm is over. A lost disk or slot has all tables copied."""
    rewrites, seen = [write for write in judge.record["write"] if REWRITES & set(write["ddl"])], set()
    for status in judge.record["status"]:
        for table, reason in status["closed"].items():
            since = judge.settled_before(status["end"])
            judged = table in BOOKS or table.startswith(("bank.accounts", "bank.postings", "bank.events"))
            if not judged or not since or (case := (table, reason, since, not status["lsn"])) in seen or reason.startswith("changed_ahead"):
                continue
            seen.add(case)
            if not judge.was_resynced(table, since, status["end"]) and not judge.struck(None, LOST_DISKS + ("lose_slot",), since, status["end"]):
                rewritten = any(table in write["delta"] and since < write["end"] + 5 and write["start"] < status["end"] for write in rewrites)
                amid = " amid faults" * bool(judge.struck(None, FAULTS, since, status["end"]))
                if rewritten or status["lsn"]:
                    judge.check(136, rewritten, "closed without a rewrite" + amid, status, f"{table}: {reason}")
                else:
                    judge.check([49, 136], False, "a gate with no LSN yet listed a table that had no rewrite", status, f"{table}: {reason}")


def promotions_are_final(judge: "Judge") -> None:
    """A second `promote` tries again what was left out. That takes its own time, and may succeed or fail in other words."""
    for note in judge.record["promoted_again"]:
        first, second = note["first"], note["second"]
        differing = [key for key in first if key not in ("seconds", "left_out") and first[key] != second.get(key)]
        differing += sorted({item["what"] for item in second.get("left_out", [])} - {item["what"] for item in first["left_out"]})
        judge.check(196, not differing, "another report", note, differing)
        for read in judge.sites[note["site"]].reads:
            if read["start"] > note["start"]:
                judge.check(194, read["server"] == note["server"], "answered after the promotion", read)


def commands_and_views_admit_it(judge: "Judge") -> None:
    for note in judge.record["paused"]:
        if note["code"] == 0:
            judge.check(222, json.loads(note["output"])["reached"], "exited with 0, and had not reached every site", note, note["output"])
    for line in judge.lines:
        if line["fault"] in ("kill", "freeze", "power", "cut") and set(judge.layout.gates) <= set(line["group"]) and line["end"] < math.inf:
            for post in judge.record["posted"]:
                # A cut may name the other side, or have a server on the gates' side. One second is for the fault to take hold.
                apart = line["fault"] != "cut" or len(line["arguments"]) == 1 and post["node"] not in line["group"]
                if apart and line["start"] + 1 + judge.limit(5) < post["start"] and post["end"] < line["start"] + (line["arguments"] or [0])[0]:
                    judge.check(226, post["state"] == "down", f"said '{post['state']}'", post, post["summary"])


RULES = (definitions_change_with_their_commit, pins_hold, cutoffs_are_listed, exports_restore, only_rewrites_are_resynced, promotions_are_final,
         commands_and_views_admit_it)
