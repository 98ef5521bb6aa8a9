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
