"""Seeds of the simulation that break a promise. A change to `core` can lead a seed past its bug; then search for another."""
from runner import *


def replay(kind, seed):
    """How the run failed, or nothing."""
    sources = Path("core/src/test/java")
    with tempfile.TemporaryDirectory() as classes:
        subprocess.run(["javac", "-proc:none", "-encoding", "UTF-8", "-d", classes, "-sourcepath", f"core/src/main/java:{sources}",
                        sources / "tidemark/core/simulation/Replay.java"], check=True)
        return subprocess.run(["java", "-ea", "-cp", classes, "tidemark.core.simulation.Replay", kind, str(seed)],
                              check=True, text=True, stdout=subprocess.PIPE).stdout


@expected_to_fail("a-rebuild-of-all-shards-trims-an-intact-copys-frames", fails_with=r"NoNeededFrameTrimmed: site0-shard1a needs frame")
@case(rig=None)
def rebuild_of_all_shards_trims_an_intact_copys_frames():
    """Two of three shards go back to old disks, and the rebuild of all three takes a copy of the intact one."""
    failure = replay("REBUILDS", 9103)
    assert not failure, failure
