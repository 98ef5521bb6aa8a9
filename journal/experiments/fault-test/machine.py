"""machine.py SETTINGS NAME STEP [ARGUMENTS]: one machine's part in a run. README.md lists the steps."""
import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
import urllib.request
from pathlib import Path

from common import Connection, Recorder, SqlError
from layout import Layout
from readers import Reader

HERE = Path(__file__).resolve().parent
AS_POSTGRES = ["setpriv", "--reuid", "postgres", "--regid", "postgres", "--clear-groups"]
PARTITIONS = ("cut", "mute", "deaf")
MADE_OUTSIDE = ("power", "slow")
NOT_FAULTS = ("batch", "no_batch", "ending", "sweep", "tamper", "hold", "verify", "end")


def read_timetable(path):
    for line in Path(path).read_text().splitlines():
        if words := line.split("#")[0].split():
            yield int(words[0]), words[1].split(","), words[2], words[3:]


class Machine:
    def __init__(self, layout, name):
        self.layout, self.name, self.role = layout, name, layout.roles[name]
        self.is_database = self.role in ("source", "head", "copy")
        self.data, self.work = layout.disk / name, layout.work / name
        self.pid_file, self.log_file = self.work / "pid", layout.logs / f"{name}.log"

    def log(self, text):
        with open(self.log_file, "a") as log:
            print(time.strftime("%T"), "FAULT TEST:", text, file=log)

    def note(self, entry, **fields):
        body = json.dumps({"entry": entry, "machine": self.name, **fields}).encode()
        try:
            urllib.request.urlopen(f"http://{self.layout.address('client')}", body, timeout=5).close()
        except OSError as error:
            self.log(f"the recorder did not get {body}: {error}")

    def tidemark(self, *arguments):
        start = time.monotonic()
        command = self.layout.command(*arguments, "--config", self.layout.config_file(self.name))
        done = subprocess.run(command, capture_output=True, text=True)
        self.log(f"tidemark {' '.join(arguments)} exited with {done.returncode}\n{done.stdout[-4000:]}{done.stderr[-2000:]}")
        return {"command": " ".join(arguments), "code": done.returncode, "output": done.stdout or done.stderr[-1000:],
                "seconds": time.monotonic() - start}

    # The machine's one program.

    def processes(self):
        """The program and its children, unless it has exited."""
        try:
            pid = int(self.pid_file.read_text())
            threads = [stat.read_text().rsplit(")", 1)[1].split()[0] for stat in Path(f"/proc/{pid}/task").glob("*/stat")]
        except (OSError, ValueError):
            return []
        children = subprocess.run(["ps", "-o", "pid=", "--ppid", str(pid)], capture_output=True, text=True).stdout.split()
        return [pid, *map(int, children)] if set(threads) - {"Z"} else []

    def send(self, number):
        for signal_, count in ((signal.SIGSTOP, 1), (number, None)):
            for pid in self.processes()[:count]:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal_)

    def halt(self):
        while self.processes():
            self.send(signal.SIGKILL)
            time.sleep(0.1)

    def up(self):
        if self.role == "client" or self.processes():
            return
        if self.is_database:
            if not (self.data / "PG_VERSION").exists():
                self.create_database()
            (self.data / "postmaster.pid").unlink(missing_ok=True)
            command = AS_POSTGRES + [self.work / "pg/bin/postgres", "-D", self.data]
        else:
            how = ["run", "--insecure"] if self.role == "run" else ["node", "--name", self.name]
            command = self.layout.command(*how, "--config", self.layout.config_file(self.name), "--listen", self.layout.page(self.name))
        self.log("starting")
        self.spawn(command)

    def spawn(self, command):
        with open(self.log_file, "a") as log:
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, cwd="/", start_new_session=True)
        self.pid_file.write_text(str(process.pid))

    def create_database(self):
        self.data.mkdir(mode=0o700, exist_ok=True)
        shutil.chown(self.data, "postgres")
        quiet = {"check": True, "capture_output": True, "cwd": "/"}
        options = ["-U", "postgres", "-A", "trust", "-E", "UTF8", "--locale=C", "-N"]
        subprocess.run(AS_POSTGRES + [self.work / "pg/bin/initdb", "-D", self.data, *options], **quiet)
        with open(self.data / "pg_hba.conf", "a") as hba, open(self.data / "postgresql.conf", "a") as conf:
            hba.write("host all all all trust\nhost replication all all trust\n")
            settings = [f"listen_addresses = '{self.layout.hosts[self.name]}'", f"port = {self.layout.port(self.name)}",
                        "unix_socket_directories = ''", "max_connections = 200", "shared_buffers = 512MB", "max_wal_size = 600MB",
                        "timezone = UTC", "jit = off", "log_checkpoints = off", "log_min_error_statement = panic"]
            source_only = ["wal_level = logical", "logical_decoding_work_mem = 4MB"]
            conf.write("\n".join(settings + (source_only if self.role == "source" else ["log_min_messages = log"])) + "\n")
        subprocess.run(AS_POSTGRES + [self.work / "pg/bin/postgres", "--single", "-D", self.data], input=b"create database bank", **quiet)
        subprocess.run(["sync", "-f", self.data])

    # Faults. The timetable names these methods.

    def kill(self, seconds=4):
        self.halt()
        time.sleep(int(seconds))
        self.up()

    def stop(self):
        for pid in self.processes()[:1]:
            os.kill(pid, signal.SIGINT if self.is_database else signal.SIGTERM)
        deadline = time.monotonic() + 30
        while self.processes() and time.monotonic() < deadline:
            time.sleep(0.1)
        self.kill(0)

    def freeze(self, seconds=6):
        self.send(signal.SIGSTOP)
        time.sleep(int(seconds))
        self.send(signal.SIGCONT)

    def image(self):
        shutil.rmtree(self.work / "image", ignore_errors=True)
        self.send(signal.SIGSTOP)
        subprocess.run(["cp", "-a", self.data, self.work / "image"], check=True)
        self.send(signal.SIGCONT)

    def old(self):
        assert (self.work / "image").exists()
        self.halt()
        shutil.rmtree(self.data)
        subprocess.run(["cp", "-a", self.work / "image", self.data], check=True)
        subprocess.run(["sync", "-f", self.data])
        self.up()

    def empty(self):
        self.halt()
        shutil.rmtree(self.data)
        time.sleep(2)
        self.up()

    def full(self, seconds):
        if self.layout.separate_machines:
            filler = self.layout.disk / "filler"
            subprocess.run(["fallocate", "-l", str(shutil.disk_usage(self.layout.disk).free - 50_000_000), filler])
            subprocess.run(["timeout", seconds, "sh", "-c", f"while :; do cat /dev/zero >> {filler}; sleep .1; done"], capture_output=True)
            filler.unlink()
            time.sleep(1)
            self.up()

    def clock(self, offset, seconds):
        if self.layout.separate_machines:
            time.clock_settime(time.CLOCK_REALTIME, time.time() + int(offset))
            time.sleep(int(seconds))
            time.clock_settime(time.CLOCK_REALTIME, time.time() - int(offset))

    def on_storage(self, table, sql):
        database = Connection(self.layout.uri(self.name), 120)
        storage = database.value("select oid::regclass::text from pg_class where relnamespace = 'tidemark_data'::regnamespace "
                                 f"and relkind = 'r' and relname ~ '^current_{table}_'")
        database.query(sql.format(storage))
        database.close()

    def lock(self, seconds):
        self.on_storage("holds", f"begin; lock {{}} in share mode; select pg_sleep({seconds}); commit")

    def tamper(self):
        self.on_storage("branches", "update {} set v = v + 1 where id = 7")

    def partition(self, kind, group, metric, seconds, others=None):
        """Routes packets for the other side to the loopback device, which drops them. The clients reach every machine throughout."""
        others = others.split(",") if others else [name for name in self.layout.names if name not in group + ["client"]]
        peers = others if self.name in group and kind != "deaf" else group if self.name in others and kind != "mute" else []
        routes = [[socket.gethostbyname(self.layout.hosts[peer]), "dev", "lo", "metric", str(metric), "proto", "99"] for peer in peers]
        for verb, pause in (("add", int(seconds)), ("del", 0)):
            for route in routes if self.layout.separate_machines else []:
                subprocess.run(["ip", "route", verb, *route], check=True)
            time.sleep(pause)

    # Other lines of a timetable.

    def hold(self, seconds):
        result = self.tidemark("pause", "--json")
        self.note("paused", **result)
        time.sleep(int(seconds))
        self.note("resuming")
        while self.tidemark("resume")["code"]:
            time.sleep(1)

    def batch(self):
        (self.layout.record / "batch").touch()

    def no_batch(self):
        (self.layout.record / "batch").unlink()

    def ending(self):
        (self.layout.record / "ending").touch()
        (self.layout.record / "no-ddl").touch()

    def verify(self):
        self.note("verify_amid_ddl", **self.tidemark("verify", "--json"))

    def end(self):
        pass

    def sweep(self, label, sites=None):
        recorder = Recorder(self.layout.record / f"sweep-{label}.jsonl")
        for site in sites.split(",") if sites else self.layout.readable:
            Reader(self.layout, recorder, site, self.layout.readable[site], 60).sweep(label)

    # The steps of a run.

    def start(self):
        for folder in (self.work, self.layout.logs, self.layout.disk):
            folder.mkdir(parents=True, exist_ok=True)
        self.layout.disk.chmod(0o755)
        self.layout.config_file(self.name).write_text(self.layout.config())
        if self.is_database:
            (self.work / "pg").mkdir()
            subprocess.run(["tar", "xf", self.layout.kit / "postgres.txz", "-C", self.work / "pg"], check=True)
            subprocess.run(["chmod", "-R", "a+rX", self.work], check=True)
            return self.up()
        for name, role in self.layout.roles.items():
            if role in ("source", "head", "copy"):
                self.wait_for([name], "select")
        if self.role == "client":
            Connection(self.layout.uri("source"), 60).query((HERE / "schema.sql").read_text())
            for servers in self.layout.readable.values():
                self.wait_for(servers, "select from bank.tellers")
            return self.spawn([sys.executable, "-B", HERE / "record.py", self.layout.path])
        self.wait_for(["source"], "select from bank.tellers")
        self.up()

    def wait_for(self, names, sql):
        deadline = time.monotonic() + 240
        while time.monotonic() < deadline:
            for name in names:
                with contextlib.suppress(SqlError), contextlib.closing(Connection(self.layout.uri(name), 5)) as connection:
                    return connection.query(sql)
            time.sleep(0.5)
        raise TimeoutError(f"none of {names} answers: {sql}")

    def follow(self, timetable, start):
        """Makes this machine's faults, and skips those that are past."""
        for number, (at, group, fault, arguments) in enumerate(read_timetable(timetable)):
            delay = float(start) + at - time.time()
            if delay > -0.5:
                threading.Timer(max(0, delay), self.strike, [number, group, fault, arguments]).start()
        while threading.active_count() > 1:
            time.sleep(1)
            self.sample_memory()

    def power_on(self, timetable, start):
        self.note("line", group=[self.name], fault="power", arguments=[], is_fault=True)
        subprocess.run(["ip", "route", "flush", "proto", "99"], capture_output=True)
        self.up()
        self.follow(timetable, start)

    def strike(self, number, group, fault, arguments):
        if self.role == "client" and fault != "power":
            self.note("line", group=group, fault=fault, arguments=arguments, is_fault=fault not in NOT_FAULTS)
        try:
            if fault in PARTITIONS:
                self.partition(fault, group, number + 1, *arguments)
            elif self.name in group and fault not in MADE_OUTSIDE:
                self.log(f"{fault} {' '.join(arguments)}")
                getattr(self, fault)(*arguments)
        except Exception as error:
            self.note("harness_failure", trace=f"{fault}: {error!r}")

    def sample_memory(self):
        if self.role in ("run", "node"):
            with contextlib.suppress(OSError, IndexError):
                pages = int(Path(f"/proc/{int(self.pid_file.read_text())}/statm").read_text().split()[1])
                with open(self.work / "memory", "a") as memory:
                    print(pages >> 8, file=memory)

    def finish(self):
        """Still under load: every site has to catch up, and verify has to find every copy equal to the source."""
        if self.role in ("run", "node"):
            megabytes = max(map(int, (self.work / "memory").read_text().split()))
            self.note("memory", megabytes=megabytes, exhausted=self.log_file.read_text(errors="replace").count("OutOfMemory"))
        if self.name == self.layout.operator:
            for site in self.layout.readable:
                self.note("command", **self.tidemark("wait", "--whole", "--site", site, "--timeout", "150s"))
            self.note("command", **self.tidemark("verify", "--json"))
            self.note("finished")

    def promote(self, how):
        """planned: the second site, under load. lost: the first site, once the source has been killed under load."""
        if how == "planned" and not self.layout.clustered:
            return
        site = "recovery" if how == "planned" else next(iter(self.layout.readable))
        if self.role == "client":
            (self.layout.record / "no-ddl").unlink(missing_ok=True)
        time.sleep(12)
        if how == "lost" and self.role == "source":
            self.note("line", group=["source"], fault="lost", arguments=[], is_fault=True)
            self.halt()
        if self.name == self.layout.operator:
            time.sleep(3)
            self.note("promoting", site=site, how=how)
            result = self.tidemark("promote", "--site", site, "--yes", "--json", *["--source-lost"] * (how == "lost"))
            self.note("promoted", site=site, how=how, **result)
        if self.role == "client":
            self.examine_promoted(site, how)

    def examine_promoted(self, site, how):
        reports, deadline = [], time.monotonic() + 900
        while not reports and time.monotonic() < deadline:
            time.sleep(1)
            notes = map(json.loads, (self.layout.record / "notes.jsonl").read_text().splitlines())
            reports = [note for note in notes if note["entry"] == "promoted" and note["site"] == site]
        if reports and reports[0]["code"] == 0:
            write_to = json.dumps(json.loads(reports[0]["output"])["write_to"])
            server = next(name for name in self.layout.servers[site] if self.layout.address(name) in write_to)
            Reader(self.layout, Recorder(self.layout.record / f"sweep-{how}.jsonl"), site, [server], 60).sweep(how)
            self.try_writing(site, server)
        if how == "planned":
            source = Connection(self.layout.uri("source"), 20)
            self.note("source_at_promotion", counts=source.value("select array_agg(v order by id) from bank.tellers"))
            source.query("set default_transaction_read_only = off")
            source.query("alter database bank reset default_transaction_read_only")

    def try_writing(self, site, server):
        database, outcomes = Connection(self.layout.uri(server), 60), {}
        trials = {"insert": "insert into bank.journal values (-1, 0); "
                            "select 1 / (count(*) = 1)::int from bank.journal "
                            "where serial >= (select serial from bank.journal where id = -1)",
                  "key": "insert into bank.tellers values (1, 1)", "check": "update bank.branches set v = -1 where id = 1",
                  "foreign key": "insert into bank.holds values (-1, 0, 99)"}
        for name, sql in trials.items():
            try:
                database.query(f"begin; {sql}; rollback")
                outcomes[name] = "done"
            except SqlError as error:
                outcomes[name] = error.state
        self.note("writes_after_promotion", site=site, outcomes=outcomes, sharded=self.layout.roles[server] == "head")

    def down(self):
        self.halt()


if __name__ == "__main__":
    settings, name, step, *rest = sys.argv[1:]
    getattr(Machine(Layout(settings), name), step)(*rest)
