from runner import *


@expected_to_fail("a-table-made-while-its-schema-joins-the-selection-is-unknown", fails_with=r"42P01", race=True)
@case(rig=lambda: Rig(source={"binaries": release("18")}, config='channels = 4\nexclude = ["new_*.*"]'))
def table_made_while_its_schema_joins_the_selection(rig):
    """The table gives 42P01, and not 40001, until the next comparison."""
    rig.follow("".join(f"CREATE SCHEMA new_{n};" for n in range(8)))
    reader = session(rig.replica)
    for n in range(8):
        creator = left_open(rig, f"BEGIN; CREATE TABLE new_{n}.t (id int PRIMARY KEY)")
        rig.source.sql(f"SET lock_timeout = '10s'; ALTER SCHEMA new_{n} RENAME TO joined_{n}")
        end = ask(creator, "COMMIT; SELECT pg_logical_emit_message(true, 'test', '')")[0][0]
        ask(reader, f"CALL tidemark.wait_for_lsn('{end}')")
        answer = attempt(reader, f"TABLE joined_{n}.t")
        assert answer == [] or refused(answer), answer


@expected_to_fail("capture-cannot-start-during-a-refresh-of-the-secret", fails_with=r"stands still")
@case()
def capture_starts_during_a_refresh_of_the_secret(rig):
    """Capture waits for the view's lock, and all tables with it."""
    rig.follow()
    (slot,), = rig.source.sql("SELECT slot_name FROM pg_replication_slots WHERE NOT temporary")
    rig.kill()
    job = left_open(rig, f"BEGIN; REFRESH MATERIALIZED VIEW {slot}.signing_secret")
    rig.start()
    rig.source.sql("INSERT INTO bystander DEFAULT VALUES")
    assert rig.caught_up(45), "the replica stands still"
    job.close()
