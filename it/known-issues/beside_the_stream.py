"""What the replica learns apart from the rows, and rows that cost it too much."""
from cluster import *


def need(condition, what):
    assert condition, f"the set-up has failed: {what}"


@expected_to_fail("a-rollback-reads-all-alike-rows-for-each-slice", fails_with="rows were read", race=True)
@case()
def rollback_reads_all_alike_rows_for_each_slice(rig):
    """A large insert into a keyless table is rolled back. The table has many rows like the inserted ones."""
    def written_early():
        rig.source.sql("INSERT INTO bystander DEFAULT VALUES")
        return rig.replica.sql("SELECT coalesce(max(changes), 0) FROM tidemark_data.slice")[0][0]

    def rows_read():
        return rig.replica.sql("SELECT sum(seq_tup_read + coalesce(idx_tup_fetch, 0)) FROM pg_stat_all_tables WHERE relname ^@ 'current_scans'")[0][0]
    rig.follow("CREATE TABLE scans (gate int, kind text); INSERT INTO scans SELECT i % 5, 'entry' FROM generate_series(1, 200000) i")
    job = left_open(rig, "BEGIN; INSERT INTO scans SELECT i % 5, 'entry' FROM generate_series(1, 100000) i")
    need(eventually(lambda: written_early() > 50000, 180), "nothing is written early")
    ask(job, "ROLLBACK")
    assert not eventually(lambda: written_early() >= 0 and rows_read() > 3000000, 90), f"{rows_read()} rows were read to take back 100,000"


@expected_to_fail("vacuum-full-and-a-new-column-in-an-outage-cause-a-resync", fails_with="the table is resynced", race=True)
@case()
def vacuum_full_and_a_new_column_in_an_outage_cause_a_resync(rig):
    """Tidemark is down for both."""
    rig.follow(BANK)
    rig.kill()
    rig.source.sql("VACUUM FULL accounts")
    rig.source.sql("ALTER TABLE accounts ADD note text")
    rig.start()
    need(rig.caught_up(180), "the replica does not follow")
    assert not re.search("without a report|resyncing table", rig.log()), "the table is resynced"


@expected_to_fail("the-lowest-interval-closes-its-table", fails_with="the site stands still")
@case(source={"binaries": release("16")}, replica={"binaries": release("16")})
def lowest_interval_closes_its_table(rig):
    """PostgreSQL cannot read the text that it prints for this value."""
    rig.follow("CREATE TABLE limits (id int PRIMARY KEY, slack interval)")
    rig.source.sql(f"INSERT INTO limits VALUES (1, '{-2**63} us')")
    assert rig.caught_up(45), "the site stands still"
