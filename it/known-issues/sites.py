"""Open bugs of heads and shards."""
from cluster import *


@expected_to_fail("server-that-goes-back-without-a-restart-answers", fails_with="a reader had seen")
@case(Cluster, servers="replica other", sites="replica = {replica}", nodes={})
def machine_that_gets_its_address_back_answers_with_less(rig):
    """Another machine stands in for the replica for a while. Then the first returns, with no restart and no gate.
    A plain role cannot tell the two apart, as no role can a snapshot with its memory."""
    def move_address(old, new):
        sh(*old.inside, "ip", "address", "delete", f"{rig.replica.host}/24", "dev", "eth0")
        sh(*new.inside, "ip", "address", "add", f"{rig.replica.host}/24", "dev", "eth0")
        sh("ip", "neighbour", "flush", "all")

    rig.replica.sql("CREATE ROLE plain LOGIN IN ROLE pg_signal_backend; ALTER DATABASE bank OWNER TO plain")
    rig.config.write_text(rig.config.read_text().replace(rig.replica.uri, rig.replica.uri.replace("postgres@", "plain@")))
    rig.follow()
    rig.kill()
    rig.other.restore(rig.replica.backup())
    move_address(rig.replica, rig.other)
    rig.source.sql("INSERT INTO bystander DEFAULT VALUES")
    rig.start()
    assert eventually(lambda: attempt(rig.replica, "TABLE bystander") == [(1,)], 150), "the set-up has failed"
    rig.kill()
    move_address(rig.other, rig.replica)
    answer = attempt(rig.replica, "TABLE bystander")
    assert refused(answer) or answer == [(1,)], f"a reader had seen one row, and now gets {answer}"


@expected_to_fail("many-changes-behind-a-frozen-read-stop-the-site", fails_with="the site stands still")
@case(shards=1, config='channels = 4\napply.evict-after = "1s"\non-closed-table = "continue"',
      replica={"extra": "max_connections = 100\nmax_locks_per_transaction = 32"})
def many_changes_behind_a_frozen_read_stop_the_site(rig):
    """A prepared transaction stands for the reader. The head can keep 106 names."""
    rig.follow()
    rig.replica.sql("BEGIN; LOCK bystander IN ACCESS SHARE MODE; PREPARE TRANSACTION 'reader'")
    rig.source.sql("ALTER TABLE bystander ADD later int")
    assert rig.caught_up(150), "the set-up has failed"
    rig.source.sql("".join(f"CREATE TABLE t{number} (id int);" for number in range(110)))
    assert eventually(lambda: "too many tables have changed" in rig.log() or rig.caught_up(1), 150), "the set-up has failed"
    assert rig.caught_up(5), "the site stands still"


@expected_to_fail("locked-table-of-a-user-holds-up-a-head", fails_with="the site stands still")
@case(shards=1, config='channels = 4\napply.evict-after = "500ms"')
def locked_table_of_a_user_holds_up_a_head(rig):
    """A prepared transaction keeps a user's table from being renamed."""
    rig.follow()
    rig.replica.sql("CREATE TABLE reports AS SELECT 2 AS id")
    rig.replica.sql("BEGIN; TABLE reports; PREPARE TRANSACTION 'reader'")
    rig.source.sql("CREATE TABLE reports (id int)")
    waiting = "SELECT 1 FROM pg_locks WHERE relation = 'reports'::regclass AND NOT granted"
    assert eventually(lambda: rig.replica.sql(waiting) or rig.caught_up(0.1), 150), "the set-up has failed"
    assert rig.caught_up(20), "the site stands still"


@expected_to_fail("head-that-alone-survives-is-left-behind", fails_with="the head is refused")
@case(Cluster, **ONE_COPY)
def head_alone_survives(rig):
    """The only node and the only copy return empty."""
    rig.follow()
    rig.kill()
    shutil.rmtree(rig.folder / "one")
    rig.a.wipe()
    rig.source.sql("INSERT INTO bystander DEFAULT VALUES")
    rig.start()
    refusal = "is not a head of this replicator"
    assert eventually(lambda: refusal in rig.log() or attempt(rig.head, "TABLE bystander") == [(1,)], 150), "the set-up has failed"
    assert refusal not in rig.log(), "the head is refused"


@expected_to_fail("head-that-alone-survives-is-left-behind", fails_with="the head is refused")
@case(Cluster, **TWO_SHARDS)
def head_alone_has_the_plan(rig):
    """The only node returns empty while both shards are being rebuilt. A new table gives "journal" another shard."""
    rig.follow("CREATE TABLE journal AS SELECT 1 AS id", 250)
    rig.source.sql("CREATE TABLE audit (id int PRIMARY KEY)")
    assert eventually(lambda: attempt(rig.head, "TABLE audit") == [], 150), "the set-up has failed"
    holder = session(rig.source)
    ask(holder, "BEGIN; SELECT txid_current()")  # No rebuild gets its snapshot.
    rig.a.wipe()
    rig.b.wipe()
    begun = lambda: all(attempt(shard, "SELECT setup FROM tidemark_data.setup") == [(None,)] for shard in (rig.a, rig.b))
    assert eventually(begun, 150), "the set-up has failed"
    rig.kill()
    holder.close()
    shutil.rmtree(rig.folder / "one")
    rig.start()
    refusal = "was made for another routing plan"
    answers = lambda: attempt(rig.head, "TABLE journal") in ([], [(1,)])
    assert eventually(lambda: refusal in rig.log() or answers(), 150), "the set-up has failed"
    assert attempt(rig.head, "TABLE journal") != [], "the head has lost a row"
    assert refusal not in rig.log(), "the head is refused"


@expected_to_fail("skipped-moved-row-closes-its-table-if-no-rebuild-begins", fails_with="a table that nobody has altered")
@case(shards=3, config='channels = 3\nplan."public.docs" = "0-2"\napply.give-up = "600s"')
def skipped_moved_row_closes_its_table_while_a_third_shard_is_down(rig):
    """One shard is rebuilt from the source while a lock holds the other behind a key update. Then a third stops answering."""
    rig.follow("""CREATE TABLE docs (k int PRIMARY KEY, n int, v text); ALTER TABLE docs ALTER v SET STORAGE EXTERNAL;
        INSERT INTO docs SELECT k, 0, repeat('x', 2500) FROM generate_series(1, 50) k""")
    rig.kill()
    with contextlib.closing(connect(rig.copies[0])) as holder:
        (storage,), = ask(holder, "SELECT oid::regclass FROM pg_class WHERE relkind = 'r' AND relname ~ '^current_docs'")
        (new,), = ask(holder, f"SELECT min(k) FROM {storage}")
        with contextlib.closing(connect(rig.copies[1])) as lost:
            (old,), = ask(lost, f"SELECT min(k) FROM {storage}")
        rig.replica.sql("DROP DATABASE postgres_1 WITH (FORCE)")
        rig.replica.sql("CREATE DATABASE postgres_1")
        ask(holder, f"BEGIN; LOCK {storage} IN SHARE MODE")
        rig.source.sql(f"DELETE FROM docs WHERE k = {new}")
        rig.source.sql(f"UPDATE docs SET k = {new} WHERE k = {old}")
        seen = len(rig.log())
        rig.start()
        assert eventually(lambda: "copy main/1/0 is built" in rig.log()[seen:], 150), "the set-up has failed"
        rig.replica.sql("ALTER DATABASE postgres_2 ALLOW_CONNECTIONS false")
        rig.replica.sql("SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE datname = 'postgres_2'")
        assert eventually(lambda: "publishing on main/2/0" in rig.log()[seen:], 150), "the set-up has failed"
    closed = eventually(lambda: "missing from its former channel" in rig.log(), 240)
    assert not closed, "a table that nobody has altered is closed"


@expected_to_fail("read-hangs-on-a-frozen-copy", fails_with="the read still hangs")
@case(Cluster, **TWO_COPIES)
def read_hangs_on_a_frozen_copy(rig):
    """A session reads from a copy that then freezes. New sessions are answered from the other copy."""
    rig.follow()
    reader, ended = session(rig.head), threading.Event()
    ask(reader, "BEGIN; TABLE accounts")
    reading = "SELECT 1 FROM pg_stat_activity WHERE state = 'idle in transaction' AND state_change < now() - interval '2 s' AND query ^@ 'CLOSE'"
    frozen = eventually(lambda: next((copy for copy in (rig.a, rig.b) if copy.sql(reading)), None), 60)
    assert frozen, "the set-up has failed: no copy is read"
    frozen.signal(signal.SIGSTOP)
    threading.Thread(target=lambda: (attempt(reader, "TABLE accounts"), ended.set()), daemon=True).start()

    def new_session_is_answered():
        with contextlib.suppress(subprocess.TimeoutExpired):
            return subprocess.run([f"{PGBIN}/psql", "-XAt", rig.head.uri, "-c", "SELECT count(*) FROM accounts"],
                                  capture_output=True, text=True, timeout=10).stdout == "1000\n"
    assert eventually(new_session_is_answered, 150), "the set-up has failed: the head has not left the frozen copy"
    assert ended.wait(15), "the read still hangs"


@expected_to_fail("waiting-site-refuses-if-only-its-spare-copy-is-whole", fails_with="the head refuses the whole state: 40001")
@case(Cluster, servers="head a b", sites=TWO_COPIES["sites"] + '\nsites.main.on-closed-table = "wait"', nodes={})
def waiting_site_refuses_if_only_its_spare_is_whole(rig):
    """While a table is closed, the first copy is built from the spare. Then the data directory is lost."""
    def await_applied(copy):
        applied = f"SELECT durable_lsn >= {rig.end()} FROM tidemark.consistent"
        assert eventually(lambda: attempt(copy, applied) == [(True,)], 120), "the set-up has failed: not applied"

    def holds():
        return attempt(rig.head, "SELECT count(*) FROM holds")

    rig.follow("CREATE TABLE holds (id int PRIMARY KEY); CREATE TABLE rates (id int PRIMARY KEY); INSERT INTO rates VALUES (1)")
    rig.source.sql("ALTER TABLE holds ADD _tm_unfit int")
    rig.source.sql("ALTER TABLE rates ALTER id TYPE bigint USING id + 1")  # Its new rows have the copies apply.
    reopened = "SELECT 1 FROM tidemark_data.channel WHERE applied_lsn > %d" % rig.end()
    assert eventually(lambda: rig.a.sql(reopened) and rig.b.sql(reopened), 120), "the set-up has failed: no resync"
    await_applied(rig.b)
    rig.a.wipe()
    await_applied(rig.a)
    assert eventually(lambda: holds() == [(0,)], 120), f"the set-up has failed: {holds()}"
    rig.kill()
    shutil.rmtree(rig.folder / "tidemark-data")
    rig.start()
    assert eventually(lambda: "in which no table is closed" in rig.log(), 120), "the set-up has failed: no verdict on the spare"
    eventually(lambda: not refused(holds()), 15)
    answer = holds()
    rig.source.sql("ALTER TABLE holds DROP _tm_unfit; INSERT INTO holds VALUES (1)")
    assert eventually(lambda: holds() == [(1,)], 120), f"the set-up has failed: the site stays closed: {holds()}"
    assert answer == [(0,)], f"the head refuses the whole state: {answer}"


TWO_COPIES_AND_A_SITE = dict(servers="head a b far", sites=TWO_COPIES["sites"] + "\nsites.recovery.replica = {far}")


def promote_the_spare_copy(rig):
    """Returns the copy that the head reads, and the promoted one."""
    rig.follow()
    assert rig.command("verify", "--copy", "main/0/0", "main/0/1")[0] == 0, "the set-up has failed"
    options = str(rig.head.sql("SELECT srvoptions FROM pg_foreign_server WHERE srvname = 'tidemark_0'"))
    read, spare = (rig.a, rig.b) if rig.a.host in options else (rig.b, rig.a)
    code, said = rig.command("promote", "--yes", "--source-lost", "--others-stopped", "--replica", spare.uri)
    assert code == 0, f"the set-up has failed: {said}"
    return read, spare


@expected_to_fail("spare-copy-of-a-promoted-site-keeps-old-versions", fails_with="no old version is removed")
@case(Cluster, **TWO_COPIES_AND_A_SITE)
def spare_copy_of_a_promoted_site_keeps_old_versions(rig):
    """One copy is promoted. The other is still fed."""
    fed, _ = promote_the_spare_copy(rig)
    assert eventually(lambda: "stays closed" in rig.log(), 120), "the set-up has failed"
    for _ in range(15):
        rig.source.sql("UPDATE accounts SET balance = balance + 1")
    oid = rig.source.sql("SELECT 'accounts'::regclass::oid")[0][0]
    def has(copy, counter):
        return attempt(copy, f"SELECT sum({counter}) > 5000 FROM pg_stat_user_tables WHERE relname ~ '{oid}'") == [(True,)]
    assert eventually(lambda: has(fed, "n_tup_ins") and has(rig.far, "n_tup_del"), 180), "the set-up has failed"
    assert eventually(lambda: has(fed, "n_tup_del"), 40), "no old version is removed"


@expected_to_fail("a-retired-server-that-is-down-keeps-its-site-closed", fails_with="the emptied site stays closed")
@case(Cluster, **TWO_COPIES_AND_A_SITE)
def emptied_site_with_a_retired_copy_down(rig):
    """After a drill, the head and the copy that took writes are emptied. The other copy is down."""
    rig.follow()
    assert rig.command("verify", "--copy", "main/0/0", "main/0/1")[0] == 0, "the set-up has failed"
    code, said = rig.command("promote", "--yes", "--source-lost", "--site", "main")
    assert code == 0, f"the set-up has failed: {said}"
    chosen, retired = (rig.a, rig.b) if f"Write to postgresql://postgres@{rig.a.host}" in said else (rig.b, rig.a)
    assert eventually(lambda: re.search(re.escape(retired.host) + r"\S* has been promoted", rig.log()), 120), "the set-up has failed"
    retired.stop()
    rig.head.wipe()
    chosen.wipe()
    assert eventually(lambda: attempt(chosen, "SELECT setup IS NOT NULL FROM tidemark_data.setup") == [(True,)], 180), "the set-up has failed"
    assert rig.reaches(rig.head, 30), "the emptied site stays closed"
