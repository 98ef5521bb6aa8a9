#!/usr/bin/env python3
"""Promotes the replica of a running bench of the workload core, and prints how long writes were stopped.

    under_load.py planned|lost [OPTION OF ./tidemark bench]...

"lost" kills the source first. The bench is frozen when the source stops, so that it does not remove the servers.
AFTER is the seconds of load before the promotion. With --batch they count from when the batch has written all its own rows,
and it is then kept from committing.
"""
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path


def descendants(root: int) -> dict[int, str]:
    rows = subprocess.run(["ps", "-eo", "pid=,ppid=,args=", "-ww"], capture_output=True, text=True).stdout
    processes = [row.split(None, 2) for row in rows.splitlines()]
    found = {root: ""}
    for _ in range(4):
        found.update({int(pid): args for pid, parent, args in processes if int(parent) in found})
    return found


def query(uri: str, sql: str) -> str:
    return subprocess.run(["psql", "-XAtc", sql, uri], capture_output=True, text=True).stdout.strip()


def await_load(bench: subprocess.Popen[bytes]) -> tuple[str, str]:
    """The replicator's data directory and its source, once the tellers are at work."""
    while bench.poll() is None:
        time.sleep(0.5)
        run = re.search(r"Tidemark run --config=(\S+) (--data-dir=\S+)", "\n".join(descendants(bench.pid).values()))
        source = run and re.search(r'source *= *"(.*)"', Path(run[1]).read_text())
        if run and source and query(source[1], "SELECT 1 FROM pg_stat_activity WHERE query ~* '^call .*book'"):
            return run[2], source[1]
    sys.exit("the bench has ended")


def hold_the_batch(source: str) -> subprocess.Popen[str]:
    """Takes the key that the batch inserts last, and returns when the batch waits for it."""
    holder = subprocess.Popen(["psql", "-Xq", source], stdin=subprocess.PIPE, text=True)
    print("BEGIN; INSERT INTO operations VALUES (-1, 0);", file=holder.stdin, flush=True)
    while not query(source, "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'transactionid' AND query ~ '^INSERT INTO operations'"):
        time.sleep(0.5)
    return holder


def promote(bench: subprocess.Popen[bytes], options: list[str]) -> None:
    started = stopped = opened = time.monotonic()
    command = subprocess.Popen(["./tidemark", "promote", "--yes", *options], text=True,
                               stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    previous = ""
    for line in command.stdout or []:
        now = time.monotonic()
        if line.startswith("closing the source"):
            stopped = now
            bench.send_signal(signal.SIGSTOP)
        if "takes writes, from" in line or previous.startswith("building unique"):
            opened = now
        previous = previous if line.startswith(" ") else line
        if not line.startswith((" ", "The ", "If ", "Write")):
            print(f"{now - started:.2f} {line.rstrip()[:160 if line[:2].isupper() or line[:3] == 'Sec' else 40]}",
                  flush=True)
    print(f"exit {command.wait()}, whole {time.monotonic() - started:.1f} s, without writes {opened - stopped:.2f} s")


def main(kind: str, options: list[str]) -> None:
    bench = subprocess.Popen(["./tidemark", "bench", "--source=postgres", "--workload=core", "--peers=none",
                              "--cluster=run", "--phases=lag", "--warm-up=2", "--seconds=300", *options],
                             stdout=subprocess.DEVNULL)
    try:
        data_dir, source = await_load(bench)
        holders = [hold_the_batch(source) for option in options if option.startswith("--batch")]
        time.sleep(float(os.environ.get("AFTER", "10")))
        if kind == "lost":
            folder = query(source, "SHOW data_directory")
            bench.send_signal(signal.SIGSTOP)
            os.kill(int(Path(folder, "postmaster.pid").read_text().split()[0]), signal.SIGQUIT)
        promote(bench, [data_dir, "--source-lost" if kind == "lost" else "--accept=without:publication bank_truth"])
        for holder in holders:
            holder.communicate()
    finally:
        bench.terminate()
        bench.send_signal(signal.SIGCONT)
        bench.wait()


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2:])
