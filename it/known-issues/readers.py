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


@expected_to_fail("server-denies-a-name-that-exists", fails_with=r"42703")
@case()
def column_is_denied_before_its_drop_is_published(rig):
    """The row lock stands for a slow commit of the gate."""
    rig.follow("CREATE TABLE notes (id int PRIMARY KEY, note text)")
    with contextlib.closing(connect(rig.replica.uri, "BEGIN; SELECT FROM tidemark.consistent FOR UPDATE")):
        rig.source.sql("ALTER TABLE notes DROP note")
        deadline = time.monotonic() + 100
        while time.monotonic() < deadline:
            answer = attempt(rig.replica, "SELECT note FROM notes")
            assert answer == [] or refused(answer), answer
            time.sleep(0.1)


@expected_to_fail("prepared-statement-fails-after-a-type-is-replaced", fails_with=r"the prepared statement gives .*0A000")
@case()
def prepared_statement_fails_after_a_label_is_renamed(rig):
    """The reader's session is idle meanwhile. To end it would do too."""
    rig.follow("CREATE TYPE state AS ENUM ('open', 'shut'); CREATE TABLE holds (id int PRIMARY KEY, state state);"
               "INSERT INTO holds VALUES (1, 'shut')")
    with contextlib.closing(session(rig.replica)) as reader:
        ask(reader, "PREPARE states AS SELECT state FROM holds; EXECUTE states")
        rig.source.sql("ALTER TYPE state RENAME VALUE 'shut' TO 'closed'")
        rig.same("TABLE holds", seconds=90)
        answer = attempt(reader, "EXECUTE states")
        assert answer == [("closed",)] or reader.closed, f"the prepared statement gives {answer}"


@expected_to_fail("prepared-statement-fails-after-a-type-is-replaced", fails_with=r"the prepared statement gives 42883")
@case()
def statement_prepared_in_a_rebuild_fails_for_good(rig):
    """The replica returns empty, and an open transaction holds up its rebuild. A reader prepares a look-up by an enum."""
    def wait_for(condition):
        deadline = time.monotonic() + 180
        while not condition(attempt(rig.replica, "TABLE holds")):
            assert time.monotonic() < deadline, "a wait has run out"
            time.sleep(0.1)

    rig.follow("CREATE TYPE state AS ENUM ('open'); CREATE TABLE holds (id int PRIMARY KEY, state state); INSERT INTO holds VALUES (1, 'open')")
    writer = left_open(rig, "BEGIN; INSERT INTO bystander DEFAULT VALUES")
    replica = rig.replica
    replica.stop()
    settings = (replica.folder / "postgresql.conf").read_text()
    shutil.rmtree(replica.folder)
    replica.tool("initdb", "-D", replica.folder, "-A", "trust", "--no-sync", "-E", "UTF8", "--locale=C.utf8")
    (replica.folder / "postgresql.conf").write_text(settings)
    replica.start()
    wait_for(refused)
    with contextlib.closing(session(replica)) as reader:
        ask(reader, "PREPARE find AS SELECT id FROM holds WHERE state = $1")
        ask(writer, "COMMIT")
        wait_for(lambda answer: isinstance(answer, list))
        answer = attempt(reader, "EXECUTE find('open')")
        assert answer == [(1,)] or reader.closed, f"the prepared statement gives {answer}"


@expected_to_fail("concatenation-prepared-on-a-stand-in-is-wrong", fails_with=r"the prepared statement gives \[\]")
@case()
def concatenation_prepared_on_a_stand_in_misses_rows(rig):
    """A user's type keeps the replica from creating the extension for a while. A reader prepares a statement meanwhile."""
    rig.follow()
    rig.replica.sql("CREATE TYPE citext AS ENUM ()")
    rig.source.sql("CREATE EXTENSION citext; CREATE TABLE users (id int PRIMARY KEY, email citext); INSERT INTO users VALUES (1, 'ann')")
    assert rig.caught_up(90) and refused(attempt(rig.replica, "TABLE users")), "the set-up has failed"
    with contextlib.closing(session(rig.replica)) as reader:
        ask(reader, "PREPARE find AS SELECT id FROM users WHERE email || $1 = 'ann@x'")
        rig.replica.sql("DROP TYPE citext")
        rig.same("TABLE users", seconds=150)
        answer = attempt(reader, "EXECUTE find('@x')")
        assert answer == [(1,)] or reader.closed, f"the prepared statement gives {answer}"


@expected_to_fail("plain-role-cannot-follow-a-moved-extension", fails_with=r"the table is closed: .*must be owner of")
@case(config="channels = 1")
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
    """A year of daily partitions. Forty transactions each look up one row by its key."""
    rig.source.sql("CREATE TABLE events (id int, day int, v int, PRIMARY KEY (id, day)) PARTITION BY RANGE (day); CREATE INDEX ON events (v);"
                   + "".join(f"CREATE TABLE events_{day} PARTITION OF events FOR VALUES FROM ({day}) TO ({day + 1});" for day in range(365)))
    rig.follow("INSERT INTO events VALUES (5, 5, 5)")
    with contextlib.ExitStack() as stack:
        for reader in [stack.enter_context(contextlib.closing(session(rig.replica))) for _ in range(40)]:
            answer = attempt(reader, "BEGIN; SELECT v FROM events WHERE id = 5 AND day = 5")
            assert answer == [(5,)], f"readers get {answer}"
