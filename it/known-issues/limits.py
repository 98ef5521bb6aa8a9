"""Open bugs that the design implies."""
from cluster import *


@expected_to_fail("table-refuses-though-the-spare-copy-has-it", fails_with="a reader gets: 40001")
@case(Cluster, **TWO_COPIES, config='channels = 4\non-closed-table = "continue"')
def table_refuses_though_the_spare_copy_has_it(rig):
    """One copy has closed a table, since it rejects a row. The other has it whole, but the resync closes it there too."""
    rig.follow(BANK + "CREATE TABLE holds (id int PRIMARY KEY, amount int)")
    rig.a.sql(f"ALTER TABLE {rig.storage(rig.a, 'holds')} ADD CHECK (amount >= 0)")
    with contextlib.closing(left_open(rig, "BEGIN; INSERT INTO holds VALUES (0, -5); COMMIT; BEGIN; LOCK holds")):
        assert eventually(lambda: "requesting a resync" in rig.log(), 150), "the set-up has failed"
        eventually(lambda: "is closed until" in str(attempt(rig.head, "TABLE holds")), 150)
        answer = attempt(rig.head, "TABLE holds")
    assert answer == [(0, -5)], f"a reader gets: {answer}"


@expected_to_fail("rebuild-starts-over-at-the-cap", fails_with="has started over")
@case(Cluster, **SINGLE, config='channels = 4\nqueue.cap = "4MB"\napply.give-up = "5s"')
def rebuild_starts_over_at_the_cap(rig):
    """A transaction begins while the snapshot for a rebuild waits for the second time, and outlasts it and queue.cap."""
    def holds_the_snapshot_up(transaction):
        waiting = f"{CREATING_A_SLOT} AND {transaction.get_backend_pid()} = ANY (pg_blocking_pids(pid))"
        assert eventually(lambda: rig.source.sql(waiting), 150), "the set-up has failed"

    rig.follow("CREATE TABLE notes (id serial PRIMARY KEY, note text)")
    first = left_open(rig, "BEGIN; SELECT txid_current()")
    rig.replica.wipe()
    holds_the_snapshot_up(first)
    second = left_open(rig, "BEGIN; SELECT txid_current()")
    first.close()
    holds_the_snapshot_up(second)
    with contextlib.closing(left_open(rig, "BEGIN; SELECT txid_current()")):
        for _ in range(12):
            rig.source.sql("INSERT INTO notes (note) SELECT repeat(md5(random()::text), 30) FROM generate_series(1, 1000)")
        end = rig.end()
        assert eventually(lambda: number(rig.status().get("gate_lsn") or "0/0") >= end, 150), "the set-up has failed"
        second.close()
        assert eventually(lambda: re.search(" is built|raise queue.cap", rig.log()), 150), "the set-up has failed"
    assert "raise queue.cap" not in rig.log(), "the rebuild has started over"


@expected_to_fail("site-without-a-gate-stays-closed-after-a-restart", fails_with="still closed")
@case(Cluster, **ONE_COPY, nodes={"one": f"roles = {ALL_ROLES}", "near": 'roles = ["apply"]\nsite = "main"'})
def site_without_a_gate_stays_closed_after_a_restart(rig):
    """No gate runs, and the head and its copy restart together with all that was published."""
    rig.follow()
    rig.kill("one")
    for restart in Machine.stop, Machine.start:
        restart(rig.head)
        restart(rig.a)
    assert eventually(rig.head.lsn, 20), "the site is still closed after 20 s"


@expected_to_fail("users-event-trigger-fires-for-tidemarks-commands", fails_with="fired for")
@case()
def users_event_trigger_fires_for_tidemarks_commands(rig):
    """Without a superuser, nothing turns off an event trigger that is ENABLE ALWAYS."""
    rig.source.sql("""CREATE ROLE tidemark_source LOGIN; CREATE TABLE bystander (id serial PRIMARY KEY);
                      CREATE TABLE audit (tag text); GRANT INSERT ON audit TO PUBLIC;
                  CREATE FUNCTION note() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.audit VALUES (tg_tag); END';
                  CREATE EVENT TRIGGER note ON ddl_command_end EXECUTE FUNCTION note(); ALTER EVENT TRIGGER note ENABLE ALWAYS""")
    rig.config.write_text(rig.config.read_text().replace(rig.source.uri, rig.source.uri.replace("postgres@", "tidemark_source@")))
    rig.source.sql(sh(Path("tidemark").resolve(), "grants", "--config", rig.config))
    rig.source.sql("TRUNCATE audit")
    rig.start()
    assert rig.caught_up(150), "the initial sync did not end"
    rig.source.sql("CREATE TABLE fresh (id int)")
    tags = rig.source.sql("SELECT tag FROM audit WHERE tag <> 'CREATE TABLE'")
    assert not tags, f"the user's trigger fired for {tags}"


@expected_to_fail("restarted-site-stays-closed-while-capture-is-down", fails_with="still closed")
@case(Cluster, servers="replica", sites="replica = {replica}",
      nodes={"one": 'roles = ["coordination", "queue", "gate", "apply"]', "reader": 'roles = ["capture"]'})
def restarted_site_stays_closed_while_capture_is_down(rig):
    """Everything restarts but capture. The replica has all that was published."""
    rig.follow()
    rig.kill()
    rig.replica.stop()
    rig.replica.start()
    rig.start("one")
    assert eventually(rig.replica.lsn, 30), "the replica is still closed after 30 s"


@expected_to_fail("large-transaction-is-decoded-again-after-a-failover", fails_with="decoded .* again")
@case(source={"binaries": release("18"), "extra": "logical_decoding_work_mem = 4MB"}, config=LOGICAL)
def large_transaction_is_decoded_again_after_a_failover(rig):
    """Capture restarts while a large transaction is open. Later commits wait until the source has decoded all of it again."""
    def decoded():
        time.sleep(3)
        return rig.source.sql("SELECT spill_bytes >> 20 FROM pg_stat_replication_slots JOIN pg_replication_slots USING (slot_name) WHERE NOT temporary")[0][0]

    rig.follow("CREATE TABLE notes (id int PRIMARY KEY, note text)")
    job = left_open(rig, "BEGIN; INSERT INTO notes SELECT i, repeat('x', 1000) FROM generate_series(1, 50000) i")
    rig.source.sql("INSERT INTO bystander DEFAULT VALUES")
    rig.same("TABLE bystander", seconds=90)
    before = decoded()
    rig.kill()
    rig.start()
    ask(job, "COMMIT")
    assert rig.caught_up(90), "the replica stands still"
    for _ in range(8):  # The walsender reports its statistics with a delay.
        again = decoded() - before
        assert again < 25, f"the source decoded {again} MB again"


TWO_CAPTURES = dict(servers="replica", sites="replica = {replica}",
                    nodes={"one": 'roles = ["coordination", "queue", "gate", "apply"]', "first": 'roles = ["capture"]', "second": 'roles = ["capture"]'})
GROUPS = {"one": 0, "first": 4711, "second": 4712}  # The packet filter tells the nodes apart by these.


def follow_with_two_captures(rig: Cluster) -> None:
    rig.source.sql(BANK)
    for name, group in GROUPS.items():
        os.setgid(group)
        rig.start(name)
    os.setgid(0)
    assert rig.settled(240), "the set-up has failed: the replica does not follow"
    rig.load()


def cut_capture_from_the_source(rig: Cluster) -> None:
    leader = eventually(lambda: next((node["name"] for node in rig.status().get("nodes") or [] if "capture" in node["leads"]), None), 120)
    assert leader, "the set-up has failed: no capture leads"
    sh("nft", f"table inet cut {{ chain out {{ type filter hook output priority 0; meta skgid {GROUPS[leader]} ip daddr {rig.source.host} drop; }}; }}")


@expected_to_fail("half-cut-capture-is-replaced-late", fails_with="the replica stood still for", race=True)
@case(Cluster, **TWO_CAPTURES)
def half_cut_capture_is_replaced_late(rig: Cluster) -> None:
    """Capture's node loses the source, and nothing else."""
    follow_with_two_captures(rig)
    cut_capture_from_the_source(rig)
    began = time.monotonic()
    rig.source.sql("UPDATE accounts SET balance = balance WHERE id = 1")
    assert rig.reaches(rig.replica, 60) and time.monotonic() - began < 5, f"the replica stood still for {time.monotonic() - began:.0f} s"
