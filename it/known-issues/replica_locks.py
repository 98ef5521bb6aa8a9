"""What still waits for a lock on the replica, or runs out of locks there."""
from cluster import *


def staged(condition, what):
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline, f"the set-up has failed: {what}"
        time.sleep(0.1)


@expected_to_fail("superusers-session-holds-up-a-drop-or-rename", fails_with="holds up every table")
@case(config='channels = 1\napply.evict-after = "100ms"')
def superusers_session_holds_up_a_drop(rig):
    """Tidemark's role on the replica is that of security.md, and may not end a superuser's session."""
    rig.replica.sql("CREATE ROLE plain LOGIN IN ROLE pg_signal_backend; ALTER DATABASE postgres OWNER TO plain")
    config = Path(rig.config)
    config.write_text(config.read_text().replace(rig.replica.uri, rig.replica.uri.replace("postgres@", "plain@")))
    rig.follow("CREATE TABLE accounts (id int PRIMARY KEY)")
    with contextlib.closing(session(rig.replica)) as reader:
        ask(reader, "BEGIN; TABLE accounts")
        rig.source.sql("DROP TABLE accounts")
        assert rig.caught_up(10), "one reader holds up every table"


@expected_to_fail("renamed-table-refuses-while-another-shard-is-stalled", fails_with="a reader gets: 40001")
@case(Cluster, **TWO_SHARDS, config=ON_SHARD_0)
def renamed_table_refuses_while_another_shard_is_stalled(rig):
    """One shard is stalled, and the other is past a rename. Readers should go on getting the last whole state."""
    rig.follow(LEDGER)
    with contextlib.closing(rig.stall(rig.b)):
        rig.source.sql("UPDATE accounts SET balance = balance + 1")
        rig.source.sql("ALTER TABLE holds RENAME TO former_holds")
        staged(lambda: rig.a.sql("SELECT 1 FROM pg_class WHERE relname ~ '^current_former_holds'"), "the rename has not arrived")
        staged(lambda: not rig.a.sql("SELECT 1 FROM tidemark_data.catalog WHERE NOT shown"), "its transaction has not ended")
        answer = attempt(rig.head, "SELECT count(*) FROM holds")
    assert answer == [(50000,)], f"a reader gets: {answer}"
