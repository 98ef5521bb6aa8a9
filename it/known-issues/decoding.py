"""Open bugs in decoding the WAL."""
from runner import *

PHYSICAL = 'channels = 4\ndecoding = "physical"'
SMALL_SEGMENTS = ("-E", "UTF8", "--locale=C.utf8", "--wal-segsize=1")


def on_18(**options):
    return {"binaries": release("18"), **options}


def await_physical(rig):
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        rig.source.sql("INSERT INTO bystander DEFAULT VALUES")
        with contextlib.suppress(ValueError, KeyError, TypeError):
            if json.loads(rig.command("status", "--json")[1])["decoding"]["decoder"] == "physical":
                return
    raise RuntimeError(f"the physical decoder did not take over: {rig.log()[-500:]}")


def await_slot(rig):
    end = rig.source.sql("SELECT pg_current_wal_insert_lsn()")[0][0]
    deadline = time.monotonic() + 60
    while not rig.source.sql(f"SELECT bool_and(confirmed_flush_lsn >= '{end}') FROM pg_replication_slots")[0][0]:
        assert time.monotonic() < deadline, "the slot does not move"
        time.sleep(0.1)


def long_batch(rig, first="SELECT"):
    """Leaves a batch open that has 20,000 savepoints, and 500 WAL files of other work after them. With files of 16 MB,
    that is six minutes of the bank's load."""
    job = left_open(rig, f"""BEGIN; {first}; DO $$ BEGIN FOR i IN 1..20000 LOOP
                               BEGIN INSERT INTO interest VALUES (i, repeat('x', 1000));
                               EXCEPTION WHEN unique_violation THEN NULL; END; END LOOP; END $$""")
    with contextlib.closing(session(rig.source)) as others:
        for _ in range(500):
            ask(others, "INSERT INTO bystander DEFAULT VALUES; SELECT pg_switch_wal()")
    rig.same("SELECT count(*) FROM bystander", 60)
    return job


def gets_through(rig):
    """Slowness is allowed. Giving up on the source's work and asking for it again, and again, is not."""
    rig.source.sql("INSERT INTO bystander DEFAULT VALUES")
    walsenders, deadline = set(), time.monotonic() + 400
    while not rig.caught_up(2):
        walsenders.update(rig.source.sql(
            "SELECT pid FROM pg_stat_replication WHERE application_name = 'tidemark capture' AND sent_lsn IS NOT NULL"))
        assert len(walsenders) < 3, f"a third walsender begins the same WAL again: {rig.command('status')[1][:200]!r}"
        assert time.monotonic() < deadline, "the replica stands still"
    rig.same("SELECT count(*) FROM interest")


@expected_to_fail("many-savepoints-make-capture-start-over", fails_with="a third walsender", race=True)
@case(source=on_18(initdb=SMALL_SEGMENTS))
def restart_after_a_batch_with_savepoints(rig):
    """The same endless loop with the default decoder, if capture restarts before restart_lsn has passed the batch."""
    rig.follow("CREATE TABLE interest (id int PRIMARY KEY, memo text)")
    job = long_batch(rig)
    ask(job, "COMMIT")
    await_slot(rig)
    rig.kill()
    rig.start()
    gets_through(rig)


LAST_CHANNEL = PHYSICAL + '\nplan."public.postings" = 3'
POSTINGS = "INSERT INTO postings (memo) SELECT repeat('x', 1000) FROM generate_series(1, %d)"


def kill_amid_the_frames(rig, job):
    """Commits, and kills capture when the small parts of channels 0 to 2 are queued and the large one of 3 is not."""
    port = int(re.search(r"^port = (\d+)", rig.config.read_text(), re.M)[1])
    subprocess.run(["nft", "-f", "-"], check=True, text=True, input=f"""table inet cut{port} {{ chain input {{
        type filter hook input priority 0; iif lo tcp dport {port}-{port + 4} quota over 1 mbytes drop; }}; }}""")
    try:
        ask(job, "COMMIT")
        time.sleep(2)
        rig.kill()
    finally:
        subprocess.run(["nft", "delete", "table", "inet", f"cut{port}"], check=True)
    rig.start()
    rig.source.sql("INSERT INTO bystander DEFAULT VALUES")
    assert rig.caught_up(75), f"the replica stands still: {rig.command('status')[1].splitlines()[1:2]}"
    rig.same("SELECT count(*) FROM postings")


@expected_to_fail("decoders-differ-at-a-truncate-after-unseen-ddl", fails_with="stands still", race=True)
@case(source=on_18(), config=LAST_CHANNEL)
def truncate_without_its_relation_message(rig):
    """pgoutput describes a table before its TRUNCATE, and the physical decoder does not. After DDL that no event trigger
    saw, only the walsender's reading closes the table, so after a kill the channels have different barriers."""
    rig.follow("CREATE TABLE postings (id bigserial PRIMARY KEY, memo text); CREATE TABLE staging (id int PRIMARY KEY)")
    await_physical(rig)
    job = left_open(rig, "BEGIN; " + POSTINGS % 3000)
    await_slot(rig)
    ask(job, "SET LOCAL event_triggers = off; ALTER TABLE staging ADD memo text; TRUNCATE staging")
    kill_amid_the_frames(rig, job)
