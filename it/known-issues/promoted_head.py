"""What a promoted head answers wrongly, also after it is restored from a dump."""
from promotion import promote
from runner import *

LOANS = """CREATE TABLE loans (id int PRIMARY KEY, total numeric, placed timestamptz, due timestamptz);
    INSERT INTO loans VALUES (1, 1, '2026-03-10 00:00Z', '2026-04-09 00:00Z');"""
LATE = "SELECT id FROM public.loans WHERE age(due, placed) > '30 days'"


def restored(rig, *options):
    """A session in a new database, into which the promoted head's dump is restored."""
    dump, uri = rig.folder / "dump", rig.replica.uri.rsplit("/", 1)[0] + "/restored"
    rig.replica.sql("CREATE DATABASE restored")
    rig.replica.sql("ALTER DATABASE restored SET TimeZone = 'Europe/Berlin'")
    for command in ((f"{PGBIN}/pg_dump", *options, "-f", dump, rig.replica.uri), ("psql", uri, "-v", "ON_ERROR_STOP=1", "-f", dump)):
        subprocess.run(command, check=True, capture_output=True)
    return contextlib.closing(connect(uri, "SELECT"))


@expected_to_fail("a-restored-promoted-head-can-answer-wrongly", fails_with=r"the restored head finds \[\]")
@case(shards=2, replica={"extra": "timezone = UTC"})
def schema_only_restore_sends_age_to_the_shards(rig):
    """Such a dump refreshes no materialized view, so the functions keep their labels."""
    rig.follow(LOANS)
    promote(rig)
    if rig.replica.sql(f"SET TimeZone = 'Europe/Berlin'; {LATE}") != [(1,)]:
        raise RuntimeError("the head is wrong before the restore")
    with restored(rig, "--schema-only") as head:
        assert (got := ask(head, LATE)) == [(1,)], f"the restored head finds {got}"


def count_with_only(rig, query):
    rig.follow(LOANS)
    promote(rig)
    got = attempt(rig.replica, query)
    assert got == [(1,)] or str(got).startswith("0A000"), f"ONLY counts {got}"


@expected_to_fail("a-promoted-head-can-still-miss-only", fails_with=r"ONLY counts \[\(0,\)\]")
@case(shards=2)
def only_is_missed_in_a_later_view(rig):
    """The promotion did not know of the view."""
    count_with_only(rig, "DO $do$ BEGIN CREATE VIEW own AS TABLE ONLY loans; END $do$; SELECT count(*) FROM own")


@expected_to_fail("a-promoted-head-can-still-miss-only", fails_with=r"ONLY counts \[\(0,\)\]")
@case(shards=2)
def only_is_missed_in_a_long_message(rig):
    """No message of more than 8 kB is searched."""
    count_with_only(rig, "SELECT count(*) FROM ONLY loans" + " " * 9000)


@expected_to_fail("a-promoted-head-can-still-miss-only", fails_with=r"ONLY counts \[\(0,\)\]")
@case(shards=2)
def only_is_missed_before_the_name_of_the_database(rig):
    """The search knows names of one and of two parts."""
    (database,), = rig.replica.sql("SELECT quote_ident(current_database())")
    count_with_only(rig, f"SELECT count(*) FROM ONLY {database}.public.loans")
