"""Faults that break a promise in the simulation."""
from runner import *


def play(main: str) -> str:
    """How the run failed, or nothing."""
    sources = Path("core/src/test/java")
    with tempfile.TemporaryDirectory() as classes:
        subprocess.run(["javac", "-proc:none", "-encoding", "UTF-8", "-d", classes, "-sourcepath", f"core/src/main/java:{sources}",
                        sources / f"tidemark/core/simulation/{main}.java"], check=True)
        return subprocess.run(["java", "-ea", "-cp", classes, f"tidemark.core.simulation.{main}"],
                              check=True, text=True, stdout=subprocess.PIPE).stdout


@expected_to_fail("a-rebuild-of-all-shards-trims-an-intact-copys-frames", fails_with=r"NoNeededFrameTrimmed: site0-shard2. needs frame")
@case(rig=None)
def rebuild_of_all_shards_trims_an_intact_copys_frames() -> None:
    """Two of three shards are lost, one of them twice, and the rebuild of all three takes a copy of the intact one."""
    failure = play("TrimmedIntactShard")
    assert not failure, failure
