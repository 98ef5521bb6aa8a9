"""The bank's load: transfers of five row changes each, at a rate at which the source could not compute a digest for each.

A stream is one connection. It makes its transfers five to a call, in the order of a script that follows from a seed, so the streams' counts
say what every table has to hold. Each commit that returns goes into the record, with an LSN from before it and the time of its return.
"""
import itertools
import math
import random
import threading
import time
from array import array
from collections.abc import Callable
from functools import partial
from typing import Any

import psycopg2

from common import Connection, Recorder, SqlError, parse_lsn
from layout import Layout

GROUPS, STREAMS_IN_GROUP = 16, 8  # A group has a table of accounts, one of holds, and a partition of the postings.
ALTERED_GROUPS = 4
STREAMS = GROUPS * STREAMS_IN_GROUP
ACCOUNTS, HOLDS = 500, 20  # Of each stream.
SLICE = 10**9  # The keys of stream s lie above s * SLICE.
PERIOD = 100_003
CHANGES_IN_TRANSFER, TRANSFERS_IN_CALL = 5, 5

COUNTS = f"""array(select coalesce((select max(id) from ledger.postings where id > s * {SLICE} and id < (s + 1) * {SLICE}) % {SLICE}, 0)
                   from generate_series(0::bigint, {STREAMS - 1}) s)"""
# Only the last commit of a call waits, for its own WAL and so for that of the others. Each gives an LSN from before it.
TRANSFERS = """
    create procedure ledger.transfer_{0}(key bigint, credits bigint[], debits bigint[], amounts bigint[], inout lsns pg_lsn[] = '{{}}')
    language plpgsql as $$ begin
      for i in 1..cardinality(amounts) loop
        update ledger.accounts_{0} set v = v + case id when credits[i] then amounts[i] else -amounts[i] end where id in (credits[i], debits[i]);
        insert into ledger.postings_{0} (id, v, debit, credit) values (key + i, amounts[i], debits[i], credits[i]);
        insert into ledger.holds_{0} (id, v) values (key + i, amounts[i]);
        delete from ledger.holds_{0} where id = key + i - {1};
        lsns[i] := pg_current_wal_insert_lsn();
        if i < cardinality(amounts) then
          set local synchronous_commit = off;
        end if;
        commit;
      end loop;
    end $$"""


def streams_of(group: int) -> range:
    return range(group * STREAMS_IN_GROUP, (group + 1) * STREAMS_IN_GROUP)


def schema() -> str:
    statements = ["create schema ledger", "create table ledger.postings (id bigint primary key, v bigint not null, debit bigint, credit bigint, "
                  "at timestamptz default now()) partition by range (id)"]
    for group in range(GROUPS):
        streams = streams_of(group)
        statements += [
            f"create table ledger.postings_{group} partition of ledger.postings for values from ({streams.start * SLICE}) to ({streams.stop * SLICE})",
            f"create table ledger.holds_{group} (id bigint primary key, v bigint not null, at timestamptz default now())",
            f"create table ledger.accounts_{group} (id bigint primary key, v bigint not null, owner text) with (fillfactor = 80)",
            f"insert into ledger.accounts_{group} select s * {SLICE} + a, 0, 'owner ' || a "
            f"from generate_series({streams.start}::bigint, {streams.stop - 1}) s, generate_series(1, {ACCOUNTS}) a",
            TRANSFERS.format(group, HOLDS)]
    return "; ".join(statements)


def digest_query(kind: str, group: int) -> str:
    """The rows, the sum of their numbers within their streams, and a sum of v in which each stream and account has a weight of its own."""
    weight = f"(id / {SLICE} + 1)" + f" * (id % {SLICE})" * (kind == "accounts")
    return f"(select array[count(*), coalesce(sum(id % {SLICE}), 0), coalesce(sum(v * {weight}), 0)]::bigint[] from ledger.{kind}_{group})"


class Script:
    """The transfers, which every stream goes through from a place of its own. A twentieth of them touch a stream's busiest account."""

    def __init__(self, seed: int) -> None:
        dice = random.Random(seed)
        self.transfers = []
        for _ in range(PERIOD):
            credit = 1 + int(ACCOUNTS * dice.random() ** 2)
            self.transfers.append((credit, 1 + (credit + dice.randrange(ACCOUNTS - 1)) % ACCOUNTS, dice.randrange(1, 1000)))
        self.starts = [dice.randrange(PERIOD) for _ in range(STREAMS)]
        self.amounts = [0, *itertools.accumulate(amount for _, _, amount in self.transfers)]
        self.weighted = [0, *itertools.accumulate(amount * (credit - debit) for credit, debit, amount in self.transfers)]

    def transfer(self, stream: int, n: int) -> tuple[int, int, int]:
        return self.transfers[(self.starts[stream] + n - 1) % PERIOD]

    def digest(self, kind: str, group: int, counts: list[int]) -> list[int]:
        """What digest_query has to give once each stream has made so many transfers."""
        sums, rows, numbers, total = self.weighted if kind == "accounts" else self.amounts, 0, 0, 0
        for stream in streams_of(group):
            last = counts[stream]
            first = max(0, last - HOLDS) if kind == "holds" else 0
            low, high = (position // PERIOD * sums[-1] + sums[position % PERIOD] for position in (self.starts[stream] + first, self.starts[stream] + last))
            last = ACCOUNTS if kind == "accounts" else last
            rows, numbers, total = rows + last - first, numbers + (last * (last + 1) - first * (first + 1)) // 2, total + (high - low) * (stream + 1)
        return [rows, numbers, total]


class Stream:
    """`commits` has two numbers for each transfer. They are NaN for one that committed, though its answer was lost."""

    def __init__(self, layout: Layout, recorder: Recorder, script: Script, number: int) -> None:
        self.layout, self.recorder, self.script, self.number = layout, recorder, script, number
        self.commits, self.saved = array("d"), 0

    def run(self) -> None:
        while True:
            opened = time.time()
            try:
                if not (self.layout.record / "away").exists():
                    connection = psycopg2.connect(self.layout.uri("source"), application_name="check writer", connect_timeout=10,
                                                  keepalives_idle=3, keepalives_interval=1, keepalives_count=120)
                    connection.autocommit = True
                    try:
                        self.write(connection.cursor())
                    finally:
                        connection.close()
            except psycopg2.Error as error:
                self.recorder.add("source_error", start=time.time(), writer=f"stream {self.number}", state=error.pgcode or "08006",
                                  message=str(error).strip()[:240], opened=opened)
            time.sleep(random.uniform(0.5, 1.5))

    def write(self, cursor: Any) -> None:
        """The advisory lock waits for this stream's previous session to end."""
        base, pause = self.number * SLICE, STREAMS * TRANSFERS_IN_CALL / self.layout.ledger
        cursor.execute(f"select pg_advisory_lock({1000 + self.number}); set enable_seqscan = off; set plan_cache_mode = force_generic_plan")
        cursor.execute(f"select coalesce(max(id) - {base}, 0) from ledger.postings where id > {base} and id < {base + SLICE}")
        count, known = cursor.fetchone()[0], len(self.commits) // 2
        assert known <= count <= known + TRANSFERS_IN_CALL, f"the source has {count} transfers of stream {self.number}, of which {known} had returned"
        self.commits.extend([math.nan, math.nan] * (count - known))
        due = time.time() + random.uniform(0, pause)
        for done in itertools.count(count, TRANSFERS_IN_CALL):
            credits, debits, amounts = zip(*(self.script.transfer(self.number, done + 1 + i) for i in range(TRANSFERS_IN_CALL)))
            arrays = ([base + account for account in credits], [base + account for account in debits], amounts)
            cursor.execute(f"call ledger.transfer_{self.number // STREAMS_IN_GROUP}({base + done}, " + ", ".join(f"'{{{','.join(map(str, each))}}}'" for each in arrays) + ")")
            now = time.time()
            self.commits.extend([number for lsn in cursor.fetchone()[0].strip("{}").split(",") for number in (parse_lsn(lsn), now)])
            due += pause * max(1, (now - 1 - due) // pause)  # It makes up for about one second, and keeps out of step with the others.
            if due > now:
                time.sleep(due - now)

    def save(self) -> None:
        new = self.commits[self.saved:]
        with open(self.layout.record / f"stream-{self.number}.commits", "ab") as file:
            new.tofile(file)
        self.saved += len(new)


def migrate(layout: Layout, recorder: Recorder) -> None:
    """Adds and drops a column of a busy table."""
    source = Connection(layout.uri("source"), 240, "check writer")
    for group in itertools.cycle(range(ALTERED_GROUPS)):
        table = f"ledger.{random.choice(['accounts', 'holds'])}_{group}"
        for change in ("add if not exists memo text default 'none'", "drop if exists memo"):
            time.sleep(3)
            start = time.time()
            if not any((layout.record / flag).exists() for flag in ("no-ddl", "away")):
                try:
                    source.query(f"alter table {table} {change}")
                    recorder.add("ledger_ddl", start=start, table=table)
                except SqlError as error:
                    recorder.add("source_error", start=start, writer="ledger", state=error.state, message=error.message, opened=source.opened)


def writer_tasks(group: int, layout: Layout, recorder: Recorder) -> list[Callable[[], None]]:
    script = Script(layout.ledger_seed)
    streams = [Stream(layout, recorder, script, number) for number in streams_of(group)]

    def save() -> None:
        while not threading.Event().wait(0.5):
            for stream in streams:
                stream.save()
    return [save, *(stream.run for stream in streams)] + [partial(migrate, layout, recorder)] * (group == 0)


class LedgerReader:
    """Its reads are judged as any other, and by ledger_rules.py too."""

    def __init__(self, layout: Layout, recorder: Recorder) -> None:
        self.recorder, self.pace, self.place = recorder, layout.pace, {"site": "replica", "server": "replica"}
        self.connection = Connection(layout.reader_uri("replica"), 60)

    def read(self, kind: str, tables: list[tuple[str, int]], pause: float | None = None, **notes: str) -> bool:
        """One statement or, with a pause between the tables, one transaction."""
        start, queries = time.time(), [digest_query(*table) for table in tables]
        state = f"tidemark.consistent_lsn(), (select array_agg(v order by id) from bank.tellers), {COUNTS}"
        try:
            if pause is None:
                lsn, counts, transfers, *digests = self.connection.query(f"select {', '.join([state] + queries)}")[0]
            else:
                lsn, counts, transfers = self.connection.query(f"begin isolation level repeatable read; select {state}")[0]
                digests = []
                for query in queries:
                    time.sleep(pause)
                    digests.append(self.connection.value(query))
                self.connection.query("commit")
        except SqlError as error:
            self.recorder.add("error", start=start, kind=kind, tables=[], state=error.state, message=error.message, **self.place)
            return False
        self.recorder.add("read", start=start, kind=kind, lsn=parse_lsn(lsn), counts=counts, digests=[], transfers=transfers,
                          ledger=[[*table, digest] for table, digest in zip(tables, digests)], **self.place, **notes)
        return True

    def dashboard(self) -> bool:
        group = random.randrange(GROUPS)
        return self.read("dashboard", [("accounts", group), ("holds", group)])

    def postings(self) -> bool:
        group = random.randrange(GROUPS)
        return self.read("postings", [("postings", group), ("holds", group)])

    def report(self) -> bool:
        """Keeps off the tables whose shape changes, since each schema change would wait for it and then end it."""
        groups = random.sample(range(ALTERED_GROUPS, GROUPS), 6)
        return self.read("report", [(kind, group) for group in groups for kind in ("accounts", "holds")], pause=0.5)

    def everything(self, **notes: str) -> bool:
        return self.read("whole ledger", [(kind, group) for group in range(GROUPS) for kind in ("accounts", "holds", "postings")], None, **notes)

    def repeat(self, step: Callable[["LedgerReader"], bool], pause: float) -> None:
        while True:
            time.sleep(pause * self.pace if step(self) else 0.3)


def reader_tasks(layout: Layout, recorder: Recorder) -> list[Callable[[], None]]:
    steps = [(LedgerReader.dashboard, 0.05), (LedgerReader.postings, 0.5), (LedgerReader.report, 1)]
    return [partial(LedgerReader(layout, recorder).repeat, step, pause) for step, pause in steps]
