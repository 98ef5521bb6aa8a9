#!/usr/bin/python3 -B
"""Times queries inside the servers, on a source and on its running replica. Usage: cost.py SOURCE_URI REPLICA_URI"""
import sys
import time
from typing import Any

import psycopg2

SCHEMA = """
CREATE TABLE IF NOT EXISTS accounts (id int8 PRIMARY KEY, branch int, balance numeric, holder text);
INSERT INTO accounts SELECT i, i % 100, i % 9973 / 100.0, md5(i::text) FROM generate_series(1, 20000) i ON CONFLICT DO NOTHING;
CREATE TABLE IF NOT EXISTS branches AS SELECT i AS id, i % 7 AS region FROM generate_series(0, 99) i"""

# Each with how often it runs in one sample, and whether its plan is kept.
QUERIES = [
    ("SELECT balance FROM accounts WHERE id = $1", 100, True),
    ("SELECT balance FROM accounts WHERE id = $1", 20, False),
    ("SELECT count(*) FROM accounts", 1, False),
    ("SELECT sum(balance) FROM accounts", 1, False),
    ("SELECT count(*) FROM accounts WHERE holder LIKE '%abc%'", 1, False),
    ("SELECT branch, avg(balance) FROM accounts GROUP BY 1", 1, False),
    ("SELECT region, sum(balance) FROM accounts a JOIN branches b ON b.id = branch GROUP BY 1", 1, False),
    ("SELECT sum(balance) FROM branches b JOIN accounts a ON a.id = b.id * 200", 1, False),
]


def connect(uri: str) -> Any:
    connection = psycopg2.connect(uri, options="-c default_transaction_read_only=off -c max_parallel_workers_per_gather=0 -c jit=off")
    connection.autocommit = True
    return connection.cursor()


def micros(cursor: Any, query: str, runs: int, kept: bool) -> float:
    statement = query.replace("$1", "i") + " INTO r" if kept else f"EXECUTE $q${query}$q$ INTO r USING i"
    cursor.execute(f"""CREATE OR REPLACE FUNCTION pg_temp.sample() RETURNS float8 LANGUAGE plpgsql AS $$
        DECLARE r record; began timestamptz := clock_timestamp();
        BEGIN FOR i IN 1..{runs} LOOP {statement}; END LOOP; RETURN extract(epoch FROM clock_timestamp() - began); END $$;
        SELECT min(pg_temp.sample()) FROM generate_series(1, 4)""")
    return cursor.fetchone()[0] * 1e6 / runs


def main() -> None:
    source, replica = connect(sys.argv[1]), connect(sys.argv[2])
    source.execute(SCHEMA)
    time.sleep(10)
    for server in source, replica:
        server.execute("VACUUM ANALYZE")
    for query in QUERIES:
        rounds = [(micros(source, *query), micros(replica, *query)) for _ in range(40)]
        plain, view = min(each[0] for each in rounds), min(each[1] for each in rounds)
        print(f"{plain:9.1f} {view:9.1f} us {view / plain:5.2f}  {query[0]}{' (kept plan)' * query[2]}", flush=True)


if __name__ == "__main__":
    main()
