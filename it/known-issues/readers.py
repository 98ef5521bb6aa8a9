from runner import *


def admin(rig, *statements):
    with contextlib.closing(connect(rig.replica.uri.removesuffix("postgres") + "template1")) as connection:
        for statement in statements:
            ask(connection, statement)


@expected_to_fail("server-that-goes-back-without-a-restart-answers", fails_with=r"a reader had seen")
@case()
def database_that_gets_its_name_back_answers_with_less(rig):
    """A clone stands in for the replica's database for a while. Then the original returns, with no restart and no gate."""
    rig.follow()
    rig.kill()
    admin(rig, "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE datname = 'postgres'",
          "ALTER DATABASE postgres RENAME TO original", "CREATE DATABASE postgres TEMPLATE original")
    rig.start()
    rig.source.sql("INSERT INTO bystander DEFAULT VALUES")
    rig.same("TABLE bystander", 150)
    rig.kill()
    admin(rig, "DROP DATABASE postgres WITH (FORCE)", "ALTER DATABASE original RENAME TO postgres")
    answer = attempt(rig.replica, "TABLE bystander")
    assert refused(answer) or answer == [(1,)], f"a reader had seen one row, and now gets {answer}"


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
