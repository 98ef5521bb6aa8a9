"""The load on the source.

Each transaction locks what it will change, and asks the source for the digest of those rows before and after its statements. The
difference goes into the record. Digests add up, so the source's state after any set of transactions follows without a model of SQL.
All writers take their locks in one order, so a deadlock cannot be theirs.
"""
import random
import subprocess
import time
from dataclasses import dataclass, field

from common import ACCOUNT_PARTITIONS, BOOKS, CALENDAR, Connection, SqlError, digest_columns, parse_lsn
from readers import Reader

SLICE = 10**9  # Writer w owns the keys from (w + 1) * SLICE on.


@dataclass
class Transaction:
    statements: list = field(default_factory=list)
    scopes: list = field(default_factory=list)  # (table, condition, parent or None)
    ddl: list = field(default_factory=list)  # The kind of each DDL statement.
    rollback: bool = False

    def change(self, table, condition, *statements, parent=None):
        self.scopes.append((table, condition, parent))
        self.statements += statements

    def alter(self, kind, *statements):
        self.ddl.append(kind)
        self.statements += statements

    def undone(self, *statements):
        self.statements += ["savepoint s", *statements, "rollback to s"]

    def digests(self):
        calls = (f"digest_of('{table}', $${digest_columns(table)}$$, $${condition}$$)" for table, condition, _ in self.scopes)
        return ", ".join(["pg_current_wal_insert_lsn()", *calls])

    def difference(self, before, after):
        total = {}
        for (table, _, parent), old, new in zip(self.scopes, before, after):
            exists, rows, hashes = (b - a for a, b in zip(old, new))
            for name, delta in [(table, (exists, rows, hashes))] + ([(parent, (0, rows, hashes))] if parent else []):
                total[name] = [a + b for a, b in zip(total.get(name, (0, 0, 0)), delta)]
        return {name: delta for name, delta in total.items() if any(delta)}


class Writer:
    pause = 1.0
    falls_silent = True
    runs_ddl = False

    def __init__(self, layout, recorder, number):
        self.layout, self.recorder, self.number = layout, recorder, number
        self.source = Connection(layout.uri("source"), 240, "fault test writer")
        self.random = random.Random()
        self.base = (number + 1) * SLICE
        self.count = None

    def prepare(self, tx, n):
        """Takes the locks for this writer's n-th transaction, and fills in its statements."""
        raise NotImplementedError

    def after_commit(self, lsn):
        pass

    def lock(self, tables, mode, then="select 1"):
        return self.source.query(f"lock {', '.join('only ' + table for table in sorted(tables))} in {mode} mode; {then}")

    def run(self):
        while True:
            time.sleep(self.random.uniform(0.5, 1.5) * self.pause)
            # For three seconds in 37 the source is almost idle.
            while self.runs_ddl and (self.layout.record / "no-ddl").exists() or self.falls_silent and time.time() % 37 < 3:
                time.sleep(0.05)
            start = time.time()
            try:
                if self.count is None:
                    self.recover()
                self.transact(start)
            except SqlError as error:
                self.recorder.add("source_error", start=start, writer=self.number, state=error.state, message=error.message)
                self.count = None
                time.sleep(1)

    def recover(self):
        """Finds out whether the last transaction committed. The advisory lock waits for this writer's previous session to end."""
        self.count, lsn = self.source.query(
            f"select pg_advisory_lock({self.number}); "
            f"select v, pg_current_wal_insert_lsn() from bank.tellers where id = {self.number}")[0]
        self.recorder.add("commit", writer=self.number, n=self.count, lsn=parse_lsn(lsn))

    def transact(self, start):
        n, tx = self.count + 1, Transaction()
        self.source.query("begin")
        self.prepare(tx, n)
        tx.change("bank.tellers", f"id = {self.number}", f"update bank.tellers set v = {n} where id = {self.number}")
        _, *before = self.source.query(f"select {tx.digests()}")[0]
        lsn, *after = self.source.query("; ".join(tx.statements + [f"select {tx.digests()}"]))[0]
        if tx.rollback:
            self.source.query("rollback")
            return
        self.recorder.add("write", start=start, writer=self.number, n=n, lsn=parse_lsn(lsn), ddl=tx.ddl,
                          delta=tx.difference(before, after))
        lsn = self.source.value("commit; select pg_current_wal_insert_lsn()")
        self.recorder.add("commit", writer=self.number, n=n, lsn=parse_lsn(lsn), acknowledged=True)
        self.count = n
        self.after_commit(lsn)


class Transfers(Writer):
    """Moves money between two shared accounts, with postings, a hold, and rows in a few other tables."""

    def __init__(self, layout, recorder, number):
        super().__init__(layout, recorder, number)
        self.pause = 16 / layout.rate

    def prepare(self, tx, n):
        key, amount = self.base + n, self.random.randrange(1, 1000)
        accounts, books = self.random.sample(range(1600), 2), self.random.sample(BOOKS, 2)
        day = self.lock(
            books + ["bank.accounts", "bank.postings", "bank.events", "bank.closable"], "row exclusive",
            f"select from bank.accounts where id in {tuple(accounts)} order by id for update; "
            f"select v from bank.tellers where id = {CALENDAR}")[0][0]
        for account, change in zip(accounts, (amount, -amount)):
            update = f"update bank.accounts set v = v + {change} where id = {account}"
            tx.change(ACCOUNT_PARTITIONS[account // 50], f"id = {account}", update, parent="bank.accounts")
        postings = f"({key}, {day}, {amount}, {accounts[0]}), ({-key}, {day}, {-amount}, {accounts[1]})"
        tx.change(f"bank.postings_{day}", f"id in ({key}, {-key})",
                  f"insert into bank.postings (id, day, v, account) values {postings}", parent="bank.postings")
        tx.change("bank.holds", f"id in ({key}, {key - 20})",
                  f"insert into bank.holds values ({key}, {amount}, {n % 10})", f"delete from bank.holds where id = {key - 20}")
        tx.change("bank.journal", f"id = {key}", f"insert into bank.journal values ({key}, {amount})")
        for book in books:
            self.write_book(tx, book, amount)
        self.write_rare_tables(tx, n, amount)
        if self.random.random() < 0.1:
            tx.undone(f"update bank.accounts set v = -1 where id = {accounts[0]}", f"delete from bank.holds where id = {key}")
        tx.rollback = self.random.random() < 0.01

    def write_book(self, tx, book, amount):
        key = self.base + self.random.randrange(4)
        upsert = f"insert into {book} as t (id, v) values ({key}, {amount}) on conflict (id) do update set v = t.v + 1"
        move = f"delete from {book} where id = {key + 500}; update {book} set id = id + 500 where id = {key}"
        statement = self.random.choice([upsert, upsert, f"savepoint k; {upsert}; release k", move, f"delete from {book} where id = {key}"])
        tx.change(book, f"id in ({key}, {key + 500})", statement)

    def write_rare_tables(self, tx, n, amount):
        mine = f"id = {self.base}"
        if n % 7 == 0:
            tx.change("bank.events", mine, f"delete from bank.events where {mine} and v <> {n - 7}",
                      f"insert into bank.events (id, v) values ({self.base}, {n}), ({self.base}, {n})")
        if n % 11 == 0:
            tx.change("bank.closable", mine, f"insert into bank.closable values ({self.base}, {n}) on conflict (id) do update set v = {n}")
        if n % 53 == 0:
            # Two times in three the large value stays as it is, and so is not in the WAL.
            new_body = ", body = excluded.body" if n % 3 == 0 else ""
            tx.change("bank.documents", mine, f"insert into bank.documents values ({self.base}, {n}, repeat(md5('{n}'), 400)) "
                                              f"on conflict (id) do update set v = {n}{new_body}")
        if n % 1999 == 0:
            tx.change("bank.quiet", f"id = {self.number}", f"update bank.quiet set v = v + {amount} where id = {self.number}")


class ReadsOwnWrites(Transfers):
    """Waits for each of its commits on the first site, and then reads there."""
    falls_silent = False

    def __init__(self, layout, recorder, number, by_command):
        super().__init__(layout, recorder, number)
        self.by_command, self.pause = by_command, 6 if by_command else 0.1
        site = next(iter(layout.readable))
        self.reader = Reader(layout, recorder, site, layout.readable[site], timeout=8)

    def after_commit(self, lsn):
        first = f"call tidemark.wait_for_lsn('{lsn}', '5 s')"
        if self.by_command:
            layout, first = self.layout, None
            where = ["--config", layout.config_file("client")] if layout.clustered else ["--replica", layout.uri("replica")]
            if subprocess.run(layout.command("wait", "--lsn", lsn, "--timeout", "10s", *where), capture_output=True).returncode:
                return
        self.reader.read("own write", ["bank.holds"], first=first, own=[self.number, self.count, parse_lsn(lsn)])


class Migrations(Writer):
    """Changes the tables that the transfers are writing to, up to three in a transaction."""
    pause = 3.0
    runs_ddl = True

    def prepare(self, tx, n):
        tables = self.random.sample(BOOKS + ["bank.events"], self.random.randint(1, 3))
        if self.random.random() < 0.06:
            tables = ["bank.accounts"]
        self.lock(tables, "access exclusive")
        for table in tables:
            if table == "bank.accounts":
                tx.scopes += [(partition, "true", table) for partition in ACCOUNT_PARTITIONS]
            else:
                tx.change(table, "true")
            self.migrate(tx, table, n)
            if self.random.random() < 0.3:
                tx.statements.append(f"update {table} set v = v + 1 where id % 7 = 0")
            if self.random.random() < 0.1:
                tx.undone(f"alter table {table} add ghost int default 1", f"truncate {table}")
        tx.rollback = self.random.random() < 0.05

    def migrate(self, tx, table, n):
        added = [row[0] for row in self.source.query(
            f"select attname from pg_attribute where attrelid = '{table}'::regclass and attname ~ '^c[0-9]' and not attisdropped")]
        alter, index = f"alter table {table}", f"{table.split('.')[1]}_by_v"
        choices = [(4, "add column", f"{alter} add c{n} varchar(10) default 'd{n}'")] if len(added) < 3 else []
        if added:
            column = self.random.choice(added)
            choices += [(4, "rename column", f"{alter} rename {column} to c{n}"), (3, "drop column", f"{alter} drop {column}"),
                        (2, "widen column", f"{alter} alter {column} type varchar({n + 10})")]
        new_type = self.random.choice(["int", "bigint", "numeric"])
        choices += [(0.6, "change type", f"{alter} alter v type {new_type} using v + 1"),
                    (0.2, "volatile default", f"{alter} add c{n} varchar(10) default left(random()::text, 8)"),
                    (1, "index", f"drop index if exists {table.split('.')[0]}.{index}; create index {index} on {table} (v)")]
        if table != "bank.accounts":
            refill = f"insert into {table} (id, v) select g, {n} from generate_series(1, 20) g"
            choices += [(1, "truncate", f"truncate {table}"), (1, "truncate", f"truncate {table}; {refill}")]
        _, kind, statement = self.random.choices(choices, [weight for weight, _, _ in choices])[0]
        tx.alter(kind, statement)

    def after_commit(self, lsn):
        if self.count % 10 == 0:
            self.source.query(f"vacuum full {self.random.choice(BOOKS)}")


class ScratchTables(Writer):
    """Creates, fills, renames, swaps and drops the tables of a schema of its own."""
    pause = 8.0
    runs_ddl = True

    def prepare(self, tx, n):
        schema = f"scratch{self.number}"
        present = {row[0] for row in self.source.query(f"select tablename from pg_tables where schemaname = '{schema}'")}
        a, b = self.random.sample([f"t{i}" for i in range(6)], 2)
        tx.scopes += [(f"{schema}.{name}", "true", None) for name in (a, b)]
        rows = f"select g::bigint as id, {n}::bigint as v from generate_series({n * 100}, {n * 100 + 49}) g"
        key, dice = self.random.choice(["primary key", ""]), self.random.random()
        create = f"create table {schema}.{a} (id bigint {key}, v bigint); insert into {schema}.{a} {rows}"

        def rename(old, new):
            return f"alter table {schema}.{old} rename to {new}"

        if a not in present:
            tx.alter("create table", create if dice < 0.85 else f"create table {schema}.{a} as {rows}")
        elif dice < 0.25:
            tx.alter("drop table", f"drop table {schema}.{a}")
        elif dice < 0.4:
            tx.alter("replace table", f"drop table {schema}.{a}", create)
        elif dice < 0.7 and b in present:
            tx.alter("swap tables", rename(a, "swap"), rename(b, a), rename("swap", b))
        elif dice < 0.7:
            tx.alter("rename table", rename(a, b), f"update {schema}.{b} set v = v + 1")
        else:
            tx.statements += [f"delete from {schema}.{a} where id % 2 = 0", f"insert into {schema}.{a} {rows}"]


class Calendar(Writer):
    """Its count is the day. Each transaction adds a partition of the postings, detaches an old one and drops an older one."""
    pause = 12.0
    runs_ddl = True

    def prepare(self, tx, n):
        self.lock(["bank.postings"], "access exclusive")
        new = f"bank.postings_{n}"
        tx.change(new, "true")
        if n % 2:
            tx.alter("new partition", f"create table {new} partition of bank.postings for values in ({n})")
        else:
            tx.alter("attach partition", f"create table {new} (like bank.postings including all)",
                     f"alter table bank.postings attach partition {new} for values in ({n})")
        if n >= 2:
            tx.change("bank.postings", "true")
            tx.alter("detach partition", f"alter table bank.postings detach partition bank.postings_{n - 2}")
        if n >= 4:
            tx.change(f"bank.postings_{n - 4}", "true")
            tx.alter("drop table", f"drop table bank.postings_{n - 4}")


class Batches(Writer):
    """Updates 100,000 rows around a savepoint that is rolled back. When the timetable says so, it writes or removes the nightly batch."""
    pause = 1.0
    next_update = 0

    def transact(self, start):
        filled = self.source.value("select exists (table bank.batch)")
        self.batch = None if filled == (self.layout.record / "batch").exists() else "remove" if filled else "write"
        if self.batch or time.time() > self.next_update:
            self.next_update = time.time() + 30
            super().transact(start)

    def prepare(self, tx, n):
        if self.batch == "write":
            tx.change("bank.batch", "true", f"insert into bank.batch select g, {n} from generate_series(1, {self.layout.batch_rows}) g")
        elif self.batch == "remove":
            tx.change("bank.batch", "true")
            tx.alter("truncate", "truncate bank.batch")
        else:
            tx.change("bank.bulk", "true", f"update bank.bulk set v = {n} where id % 2 = 0")
            tx.undone("update bank.bulk set v = -1 where id % 5 = 0")
            tx.statements.append(f"update bank.bulk set v = {n} where id % 2 = 1")
            tx.rollback = self.random.random() < 0.25


class Closer(Writer):
    """Keeps one table closed for a while now and then, by giving it a column whose name Tidemark does not support."""
    pause = 1.0
    next_change = 0

    def transact(self, start):
        self.closed = self.source.value("select exists (select from pg_attribute where attname = '_tm_closed')")
        ending = (self.layout.record / "ending").exists()
        if self.closed and ending or time.time() > self.next_change and not ending:
            self.next_change = time.time() + (70 if self.closed else 14)
            super().transact(start)

    def prepare(self, tx, n):
        self.lock(["bank.closable"], "access exclusive")
        tx.change("bank.closable", "true")
        tx.alter("close or open", "alter table bank.closable " + ("drop _tm_closed" if self.closed else "add _tm_closed int"))
