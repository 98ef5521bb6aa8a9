"""Lines of a timetable in which an operator changes the channels, sites or nodes under load. A part of the Conductor."""
import time

from common import Part

# Tables that may be compacted are known by their OIDs. The journal only grows, so it has to keep its file too.
STORAGE = "select array(select case when relname ~ 'journal' then relfilenode else oid end from pg_class " \
    "where relkind = 'r' and relname ~ '^current_(holds|journal|bulk)_|^(holds|journal|bulk)$' order by 1)"


class Changes(Part):
    absent: list[str]
    unstarted: list[str]

    def replan(self, *numbers: float) -> None:
        """To each number of channels in turn. That is refused while a table is closed or a copy is away, so the operator tries again."""
        def files() -> list[int]:
            return self.wait_until(lambda: self.ask(self.layout.having("copy")[0], STORAGE), 30)
        for channels in numbers:
            before, deadline = files(), time.time() + self.layout.patience
            while (result := self.tidemark("replan", "--channels", f"{channels:.0f}", "--yes", "--json"))["code"] and time.time() < deadline:
                time.sleep(1)
            in_force = self.wait_until(lambda: len(self.status().get("channels") or []) == channels, 30)
            self.notes.add("replanned", in_force=in_force, files=[before, files()], **result)

    def roll(self) -> None:
        """Restarts the nodes one at a time."""
        for name in [name for name in self.layout.having("node") if name not in self.unstarted]:
            machine = self.machines[name]
            machine.stop()

            def is_back() -> bool:
                status = self.status()
                return status.get("state") in ("following", "degraded") and any(node["name"] == name and node["up"] for node in status["nodes"]) \
                    and (name not in self.layout.gates or "this node has caught up" in machine.log_since_start())
            start, back = time.time(), self.wait_until(is_back, self.layout.patience)
            self.notes.add("rolled", start=start, machine=name, back=bool(back), summary=self.status().get("summary"))

    def grow(self, how: str = "reload") -> None:
        """The machines that are left out of the cluster join it: by `tidemark reload`, or by a `roll` as in the first release."""
        joining, self.absent = self.absent, []
        self.write_config()
        assert self.tidemark("certs")["code"] == 0
        databases = [name for name in joining if self.machines[name].is_database]
        self.notes.add("line", group=databases, fault="empty", arguments=[], round=self.round, start=time.time())
        self.let_start(databases)
        if how == "roll":
            self.roll()
        self.let_start(self.unstarted)
        if how == "reload":
            self.wait_until(lambda: all(self.ask(name, "select 1") for name in databases), 60)
            self.notes.add("reloaded", **self.tidemark("reload", "--yes", "--json"))

    def retire(self) -> None:
        """The second site is retired, and its disks are then wiped, so that `grow` can add it again."""
        leaving = [*self.layout.servers["recovery"], "rn"]
        for name in leaving:
            self.machines[name].kept_down += 1
        result = self.tidemark("retire", "recovery", "--yes")
        done = time.time()
        time.sleep(5)
        self.notes.add("retired", site="recovery", done=done, node=self.machines["rn"].process.poll(), **result)
        self.absent, self.unstarted = leaving, list(leaving)
        self.notes.add("line", group=leaving, fault="empty", arguments=[], round=self.round, start=time.time())
        for name in leaving:
            self.machines[name].empty(0)

    def replace(self, old: str, new: str, state: str = "running") -> None:
        """The old node, which may be `dead`, never starts again."""
        machine = self.machines[old]
        machine.kept_down += 1
        if state == "dead":
            machine.halt()
            time.sleep(12)
        self.absent[self.absent.index(new)] = old
        self.unstarted.append(old)
        self.write_config()
        assert self.tidemark("certs")["code"] == 0
        self.let_start([new])
        self.notes.add("replaced", state=state, **self.tidemark("nodes", "replace", old, new, "--json", "--timeout", "150s"))

    def let_start(self, names: list[str]) -> None:
        for name in list(names):
            self.unstarted.remove(name)
            self.machines[name].kept_down -= 1
