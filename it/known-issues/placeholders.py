"""Open bugs of the names and views that stand in for a table while it changes."""
from runner import *
from replica_locks import staged


@expected_to_fail("revoke-with-an-old-snapshot-is-lost-on-a-head", fails_with="reads the table after the REVOKE")
@case(shards=1, config='channels = 4\napply.evict-after = "1s"')
def revoke_with_an_old_snapshot_is_lost(rig):
    """The head passes a reader that cannot be terminated. The REVOKE's transaction has begun before that."""
    rig.follow("CREATE TABLE cards (id int PRIMARY KEY, v int); INSERT INTO cards VALUES (1, 1)")
    rig.replica.sql("CREATE ROLE clerk; GRANT SELECT ON cards TO clerk")
    rig.replica.sql("BEGIN; LOCK cards IN ACCESS SHARE MODE; PREPARE TRANSACTION 'reader'")
    with contextlib.closing(session(rig.replica)) as admin:
        ask(admin, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT")
        rig.source.sql("ALTER TABLE cards RENAME v TO w")
        assert rig.caught_up(120), "the set-up has failed"
        if refused(answer := attempt(admin, "REVOKE SELECT ON cards FROM clerk; COMMIT")):
            return
        assert answer is None, f"the set-up has failed: {answer}"
    rig.replica.sql("ROLLBACK PREPARED 'reader'")
    staged(lambda: attempt(rig.replica, "SELECT w FROM cards") == [(1,)], "the table does not open")
    may_read = "SELECT has_table_privilege('clerk', 'cards', 'SELECT')"
    assert rig.replica.sql(may_read) == [(False,)], "the role reads the table after the REVOKE"


@expected_to_fail("table-whose-rename-fails-is-denied", fails_with="the table gives 42P01")
@case()
def table_whose_rename_fails_is_denied(rig):
    """A user has the name that the view passes through. The source stops before that fails, so no resync can begin."""
    rig.follow("CREATE TABLE cards (id int PRIMARY KEY)")
    (oid,), = rig.source.sql("SELECT 'cards'::regclass::oid")
    rig.replica.sql(f"""CREATE TABLE _tm_moving_{oid} (); CREATE SEQUENCE arrived; CREATE SEQUENCE released;
        CREATE FUNCTION pg_catalog.hold() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
          IF current_query() ~ 'former_cards|_tm_moving_' THEN
            PERFORM nextval('public.arrived');
            WHILE NOT is_called FROM public.released LOOP PERFORM pg_sleep(0.05); END LOOP;
          END IF; END $$;
        CREATE EVENT TRIGGER hold ON ddl_command_start EXECUTE FUNCTION pg_catalog.hold()""")
    (before,), = rig.source.sql("ALTER TABLE cards RENAME TO former_cards; SELECT pg_current_wal_insert_lsn()")
    staged(lambda: rig.replica.sql("SELECT 1 FROM arrived WHERE is_called"), "the rename has not arrived")
    rig.source.stop()
    rig.replica.sql("SELECT nextval('released')")
    published = f"SELECT tidemark.consistent_lsn() > '{before}'"
    staged(lambda: "closed public.former_cards" in rig.log() and attempt(rig.replica, published) == [(True,)], "nothing is published")
    answer = attempt(rig.replica, "TABLE former_cards")
    assert answer == [] or refused(answer), f"the table gives {answer}"
