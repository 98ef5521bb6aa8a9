#!/usr/bin/python3 -B
"""Times a parent of 1,095 daily partitions, on a source and on its running replica. Usage: parent.py SOURCE_URI REPLICA_URI"""
import sys

from cost import connect, micros

source, replica = connect(sys.argv[1]), connect(sys.argv[2])
source.execute("SELECT to_regclass('postings') IS NULL")
if source.fetchone()[0]:
    source.execute("CREATE TABLE postings (id int8, day date, account int, amount numeric, note text, PRIMARY KEY (id, day)) PARTITION BY RANGE (day)")
    for day in range(1095):
        source.execute(f"CREATE TABLE postings_{day} PARTITION OF postings FOR VALUES FROM (date '2024-01-01' + {day}) TO (date '2024-01-02' + {day})")
    source.execute("""INSERT INTO postings SELECT i, date '2024-01-01' + i % 1095, i % 1000, i, 'x' FROM generate_series(1, 110000) i;
        INSERT INTO postings SELECT i, '2025-01-01', i % 1000, i, 'x' FROM generate_series(200001, 300000) i; ANALYZE postings""")
source.execute("SELECT pg_logical_emit_message(true, 'parent', '')")
replica.execute("CALL tidemark.wait_for_lsn(%s, '10 min')", source.fetchone())

for query in ["SELECT amount FROM postings WHERE id = 200005 AND day = '2025-01-01'",
              "SELECT amount FROM postings WHERE id = 5 AND day = '2024-01-06'",
              "SELECT sum(amount) FROM postings WHERE day = '2025-01-01'",
              "SELECT sum(amount) FROM postings WHERE day BETWEEN '2025-03-01' AND '2025-03-31'",
              "SELECT sum(amount) FROM postings WHERE day >= '2024-01-01'",
              "SELECT sum(amount) FROM postings",
              "SELECT sum(amount) FROM postings JOIN generate_series(1, 1) ON true WHERE day = '2025-01-01'",
              "SELECT amount FROM generate_series(5, 5) i JOIN postings ON id = i WHERE day = '2024-01-06'"]:
    plain, view = (min(micros(server, query, 1, False) for _ in range(2)) / 1000 for server in (source, replica))
    print(f"{plain:8.2f} {view:8.2f} ms  {query}", flush=True)
