"""The system calls from the receipt of WAL to its confirmation, in a keeper's node or a pg_receivewal.

    python3 trace.py PID

Run as root, with perf, on x86-64. It records two seconds, and prints medians and means in microseconds.
"""
import re
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

SECONDS = 2
RECEIVES, WRITES, SYNCS, SEND = {0, 45}, {1, 18}, {74, 75}, 44
EVENT = re.compile(r"(\d+) +([\d.]+): +raw_syscalls:sys_(enter|exit): NR (\d+)(?: = (-?\d+))?")


def record(pid: str) -> str:
    threads = [task.name for task in Path(f"/proc/{pid}/task").iterdir()
               if re.search(r"^(pg_receivewal|keeper-[01]|keeper: syncing)$", (task / "comm").read_text().strip())]
    with tempfile.NamedTemporaryFile() as data:
        subprocess.run(["perf", "record", "-q", "-o", data.name, "-e", "raw_syscalls:*", "-t", ",".join(threads), "sleep", str(SECONDS)], check=True)
        return subprocess.check_output(["perf", "script", "-i", data.name, "-F", "tid,time,event,trace"], text=True, stderr=subprocess.DEVNULL)


def main() -> None:
    took: dict[str, list[float]] = defaultdict(list)
    entered: dict[str, float] = {}
    first_receipt = synced = sent = writing = written = 0.0
    for thread, time, kind, number, result in EVENT.findall(record(sys.argv[1])):
        now, call = float(time) * 1e6, int(number)
        if kind == "enter":
            entered[thread] = now
        elif thread not in entered:
            continue
        elif call in RECEIVES and int(result) > 0:
            first_receipt = first_receipt or now
        elif call in SYNCS:
            took["sync"].append(now - entered[thread])
            took["write"].append(writing)
            took["bytes"].append(written)
            synced, writing, written = now, 0, 0
        elif synced and call in (1, SEND) and int(result) < 100:
            took["send"].append(now - synced)
            synced, sent = 0, now
        elif call in WRITES and int(result) >= 100:
            if first_receipt and sent:
                took["until the write"].append(entered[thread] - max(first_receipt, sent))
            writing += now - entered[thread]
            written += int(result)
            first_receipt = 0
    print(f"{len(took['sync']) / SECONDS:.0f} syncs/s; " + ", ".join(
        f"{what} {statistics.median(took[what]):.0f}/{statistics.mean(took[what]):.0f}" for what in ("until the write", "write", "sync", "send", "bytes")))


main()
