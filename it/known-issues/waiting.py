from runner import *


@expected_to_fail("promotion-leaves-out-a-table-in-its-resync", fails_with="archive gives 42P01")
@case()
def promotion_leaves_out_a_table_in_its_resync(rig):
    """The site does not wait. A resync is held up by an open transaction, and the source is lost."""
    rig.follow("CREATE TABLE archive (id int PRIMARY KEY); INSERT INTO archive VALUES (1)")
    writer = left_open(rig, "BEGIN; INSERT INTO archive VALUES (2)")
    rig.command("resync", "archive", "--no-wait")
    deadline = time.monotonic() + 60
    while not refused(attempt(rig.replica, "TABLE archive")):
        assert time.monotonic() < deadline, "the set-up has failed"
        time.sleep(0.2)
    rig.source.stop()
    writer.close()
    code, report = rig.command("promote", "--yes", "--source-lost", timeout=300)
    assert code == 0, report
    answer = attempt(rig.replica, "TABLE archive")
    assert answer == [(1,)], f"archive gives {answer}"
