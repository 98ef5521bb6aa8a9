"""What an operator does about keepers of the WAL, and the disaster with which a pass of `bank` ends. A part of the Conductor."""
import contextlib
import time
from collections.abc import Iterator

from common import Part, at_once


class Keepers(Part):
    standby_names = ""

    def name_standbys(self, value: str) -> None:
        self.sql("source", f"alter system set synchronous_standby_names = '{value}'")
        self.sql("source", "select pg_reload_conf()")

    def protection(self) -> dict:
        return self.status().get("protection") or {}

    def wait_for_keepers(self) -> None:
        """From now on the source's commits do."""
        self.standby_names = self.wait_until(lambda: self.protection().get("synchronous_standby_names"), 60)
        self.name_standbys(self.standby_names)
        self.notes.add("commits_wait", value=self.standby_names)

    def await_protection(self) -> None:
        start, protected = time.time(), self.wait_until(lambda: self.protection().get("protected"), 30)
        self.notes.add("protected", start=start, protected=bool(protected), reasons=None if protected else self.protection().get("unprotected"))

    def weaken(self, seconds: float) -> None:
        """For a while one keeper is enough for a commit."""
        self.name_standbys(self.standby_names.replace("ANY 2", "ANY 1"))
        start = time.time()
        time.sleep(seconds)
        self.notes.add("weakened", start=start)
        self.name_standbys(self.standby_names)

    @contextlib.contextmanager
    def disaster(self) -> Iterator[None]:
        """Under load, capture's node is lost, so that there is a tail. Before another has taken over, the source is lost too, and
        the two other nodes lose power. Only those come back. The lost machines answer no packet."""
        def power(name: str) -> None:
            machine = self.machines[name]
            if name in (lost, "source"):
                machine.kept_down += 1
                time.sleep(0.5 * (name == "source"))
                silence.enter_context(machine.filtering("input", [self.layout.host(other) for other in self.layout.names if other != name], "drop"))
            else:
                time.sleep(0.5)
            machine.power(0)

        self.await_protection()
        lost = self.resolve(["@capture"])[0]
        survivors = [name for name in self.layout.gates if name != lost]
        self.notes.add("line", group=[lost, "source"], fault="power", arguments=[], round=self.round, start=time.time(), forever=True)
        line = {"group": survivors, "fault": "power", "arguments": [], "round": self.round, "start": time.time()}
        with contextlib.ExitStack() as silence:
            at_once(power, [lost, "source", *survivors])
            self.flag("away")
            self.notes.add("line", **line)
            self.wait_until(lambda: sum(bool(keeper.get("lsn")) for keeper in self.protection().get("keepers") or []) == 2, 40)
            self.notes.add("disaster", start=line["start"], lost=lost, protection=self.protection(), gate=self.status().get("gate_lsn"))
            yield

    def try_the_fence(self) -> None:
        """The lost source and the lost node are back."""
        for name in ("source", *self.layout.gates):
            self.machines[name].kept_down = 0
        self.wait_until(lambda: self.ask("source", "select 1"), 60)
        self.ask_for(258, "a commit on the old source", "source", "insert into odd.marks default values; commit; select 'returned'", "timeout")
        self.name_standbys("")
