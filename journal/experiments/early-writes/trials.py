#!/usr/bin/env python3
"""Plays large transactions against "tidemark run", beside 200 small ones a second.

    TIDEMARK=launcher PGBIN=dir WORK=dir PORT=n trials.py ROWS ROWS_PER_SECOND TRIAL...

A trial is insert, update, abort (an update that is rolled back) or savepoint (the same, but the transaction goes on). Each works on
all ROWS, so insert comes first. With "+read", readers are timed before it and just before its end. With "+kill", Tidemark is killed
and started again in its middle.
"""
import os
import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

PORT = int(os.environ["PORT"])
SOURCE, REPLICA = PORT, PORT + 1
STEP = 10_000
AS = ["setpriv", "--reuid=postgres", "--regid=postgres", "--init-groups"] if os.getuid() == 0 else []
TRACES = "SELECT FROM tidemark_data.stage UNION ALL SELECT FROM tidemark_data.tag_range LIMIT 1"
WRITTEN = """SELECT coalesce(sum(changes), 0) FROM (SELECT max(changes) AS changes FROM tidemark_data.tag_range
  JOIN tidemark_data.slice ON tag BETWEEN first_tag AND last_tag WHERE state = 'OPEN' AND stream > 0 GROUP BY channel, stream) s"""
children: list[subprocess.Popen[str]] = []
lags: list[tuple[float, float]] = []


def client(port: int, program: str = "psql") -> list[str]:
    return [program, *(["-XAtq"] if program == "psql" else ["-n"]), "-h", "127.0.0.1", "-p", str(port), "-U", "postgres", "postgres"]


def sql(port: int, query: str) -> str:
    return subprocess.run([*client(port), "-c", query], capture_output=True, text=True).stdout.strip()


class Session:
    def __init__(self, port: int) -> None:
        self.psql = subprocess.Popen(client(port), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
        children.append(self.psql)

    def ask(self, statements: str) -> str:
        """The last statement has to give one row."""
        assert self.psql.stdin and self.psql.stdout
        self.psql.stdin.write(statements + ";\n")
        return str(self.psql.stdout.readline()).strip()


def keep_beating() -> None:
    source = Session(SOURCE)
    while source.ask(f"UPDATE beats SET at = {time.time()} WHERE id = {time.time_ns() // 1000 % 64}; SELECT 1"):
        time.sleep(0.004)


def keep_watching() -> None:
    replica = Session(REPLICA)
    while newest := replica.ask("SELECT max(at) FROM beats"):
        lags.append((time.time(), time.time() - float(newest)))
        time.sleep(0.02)


def lag(begin: float, end: float, share: float = 1) -> str:
    found = sorted(seconds for at, seconds in lags if begin <= at <= end)
    return f"{found[int(share * (len(found) - 1))]:.2f}"


def readers(port: int, rows: int) -> str:
    """The best of several times in ms, which a busy machine disturbs least: a look-up, a range of 10,000 rows, and a sum."""
    times = []
    for script, count in ((f"\\set k random(1, {rows})\nSELECT * FROM big WHERE id = :k", 2000),
                          (f"\\set k random(1, {rows})\nSELECT sum(amount) FROM big WHERE id BETWEEN :k AND :k::int8 + 10000", 10),
                          ("SET max_parallel_workers_per_gather = 0;\nSET jit = off;\nSELECT sum(amount) FROM big", 1)):
        Path("read.sql").write_text(script + ";\n")
        runs = [subprocess.run([*client(port, "pgbench"), "-M", "prepared" if count > 1 else "simple", "-f", "read.sql", "-t", str(count)],
                               stdout=subprocess.PIPE, text=True).stdout for _ in range(3)]
        times.append(min(float(re.findall(r"latency average = ([\d.]+)", run)[0]) for run in runs))
    return "/".join(f"{ms:g}" for ms in times)


def start_tidemark() -> subprocess.Popen[str]:
    with open("run.log", "a") as log:
        children.append(subprocess.Popen([os.environ["TIDEMARK"], "run"], stdout=log, stderr=log, text=True))
    return children[-1]


def await_present() -> None:
    now = time.time()
    while lags[-1][0] - lags[-1][1] < now:
        time.sleep(0.02)


def play(trial: str, rows: int, rate: int, tidemark: subprocess.Popen[str]) -> subprocess.Popen[str]:
    kind, *extras = trial.split("+")
    report = [f"readers before {readers(REPLICA, rows)}, source {readers(SOURCE, rows)}"] if "read" in extras else []
    wal = [sql(port, "SELECT pg_current_wal_lsn()") for port in (SOURCE, REPLICA)]
    batch = Session(SOURCE)
    batch.ask("BEGIN; SAVEPOINT early; SELECT 1" if kind == "savepoint" else "BEGIN; SELECT 1")
    began = time.time()
    killed = 0.0
    for first in range(0, rows, STEP):
        time.sleep(max(0.0, began + first / rate - time.time()))
        if "kill" in extras and not killed and first >= rows / 2:
            tidemark.kill()
            tidemark.wait()
            killed, tidemark = time.time(), start_tidemark()
        batch.ask((f"INSERT INTO big SELECT id, id % 1000, 0, now() FROM generate_series({first + 1}, {first + STEP}) id" if kind == "insert"
                   else f"UPDATE big SET amount = amount + 1, closed_at = now() WHERE id > {first} AND id <= {first + STEP}") + "; SELECT 1")
    report.append(f"open {time.time() - began:.0f} s, p99 {lag(began, time.time(), 0.99)} worst {lag(began, time.time())},"
                  f" written {int(sql(REPLICA, WRITTEN)) / rows:.2f}")
    if killed:
        again = [at - killed for at, seconds in lags if at > killed + 1 and seconds < 0.5]
        report.append(f"following again after {again[0]:.1f}" if again else "not following again")
    if "read" in extras:
        report.append(f"readers {readers(REPLICA, rows)}, source {readers(SOURCE, rows)}")
    ended = time.time()
    batch.ask({"abort": "ROLLBACK", "savepoint": "ROLLBACK TO early; COMMIT"}.get(kind, "COMMIT") + "; SELECT 1")
    await_present()
    report.append(f"its end is visible after {time.time() - ended:.2f}")
    while sql(REPLICA, f"SELECT EXISTS ({TRACES})") != "f":
        time.sleep(0.5)
    report.append(f"no trace after {time.time() - ended:.0f}, worst lag until then {lag(ended, time.time())}")
    report.append("WAL for a row " + "/".join(sql(port, f"SELECT round((pg_current_wal_lsn() - '{lsn}') / {rows})")
                                              for port, lsn in zip((SOURCE, REPLICA), wal)))
    peak = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{tidemark.pid}/status").read_text())[0]
    total = "SELECT count(*), sum(amount) FROM big"
    print(trial, rows, *report, f"peak {int(peak) >> 10} MB", "same" if sql(SOURCE, total) == sql(REPLICA, total) else "DIFFERENT",
          sep="; ", flush=True)
    return tidemark


def main(rows: int, rate: int, trials: list[str]) -> None:
    folder = tempfile.mkdtemp(dir=os.environ["WORK"])
    os.chmod(folder, 0o777)
    os.chdir(folder)
    os.environ["TIDEMARK_CONFIG"] = f"{folder}/tidemark.toml"
    pg_ctl = [*AS, os.environ["PGBIN"] + "/pg_ctl", "-s", "-w", "-D"]
    try:
        for port in (SOURCE, REPLICA):
            subprocess.run([*pg_ctl, str(port), "init", "-o", "-N -A trust -U postgres -E UTF8 --locale=C"], check=True)
            subprocess.run([*pg_ctl, str(port), "start", "-l", f"{port}.log", "-o",
                            f"-p {port} -h 127.0.0.1 -k '' -c wal_level=logical -c shared_buffers=2GB -c max_wal_size=4GB"
                            " -c log_min_duration_statement=500 -c log_parameter_max_length=0"], check=True)
        Path("tidemark.toml").write_text("".join(f'{name} = "postgresql://postgres@127.0.0.1:{port}/postgres"\n'
                                                 for name, port in (("source", SOURCE), ("replica", REPLICA))))
        sql(SOURCE, "CREATE TABLE big (id bigint PRIMARY KEY, amount bigint, batch int, closed_at timestamptz);"
                    "CREATE TABLE beats (id int PRIMARY KEY, at float8); INSERT INTO beats SELECT generate_series(0, 63), 0")
        tidemark = start_tidemark()
        while not sql(REPLICA, "SELECT count(*) FROM beats"):
            time.sleep(0.5)
        for work in (keep_beating, keep_watching):
            threading.Thread(target=work, daemon=True).start()
        time.sleep(5)
        for trial in trials:
            tidemark = play(trial, rows, rate, tidemark)
    finally:
        threading.excepthook = lambda unused: None
        for child in children:
            child.kill()
        for port in (SOURCE, REPLICA):
            subprocess.run([*pg_ctl, str(port), "stop", "-m", "immediate"], check=False)
        for log in Path(folder).glob("*.log"):
            shutil.copy(log, f"{os.environ['WORK']}/{PORT}.{log.name}")
        shutil.rmtree(folder)


if __name__ == "__main__":
    main(int(sys.argv[1]), int(sys.argv[2]), sys.argv[3:])
