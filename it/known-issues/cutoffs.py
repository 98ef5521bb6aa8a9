"""Open bugs of cut-offs."""
from runner import *


@expected_to_fail("a-new-label-shows-at-a-cutoff-without-a-guard", fails_with=r"the cast gives \[\(7,\)\]")
@case()
def query_of_no_table_misses_a_dropped_check_at_a_cutoff(rig: Rig) -> None:
    """The query uses nothing of the source's but the type."""
    rig.follow("CREATE DOMAIN small AS int CONSTRAINT low CHECK (VALUE < 5)")
    rig.source.sql("SELECT tidemark_cutoff.create('eod')")
    rig.source.sql("ALTER DOMAIN small DROP CONSTRAINT low")
    assert rig.caught_up(240), "the set-up has failed"
    answer = attempt(rig.replica, "SET tidemark.as_of = eod; SELECT tidemark.consistent_lsn(); SELECT 7::small")
    assert str(answer).startswith(("23514", "55000")), f"the cast gives {answer}"
