"""Open bugs in decoding the WAL."""
from runner import *

PHYSICAL = 'channels = 4\ndecoding = "physical"'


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
