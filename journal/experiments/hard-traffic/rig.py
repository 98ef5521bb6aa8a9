"""A source with a standby and Tidemark as its followers, and the probes that time them."""
import argparse
import asyncio
import bisect
import collections
import contextlib
import multiprocessing
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

import psycopg2

PG_BIN = Path(os.environ.get("PG_BIN", "/usr/lib/postgresql/18/bin"))
SERVER_USER: dict[str, Any] = {"user": "postgres", "group": "postgres"} if os.geteuid() == 0 else {}
SETTINGS = """
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
wal_level = logical
max_connections = 150
max_locks_per_transaction = 512
shared_buffers = 1GB
maintenance_work_mem = 256MB
max_wal_size = 2GB
hot_standby_feedback = on
wal_retrieve_retry_interval = 100ms
shared_preload_libraries = pg_stat_statements
jit = off
"""
SETTINGS += os.environ.get("SERVER_SETTINGS", "") + "\n"
LEDGER = """
CREATE TABLE beats (n int PRIMARY KEY);
CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL, owner text);
CREATE TABLE postings (id bigserial PRIMARY KEY, account int NOT NULL, amount int NOT NULL, at timestamptz DEFAULT now());
CREATE INDEX ON postings (account);
INSERT INTO accounts SELECT i, 0, md5(i::text) FROM generate_series(1, 100000) i;
"""
TRANSFER = r"""
\set a random_zipfian(1, 50000, 1.05)
\set b 50000 + random_zipfian(1, 50000, 1.05)
WITH a AS (UPDATE accounts SET balance = balance - 7 WHERE id = :a), b AS (UPDATE accounts SET balance = balance + 7 WHERE id = :b)
INSERT INTO postings (account, amount) VALUES (:a, -7), (:b, 7);
"""
OPTIONS = argparse.Namespace()
now = time.monotonic
BEGAN = now()


class Result(NamedTuple):
    ok: bool
    text: str


def say(text: str) -> None:
    print(f"[{now() - BEGAN:6.1f}] {text}", flush=True)


def scaled(n: float) -> int:
    return max(1, round(n * OPTIONS.scale))


def free_port() -> int:
    low, high = map(int, os.environ.get("TIDEMARK_PORTS", "20000-31999").split("-"))
    for port in random.sample(range(low, high + 1), high - low + 1):
        with socket.socket() as probe, contextlib.suppress(OSError):
            probe.bind(("127.0.0.1", port))
            return port
    raise RuntimeError("no free port")


def ask(connection: Any, sql: str) -> Any:
    with connection.cursor() as cursor:
        cursor.execute(sql)
        return cursor.fetchall() if cursor.description else None


def seconds_until(condition: Callable[[], object], limit: float) -> float | None:
    """The seconds that it took, or None."""
    start = now()
    while now() - start < limit:
        with contextlib.suppress(psycopg2.Error):
            if condition():
                return now() - start
        time.sleep(0.05)
    return None


def in_parallel(*jobs: Callable[..., Any]) -> list[Any]:
    with ThreadPoolExecutor(len(jobs)) as pool:
        return [future.result() for future in [pool.submit(job) for job in jobs]]


def cpu_seconds(pid: int | str) -> float:
    """Of a process and its children, living or ended."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    except OSError:
        return 0
    return sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK") + sum(map(cpu_seconds, children))


def delay_proxy(port: int, target: int, one_way: float) -> None:
    async def pipe(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(256)

        async def send() -> None:
            with contextlib.suppress(OSError):
                while (item := await queue.get())[1]:
                    await asyncio.sleep(item[0] - now())
                    writer.write(item[1])
                    await writer.drain()
            writer.close()

        sender = asyncio.create_task(send())
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 20):
                await queue.put((now() + one_way, data))
        await queue.put((0, b""))
        await sender

    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError):
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", target, limit=1 << 20)
            await asyncio.gather(pipe(reader, far_writer), pipe(far_reader, writer))
        writer.close()

    async def main() -> None:
        await (await asyncio.start_server(serve, "127.0.0.1", port, limit=1 << 20)).serve_forever()

    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    asyncio.run(main())


def uri(port: int, user: str = "postgres", database: str = "postgres", host: str = "127.0.0.1") -> str:
    return f"postgresql://{user}@{host}:{port}/{database}"


class Postgres:
    def __init__(self, folder: Path, settings: str = "", standby_of: int | None = None) -> None:
        self.folder, self.port = folder, free_port()
        if standby_of:
            self.tool("pg_basebackup", "-d", uri(standby_of), "-D", folder, "-R", "-c", "fast", "-C", "-S", "standby")
        else:
            self.tool("initdb", "-D", folder, "-U", "postgres", "-A", "trust", "-E", "UTF8", "--locale=C", "--no-sync")
        with open(folder / "postgresql.conf", "a") as conf:
            conf.write(f"{SETTINGS}{settings}\nport = {self.port}\n")
        self.start()

    def tool(self, name: str, *args: object, check: bool = True) -> None:
        subprocess.run([PG_BIN / name, *map(str, args)], cwd="/", check=check, stdout=subprocess.DEVNULL,
                       stderr=None if check else subprocess.DEVNULL, **SERVER_USER)

    def start(self) -> None:
        self.tool("pg_ctl", "-D", self.folder, "-l", f"{self.folder}.log", "-w", "-t", 300, "start")
        self.pid = int((self.folder / "postmaster.pid").read_text().split()[0])

    def stop(self, mode: str = "immediate") -> None:
        self.tool("pg_ctl", "-D", self.folder, "-m", mode, "-t", 300, "stop", check=False)

    def restart_with(self, settings: str) -> None:
        self.stop("fast")
        with open(self.folder / "postgresql.conf", "a") as conf:
            conf.write(settings + "\n")
        self.start()

    def remove(self) -> None:
        self.stop()
        shutil.rmtree(self.folder, ignore_errors=True)

    def connect(self, user: str = "postgres", database: str = "postgres") -> Any:
        connection = psycopg2.connect(uri(self.port, user, database), application_name="case")
        connection.autocommit = True
        return connection

    def sql(self, *statements: str, user: str = "postgres", database: str = "postgres") -> Any:
        with contextlib.closing(self.connect(user, database)) as connection:
            return [ask(connection, statement) for statement in statements][-1]

    def value(self, sql: str) -> Any:
        return self.sql(sql)[0][0]


class Repeat(threading.Thread):
    """Calls step(connection) over and over. After an error it connects again."""

    def __init__(self, server: Postgres, step: Callable[..., object], pause: float, user: str = "postgres") -> None:
        super().__init__(daemon=True)
        self.server, self.step, self.pause, self.user, self.done = server, step, pause, user, threading.Event()
        self.start()

    def run(self) -> None:
        while not self.done.wait(self.pause):
            with contextlib.suppress(psycopg2.Error), contextlib.closing(self.server.connect(self.user)) as connection:
                while not self.done.wait(self.pause):
                    self.step(connection)

    def end(self) -> None:
        self.done.set()
        self.join(5)


class Probe:
    """Commits a numbered row 20 times a second. Lag runs from that commit until a reader of the follower gets the row."""

    def __init__(self, rig: "Rig", followers: dict[str, Postgres]) -> None:
        self.committed: list[float] = []
        self.first = rig.source.value("SELECT coalesce(max(n), 0) + 1 FROM beats")
        self.seen: dict[str, list[float]] = {name: [] for name in followers}
        self.writer = Repeat(rig.source, self.write, 0.05, "bank")
        self.readers = [Repeat(server, lambda c, name=name: self.read(c, name), 0.01) for name, server in followers.items()]

    def write(self, connection: Any) -> None:
        ask(connection, f"INSERT INTO beats VALUES ({self.first + len(self.committed)})")
        self.committed.append(now())

    def read(self, connection: Any, name: str) -> None:
        rows = ask(connection, f"SELECT n FROM beats WHERE n >= {self.first + len(self.seen[name])}")
        self.seen[name] += [now()] * len(rows)

    def behind(self, name: str) -> float:
        seen = len(self.seen[name])
        return now() - self.committed[seen] if seen < len(self.committed) else 0

    def has_all_before(self, name: str, moment: float) -> bool:
        return len(self.seen[name]) > bisect.bisect(self.committed, moment)

    def end(self) -> None:
        for thread in [self.writer, *self.readers]:
            thread.end()
        self.ended = now()

    def lags(self, name: str) -> list[float]:
        seen = self.seen[name]
        return [max(0, (seen[i] if i < len(seen) else self.ended) - at) for i, at in enumerate(self.committed)]

    def timeline(self, name: str) -> str:
        lags = self.lags(name)
        step = len(lags) // 12 + 1
        return " ".join(f"{max(lags[i:i + step]):.2f}" for i in range(0, len(lags), step))


class Reader:
    """Repeats one query, and notes the longest time for which it got no answer."""

    def __init__(self, server: Postgres, query: str) -> None:
        self.query, self.answered, self.longest, self.refusals = query, now(), 0.0, 0
        self.thread = Repeat(server, self.read, 0.02)

    def read(self, connection: Any) -> None:
        try:
            ask(connection, self.query)
        except psycopg2.Error:
            self.refusals += 1
            raise
        self.longest, self.answered = max(self.longest, now() - self.answered), now()

    def end(self) -> str:
        self.thread.end()
        return f"; its reader waited {max(self.longest, now() - self.answered):.2f} s, and was refused {self.refusals} times"


class Profile:
    """Says where the time went: cores, waits, statements and the status."""

    def __init__(self, rig: "Rig") -> None:
        self.rig, self.start, self.looks = rig, now(), 0
        self.waits: collections.Counter[tuple[str, str]] = collections.Counter()
        self.states: dict[str, list[float]] = {}
        for server in (rig.source, rig.replica):
            server.sql("SELECT pg_stat_statements_reset()", database="template1")
        self.before, self.wal = self.cpu(), self.wal_positions()
        self.threads = [Repeat(rig.replica, self.look, 0.1), Repeat(rig.replica, self.status, 0.5)]

    def cpu(self) -> dict[str, tuple[int, float]]:
        rig = self.rig
        parts = {"source": rig.source, "node": rig.node, "replica": rig.replica, "standby": rig.standby}
        return {name: (part.pid, cpu_seconds(part.pid)) for name, part in parts.items() if part}

    def wal_positions(self) -> list[int]:
        return [int(s.value("SELECT pg_current_wal_insert_lsn() - '0/0'")) for s in (self.rig.source, self.rig.replica)]

    def look(self, connection: Any) -> None:
        self.looks += 1
        for wait, query in ask(connection, "SELECT coalesce(wait_event, 'CPU'), left(query, 200) FROM pg_stat_activity WHERE state = 'active'"
                                           " AND application_name <> 'case' AND backend_type = 'client backend'"):
            self.waits[wait, re.sub(r"\d+", "N", " ".join(query.split()))[:90]] += 1

    def status(self, connection: Any) -> None:
        for state, summary in ask(connection, "SELECT state, coalesce(wait_reason, summary) FROM tidemark.status WHERE state <> 'following'"):
            self.states.setdefault(re.sub(r"[0-9A-F/.,]*\d[0-9A-F/.,]*", "N", f"{state}: {summary}")[:170], []).append(now() - self.start)

    def end(self) -> None:
        for thread in self.threads:
            thread.end()
        seconds = now() - self.start
        spent = {name: cpu - (self.before[name][1] if self.before.get(name, [0])[0] == pid else 0) for name, (pid, cpu) in self.cpu().items()}
        say(f"cores over {seconds:.0f} s: " + ", ".join(f"{name} {cpu / seconds:.2f}" for name, cpu in spent.items()))
        say("WAL: source {:.0f} MB, replica {:.0f} MB".format(*[(b - a) / 2**20 for a, b in zip(self.wal, self.wal_positions())]))
        with contextlib.suppress(OSError, TypeError, AttributeError):
            peak = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{self.rig.node.pid}/status").read_text())
            say(f"the node's peak memory: {int(peak[0]) // 1024} MB")
        for text, times in sorted(self.states.items(), key=lambda item: -len(item[1]))[:6]:
            say(f"  status {len(times)} times, {times[0]:.0f}-{times[-1]:.0f} s: {text}")
        for (wait, query), count in self.waits.most_common(6):
            say(f"  replica sessions {count / self.looks:.2f} {wait}: {query}")
        for name, server in (("source", self.rig.source), ("replica", self.rig.replica)):
            for total, calls, query in server.sql("SELECT total_exec_time / 1000, calls, left(query, 400) FROM pg_stat_statements"
                                                  " WHERE userid = 10 ORDER BY 1 DESC LIMIT 6", database="template1"):
                say(f"  {name} {total:.1f} s in {calls} calls: {' '.join(query.split())[:200]}")


class Stopped(Exception):
    """Tidemark has ended, and starting it again does not help."""


class Rig(contextlib.ExitStack):
    node: Any = None
    standby: Any = None
    replica: Any = None
    replica_host = "127.0.0.1"
    deaths = 0

    def __init__(self) -> None:
        super().__init__()
        self.folder = Path(tempfile.mkdtemp(prefix="hard-traffic-"))
        self.callback(shutil.rmtree, self.folder, ignore_errors=True)
        self.folder.chmod(0o755)
        if SERVER_USER:
            shutil.chown(self.folder, "postgres")

    def server(self, name: str, settings: str = "", standby_of: int | None = None) -> Postgres:
        server = Postgres(self.folder / name, settings, standby_of)
        self.callback(server.stop)
        if not standby_of:
            server.sql("CREATE EXTENSION pg_stat_statements", database="template1")
        return server

    def prepare(self, *statements: str, source: str = "") -> None:
        """Makes the source, whose tables belong to the ordinary role bank."""
        self.source = self.server("source", source)
        self.source.sql("CREATE ROLE bank LOGIN; GRANT ALL ON SCHEMA public TO bank; GRANT ALL ON DATABASE postgres TO bank;"
                        "GRANT pg_read_server_files, pg_write_server_files TO bank")
        self.bank("SET synchronous_commit = off", LEDGER, *statements)
        self.source.sql("VACUUM ANALYZE")
        say(f"the source has {self.source.value('SELECT pg_database_size(current_database())') / 2**20:.0f} MB")

    def bank(self, *statements: str) -> Any:
        return self.source.sql(*statements, user="bank")

    def far(self, server: Postgres) -> int:
        """A port that leads to the server with a round trip of 40 ms."""
        port = free_port()
        proxy = multiprocessing.get_context("fork").Process(target=delay_proxy, args=(port, server.port, 0.02), daemon=True)
        proxy.start()
        self.callback(proxy.kill)
        time.sleep(0.3)
        return port

    def library(self) -> str:
        """Builds the extension, and returns the settings that load it."""
        if OPTIONS.layout != "tables":
            return ""
        built = shutil.copytree("extension", self.folder / "extension")
        subprocess.run(["make", "-sj4", "-C", built, f"PG_CONFIG={PG_BIN / 'pg_config'}"], check=True)
        return f"shared_preload_libraries = 'pg_stat_statements, tidemark'\ndynamic_library_path = '{built}:$libdir'\nmax_worker_processes = 40\n"

    def configure(self, far: str | None = None) -> None:
        self.replica = self.server("replica", self.library() + "\n".join(OPTIONS.replica))
        source, replica = (self.far(s) if far == name else s.port for name, s in (("source", self.source), ("replica", self.replica)))
        self.config = self.folder / "tidemark.toml"
        self.config.write_text(f'source = "{uri(source)}"\nreplica = "{uri(replica, host=self.replica_host)}"\nlayout = "{OPTIONS.layout}"\n' + "\n".join(OPTIONS.set) + "\n")
        self.callback(self.kill)

    def start(self) -> None:
        with open(self.folder / "tidemark.log", "a") as log:
            self.node = subprocess.Popen(["./tidemark", "run", "--config", self.config], stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def revive(self) -> bool:
        """Starts a node again that has ended, as a service manager would. The case then misses its goal."""
        if self.node and self.node.poll() is not None:
            self.deaths += 1
            last = (self.folder / "tidemark.log").read_text().splitlines()[-1]
            say(f"Tidemark has ended with {self.node.returncode}: {last}")
            if self.deaths == 3:
                raise Stopped(f"Tidemark ended three times ({last}), the standby follows")
            self.start()
        return True

    def kill(self) -> None:
        if self.node:
            self.node.kill()
            self.node.wait()
            self.node = None

    def command(self, *args: str) -> str:
        return subprocess.run(["./tidemark", *args, "--config", self.config], capture_output=True, text=True, timeout=300).stdout

    def log(self, lines: int = 14) -> None:
        for line in (self.folder / "tidemark.log").read_text().splitlines()[-lines:]:
            say(f"  log: {line[:260]}")

    def has(self, server: Postgres, lsn: str) -> bool:
        return server.value(f"SELECT {'tidemark.consistent_lsn()' if server is self.replica else 'pg_last_wal_replay_lsn()'} >= '{lsn}'")

    def lsn(self) -> str:
        return self.source.sql("SELECT pg_logical_emit_message(true, 'case', '')", "SELECT pg_current_wal_flush_lsn()")[0][0]

    def follow(self, *statements: str, far: str | None = None, source: str = "") -> None:
        """Makes the source, and attaches the standby and Tidemark."""
        self.prepare(*statements, source=source)
        self.configure(far)
        upstream = self.far(self.source) if far else self.source.port
        start = now()
        self.standby = self.server("standby", standby_of=upstream)
        say(f"the standby is readable after {now() - start:.1f} s")
        self.start()
        took = seconds_until(lambda: self.revive() and self.replica.sql("SELECT count(*) FROM beats"), 900)
        if took is None:
            self.log()
            raise RuntimeError("the initial sync did not end")
        say(f"Tidemark is readable after {took:.1f} s")
        self.bank("CREATE TABLE warm_up (id int PRIMARY KEY)", "ALTER TABLE warm_up ADD x int")  # A node's first DDL is slow.
        self.pgbench(TRANSFER, "-R", 3000, "-T", 6).communicate()
        lsn = self.lsn()
        seconds_until(lambda: self.revive() and self.has(self.replica, lsn) and self.has(self.standby, lsn), 300)

    def pgbench(self, script: str, *args: object, clients: int = 4, mode: str = "prepared") -> "subprocess.Popen[str]":
        """Commits do not wait for the source's fsync, so that a few connections keep the rate. The probe's commits do."""
        file = self.folder / f"script-{random.getrandbits(40)}.sql"
        file.write_text(script)
        load = subprocess.Popen([PG_BIN / "pgbench", "-n", "-M", mode, "-c", str(clients), "-f", file, *map(str, args), uri(self.source.port, "bank")],
                                env=dict(os.environ, PGOPTIONS="-c synchronous_commit=off"), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        self.callback(load.kill)
        return load

    def flood(self, script: str, *args: object, **options: Any) -> None:
        output = self.pgbench(script, *args, **options).communicate()[0]
        if "aborted" in output or "tps" not in output:
            raise RuntimeError(output)
        say(f"the flood ran at {float(re.findall(r'tps = ([0-9.]+)', output)[0]):.0f} transactions a second")

    def traffic(self, rate: int) -> Callable[[], object]:
        load = self.pgbench(TRANSFER, "-R", rate, "-T", 3600)

        def end() -> None:
            load.kill()
            load.wait()

        return end

    def same(self, *followers: Postgres) -> bool:
        """Compares the count and a hash of every table."""
        time.sleep(0.5)
        lsn = self.lsn()
        tables = [name for name, in self.source.sql("SELECT oid::regclass::text FROM pg_class WHERE relowner = 'bank'::regrole"
                                                    " AND relkind IN ('r', 'p') AND NOT relispartition AND relpersistence = 'p'")]

        def digest(server: Postgres) -> object:
            if server is not self.source and seconds_until(lambda: self.has(server, lsn), OPTIONS.patience / 2) is None:
                return None
            for _ in range(60):
                with contextlib.suppress(psycopg2.Error), contextlib.closing(server.connect()) as connection:
                    return [ask(connection, f"SELECT count(*), sum(hashtextextended(t::text, 0)) FROM {table} t") for table in tables]
                time.sleep(1)
            return "refused"

        wanted, *got = in_parallel(*[lambda s=s: digest(s) for s in (self.source, *(followers or (self.replica, self.standby)))])
        contents = "not compared, still behind" if None in got else "same" if all(g == wanted for g in got) else "DIFFERENT"
        say(f"contents of {len(tables)} tables: {contents}")
        return contents == "same"

    def watch(self, job: Callable[[], object], rate: int = 1000, figure: str = "worst lag", read: str = "") -> Result:
        """Runs the job beside ordinary transfers. Meanwhile a reader of the replica repeats the query "read".

        The goal is a worst lag of 1 s, or twice the standby's. A restart may take 4 s more.
        """
        end_traffic = self.traffic(OPTIONS.rate or rate)
        time.sleep(1)
        probe, profile = Probe(self, {"Tidemark": self.replica, "standby": self.standby}), Profile(self)
        time.sleep(0.5)
        start = now()
        reader = Reader(self.replica, read) if read else None
        result = job()
        start = result if isinstance(result, float) else start  # A job may say when its clock starts.
        ended = now()
        say(f"the job took {ended - start:.1f} s")
        caught_up = seconds_until(lambda: self.revive() and all(probe.has_all_before(name, ended + 2) and probe.behind(name) < 1 for name in probe.seen), OPTIONS.patience)
        probe.end()
        profile.end()
        reads = reader.end() if reader else ""
        if caught_up is None:
            say(self.command("status"))
        end_traffic()
        self.log()
        figures = {}
        for name in probe.seen:
            lags = probe.lags(name)
            say(f"{name}: median {sorted(lags)[len(lags) // 2]:.3f} s; worst lag over time: {probe.timeline(name)}")
            figures[name] = max(lags) if figure == "worst lag" else \
                next((at + lag for at, lag in zip(probe.committed, lags) if at > start and lag < 1), probe.ended) - start
        same, goal = self.same(), max(1, 2 * figures["standby"]) + (0 if figure == "worst lag" else 4)
        return Result(same and figures["Tidemark"] <= goal, f"{figure}: Tidemark {'over ' if caught_up is None else ''}{figures['Tidemark']:.2f} s,"
                      f" standby {figures['standby']:.2f} s (goal {goal:.1f} s){reads}")

    def watch_sql(self, *statements: str, read: str = "") -> Result:
        return self.watch(lambda: self.bank(*statements), read=read)
