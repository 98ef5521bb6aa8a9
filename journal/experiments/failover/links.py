#!/usr/bin/python3
"""Three nodes in network namespaces, a light load, and faults of real links. It fits on four cores.

    unshare --net --mount --pid --fork --mount-proc --kill-child journal/experiments/failover/links.py FOLDER FAULT...

Run it as root from a built checkout. Each FAULT is a method of Rig, and strikes the node that leads capture.
It prints the worst lag of each. FOLDER/timeline has the faults, the stalls and the nodes' logs.
"""
import contextlib
import datetime
import json
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Callable, Iterator

import psycopg2

POSTGRES = sorted(Path("/usr/lib/postgresql").glob("*/bin"))[-1]
HUB, SOURCE, REPLICA = "10.9.0.254", "10.9.0.10", "10.9.0.11"
NODES = {f"n{i}": f"10.9.0.{i}" for i in (1, 2, 3)}


def sh(command: str) -> str:
    return subprocess.run(command, shell=True, check=True, text=True, stdout=subprocess.PIPE).stdout


def uri(host: str) -> str:
    return f"postgresql://postgres@{host}:5432/bank"


class Rig:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.nodes: dict[str, subprocess.Popen[bytes]] = {}
        self.lag = self.worst = 0.0
        sh("mkdir -p /run/netns; mount -t tmpfs none /run/netns; ip link set lo up; ip link add hub type bridge; ip link set hub up")
        for address in (HUB, SOURCE, REPLICA):
            sh(f"ip addr add {address}/24 dev hub")
        for host in (SOURCE, REPLICA):
            data = folder / "data" / host
            sh(f"install -d -o postgres {data}; runuser -u postgres -- {POSTGRES}/initdb -N -A trust -E UTF8 {data} 2>&1")
            (data / "pg_hba.conf").write_text("host all all all trust\nhost replication all all trust\n")
            sh(f"runuser -u postgres -- {POSTGRES}/pg_ctl -D {data} -l {data}/log start"
               f" -o '-h {host} -c unix_socket_directories= -c wal_level=logical -c max_connections=200' 2>&1")
            sh(f"{POSTGRES}/createdb -h {host} -U postgres bank")
        sh(f"{POSTGRES}/psql {uri(SOURCE)} -c 'CREATE TABLE beats (id bigserial PRIMARY KEY, at timestamptz, filler text)'")
        self.config = folder / "cluster.toml"
        self.config.write_text(f'source = "{uri(SOURCE)}"\nreplica = "{uri(REPLICA)}"\nchannels = 8\n' + "".join(
            f'[nodes.{name}]\nhost = "{host}"\nport = 7000\ndata-dir = "{folder}/data/{name}"\n'
            'roles = ["coordination", "queue", "capture", "gate", "apply"]\n' for name, host in NODES.items()))
        for name, host in NODES.items():
            sh(f"ip netns add {name}; ip link add {name} type veth peer eth0 netns {name}; ip link set {name} master hub up;"
               f"ip -n {name} addr add {host}/24 dev eth0; ip -n {name} link set eth0 up; ip -n {name} link set lo up")
            self.start(name)
        threading.Thread(target=self.write, daemon=True).start()
        threading.Thread(target=self.read, daemon=True).start()

    def start(self, name: str) -> None:
        self.nodes[name] = subprocess.Popen(
            ["ip", "netns", "exec", name, "./tidemark", "node", "--config", self.config, "--name", name, "--insecure"],
            stdout=(self.folder / f"{name}.log").open("a"), stderr=subprocess.STDOUT)

    def note(self, text: str) -> None:
        with (self.folder / "rig.log").open("a") as log:
            print(datetime.datetime.now().isoformat(" ", "milliseconds"), text, file=log)

    def write(self) -> None:
        """100 transactions and 0.5 MB a second, which is twice what the narrow link passes."""
        source = psycopg2.connect(uri(SOURCE))
        source.autocommit = True
        while True:
            source.cursor().execute("INSERT INTO beats (at, filler) SELECT clock_timestamp(), repeat('x', 1000) FROM generate_series(1, 5)")
            time.sleep(0.01)

    def read(self) -> None:
        newest = time.time()
        while True:
            with contextlib.suppress(psycopg2.Error, TypeError), contextlib.closing(psycopg2.connect(uri(REPLICA))) as replica:
                replica.autocommit = True
                cursor = replica.cursor()
                while True:
                    cursor.execute("SELECT extract(epoch FROM at) FROM beats ORDER BY id DESC LIMIT 1")
                    newest = float(cursor.fetchone()[0])
                    self.see(time.time() - newest)
            self.see(time.time() - newest)

    def see(self, lag: float) -> None:
        if (lag > 0.7) != (self.lag > 0.7):
            self.note("LATE" if lag > 0.7 else f"ON TIME, after {self.lag:.1f} s")
        self.lag, self.worst = lag, max(self.worst, lag)
        time.sleep(0.05)

    def healthy(self) -> str:
        """Waits until every node may be stopped, and returns the one that leads capture."""
        while True:
            time.sleep(2)
            status = subprocess.run(["./tidemark", "status", "--json", "--config", self.config], capture_output=True, text=True)
            nodes = json.loads(status.stdout or "{}").get("nodes") or []
            leaders = [node["name"] for node in nodes if "capture" in node["leads"]]
            if leaders and self.lag < 0.5 and all(node["safe_to_stop"] and not node.get("problem") for node in nodes):
                return leaders[0]

    def outlast(self, at_least: float) -> None:
        time.sleep(at_least)
        end = time.monotonic() + 40
        while self.lag > 0.5 and time.monotonic() < end:
            time.sleep(0.1)
        time.sleep(3)

    @contextlib.contextmanager
    def dropping(self, name: str, match: str) -> Iterator[None]:
        rules = f"chain o {{ type filter hook output priority 0; {match} drop; }}; chain i {{ type filter hook input priority 0; {match} drop; }};"
        sh(f"ip netns exec {name} nft 'table inet cut {{ {rules} }}'")
        yield
        sh(f"ip netns exec {name} nft delete table inet cut")

    def half_cut(self, name: str) -> None:
        with self.dropping(name, f"ip daddr {SOURCE}"):
            self.outlast(3)

    def narrow(self, name: str) -> None:
        """2 Mbit/s each way. The node is restarted afterwards, which ends its demotion."""
        ends = [("tc", name), (f"tc -n {name}", "eth0")]
        for tc, device in ends:
            sh(f"{tc} qdisc add dev {device} root tbf rate 2mbit burst 32k latency 50ms")
        self.outlast(20)
        for tc, device in ends:
            sh(f"{tc} qdisc delete dev {device} root")
        self.stopped(name, 12)

    def frozen(self, name: str) -> None:
        self.nodes[name].send_signal(signal.SIGSTOP)
        self.outlast(3)
        self.nodes[name].send_signal(signal.SIGCONT)

    def stopped(self, name: str, seconds: float = 0) -> None:
        self.nodes[name].terminate()
        self.nodes[name].wait()
        time.sleep(seconds)
        self.start(name)

    def beside_silent(self, name: str) -> None:
        """Another node is cut off from everything, and this one is killed and started again."""
        with self.dropping(next(other for other in NODES if other != name), "ip saddr != 127.0.0.1"):
            self.outlast(5)
            self.note("the restart")
            self.worst = 0
            self.nodes[name].kill()
            self.nodes[name].wait()
            self.start(name)
            self.outlast(3)


def main() -> None:
    folder = Path(sys.argv[1]).resolve()
    folder.mkdir(mode=0o755)
    rig = Rig(folder)
    for fault in sys.argv[2:]:
        strike: Callable[[str], None] = getattr(rig, fault)
        leader = rig.healthy()
        time.sleep(5)
        rig.note(f"FAULT {fault} {leader}")
        rig.worst = 0
        strike(leader)
        rig.note("MENDED")
        time.sleep(2)
        print(f"{fault} {leader}: {rig.worst:.1f} s", flush=True)
        lines = sorted(f"{line[11:23]} {log.stem} {line[24:]}" for log in folder.glob("*.log") for line in log.open() if line[:2] == "20")
        (folder / "timeline").write_text("".join(lines))
    shutil.rmtree(folder / "data", ignore_errors=True)


main()
