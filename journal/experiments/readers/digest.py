#!/usr/bin/env python3
"""Condenses the JSON of `tidemark bench --readers` or `--day`, from standard input. The argument is seconds a line."""
import json
import sys

result = json.loads([line for line in sys.stdin if line.startswith("{")][-1])["results"]["tidemark"]
lag, step = result["lag"], int(sys.argv[1])
print(*(f"{key} {lag[key]}" for key in ("p50_ms", "p99_ms", "max_ms", "seconds_above_1s")),
      "replica cores", lag["roles"]["replica"]["cores"], "checked", result["reads_checked"],
      "refused", result["reads_refused"], "violations", result["violations"], str(result["violation_details"])[:300])
for kind, pair in lag.get("readers", {}).items():
    sides = (f"{side['mean_ms']}/{side['p50_ms']}/{side['p99_ms']} {side.get('join', '')}" for side in (pair["view"], pair["plain"]))
    print(kind, pair["reads"], f"x{pair['ratio']}", *sides)
print("second, median p99, worst, most undo MB, data MB, Tidemark's peak MB")
for start in range(0, int(lag["seconds"]), step):
    seconds = [each for each in lag["timeline"] if start <= each["second"] < start + step and each["transactions"]]
    samples = [each for each in lag.get("samples", []) if start <= each["second"] < start + step]
    line = [start, round(sorted(each["p99_ms"] for each in seconds)[len(seconds) // 2]), round(max(each["max_ms"] for each in seconds))] if seconds else [start]
    if samples:
        memory = sum(mb for role, mb in samples[-1]["peak_mb"].items() if role not in ("source", "replica", "bench"))
        line += [max(each["undo_mb"] for each in samples), samples[-1]["data_mb"], memory]
    print(*line)
