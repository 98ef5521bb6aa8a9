#!/usr/bin/env python3
"""Times how fast a recorded backlog gets into the queues. Run it as root, at the top of the repository.

    rate.py record           makes a source with a backlog of the bank's transfers, and then one batch
    rate.py time [LABEL]     starts "tidemark run" on that backlog and four cores, without its replica
    rate.py ceiling          times what PostgreSQL's own tools make of the transfers, with their output discarded
    rate.py stop

TIDEMARK names another launcher, CAPTURE_CORES other cores, DECODING another decoder, and SCALE a share of the ten million rows.
The binaries are those that any bench or test has unpacked.
"""
import collections
import glob
import json
import os
import re
import shutil
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

FOLDER = Path(os.environ.get("FOLDER", "/tmp/capture-rate"))
BINARIES = max(glob.glob("/tmp/tidemark-cache-0/18*/bin"))
SOURCE, REPLICA, PAGE = (int(os.environ.get("FIRST_PORT", 12390)) + i for i in range(3))
TIDEMARK = os.environ.get("TIDEMARK", "./tidemark")
DATA = ["--data-dir", f"{FOLDER}/data"]
RUN = [TIDEMARK, "run", *DATA, "--listen", f"127.0.0.1:{PAGE}", "--channels", "40", "--decoding", os.environ.get("DECODING", "physical"),
       "--source", f"postgresql://postgres@127.0.0.1:{SOURCE}/postgres",
       "--replica", f"postgresql://postgres@127.0.0.1:{REPLICA}/postgres"]
SCALE = float(os.environ.get("SCALE", 1))
TELLERS, TRANSFERS, BATCH_ROWS = 8, int(1_250_000 * SCALE), int(4_000_000 * min(SCALE, 1))
ROWS_OF_A_TRANSFER = 4.8
TELLER = """DO $$ BEGIN FOR i IN %d..%d BY %d LOOP
  PERFORM transfer(i, 1 + (99999 * random() ^ 3)::int, 100001 + (99999 * random() ^ 2)::int, 1 + (random() * 1e5)::int,
                   CASE WHEN random() < 0.8 THEN 1 + (random() * 1e4)::int ELSE 0 END);
  COMMIT;
END LOOP; END $$"""


def tool(name: str, *arguments: str) -> None:
    subprocess.run(["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups", f"{BINARIES}/{name}", *arguments],
                   check=True, stdout=subprocess.DEVNULL, cwd="/")


def psql(*arguments: str) -> list[str]:
    return ["psql", "-qAt", "-h", "127.0.0.1", "-p", str(SOURCE), "-U", "postgres", *arguments]


def number(lsn: str) -> int:
    high, low = lsn.split("/")
    return int(high, 16) << 32 | int(low, 16)


def mark() -> int:
    return number(subprocess.check_output(psql("-c", "SELECT pg_logical_emit_message(true, '', '')"), text=True))


def start_servers() -> None:
    FOLDER.mkdir()
    shutil.chown(FOLDER, "nobody")
    for port in SOURCE, REPLICA:
        tool("initdb", "-D", f"{FOLDER}/{port}", "-U", "postgres", "-A", "trust", "-E", "UTF8", "--no-locale", "-N")
        tool("pg_ctl", "start", "-D", f"{FOLDER}/{port}", "-l", f"{FOLDER}/{port}.log", "-o",
             f"-p {port} -k '' -c wal_level=logical -c shared_buffers=1GB -c max_wal_size=20GB -c checkpoint_timeout=1d")
    shutil.chown(FOLDER, "root")


def record() -> None:
    start_servers()
    subprocess.run(psql("-f", "lab/src/main/resources/tidemark/lab/bank/schema.sql",
                        "-c", "INSERT INTO accounts (id) SELECT generate_series(1, 200000)",
                        "-c", "CREATE TABLE statements (id int8 PRIMARY KEY, amount int8, batch int, closed_at timestamptz)"), check=True)
    with open(FOLDER / "run.log", "w") as log, subprocess.Popen(RUN, stderr=log, stdout=log) as node:
        while "physical decoder takes over" not in (FOLDER / "run.log").read_text() and node.poll() is None:
            time.sleep(0.2)
        for command in "wait", "pause":
            subprocess.run([TIDEMARK, command, *DATA], stdout=log)
        node.terminate()
    tool("pg_ctl", "stop", "-D", f"{FOLDER}/{REPLICA}")
    shutil.copytree(FOLDER / "data", FOLDER / "recorded")
    marks = [mark()]
    for teller in [subprocess.Popen(psql("-c", "SET synchronous_commit = off", "-c", TELLER % (first + 1, TRANSFERS, TELLERS)))
                   for first in range(TELLERS)]:
        teller.wait()
    marks.append(mark())
    subprocess.run(psql("-c", f"INSERT INTO statements SELECT i, i % 1000, 1, now() FROM generate_series(1, {BATCH_ROWS}) i"), check=True)
    (FOLDER / "marks").write_text(json.dumps([*marks, mark()]))


def cpu_ticks(pid: int) -> collections.Counter[str]:
    """By the name of the thread, without its number."""
    ticks: collections.Counter[str] = collections.Counter()
    for thread in glob.glob(f"/proc/{pid}/task/*/stat"):
        try:
            name, _, fields = Path(thread).read_text().partition("(")[2].rpartition(") ")
        except OSError:
            continue
        ticks[re.sub(r"[-#\d]+$", "", name)[:8]] += sum(map(int, fields.split()[11:13]))
    return ticks


def watermark() -> int:
    try:
        status = json.load(urllib.request.urlopen(f"http://127.0.0.1:{PAGE}/status"))
        return min(number(channel["watermark_lsn"]) for channel in status["channels"])
    except (OSError, ValueError, KeyError, AttributeError):
        return 0


def measure(label: str) -> None:
    first, second, third = json.loads((FOLDER / "marks").read_text())
    shutil.rmtree(FOLDER / "data")
    shutil.copytree(FOLDER / "recorded", FOLDER / "data")
    began = time.monotonic()
    points = []
    pinned = ["taskset", "-c", os.environ.get("CAPTURE_CORES", "4-7"), *RUN]
    with open(FOLDER / "run.log", "w") as log, subprocess.Popen(pinned, stderr=log, stdout=log) as node:
        for lsn in first + 100_000, (first + second) // 2, second - 1000, third - 1000:
            while (reached := watermark()) < lsn and time.monotonic() - began < 40:
                time.sleep(0.1)
            if reached >= lsn:
                points.append((time.monotonic() - began, cpu_ticks(node.pid), reached))
        node.kill()
    bank = TRANSFERS * ROWS_OF_A_TRANSFER / (second - first)
    parts = {"bank, first half": bank, "second half": bank, "batch": BATCH_ROWS / (third - second)}
    for (name, rows_per_byte), (begin, before, low), (end, after, high) in zip(parts.items(), points, points[1:]):
        millions = rows_per_byte * (high - low) / 1e6
        used = after - before
        print(f"{label} {name} from {begin:.1f}s {millions / (end - begin):.2f}M/s ns {10 * sum(used.values()) / millions:.0f}:",
              *(f"{thread}={10 * ticks / millions:.0f}" for thread, ticks in used.most_common(8)))


def ceiling() -> None:
    first, last, _ = json.loads((FOLDER / "marks").read_text())
    rows = min(TRANSFERS * ROWS_OF_A_TRANSFER, 2e6)
    end = first + int((last - first) * rows / TRANSFERS / ROWS_OF_A_TRANSFER)
    second = f"{end >> 32:X}/{end & 0xFFFFFFFF:X}"

    def value(query: str) -> str:
        return subprocess.check_output(psql("-c", query), text=True).strip()

    slot = value("SELECT slot_name FROM pg_replication_slots WHERE NOT temporary")
    options = {"proto_version": "2", "streaming": "on", "messages": "true",
               "publication_names": value("SELECT string_agg(pubname, ',') FROM pg_publication")}
    receive = ["pg_recvlogical", "-h", "127.0.0.1", "-p", str(SOURCE), "-U", "postgres", "-d", "postgres", "-S", "copy", "--start",
               "-f", "/dev/null", "-F", "0", "-n", "-E", second, *(f"--option={name}={setting}" for name, setting in options.items())]
    in_sql = ", ".join(f"'{name}', '{setting}'" for name, setting in options.items())
    for name, command in {
        "pg_recvlogical": receive,
        "only skipping": [*receive, "-I", second],
        "one call in SQL": psql("-c", f"SELECT count(*) FROM pg_logical_slot_peek_binary_changes('copy', '{second}', NULL, {in_sql})"),
        "advancing": psql("-c", f"SELECT pg_replication_slot_advance('copy', '{second}')"),
    }.items():
        value(f"SELECT pg_copy_logical_replication_slot('{slot}', 'copy')")
        began = time.monotonic()
        subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
        print(f"{name} {rows / (time.monotonic() - began) / 1000:.0f}k/s", end="; ", flush=True)
        time.sleep(0.5)
        value("SELECT pg_drop_replication_slot('copy')")
    print()


def stop() -> None:
    tool("pg_ctl", "stop", "-m", "immediate", "-D", f"{FOLDER}/{SOURCE}")
    shutil.rmtree(FOLDER)


if __name__ == "__main__":
    if sys.argv[1] == "time":
        measure(" ".join(sys.argv[2:]))
    else:
        {"record": record, "ceiling": ceiling, "stop": stop}[sys.argv[1]]()
