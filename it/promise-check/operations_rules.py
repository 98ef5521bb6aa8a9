"""The rules for what operators and users do: pauses, promotions, switchovers, and changes to the cluster. A part of the Judge."""
import json
import math
import re

from common import LOST_DISKS, NEVER_ALTERED, Part, clock, parse_lsn, report_of

# Any statement gets this if it is being planned while the Calendar's function is replaced.
REPLANNED = "a function has been replaced since this statement was planned"
# What a planned promotion of this source cannot copy: excluded tables, and the rows that a materialized view has stored.
MAY_DIFFER = r"without:(table (odd\.t?here|hidden\.t)|the stored rows of materialized view odd\.totals)"


class OperationsRules(Part):
    def pause_holds(self):
        for paused, resuming in zip(self.record["paused"], self.record["resuming"]):
            report = report_of(paused)
            if not report.get("paused"):  # A pause that some site has not reached is in force too, though the command exits with 1.
                continue
            lsn = parse_lsn(report["lsn"] or "0/0")
            for read in self.record["read"]:
                if paused["end"] < read["start"] and read["end"] < resuming["end"]:
                    self.check(53, read["lsn"] <= lsn, "a read above the LSN of the pause", read, f"{read['lsn']:X} above {lsn:X}")
                    if report["reached"] and read["lsn"] < lsn and read["start"] > paused["end"] + 3 * (read["site"] == "recovery"):
                        self.check(53, False, f"'reached', but site {read['site']} was below it", read, f"{read['lsn']:X} below {lsn:X}")

    def verify_is_right(self):
        for note in self.record["verified"]:
            report, tampered = report_of(note), any(other["end"] < note["start"] for other in self.record["tampered"])
            odd = json.dumps([table for table in report.get("tables", []) if table["verdict"] != "same"])[:600] + note["errors"][-200:]
            if tampered:
                self.check(54, report.get("verdict") == "different" and '"key": {"id": "7"}' in odd, "missed a changed row", note, odd)
            elif note["last"]:
                self.check([1, 54], report.get("verdict") == "same", f"'{report.get('verdict')}' at the end", note, odd)
            else:
                self.check(54, report.get("verdict") != "different", "'different' amid faults and DDL", note, odd)

    def promotions_lose_nothing(self):
        """A promoted database's rows, and that its LSN is below no earlier read, are judged as for any other read."""
        for note in self.record["promoted"]:
            site, promise = self.sites[note["site"]], 56 if note["how"] == "planned" else 57
            reads = [read for read in site.reads if read.get("label") == note["how"]]
            withheld = "--accept-old-grants" in json.dumps(report_of(note).get("left_out"))
            self.check([promise, 59], not withheld, "the promotion withheld the grants", note)
            if not self.check([promise] + [58] * note["interrupted"], note["code"] == withheld and reads, "the promotion failed", note, note["errors"][-500:]):
                continue
            report, counts = report_of(note), reads[0]["counts"]
            above = sum(commit.get("acknowledged", False) and n > counts[writer] and commit["end"] < note["end"]
                        for (writer, n), commit in self.source.commits.items())
            left_out = [f"{item['what']}: {item['why'][:60]}" for item in report["left_out"]
                        if item["what"].startswith("table") and item["what"] not in ("table odd.archive", f"table {note.get('excluded')}")]
            self.figures[f"promotion of {site.name} ({note['how']})"] = f"{note['end'] - note['start']:.0f} s, {above} commits above its LSN, left out {left_out[:3]}"
            self.check(promise, reads[0]["lsn"] == parse_lsn(report["final_lsn"]), "reported another LSN than it has", note)
            self.check(promise, not left_out, "left tables out", note, left_out[:3])
            if note["how"] == "planned":
                self.check(56, not above and counts == self.record["source_at_promotion"][0]["counts"], "lost a commit", note)
            if note["how"] == "planned" and self.layout.clustered:
                self.check(60, all(read["counts"] == counts for read in reads), "the promoted site was still fed", note)
        for note in self.record["accepted"]:
            unexpected = [entry for entry in note["entries"] if not re.fullmatch(MAY_DIFFER, entry)]
            self.check(56, not unexpected, "asked to have a difference accepted that it can avoid", note, unexpected)
        for note in self.record["chosen"]:
            self.check(57, "odd.archive" not in note["errors"], "missed a table whose resync was only requested", note, note["errors"])
            if note["site"] in self.layout.waiting_sites:
                self.check([39, 57], note["options"] == ["--at-last-whole"], "a site that waits had no whole state to offer", note, note["errors"])
        for note in self.record["insisted"]:
            self.check(56, not note["lost"], "lost commits of a client that says BEGIN READ WRITE", note, f"{note['lost']} of {note['committed']}")
        for note in self.record["promotion_refused"]:
            self.check(56, note["writable"], "failed, and the source takes no writes", note, note["errors"][-300:])
        for note in self.record["archive"]:
            self.check(57, note["rows"] == 1000, "lacks the rows of a table that was being resynced", note, f"{note['rows']}, and not 1000 rows")
        for note in self.record["writes_after_promotion"]:
            expected = {"insert": "done", "key": "23505", "check": "23514", "foreign key": "23503"}
            self.check(59, note["outcomes"] == expected, "does not behave as the source did", note, note["outcomes"])
        for note in self.record["revoked"]:
            self.check(59, not (note["covered"] and note["kept"]), "kept a right that was revoked below the final LSN, " +
                       ("and called that proven" if note["proven"] else "with a warning"), note)
        for note in self.record["granted"]:
            self.check(59, note["code"] == 0 and note["held"] is True, "lacks a grant" + " after --accept-old-grants" * note["withheld"], note,
                       f"code {note['code']}, {note['held']}")

    def switchovers_lose_nothing(self) -> None:
        """Reads of whichever server is the replica are judged as any others, and their LSN may not go back."""
        for note in self.record["switched"]:
            report, before, after, promises = report_of(note), dict(note["before"]), dict(note["after"]), [85] + [86] * note["killed"]
            if not self.check(promises, note["code"] == 0 and after, "the switchover failed", note, note["errors"][-500:]):
                continue
            pause = min(after.values()) - max(before.values())
            self.figures[f"switchover at {clock(note['began'])}"] = f"{note['end'] - note['began']:.0f} s, {pause:.1f} s without writes" + ", killed once" * note["killed"]
            self.check(promises, pause > 0 and not set(before) & set(after), "both servers took writes", note)
            self.check(promises, {*before, *after} <= set(note["kept"]), "lost commits of a client that says BEGIN READ WRITE", note)
            self.check(promises, not report["resynced"] and note["files"][0] in (None, note["files"][1]), "copied a table", note, f"{report['resynced']} {note['files']}")
            self.check(promises, report["verify"] != "different", "the servers differ", note)
        acknowledged: dict[int, int] = {}
        for commit in self.record["commit"] if self.layout.switches else []:
            self.check(85, commit["n"] >= acknowledged.get(commit["writer"], 0), "the primary lacks an acknowledged commit", commit, f"writer {commit['writer']}")
            acknowledged[commit["writer"]] = commit["n"]
        for read in self.record["primary_read"]:
            # On a primary, a TRUNCATE or rewrite hides rows from older snapshots.
            for table, digest in (pair for pair in read["digests"] if pair[0] in NEVER_ALTERED or not read.get("snapshot")):
                expected = self.source.digest(table, read["counts"])
                self.check(85, bool(expected) and digest == expected[:len(digest)], "wrong rows on the primary", read, f"{table} is {digest}, and not {expected}")

    def other_sources_are_not_followed(self):
        """The stand-in keeps changing a table that every probe reads, so to follow it is to give wrong rows."""
        for note in self.record["stand_in"]:
            what, start, end = note["what"], note["start"], note["end"]
            for site in self.sites.values():
                wrong = [read for read in site.reads if start < read["end"] < end and id(read) in self.wrong and read["kind"] != "outer join"]
                self.check(29, not wrong, f"wrong rows ({what})", note, site.name)
                silence, _ = self.costs(site, start, end)
                self.check(29, silence <= self.limit(7), f"readers got no answer ({what})", note, f"{site.name}, for {silence:.1f} s")
            for status in self.record["status"]:
                if start + self.limit(12) < status["start"] < end:
                    # On another server a plain role has no rights, and so learns no more than that.
                    why = "lost WAL|forked|not the one|does not descend" + "|cannot use the source" * (what == "another" and self.layout.roles_of_tidemark == "plain")
                    said = status["state"] not in ("following", "degraded") and re.search(why, status["summary"])
                    self.check(29, said, f"the status did not say why ({what})", status, status["summary"])
            self.check([29, 52], note["waited"] != 0, f"wait succeeded for a source that is not followed ({what})", note)
        for note in self.record["resync_from_stand_in"]:
            self.check(72, note["code"] > 0, f"did not refuse ({note['what']})", note, note["errors"][-300:])

    def cluster_serves_while_it_changes(self):
        for line in self.lines:
            if line["fault"] in ("grow", "roll") and line["end"] < math.inf:
                calm = next((calm for calm in self.record["calm"] if calm["end"] > line["end"]), {"end": line["end"], "late": ["no calm"]})
                silence, _ = self.costs(self.sites[self.layout.first_site], line["start"], calm["end"])
                self.check(34, silence <= self.limit(7), f"readers got no answer ({line['fault']})", line, f"for {silence:.1f} s")
                self.check(34, not calm["late"], f"did not catch up ({line['fault']})", line, calm["late"])
        for note in self.record["reloaded"]:
            self.check(34, note["code"] == 0, "the reload failed", note, note["errors"][-400:])
        for note in self.record["rolled"]:
            self.check(34, note["back"], "was not following again after a node's restart", note, f"{note['machine']}: {note['summary']}")

    def replans_cost_little(self) -> None:
        for note in self.record["replanned"]:
            self.check(87, note["code"] == 0 and note["in_force"], "the plan did not change", note, note["errors"][-400:])
            self.check(87, note["files"][0] == note["files"][1], "a table was copied", note, note["files"])
            for site in self.sites.values() if len(self.unsettled(note["end"])) == 1 else []:
                _, still = self.costs(site, note["start"], note["end"])
                refused = [error["message"] for error in self.record["error"]
                           if (error["site"], error["kind"]) == (site.name, "probe") and note["start"] < error["end"] < note["end"]]
                self.figures[f"replan at {clock(note['start'])}, {site.name}"] = f"{still:.1f} s still"
                self.check(87, still <= self.limit(5), "the LSN stood still", note, f"{site.name}, for {still:.1f} s")
                self.check(87, not refused, "reads were refused", note, refused[:2])

    def retired_sites_hand_over(self) -> None:
        for note in self.record["retired"]:
            retired, main = self.sites[note["site"]], self.sites[self.layout.first_site]
            if self.check(88, note["code"] == 0 and note["node"] == 0, "it failed, or its node did not exit with 0", note, f"{note['node']} {note['errors'][-400:]}"):
                last = retired.before(note["end"])
                refusal = next(error for error in self.record["error"] if (error["site"], error["kind"]) == (retired.name, "probe")
                               and error["end"] > retired.silent_since(note["end"]))
                self.check(88, not any(note["done"] < read["start"] < note["end"] for read in retired.reads), "it went on answering", note)
                self.check(88, main.after(refusal["end"])["lsn"] >= last["lsn"], "a reader that it sent away found an older state", note)

    def nodes_are_replaced(self) -> None:
        for note in self.record["replaced"]:
            silence, still = self.costs(self.sites[self.layout.first_site], note["start"], note["end"])
            self.figures[f"replacing a {note['state']} node"] = f"{note['end'] - note['start']:.0f} s, {still:.1f} s still"
            self.check(89, note["code"] == 0, "the command failed", note, note["errors"][-400:])
            self.check(89, silence <= self.limit(7), "readers got no answer", note, f"for {silence:.1f} s")
            self.check(89, still <= self.limit(5), "the LSN stood still", note, f"for {still:.1f} s")

    def selection_changes(self):
        for note in self.record["reselected"]:
            self.check(40, note["done"], "the tables were not exchanged", note, note["answers"][-1:])
            self.check(40, note["identity_restored"], "the table that left kept Tidemark's replica identity", note)
            counted = [(rows, joining) for rows, joining, _ in note["answers"] if isinstance(joining, int)]
            self.check(40, all(rows == joining for rows, joining in counted), "the table that joined had wrong rows", note, counted[:5])
            if all(line["fault"] == "reselect" for line in self.unsettled(note["end"])):
                refused = [error for error in self.record["error"] if note["start"] < error["end"] < note["end"] and error["server"] == note["server"]
                           and error["kind"] in ("probe", "kinds", "fan_out") and not error["message"].startswith(REPLANNED)]
                self.check(40, not refused, "other tables refused", note, [error["message"] for error in refused[:2]])

    def users_objects_stay(self):
        for made in self.record["furnished"]:
            for note in self.record["stock"]:
                if not self.struck([made["server"]], LOST_DISKS, made["end"], note["end"]):
                    gone = note["objects"] if isinstance(note["objects"], str) else sorted(set(made["objects"]) - set(note["objects"]))
                    resynced = [30] * bool(self.struck(None, ["resync_all"], made["end"], note["end"]))
                    self.check([41] + resynced, not gone, "a user's objects are gone", note, f"{note['when']}: {gone}")

    def plain_roles_will_do(self):
        """All other rules hold for such a pass too. These are about rights alone."""
        if self.layout.roles_of_tidemark != "plain":
            return
        for note in self.record["roles"]:
            self.check(66, note["superuser"] is False, "had a superuser's session, or none", note)
        for note in self.record["preflight"]:
            self.check(66, note["results"] == [0, 0], "check or plan failed", note)
        for kind in ("status", "exited", "verified", "resync", "promoted", "destroyed"):
            for note in self.record[kind]:
                denial = re.search(r".{0,80}(permission denied|must be (a )?(superuser|owner|member)).{0,120}", json.dumps(
                    [note.get(field) for field in ("summary", "closed", "log")] + [note.get("errors")] * bool(note.get("code"))))
                self.check(66, not denial, f"lacked a right ({kind})", note, denial and denial[0])
        for note in self.record["verified"]:
            if note["last"]:
                self.check(66, report_of(note).get("verdict") == "same", "verify did not find all the same", note, note["errors"][-300:])
