"""Open bugs of restarts and restores that leave no witness."""
from cluster import *


@expected_to_fail("restarted-machine-stays-closed-while-the-source-is-down", fails_with="still refuses: 40001")
@case()
def restarted_machine_stays_closed_while_the_source_is_down(rig):
    """The only node and the replica restart with intact disks, while the source is down."""
    rig.follow()
    rig.kill()
    rig.source.stop()
    rig.replica.stop()
    rig.replica.start()
    rig.start()
    eventually(lambda: not refused(attempt(rig.replica, "TABLE bystander")), 20)
    answer = attempt(rig.replica, "TABLE bystander")
    assert answer == [], f"the replica still refuses: {answer}"


@expected_to_fail("note-that-is-reset-before-a-restart-stops-replication", fails_with="is taken for a restored one")
@case()
def note_is_reset_before_the_source_restarts(rig):
    """A member of pg_write_all_data resets a sequence of Tidemark's, and the source restarts before capture has seen that."""
    rig.follow()
    rig.source.sql("INSERT INTO bystander DEFAULT VALUES")
    assert rig.caught_up(120), "the set-up has failed"
    rig.kill()
    rig.source.sql("SET ROLE pg_write_all_data; SELECT setval(oid, 1) FROM pg_class WHERE relname = 'read_limit'")
    rig.source.sql("CHECKPOINT")
    rig.source.stop()
    rig.source.start()
    rig.source.sql("DELETE FROM bystander")
    rig.start()
    eventually(lambda: attempt(rig.replica, "TABLE bystander") == [] or "has noted no reading" in rig.log(), 120)
    assert "has noted no reading" not in rig.log(), "the source is taken for a restored one"


@expected_to_fail("a-reader-of-a-note-holds-up-destroy", fails_with="waits for the reader")
@case()
def reader_of_a_note_holds_up_destroy(rig):
    """An ordinary role keeps a read of a note open."""
    rig.follow("CREATE ROLE mallory")
    rig.kill()
    (note,), = rig.source.sql("SELECT oid::regclass FROM pg_class WHERE relname = 'read_limit'")
    with contextlib.closing(session(rig.source)) as reader:
        ask(reader, f"SET ROLE mallory; BEGIN; TABLE {note}")
        with subprocess.Popen(["./tidemark", "destroy", "--yes", "--config", rig.config], text=True,
                              stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as destroy:
            waits = any("has read Tidemark's objects" in line for line in destroy.stdout)
            destroy.kill()
    assert not waits, "destroy waits for the reader"
    assert not rig.source.sql("SELECT 1 FROM pg_class WHERE relname = 'read_limit'"), "the set-up has failed"


def back_up(*servers):
    """Images of the servers' disks, slots included. Returns a function for each that restores it."""
    def one(server):
        server.tool("pg_ctl", "-D", server.folder, "-m", "fast", "-t", 120, "stop")
        sh("cp", "-a", server.folder, f"{server.folder}.old")
        server.start()
        return lambda: server.restore(f"{server.folder}.old")
    return list(map(one, servers))


def advance_wal(rig, beyond):
    while rig.end() <= beyond:
        rig.source.sql("SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal()")


def replicate(rig, row, server):
    rig.source.sql(f"INSERT INTO bystander VALUES ({row})")
    arrived = eventually(lambda: attempt(server, f"TABLE bystander INTERSECT SELECT {row}") == [(row,)], 200)
    assert arrived, f"the set-up has failed: row {row}: {rig.log()[-3000:]}"


@expected_to_fail("lsn-goes-back-when-everything-is-restored", fails_with="the consistent LSN has gone back")
@case(Cluster, **SINGLE)
def lsn_goes_back_when_everything_is_restored(rig):
    """The source, the replica and the data directory return to one backup. Then: resync --all."""
    directory = rig.folder / "tidemark-data"
    rig.follow("", 200)
    rig.kill()
    sh("cp", "-a", directory, f"{directory}.old")
    restore_source, restore_replica = back_up(rig.source, rig.replica)
    advance_wal(rig, rig.end() + (64 << 20))  # Far more than the rest of the case writes.
    rig.start()
    replicate(rig, 1, rig.replica)
    seen = eventually(rig.replica.lsn, 200)
    rig.kill()

    shutil.rmtree(directory)
    os.rename(f"{directory}.old", directory)
    restore_source()
    restore_replica()
    rig.start()
    replicate(rig, 2, rig.replica)
    before = eventually(rig.replica.lsn, 200)
    code, said = rig.command("resync", "--all", "--yes", timeout=300)
    assert code == 0, f"the set-up has failed: {said}"
    after = eventually(rig.replica.lsn, 200)
    assert after >= seen, f"the consistent LSN has gone back from {seen:X} to {before:X}, and is {after:X} after the resync"


@expected_to_fail("second-site-needs-an-operator-if-the-source-has-no-record-either", fails_with="the second site waits for an operator")
@case(Cluster, servers="replica far", sites="replica = {replica}\nsites.second.replica = {far}", nodes={})
def second_site_waits_beside_an_always_trigger(rig):
    """The source (15) has an event trigger that is enabled ALWAYS. The second site misses a capture, and the main site is lost."""
    def rows():
        return attempt(rig.far, "TABLE bystander ORDER BY id")

    def is_kept():
        return "may hold WAL that the source has lost" in rig.log()

    rig.follow("""CREATE SCHEMA audit;
        CREATE FUNCTION audit.f() RETURNS event_trigger LANGUAGE plpgsql AS $$BEGIN RAISE LOG 'AUDITED %', tg_tag; END$$;
        CREATE EVENT TRIGGER audit ON ddl_command_end EXECUTE FUNCTION audit.f();
        ALTER EVENT TRIGGER audit ENABLE ALWAYS""", 300)
    replicate(rig, 0, rig.far)  # No snapshot has this row, so a capture has fed the second site.
    rig.kill()
    rig.far.stop()
    rig.start()
    replicate(rig, 1, rig.replica)
    rig.kill()
    shutil.rmtree(rig.folder / "tidemark-data")
    rig.replica.wipe()
    rig.far.start()
    rig.start()
    assert eventually(lambda: rows() == [(0,), (1,)] or is_kept(), 300), f"the set-up has failed: {rows()} {rig.log()[-3000:]}"
    assert not is_kept(), "the second site waits for an operator"


@expected_to_fail("a-clone-with-its-data-directory-passes-for-the-original", fails_with="the original's slot is gone")
@case(Cluster, **dict(SINGLE, servers="replica clone"))
def a_clone_with_its_data_directory_passes_for_the_original(rig):
    """While Tidemark is stopped, a second one starts on its data directory and a backup of its replica, and is told to resync."""
    slots = "SELECT slot_name FROM pg_replication_slots WHERE NOT temporary"
    rig.follow()
    rig.clone.restore(rig.replica.backup())
    rig.kill()
    (original,) = rig.source.sql(slots)
    if not eventually(lambda: not rig.source.sql(f"{slots} AND active") and not rig.source.sql("TABLE pg_stat_replication"), 120):
        raise TimeoutError("the slot is still being read")
    rig.configure("replica={clone}")
    rig.start()
    replicate(rig, 1, rig.clone)
    code, said = rig.command("resync", "--all", "--yes", timeout=300)
    assert code == 0, f"the set-up has failed: {said}"
    assert original in rig.source.sql(slots), "the original's slot is gone"


def keep_image(folder):
    subprocess.run(["cp", "-a", folder, f"{folder}.old"], check=True)


def put_image_back(folder):
    shutil.rmtree(folder)
    os.rename(f"{folder}.old", folder)


@expected_to_fail("some-old-disks-need-an-operator", fails_with="the replica waits for an operator")
@case(Cluster, **SINGLE)
def old_node_and_old_replica_need_an_operator(rig):
    """The data directory and the replica return to one backup. The source has gone on."""
    folders = rig.folder / "tidemark-data", rig.replica.folder
    rig.follow()
    rig.kill()
    rig.replica.stop()
    for folder in folders:
        keep_image(folder)
    rig.replica.start()
    rig.start()
    rig.goes_on()
    end = rig.source.sql("SELECT pg_current_wal_lsn()")[0][0]

    def released():
        rig.source.sql("INSERT INTO bystander DEFAULT VALUES")
        return rig.source.sql(f"SELECT bool_and(confirmed_flush_lsn > '{end}') FROM pg_replication_slots")[0][0]
    assert eventually(released, 180), "the set-up has failed: the slot stays"
    rig.kill()
    rig.replica.stop()
    for folder in folders:
        put_image_back(folder)
    rig.replica.start()
    rig.start()
    assert rig.caught_up(45), "the replica waits for an operator"


@expected_to_fail("some-old-disks-need-an-operator", fails_with="the replica waits for an operator")
@case(Cluster, **SINGLE)
def replica_from_before_a_fresh_start_needs_an_operator(rig):
    """Both return empty, so Tidemark starts afresh. Then the replica returns to a backup from before that."""
    rig.follow()
    rig.kill()
    rig.replica.stop()
    keep_image(rig.replica.folder)
    shutil.rmtree(rig.folder / "tidemark-data")
    rig.replica.wipe()
    rig.start()
    assert rig.caught_up(180), "the set-up has failed: no fresh start"
    rig.kill()
    rig.replica.stop()
    put_image_back(rig.replica.folder)
    rig.replica.start()
    rig.start()
    assert rig.caught_up(45), "the replica waits for an operator"


@expected_to_fail("a-revert-can-splice-the-replication-stream", fails_with="the replica has the lost row", race=True)
@case(Cluster, **SINGLE)
def revert_splices_the_replication_stream(rig):
    """A proxy delivers the bytes of a lost commit in place of an equally long one, as TCP does if the lost one was in flight at the revert.
    The slot keeps much WAL, and the source is never silent."""
    splicing = threading.Event()

    def pump(origin, target, is_answer):
        with contextlib.suppress(OSError), origin, target:
            while data := origin.recv(1 << 16):
                if b"START_REPLICATION" in data:
                    splicing.clear()
                target.sendall(data.replace(b"row-that-is-kept", b"row-that-is-lost") if is_answer and splicing.is_set() else data)

    def serve():
        with contextlib.suppress(OSError):
            while True:
                client = listener.accept()[0]
                server = socket.create_connection((rig.source.host, rig.source.port))
                threading.Thread(target=pump, args=(client, server, False), daemon=True).start()
                threading.Thread(target=pump, args=(server, client, True), daemon=True).start()

    listener = rig.enter_context(socket.create_server(("127.0.0.1", 0)))
    threading.Thread(target=serve, daemon=True).start()
    address = f"@{rig.source.host}/"
    assert address in rig.config.read_text(), "the set-up has failed"
    proxied = rig.config.read_text().replace(address, f"@127.0.0.1:{listener.getsockname()[1]}/")
    rig.config.write_text(f'decoding = "logical"\n{proxied}')
    rig.follow("CREATE TABLE words (word text PRIMARY KEY)")
    with contextlib.closing(connect(rig.source.uri, "SELECT")) as batch:
        ask(batch, "BEGIN; INSERT INTO words VALUES ('open')")
        for segment in range(6):
            rig.source.sql(f"INSERT INTO words VALUES ('{segment}'); SELECT pg_switch_wal()")
        for row in range(1, 11):  # A busy machine can pass for a silence.
            replicate(rig, 2 * row, rig.replica)
            splicing.set()
            rig.source.sql(f"INSERT INTO words VALUES ('row-that-is-kept {row}')")
            replicate(rig, 2 * row + 1, rig.replica)
            splicing.clear()
            assert not rig.replica.sql("SELECT word FROM words WHERE word ~ 'lost'"), "the replica has the lost row, and goes on"


@expected_to_fail("a-copy-that-capture-missed-on-its-return-needs-an-operator", fails_with="the second site waits for an operator")
@case(Cluster, servers="replica far", sites="replica = {replica}\nsites.second.replica = {far}", nodes={})
def copy_that_capture_missed_on_its_return_needs_an_operator(rig):
    """The second site is given the position that half of its backlog leads to, and is detached from the queues."""
    rig.follow()
    replicate(rig, 1, rig.far)
    rig.far.stop()
    assert eventually(lambda: "has a receipt" in rig.log(), 120), "the set-up has failed: no receipt"
    replicate(rig, 2, rig.replica)
    lsn, micros = rig.replica.sql("SELECT applied_lsn, applied_micros FROM tidemark_data.channel ORDER BY 1 DESC LIMIT 1")[0]
    replicate(rig, 3, rig.replica)
    time.sleep(5)  # Capture records its last commit every second, and the next attempt rereads only what follows that.
    rig.kill()
    rig.far.start()
    rig.far.sql(f"SET tidemark.own_session = on; UPDATE tidemark.consistent SET lsn = {lsn}, micros = {micros};"
                f"UPDATE tidemark_data.channel SET applied_lsn = {lsn}, applied_micros = {micros}; UPDATE tidemark_data.setup SET queues = 0")
    logged = len(rig.log())
    rig.start()
    outcome = eventually(lambda: re.search("may hold WAL|building copy second", rig.log()[logged:]), 200)
    assert outcome, f"the set-up has failed: {rig.log()[-3000:]}"
    assert outcome[0] != "may hold WAL", "the second site waits for an operator"
