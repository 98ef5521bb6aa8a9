"""Times small schema changes on the servers of rig.sh: milliseconds from the commit until a reader sees it."""
import collections
import datetime
import sys
import time

import psycopg2
from psycopg2.extensions import cursor


def connect(port: int) -> cursor:
    connection = psycopg2.connect(host="127.0.0.1", port=port, user="postgres", application_name="user")
    connection.autocommit = True
    return connection.cursor()


def number(server: cursor, sql: str) -> int:
    server.execute(sql)
    return int(server.fetchall()[0][0])


source, replica = connect(9901), connect(9902)
lags: dict[str, list[int]] = collections.defaultdict(list)
last = number(source, "SELECT max(substr(relname, 2)::int) FROM pg_class WHERE relname ~ '^j[0-9]+$'")
for i in range(last + 1, last + 1 + int(sys.argv[1])):
    for name, sql in {
        "none": "SELECT",
        "roll": f"CREATE TABLE j{i} PARTITION OF j FOR VALUES FROM ({i}) TO ({i + 1}); DROP TABLE j{i - 2}",
        "add": f"ALTER TABLE t1 ADD p{i} int NOT NULL DEFAULT 3",
        "index": f"CREATE INDEX ON t{i} (a, id)",
        "drop": f"ALTER TABLE t1 DROP p{i}",
        "enum": f"ALTER TYPE state ADD VALUE 'v{i}'",
    }.items():
        began = datetime.datetime.now()
        beat = number(source, f"UPDATE beat SET n = n + 1; {sql}; SELECT n FROM beat")
        committed = time.monotonic()
        while number(replica, "SELECT n FROM beat") < beat:
            time.sleep(0.001)
        lags[name].append(round((time.monotonic() - committed) * 1000))
        with open("/tmp/ddl-rig/windows", "a") as windows:
            print(name, began.time(), datetime.datetime.now().time(), file=windows)
        time.sleep(0.6)
print(*(f"{name} {'/'.join(map(str, each))}" for name, each in lags.items()))
