"""Readers that pin a state, or use the source's views, functions, policies and grants. They only record; further.py decides."""
import contextlib
import random
import time
from collections.abc import Callable

from common import BOOKS, FIXED, KINDS, Connection, Recorder, SqlError, parse_lsn
from layout import Layout
from readers import STATE, digest_query

# Each gives the day for which it was last defined; the last gives 0 or, on odd days, 42501.
DEFINITIONS = {"view": "select day from reports.today", "function": "select reports.day()",
               "policy": "select count(*) from reports.days", "grant": "select count(*) from reports.even"}


class Analyst:
    def __init__(self, layout: Layout, recorder: Recorder, site: str, server: str) -> None:
        self.layout, self.recorder, self.place = layout, recorder, {"site": site, "server": server}
        self.own, self.other = (Connection(layout.reader_uri(server), 20) for _ in range(2))

    def repeat(self, step: Callable[["Analyst"], None], pause: float) -> None:
        while True:
            try:
                step(self)
            except SqlError:
                time.sleep(self.layout.pace)
            time.sleep(pause * self.layout.pace)

    def definitions(self) -> None:
        """Uses one definition between two looks at the state. A view or function also gives the state of its own statement."""
        what, start = random.choice(list(DEFINITIONS)), time.time()
        before = self.own.query(f"select {STATE}")[0][1]
        try:
            _, counts, answer = self.own.query(f"select {STATE}, ({DEFINITIONS[what]})")[0]
        except SqlError as error:
            if error.state != "42501":
                self.recorder.add("error", start=start, kind=what, tables=[], state=error.state, message=error.message, **self.place)
                raise
            counts, answer = None, error.state
        after = self.own.query(f"select {STATE}")[0][1]
        self.recorder.add("definition", start=start, what=what, answer=answer, before=before, counts=counts, after=after, **self.place)

    def pins(self) -> None:
        """Pins, and reads in several transactions: directly, by a statement that it had prepared before, and in another session."""
        with contextlib.closing(self.own), contextlib.closing(self.other):
            self.own.query(f"prepare holds as select {STATE}, {digest_query('bank.holds', 'pin')}; {'execute holds; ' * 6}")
            start, pin = time.time(), self.own.value("select tidemark.pin()")
            entry = {**self.place, "pin": parse_lsn(pin), "pinned": start}
            for _ in range(random.randint(2, 12)):
                time.sleep(random.uniform(0, 3))
                how, table = random.choice(["own", "own", "prepared", "shared"]), random.choice(random.choice([BOOKS, FIXED[:3], KINDS]))
                table, connection = "bank.holds" if how == "prepared" else table, self.other if how == "shared" else self.own
                start = time.time()
                try:
                    if how == "shared":
                        connection.query(f"set tidemark.as_of = '{pin}'; select tidemark.consistent_lsn()")
                    lsn, counts, digest = connection.query("execute holds" if how == "prepared" else f"select {STATE}, {digest_query(table, 'pin')}")[0]
                except SqlError as error:
                    if how == "shared":
                        self.own.query("select tidemark.consistent_lsn()")  # The error counts only if the pin's own session still has it.
                    self.recorder.add("pin_error", start=start, how=how, table=table, state=error.state, message=error.message, **entry)
                    raise
                self.recorder.add("pin_read", start=start, how=how, lsn=parse_lsn(lsn), counts=counts, digests=[[table, digest]], **entry)
            self.own.query("select tidemark.unpin()")
            start = time.time()
            lsn, counts = self.own.query(f"select {STATE}")[0]
            self.recorder.add("read", start=start, kind="unpinned", lsn=parse_lsn(lsn), counts=counts, digests=[], **self.place)
