#!/usr/bin/python3 -B
"""Compares ways to write a table's view. Usage: conditions.py URI_OF_AN_EMPTY_DATABASE"""
import sys
import time

import psycopg2

connection = psycopg2.connect(sys.argv[1])
connection.autocommit = True
cursor = connection.cursor()
cursor.execute("""
CREATE TABLE consistent AS SELECT 5::int8 AS lsn;
CREATE FUNCTION lsn() RETURNS int8 LANGUAGE plpgsql STABLE AS 'BEGIN RETURN (SELECT lsn FROM consistent); END';
CREATE FUNCTION floor() RETURNS int8 LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN lsn(); END';
CREATE FUNCTION guard(int8) RETURNS bool LANGUAGE plpgsql STABLE AS 'BEGIN RETURN lsn() >= $1; END';
CREATE TABLE versions (f int8 DEFAULT 0, t int8 DEFAULT 9223372036854775807, id int, n int, CHECK (t < 0) NO INHERIT);
CREATE TABLE now (PRIMARY KEY (id)) INHERITS (versions); CREATE TABLE undo () INHERITS (versions); CREATE INDEX ON undo (id, t, f);
INSERT INTO now (id, n) SELECT i, i FROM generate_series(1, 1000000) i;
INSERT INTO now (f, id, n) VALUES (6, 0, 0); -- Not published.
CREATE TABLE wanted AS SELECT generate_series(1, 100) * 1000 AS id""")
cursor.execute("VACUUM ANALYZE")

ONE = "(CASE WHEN f <= (SELECT lsn()) AND (t = 9223372036854775807 OR t > (SELECT lsn())) THEN 1 END) IS NOT NULL"
TWO = "(CASE WHEN f <= (SELECT lsn()) THEN 1 END) IS NOT NULL AND (CASE WHEN t > (SELECT lsn()) THEN 1 END) IS NOT NULL"
CHEAP = "(CASE WHEN f <= (SELECT lsn()) AND t > (SELECT lsn()) THEN 1 END) IS NOT NULL"
VIEWS = {
    "three_operators": ("", "", ONE),
    "security_barrier": ("WITH (security_barrier)", "", ONE),
    "two_conditions": ("", "", TWO),
    "two_operators": ("", "", CHEAP),
    "outer_join": ("", "LEFT JOIN (SELECT count(*)) no_locks ON true", CHEAP),
}
QUERIES = {
    "look-up": ("SELECT n FROM {0} WHERE id = 777", 2000),
    "sum": ("SELECT sum(n) FROM {0}", 25),
    "filter": ("SELECT count(*) FROM {0} WHERE n = 5", 25),
    "join of 100": ("SELECT sum(n) FROM wanted JOIN {0} USING (id)", 25),
    "divide": ("SELECT count(*) FROM {0} WHERE 100 / n > 1", 1),
    "divide alone": ("SELECT count(*) FROM {0} WHERE 100 / n IS NULL", 1),
    "for share": ("SELECT n FROM {0} WHERE id = 1 FOR SHARE", 1),
}


def best(query, repeats):
    times = []
    for _ in range(repeats):
        started = time.perf_counter()
        try:
            cursor.execute(query)
        except psycopg2.Error as e:
            return e.pgcode
        times.append(time.perf_counter() - started)
    return f"{1000 * min(times):.3f} ms"


for name, (options, join, visible) in VIEWS.items():
    cursor.execute(f"CREATE VIEW {name} {options} AS SELECT id, n FROM versions, floor() floor {join}"
                   f" WHERE (SELECT guard(floor)) AND t > floor AND {visible}")
    print(name, {what: best(query.format(name), repeats) for what, (query, repeats) in QUERIES.items()})
