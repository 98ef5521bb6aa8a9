#!/usr/bin/env python3
"""Plays `grow --variant reshard`, and says which stage was behind when the readers' lag was worst.

    stages.py FOLDER SECONDS [OPTION OF ./tidemark scenario]...

For each step it prints the readers' worst lag, which counts from when a transaction was due. The rest is about the
WINDOW seconds before that: the worst age, counted from the commit, of what capture had read, of the gate and of the
serving site; the source's commits a second; the machine's idle cores; and what the sessions of both servers waited for.
"""
import bisect
import collections
import contextlib
import json
import os
import pathlib
import re
import subprocess
import sys
import threading
import time
import tomllib
import urllib.request
from typing import Any

WINDOW = 6
SESSIONS = """
SELECT pg_current_wal_flush_lsn() - '0/0', pg_snapshot_xmax(pg_current_snapshot()), string_agg(coalesce(wait_event, 'cpu'), ',')
FROM pg_stat_activity WHERE state = 'active' AND backend_type = 'client backend' AND pid <> pg_backend_pid()"""
PUBLISHED = "SELECT lsn FROM tidemark.consistent WHERE lsn > 0"
samples: dict[str, list[tuple[float, Any]]] = collections.defaultdict(list)


def note(kind: str, value: Any) -> None:
    samples[kind].append((time.monotonic(), value))


def between(kind: str, start: float, end: float) -> list[tuple[float, Any]]:
    return [sample for sample in samples[kind] if start <= sample[0] <= end]


def watch_query(name: str, uri: str, query: str) -> None:
    while True:
        with subprocess.Popen(["psql", "-XAt", uri], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as psql:
            assert psql.stdin and psql.stdout
            psql.stdin.write(query + " \\watch 0.1\n")
            psql.stdin.close()
            for line in filter(str.strip, psql.stdout):
                note(name, int(line) if query == PUBLISHED else line.strip().split("|"))
        time.sleep(1)


def watch_cluster(folder: pathlib.Path) -> None:
    watched: set[tuple[str, str, str]] = set()
    while True:
        time.sleep(0.2)
        note("cpu", [int(ticks) for ticks in pathlib.Path("/proc/stat").read_text().split()[1:9]])
        with contextlib.suppress(OSError, StopIteration, KeyError, ValueError):
            config = tomllib.loads(next(folder.glob("*/cluster.toml")).read_text())
            queries = {("source", config["source"], SESSIONS)}
            for name, site in {"replica": config, **config.get("sites", {})}.items():
                queries.add((name, site.get("replica") or site["shards"][0][0], SESSIONS))
                queries.add((f"{name} published", site.get("replica") or site["heads"][0], PUBLISHED))
            for query in queries - watched:
                watched.add(query)
                threading.Thread(target=watch_query, args=query, daemon=True).start()
            port = next(iter(config["nodes"].values()))["port"] + 5
            status = json.load(urllib.request.urlopen(f"http://127.0.0.1:{port}/status", timeout=1))
            for stage, lsn in ("read", (status["source"] or {}).get("read_lsn")), ("gate", status["gate_lsn"]):
                if lsn and lsn != "0/0":
                    note(stage, int(lsn.split("/")[0], 16) << 32 | int(lsn.split("/")[1], 16))
            note("decoder", (status["decoding"] or {}).get("decoder"))


def worst_age(stage: str, start: float, end: float) -> float:
    source = samples["source"]
    flushed = [int(row[0]) for _, row in source]
    return max([0.0] + [at - source[min(bisect.bisect_right(flushed, lsn), len(flushed) - 1)][0] for at, lsn in between(stage, start, end)])


def waits(server: str, start: float, end: float) -> str:
    rows = between(server, start, end)
    counts = collections.Counter(event for _, row in rows for event in row[2].split(",") if event)
    return " ".join(f"{event} {count / len(rows):.1f}" for event, count in counts.most_common(3))


def explain(serving: str, start: float, end: float) -> str:
    peak, lag = max(between("lag", start, end), key=lambda sample: sample[1])
    text = f"{lag:.1f} at {peak - start:.0f}; "
    start = peak - WINDOW
    text += "ages " + " ".join(f"{worst_age(stage, start, peak):.1f}" for stage in ("read", "gate", f"{serving} published"))
    if lag < 2.5:
        return text
    seconds = [between("source", start + n - 0.1, start + n + 1) for n in range(WINDOW)]
    rates = ",".join(f"{(int(rows[-1][1][1]) - int(rows[0][1][1])) / 1000:.0f}" for rows in seconds if rows)
    (began, first), *_, (ended, last) = between("cpu", start, peak)
    idle, iowait, stolen = ((last[n] - first[n]) / 100 / (ended - began) for n in (3, 4, 7))
    logical = " logical;" if any(decoder == "logical" for _, decoder in between("decoder", start, peak)) else ""
    return f"{text};{logical} k/s {rates}; idle {idle:.0f} io {iowait:.0f} steal {stolen:.0f}; source {waits('source', start, peak)}; site {waits(serving, start, peak)}"


def main(folder: pathlib.Path, seconds: str, options: list[str]) -> None:
    folder.mkdir(parents=True)
    threading.Thread(target=watch_cluster, args=(folder,), daemon=True).start()
    scenario = subprocess.Popen(["timeout", seconds, "./tidemark", "scenario", "grow", "--variant=reshard", "--source=postgres", "--json", *options],
                                stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env={**os.environ, "TIDEMARK_TMPDIR": str(folder)})
    assert scenario.stdout
    verdict = line = ""
    with open(folder / "scenario", "w", buffering=1) as out:
        for line in scenario.stdout:
            out.write(line)
            if second := re.match(r" *\d+ s +([\d,]+) ms #", line):
                note("lag", int(second[1].replace(",", "")) / 1000)
            elif step := re.search(r"-- (add site \w+|\w+ is open|retire site \w+)", line):
                note("step", step[1])
            elif line.startswith("{"):
                report = json.loads(line)
                verdict = f"passed: {report['passed']}, {str(report['runs'][0]['checks'])[:110]}"
    ended = time.monotonic()
    serving = opened = "replica"
    for (start, name), (end, _) in zip(samples["step"], samples["step"][1:] + [(ended, "")]):
        opened = name.split()[0] if name.endswith("open") else opened
        serving = opened if name.startswith("retire") else serving
        if between("lag", start, end):
            print(f"{name}, {end - start:.0f} s: {explain(serving, start, end)}")
    print(verdict or f"cut off: {line[:200]}")


if __name__ == "__main__":
    main(pathlib.Path(sys.argv[1]), sys.argv[2], sys.argv[3:])
