"""Open bugs in following the schema."""
from runner import *



def until(condition, seconds=30):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        with contextlib.suppress(psycopg2.Error):
            if condition():
                return True
        time.sleep(0.02)
    return False


def succeeds(where, statement):
    answer = attempt(where, statement)
    assert not isinstance(answer, str), f"{statement}: {answer}"


@expected_to_fail("unrelated-enums-void-a-resync", fails_with="still closed", race=True)
@case()
def resync_beside_unrelated_enums(rig):
    """The stamp of a table with a type of one's own covers every enum and composite of the database. So each CREATE TYPE
    voids the resync, and a table that takes longer to copy than the time between two of them stays closed."""
    rig.follow("""CREATE TYPE state AS ENUM ('open'); CREATE TABLE big (id int PRIMARY KEY, s state, pad text);
                  INSERT INTO big SELECT i, 'open', repeat('x', 200) FROM generate_series(1, 300000) i""")
    rig.command("resync", "big", "--no-wait")
    assert rig.caught_up()
    for number in range(100):
        rig.source.sql(f"CREATE TYPE unrelated_{number} AS ENUM ('x')")
        time.sleep(1)
        if not refused(attempt(rig.replica, "SELECT id FROM big WHERE id = 1")):
            return
    assert False, f"still closed after 100 s and {rig.log().count('resyncing table public.big')} tries"


@expected_to_fail("long-statement-fails-across-a-full-resync", fails_with="XX000")
@case()
def long_statement_across_a_full_resync(rig):
    """"resync --all" and "destroy" drop the triggers' functions while statements that began under the triggers still run.
    A session's first DDL, if it is a long CREATE TABLE AS, then fails at its end with XX000."""
    rig.follow()
    first = rig.source.sql("SELECT slot_name FROM pg_replication_slots")[0][0]
    brake = left_open(rig, "SELECT pg_advisory_lock(1)")
    outcome = []
    report = threading.Thread(target=lambda: outcome.append(
        attempt(rig.source, "CREATE TEMP TABLE report AS SELECT 1 AS n FROM pg_advisory_lock(1)")))
    report.start()
    rig.command("resync", "--all", "--yes", "--no-wait")
    until(lambda: not rig.source.sql(f"SELECT 1 FROM pg_namespace WHERE nspname = '{first}'"), 30)
    brake.close()
    report.join()
    assert outcome == [None], f"CREATE TEMP TABLE AS: {outcome[0]}"


@expected_to_fail("composite-key-breaks-a-publication-with-a-column-list", fails_with="42P10")
@case()
def composite_key_in_a_publication_with_a_column_list(rig):
    """A key of a composite type counts as none, so Tidemark sets FULL. The user's own publication with a column list then
    refuses every UPDATE with 42P10. Closing the table or refusing it in "check" will do."""
    rig.source.sql("""CREATE TYPE iban AS (bank int, number int); CREATE TABLE a (id iban PRIMARY KEY, balance int, pin text);
                      INSERT INTO a VALUES ((1, 1), 1, 'x'); CREATE PUBLICATION mine FOR TABLE a (id, balance)""")
    succeeds(rig.source, "UPDATE a SET balance = 2")
    if rig.command("check")[0] != 0:
        return
    rig.follow()
    succeeds(rig.source, "UPDATE a SET balance = 3")
