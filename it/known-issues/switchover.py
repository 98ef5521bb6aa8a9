"""What a switchover, or its promotion, still gets wrong."""

from runner import *


def switch_over(rig, *options):
    code, said = rig.command("switchover", "--yes", "--no-verify", *options, timeout=400)
    if code:
        raise RuntimeError(said)


@expected_to_fail("waiting-for-an-lsn-from-before-an-offset-times-out", fails_with="57014")
@case()
def wait_for_an_lsn_from_before_a_switchover_never_returns(rig):
    """The new primary's WAL is further behind than --max-wal-skip."""
    for _ in range(12):
        rig.source.sql("SELECT pg_logical_emit_message(false, 'x', 'x'), pg_switch_wal()")
    rig.follow()
    lsn = rig.replica.sql("SELECT tidemark.consistent_lsn()")[0][0]
    switch_over(rig, "--max-wal-skip", "16MB")
    answer = attempt(rig.source, f"CALL tidemark.wait_for_lsn('{lsn}', '3 s')")
    assert answer is None, answer
