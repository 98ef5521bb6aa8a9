#!/usr/bin/env python3
"""Runs one bench, and prints a short line for each replicator.

    run.py LABEL [OPTION OF ./tidemark bench]...

usual99 is the median of the seconds' p99. With --where, a line for each of Tidemark's phases follows. Its cores are computing/kernel/sending/on disk/idle/stolen.
TIMELINE=1 adds each second's worst lag. LIMIT is the seconds after which the bench is stopped.
"""
import json
import os
import statistics
import subprocess
import sys
from typing import Any

Report = dict[str, Any]


def cores(phase: Report) -> str:
    return " ".join(f"{role[:4]}={cost['cores']:.1f}" for role, cost in phase["roles"].items() if cost["cores"] >= 0.3)


def lag(phase: Report) -> str:
    line = (f"{phase['achieved_rows_per_second'] / 1000:.0f}k p50 {phase['p50_ms']:.1f} p99 {phase['p99_ms']:.0f}"
            f" max {phase['max_ms']:.0f} >1s {phase['seconds_above_1s']} commit99 {phase.get('commit_p99_ms', 0):.0f}"
            f" {cores(phase)}")
    if phase["timeline"]:
        line += f" usual99 {statistics.median(second['p99_ms'] for second in phase['timeline']):.0f}"
    if "batch" in phase:
        line += f" open99 {phase['batch']['p99_while_open_ms']:.0f}"
    if "following_again_seconds" in phase:
        line += f" again {phase['following_again_seconds']}"
    if "reports" in phase:
        line += f" reports {json.dumps(phase['reports'])}"
    if "samples" in phase:
        line += f" undo {[sample['undo_mb'] for sample in phase['samples']]}"
    return line + "".join(f" {kind} {pair['view']['mean_ms']}" for kind, pair in phase.get("readers", {}).items())


def drain(phase: Report) -> str:
    return (f"{phase['rows'] / 1e6:.1f}M {phase['rows_per_second'] / 1000:.0f}k/s {phase['seconds']:.1f}s"
            f" start {phase['start_seconds']:.1f} {cores(phase)}")


def where(found: Report) -> str:
    machine, writers = found["machine"], found["writers"]
    parts = ["/".join(f"{machine[state]:.1f}" for state in ("computing", "kernel", "sending", "on_disk", "idle", "stolen")),
             f"{machine['disk_mb_per_second']:.0f}MB {machine['disk_busy']:.0%}"]
    parts += [f"{stage[:3]} {age['p50_ms']:.1f}/{age['p99_ms']:.0f}" for stage, age in found.get("ages", {}).items()]
    parts += [f"{stage[:3]} {at['half']:.1f}/{at['most']:.1f}/{at['last']:.1f}" for stage, at in found.get("finishes", {}).items()]
    parts.append(f"{writers['processes']}w " + "/".join(f"{share:.0%}" for share in writers["busy"]))
    parts += [f"{event[:14]} {count:.1f}" for event, count in list(writers["waits"].items())[:5] if count >= 0.1]
    parts += [f"{thread[thread.index('('):]}{share:.0%}" for thread, share in list(found.get("threads", {}).items())[:2]]
    return " ".join(parts)


def describe(result: Report) -> str:
    parts = [f"bad {result['violations']}/{result['reads_checked']} ref {result['reads_refused']}"]
    if result["violations"]:
        parts.append(str(result["violation_details"])[:150])
    if result.get("lag"):
        parts.append(lag(result["lag"]))
    parts += [f"{name} {drain(result[name])}" for name in ("drain", "queued") if result.get(name)]
    parts += [f"{name} {json.dumps(result[name])[:300]}" for name in ("decode", "source", "copy") if result.get(name)]
    return " |".join(parts)


def main(label: str, options: list[str]) -> None:
    bench = subprocess.run(["timeout", "--kill-after=20", os.environ.get("LIMIT", "600"), "./tidemark", "bench", "--json", *options],
                           capture_output=True, text=True)
    last = bench.stdout.rstrip().rpartition("\n")[2]
    if not last.startswith("{"):
        print(label, "FAILED", bench.returncode, bench.stderr[-400:])
        return
    report = json.loads(last)
    for name, result in report["results"].items():
        print(label, name[:4], "seed", report["setup"]["seed"], describe(result))
        if name == "tidemark":
            for phase, found in result.get("where", {}).items():
                print(f" {phase}:", where(found))
        elif result.get("where"):
            print(" stolen:", *(f"{found['machine']['stolen']:.1f}" for found in result["where"].values()))
        if os.environ.get("TIMELINE") and name == "tidemark" and result.get("lag"):
            print(*(round(second["max_ms"]) for second in result["lag"]["timeline"]))


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2:])
