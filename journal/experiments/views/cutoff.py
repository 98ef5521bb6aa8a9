#!/usr/bin/python3 -B
"""Times reads at a cut-off against current ones, while rows go on changing. Usage: cutoff.py SOURCE_URI REPLICA_URI ROWS SECONDS

Every row is changed once, and then random ones for so many seconds, a few far more often than the rest.
"""
import sys
import time

from cost import connect, micros

source, replica = connect(sys.argv[1]), connect(sys.argv[2])
rows, seconds = int(sys.argv[3]), int(sys.argv[4])


def catch_up() -> None:
    source.execute("SELECT pg_logical_emit_message(true, 'cutoff', '')")
    replica.execute("CALL tidemark.wait_for_lsn(%s, '10 min')", source.fetchone())


source.execute("CREATE TABLE books (id int8 PRIMARY KEY, branch int, balance numeric, holder text)")
for first in range(0, rows, 5000):
    source.execute(f"INSERT INTO books SELECT i, i % 100, 1, md5(i::text) FROM generate_series({first + 1}, {first + 5000}) i")
source.execute("SELECT tidemark_cutoff.create('closed')")
for first in range(0, rows, 5000):
    source.execute(f"UPDATE books SET balance = balance + 1 WHERE id BETWEEN {first + 1} AND {first + 5000}")
changes, until = rows, time.time() + seconds
while time.time() < until:
    source.execute(f"UPDATE books SET balance = balance + 1 WHERE id = ANY (ARRAY(SELECT 1 + ({rows} * random() ^ 3)::int8 FROM generate_series(1, 1000)))")
    changes += source.rowcount
catch_up()
time.sleep(5)
replica.execute("SET tidemark.as_of = 'closed'; SELECT sum(balance), (SELECT bytes FROM tidemark.cutoffs) FROM books")
total, kept = replica.fetchone()
assert total == rows, total
print(f"{changes} changes of {rows} rows; the cut-off keeps {kept >> 20} MB")

for query, runs, is_kept in [("SELECT balance FROM books WHERE id = $1", 100, True), ("SELECT balance FROM books WHERE id = $1", 20, False),
                             ("SELECT sum(balance) FROM books WHERE id BETWEEN 1 AND 10000", 1, False),
                             ("SELECT sum(balance) FROM books", 1, False), ("SELECT branch, avg(balance) FROM books GROUP BY 1", 1, False)]:
    times = []
    for name in "", "closed":
        replica.execute("SET tidemark.as_of = %s", (name,))
        times.append(min(micros(replica, query, runs, is_kept) for _ in range(1 if runs == 1 else 20)))
    print(f"{times[0]:9.1f} {times[1]:9.1f} us {times[1] / times[0]:5.2f}  {query}{' (kept plan)' * is_kept}", flush=True)
