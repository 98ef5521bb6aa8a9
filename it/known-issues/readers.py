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


@expected_to_fail("head-that-left-the-file-goes-on-answering", fails_with=r"the old head gives \[\]")
@case(shards=1)
def head_that_left_the_file_with_its_copy_goes_on_answering(rig):
    """An only head and the copy that it reads are taken out of the file, as if they were lost. They still run."""
    uri, both = rig.replica.uri, [rig.copies[0], f"{rig.replica.uri}_1"]
    admin(rig, "CREATE DATABASE postgres_1 TEMPLATE template0", "CREATE DATABASE postgres_head TEMPLATE template0")
    before = rig.config.read_text()
    rig.config.write_text(before.replace(str(rig.copies), str(both)))
    rig.follow()
    rig.kill()
    read, = rig.replica.sql("SELECT 'dbname=postgres_0' = ANY (srvoptions) FROM pg_foreign_server WHERE srvname = 'tidemark_0'")[0]
    rig.config.write_text(before.replace(str(rig.copies), str([both[read]])).replace(f'["{uri}"]', f'["{uri}_head"]'))
    rig.source.sql("INSERT INTO bystander DEFAULT VALUES")
    rig.start()
    with contextlib.closing(connect(f"{uri}_head", "SELECT")) as new_head:
        deadline = time.monotonic() + 150
        while attempt(new_head, "TABLE bystander") != [(1,)]:
            assert time.monotonic() < deadline, "the new head does not open"
            time.sleep(0.2)
    answer = attempt(rig.replica, "TABLE bystander")
    assert refused(answer), f"the new head has shown one row, and the old head gives {answer}"


@expected_to_fail("restore-into-a-filled-database-doubles-rows", fails_with=r"replica \[\(2,\)\]")
@case()
def restore_into_a_filled_database_doubles_rows(rig):
    """Tidemark has filled the database before the restore begins. Only one table's rows are restored here."""
    rig.follow("CREATE TABLE keyless AS SELECT 1 AS v")
    dump = subprocess.run([f"{PGBIN}/pg_dump", "--table=tidemark_data.current_keyless_*", rig.replica.uri], check=True, capture_output=True)
    subprocess.run([f"{PGBIN}/psql", "--no-psqlrc", rig.replica.uri], input=dump.stdout, check=True, capture_output=True)
    rig.same("SELECT count(*) FROM keyless", may_refuse=True)
