"""The clients of the replica. They only record; judge.py decides what was right."""
import json
import random
import ssl
import time
import urllib.error
import urllib.request

from common import ACCOUNT_PARTITIONS, BOOKS, CALENDAR, FIXED, SCRATCH_TABLES, Connection, SqlError, digest_columns, parse_lsn

STATE = "tidemark.consistent_lsn(), (select array_agg(v order by id) from bank.tellers)"
OTHERS = ["bank.events", "bank.documents", "bank.closable", "bank.quiet", "bank.branches", "bank.tellers"]


def digest_query(table, fan_out=False):
    if fan_out and table in FIXED:
        shards = f"tidemark.fan_out('{table}', 'select {digest_columns(table)} from shard') as (c bigint, h bigint)"
        return f"(select array[sum(c), sum(h)]::bigint[] from {shards})"
    return f"(select array[c, h] from (select {digest_columns(table)} from {table} t) d)"


def all_tables(day):
    postings = ["bank.postings"] + [f"bank.postings_{d}" for d in range(max(0, day - 5), day + 2)]
    return BOOKS + ACCOUNT_PARTITIONS + SCRATCH_TABLES + FIXED + OTHERS + postings + ["bank.accounts"]


class Reader:
    """Reads from one of its servers, and goes to the next after an error."""

    def __init__(self, layout, recorder, site, servers, timeout=20):
        self.recorder, self.site, self.servers = recorder, site, servers
        self.connections = [Connection(layout.uri(server), timeout) for server in servers]
        self.turn, self.day = 0, 0

    def read(self, kind, tables, pause=None, fan_out=False, first=None, **notes):
        """One statement or, with a pause between the tables, one transaction. Returns the SQLSTATE of an error, or None."""
        connection, queries = self.connections[self.turn], [digest_query(table, fan_out) for table in tables]
        entry = {"start": time.time(), "site": self.site, "server": self.servers[self.turn], "kind": kind, **notes}
        asked = tables
        try:
            if first:
                connection.query(first)
                entry["start"] = time.time()
            if pause is None:
                lsn, counts, *digests = connection.query(f"select {', '.join([STATE] + queries)}")[0]
            else:
                asked, digests = [], []
                connection.query("begin isolation level repeatable read; select tidemark.consistent_lsn()")
                entry["snapshot"] = True
                lsn, counts = connection.query(f"select {STATE}")[0]
                for table, query in zip(tables, queries):
                    time.sleep(pause)
                    asked = [table]
                    digests.append(connection.value(query))
                again = connection.query(f"select {STATE}")[0]
                entry["changed"] = again != (lsn, counts)
                connection.query("commit")
        except SqlError as error:
            self.recorder.add("error", tables=asked, state=error.state, message=error.message, **entry)
            self.turn = (self.turn + 1) % len(self.servers)
            return error.state
        self.recorder.add("read", lsn=parse_lsn(lsn), counts=counts, digests=list(zip(tables, digests)), **entry)
        if counts and len(counts) > CALENDAR:
            self.day = counts[CALENDAR]
        return None

    def repeat(self, step, pause):
        while True:
            failed = step(self)
            time.sleep(max(pause, 0.5) if failed and len(self.servers) == 1 and pause > 0.03 else pause)

    def probe(self):
        """Gives the lag, and the time without an answer."""
        return self.read("probe", ["bank.quiet", "bank.branches"])

    def transfers(self):
        tables = random.sample(BOOKS, 3) + [random.choice(ACCOUNT_PARTITIONS), random.choice(OTHERS), "bank.holds"]
        return self.read("transfers", tables, pause=random.choice([None, None, 0.03]))

    def parents(self):
        return self.read("parents", [random.choice(["bank.accounts", "bank.accounts", "bank.postings"]), "bank.holds"])

    def transient_tables(self):
        table = random.choice(SCRATCH_TABLES + [f"bank.postings_{max(0, self.day + offset)}" for offset in (-4, -3, 0, 1)])
        return self.read("transient", [table], pause=random.choice([None, 0.05])) not in (None, "42P01")

    def large_tables(self):
        return self.read("fan_out", ["bank.holds", random.choice(FIXED[1:])], fan_out=True)

    def long_report(self):
        """Keeps off the tables whose shape changes, since a schema change would end it."""
        return self.read("long", ["bank.holds", "bank.quiet", "bank.documents", "bank.tellers"] * 4, pause=random.uniform(0, 3))

    def watch_closed(self, table):
        """Stays on a table for as long as it is refused by a server that answers for others."""
        while True:
            turn = self.turn
            if self.read("single", [table]) != "40001":
                return
            self.turn = turn
            if self.read("single", []):
                return
            self.recorder.add("refused", site=self.site, table=table)
            time.sleep(0.3)

    def sweep(self, label):
        """Reads every table, and tries each until it is answered or denied, for a minute in all."""
        deadline, unread = time.time() + 60, {}
        while self.read("sweep", [], label=label) and time.time() < deadline:
            time.sleep(0.3)
        for table in all_tables(self.day):
            while (state := self.read("sweep", [table], label=label)) not in (None, "42P01") and time.time() < deadline:
                time.sleep(0.3)
            if state:
                unread[table] = state
        self.recorder.add("sweep", site=self.site, label=label, unread=unread)


def watch_server(layout, recorder, name):
    """Records when a server begins to take connections and, on a copy, how far its channels are apart."""
    connection, up = Connection(layout.uri(name), 3), True
    while True:
        time.sleep(0.05 if up else 0.1)
        try:
            if connection.connection is None:
                started = connection.value("select pg_postmaster_start_time()::text")
                if not up:
                    recorder.add("up", server=name, started=started)
            up = True
            if layout.clustered and layout.roles[name] == "copy":
                rows = connection.value("select json_agg(p) from tidemark.progress p") or []
                applied = [parse_lsn(row["applied_lsn"]) for row in rows if row["applied_lsn"]]
                resolved = [parse_lsn(row["resolved_lsn"]) for row in rows if row["resolved_lsn"]]
                if applied and resolved:
                    recorder.add("skew", server=name, bytes=max(applied) - min(resolved))
            else:
                connection.query("select")
        except SqlError as error:
            up = up and not error.state.startswith(("08", "57", "timeout"))
            time.sleep(0.1)


def watch_source(layout, recorder):
    """Records the writers that wait for a lock of some session other than the test's own."""
    connection = Connection(layout.uri("source"), 5)
    while True:
        time.sleep(0.2)
        try:
            for seconds, holder, query in connection.query("""
                    select extract(epoch from now() - l.waitstart)::float, h.application_name, left(h.query, 100)
                    from pg_locks l join pg_stat_activity w using (pid), pg_stat_activity h
                    where not l.granted and w.application_name = 'fault test writer' and h.pid = any (pg_blocking_pids(w.pid))
                      and h.application_name not like 'fault test%' and h.backend_type <> 'autovacuum worker'"""):
                recorder.add("blocked", seconds=seconds or 0, holder=holder, query=query)
        except SqlError:
            pass


def watch_status(layout, recorder, node):
    context = None
    if layout.clustered:
        context = ssl.create_default_context(cafile=layout.certs / "ca.pem")
        context.check_hostname = False
        context.load_cert_chain(layout.certs / "operator.pem")

    def get(path):
        time.sleep(0.1)
        start = time.time()
        try:
            with urllib.request.urlopen(f"http{'s' if context else ''}://{layout.page(node)}{path}", timeout=3, context=context) as answer:
                return start, answer.status, answer.read().decode()
        except urllib.error.HTTPError as error:
            return start, error.code, ""

    while True:
        try:
            start, code, body = get("/status")
            status = json.loads(body) if code == 200 else {}
            for site in status.get("sites") or []:
                closed = site.get("closed") or {}
                recorder.add("status", start=start, node=node, site=site["name"], state=site["state"], summary=site["summary"][:300],
                             lsn=parse_lsn(site.get("consistent_lsn") or "0/0"),
                             closed=[table["name"] for table in closed.get("tables", [])],
                             throttled=bool(status.get("throttled")), decoder=(status.get("decoding") or {}).get("decoder"),
                             copies={copy["name"]: copy["state"] for copy in status.get("copies") or []})
            for site in layout.readable:
                allow = random.random() < 0.5
                start, code, _ = get(f"/readyz?lag=2s&site={site}" + "&closed=allow" * allow)
                recorder.add("readyz", start=start, node=node, site=site, code=code, allows_closed=allow)
        except Exception:  # A node that is down, or dies in the middle of an answer, reports nothing.
            time.sleep(0.2)
