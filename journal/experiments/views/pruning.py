#!/usr/bin/python3 -B
"""Times layouts for a parent of daily partitions. Usage: pruning.py URI_OF_AN_EMPTY_DATABASE PARTITIONS

It needs a superuser, and leaves a database that cannot be dumped."""
import sys

from cost import connect, micros

cursor = connect(sys.argv[1])
days = range(int(sys.argv[2]))
COLUMNS = "f int8 DEFAULT 0, t int8 DEFAULT 9223372036854775807, id int, day int, amount int"
cursor.execute(f"""SET synchronous_commit = off;
CREATE TABLE consistent AS SELECT 5::int8 AS lsn;
CREATE FUNCTION lsn() RETURNS int8 LANGUAGE plpgsql STABLE AS 'BEGIN RETURN (SELECT lsn FROM consistent); END';
CREATE TABLE source ({COLUMNS}, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
CREATE TABLE nested ({COLUMNS}) PARTITION BY RANGE (day); CREATE INDEX ON nested (id, day);
CREATE TABLE all_current ({COLUMNS}) PARTITION BY RANGE (day); CREATE TABLE all_undo ({COLUMNS}) PARTITION BY RANGE (day)""")
for day in days:
    bound = f"FOR VALUES FROM ({day}) TO ({day + 1})"
    cursor.execute(f"""
    CREATE TABLE source_{day} PARTITION OF source {bound};
    INSERT INTO source (id, day, amount) SELECT i, {day}, i FROM generate_series(1, {10000 if day == 7 else 10}) i;
    CREATE TABLE nested_{day} PARTITION OF nested {bound} PARTITION BY LIST (t);
    CREATE TABLE nested_current_{day} PARTITION OF nested_{day} FOR VALUES IN (9223372036854775807);
    CREATE TABLE nested_undo_{day} PARTITION OF nested_{day} DEFAULT; INSERT INTO nested_{day} TABLE source_{day};
    CREATE TABLE versions_{day} ({COLUMNS}, CHECK (t < 0) NO INHERIT);
    CREATE TABLE current_{day} (PRIMARY KEY (id, day)) INHERITS (versions_{day}); INSERT INTO current_{day} TABLE source_{day};
    CREATE TABLE undo_{day} () INHERITS (versions_{day}); CREATE INDEX ON undo_{day} (id, day)""")
    for part in "current", "undo":
        cursor.execute(f"""
        INSERT INTO pg_inherits VALUES ('{part}_{day}'::regclass, 'all_{part}'::regclass, 2, false);
        UPDATE pg_class SET relpartbound = (SELECT relpartbound FROM pg_class WHERE relname = 'source_{day}') WHERE relname = '{part}_{day}'""")
cursor.execute("UPDATE pg_class SET relhassubclass = true WHERE relname IN ('all_current', 'all_undo'); ANALYZE source_7, nested_7, current_7")

LAYOUTS = {
    "union": " UNION ALL ".join(f"SELECT *, (day < {d}) IS NOT TRUE AND (day >= {d + 1}) IS NOT TRUE AS within FROM versions_{d}" for d in days),
    "second_parent": "SELECT *, true AS within FROM all_current UNION ALL SELECT *, true FROM all_undo",
    "partitioned": "SELECT *, true AS within FROM nested",
}
for name, versions in LAYOUTS.items():
    cursor.execute(f"""CREATE VIEW by_{name} AS SELECT id, day, amount FROM ({versions}) v WHERE (SELECT lsn() > 0) AND within AND t > 4
        AND (CASE WHEN f <= 4 AND t > 5 THEN 1 END) IS NOT NULL""")
for relation in ["source"] + ["by_" + name for name in LAYOUTS]:
    queries = [f"SELECT amount FROM {relation} WHERE id = 5 AND day = 7", f"SELECT sum(amount) FROM {relation} WHERE day = 7"]
    print(relation, *(f"{min(micros(cursor, query, 1, False) for _ in range(3)) / 1000:.2f} ms" for query in queries), flush=True)
