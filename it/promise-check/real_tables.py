"""Lines of a timetable for a site of real tables. A part of the Conductor."""
import time

from common import Part

NIGHTLY_ROWS = 200_000


class RealTables(Part):
    def try_the_guards(self) -> None:
        """As a superuser, for whom the source's grants are no obstacle."""
        for server in self.layout.real_tables:
            self.ask_for(253, "a table's kind", server, "select relkind from pg_class where oid = 'bank.holds'::regclass", "r")
            self.ask_for(253, "a table's constraints", server, "select array_agg(conname::text order by conname) from pg_constraint "
                         "where conrelid = 'bank.holds'::regclass and contype in ('p', 'f')", ["holds_branch_fkey", "holds_pkey"])
            for sql in ("insert into bank.branches values (-1, 0)", "update bank.branches set v = 1", "delete from bank.branches", "truncate bank.quiet",
                        "select from bank.branches for share", "lock bank.branches", "alter table bank.branches add mine int", "drop table bank.quiet",
                        "create unique index on bank.branches (v)", "create publication mine for table bank.branches"):
                self.ask_for(254, sql, server, f"begin; {sql}; rollback; select 'done'", "42501")
            self.ask_for(254, "nextval", server, "select nextval('odd.numbers')", "25006")
            self.ask_for(254, "a pin", server, "select tidemark.pin()", "0A000")
            self.ask_for(254, "as_of", server, "set tidemark.as_of = 'never'; select count(*) from bank.branches", "0A000")

    def nightly(self) -> None:
        """Fills, rewrites and reloads a table. Each time, the replica has to have the new rows as soon as it has the commit."""
        table, rows = f"odd.nightly_{int(time.time())}", f"select g as id, g as v from generate_series(1, {NIGHTLY_ROWS}) g"
        start, answers, total = time.time(), [], NIGHTLY_ROWS * (NIGHTLY_ROWS + 1) // 2
        for sql, expected in ((f"create table {table} as {rows}", total), (f"alter table {table} alter v type bigint using v * 2", 2 * total),
                              (f"truncate {table}; insert into {table} {rows}", total)):
            answers.append([self.answer(self.arrive(sql), f"select sum(v)::bigint from {table}"), expected])
            time.sleep(1.5)
        self.notes.add("nightly", start=start, table=table, answers=answers)
        self.sql("source", f"drop table {table}", 60)
