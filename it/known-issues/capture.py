"""Open bugs in which plain use of the source stops replication."""
from cluster import *


@expected_to_fail("a-row-that-fills-its-page-holds-every-table", fails_with="the site stands still")
@case()
def new_table_with_a_full_page_holds_every_table(rig):
    """Its row fits a page on the source, and is 16 bytes longer on the replica."""
    rig.follow()
    columns = ", ".join(f"c{i} bigint DEFAULT 1" for i in range(1017))
    rig.source.sql(f"CREATE TABLE wide ({columns}, PRIMARY KEY (c0)); INSERT INTO wide DEFAULT VALUES")
    assert eventually(lambda: "row is too big" in rig.log(), 150), "the set-up has failed"
    rig.source.sql("INSERT INTO bystander DEFAULT VALUES")
    assert rig.caught_up(30), "the site stands still"


@expected_to_fail("without-spare-slots-a-job-can-drop-the-slot-between-two-walsenders", fails_with="the job has dropped the slot", race=True)
@case(source={"extra": "max_replication_slots = 2"}, config=LOGICAL + "channels = 4")
def job_drops_the_slot_between_two_walsenders(rig):
    """Tidemark is running, and the source commits now and then."""
    def drops():
        rig.source.sql("INSERT INTO bystander DEFAULT VALUES")
        job = "SELECT slot_name, pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE NOT active"
        return any(str(attempt(rig.source, job)).startswith("[('tidemark_") for _ in range(20))

    rig.follow()
    assert eventually(lambda: "following the source's WAL" in rig.log(), 150), "the set-up has failed"
    assert not eventually(drops, 60), "the job has dropped the slot"
