"""Roles, policies and owners."""

from cluster import eventually
from replica_locks import staged
from runner import *

LOANS = """
CREATE TABLE loans (id int PRIMARY KEY); INSERT INTO loans VALUES (1), (2); GRANT SELECT ON loans TO PUBLIC;
ALTER TABLE loans ENABLE ROW LEVEL SECURITY; CREATE POLICY first ON loans USING (id = 1);
"""


def create_roles(rig):
    for server in rig.source, rig.replica:
        server.sql("CREATE ROLE ann; CREATE ROLE bob")


def loans_of_ann(server):
    """An error counts as no rows."""
    answer = attempt(server, "SET ROLE ann; TABLE loans")
    return answer if isinstance(answer, list) else []


@expected_to_fail("a-former-owner-reads-later-commits", fails_with="after her right had ended", race=True)
@case()
def former_owner_reads_later_rows(rig):
    """A table's owner passes its policies. REASSIGN OWNED fires no event trigger."""
    create_roles(rig)
    rig.follow(LOANS)
    for n in range(3, 8):
        rig.source.sql("ALTER TABLE loans OWNER TO ann")
        staged(lambda: (2,) in loans_of_ann(rig.replica), "she does not get the table")
        rig.source.sql("REASSIGN OWNED BY ann TO bob")
        rig.source.sql(f"INSERT INTO loans VALUES ({n})")

        def has_ended():
            rows = loans_of_ann(rig.replica)
            assert (n,) not in rows, "ann read a row that was committed after her right had ended"
            return rows == [(1,)]
        assert eventually(has_ended, 120, 0.002), "her right does not end"


@expected_to_fail("a-view-given-to-a-superuser-stops-a-plain-roles-site", fails_with="the site stands still")
@case()
def view_given_to_a_superuser_stops_a_plain_roles_site(rig):
    """Tidemark's role on the replica is no superuser, and no longer owns a table's view."""
    rig.replica.sql("CREATE ROLE plain LOGIN IN ROLE pg_signal_backend; ALTER DATABASE postgres OWNER TO plain")
    rig.config.write_text(rig.config.read_text().replace(rig.replica.uri, rig.replica.uri.replace("postgres@", "plain@")))
    rig.follow("CREATE TABLE rates (id int PRIMARY KEY)")
    rig.replica.sql("ALTER VIEW rates OWNER TO postgres")
    rig.source.sql("GRANT SELECT ON rates TO PUBLIC; ALTER TABLE rates ADD n int")
    rig.source.sql("INSERT INTO bystander DEFAULT VALUES")
    assert rig.caught_up(30), "the site stands still"


@expected_to_fail("a-readers-own-search-goes-by-the-replicas-dictionaries", fails_with="the replica misses")
@case()
def reader_searches_text_by_another_dictionary(rig):
    """The source has altered a built-in dictionary."""
    rig.follow("ALTER TEXT SEARCH DICTIONARY english_stem (StopWords)")
    search = "SELECT to_tsvector('english', 'the loan') @@ 'the'::tsquery"
    assert rig.source.sql(search) == [(True,)], "the set-up has failed"
    assert attempt(rig.replica, search) != [(False,)], "the replica misses the word"
