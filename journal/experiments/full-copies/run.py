#!/usr/bin/python3
"""Four full copies against one: look-ups, readers that change sites, and HAProxy.

As root: run.py PGBIN HAPROXY FIRST_PORT SERVER_CORES OTHER_CORES, where SERVER_CORES are four, as in 0,2,4,6.
PGBIN has to be of PostgreSQL 16 or later, for load_balance_hosts.
"""
import os
import pathlib
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from typing import Any, Callable

import psycopg2

PGBIN, HAPROXY, PORT, CORES, OTHERS = sys.argv[1], sys.argv[2], int(sys.argv[3]), sys.argv[4].split(","), sys.argv[5]
ROOT = pathlib.Path(__file__).resolve().parents[3]
WORK = pathlib.Path(tempfile.mkdtemp(prefix="full-copies-"))
SITES = {1: "replica", 2: "east", 3: "west", 4: "north"}
BALANCER, CHECKS, PAGE = 5, 6, 7
children: list[subprocess.Popen[bytes]] = []


def uri(*servers: int) -> str:
    return "postgresql://postgres@" + ",".join(f"127.0.0.1:{PORT + n}" for n in servers) + "/postgres"


def run(*command: str, cores: str = OTHERS, user: str | None = None) -> str:
    return subprocess.check_output(["taskset", "-c", cores, *command], user=user, cwd="/", text=True)


def start(*command: str) -> subprocess.Popen[bytes]:
    children.append(subprocess.Popen(["taskset", "-c", OTHERS, *command], stdout=open(WORK / "log", "a"), stderr=subprocess.STDOUT))
    return children[-1]


def tidemark(*arguments: str) -> list[str]:
    return [str(ROOT / "tidemark"), *arguments, f"--config={WORK}/tidemark.toml"]


def connect(server: int) -> Any:
    connection = psycopg2.connect(uri(server))
    connection.autocommit = True
    return connection.cursor()


def value(cursor: Any, sql: str) -> Any:
    cursor.execute(sql)
    return cursor.fetchone()[0]


def timed(what: str, work: Callable[[], object]) -> None:
    began = time.monotonic()
    while not work():
        assert time.monotonic() - began < 120, what
        time.sleep(0.1)
    print(f"{what}: {time.monotonic() - began:.1f} s", flush=True)


def set_up() -> None:
    shutil.chown(WORK, "postgres")
    for n in range(5):
        run(f"{PGBIN}/initdb", "-D", f"{WORK}/{n}", "-A", "trust", "-E", "UTF8", "--locale=C", "--no-sync", user="postgres")
        run(f"{PGBIN}/pg_ctl", "-D", f"{WORK}/{n}", "-l", f"{WORK}/{n}/log", "start", "-o",
            f"-p {PORT + n} -h 127.0.0.1 -k '' -c wal_level=logical -c shared_buffers=512MB", user="postgres", cores=",".join(CORES) if n else OTHERS)
    connect(0).execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int8, holder text);"
                       "INSERT INTO accounts SELECT g, 0, md5(g::text) FROM generate_series(1, 1000000) g")
    first = f'source = "{uri(0)}"\nreplica = "{uri(1)}"\nlisten = "127.0.0.1:{PORT + PAGE}"\n'
    (WORK / "tidemark.toml").write_text(first)
    start(*tidemark("run"))
    timed("the first sync", lambda: run(*tidemark("wait")))
    (WORK / "tidemark.toml").write_text(first + "".join(f'sites.{SITES[n]}.replica = "{uri(n)}"\n' for n in (2, 3, 4)))
    timed("reload", lambda: run(*tidemark("reload")))
    timed("three more sites are open", lambda: [run(*tidemark("wait", "--site", SITES[n])) for n in (2, 3, 4)])
    (WORK / "write.sql").write_text("\\set a random(1, 400000)\nUPDATE accounts SET balance = balance + 1 WHERE id IN (SELECT :a + g * 9973 FROM generate_series(1, 60) g);")
    (WORK / "read.sql").write_text("\\set id 1 + abs(hash(random_zipfian(1, 1000000, 1.1))) % 1000000\nSELECT id FROM accounts WHERE id = :id \\gset\n")
    start(f"{PGBIN}/pgbench", "-n", "-R10", "-T600", f"-f{WORK}/write.sql", uri(0))


def look_ups() -> None:
    for n in SITES:
        postmaster = (WORK / str(n) / "postmaster.pid").read_text().split()[0]
        for pid in [postmaster, *run("pgrep", "-P", postmaster).split()]:
            subprocess.call(["taskset", "-pc", CORES[n - 1], pid], stdout=subprocess.DEVNULL)
    for mode in ("simple", "prepared"):
        rates: dict[int, list[float]] = {1: [], 4: []}
        for count in (1, 4) * 3:
            said = run(f"{PGBIN}/pgbench", "-n", f"-M{mode}", f"-c{8 * count}", "-j4", "-T5", f"-f{WORK}/read.sql",
                       uri(*range(1, count + 1)) + "?load_balance_hosts=random")
            rates[count].append(round(float(re.findall(r"tps = ([\d.]+)", said)[0])))
        print(mode, rates, f"ratio {statistics.median(rates[4]) / statistics.median(rates[1]):.2f}", flush=True)


def changing_sites() -> None:
    cursors = [connect(n) for n in SITES]
    for carried in (False, True):
        reads, backward, seen, end = 0, 0, 0, time.monotonic() + 10
        while time.monotonic() < end:
            cursor = cursors[reads % len(cursors)]
            if carried:
                cursor.execute("CALL tidemark.wait_for_lsn(%s)", [f"{seen >> 32:X}/{seen & 0xFFFFFFFF:X}"])
            lsn = int(value(cursor, "SELECT tidemark.consistent_lsn() - '0/0', balance FROM accounts WHERE id = 7"))
            reads, backward, seen = reads + 1, backward + (lsn < seen), max(seen, lsn)
        print(f"LSN carried: {carried}; {backward} of {reads} reads went back", flush=True)


def balanced() -> set[int]:
    try:
        cursors = [connect(BALANCER) for _ in range(6)]
        return {value(each, "SELECT inet_server_port()") - PORT for each in cursors}
    except psycopg2.OperationalError:
        return set()


def haproxy() -> None:
    text = (ROOT / "deploy/haproxy.cfg").read_text()
    for address, n in {"db2:5432": 1, "db3:5432": 2, "db4:5432": 3, "127.0.0.1:6432": BALANCER, "127.0.0.1:6433": CHECKS, "node1:8080": PAGE}.items():
        text = text.replace(address, f"127.0.0.1:{PORT + n}")
    (WORK / "haproxy.cfg").write_text(text.replace("port 6433", f"port {PORT + CHECKS}"))
    start(HAPROXY, "-db", "-f", f"{WORK}/haproxy.cfg")
    timed("HAProxy uses three sites", lambda: balanced() == {1, 2, 3})
    lock = connect(2)
    lock.execute("BEGIN READ WRITE; LOCK tidemark_data.channel IN SHARE MODE")
    timed("a stalled site is left out", lambda: balanced() == {1, 3})
    lock.execute("COMMIT")
    timed("it is back", lambda: balanced() == {1, 2, 3})
    timed("retire", lambda: run(*tidemark("retire", "replica", "--yes")))
    timed("the retired site is left out", lambda: balanced() == {2, 3})
    children[0].kill()
    time.sleep(6)
    print("without Tidemark, HAProxy uses", [SITES[n] for n in balanced()])


try:
    set_up()
    look_ups()
    changing_sites()
    if os.path.exists(HAPROXY):
        haproxy()
except BaseException:
    print((WORK / "log").read_text()[-3000:])
    raise
finally:
    for child in children:
        child.kill()
    for data in WORK.glob("?/postmaster.pid"):
        run(f"{PGBIN}/pg_ctl", "-D", str(data.parent), "-m", "immediate", "stop", user="postgres")
    shutil.rmtree(WORK)
