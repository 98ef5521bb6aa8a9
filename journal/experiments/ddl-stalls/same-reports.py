#!/usr/bin/env python3
"""Runs PostgreSQL's own regression scripts under two forms of the source's installation, and compares all that they report.

    same-reports.py BIN REGRESS OLD.sql NEW.sql

BIN has the server's programs, and REGRESS is src/test/regress of no later release.
The scripts are those of InstallScript, for the name below.
Each form gets a new server, so that OIDs and transaction ids agree. Run it as a user who may start one.
"""
import concurrent.futures
import json
import os
import re
import subprocess
import sys
import tempfile
from typing import Any

NAME = "tidemark_0123456789ab_1"
SCRIPTS = """test_setup enum domain rangetypes rowtypes create_type create_table create_table_like create_misc create_operator
    create_function_sql create_aggregate create_view create_schema typed_table constraints inherit triggers updatable_views
    privileges rowsecurity matview identity generated_stored generated_virtual sequence replica_identity alter_generic
    foreign_key rules publication fast_default alter_table indexing index_including truncate temp dependency collate
    reloptions cluster select_into drop_if_exists event_trigger without_overlaps transactions""".split()


def reports(script: str) -> list[Any]:
    programs, regress = sys.argv[1:3]
    with tempfile.TemporaryDirectory() as folder:
        def run(program: str, *arguments: str, text: str = "") -> str:
            settings = {"PGHOST": folder, "PGDATABASE": "postgres", "PG_ABS_SRCDIR": regress, "PG_ABS_BUILDDIR": folder}
            return subprocess.run([f"{programs}/{program}", *arguments], input=text, capture_output=True, text=True,
                                  errors="replace", env=os.environ | settings).stdout

        run("initdb", "-D", f"{folder}/data", "-E", "UTF8", "--locale=C", "--no-sync")
        run("pg_ctl", "-D", f"{folder}/data", "-l", f"{folder}/log", "start", "-o",
            f"-h '' -k {folder} -c wal_level=logical -c fsync=off -c autovacuum=off -c max_parallel_workers=0")
        try:
            run("psql", text=f"BEGIN; {open(script).read()} COMMIT; SELECT {NAME}.select_tables('{{%}}', '{{}}', '{{}}');"
                f"SELECT pg_create_logical_replication_slot('{NAME}', 'pgoutput');"
                "DO $$BEGIN WHILE lo_create(0) < 17000 LOOP END LOOP; END$$;")  # The forms differ in their own OIDs.
            position = "SELECT lsn, pg_walfile_name(lsn) FROM pg_current_wal_insert_lsn() lsn"
            start, first = run("psql", "-Atc", position).strip().split("|")
            for name in SCRIPTS:
                run("psql", "-f", f"{regress}/sql/{name}.sql")
            last = run("psql", "-qAtc", "CHECKPOINT", "-c", position).strip().split("|")[1]
            records = run("pg_waldump", "-p", f"{folder}/data", "-r", "LogicalMessage", "-s", start, first, last)
        finally:
            run("pg_ctl", "-D", f"{folder}/data", "stop", "-m", "immediate")
    return [normalized(bytes.fromhex(payload).decode()) for payload in re.findall(r"bytes\): ([0-9A-F ]+)", records)]


def normalized(message: str) -> Any:
    """An empty list of definitions counts as none. Some scripts use the present time."""
    savepoint, kind, text = message.split(" ", 2)
    report = json.loads(re.sub(r"\d{4}-\d\d-\d\d \d\d:\d\d:\d\d\.\d+", "now", text))
    if report.get("body"):
        report["body"] = {name: items for name, items in json.loads(report["body"]).items() if items}
    return savepoint, kind, report


if __name__ == "__main__":
    old, new = concurrent.futures.ThreadPoolExecutor().map(reports, sys.argv[3:5])
    differing = [pair for pair in zip(old, new) if pair[0] != pair[1]]
    for pair in differing[:3]:
        print(*pair, sep="\n", end="\n\n")
    print(f"{len(old)} and {len(new)} reports, {len(differing)} differ")
    sys.exit(bool(differing) or len(old) != len(new) or not old)
