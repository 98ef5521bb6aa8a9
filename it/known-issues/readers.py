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
