"""Open bugs of servers that are not open for reading, and of their backups."""
from cluster import *

RATE = "CREATE OR REPLACE FUNCTION fee(int) RETURNS int LANGUAGE sql RETURN $1 * {0}"


@expected_to_fail("an-old-disk-answers-by-definitions-that-read-no-table", fails_with=r"and then \[\(100,\)\]")
@case(Cluster, **SINGLE)
def old_disk_answers_by_its_old_functions(rig):
    """A single server returns with an old disk. It refuses its tables, but not a function that reads none."""
    query = "SELECT fee(100)"
    rig.follow(BANK + RATE.format(1))
    image = rig.replica.backup()
    rig.source.sql(RATE.format(2))
    assert eventually(lambda: attempt(rig.replica, query) == [(200,)], 120), "the set-up has failed"
    rig.kill()
    rig.replica.restore(image)
    answer = attempt(rig.replica, query)
    assert refused(answer), f"a reader got 200, and then {answer}"
