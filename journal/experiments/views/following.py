#!/usr/bin/python3 -B
"""Times how fast a replica follows DDL that is already queued, so that the source's own cost is left out.

    following.py SOURCE_URI REPLICA_URI TABLES COMMANDS     # from the project's root; both databases empty
"""
import subprocess
import sys
import tempfile
import time

import psycopg2

SOURCE, REPLICA, TABLES, COMMANDS = sys.argv[1], sys.argv[2], int(sys.argv[3]), int(sys.argv[4])
KINDS = {
    "ADD COLUMN": "ALTER TABLE t{0} ADD added int",
    "CREATE TABLE": "CREATE TABLE new{0} (id int PRIMARY KEY, a text)",
    "CREATE INDEX": "CREATE INDEX ON t{0} (a)",
    "SET DEFAULT": "ALTER TABLE t{0} ALTER a SET DEFAULT 'x'",
}


def ask(uri, *statements):
    connection = psycopg2.connect(uri)
    connection.autocommit = True
    try:
        with connection.cursor() as cursor:
            for statement in statements:
                cursor.execute(statement)
            return cursor.fetchone()[0] if cursor.description else None
    finally:
        connection.close()


def end():
    return ask(SOURCE, "SELECT pg_logical_emit_message(true, 'end', '')")


def reach(lsn):
    while True:
        try:
            return ask(REPLICA, f"CALL tidemark.wait_for_lsn('{lsn}', '1 h')")
        except psycopg2.Error:
            time.sleep(0.2)


ask(SOURCE, *(f"CREATE TABLE t{n} (id int PRIMARY KEY, a text, b int, c date, d numeric)" for n in range(TABLES)))
with tempfile.TemporaryDirectory() as data:
    node = subprocess.Popen(["./tidemark", "run", "--source", SOURCE, "--replica", REPLICA, "--data-dir", data],
                            stdout=subprocess.DEVNULL)
    try:
        reach(end())
        for kind, command in KINDS.items():
            subprocess.run(["./tidemark", "pause", "--data-dir", data], check=True, stdout=subprocess.DEVNULL)
            ask(SOURCE, *(command.format(n) for n in range(COMMANDS)))
            lsn, held = end(), ask(REPLICA, "SELECT tidemark.consistent_lsn()")
            time.sleep(2)
            resume = subprocess.Popen(["./tidemark", "resume", "--data-dir", data], stdout=subprocess.DEVNULL)
            while ask(REPLICA, "SELECT tidemark.consistent_lsn()") == held:
                time.sleep(0.02)
            started = time.monotonic()
            reach(lsn)
            print(f"{kind}: {1000 * (time.monotonic() - started) / COMMANDS:.1f} ms each", flush=True)
            resume.wait()
    finally:
        node.terminate()
        node.wait()
