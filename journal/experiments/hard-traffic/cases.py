#!/usr/bin/python3 -B
"""Hard traffic for Tidemark, with a physical standby on the same source.

    cases.py --list
    PG_BIN=/usr/lib/postgresql/18/bin cases.py CASE [--scale 0.1]

Run it from the root of a checkout. It needs psycopg2, a C compiler, and PostgreSQL 18 with its headers and pg_stat_statements.
As root, it runs the servers as the user postgres. Data (up to 15 GB) goes under TMPDIR and is removed. Ports come from TIDEMARK_PORTS.
The last line has both figures. Exit code: 0 the goal is met, 1 it is missed or the rows differ, 2 the case itself failed.
"""
import argparse
import contextlib
import ctypes
import os
import signal
import subprocess
import sys
import time
import traceback
from collections.abc import Callable

from rig import OPTIONS, PG_BIN, Postgres, Profile, Repeat, Result, Rig, Stopped, ask, cpu_seconds, in_parallel, now, say, scaled, seconds_until, uri

Case = Callable[[Rig], Result]
CASES: dict[str, Case] = {}
CLONE_NEWNET = 0x40000000
COLUMNS = "id bigint NOT NULL, account int, amount int, booked date, memo text"


def case(function: Case) -> Case:
    CASES[function.__name__.replace("_", "-")] = function
    return function


def rows(n: int, first: int = 1) -> str:
    return (f"SELECT i, (100000 * random() ^ 4)::int, (random() * 10000)::int, date '2026-01-01' + (i % 365)::int, md5(i::text)"
            f" FROM generate_series({first}::bigint, {first + n - 1}) i")


def history(n: int, name: str = "history", key: bool = True) -> tuple[str, ...]:
    """Statements for a table with a key and one more index."""
    return (f"CREATE TABLE {name} ({COLUMNS})", f"INSERT INTO {name} {rows(n)}",
            *([f"ALTER TABLE {name} ADD PRIMARY KEY (id)"] if key else []), f"CREATE INDEX ON {name} (account)")


def many_tables(n: int, rows_each: int = 100) -> list[str]:
    return [f"CREATE TABLE t{i} (id int PRIMARY KEY, account int, memo text); CREATE INDEX ON t{i} (account);"
            f"INSERT INTO t{i} SELECT i, i, md5(i::text) FROM generate_series(1, {rows_each}) i" for i in range(n)]


def paced(rig: Rig, statements: list[str], per_second: float) -> None:
    with contextlib.closing(rig.source.connect("bank")) as connection:
        start = now()
        for i, statement in enumerate(statements):
            time.sleep(max(0, start + i / per_second - now()))
            ask(connection, statement)


BATCH = 3_000_000
READ = "SELECT id FROM history WHERE account = 99999 LIMIT 1"

# The nightly batch


@case
def create_table_as(rig: Rig) -> Result:
    """CREATE TABLE AS of 3 million rows."""
    rig.follow(*history(scaled(BATCH)))
    return rig.watch_sql("CREATE TABLE backup AS TABLE history")


@case
def truncate_copy(rig: Rig) -> Result:
    """TRUNCATE and COPY of 3 million rows, in one transaction."""
    file = rig.folder / "rows.txt"
    rig.follow(*history(scaled(BATCH)), f"COPY history TO '{file}'")
    return rig.watch_sql(f"BEGIN; TRUNCATE history; COPY history FROM '{file}'; COMMIT", read=READ)


@case
def alter_type(rig: Rig) -> Result:
    """A column goes from int to bigint, in 3 million rows."""
    rig.follow(*history(scaled(BATCH)))
    return rig.watch_sql("ALTER TABLE history ALTER amount TYPE bigint", read=READ)


@case
def set_not_null(rig: Rig) -> Result:
    """SET NOT NULL on 3 million rows."""
    rig.follow(*history(scaled(BATCH)))
    return rig.watch_sql("ALTER TABLE history ALTER amount SET NOT NULL", read=READ)


@case
def create_index(rig: Rig) -> Result:
    """CREATE INDEX, CREATE INDEX CONCURRENTLY and REINDEX CONCURRENTLY on 3 million rows."""
    rig.follow(*history(scaled(BATCH)))
    return rig.watch_sql("CREATE INDEX ON history (memo)", "CREATE INDEX CONCURRENTLY ON history (booked, amount)",
                         "REINDEX TABLE CONCURRENTLY history", "SELECT pg_sleep(5)")


@case
def load_and_attach(rig: Rig) -> Result:
    """A new table is loaded with 3 million rows, gets its indexes, and is attached as a partition."""
    rig.follow(f"CREATE TABLE ledger ({COLUMNS}, PRIMARY KEY (id)) PARTITION BY RANGE (id); CREATE INDEX ON ledger (account);"
               "CREATE TABLE old PARTITION OF ledger FOR VALUES FROM (-100) TO (1)")
    return rig.watch_sql(*history(scaled(BATCH), "today"), "ALTER TABLE ledger ATTACH PARTITION today FOR VALUES FROM (1) TO (MAXVALUE)")


@case
def attach(rig: Rig) -> Result:
    """Only the ATTACH, of a table with 3 million rows that is replicated already."""
    rig.follow(f"CREATE TABLE ledger ({COLUMNS}, PRIMARY KEY (id)) PARTITION BY RANGE (id); CREATE INDEX ON ledger (account)", *history(scaled(BATCH)))
    return rig.watch_sql("ALTER TABLE ledger ATTACH PARTITION history FOR VALUES FROM (1) TO (MAXVALUE)")


@case
def update_all(rig: Rig) -> Result:
    """UPDATE of each of 3 million rows."""
    rig.follow(*history(scaled(BATCH)))
    return rig.watch_sql("UPDATE history SET amount = amount + 1", read=READ)


@case
def backfill(rig: Rig) -> Result:
    """A migration adds a column and fills it in the same transaction, in 3 million rows."""
    rig.follow(*history(scaled(BATCH)))
    return rig.watch_sql("BEGIN; ALTER TABLE history ADD fee int; UPDATE history SET fee = amount / 100; COMMIT", read=READ)


@case
def update_keyless(rig: Rig) -> Result:
    """UPDATE of each of 1 million rows, in a table without a key."""
    rig.follow(*history(scaled(1_000_000), key=False))
    return rig.watch_sql("UPDATE history SET amount = amount + 1", read=READ)


@case
def purge(rig: Rig) -> Result:
    """DELETE of 3 million rows."""
    rig.follow(*history(scaled(BATCH)))
    return rig.watch_sql("DELETE FROM history", read=READ)


@case
def several_batches(rig: Rig) -> Result:
    """Four transactions at once, which insert 1 million rows each."""
    rig.follow(*history(1000))
    n = scaled(1_000_000)
    return rig.watch(lambda: in_parallel(*[lambda i=i: rig.bank(f"INSERT INTO history {rows(n, 1001 + i * n)}") for i in range(4)]))


@case
def refresh_view(rig: Rig) -> Result:
    """REFRESH MATERIALIZED VIEW of 3 million rows."""
    rig.follow(*history(scaled(BATCH)), "CREATE MATERIALIZED VIEW report AS TABLE history; CREATE UNIQUE INDEX ON report (id)")
    return rig.watch_sql("REFRESH MATERIALIZED VIEW report")


@case
def vacuum_full(rig: Rig) -> Result:
    """VACUUM FULL of 3 million rows."""
    rig.follow(*history(scaled(BATCH)))
    return rig.watch_sql("VACUUM FULL history", read=READ)


@case
def resync(rig: Rig) -> Result:
    """A resync of 3 million rows, on request."""
    rig.follow(*history(scaled(BATCH)))
    return rig.watch(lambda: say(rig.command("resync", "public.history")), read=READ)


# Floods


@case
def temp_tables(rig: Rig) -> Result:
    """300 transactions a second make a temporary table each, beside 500 tables."""
    rig.follow(*many_tables(500))
    return rig.watch(lambda: rig.flood("BEGIN; CREATE TEMP TABLE work (account int PRIMARY KEY, memo text) ON COMMIT DROP; INSERT INTO work VALUES (7, 'x');"
                                       "INSERT INTO postings (account, amount) SELECT account, 0 FROM work; COMMIT;", "-R", scaled(300), "-T", 25, mode="simple"))


@case
def savepoints(rig: Rig) -> Result:
    """One transaction inserts 500,000 rows, each in an EXCEPTION block. One in 100 is rolled back."""
    rig.follow(*history(1))
    return rig.watch_sql(f"""DO $$ BEGIN FOR i IN 2..{scaled(500_000)} LOOP
        BEGIN INSERT INTO history VALUES (i, i % 1000, 1, now(), md5(i::text)); IF i % 100 = 0 THEN RAISE 'rejected'; END IF;
        EXCEPTION WHEN raise_exception THEN NULL; END; END LOOP; END $$""")


def migrations(n: int) -> list[str]:
    """Ordinary DDL, none of which needs a resync."""
    cycle = ["CREATE TABLE job{i} (id int PRIMARY KEY, memo text); INSERT INTO job{i} VALUES (1, 'x')", "ALTER TABLE t{t} ADD c{i} int",
             "CREATE INDEX ON t{t} (c{i})", "ALTER TABLE job{i} RENAME TO done{i}", "DROP TABLE done{i}"]
    return [cycle[k % 5].format(i=k // 5, t=k // 5 % 500) for k in range(n)]


@case
def ddl_flood(rig: Rig) -> Result:
    """10 DDL statements a second for 30 s, beside 500 tables: create, add a column, index, rename, drop."""
    rig.follow(*many_tables(500))
    return rig.watch(lambda: paced(rig, migrations(scaled(300)), scaled(10)))


@case
def small_ctas_flood(rig: Rig) -> Result:
    """A job makes a work table of 100 rows with CREATE TABLE AS and drops the last one, twice a second for 30 s."""
    rig.follow(*many_tables(500))
    return rig.watch(lambda: paced(rig, [f"CREATE TABLE work{i + 1} AS TABLE t1; DROP TABLE IF EXISTS work{i}" for i in range(scaled(60))], 2 * OPTIONS.scale))


@case
def truncate_flood(rig: Rig) -> Result:
    """A work table is truncated and filled with 100 rows, 20 times a second for 25 s."""
    rig.follow(*many_tables(500))
    return rig.watch(lambda: paced(rig, ["TRUNCATE t0; INSERT INTO t0 TABLE t1"] * scaled(500), scaled(20)))


def partitioned(n: int) -> tuple[str, ...]:
    return ("CREATE TABLE ledger (part int, id bigserial, amount int, PRIMARY KEY (part, id)) PARTITION BY LIST (part)",
            *[f"CREATE TABLE ledger_{i} PARTITION OF ledger FOR VALUES IN ({i})" for i in range(n)])


@case
def partitions(rig: Rig) -> Result:
    """2,000 inserts a second go to 5,000 partitions, with a skew. Then three partitions are added, and one column."""
    n = scaled(5000)
    rig.follow(*partitioned(n))

    def job() -> None:
        rig.flood(f"\\set p random_exponential(0, {n - 1}, 5)\nINSERT INTO ledger (part, amount) VALUES (:p, 1);", "-R", 2000, "-T", 20)
        paced(rig, [f"CREATE TABLE ledger_{i} PARTITION OF ledger FOR VALUES IN ({i})" for i in range(n, n + 3)], 0.3)
        time.sleep(3)
        say("ADD COLUMN begins")
        rig.bank("ALTER TABLE ledger ADD memo text")

    return rig.watch(job)


@case
def queue_table(rig: Rig) -> Result:
    """An outbox gets 5,000 inserts and deletes a second."""
    rig.follow("CREATE TABLE outbox (id bigserial PRIMARY KEY, body text); INSERT INTO outbox (body) SELECT 'x' FROM generate_series(1, 1000)")
    return rig.watch(lambda: rig.flood("INSERT INTO outbox (body) VALUES (repeat('x', 300)) RETURNING id \\gset\nDELETE FROM outbox WHERE id = :id::bigint - 1000;",
                                       "-R", scaled(5000), "-T", 25))


HOT_ROW = "UPDATE accounts SET balance = balance + 1 WHERE id = 100000;"


@case
def hot_row(rig: Rig) -> Result:
    """One row is updated 10,000 times a second."""
    rig.follow()
    return rig.watch(lambda: rig.flood(HOT_ROW, "-R", scaled(10000), "-T", 25, clients=2))


@case
def sequences(rig: Rig) -> Result:
    """5,000 sequences are drawn from 5,000 times a second, and one is set with setval 10 times a second."""
    n = scaled(5000)
    rig.follow(*[f"CREATE SEQUENCE s{i}" for i in range(n + 1)])
    draw = f"\\set s random_zipfian(1, {n}, 1.05)\nINSERT INTO postings (account, amount) VALUES (nextval('s' || :s::text), 0);"
    return rig.watch(lambda: in_parallel(lambda: rig.flood(draw, "-R", 5000, "-T", 25),
                                         lambda: paced(rig, [f"SELECT setval('s0', {1000 * i + 1})" for i in range(250)], 10)))


@case
def old_snapshot(rig: Rig) -> Result:
    """A report holds a REPEATABLE READ snapshot on the replica for 150 s, beside 5,000 skewed transfers a second.
    The standby gets no report: it would cancel it, or with feedback slow down the source."""
    rig.follow()

    def job() -> None:
        with contextlib.closing(rig.replica.connect()) as report:
            ask(report, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT sum(balance) FROM accounts")
            for _ in range(5):
                time.sleep(30 * OPTIONS.scale)
                say(f"so far: the replica has used {cpu_seconds(rig.replica.pid):.0f} s of CPU, for {rig.source.value('SELECT max(id) / 2 FROM postings')} transfers")
                for name, server in (("Tidemark", rig.replica), ("standby", rig.standby)):
                    with contextlib.closing(server.connect()) as reader:
                        times = []
                        for _ in range(6):
                            start = now()
                            ask(reader, "SELECT balance FROM accounts WHERE id = 1")
                            times.append(now() - start)
                    say(f"{name}: a new reader gets the hottest row in {1000 * min(times):.1f} ms; "
                        f"{server.value('SELECT pg_database_size(current_database())') / 2**20:.0f} MB")
        time.sleep(10)

    return rig.watch(job, rate=5000)


@case
def idle_transaction(rig: Rig) -> Result:
    """A transaction that has written one row stays open on the source, while a batch job commits 5 million rows in pieces. Then both followers restart."""
    rig.follow(*history(1))
    idle = rig.enter_context(contextlib.closing(rig.source.connect("bank")))
    ask(idle, "BEGIN; INSERT INTO history VALUES (0)")
    for i in range(scaled(500)):
        rig.bank(f"INSERT INTO history {rows(10000, 2 + i * 10000)}")
    lsn = rig.lsn()
    seconds_until(lambda: rig.has(rig.replica, lsn) and rig.has(rig.standby, lsn), 300)
    rig.source.sql("CHECKPOINT")
    say(f"slots keep: {rig.source.sql('SELECT slot_name, pg_size_pretty(pg_current_wal_lsn() - restart_lsn) FROM pg_replication_slots')}")
    return rig.watch(lambda: outage(rig, lambda: None), figure="time to catch up")


# Outages and distance


def outage(rig: Rig, meanwhile: Callable[[], object]) -> float:
    """Kills Tidemark, stops the standby, and starts both at the same moment. Returns that moment."""
    rig.kill()
    rig.standby.stop("fast")
    meanwhile()
    start = now()
    rig.start()
    rig.standby.start()
    return start


@case
def outage_plain(rig: Rig) -> Result:
    """Both are down for 40 s, at 5,000 transfers a second, which go on."""
    rig.follow()
    return rig.watch(lambda: outage(rig, lambda: time.sleep(40 * OPTIONS.scale)), rate=5000, figure="time to catch up")


@case
def outage_ddl(rig: Rig) -> Result:
    """Both are down while 1,000 DDL statements are made among the transfers, beside 500 tables."""
    rig.follow(*many_tables(500))
    return rig.watch(lambda: outage(rig, lambda: paced(rig, migrations(scaled(1000)), 50)), figure="time to catch up")


@case
def replica_returns(rig: Rig) -> Result:
    """No packet passes between Tidemark and the replica for 15 s. It needs root, ip and nft, and makes a network of its own."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        raise RuntimeError("cannot make a network namespace")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    rig.replica_host = "127.0.0.2"
    OPTIONS.replica.append("listen_addresses = '127.0.0.1, 127.0.0.2'")
    rig.follow()

    def cut() -> float:
        subprocess.run(["nft", "table ip cut { chain in { type filter hook input priority 0; ip daddr 127.0.0.2 drop; ip saddr 127.0.0.2 drop; }; }"], check=True)
        time.sleep(15 * OPTIONS.scale)
        subprocess.run(["nft", "delete table ip cut"], check=True)
        return now()

    return rig.watch(cut, figure="time to catch up")


@case
def far_replica(rig: Rig) -> Result:
    """40 ms between Tidemark and the replica, and between source and standby. 5,000 transfers a second."""
    rig.follow(far="replica")
    return rig.watch(lambda: time.sleep(20), rate=scaled(5000))


@case
def far_source(rig: Rig) -> Result:
    """40 ms between the source and both. 5,000 transfers a second."""
    rig.follow(far="source")
    return rig.watch(lambda: time.sleep(20), rate=scaled(5000))


@case
def far_replica_ddl(rig: Rig) -> Result:
    """As far-replica, with 1,000 transfers and one DDL statement a second for 20 s."""
    rig.follow(*many_tables(20), far="replica")
    return rig.watch(lambda: paced(rig, migrations(scaled(20)), 1))


@case
def far_source_ddl(rig: Rig) -> Result:
    """As far-source, with 1,000 transfers and one DDL statement a second for 20 s."""
    rig.follow(*many_tables(20), far="source")
    return rig.watch(lambda: paced(rig, migrations(scaled(20)), 1))


@case
def far_replica_outage(rig: Rig) -> Result:
    """outage-plain, with the link of far-replica."""
    rig.follow(far="replica")
    return rig.watch(lambda: outage(rig, lambda: time.sleep(40 * OPTIONS.scale)), rate=5000, figure="time to catch up")


@case
def far_source_outage(rig: Rig) -> Result:
    """outage-plain, with the link of far-source."""
    rig.follow(far="source")
    return rig.watch(lambda: outage(rig, lambda: time.sleep(40 * OPTIONS.scale)), rate=5000, figure="time to catch up")


# The initial sync


def sync(rig: Rig, *statements: str) -> Result:
    """Fills a standby, Tidemark and one subscription in turn, under load. Each is timed until it has caught up."""
    rig.prepare(*statements)
    gigabytes = rig.source.value("SELECT pg_database_size(current_database())") / 2**30
    rig.source.sql("CHECKPOINT")
    seconds: dict[str, float] = {}
    texts: dict[str, str] = {}
    same = True

    def timed(name: str, attach: Callable[[], Postgres], is_filled: Callable[[Postgres], object] = lambda server: True) -> Postgres:
        end_traffic = rig.traffic(OPTIONS.rate or 2000)
        start = now()
        server = attach()
        filled = seconds_until(lambda: rig.revive() and is_filled(server) and server.sql("SELECT count(*) FROM beats"), 4 * OPTIONS.patience)
        say(f"{name} is {'not ' * (filled is None)}readable after {now() - start:.1f} s")
        last = rig.bank("INSERT INTO beats SELECT coalesce(max(n), 0) + 1 FROM beats RETURNING n")[0][0]
        caught_up = filled is not None and seconds_until(lambda: rig.revive() and server.sql(f"SELECT 1 FROM beats WHERE n = {last}"), OPTIONS.patience) is not None
        seconds[name] = now() - start
        texts[name] = f"{name} {'over ' * (not caught_up)}{seconds[name]:.1f} s"
        say(f"{name} has {'not ' * (not caught_up)}caught up after {seconds[name]:.1f} s: {60 * gigabytes / seconds[name]:.1f} GB a minute")
        end_traffic()
        return server

    rig.standby = timed("standby", lambda: rig.server("standby", standby_of=rig.source.port))
    same &= rig.same(rig.standby)
    rig.standby.remove()
    rig.standby = None
    seconds_until(lambda: rig.source.sql("SELECT pg_drop_replication_slot('standby')"), 10)

    rig.configure()
    profile = Profile(rig)

    def start() -> Postgres:
        rig.start()
        return rig.replica

    try:
        timed("Tidemark", start)
    except Stopped as stop:
        raise Stopped(f"{stop} after {seconds['standby']:.1f} s") from None
    profile.end()
    rig.log(40)
    say(f"the replica has {rig.replica.value('SELECT pg_database_size(current_database())') / 2**20:.0f} MB"
        f" in {rig.replica.value('SELECT count(*) FROM pg_class')} relations")
    same &= rig.same(rig.replica)
    rig.kill()
    rig.replica.remove()

    if not OPTIONS.no_subscription:
        seconds_until(lambda: rig.source.sql("SELECT count(pg_drop_replication_slot(slot_name)) FROM pg_replication_slots"), 10)
        subscriber = rig.server("subscriber")

        def subscribe() -> Postgres:
            schema = subprocess.run([PG_BIN / "pg_dump", "-s", "-O", "-x", "-t", "public.*", uri(rig.source.port)], capture_output=True, check=True).stdout
            subprocess.run([PG_BIN / "psql", "-q", uri(subscriber.port)], input=schema, capture_output=True, check=True)
            rig.source.sql("CREATE PUBLICATION peer FOR TABLES IN SCHEMA public")
            subscriber.sql(f"CREATE SUBSCRIPTION peer CONNECTION '{uri(rig.source.port)}' PUBLICATION peer WITH (binary = true)")
            return subscriber

        timed("subscription", subscribe, lambda server: not server.sql("SELECT pg_sleep(0.5)", "SELECT 1 FROM pg_subscription_rel WHERE srsubstate <> 'r' LIMIT 1"))
    goal = 5 * seconds["standby"]
    return Result(same and seconds["Tidemark"] <= goal, f"time to sync {gigabytes:.1f} GB: {', '.join(sorted(texts.values()))} (goal {goal:.1f} s)")


@case
def sync_large(rig: Rig) -> Result:
    """The initial sync of one table with 20 million rows and three indexes, beside 2,000 transfers a second."""
    return sync(rig, *history(scaled(20_000_000)), "CREATE INDEX ON history (memo)")


@case
def sync_many(rig: Rig) -> Result:
    """The initial sync of 10,000 tables with 100 rows and two indexes each, beside 2,000 transfers a second."""
    return sync(rig, *many_tables(scaled(10_000)))


@case
def wide_schema(rig: Rig) -> Result:
    """6,000 empty tables with 40 columns each, and ordinary transfers. Goal: also that the node never ends."""
    columns = ", ".join(f"column_{i} {('int', 'numeric(18, 2)', 'date', 'varchar(40)')[i % 4]}" for i in range(39))
    rig.follow(*[f"CREATE TABLE t{i} (id int PRIMARY KEY, {columns})" for i in range(scaled(6000))])
    return rig.watch(lambda: time.sleep(10))


# Data that is larger than memory

SMALL_MEMORY = "shared_buffers = 128MB\ntrack_io_timing = on\ntrack_wal_io_timing = on\ncheckpoint_timeout = 30s\n"


def cold_ledger(rig: Rig, direct: bool) -> str:
    """Returns the script of a payment: it updates a wallet and inserts two entries, with three random keys each."""
    wallets, entries = scaled(2_000_000), scaled(8_000_000)
    rig.follow("CREATE TABLE wallets (id uuid, customer uuid, balance bigint, memo text)",
               f"INSERT INTO wallets SELECT md5(i::text)::uuid, gen_random_uuid(), 0, repeat('x', 100) FROM generate_series(1, {wallets}) i",
               "ALTER TABLE wallets ADD PRIMARY KEY (id); CREATE INDEX ON wallets (customer)",
               "CREATE TABLE entries (id uuid DEFAULT gen_random_uuid(), wallet uuid, reference uuid DEFAULT gen_random_uuid(), amount int)",
               f"INSERT INTO entries (wallet, amount) SELECT md5((1 + i % {wallets})::text)::uuid, 1 FROM generate_series(1, {entries}) i",
               "ALTER TABLE entries ADD PRIMARY KEY (id); CREATE INDEX ON entries (wallet); CREATE INDEX ON entries (reference)",
               source="shared_buffers = 3GB")
    for server in (rig.replica, rig.standby):
        server.restart_with(SMALL_MEMORY + "debug_io_direct = data\n" * direct + "\n".join(OPTIONS.replica) * (server is rig.replica))
        if not direct:
            rig.callback(Repeat(server, lambda _, server=server: evict(server), 0.2).end)
    lsn = rig.lsn()
    seconds_until(lambda: rig.has(rig.replica, lsn) and rig.has(rig.standby, lsn), 120)
    pick = f"1 + permute(random_exponential(0, {wallets - 1}, 10), {wallets}, 7)"
    return (f"\\set a {pick}\n\\set b {pick}\nWITH a AS (UPDATE wallets SET balance = balance + 7 WHERE id = md5(:a::text)::uuid)"
            " INSERT INTO entries (wallet, amount) VALUES (md5(:a::text)::uuid, 7), (md5(:b::text)::uuid, -7);")


def evict(server: Postgres) -> None:
    """Drops a server's large files from the kernel's cache."""
    for file in (server.folder / "base").glob("*/*"):
        with contextlib.suppress(OSError), open(file) as opened:
            if os.fstat(opened.fileno()).st_size > 1 << 23:
                os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def io_counts(server: Postgres) -> list[float]:
    return [float(n) for n in server.sql("SELECT sum(reads), sum(read_time), sum(writes), sum(write_time) FROM pg_stat_io WHERE object = 'relation'")[0]]


def drain(rig: Rig, payment: str, payments: int = 90_000) -> dict[str, float]:
    """Holds both followers, commits a backlog across three checkpoints, and lets each apply it alone. Returns their rows a second."""
    rig.command("pause")
    rig.standby.sql("SELECT pg_wal_replay_pause()")
    first = rig.lsn()
    for _ in range(3):
        rig.source.sql("CHECKPOINT")
        rig.flood(payment, "-t", payments // 12)
    lsn, rates = rig.lsn(), {}
    say(f"the backlog has {rig.source.value(f'''SELECT '{lsn}'::pg_lsn - '{first}' ''') / 2**20:.0f} MB of WAL")
    seconds_until(lambda: rig.standby.value(f"SELECT pg_last_wal_receive_lsn() >= '{lsn}'"), 120)
    for name, server, resume in (("standby", rig.standby, lambda: rig.standby.sql("SELECT pg_wal_replay_resume()")),
                                 ("Tidemark", rig.replica, lambda: rig.command("resume"))):
        server.sql("CHECKPOINT")
        before, profile = io_counts(server), Profile(rig) if server is rig.replica else None
        resume()
        took = seconds_until(lambda: rig.has(server, lsn), 3 * OPTIONS.patience) or 3 * OPTIONS.patience
        if profile:
            profile.end()
        rates[name] = 3 * payments / took
        time.sleep(1.5)
        reads, reading, writes, writing = [b - a for a, b in zip(before, io_counts(server))]
        say(f"{name}: {rates[name]:.0f} rows a second in {took:.1f} s; {reads:.0f} reads of {reading / max(reads, 1):.2f} ms,"
            f" {writes:.0f} writes of {writing / max(writes, 1):.2f} ms, {(reading + writing) / 1000 / took:.1f} at a time")
    return rates


def cold_drain(rig: Rig, direct: bool) -> Result:
    rates = drain(rig, cold_ledger(rig, direct))
    return Result(rig.same() and rates["Tidemark"] >= rates["standby"],
                  f"rows a second: Tidemark {rates['Tidemark']:.0f}, standby {rates['standby']:.0f} (goal: the standby's)")


@case
def cold_direct(rig: Rig) -> Result:
    """2 GB with random keys, and 128 MB of buffers with direct I/O on both followers. Goal: drain a backlog as fast as the standby."""
    return cold_drain(rig, direct=True)


@case
def cold_evicted(rig: Rig) -> Result:
    """The same, but the kernel's cache is emptied five times a second instead, so that the standby can prefetch and write behind."""
    return cold_drain(rig, direct=False)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("case", nargs="?", choices=CASES, metavar="CASE")
    parser.add_argument("--list", action="store_true", help="list the cases")
    parser.add_argument("--scale", type=float, default=1, help="multiplies the size of the case")
    parser.add_argument("--layout", default="tables", choices=["tables", "versions"])
    parser.add_argument("--rate", type=int, help="ordinary transfers a second, in place of the case's")
    parser.add_argument("--patience", type=float, default=120, help="seconds to wait for a follower that is behind")
    parser.add_argument("--set", action="append", default=[], metavar="LINE", help="a line for tidemark.toml")
    parser.add_argument("--replica", action="append", default=[], metavar="LINE", help="a line for the replica's postgresql.conf")
    parser.add_argument("--no-subscription", action="store_true", help="leave the subscription out of a sync")
    parser.parse_args(namespace=OPTIONS)
    if not OPTIONS.case:
        for name, function in CASES.items():
            print(f"{name:26} {' '.join(str(function.__doc__).split())}")
        print("\nUnless a case names another, the goal is 1 s or twice the standby's figure, and 4 s more after a restart.")
        return 0
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with Rig() as rig:
            result = CASES[OPTIONS.case](rig)
            if rig.deaths:
                result = Result(False, f"{result.text}; Tidemark ended {rig.deaths} times")
    except Stopped as stop:
        result = Result(False, str(stop))
    except Exception:
        traceback.print_exc()
        return 2
    print(f"{OPTIONS.case} x{OPTIONS.scale:g} {'ok' if result.ok else 'MISSED'}: {result.text}")
    return 0 if result.ok else 1


if __name__ == "__main__":
    sys.exit(main())
