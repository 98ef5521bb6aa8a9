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
