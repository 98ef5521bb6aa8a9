"""Lines of a timetable in which an operator or a user does something that takes several steps. A part of the Conductor."""
import contextlib
import os
import threading
import time

from common import Connection, Part, SqlError
from machines import make_template, sh
from readers import Reader

USERS_OBJECTS = """
    create schema mine;
    create table mine.notes (id int primary key, fate odd.fate default 'kept', mood kinds.mood);
    insert into mine.notes values (1, 'kept', 'calm'), (2, 'gone', null);
    create view mine.holds as select id, v from bank.holds;
    create view mine.book as select id, v from dept0.book0;
    create view mine.doomed as select id, fate, size from odd.doomed;
    create materialized view mine.saved as select id, fate from odd.doomed;
    create function mine.held() returns bigint return (select count(*) from bank.holds);
    create function mine.doomed() returns bigint return (select count(size) from odd.doomed);
    grant select on bank.holds, dept0.book0, mine.holds to clerk"""
INVENTORY = """
    select array(select 'relation ' || relname from pg_class where relnamespace = 'mine'::regnamespace
      union all select 'function ' || proname from pg_proc where pronamespace = 'mine'::regnamespace
      union all select 'default ' || adnum from pg_attrdef where adrelid = 'mine.notes'::regclass
      union all select 'note ' || n::text from mine.notes n
      union all select 'saved ' || s::text from mine.saved s
      union all select 'grant ' || name from unnest('{bank.holds,dept0.book0,mine.holds}'::text[]) name
        where has_table_privilege('clerk', to_regclass(name), 'select') order by 1)"""


class Operations(Part):
    furnished = None  # The server that has a user's own objects.

    def serving(self):
        return self.resolve(["@head" if self.layout.sharded else "replica"])[0]

    def answer(self, name, text):
        """One value, or the SQLSTATE."""
        try:
            return self.sql(name, text)[0][0]
        except SqlError as error:
            return error.state

    def write_config(self):
        (self.layout.box / "next.toml").write_text(self.layout.config(self.decoding, self.left_out, self.absent))
        os.replace(self.layout.box / "next.toml", self.layout.config_file)

    # Users of the replica.

    def own_objects(self):
        """A user builds on the replica's tables and types. From now on every calm takes stock of that."""
        server = self.serving()

        def furnish():
            with contextlib.suppress(SqlError):
                return self.sql(server, f"{USERS_OBJECTS}; {INVENTORY}", 30)[0][0]
        objects = self.wait_until(furnish, 60)
        assert objects, "a user cannot create objects on the replica"
        self.furnished = server
        self.notes.add("furnished", server=server, objects=objects)

    def pull_the_rug(self):
        """The source changes, and then drops, what that user has built on."""
        for change in ("alter table odd.doomed alter size type text", "alter type odd.fate rename value 'gone' to 'lost'",
                       "alter table odd.doomed drop size", "drop table odd.doomed", "drop type odd.fate"):
            self.sql("source", change, 60)
            time.sleep(2)

    def take_stock(self, when):
        if self.furnished:
            self.notes.add("stock", server=self.furnished, when=when, objects=self.answer(self.furnished, INVENTORY))

    def old_snapshots(self, seconds):
        """Readers take a snapshot now, and read their first table after 3, 6, 9... seconds."""
        def read(site, server, idle):
            Reader(self.layout, self.sweeps, site, [server]).read("old snapshot", ["bank.holds", "bank.bulk", "bank.documents"], pause=0, idle=idle)
        for thread in [self.in_background(read, site, server, idle) for site, servers in self.layout.readable.items() for server in servers
                       for idle in range(3, int(seconds) + 1, 3)]:
            thread.join()

    def pins(self, seconds: float) -> None:
        """Reports at a pin, one after another on each server."""
        deadline = time.time() + seconds

        def report(site: str, server: str) -> None:
            while time.time() < deadline:
                Reader(self.layout, self.sweeps, site, [server]).pinned_report()
                time.sleep(0.5)
        for thread in [self.in_background(report, site, server) for site, servers in self.layout.readable.items() for server in servers]:
            thread.join()

    # Users of the source.

    def refresh_all(self, seconds):
        """One transaction refreshes every materialized view of the database, as a nightly job would, while DDL goes on."""
        start = time.time()
        with contextlib.closing(Connection(self.layout.uri("source"), 60, "a refresh of all views")) as user:
            try:
                for name, in user.query("begin; select oid::regclass::text from pg_class where relkind = 'm'"):
                    user.query(f"refresh materialized view {name}")
                time.sleep(3)
                self.time_a_mark("a refresh of all views", seconds)
                time.sleep(max(0, start + seconds - time.time()))
                user.query("commit")
            except SqlError as error:
                self.notes.add("source_error", start=start, writer="refresh", state=error.state, message=error.message)

    @contextlib.contextmanager
    def insisting(self, server="source", at_once=False):
        """An ordinary client that reconnects and says BEGIN READ WRITE. Gives the rows that it was told are committed, and when it wrote each."""
        committed, stop = {}, threading.Event()

        def write():
            with contextlib.closing(Connection(self.layout.uri(server, "teller"), 10)) as client:
                while not stop.wait(0.02):
                    with contextlib.suppress(SqlError):
                        row = client.value("begin read write; insert into odd.insisted default values returning id")
                        written = time.time()
                        client.query("commit")
                        committed[row] = written
        thread = self.in_background(write)
        self.wait_until(lambda: at_once or committed, 10)
        try:
            yield committed
        finally:
            stop.set()
            thread.join()

    def hold_a_resync(self, site):
        """Leaves a table in the middle of its resync, which waits for the returned session. The table's rows have never changed."""
        writer = Connection(self.layout.uri("source"), 10)
        writer.query("begin; update odd.archive set v = v where id = 1")
        self.resync("odd.archive")
        self.wait_until(lambda: self.ask_site(site, "select count(*) from odd.archive") is None, 10)
        return writer

    # Operators.

    def reselect(self):
        """Of two tables, the one that was replicated is excluded and the other included. Both are written meanwhile."""
        joining, server, start = self.left_out, self.serving(), time.time()
        self.left_out = leaving = "odd.here" if joining == "odd.there" else "odd.there"
        self.write_config()
        answers = []

        def arrived():
            lsn, rows = self.sql("source", f"insert into {leaving} values (1); insert into {joining} values (1); commit; "
                                           f"select pg_current_wal_insert_lsn(), count(*) from {joining}")[0]
            if self.wait_until(lambda: self.ask(server, f"select tidemark.consistent_lsn() >= '{lsn}'"), 10):
                answers.append([rows, *(self.answer(server, f"select count(*) from {table}") for table in (joining, leaving))])
            return answers and answers[-1] == [rows, rows, "42P01"]
        done = self.wait_until(arrived, self.layout.patience)
        restored = self.wait_until(lambda: self.ask("source", f"select relreplident = 'd' from pg_class where oid = '{leaving}'::regclass"), 30)
        self.notes.add("reselected", start=start, server=server, done=bool(done), answers=answers, identity_restored=bool(restored))

    # Another server answers at the source's address, and then the right one is back.

    def restore(self, name, seconds):
        """The source returns with its last image: first as it was, and then with more WAL than the replica has."""
        self.stand_in(name, "restored", self.machines[name].image_folder, seconds)
        self.stand_in(name, "forked", self.machines[name].image_folder, seconds)

    def stranger(self, name, seconds):
        data = make_template(self.machines[name].binaries, "stranger")
        self.stand_in(name, "another", data, seconds)

    def stand_in(self, name, what, data, seconds):
        machine, layout = self.machines[name], self.layout
        real, others = machine.disk / "real", [layout.host(other) for other in layout.names if other != name]
        self.flag("away")
        self.wait_until(lambda: self.ask(name, "select count(*) = 0 from pg_stat_activity where application_name = 'check writer' "
                                               "and (state <> 'idle' or state_change > now() - interval '1 s')"), 30)
        last = self.sql(name, "select pg_current_wal_insert_lsn()")[0][0]
        with machine.filtering("input", others, "meta l4proto tcp reject with tcp reset"):
            with machine.counted("kept_down"):
                machine.halt()
                machine.data.rename(real)
                sh("cp", "-a", data, machine.data)
            assert self.wait_until(lambda: self.ask(name, "select 1"), 60), "the stand-in does not start"
            while what == "forked" and self.sql(name, f"select pg_current_wal_lsn() < '{last}'::pg_lsn + 1000000")[0][0]:
                self.sql(name, "update bank.branches set v = v + 1; update bank.bulk set v = v + 1", 60)
        start = time.time()
        while time.time() < start + seconds:
            self.ask(name, "update bank.branches set v = v + 1")
            time.sleep(0.2)
        waited = self.tidemark("wait", "--timeout", "3s", timeout=40)
        if what != "forked":
            self.notes.add("resync_from_stand_in", what=what,
                           **self.tidemark("resync", "--all", "--yes", "--no-wait", "--without-cutoff=*", timeout=60))
        self.notes.add("stand_in", what=what, start=start, waited=waited["code"])
        with machine.counted("kept_down"):
            machine.halt()
            sh("rm", "-r", machine.data)
            real.rename(machine.data)
        self.wait_until(lambda: self.ask(name, "select 1"), 60)
        self.flag("away", False)
        self.time_a_mark("the right source is back", 90)

    # Plain roles.

    def grant(self):
        """What docs/operating/security.md asks of an administrator: before the first start, and before `verify` reads new tables."""
        def run():
            with contextlib.suppress(SqlError):  # It can meet the writers' DDL.
                return self.sql("source", f"{script['output']}; select 1", 60)
        if self.layout.roles_of_tidemark == "plain":
            script = self.tidemark("grants")
            assert script["code"] == 0 and self.wait_until(run, 30), script

    def note_roles(self):
        for name in self.layout.having("source", "copy") if self.layout.roles_of_tidemark == "plain" else []:
            self.notes.add("roles", server=name, superuser=self.ask(name, """
                select bool_or(rolsuper) from pg_stat_activity join pg_roles r on r.oid = usesysid where application_name like 'tidemark%'"""))
