"""The source's writers and the replica's readers, each of which records what it has sent or got."""
import contextlib
import io
import itertools
import random
import threading
import time

import psycopg2

from stand import ask

TABLES = ["accounts", "postings", "events", "notes", "papers", "bulk", "rates"]
SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY, amount int8 NOT NULL, name varchar(10));
CREATE INDEX ON accounts (amount);
CREATE TABLE postings (day int, id int8, amount int8, PRIMARY KEY (day, id)) PARTITION BY RANGE (day);
CREATE TABLE postings_0 PARTITION OF postings FOR VALUES FROM (0) TO (1);
CREATE TABLE events (day int, id int8, amount int8) PARTITION BY LIST (day);
CREATE TABLE events_0 PARTITION OF events FOR VALUES IN (0);
CREATE TABLE events_rest PARTITION OF events DEFAULT;
CREATE TABLE notes (id int, amount int8);
CREATE TABLE papers (id int8 PRIMARY KEY, amount int8, body text);
ALTER TABLE papers ALTER body SET STORAGE EXTERNAL;
CREATE TABLE bulk (id int8 PRIMARY KEY, amount int8, body text);
CREATE TABLE rates (id int PRIMARY KEY, amount int8);
CREATE TABLE secrets (id int PRIMARY KEY);
CREATE TABLE cards (id int PRIMARY KEY);
INSERT INTO cards VALUES (1);
INSERT INTO accounts SELECT generate_series(1, 2000), 0;
INSERT INTO notes SELECT generate_series(1, 600) % 200, 0;
INSERT INTO papers SELECT i, 0, repeat(md5(i::text), 200) FROM generate_series(1, 50) i;
INSERT INTO bulk SELECT i, 0, repeat('x', 700) FROM generate_series(1, 20000) i;
CREATE VIEW all_postings AS SELECT amount FROM postings;
CREATE FUNCTION total_of_events() RETURNS numeric STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT sum(amount) FROM events); END';
GRANT SELECT ON accounts, postings, events, notes, papers, bulk, rates, secrets, cards, all_postings TO risk;
"""
LSN = "tidemark.consistent_lsn() - '0/0'"


def amount():
    """Random amounts make a table's sum a checksum of the transactions that it holds."""
    return random.randrange(1, 2 ** 30)


class Transaction:
    """Knows by how much it has changed each table's sum. Only the source's WAL says whether it has committed."""

    def __init__(self, session, record):
        self.session, self.record, self.changes = session, record, dict.fromkeys(TABLES, 0)

    def __enter__(self):
        self.xid = int(ask(self.session, "BEGIN; SELECT pg_current_xact_id()")[0][0])
        return self

    def __exit__(self, kind, error, trace):
        self.record[self.xid] = self.changes
        ask(self.session, "ROLLBACK" if kind else "COMMIT")
        return isinstance(error, psycopg2.Error) and error.pgcode in ("40P01", "40001", "23514")

    def sql(self, statement):
        return ask(self.session, statement)

    def write(self, table, statement, change):
        self.changes[table] += int(self.sql(f"WITH w(c) AS ({statement} RETURNING {change}) SELECT coalesce(sum(c), 0) FROM w")[0][0])

    def add(self, table, condition, more=""):
        by = amount()
        self.write(table, f"UPDATE {table} SET amount = amount + {by} {more} WHERE {condition}", by)

    def count(self, table, part, sign):
        self.changes[table] += sign * int(self.sql(f"SELECT coalesce(sum(amount), 0) FROM {part}")[0][0])


class Load:
    def __init__(self, stand, migrates):
        self.stand, self.ends, self.day = stand, threading.Event(), 0
        self.transactions, self.reads, self.errors, self.crashes = {}, [], [], []
        self.ids = itertools.count(1)
        writers = [self.post, self.post, self.batch, self.hide] + [self.migrate] * migrates
        readers = [self.plain, self.repeatable, self.prepared, self.prepared_in_a_block, self.cursor, self.copy, self.parallel,
                   self.through_definitions, self.pry]
        self.threads = ([threading.Thread(target=self.write, args=[each], daemon=True) for each in writers]
                        + [threading.Thread(target=self.read, args=[each], daemon=True) for each in readers])

    def start(self):
        for thread in self.threads:
            thread.start()

    def stop(self):
        self.ends.set()
        for thread in self.threads:
            thread.join()

    def write(self, step):
        try:
            session = self.stand.login(self.stand.source, "bank")
            while not self.ends.is_set():
                step(lambda: Transaction(session, self.transactions))
        except Exception as error:
            self.crashes.append(f"{step.__name__}: {error!r}")

    def post(self, begin):
        with begin() as t:
            t.write("postings", f"INSERT INTO postings VALUES ({self.day}, {next(self.ids)}, {amount()})", "amount")
            t.write("events", f"INSERT INTO events VALUES ({random.choice([self.day, -1])}, 1, {amount()})", "amount")
            first = int(1800 * random.random() ** 4)
            t.add("accounts", f"id BETWEEN {first} AND {first + random.choice([1, 1, 1, 200])}")
            t.add("notes", f"ctid = (SELECT ctid FROM notes WHERE id = {random.randrange(200)} LIMIT 1)")
            t.add("papers", f"id % 100 = {random.randrange(50)}", ", id = id + 100")
        time.sleep(0.02)

    def batch(self, begin):
        """A transaction that is large enough to be written early, with savepoints of which some are undone."""
        with begin() as t:
            for _ in range(6):
                kept = dict(t.changes)
                t.sql("SAVEPOINT s")
                part = f"id % 4 = {random.randrange(4)}"
                kind = random.choice(["update", "update", "move", "replace", "keyless"])
                if kind == "replace":
                    t.write("bulk", f"DELETE FROM bulk WHERE {part}", "-amount")
                    t.write("bulk", f"INSERT INTO bulk SELECT id, {amount()}, repeat('y', 700) FROM generate_series(1, 20000) id "
                                    f"WHERE {part}", "amount")
                elif kind == "keyless":
                    t.write("notes", "DELETE FROM notes WHERE id >= 1000", "-amount")
                    t.write("notes", f"INSERT INTO notes SELECT 1000 + generate_series(1, 2000) % 700, {amount()}", "amount")
                else:
                    t.add("bulk", part, ", id = id # 1048576" if kind == "move" else "")
                time.sleep(0.7)
                if random.random() < 0.2:
                    t.sql("ROLLBACK TO s")
                    t.changes = kept
            if random.random() < 0.15:
                t.sql("ROLLBACK; BEGIN")
        self.ends.wait(2)

    def migrate(self, begin):
        day = self.day + 1
        for table, bound in ("postings", f"FROM ({day}) TO ({day + 1})"), ("events", f"IN ({day})"):
            self.insist(begin, lambda t: self.roll(t, table, day, bound))
        self.day = day
        time.sleep(0.5)
        self.insist(begin, random.choice([self.refill, self.swap, self.widen]))
        self.ends.wait(1.5)

    @staticmethod
    def insist(begin, change):
        while True:
            with begin() as t:
                change(t)
                return

    @staticmethod
    def roll(t, table, day, bound):
        new, old = f"{table}_{day}", f"{table}_{day - 3}"
        t.sql(f"LOCK {table}")
        if day % 3 == 0:
            t.sql(f"CREATE TABLE {new} (LIKE {table} INCLUDING ALL); INSERT INTO {new} VALUES ({day}, 0, {amount()});"
                  f"ALTER TABLE {table} ATTACH PARTITION {new} FOR VALUES {bound}")
        elif day % 3 == 1:
            t.sql(f"CREATE TABLE {new} PARTITION OF {table} FOR VALUES {bound} PARTITION BY HASH (id);" + "".join(
                f"CREATE TABLE {new}_{i} PARTITION OF {new} FOR VALUES WITH (MODULUS 2, REMAINDER {i});" for i in (0, 1)))
        else:
            t.sql(f"CREATE TABLE {new} PARTITION OF {table} FOR VALUES {bound}; INSERT INTO {new} VALUES ({day}, 0, {amount()})")
        t.count(table, new, 1)
        if day >= 3:
            t.count(table, old, -1)
            t.sql(f"ALTER TABLE {table} DETACH PARTITION {old}; " * (day % 2) + f"DROP TABLE {old}")

    @staticmethod
    def refill(t):
        t.count("rates", "rates", -1)
        t.sql(f"TRUNCATE rates; INSERT INTO rates SELECT generate_series(1, 300), {amount()}")
        t.count("rates", "rates", 1)

    @staticmethod
    def swap(t):
        t.count("rates", "rates", -1)
        t.sql(f"CREATE TABLE fresh (LIKE rates INCLUDING ALL); INSERT INTO fresh SELECT generate_series(1, 300), {amount()};"
              "GRANT SELECT ON fresh TO risk; DROP TABLE rates; ALTER TABLE fresh RENAME TO rates")
        t.count("rates", "rates", 1)

    @staticmethod
    def widen(t):
        t.sql(f"ALTER TABLE {random.choice(['accounts', 'papers'])} DROP IF EXISTS extra, ADD extra int DEFAULT {amount()}")

    def hide(self, begin):
        """The table has a row only while the readers may not read it."""
        for statement, pause in (("REVOKE SELECT ON secrets FROM risk", 0), ("INSERT INTO secrets VALUES (1)", 0.5),
                                 ("DELETE FROM secrets", 0.5), ("GRANT SELECT ON secrets TO risk", 0.5)):
            self.insist(begin, lambda t: t.sql(statement))
            time.sleep(pause)

    def read(self, way):
        while not self.ends.wait(0.05):
            try:
                with contextlib.closing(self.stand.login(self.stand.replica, "risk")) as session:
                    ask(session, f"PREPARE sums AS {self.sums(TABLES[:5])}")
                    while not self.ends.wait(0.03):
                        self.read_once(way, session)
            except psycopg2.Error as error:
                self.errors.append((way.__name__, error.pgcode, str(error).partition("\n")[0], time.time()))
                time.sleep(0.3)

    def read_once(self, way, session):
        began = time.time()
        try:
            for lsn, sums in way(session):
                self.reads.append((way.__name__, began, time.time(), int(lsn), {name: int(it or 0) for name, it in sums.items()}))
        except psycopg2.Error as error:
            if session.closed:
                raise
            self.errors.append((way.__name__, error.pgcode, str(error).partition("\n")[0], time.time()))
            ask(session, "ROLLBACK")

    @staticmethod
    def sums(tables):
        return f"SELECT {LSN}, " + ", ".join(f"(SELECT sum(amount) FROM {name})" for name in tables)

    @staticmethod
    def answer(rows, tables):
        return rows[0][0], dict(zip(tables, rows[0][1:]))

    def plain(self, session):
        tables = random.sample(TABLES, 3)
        yield self.answer(ask(session, self.sums(tables)), tables)

    def repeatable(self, session):
        lsn = ask(session, f"BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT {LSN}")[0][0]
        time.sleep(random.random() * 2)
        for table in random.sample(TABLES, 4):
            yield lsn, self.answer(ask(session, self.sums([table])), [table])[1]
        ask(session, "COMMIT")

    def prepared(self, session):
        yield self.answer(ask(session, "EXECUTE sums"), TABLES)

    def prepared_in_a_block(self, session):
        ask(session, "BEGIN")
        for _ in range(3):
            yield from self.prepared(session)
            time.sleep(0.1)
        ask(session, "COMMIT")
        time.sleep(0.3)

    def cursor(self, session):
        tables = random.sample(TABLES, 2)
        ask(session, f"BEGIN; DECLARE c CURSOR FOR {self.sums(tables)}")
        time.sleep(random.random() * 0.4)
        yield self.answer(ask(session, "FETCH c"), tables)
        ask(session, "COMMIT")

    def copy(self, session):
        lsn = ask(session, f"BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT {LSN}")[0][0]
        time.sleep(random.random() * 0.5)
        table, text = random.choice(["accounts", "notes", "rates", "papers"]), io.StringIO()
        session.cursor().copy_expert(f"COPY {table} (amount) TO STDOUT", text)
        yield lsn, {table: sum(map(int, text.getvalue().split()))}
        ask(session, "COMMIT")

    def parallel(self, session):
        ask(session, "SET parallel_setup_cost = 0; SET parallel_tuple_cost = 0; SET min_parallel_table_scan_size = 0")
        yield from self.plain(session)
        time.sleep(0.3)

    def through_definitions(self, session):
        yield self.answer(ask(session, f"SELECT {LSN}, (SELECT sum(amount) FROM all_postings), total_of_events()"), ["postings", "events"])

    def pry(self, session):
        lsn, found = ask(session, f"SELECT {LSN}, count(*) FROM secrets")[0]
        yield lsn, {"secrets": found}
