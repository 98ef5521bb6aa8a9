#!/usr/bin/python3
"""random_history.py SEED STEPS SOURCE REPLICA...: makes random changes and DDL, with cut-offs, pins and snapshots among them.

Each of those has to give the source's answer of that time, or an error. It prints how often each happened.
"""
import collections
import random
import sys
import time

import psycopg2
from psycopg2.extensions import cursor

SCHEMA = """
create type kind as enum ('a', 'b');
create table t1 (id int primary key, v int, k kind default 'a'); create table t2 (id int primary key, v int); create table loose (id int, v int);
create table big (id int primary key, v int, pad text default repeat('x', 300));
create table p (id int primary key, v int) partition by range (id);
create table p0 partition of p for values from (0) to (10); create table p1 partition of p for values from (10) to (20);
create table p2 partition of p for values from (20) to (30);
create table base (id int, v int); create table child () inherits (base);
create function f(int) returns int language sql as 'select $1'; create view w as select id, f(v) from p;
insert into big select i, i from generate_series(1, 30000) i;
""" + "".join(f"insert into {t} select i, i from generate_series(0, 29) i;" for t in ("t1", "t2", "loose", "p", "base", "child"))
TABLES = ["t1", "t2", "loose", "p", "p0", "p1", "p2", "base", "child", "big"]
ROWS = ["update {t} set v = v + {n} where id % 3 = {n} % 3", "delete from {t} where id % 30 = {n}", "insert into {t} values ({n}, {n})",
        "update {t} set id = (id + 7) % 30 where id = {n}", "insert into {t} select i, {n} from generate_series(0, 29) i on conflict do nothing",
        "begin; update big set v = v + 1; select pg_sleep(0.7); commit", "begin; update big set v = 0; select pg_sleep(0.5); rollback"]
DDL = ["truncate {t}", "alter table {t} add c{m} int default {n}", "alter table {t} drop c{m}", "alter table {t} rename c{m} to c{o}",
       "alter table {t} alter v type int8", "alter table {t} alter v type int using v + 1", "alter table {t} add c{m} float8 default random()",
       "alter table p detach partition p{m}", "alter table p attach partition p{m} for values from ({m}0) to ({m}0 + 10)", "drop table p{m}",
       "create table p{m} partition of p for values from ({m}0) to ({m}0 + 10)", "alter table child no inherit base", "alter table child inherit base",
       "alter table t1 rename to x; alter table t2 rename to t1; alter table x rename to t2", "vacuum full {t}", "create index on {t} (v)",
       "alter type kind add value 'v{n}'", "create or replace function f(int) returns int language sql as 'select $1 + {m}'",
       "alter table {t} drop c{m}; alter table {t} add c{m} int default {n}", "grant select on {t}, w to public"]
QUERIES = [f"select count(*), sum(hashtext({row}::text)) from {t} r" for t in TABLES + ["w"] for row in ("row(r.*)", "id")] + \
          [f"select sum({c}::int8) from {t}" for t in TABLES for c in ("v", "c0", "c1")]


def connect(uri: str, schema: str) -> cursor:
    connection = psycopg2.connect(uri, options=f"-csearch_path={schema}")
    connection.autocommit = True
    return connection.cursor()


def ask(session: cursor, sql: str) -> list | str:
    try:
        session.execute(sql)
        return session.fetchall() if session.description else []
    except psycopg2.Error as error:
        return error.pgcode or "ended"


def main(seed: int, steps: int, source_uri: str, replica_uris: list[str]) -> None:
    dice, schema = random.Random(seed), f"s{seed}"
    counts: collections.Counter[tuple[int, str, str]] = collections.Counter()
    source, readers = connect(source_uri, schema), [connect(uri, schema) for uri in replica_uris]
    source.execute(f"create schema {schema}; {SCHEMA}")
    truths: dict[str, dict[str, list | str]] = {}
    pins: list[tuple[int, str, cursor, str]] = []

    def compare(site: int, kind: str, session: cursor, name: str) -> None:
        for query, truth in truths[name].items():
            if kind != "cut-off" and " from w " in query:
                continue  # As on the source, those use the present definition of f().
            answer = ask(session, query)
            if kind == "snapshot":
                ask(session, "rollback to s")
            counts[site, kind, "right" if answer == truth else answer if isinstance(answer, str) else "WRONG"] += 1
            if answer != truth and not isinstance(answer, str):
                print("WRONG", site, kind, name, query, answer, truth, flush=True)

    for step in range(steps):
        for _ in range(4):
            sql = dice.choice(DDL if dice.random() < 0.4 else ROWS).format(
                t=dice.choice(TABLES[:-1]), n=dice.randrange(30), m=dice.randrange(3), o=dice.randrange(3))
            if ask(source, sql) == []:
                print(step, sql, file=sys.stderr)
            ask(source, "rollback")
        name = f"{schema} {step}"
        source.execute(f"select tidemark_cutoff.create('{name}', '1 h')")
        truths[name] = {query: ask(source, query) for query in QUERIES}
        for site, reader in enumerate(readers if dice.random() < 0.5 else []):
            while not ask(reader, f"reset tidemark.as_of; select 1 from tidemark.cutoffs where name = '{name}'"):
                time.sleep(0.05)
            kind = dice.choice(["pin", "snapshot"])
            pins.append((site, kind, connect(replica_uris[site], schema), name))
            pins[-1][2].execute("select tidemark.pin()" if kind == "pin" else "begin isolation level repeatable read; select 1; savepoint s")
            for old in list(truths)[-4:] + [dice.choice(list(truths))]:
                if ask(reader, f"set tidemark.as_of = '{old}'") == []:
                    compare(site, "cut-off", reader, old)
            if len(pins) > 2 * len(readers):
                compare(*pins.pop(0))
    print(*sorted(counts.items()), sep="\n")


if __name__ == "__main__":
    main(int(sys.argv[1]), int(sys.argv[2]), sys.argv[3], sys.argv[4:])
