#!/usr/bin/env python3
"""Runs a scenario, and merges its events and its lag with the logs of the nodes, their collectors and the servers.

    timeline.py FOLDER SECONDS failover --variant node-frozen --workload core

FOLDER/timeline has everything in the order of time. FOLDER/digest has the worst lag after each event, the findings,
and what the nodes logged while the lag was above a second. The scenario is interrupted after SECONDS.
FOLDER/heap has the most that each kind of pause left. With HISTOGRAMS=N it also has each node's largest live heap,
which is counted every N seconds while the lag is above a second or unknown. Each count is a full collection.
"""
import datetime
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path
from typing import TextIO

BAR = re.compile(r" *(\d+) s +([\d,]+) ms #")
LOGGED = re.compile(r"\S+[ T](\d\d):(\d\d):(\d\d\.\d+)\S* +(?:UTC )?(.*)")
PAUSE = re.compile(r"GC\(\d+\) Pause (.*) \d+M->(\d+)M\S+ ([\d.]+)ms")
CLASS = re.compile(r"^ *\d+: +\d+ +(\d+) +(\S+)", re.MULTILINE)
Line = tuple[float, str, str]


def time_of_day() -> float:
    now = datetime.datetime.now()
    return now.hour * 3600 + now.minute * 60 + now.second + now.microsecond / 1e6


def count_live_heaps(scratch: Path, lines: list[Line], scenario: "subprocess.Popen[str]", seconds: float) -> None:
    while scenario.poll() is None:
        time.sleep(seconds)
        bars = [(at, int(bar[2].replace(",", ""))) for at, _, text in lines if (bar := BAR.match(text))]
        if not bars or (bars[-1][1] < 1000 and time_of_day() - bars[-1][0] < 3):
            continue
        for log in scratch.glob("tidemark-cluster-*/gc-*.log"):
            pid = log.stem.removeprefix("gc-")
            if os.path.realpath(f"/proc/{pid}/cwd") == str(log.parent):
                counted = subprocess.run(["jcmd", pid, "GC.class_histogram"], capture_output=True, text=True, check=False)
                sizes = [(int(size), name.split(".")[-1]) for size, name in CLASS.findall(counted.stdout)]
                largest = " ".join(f"{name} {size >> 20}" for size, name in sizes[:8])
                lines.append((time_of_day(), f"live-{pid}", f"{sum(size for size, _ in sizes) >> 20} MB: {largest}"))


def run(arguments: list[str], limit: float) -> list[Line]:
    """The logs are held open, since the scenario deletes them."""
    lines: list[Line] = []
    logs: dict[Path, TextIO] = {}
    with tempfile.TemporaryDirectory(prefix="timeline-") as scratch:
        os.chmod(scratch, 0o711)
        scenario = subprocess.Popen(["./tidemark", "scenario", *arguments], text=True, stdout=subprocess.PIPE,
                                    stderr=subprocess.STDOUT, env=os.environ | {"TIDEMARK_TMPDIR": scratch})
        reader = threading.Thread(target=lambda: lines.extend((time_of_day(), "", it.rstrip()) for it in scenario.stdout or []))
        reader.start()
        if seconds := float(os.environ.get("HISTOGRAMS", 0)):
            threading.Thread(target=count_live_heaps, args=(Path(scratch), lines, scenario, seconds), daemon=True).start()
        end = time.monotonic() + limit
        while scenario.poll() is None and time.monotonic() < end:
            for path in Path(scratch).glob("tidemark-*/*.log"):
                if path not in logs:
                    logs[path] = path.open(errors="replace")
            time.sleep(0.5)
        scenario.send_signal(signal.SIGTERM)
        scenario.wait()
        reader.join()
    for path, log in logs.items():
        for found in filter(None, map(LOGGED.match, log)):
            lines.append((int(found[1]) * 3600 + int(found[2]) * 60 + float(found[3]), path.stem, found[4]))
    return sorted(lines, key=lambda it: it[0])


def digest(lines: list[Line], zero: float) -> list[str]:
    lags = [(at, int(bar[2].replace(",", "")) / 1000) for at, _, text in lines if (bar := BAR.match(text))]
    events = [(at, text.strip()[3:]) for at, node, text in lines if not node and text.strip().startswith("-- ")]
    result = [f"the load was warm after {zero - lines[0][0]:.0f} s"]
    for (begin, what), (end, _) in zip([(zero, "no fault"), *events], [*events, (float("inf"), "")]):
        result.append(f"{begin - zero:.1f} {what}: " + " ".join(f"{lag:.1f}" if lag >= 0.25 else "." for at, lag in lags if begin < at <= end))
    result += [" ".join(text.split()) for _, node, text in lines if not node and text.strip() and not BAR.match(text) and "-- " not in text][2:40]
    late = [at for at, lag in lags if lag >= 1]
    told: dict[str, float] = {}
    for at, node, text in lines:
        gist = node + re.sub(r"\d+", "", text)[:40]
        if node and not node.startswith(("gc-", "live-")) and any(-2 < it - at < 2.5 for it in late) and at - told.get(gist, 0) > 8:
            told[gist] = at
            result.append(f"{at - zero:.1f} {node[0]}{node[-1]} " + re.sub(r"^(INFO|WARN(ING)?):? *(\S+:)? *", "", text)[:70])
    return result


def heap(lines: list[Line], zero: float) -> list[str]:
    pauses: dict[str, list[tuple[int, float, float]]] = {}
    live: dict[str, tuple[int, str]] = {}
    for at, node, text in lines:
        if pause := PAUSE.match(text):
            pauses.setdefault(re.sub(r" \(G1 Evacuation Pause\)", "", pause[1]), []).append((int(pause[2]), at - zero, float(pause[3])))
        elif node.startswith("live-"):
            live[node] = max(live.get(node, (0, "")), (int(text.split()[0]), f"{at - zero:.0f} s, {text}"))
    result = [f"{kind}: {len(each)} times, {max(each)[0]} MB at {max(each)[1]:.0f} s, {max(it[2] for it in each):.0f} ms"
              for kind, each in sorted(pauses.items(), key=lambda it: -max(it[1])[0])]
    return [text for _, text in sorted(live.values(), reverse=True)] + result


def main() -> None:
    folder = Path(sys.argv[1])
    folder.mkdir(parents=True, exist_ok=True)
    lines = run(sys.argv[3:], float(sys.argv[2]))
    zero = next((at for at, _, text in lines if text.startswith("  time")), lines[0][0])
    (folder / "timeline").write_text("".join(f"{at - zero:7.2f} {node} {text}\n" for at, node, text in lines))
    (folder / "digest").write_text("\n".join(digest(lines, zero)) + "\n")
    (folder / "heap").write_text("\n".join(heap(lines, zero)) + "\n")


main()
