from runner import *


@expected_to_fail("widened-table-refuses-at-a-site-that-waits", fails_with="notes gives 40001")
@case(config='channels = 4\non-closed-table = "wait"\nqueue.cap = "4MB"')
def widened_table_refuses_at_a_site_that_waits(rig):
    """One table closes for good, and a column of another is widened. As the queues fill, the site applies that without publishing it."""
    rig.follow("CREATE TABLE unfit (id int PRIMARY KEY); CREATE TABLE notes (id int PRIMARY KEY, note varchar(10));"
               "CREATE TABLE filler (id serial PRIMARY KEY, text text)")
    rig.source.sql("ALTER TABLE unfit ADD _tm_reserved int")
    rig.source.sql("ALTER TABLE notes ALTER note TYPE varchar(20)")
    for _ in range(120):
        rig.source.sql("INSERT INTO filler (text) SELECT repeat(gen_random_uuid()::text, 5) FROM generate_series(1, 2000)")
        time.sleep(1)
        answer = attempt(rig.replica, "TABLE notes")
        assert answer == [] or attempt(rig.replica, "TABLE bystander") != [], f"notes gives {answer}"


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
