"""Open bugs of cut-offs."""
from runner import *


@expected_to_fail("a-new-label-shows-at-a-cutoff-without-a-guard", fails_with=r"the last label is \[\('b',\)\]")
@case()
def query_of_no_table_sees_a_new_label_at_a_cutoff(rig):
    """The query uses nothing of the source's but the type."""
    rig.follow("CREATE TYPE kind AS ENUM ('a')")
    rig.source.sql("SELECT tidemark_cutoff.create('eod')")
    rig.source.sql("ALTER TYPE kind ADD VALUE 'b'")
    assert rig.caught_up(240), "the set-up has failed"
    answer = attempt(rig.replica, "SET tidemark.as_of = eod; SELECT tidemark.consistent_lsn(); SELECT enum_last(NULL::kind)")
    assert answer == [("a",)] or str(answer).startswith("55000"), f"the last label is {answer}"


@expected_to_fail("a-plan-outlasts-an-unconfirmed-change-of-state", fails_with=r"the present gives \[\(1,\)\]")
@case()
def plan_of_a_cutoff_answers_at_the_present(rig):
    """The function says that it is IMMUTABLE, and reads a table."""
    rig.follow("""CREATE TABLE rates (r int PRIMARY KEY); INSERT INTO rates VALUES (1);
                  CREATE FUNCTION rate() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT r FROM rates'""")
    rig.source.sql("SELECT tidemark_cutoff.create('eod')")
    rig.source.sql("UPDATE rates SET r = 3")
    assert rig.caught_up(240), "the set-up has failed"
    answer = attempt(rig.replica, """SET tidemark.as_of = eod; SELECT tidemark.consistent_lsn(); PREPARE p AS SELECT rate(); EXECUTE p;
                                     RESET tidemark.as_of; EXECUTE p""")
    assert answer == [(3,)], f"the present gives {answer}"
