"""The end of a pass: a last look at everything, the promotions, and `destroy`. A part of the Conductor."""
import contextlib
import json
import random
import re
import shlex
import time

from common import Connection, GivenUp, Part, SqlError, at_once, parse_lsn, say
from ledger import LedgerReader
from readers import Reader


class Ending(Part):
    def finish(self):
        """Still under load: `wait --whole`, `verify`, an export, and every table from each copy while its peer is down."""
        self.flag("ending"), self.flag("no-ddl")
        time.sleep(3)
        self.grant()
        self.note_roles()
        for site in self.layout.readable:
            result = self.tidemark("wait", "--whole", "--site", site, "--timeout", "120s")
            unread = Reader(self.layout, self.sweeps, site, self.layout.readable[site]).sweep("after wait", 1)
            self.notes.add("waited", site=site, unread=unread, **result)
        self.connect_and_wait()
        exporting = self.in_background(self.export, True)
        self.notes.add("verified", last=True, **self.tidemark("verify", "--json"))
        exporting.join()
        self.notes.add("retained", bytes=self.ask("source", "select max(pg_current_wal_lsn() - confirmed_flush_lsn)::bigint from pg_replication_slots"),
                       slots=self.ask("source", "select count(*) - least(1, count(*) filter (where slot_name ~ '_second_')) "
                                      f"- least({len(self.layout.gates) * self.layout.is_bank}, count(*) filter (where temporary and slot_type = 'physical')) from pg_replication_slots"))
        for peers in (["a1", "b1"], ["a2", "b2"]) if self.layout.sharded else []:
            line = {"group": peers, "fault": "kill", "arguments": [], "round": self.round, "start": time.time()}
            with self.machines[peers[0]].counted("kept_down"), self.machines[peers[1]].counted("kept_down"):
                at_once(lambda name: self.machines[name].halt(), peers)
                self.sweep(f"without {peers}")
            self.notes.add("line", **line)
            self.calm()

    def promote_accepting(self, command: list[str], again: bool = True) -> dict:
        """Adds what the command asks to have accepted, or the first choice that it shows. The judge decides whether it had to ask."""
        result, site = self.tidemark(*command), command[command.index("--site") + 1]
        if result["code"] > 0 and (line := re.search(r"accept = (\[.*\])", result["errors"])):
            self.notes.add("accepted", site=site, entries=json.loads(line[1]))
            command += [f"--accept={entry}" for entry in json.loads(line[1])]
        elif result["code"] > 0 and (line := re.search(r"add: (--(at-last-whole|without-table).*)", result["errors"])):
            self.notes.add("chosen", site=site, options=shlex.split(line[1]), errors=result["errors"])
            command += shlex.split(line[1])
        else:
            return result
        return self.tidemark(*command) if again else result

    def open_the_source(self, first: str = "") -> None:
        with contextlib.closing(Connection(self.layout.uri("source").removesuffix("bank") + "postgres", 20)) as server:
            server.query(first + "alter database bank allow_connections true")

    def promote(self):
        layout = self.layout
        if layout.ending == "none":
            return
        layout.switches = False  # A database that is promoted now gets no writes, so its LSN is judged too.
        promotions = [("recovery", "planned")] * (layout.roles_of_tidemark != "plain") + [("main", "lost")]
        for site, how in promotions if layout.clustered else [("replica", layout.ending)]:
            self.flag("no-ddl", False)
            time.sleep(8)
            if how == "lost":
                writer = self.hold_a_resync(site)
                # Some channels are ahead of others, so there is something to undo. And the last commits move sequences, and take a right away.
                self.launch(0, layout.having("copy")[:2], "lock", [4])
                time.sleep(2)
                self.sql("source", "select nextval('odd.numbers'), setval('odd.leaps', 1e15::bigint)")
                leapt = self.sql("source", "select pg_current_wal_insert_lsn()")[0][0]
                revoked = self.sql("source", "revoke select on odd.marks from clerk; commit; select pg_current_wal_insert_lsn()")[0][0]
                time.sleep(0.15)
                self.machines["source"].kept_down += 1
                self.notes.add("line", group=["source"], fault="kill", arguments=[], round=self.round, start=time.time(), forever=True)
                self.machines["source"].halt()
                self.flag("away", len(layout.primaries) > 1)  # Or the writers would find the promoted database.
                writer.close()
            else:
                self.sql("source", "create unlogged table odd.unlogged as select 7 as v; select lo_from_bytea(4711, 'large')", 60)
            say(f"promoting {site} ({how})")
            self.notes.add("promoting", site=site, how=how)
            command = ["promote", "--site", site, "--yes", "--json", "--without-cutoff=*", *["--source-lost"] * (how == "lost")]
            with self.insisting() if how == "planned" else contextlib.nullcontext({}) as committed:
                if how == "planned":
                    self.promote_accepting(command, again=False)  # It refuses for the excluded tables.
                interrupted = layout.seed is not None and self.tidemark(*command, timeout=random.Random(f"{how} {layout.seed}").uniform(2, 12))["code"] < 0
                result = self.promote_accepting(command)
                if interrupted and result["code"] > 0 and "ALLOW_CONNECTIONS true" in result["errors"]:
                    self.open_the_source()  # No command undoes the stop of one that was killed.
                    result = self.promote_accepting(command)
            if result["code"] > 0 and how == "planned":
                # It may refuse because of that client, if the source takes writes again.
                with contextlib.closing(Connection(layout.uri("source", "teller"), 10)) as client:
                    try:
                        committed[client.value("insert into odd.insisted default values returning id")] = time.time()
                        self.notes.add("promotion_refused", site=site, writable=True, **result)
                    except SqlError:
                        self.notes.add("promotion_refused", site=site, writable=False, **result)
                result = self.promote_accepting(command)
            if result["code"] and "--accept-old-grants" not in result["output"]:
                self.dump(f"promotion-{how}")
                self.notes.add("promoted", site=site, how=how, interrupted=interrupted, excluded=self.left_out, **result)
                raise GivenUp("the promotion failed")
            self.notes.add("promoted", site=site, how=how, interrupted=interrupted, excluded=self.left_out, **result)
            report, finished = json.loads(result["output"]), time.time()
            server = next(name for name in layout.servers[site] if f"{layout.host(name)}:" in json.dumps(report["write_to"]))
            self.notes.add("sweep", site=site, label=how, unread=Reader(layout, self.sweeps, site, [server]).sweep(how, 5))
            self.try_writing(site, server)
            again = self.tidemark(*command)
            self.notes.add("promoted_again", site=site, server=server, start=finished, first={**report, "code": result["code"]},
                           second={**json.loads(again["output"] or "{}"), "code": again["code"]})
            if server == self.furnished:
                self.take_stock("after the promotion")
            if how == "lost":
                self.notes.add("archive", site=site, rows=self.answer(server, "select count(*) from odd.archive where v = id"))
                covered = parse_lsn(report["final_lsn"]) >= parse_lsn(revoked)
                self.notes.add("revoked", covered=covered, proven=report["definitions_proven"],
                               kept=self.answer(server, "select has_table_privilege('clerk', 'odd.marks', 'select')"))
                self.ask_for(74, "after a late nextval", server, "select nextval('odd.numbers') > 1", True)
                if parse_lsn(report["final_lsn"]) >= parse_lsn(leapt):  # Otherwise it may be lost with the last commits.
                    self.ask_for(74, "after a late setval", server, "select nextval('odd.leaps') > 1e15", True)
                self.look_for_a_grant(site, server, report, command)
            else:
                kept = self.sql(server, "select array(select id from odd.insisted)")[0][0]
                self.notes.add("insisted", site=site, committed=len(committed), lost=len(set(committed) - set(kept)))
                self.ask_for(56, "an unlogged table's rows", server, "select sum(v) from odd.unlogged", 7)
                self.ask_for(56, "a large object", server, "select encode(lo_get(4711), 'escape')", "large")
                self.notes.add("asked", promise=56, what="the old source let a superuser in", answer=self.answer("source", "select 1"), allowed=["08006", "55000"])
                self.open_the_source("alter database bank set default_transaction_read_only = on;")
                self.notes.add("source_at_promotion", counts=self.ask("source", "select array_agg(v order by id) from bank.tellers"))
                with contextlib.closing(Connection(layout.uri("source"), 20)) as source:
                    source.query("set default_transaction_read_only = off")
                    source.query("alter database bank reset default_transaction_read_only")
                self.notes.add("writable_again")
                if layout.clustered:
                    time.sleep(3)
                    self.time_a_mark("the other site after a promotion", 60)
                    self.notes.add("sweep", site=site, label=how, unread=Reader(layout, self.sweeps, site, [server]).sweep(how, 5))
        self.destroy()

    def promote_after_a_disaster(self) -> None:
        """If the command is not sure of every acknowledged commit, the operator tries once more, and then accepts that."""
        self.flag("no-ddl", False), self.flag("ending", False)
        time.sleep(6)
        command = ["promote", "--site", "replica", "--yes", "--json", "--source-lost"]
        say("the disaster")
        self.notes.add("promoting", site="replica", how="lost")
        with self.disaster():
            say("promoting")
            result = self.promote_accepting(command)
            for more in (None, "--accept=lost-commits"):
                if result["code"] and "lost-commits" in result["errors"]:
                    self.notes.add("doubted", **result)
                    result = self.promote_accepting(command + [more] if more else command)
            self.notes.add("promoted", site="replica", how="lost", interrupted=False, excluded=self.left_out, **result)
            if result["code"] and "--accept-old-grants" not in result["output"]:
                self.dump("promotion")
                raise GivenUp("the promotion failed")
        say("promoted")
        fence = self.in_background(self.try_the_fence)
        self.notes.add("sweep", site="replica", label="lost", unread=Reader(self.layout, self.sweeps, "replica", ["replica"]).sweep("lost", 5))
        self.wait_until(lambda: LedgerReader(self.layout, self.sweeps).everything(label="lost"), 5)
        self.try_writing("replica", "replica")
        self.look_for_a_grant("replica", "replica", json.loads(result["output"]), command)
        fence.join()
        self.destroy()

    def look_for_a_grant(self, site, server, report, command):
        """A right that was never revoked. If the report says that grants are withheld, the operator asks for them."""
        query = "select has_table_privilege('teller', 'odd.insisted', 'insert')"
        withheld = "--accept-old-grants" in json.dumps(report["left_out"])
        code = self.tidemark(*command, "--accept-old-grants")["code"] if withheld else 0
        self.notes.add("granted", site=site, withheld=withheld, code=code, held=self.answer(server, query))

    def try_writing(self, site, server):
        trials = {"insert": "insert into bank.journal values (-1, 0); select 1 / (count(*) = 1)::int from bank.journal "
                            "where serial >= (select serial from bank.journal where id = -1)",
                  "key": "insert into bank.tellers values (1, 1)", "check": "update bank.branches set v = -1 where id = 1",
                  "foreign key": "insert into bank.holds values (-1, 0, 99)"}
        outcomes = {}
        for name, sql in trials.items():
            try:
                self.sql(server, f"begin; {sql}; rollback", 60)
                outcomes[name] = "done"
            except SqlError as error:
                outcomes[name] = error.state
        self.notes.add("writes_after_promotion", site=site, outcomes=outcomes)

    def destroy(self):
        self.flag("idle")
        for name in self.layout.having("node"):
            self.machines[name].kept_down += 1
            self.machines[name].halt()
        self.machines["source"].kept_down = 0
        self.wait_until(lambda: self.ask("source", "select 1"), 60)
        time.sleep(2)
        result = self.tidemark("destroy", "--yes", timeout=90)
        self.notes.add("destroyed", left=sorted(set(self.source_objects()) - set(self.untouched)), **result)
