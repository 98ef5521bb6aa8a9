"""tamper.py SETTINGS: shows that the judge can fail. It plants false entries in a record, and expects a finding for each."""
import sys

from history import load
from judge import Judge
from layout import SKEW_BYTES, Layout


def plant(layout, record):
    """Changes the record, and returns the findings that have to become more frequent."""
    site = next(iter(layout.readable))
    end = record["line"][-2]["end"]
    reads = [read for read in record["read"] if read["site"] == site and read["kind"] == "transfers" and read["end"] < end]
    early, wrong, ahead, behind, late = (reads[len(reads) * i // 6] for i in range(1, 6))
    wrong["digests"][0][1][1] += 1
    ahead["lsn"], behind["lsn"] = early["lsn"], late["lsn"]
    now = {"start": late["end"] + 0.001, "end": late["end"] + 0.002, "site": site, "server": late["server"]}
    record["read"].append({**early, **now})
    record["error"].append({**now, "kind": "single", "tables": ["bank.holds"], "state": "XX000", "message": "planted"})
    record["error"].append({**now, "kind": "single", "tables": ["bank.holds"], "state": "42P01", "message": '"bank.holds"',
                            "snapshot": True})
    record["source_error"].append({**now, "writer": 0, "state": "40P01", "message": "planted"})
    record["blocked"].append({**now, "seconds": 5, "holder": "planted", "query": ""})
    record["readyz"].append({**now, "start": late["end"] - 0.002, "end": late["end"], "node": "planted", "code": 200,
                             "allows_closed": False})
    record["status"].append({**record["readyz"][-1], "state": "degraded", "summary": "planted", "closed": [], "copies": {},
                             "throttled": False, "decoder": None})
    record["refused"] += [{"site": site, "table": "bank.holds", "end": late["end"] + i / 2} for i in range(-20, 6)]
    record["command"].append({**now, "command": "verify", "code": 1, "seconds": 0, "output": "planted"})
    expected = ["wrong rows", "shows a transaction above its LSN", "lacks a transaction at or below its LSN", "LSN went backward",
                "two states at one LSN or in one snapshot", "error that cannot be retried", "statement failed on the source",
                "denied an existing table after tidemark.consistent_lsn() had answered", "Tidemark held up a statement on the source",
                "reported health while stale", "reported health while a table was closed", "status did not name a closed table",
                "status gave an LSN above that of a later read", "did not catch up, or verify did not find all the same"]
    if layout.clustered:
        record["skew"].append({**now, "server": "a2", "bytes": SKEW_BYTES + 1})
        record["source_at_promotion"][0]["counts"][0] += 1
        expected += ["skew exceeded", "planned promotion lost a commit"]
    for entries in record.values():
        entries.sort(key=lambda entry: entry["end"])
    return expected


def main(layout):
    record = load(layout.record)
    before = Judge(layout, record).run().broken
    expected = plant(layout, record)
    after = Judge(layout, record).run().broken
    missed = [finding for finding in expected if len(after[finding]) <= len(before[finding])]
    print(f"The judge found {len(expected) - len(missed)} of {len(expected)} planted faults.", *missed)
    return bool(missed)


if __name__ == "__main__":
    sys.exit(main(Layout(sys.argv[1])))
