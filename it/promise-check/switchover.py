"""The line of a timetable in which the source and the replica of `single` change places. A part of the Conductor."""
import time

from common import Part

FILES = "select array(select pg_relation_filenode(name) from unnest('{bank.holds,bank.journal,bank.bulk}'::regclass[]) name)"


class Switchovers(Part):
    primary = "source"

    def switch_over(self, killed: str = "") -> None:
        """Clients insist on writing to both servers meanwhile. The command may be killed once writes have `stopped`, or have `opened` again."""
        old, new = self.primary, "replica" if self.primary == "source" else "source"
        self.flag("ending")  # A switchover refuses while a transaction is prepared or a table is closed.
        time.sleep(3)
        self.files.setdefault(old, self.ask(old, FILES))
        command = ["switchover", "--site", "replica", "--yes", "--json"]
        self.promote_accepting(command, again=False)  # It refuses for the excluded tables.
        start = time.time()
        with self.insisting(old) as before, self.insisting(new, at_once=True) as after:
            if killed:
                sealed = "select to_regnamespace('tidemark_switchover')"
                self.tidemark(*command, until=lambda: after if killed == "opened" else self.ask(old, sealed))
            result = self.tidemark(*command, timeout=400)
        self.notes.add("switched", old=old, new=new, killed=bool(killed), began=start, before=list(before.items()), after=list(after.items()),
                       kept=self.ask(new, "select array(select id from odd.insisted)"), files=[self.files.get(new), self.ask(new, FILES)], **result)
        if after:
            self.primary, self.layout.readable = new, {"replica": [old]}
        self.flag("ending", False)
