"""Lines of a timetable in which a user makes one unusual request. A part of the Conductor."""
import contextlib
import time
from pathlib import Path

import exports
from common import Connection, Part, SqlError, parse_lsn
from layout import PASSWORD

FIRED = "the trigger of a user has fired for Tidemark"
# `seen` raises 22012 for a row of bank.tellers that the transaction does not see.
CONDITIONS = """
    begin isolation level repeatable read;
    select set_config('check.rows', string_agg(v::text, ',' order by id), true) from bank.tellers;
    create function pg_temp.seen(bigint, bigint) returns bool stable cost 1e-45 language plpgsql
      as $$ begin return 1 / (split_part(current_setting('check.rows'), ',', $1::int + 1) = $2::text)::int = 1; end $$;
    create function pg_temp.known(bigint, bigint) returns bool stable cost 1e-45 language plpgsql
      as $$ begin return 1 / ($1::text = any (string_to_array(current_setting('check.rows'), ',')))::int = 1; end $$;
    create operator pg_temp.=== (function = pg_temp.known, leftarg = bigint, rightarg = bigint);
    set local role reader"""

# As docs/operating/monitoring.md lists them.
STATUS_FIELDS = {
    "": "state summary consistent_lsn gate_lsn lag_ms lag_bytes waiting_for closed_is_known closed throttled copying warnings concerns capture",
    "channels": "channel tables watermark_lsn resolved_lsn lag_ms queued_bytes node problem", "source": "lsn read_lsn retained_bytes limit_bytes problem refused",
    "queues": "bytes cap_bytes",
    "decoding": "decoder reason fallbacks last_fallback audited_transactions mismatch fell_back proven_release",
    "nodes": "name host roles up leads channels problem safe_to_stop", "copies": "name state consistent_lsn lag_ms read problem",
    "sites": "name state summary consistent_lsn gate_lsn lag_ms waiting_for closed readable head"}


class Users(Part):
    last_cutoff: str | None = None

    def ask_for(self, promise, what, server, sql, *allowed):
        """Records the answer or the SQLSTATE. A request that can be retried is retried."""
        answers = []
        self.wait_until(lambda: answers.append(self.answer(server, sql)) or answers[-1] in allowed or answers[-1] not in ("40001", "08006", "timeout"), 20)
        self.notes.add("asked", promise=promise, what=what, server=server, answer=answers[-1], allowed=allowed)

    def arrive(self, sql):
        """Runs this on the source, and returns the server that answers once it is there."""
        lsn = self.sql("source", f"{sql}; commit; select pg_current_wal_insert_lsn()", 60)[0][0]
        self.wait_until(lambda: self.ask(self.serving(), f"select tidemark.consistent_lsn() >= '{lsn}'"), 60)
        return self.serving()

    # On the replica.

    def close_books(self) -> None:
        """Creates a cut-off, which Reader.cutoffs then reads for the rest of the pass."""
        if self.layout.real_tables and not self.layout.sharded:  # No site keeps cut-offs.
            return
        name = f"closed at {time.time():.3f}"
        with contextlib.closing(Connection(self.layout.uri("source"), 60)) as source:
            try:
                source.query(f"begin; select tidemark_cutoff.create('rolled back at {time.time():.3f}'); rollback")
                before = source.query(f"select pg_current_wal_insert_lsn(), tidemark_cutoff.create('{name}')")[0][0]
            except SqlError as error:
                if "would lack table" in error.message:  # A resync is under way.
                    return
                raise
            after = source.value("select pg_current_wal_insert_lsn()")
        self.notes.add("cutoff", name=name, above=parse_lsn(before), up_to=parse_lsn(after))
        self.last_cutoff = name

    def export(self, last: bool = False) -> None:
        """Each site at the latest cut-off, or at the end as it is now."""
        cutoffs = {site: None if last or self.layout.readable[site][0] in self.layout.real_tables else self.last_cutoff for site in self.sites()}
        for thread in [self.in_background(exports.export, self.layout, self.notes, self.tidemark, site, cutoff, last) for site, cutoff in cutoffs.items()]:
            thread.join()

    def connect_and_wait(self) -> None:
        """What a new session gets, and the errors of `wait_for_lsn`."""
        def record(promise: int, what: str, uri: str, sql: str, allowed: str) -> None:
            with contextlib.closing(Connection(uri, 10)) as reader:
                try:
                    answer = reader.value(sql)
                except SqlError as error:
                    answer = error.state
            self.notes.add("asked", promise=promise, what=what, answer=answer, allowed=[allowed])
        layout, server = self.layout, self.serving()
        for servers in layout.readable.values():
            for name in servers:
                record(111, f"a session on {name}", layout.reader_uri(name), "show transaction_read_only", "off" if name == server and len(servers) > 1 else "on")
            for order in [servers, servers[::-1]] * (len(servers) > 1):
                record(182, "a list of heads", f"postgresql://reader@{','.join(map(layout.host, order))}/bank?target_session_attrs=read-write",
                       "select host(inet_server_addr()) from tidemark.consistent_lsn()", layout.host(server))
        record(225, "in a transaction", layout.reader_uri(server), "begin; call tidemark.wait_for_lsn('FFFF/0', '1 s'); select 'returned'", "2D000")
        record(225, "at its timeout", layout.reader_uri(server), "call tidemark.wait_for_lsn('FFFF/0', '0.2 s')", "57014")
        status = self.wait_until(self.status, 10)
        missing = [f"{part}.{field}" for part, fields in STATUS_FIELDS.items() for field in fields.split()
                   if field not in ((status[part][0] if isinstance(status[part], list) else status[part]) if part else status)]
        self.notes.add("asked", promise=228, what="fields are missing", answer=missing, allowed=[[]])

    def misuse(self):
        """Writes to a table, and reads without the right."""
        server = self.serving()
        for sql in ("insert into bank.branches values (-1, 0)", "update bank.branches set v = 1", "delete from bank.branches",
                    "truncate bank.branches", "select from bank.branches for share"):
            self.ask_for(19, sql, server, f"begin; {sql}; rollback; select 'done'", "55000", "0A000", "42809", "42501", "25006")
        storage = self.sql(server, "select oid::regclass::text from pg_class where relnamespace = 'tidemark_data'::regnamespace and relname ~ 'branches' "
                                   "and relkind in ('r', 'p', 'f', 'v')")
        for table in ["bank.branches"] + [name for name, in storage]:
            self.ask_for(62, "a table that was not granted", server, f"set role teller; select count(*) from {table}", "42501")

    def peek(self):
        """A reader's own functions in its conditions, on a table that always has replaced rows."""
        for promise, what, condition in ((19, "a reader's function", "pg_temp.seen(id, v)"),
                                         (62, "a reader's operator under ANY", "v operator(pg_temp.===) any ('{0}')")):
            self.ask_for(promise, what, self.serving(), f"{CONDITIONS}; select count(*) from bank.tellers where {condition}", 24)

    def only_the_parent(self):
        server = self.arrive("create table odd.ledger (id int primary key); create table odd.old (primary key (id)) inherits (odd.ledger); "
                             "insert into odd.old values (1)")
        self.ask_for(18, "ONLY", server, "select count(*) from only odd.ledger", 0, "0A000")
        self.sql(server, "create function public.own_rows() returns setof int stable language sql as 'select id from only odd.ledger'; "
                         "create view public.report as select * from public.own_rows()")
        self.ask_for(18, "ONLY in a function behind a view", server, "select count(*) from public.report", 0, "0A000")
        self.sql(server, "drop view public.report; drop function public.own_rows")
        self.arrive("drop table odd.old, odd.ledger")

    def sort_names(self):
        server = self.arrive("create table odd.named (id int primary key, t regclass); insert into odd.named values (1, 'odd.pairs'), (2, 'odd.marks')")
        self.ask_for(18, "ORDER BY a regclass", server, "select array_agg(id order by t) from odd.named", [1, 2], "42883", "40001")
        self.arrive("drop table odd.named")

    # On the source.

    def load_unlogged(self):
        self.arrive("""create table odd.staging (id int primary key); alter table odd.staging owner to clerk;
            create procedure odd.load() security definer language plpgsql as 'begin alter table odd.staging set unlogged; end';
            alter procedure odd.load owner to clerk""")
        self.ask_for(42, "SET UNLOGGED in a procedure", "source", "set session authorization teller; call odd.load(); select 'done'", "done")
        self.arrive("drop procedure odd.load; drop table odd.staging")

    def tidemarks_sequences(self):
        return [name for name, in self.sql("source", "select oid::regclass::text from pg_class where relkind = 'S' and relnamespace::regnamespace::text ~ '^tidemark'")]

    def write_ahead(self):
        for _ in range(5):
            self.sql("source", "select pg_logical_emit_message(false, '', ''), pg_switch_wal()")

    def queue_locks(self):
        """An ordinary role keeps reading each of Tidemark's sequences, and asks for a lock on it in another session."""
        def queue(name):
            with contextlib.suppress(SqlError):
                self.sql("source", f"set role teller; create rule r as on insert to {name} do nothing", 60)
        with contextlib.ExitStack() as sessions:
            for name in self.tidemarks_sequences():
                with contextlib.suppress(SqlError):
                    sessions.enter_context(contextlib.closing(Connection(self.layout.uri("source", "teller"), 10))).query(f"begin; table {name}")
                    self.in_background(queue, name)
            time.sleep(1)
            self.write_ahead()
            self.time_a_mark("a lock on Tidemark's sequences", 15)

    def users_triggers(self):
        self.sql("source", f"""
            create function odd.fired() returns event_trigger language plpgsql
              as $$ begin if current_setting('application_name') ~ '^tidemark' then raise warning '{FIRED}'; end if; end $$;
            create event trigger users_own on ddl_command_end execute function odd.fired()""", 60)

    def count_firings(self):
        self.sql("source", "drop event trigger users_own; drop function odd.fired", 60)
        self.notes.add("asked", promise=45, what="an event trigger", answer=self.machines["source"].log_file.read_text().count(f"WARNING:  {FIRED}"), allowed=[0])

    # At the end.

    def look_for_the_password(self):
        """The servers ask for none, but Tidemark is given one."""
        places = {path.name: path for path in [*self.layout.logs.iterdir(), *self.layout.record.glob("*.jsonl")]}
        places.update({f"the command line of {path.parent.name}": path for path in Path("/proc").glob("[0-9]*/cmdline")})
        for name, path in places.items():
            with contextlib.suppress(OSError):
                self.notes.add("asked", promise=65, what="shows the password", server=name, answer=path.read_bytes().count(PASSWORD.encode()), allowed=[0])
