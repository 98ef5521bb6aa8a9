"""What writers and readers share: connections with a timeout, the record's files, and the digest of a table."""
import json
import select
import threading
import time

import psycopg2
import psycopg2.extensions

# Each writer counts its transactions in its own row of bank.tellers.
TRANSFERS = range(16)
MIGRATIONS, SCRATCH_A, SCRATCH_B, CALENDAR, BATCHES, WAITS_IN_SQL, WAITS_BY_COMMAND, CLOSER = range(16, 24)
WRITERS = 24

BOOKS = [f"dept{department}.book{book}" for department in range(8) for book in range(12)]
ACCOUNT_PARTITIONS = [f"bank.accounts_{i}" for i in range(32)]
SCRATCH_TABLES = [f"scratch{writer}.t{i}" for writer in (SCRATCH_A, SCRATCH_B) for i in range(6)]
# These never change shape, and have a digest that is cheap and that shards can compute.
FIXED = ["bank.holds", "bank.journal", "bank.bulk", "bank.batch"]


def digest_columns(table):
    """The row count and a sum of row hashes. The hash covers each column's name and value, and the type of column v."""
    row = "hashint8(id * 1000003 + v)" if table in FIXED else "hashtext(to_jsonb(t)::text || pg_typeof(v)::text)"
    return f"count(*) as c, coalesce(sum({row}), 0) as h"


def parse_lsn(text):
    high, low = text.split("/")
    return int(high, 16) << 32 | int(low, 16)


class SqlError(Exception):
    def __init__(self, state, message):
        super().__init__(f"{state} {message}")
        self.state, self.message = state, message.strip().split("\n")[0][:240]


class Connection:
    """Connects on first use. After any error the connection is closed, so no transaction stays open."""

    def __init__(self, uri, timeout, name="fault test"):
        self.uri, self.timeout, self.name, self.connection = uri, timeout, name, None

    def query(self, sql):
        """Runs one or more statements, and returns the rows of the last."""
        try:
            if self.connection is None:
                # Keepalives end the wait for a statement whose server has lost power.
                self.connection = psycopg2.connect(self.uri, application_name=self.name, keepalives_idle=10, async_=True)
                self._wait(min(self.timeout, 5))
            cursor = self.connection.cursor()
            cursor.execute(sql)
            self._wait(self.timeout)
            return cursor.fetchall() if cursor.description else []
        except (psycopg2.Error, TimeoutError) as error:
            self.close()
            state = "timeout" if isinstance(error, TimeoutError) else error.pgcode or "08006"
            raise SqlError(state, str(error)) from None

    def value(self, sql):
        return self.query(sql)[0][0]

    def close(self):
        if self.connection is not None:
            self.connection.close()
        self.connection = None

    def _wait(self, seconds):
        deadline = time.monotonic() + seconds
        while (state := self.connection.poll()) != psycopg2.extensions.POLL_OK:
            poller = select.poll()
            poller.register(self.connection.fileno(), select.POLLIN if state == psycopg2.extensions.POLL_READ else select.POLLOUT)
            if not poller.poll(max(0, deadline - time.monotonic()) * 1000):
                raise TimeoutError("no answer in time")


class Recorder:
    """Appends entries to one file of the record, a JSON object on each line. `end` is the time at which the entry was made."""

    def __init__(self, path):
        self.file, self.lock = open(path, "a", buffering=1), threading.Lock()

    def add(self, entry, **fields):
        line = json.dumps({"entry": entry, "end": time.time(), **fields}, separators=(",", ":"))
        with self.lock:
            self.file.write(line + "\n")
