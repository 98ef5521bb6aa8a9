#!/usr/bin/python3 -B
"""Reads each view of a source as each role, there and on its replica. Usage: answers.py SOURCE_URI REPLICA_URI"""
import collections
import sys
from typing import Any

import psycopg2

from cost import connect

VIEWS = """SELECT oid::regclass::text FROM pg_class
    WHERE oid >= 16384 AND (relkind IN ('v', 'm') OR relrowsecurity) AND relnamespace::regnamespace::text !~ '^(tidemark_|pg_)' ORDER BY 1"""
ROLES = "SELECT oid::regrole::text FROM pg_roles WHERE rolname !~ '^(tidemark_|pg_)' ORDER BY 1"


def column(cursor: Any, query: str) -> list[str]:
    cursor.execute(query)
    return [row[0] for row in cursor]


def answer(cursor: Any, role: str, view: str) -> list[str] | str:
    """The rows, or the error's SQLSTATE."""
    try:
        return sorted(column(cursor, f"BEGIN; SET LOCAL ROLE {role}; SELECT ROW(each_row.*)::text FROM {view} each_row"))
    except psycopg2.Error as error:
        return error.pgcode
    finally:
        cursor.execute("ROLLBACK")


source, replica = connect(sys.argv[1]), connect(sys.argv[2])
totals: collections.Counter[str] = collections.Counter()
for server in source, replica:
    server.execute("SET statement_timeout = '20s'")
for view in column(source, VIEWS):
    outcomes: collections.Counter[str] = collections.Counter()
    for role in column(source, ROLES):
        there, here = answer(source, role, view), answer(replica, role, view)
        if isinstance(here, str):
            outcomes["an error on both" if isinstance(there, str) else "refused with " + here] += 1
        else:
            outcomes["the same rows" if here == there else "OTHER ROWS"] += 1
    totals += outcomes
    if outcomes.keys() - {"the same rows", "an error on both"}:
        print(view, dict(outcomes))
print(len(column(source, VIEWS)), "views and tables with row security:", dict(totals))
