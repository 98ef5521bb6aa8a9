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
