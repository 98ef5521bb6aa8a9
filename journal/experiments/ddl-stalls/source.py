#!/usr/bin/python3
"""Samples what the sessions of the bench's source do, every 2 ms.

    source.py record   beside the bench, until it is ended. It follows each source that the bench starts
    source.py show     for each source, its schema changes and the other times in which most tellers waited
"""
import collections
import glob
import itertools
import json
import os
import re
import sys
import time
from typing import NamedTuple

import psycopg2

TRACE = os.environ.get("TRACE", "/tmp/trace")
SESSIONS = """SELECT application_name, left(query, 60), coalesce(wait_event, 'cpu') FROM pg_stat_activity
    WHERE state = 'active' AND backend_type IN ('client backend', 'autovacuum worker') AND pid <> pg_backend_pid()"""
DDL = re.compile(r"\s*(ALTER T|CREATE [TI]|DROP T|INSERT INTO operations|COMMIT)")


class Sample(NamedTuple):
    second: float
    ddl: str
    tellers: collections.Counter[str]
    others: list[str]


def record_one(host: str, port: str) -> None:
    connection = psycopg2.connect(host=host, port=port, dbname="bank", user="postgres", connect_timeout=2)
    connection.autocommit = True
    cursor = connection.cursor()
    cursor.execute("PREPARE sessions AS " + SESSIONS)
    with open(f"{TRACE}/{time.time():.0f}.source", "w", buffering=1) as out:
        while True:
            cursor.execute("EXECUTE sessions")
            out.write(json.dumps([time.time(), cursor.fetchall()]) + "\n")
            time.sleep(0.0015)


def record() -> None:
    while True:
        for name in glob.glob(os.environ.get("TIDEMARK_TMPDIR", "/tmp") + "/tidemark-postgres-*/data/postmaster.pid"):
            try:
                lines = open(name).read().split("\n")
                if lines[5] != "127.0.0.1":  # Only the source has a network namespace.
                    record_one(lines[5], lines[3])
            except (OSError, IndexError, psycopg2.Error):
                pass
        time.sleep(0.5)


def read(name: str) -> list[Sample]:
    samples = []
    for second, sessions in (json.loads(line) for line in open(name) if line.endswith("\n")):
        tellers = collections.Counter(wait for _, query, wait in sessions if "book(" in query)
        ddl = [f"{query.split()[0][:3]}:{wait}" for application, query, wait in sessions
               if DDL.match(query) and not application.startswith("tidemark")]
        others = [f"{application[9:] or query[12:40]}:{wait}" for application, query, wait in sessions
                  if "book(" not in query and not DDL.match(query)]
        samples.append(Sample(second, "".join(ddl[:1]), tellers, others))
    loaded = [index for index, sample in enumerate(samples) if sample.tellers.total() > 3]
    return samples[loaded[0]:loaded[-1]] if loaded else []


def commonest(samples: list[Sample]) -> str:
    tellers: collections.Counter[str] = sum((sample.tellers for sample in samples), collections.Counter())
    others = collections.Counter(other for sample in samples for other in sample.others)
    return " ".join(f"{what}={count / len(samples):.1f}" for what, count in tellers.most_common(3) + others.most_common(2))


def show(name: str) -> None:
    samples = read(name)
    if not samples:
        return
    most = max(sample.tellers.total() for sample in samples)
    print(f"origin {samples[0].second:.3f} tellers {most}", commonest(samples))
    spells: list[list[Sample]] = []
    for sample in samples:
        if sample.ddl or sample.tellers.total() >= most * 0.9:
            if not spells or sample.second - spells[-1][-1].second > 0.02:
                spells.append([])
            spells[-1].append(sample)
    longest = sorted(spells, key=lambda spell: spell[0].second - spell[-1].second - any(it.ddl for it in spell))[:8]
    for spell in sorted(longest):
        print(f"@{spell[0].second - samples[0].second:.2f} {(spell[-1].second - spell[0].second) * 1e3:.0f}ms", commonest(spell))
        if any(sample.ddl for sample in spell):
            steps = [list(own) for _, own in itertools.groupby(spell, lambda sample: sample.ddl)]
            print("  ", *(f"{(own[0].second - spell[0].second) * 1e3:.0f} {own[0].ddl or '-'}/{own[-1].tellers['relation']}" for own in steps))


if __name__ == "__main__":
    if sys.argv[1] == "record":
        record()
    for each in sorted(glob.glob(f"{TRACE}/*.source")):
        show(each)
