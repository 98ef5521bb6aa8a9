"""A rig in which every server is a machine with a network of its own, which can lose power."""
import urllib.error
import urllib.request

from runner import *

ALL_ROLES = '["coordination", "queue", "capture", "gate", "apply"]'
BANK = """
CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL);
INSERT INTO accounts SELECT i, 100 FROM generate_series(1, 1000) i;
"""


def sh(*command, check=True):
    return subprocess.run(list(map(str, command)), check=check, capture_output=True, text=True, cwd="/").stdout


def eventually(condition, seconds, pause=0.1):
    deadline = time.monotonic() + seconds
    while not (found := condition()) and time.monotonic() < deadline:
        time.sleep(pause)
    return found


def number(lsn):
    high, low = lsn.split("/")
    return int(high, 16) << 32 | int(low, 16)


class Machine(Postgres):
    """A server with an address and a kernel's network state of its own."""

    def __init__(self, folder, index, binaries=PGBIN, extra=""):
        self.folder, self.binaries, self.index, self.port = folder, Path(binaries), index, 5432
        self.host = f"10.77.0.{index}"
        self.uri = f"postgresql://postgres@{self.host}/bank"
        self.plug_in()
        self.extra = extra
        self.initialize()

    def initialize(self):
        self.tool("initdb", "-D", self.folder, "-A", "trust", "--no-sync", "-E", "UTF8", "--locale=C.utf8")
        with open(self.folder / "postgresql.conf", "a") as conf:
            conf.write(f"{SETTINGS}listen_addresses = '*'\nshared_buffers = 64MB\n{self.extra}\n")
        with open(self.folder / "pg_hba.conf", "a") as conf:
            conf.write("host all all 0.0.0.0/0 trust\nhost replication all 0.0.0.0/0 trust\n")
        self.start()
        self.admin("CREATE DATABASE bank")

    def plug_in(self):
        self.holder = subprocess.Popen(["unshare", "-n", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE,
                                       stdout=subprocess.PIPE)
        self.holder.stdout.readline()
        self.inside = ["nsenter", "-t", self.holder.pid, "-n"]
        sh("ip", "link", "add", f"m{self.index}", "type", "veth", "peer", "eth0", "address",
           f"02:00:00:00:00:{self.index:02x}", "netns", self.holder.pid)
        sh("ip", "link", "set", f"m{self.index}", "master", "switch", "up")
        sh(*self.inside, "sh", "-c", f"ip link set lo up; ip address add {self.host}/24 dev eth0; ip link set eth0 up")

    def tool(self, name, *args, check=True):
        sh(*self.inside, "setpriv", "--reuid=postgres", "--regid=postgres", "--init-groups", self.binaries / name, *args,
           check=check)

    def admin(self, statement):
        with contextlib.closing(connect(f"postgresql://postgres@{self.host}/postgres", "SELECT")) as connection:
            return ask(connection, statement)

    def signal(self, which):
        with contextlib.suppress(OSError):
            first = int((self.folder / "postmaster.pid").read_text().split()[0])
            os.kill(first, signal.SIGSTOP)
            for pid in [*map(int, Path(f"/proc/{first}/task/{first}/children").read_text().split()), first]:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, which)

    def stop(self):
        self.signal(signal.SIGCONT)
        super().stop()

    def power_cycle(self):
        """The machine says no goodbye, and boots again with the same disk."""
        sh("ip", "link", "delete", f"m{self.index}")
        self.signal(signal.SIGKILL)
        self.holder.stdin.close()
        time.sleep(1)
        (self.folder / "postmaster.pid").unlink()
        self.plug_in()
        self.start()

    def backup(self, name="old"):
        image = Path(f"{self.folder}.{name}")
        sh("setpriv", "--reuid=postgres", "--regid=postgres", "--init-groups", f"{PGBIN}/pg_basebackup", "-h", self.host,
           "-D", image, "-c", "fast", "--no-sync")
        return image

    def restore(self, image):
        self.stop()
        shutil.rmtree(self.folder)
        sh("cp", "-a", image, self.folder)
        self.start()

    def wipe(self):
        self.stop()
        shutil.rmtree(self.folder)
        self.initialize()

    def lsn(self):
        """The consistent LSN as a number, or None if the server refuses."""
        answer = attempt(self, "SELECT tidemark.consistent_lsn()")
        return None if isinstance(answer, str) else number(answer[0][0])


class Cluster(Rig):
    """A source, the named servers, and nodes. In `sites`, {name} stands for the URI of a server."""

    def __init__(self, servers, sites, config="channels = 4", nodes=None, versions=None, settings=None):
        super().__init__(keep=bool(os.environ.get("KEEP")))
        self.names, self.sites, self.more = ["source", *servers.split()], sites, config
        self.nodes = {"one": f"roles = {ALL_ROLES}"} if nodes is None else nodes
        self.versions, self.settings, self.processes = versions or {}, settings or {}, {}

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        sh("sh", "-c", "ip link add switch address 02:00:00:00:01:01 type bridge;"
           "ip address add 10.77.0.1/24 dev switch; ip link set switch up")
        self.folder = Path(tempfile.mkdtemp(prefix="repro-"))
        shutil.chown(self.folder, "postgres")
        self.folder.chmod(0o755)
        self.callback(lambda: self.keep or shutil.rmtree(self.folder, ignore_errors=True))
        try:
            with concurrent.futures.ThreadPoolExecutor(8) as pool:
                self.servers = dict(zip(self.names, pool.map(self.machine, self.names)))
        except BaseException:
            self.close()
            raise
        self.__dict__.update(self.servers)
        self.replica = self.servers[self.names[1]]
        self.config = self.folder / "tidemark.toml"
        self.configure(self.sites)
        self.callback(self.kill)
        return self

    def machine(self, name):
        version = self.versions.get(name)
        server = Machine(self.folder / name, 10 + self.names.index(name), release(version) if version else PGBIN,
                         self.settings.get(name, ""))
        self.callback(server.stop)
        return server

    def configure(self, sites):
        nodes = "".join(f"[nodes.{name}]\n{text}\nport = {7100 + 10 * i}\n" for i, (name, text) in enumerate(self.nodes.items()))
        uris = {name: json.dumps(server.uri) for name, server in self.servers.items()}
        self.config.write_text(f'accept = {ACCEPTED}\nsource = "{self.source.uri}"\n{sites.format(**uris)}\n{self.more}\n{nodes}')

    def start(self, *names, group=None):
        """Without nodes, it is "tidemark run"."""
        for name in names or self.nodes or ["run"]:
            command = ["node", "--name", name] if self.nodes else ["run"]
            with open(self.folder / f"{name}.tidemark.log", "a") as log:
                self.processes[name] = subprocess.Popen(
                    ["./tidemark", *command, "--config", self.config, "--listen", f"127.0.0.1:{self.page(name)}"],
                    stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True, group=group)

    def page(self, name):
        return 8080 + [*self.nodes, name].index(name) if name else 8080

    def kill(self, *names):
        for name in names or list(self.processes):
            process = self.processes.pop(name)
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()

    def log(self):
        return "".join(log.read_text() for log in sorted(self.folder.glob("*.tidemark.log")))

    def get(self, path, node=None):
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                    f"http://127.0.0.1:{self.page(node)}{path}", timeout=20) as answer:
                return answer.status, answer.read().decode().strip()
        except urllib.error.HTTPError as e:
            return e.code, e.read().decode().strip()
        except OSError as e:
            return 0, str(e)

    def status(self, node=None):
        code, body = self.get("/status", node)
        return json.loads(body) if code else {"state": "down", "copies": [], "summary": body}

    def follow(self, schema=BANK, seconds=150):
        """Makes the schema, starts Tidemark, and waits until every copy follows."""
        self.source.sql(f"CREATE TABLE bystander (id serial PRIMARY KEY); {schema}")
        self.start()
        assert self.settled(seconds), f"the set-up has failed: {self.status()['summary']}"

    def settled(self, seconds):
        def all_follow():
            status = self.status()
            return all(each["state"] == "following" for each in [status, *status["copies"], *status.get("sites", [])])
        return eventually(all_follow, seconds, 0.5)

    def gate(self):
        """The process that leads the gate."""
        return self.processes[next(node["name"] for node in self.status()["nodes"] if "gate" in node["leads"])].pid

    def end(self):
        return number(self.source.sql("SELECT pg_current_wal_insert_lsn()")[0][0])

    def reaches(self, server, seconds):
        end = self.end()
        return eventually(lambda: (server.lsn() or 0) >= end, seconds)

    def load(self, per_second=50):
        """Moves money between accounts until the returned event is set, or the case ends."""
        ended = threading.Event()

        def transfer():
            with contextlib.suppress(psycopg2.Error), contextlib.closing(session(self.source)) as connection:
                while not ended.wait(1 / per_second):
                    ask(connection, f"UPDATE accounts SET balance = balance - 1 WHERE id = {random.randint(1, 1000)};"
                                    f"UPDATE accounts SET balance = balance + 1 WHERE id = {random.randint(1, 1000)}")
        threading.Thread(target=transfer, daemon=True).start()
        self.callback(ended.set)
        return ended

    def storage(self, copy, table):
        oid = self.source.sql(f"SELECT '{table}'::regclass::oid")[0][0]
        return copy.sql(f"SELECT oid::regclass FROM pg_class WHERE relkind = 'r' AND relname ~ '^current_.*{oid}'")[0][0]

    def stall(self, copy, table="accounts"):
        """Blocks the workers of a table on one copy, but not its readers, until the returned connection is closed."""
        connection = session(copy)
        ask(connection, f"BEGIN; LOCK {self.storage(copy, table)} IN SHARE MODE")
        return connection


SINGLE = dict(servers="replica", sites="replica = {replica}", nodes={})
TWO_SHARDS = dict(servers="head a b", sites="sites.main.heads = [{head}]\nsites.main.shards = [[{a}], [{b}]]")
ONE_COPY = dict(servers="head a", sites="sites.main.heads = [{head}]\nsites.main.shards = [[{a}]]")
TWO_GATES = {"one": 'roles = ["coordination", "queue", "capture", "apply"]', "g1": 'roles = ["gate"]', "g2": 'roles = ["gate"]'}
TWO_COPIES = dict(servers="head a b", sites="sites.main.heads = [{head}]\nsites.main.shards = [[{a}, {b}]]")
ROWS = """
INSERT INTO postings SELECT i, i FROM generate_series(1, 1000) i;
INSERT INTO holds SELECT i, i, repeat('x', 200) FROM generate_series(1, 50000) i;
"""
LEDGER = BANK + """
CREATE TABLE postings (id int PRIMARY KEY, amount int);
CREATE TABLE holds (id int PRIMARY KEY, amount int, note text);
""" + ROWS
ON_SHARD_0 = 'channels = 4\nplan."public.postings" = 0\nplan."public.holds" = 2\nplan."public.accounts" = "0-3"'
TWO_HEADS = dict(servers="first second a b", sites="sites.main.heads = [{first}, {second}]\nsites.main.shards = [[{a}, {b}]]")
CREATING_A_SLOT = "SELECT 1 FROM pg_stat_activity WHERE backend_type = 'walsender' AND wait_event = 'transactionid'"
