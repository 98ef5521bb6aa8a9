#!/usr/bin/python3
"""Changes sites as a careless operator would, with kills, under transfers, and checks every read of every endpoint.

    mistakes.py FIRST_PORT sites|copies

It prints what each command said. It needs what it/known-issues needs, but no network of its own.
"""
import collections
import contextlib
import itertools
import random
import subprocess
import sys
import threading
import time
from typing import Any

sys.path.insert(0, "it/known-issues")
import rig as rigs  # noqa: E402

READ = "SELECT (SELECT sum(v) FROM accounts), (SELECT sum(moves) FROM accounts), count(*), coalesce(max(id), 0) FROM transfers"
counts: collections.Counter[str] = collections.Counter()
seen: collections.Counter[str] = collections.Counter()


def write(uri: str) -> None:
    source = rigs.connect(uri, "SELECT")
    with contextlib.suppress(rigs.psycopg2.Error):
        for number in itertools.count(1):
            rigs.ask(source, f"UPDATE accounts SET v = v + CASE k WHEN 0 THEN -1 ELSE 1 END, moves = moves + 1 WHERE k IN (0, {random.randint(1, 999)});"
                             f"INSERT INTO transfers VALUES ({number})")
            time.sleep(0.01)


def answer(uri: str) -> Any:
    try:
        with contextlib.closing(rigs.connect(uri, "SELECT")) as reader:
            return rigs.ask(reader, READ)[0]
    except rigs.psycopg2.Error as e:
        return f"{e.pgcode} {str(e)[:70]!r}"


def read(uri: str) -> None:
    while True:
        row = answer(uri)
        if isinstance(row, str):
            counts["refused"] += 1
        elif row != (0, 2 * row[2], row[2], row[2]) or row[2] < seen[uri]:
            counts[f"WRONG at {uri}"] += 1
            print("WRONG", uri, row, "after", seen[uri])
        else:
            counts["right"] += 1
            seen[uri] = row[2]
        time.sleep(0.2)


class Operator:
    def __init__(self, rig: Any) -> None:
        self.rig = rig
        rig.follow("CREATE TABLE accounts (k int PRIMARY KEY, v int, moves int); CREATE TABLE transfers (id int PRIMARY KEY);"
                   "INSERT INTO accounts SELECT k, 0, 0 FROM generate_series(0, 999) k")
        self.rest = "".join(line for line in rig.config.read_text().splitlines(True) if not line.startswith("sites."))
        self.other = rig.server("other", {})
        threading.Thread(target=write, args=(rig.source.uri,), daemon=True).start()
        threading.Thread(target=read, args=(rig.replica.uri,), daemon=True).start()

    def database(self, server: Any, name: str, is_read: bool = True) -> str:
        server.sql(f"CREATE DATABASE postgres_{name}")
        if is_read:
            threading.Thread(target=read, args=(f"{server.uri}_{name}",), daemon=True).start()
        return f"{server.uri}_{name}"

    def edit(self, **settings: Any) -> None:
        self.rig.config.write_text("".join(f"sites.{name.replace('_', '.')} = {value!r}\n" for name, value in settings.items()) + self.rest)

    def run(self, why: str, command: str, timeout: float = 45) -> None:
        try:
            code, said = self.rig.command(*command.split(), timeout=timeout)
        except subprocess.TimeoutExpired:
            code, said = "killed", ""
        print(f"{why}: {command}: {code}: {' '.join(said.split())[-330:]}")

    def advances(self, uri: str) -> None:
        goal, deadline = answer(self.rig.source.uri)[2], time.monotonic() + 30
        while seen[uri] < goal and time.monotonic() < deadline:
            time.sleep(0.1)
        if seen[uri] < goal:
            print("STANDS STILL", uri, answer(uri), self.rig.command("status")[1][:600], self.rig.log()[-900:])

    def crash(self) -> None:
        self.rig.kill()
        self.rig.start()

    def sites(self) -> None:
        rig = self.rig
        east, west = self.database(self.other, "east"), self.database(rig.replica, "west")
        self.edit(east_replica=east, west_replica=east.replace("127.0.0.1", "localhost"))
        self.run("one database twice", "reload")
        self.edit(east_replica=rig.source.uri.replace("127.0.0.1", "localhost"))
        self.run("the source as a site", "reload")
        self.edit(east_replica=east, west_replica=west)
        self.run("the wrong way round", "reload --like replica=east")
        self.run("two sites, and a kill", "reload")
        self.crash()
        self.advances(east)
        self.advances(west)
        self.other.stop()
        self.run("a dead site", "retire east --yes")
        self.other.start()
        print("it returns:", answer(east))
        self.run("it is still in the file", "reload")
        self.run("it is promoted by mistake", "promote --site east --dry-run")
        self.other.sql("DROP DATABASE postgres_east WITH (FORCE)")
        self.other.sql("CREATE DATABASE postgres_east")
        with rigs.Rig() as second:
            second.config.write_text(second.config.read_text().replace(second.replica.uri, east))
            second.replica.uri = east
            second.follow()
            self.run("another Tidemark has its address", "retire east --yes")
            print("that one answers:", rigs.attempt(second.replica, "TABLE bystander"))
        self.other.sql("DROP DATABASE postgres_east WITH (FORCE)")
        self.other.sql("CREATE DATABASE postgres_east")
        self.run("it comes back empty", "reload --like east=west")
        self.advances(east)
        self.run("a promotion", "promote --site replica --yes")
        self.run("a promoted site", "retire replica --yes", 100)
        print("it answers:", answer(rig.replica.uri), "and the others:", answer(east), answer(west))

    def copies(self) -> None:
        rig = self.rig
        head, (a1, b1) = rig.replica.uri, rig.copies
        spare, a2, b2 = self.database(self.other, "head"), self.database(self.other, "a", False), self.database(self.other, "b", False)
        for why, heads, shards in (("shards exchanged", [head], [[b1], [a1]]), ("copies replaced at once", [head], [[a2], [b2]]),
                                   ("copies added, and a kill", [head], [[a1, a2], [b1, b2]])):
            self.edit(main_heads=heads, main_shards=shards)
            self.run(why, "reload --yes")
        self.crash()
        while rigs.attempt(rig.replica, "SELECT count(*) FROM tidemark.copies WHERE state = 'following'") != [(4,)]:
            time.sleep(0.5)
        for why, heads, shards in (("copies removed, and the head replaced", [spare], [[a2], [b2]]),
                                   ("removed copies on the wrong shards", [spare], [[a2, b1], [b2, a1]]),
                                   ("a stale copy in the place of a current one", [spare], [[a1], [b2]]),
                                   ("the first file again", [head], [[a1], [b1]])):
            self.edit(main_heads=heads, main_shards=shards)
            self.run(why, "reload --yes")
            self.advances(heads[0])
        rig.kill()
        new, three = self.database(self.other, "new"), [[self.database(self.other, f"s{shard}", False)] for shard in range(3)]
        self.edit(main_heads=[head], main_shards=[[a1], [b1]], new_heads=[new], new_shards=three)
        self.run("shards that do not fit the plan", "reload --stopped --yes")
        rig.start()
        self.advances(head)
        self.advances(new)
        self.run("at the end", "verify --rows", 20)


if __name__ == "__main__":
    rigs.PORTS = itertools.count(int(sys.argv[1]))
    with rigs.Rig(shards=2 if sys.argv[2] == "copies" else 0) as made:
        getattr(Operator(made), sys.argv[2])()
        print(dict(counts))
