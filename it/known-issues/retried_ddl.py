"""Open bugs of transactions with DDL under logical decoding."""
from cluster import *


@expected_to_fail("a-vacuum-between-two-tries-of-ddl-stops-the-walsender", fails_with="the walsender cannot decode it", race=True)
@case(source={"extra": "autovacuum = off"}, config=LOGICAL + "channels = 4")
def vacuum_between_two_tries_of_a_rename(rig):
    """The second try's row of pg_attribute takes the place of the first's."""
    rig.follow("CREATE TABLE postings (id int PRIMARY KEY, amount int, note text)")
    vacuum, rename = "VACUUM (INDEX_CLEANUP ON) pg_attribute", "ALTER TABLE postings RENAME amount TO cents"
    rig.source.sql(vacuum)
    with contextlib.closing(connect(rig.source.uri, "SELECT")) as app:
        ask(app, f"BEGIN; SAVEPOINT first; {rename}")
        ask(app, "ROLLBACK TO first; ALTER TABLE postings SET (fillfactor = 90); INSERT INTO postings VALUES (1, 100, 'new')")
        rig.source.sql(vacuum)
        ask(app, f"{rename}; COMMIT")

    def has_arrived():
        return attempt(rig.replica, "SELECT cents FROM postings") == [(100,)]
    assert eventually(lambda: has_arrived() or "can no longer decode" in rig.log(), 240), "the set-up has failed"
    assert has_arrived(), "the walsender cannot decode it"
