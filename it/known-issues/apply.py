"""Open bugs in applying rows."""
from runner import *



def catches_up(rig, seconds):
    """Restarts a node that has died, as a service manager would. Fails at the third death, or after that time."""
    deadline, deaths = time.monotonic() + seconds, 0
    while not rig.caught_up(1):
        if rig.process.poll() is not None:
            deaths += 1
            assert deaths < 3, f"Tidemark dies at every start: {rig.log().splitlines()[-1]}"
            rig.start()
        assert time.monotonic() < deadline, f"the replica stands still: {last_warning(rig)}"
    assert not deaths, f"Tidemark died {deaths} times"


def last_warning(rig):
    return [line for line in rig.log().splitlines() if "WARN" in line][-1:]


def storage_of(connection, table):
    return ask(connection, f"SELECT oid::regclass FROM pg_class WHERE relname ~ '^current_{table}_[0-9]+$'")[0][0]


def await_queued(rig):
    """Waits until the queues have all that the source has now, which a paused replica has yet to apply."""
    end, deadline = rig.source.sql("SELECT pg_current_wal_insert_lsn() - '0/0'")[0][0], time.monotonic() + 30
    while time.monotonic() < deadline:
        watermarks = re.findall(r" (\w+)/(\w+) +\w+/\w+ +one", rig.command("status")[1])
        if watermarks and all(int(high, 16) << 32 | int(low, 16) >= end for high, low in watermarks):
            return
        time.sleep(1)


@expected_to_fail("large-items-exhaust-the-heap", fails_with="Tidemark die[sd]")
@case(config="")
def backlog_of_bulk_loads(rig):
    """While the replica is paused, 40 tables each get 6.5 MB in one transaction. Afterwards every channel reads its
    whole part at once, and the node runs out of memory at every start."""
    rig.follow("".join(f"CREATE TABLE t{i} (id int, memo text);" for i in range(40)))
    assert rig.command("pause")[0] == 0
    for i in range(40):
        rig.source.sql(f"INSERT INTO t{i} SELECT i, repeat('x', 1000) FROM generate_series(1, 6500) i")
    await_queued(rig)
    rig.command("resume")
    catches_up(rig, 100)
    rig.same("SELECT count(*) FROM t39")


@expected_to_fail("schema-change-waits-for-a-wraparound-vacuum", fails_with="stands still")
@case(replica={"extra": "autovacuum_naptime = 1"})
def schema_change_behind_a_wraparound_vacuum(rig):
    """An autovacuum to prevent wraparound neither gives way nor is evicted. So an ADD COLUMN holds up every table
    for as long as that vacuum takes, and not for apply.evict-after."""
    rig.follow("CREATE TABLE a (id int PRIMARY KEY, memo text); INSERT INTO a SELECT i, repeat('x', 500) FROM generate_series(1, 50000) i")
    admin = session(rig.replica)
    storage = storage_of(admin, "a")
    # These settings stand for a large table, on a server that has used 200 million transaction ids.
    ask(admin, f"""ALTER TABLE {storage} SET (autovacuum_enabled = off, autovacuum_freeze_max_age = 100000,
                   autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1);
                   UPDATE {storage} SET memo = memo""")
    ask(admin, "DO $$ BEGIN FOR i IN 1..110000 LOOP PERFORM pg_current_xact_id(); COMMIT; END LOOP; END $$")
    vacuum = f"SELECT pid FROM pg_stat_activity WHERE query LIKE 'autovacuum%{storage} (to prevent wraparound)'"
    assert any(ask(admin, vacuum) or time.sleep(0.5) for _ in range(60)), "the set-up has failed"
    rig.source.sql("ALTER TABLE a ADD note text")
    catches_up(rig, 45)


@expected_to_fail("key-with-another-collation-stays-closed", fails_with="replica 40001")
@case()
def key_whose_index_has_another_collation(rig):
    """The source's key tells 'a' from 'A', and the column's collation does not. The replica's unique index takes the
    column's, so the table closes, and every resync of it fails again."""
    rig.follow("""CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
                  CREATE TABLE logins (name text COLLATE caseless NOT NULL);
                  CREATE UNIQUE INDEX exact ON logins (name COLLATE "C");
                  ALTER TABLE logins REPLICA IDENTITY USING INDEX exact; INSERT INTO logins VALUES ('a')""")
    rig.source.sql("INSERT INTO logins VALUES ('A')")
    rig.same("SELECT count(*) FROM logins", 30)


@expected_to_fail("old-versions-stay-without-statistics", fails_with="old versions stay")
@case(replica={"extra": "track_counts = off"})
def undo_is_never_removed_without_statistics(rig):
    """With track_counts = off on the replica, the collector takes an undo table that was once empty to be so for ever.
    It grows until the disk is full, and check has no objection."""
    rig.source.sql("CREATE TABLE a (id int PRIMARY KEY, v int); INSERT INTO a SELECT i, 0 FROM generate_series(1, 1000) i")
    if rig.command("check")[0] == 0:
        rig.follow()
        time.sleep(10)
        rig.source.sql("UPDATE a SET v = 1")
        rig.same("SELECT sum(v) FROM a")
        left = "SELECT count(*) FROM " + storage_of(session(rig.replica), "a").replace("current_", "undo_")
        assert any(rig.replica.sql(left) == [(0,)] or time.sleep(1) for _ in range(30)), "1000 old versions stay"
