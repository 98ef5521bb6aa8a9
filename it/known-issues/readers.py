from runner import *


def admin(rig, *statements):
    with contextlib.closing(connect(rig.replica.uri.removesuffix("postgres") + "template1")) as connection:
        for statement in statements:
            ask(connection, statement)


@expected_to_fail("server-denies-a-name-that-exists", fails_with=r"42P01")
@case()
def emptied_replica_denies_a_table(rig):
    """The replica returns empty while Tidemark is down."""
    rig.follow()
    rig.kill()
    admin(rig, "DROP DATABASE postgres WITH (FORCE)", "CREATE DATABASE postgres TEMPLATE template0")
    answer = attempt(rig.replica, "TABLE bystander")
    assert refused(answer), answer


@expected_to_fail("plain-role-cannot-follow-a-moved-extension", fails_with=r"the table is closed: .*must be owner of")
@case(config='channels = 1\non-closed-table = "continue"')
def moved_extension_closes_a_plain_roles_table(rig):
    """Tidemark's role on the replica is no superuser, and has created the extension, as a rebuild does. Then the source moves it."""
    rig.replica.sql("CREATE ROLE plain LOGIN IN ROLE pg_signal_backend; ALTER DATABASE postgres OWNER TO plain")
    rig.config.write_text(rig.config.read_text().replace(rig.replica.uri, rig.replica.uri.replace("postgres@", "plain@")))
    rig.follow("CREATE SCHEMA other; CREATE EXTENSION citext; CREATE TABLE users (id int PRIMARY KEY, email citext)")
    rig.source.sql("ALTER EXTENSION citext SET SCHEMA other")
    assert rig.caught_up(90), "the set-up has failed"
    deadline = time.monotonic() + 120
    while attempt(rig.replica, "TABLE users") != []:
        closed = str(attempt(rig.replica, "TABLE tidemark.closed_tables"))
        assert "must be owner of" not in closed, f"the table is closed: {closed}"
        assert time.monotonic() < deadline, f"a wait has run out: {closed}"
        time.sleep(0.2)


USUAL_LOCK_TABLE = {"extra": "max_connections = 100\nshared_buffers = 128MB"}


@expected_to_fail("readers-of-a-parent-fill-the-lock-table", fails_with=r"readers get .*53200")
@case(source=USUAL_LOCK_TABLE, replica=USUAL_LOCK_TABLE)
def readers_of_a_parent_fill_the_lock_table(rig):
    """A year of daily partitions. Forty transactions each look up one row by its key, in a join."""
    rig.source.sql("CREATE TABLE events (id int, day int, v int, PRIMARY KEY (id, day)) PARTITION BY RANGE (day); CREATE INDEX ON events (v);"
                   + "".join(f"CREATE TABLE events_{day} PARTITION OF events FOR VALUES FROM ({day}) TO ({day + 1});" for day in range(365)))
    rig.follow("INSERT INTO events VALUES (5, 5, 5)")
    with contextlib.ExitStack() as stack:
        for reader in [stack.enter_context(contextlib.closing(session(rig.replica))) for _ in range(40)]:
            answer = attempt(reader, "BEGIN; SELECT v FROM events JOIN (VALUES (5)) wanted(id) USING (id) WHERE day = 5")
            assert answer == [(5,)], f"readers get {answer}"


@expected_to_fail("a-stub-says-that-a-column-is-missing", fails_with=r"the reader gets .*42703")
@case()
def stub_says_that_a_column_is_missing(rig):
    """A table that the replica lacks has a namesake in another schema."""
    rig.follow("CREATE TABLE totals (v int PRIMARY KEY); CREATE SCHEMA scratch; CREATE UNLOGGED TABLE scratch.totals (v int)")
    deadline = time.monotonic() + 120
    while "0A000" not in str(attempt(rig.replica, "TABLE scratch.totals")):
        assert time.monotonic() < deadline, "a wait has run out"
        time.sleep(0.2)
    answer = str(attempt(rig.replica, "SELECT v FROM scratch.totals"))
    assert "0A000" in answer, f"the reader gets {answer}"
