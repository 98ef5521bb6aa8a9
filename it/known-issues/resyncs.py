"""Open bugs of resyncs."""
from cluster import *


@expected_to_fail("a-cutoff-in-a-transaction-lacks-a-table-in-its-resync", fails_with="the cut-off gives 55000")
@case()
def cutoff_lacks_the_table_that_came_before_its_commit(rig):
    """Another transaction fills a new table between the call and its commit."""
    rig.follow("CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1)")
    with contextlib.closing(left_open(rig, "BEGIN; SELECT tidemark_cutoff.create('eod')")) as closer:
        rig.kill()
        rig.source.sql("CREATE TABLE closing AS TABLE accounts")
        ask(closer, "COMMIT")
    rig.start()
    assert eventually(lambda: attempt(rig.replica, "TABLE closing") == [(1,)], 240), "the set-up has failed"
    answer = attempt(rig.replica, "SET tidemark.as_of = eod; SELECT tidemark.consistent_lsn(); TABLE closing")
    assert answer == [(1,)], f"the cut-off gives {answer}"
