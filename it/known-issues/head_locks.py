from cluster import *


@expected_to_fail("status-does-not-name-a-reader-that-holds-up-a-head", fails_with="does not name the reader")
@case(Cluster, **ONE_COPY, config='channels = 4\napply.evict-after = "10min"')
def status_does_not_name_a_reader_that_holds_up_a_head(rig):
    """A reader's lock on the head holds up a schema change, and with it every table."""
    rig.follow()
    reader = session(rig.head)
    ask(reader, "BEGIN; PREPARE report AS TABLE bystander")  # Locks the view, but nothing on a copy.
    rig.source.sql("ALTER TABLE bystander ADD note text")
    pid = reader.get_backend_pid()
    held_up = f"SELECT 1 FROM pg_stat_activity WHERE application_name = 'tidemark head' AND {pid} = ANY (pg_blocking_pids(pid))"
    assert eventually(lambda: rig.head.sql(held_up), 60), "the set-up has failed"
    assert eventually(lambda: f"pid {pid}" in rig.status()["summary"], 20), f"the status does not name the reader: {rig.status()['summary']}"


@expected_to_fail("reader-holds-up-the-copy-and-then-the-head", fails_with="has held up every table for twice")
@case(Cluster, **ONE_COPY, config='channels = 4\napply.evict-after = "10s"')
def reader_holds_up_the_copy_and_then_the_head(rig):
    """The limit runs on the copy, and then starts again on the head."""
    rig.follow()
    reader = session(rig.head)
    ask(reader, "BEGIN; SELECT count(*) FROM accounts")
    began = time.monotonic()
    rig.source.sql("ALTER TABLE accounts ADD note text")
    assert rig.reaches(rig.head, 120), "the site stands still"
    assert time.monotonic() - began < 20, "one reader has held up every table for twice apply.evict-after"
