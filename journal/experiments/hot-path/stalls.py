#!/usr/bin/python3
"""Runs the bench's lag phase from the generator, and shows what went on each time the replica fell behind.

    stalls.py WARM_UP SECONDS [OPTION OF ./tidemark bench]...

The generator's LSN grows evenly, so the consistent LSN tells how far behind the replica is. Each line is of one rise to a peak:
its second, height and length; the nodes' pauses; cores in the kernel and taken by the host; and what the backends were doing.
"""
import collections
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

import psycopg2  # type: ignore[import-untyped]

USUAL_MS, STALL_MS = 25, 70
ACTIVITY = """
    SELECT (tidemark.consistent_lsn() - '0/0')::float8, array(
      SELECT left(regexp_replace(coalesce(nullif(application_name, ''), backend_type), 'tidemark ', ''), 4)
        || ':' || coalesce(wait_event, 'CPU')
      FROM pg_stat_activity
      WHERE pid <> pg_backend_pid() AND coalesce(wait_event_type, '') NOT IN ('Client', 'Activity', 'Timeout'))"""


class Sample(NamedTuple):
    at: float
    lsn: float
    waits: list[str]
    kernel: int
    stolen: int


def take_samples(folder: Path, bench: subprocess.Popen[bytes], warm_up: int, seconds: int) -> list[Sample]:
    samples: list[Sample] = []
    cursor = None
    while bench.poll() is None and (not samples or time.time() < samples[0].at + warm_up + seconds - 1):
        try:
            if cursor is None:
                config = next(folder.glob("tidemark-cluster-*/cluster.toml")).read_text()
                connection = psycopg2.connect(re.findall(r"postgresql://[^\"']+", config)[0])
                connection.autocommit = True
                cursor = connection.cursor()
            cursor.execute(ACTIVITY)
            lsn, waits = cursor.fetchone()
        except (StopIteration, IndexError, psycopg2.Error):
            time.sleep(0.5)
            continue
        if len(samples) == 1 and lsn < samples[0].lsn + 10_000:
            samples.clear()  # The load has not begun.
        ticks = Path("/proc/stat").read_text().split(maxsplit=10)
        samples.append(Sample(time.time(), lsn, waits, int(ticks[3]), int(ticks[8])))
        time.sleep(0.01)
    return [sample for sample in samples if sample.at > samples[0].at + warm_up and sample.lsn < samples[-1].lsn - 10_000]


def describe(part: list[Sample], pauses: list[tuple[float, float]]) -> str:
    first, last = part[0], part[-1]
    seconds = last.at - first.at
    waits = collections.Counter(wait for sample in part for wait in sample.waits)
    return (f"in {seconds * 1000:.0f} gc {sum(ms for at, ms in pauses if first.at <= at <= last.at):.0f}"
            f" sys {(last.kernel - first.kernel) / 100 / seconds:.0f} steal {(last.stolen - first.stolen) / 100 / seconds:.1f} "
            + " ".join(f"{wait}={count / len(part):.1f}" for wait, count in waits.most_common(7) if count > len(part) / 5))


def report(samples: list[Sample], pauses: list[tuple[float, float]]) -> None:
    rate = statistics.median((b.lsn - a.lsn) / (b.at - a.at) for a, b in zip(samples, samples[len(samples) // 2:]))
    ages = [1000 * (sample.at - sample.lsn / rate) for sample in samples]
    usual = statistics.median(ages)
    rises: dict[int, int] = {}
    calm = 0
    for nth, age in enumerate(ages[1:], 1):
        if age < usual + USUAL_MS:
            calm = nth
        elif age > usual + STALL_MS and age >= ages[rises.get(calm, nth)]:
            rises[calm] = nth
    print(len(rises), "rises", describe(samples, pauses))
    for calm, peak in sorted(sorted(rises.items(), key=lambda rise: -ages[rise[1]])[:7]):
        print(f"{samples[calm].at - samples[0].at:.1f} +{ages[peak] - usual:.0f}", describe(samples[calm:peak + 1], pauses))


def main(warm_up: str, seconds: str, *options: str) -> None:
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        folder.chmod(0o755)
        bench = subprocess.Popen(
            [Path(__file__).parent / "../comparison/run.py", "lag", "--phases=lag", "--peers=none", "--catch-up=60",
             "--warm-up", warm_up, "--seconds", seconds, *options],
            env=os.environ | {"TIDEMARK_TMPDIR": name, "JAVA_TOOL_OPTIONS": f"-Xlog:async -Xlog:safepoint:{name}/pauses-%p:tm"})
        try:
            samples = take_samples(folder, bench, int(warm_up), int(seconds))
        finally:
            bench.wait()
        logs = "".join(log.read_text() for log in folder.glob("pauses-*"))
        report(samples, [(int(at) / 1e3, int(ns) / 1e6) for at, ns in re.findall(r"\[(\d+)ms\].*Total: (\d+) ns", logs)])


if __name__ == "__main__":
    main(*sys.argv[1:])
