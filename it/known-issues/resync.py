from runner import *


def wait_for(condition, what):
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline, what
        time.sleep(0.2)


@expected_to_fail("shards-keep-last-whole-rows-of-different-lsns", fails_with="half of a transaction")
@case(shards=2, config='channels = 4\nplan."public.rates" = "0-3"')
def shards_keep_last_whole_rows_of_different_lsns(rig):
    """One shard rejects its part of an update, and the source is lost before the table is copied again."""
    one = "CREATE OR REPLACE FUNCTION one() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 1 / %d'"
    rig.follow(f"""CREATE TABLE rates (k int PRIMARY KEY, v int); INSERT INTO rates SELECT k, 1 FROM generate_series(1, 100) k;
                   {one % 1}; CREATE INDEX ON rates ((k + one()))""")
    oid, = rig.source.sql("SELECT 'rates'::regclass::oid")[0]
    ask(connect(rig.copies[0]), f"ALTER TABLE tidemark_data.current_rates_{oid} ADD CHECK (v = 1)")
    rig.source.sql(f"UPDATE rates SET v = 2; {one % 0}")  # No resync can read the table any more.
    assert rig.caught_up(90), "the replica stands still"
    rig.source.stop()
    code, report = rig.command("promote", "--yes", "--source-lost", timeout=300)
    assert code == 0, report
    values = {row for copy in rig.copies for row in ask(connect(copy), f"SELECT v FROM tidemark_retired_tables.whole_rates_{oid}")}
    assert len(values) == 1, f"the last whole rows show half of a transaction: {values}"
