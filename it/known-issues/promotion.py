"""What a promotion still gets wrong, after a loss or with a hostile user."""
import json
import re

from runner import *


def promote(rig, *options):
    code, said = rig.command("promote", "--yes", *options)
    if line := re.search(r"accept = (\[.*\])", said):
        code, said = rig.command("promote", "--yes", *options, *(f"--accept={entry}" for entry in json.loads(line[1])))
    if code:
        raise RuntimeError(said)


def await_text(rig, table, known):
    deadline = time.monotonic() + 60
    while not rig.replica.sql(f"SELECT 1 FROM {table} WHERE body ~ '{known}'"):
        if time.monotonic() > deadline:
            raise TimeoutError(table)
        time.sleep(0.1)


def lose_source_after(rig, statement, table, known):
    """Once the replica's `table` has the text `known`, a lock keeps it so, as if the source were lost before capture had looked again."""
    await_text(rig, table, known)
    with contextlib.closing(session(rig.replica)) as blocker:
        ask(blocker, f"BEGIN; LOCK {table} IN SHARE MODE")
        rig.source.sql(statement)
        if not rig.caught_up(60):
            raise TimeoutError(statement)
        rig.source.stop()
        rig.kill()
        rig.replica.sql("SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE application_name ~ '^tidemark '")
    promote(rig, "--source-lost", "--replica", rig.replica.uri)


@expected_to_fail("promotion-runs-a-function-whose-name-is-computed", fails_with="ran as Tidemark")
@case()
def promotion_runs_a_function_whose_name_is_computed(rig):
    """Tidemark's role on the replica is no superuser. A partition key of its own puts the name of an ordinary role's function together."""
    rig.replica.sql("""CREATE ROLE plain LOGIN IN ROLE pg_signal_backend; ALTER DATABASE postgres OWNER TO plain;
                       CREATE ROLE mallory ROLE plain""")
    rig.config.write_text(rig.config.read_text().replace(rig.replica.uri, rig.replica.uri.replace("postgres@", "plain@")))
    rig.follow("""CREATE ROLE mallory; CREATE ROLE plain; GRANT CREATE ON SCHEMA public TO mallory, plain; SET ROLE mallory;
        CREATE FUNCTION allowed() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN RAISE LOG 'run as %', current_user; RETURN true; END $$;
        SET ROLE plain;
        CREATE FUNCTION kind(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT public.allo' || 'wed()'; RETURN true; END $$;
        CREATE TABLE loans (id int) PARTITION BY LIST (kind(id)); CREATE TABLE open PARTITION OF loans FOR VALUES IN (true);
        INSERT INTO loans VALUES (1); RESET ROLE""")
    promote(rig)
    assert "run as plain" not in Path(f"{rig.replica.folder}.log").read_text(), "an ordinary role's code ran as Tidemark's"


@expected_to_fail("ddl-that-cannot-be-printed-holds-back-the-grants", fails_with="its last change could not be printed")
@case()
def move_under_a_view_with_a_locked_table(rig):
    """The view's table is locked from before its function moves to another schema until the source is lost."""
    rig.follow("CREATE TABLE busy (id int PRIMARY KEY); CREATE FUNCTION rate() RETURNS int RETURN 1; CREATE VIEW pairs AS SELECT rate() FROM busy")
    await_text(rig, "tidemark.definitions", "pairs")
    with contextlib.closing(left_open(rig, "BEGIN; LOCK busy")):
        rig.source.sql("CREATE SCHEMA prices; ALTER FUNCTION rate SET SCHEMA prices")
        rig.goes_on()
        rig.kill()
    rig.source.stop()
    said = rig.command("promote", "--yes", "--source-lost", "--replica", rig.replica.uri)[1]
    assert attempt(rig.replica, "TABLE pairs") == [], said


@expected_to_fail("a-promoted-table-ignores-as-of", fails_with=r"at the cut-off it gave \[\(2,\)\]")
@case()
def promoted_table_ignores_as_of(rig: Rig) -> None:
    """A session connects after the promotion, and names a cut-off that the replica had."""
    rig.follow("CREATE TABLE books AS SELECT 1 AS n")
    rig.source.sql("SELECT tidemark_cutoff.create('eod')")
    rig.source.sql("UPDATE books SET n = 2")
    promote(rig, "--without-cutoff=*")
    with contextlib.closing(session(rig.replica)) as reader:
        answer = attempt(reader, "SET tidemark.as_of = eod; TABLE books")
    assert answer != [(2,)], f"at the cut-off it gave {answer}"
