"""Roles, policies and owners."""

from runner import *


@expected_to_fail("a-view-given-to-a-superuser-stops-a-plain-roles-site", fails_with="the site stands still")
@case()
def view_given_to_a_superuser_stops_a_plain_roles_site(rig):
    """Tidemark's role on the replica is no superuser, and no longer owns a table's view, on which another is built."""
    rig.replica.sql("CREATE ROLE plain LOGIN IN ROLE pg_signal_backend; ALTER DATABASE postgres OWNER TO plain")
    rig.config.write_text(rig.config.read_text().replace(rig.replica.uri, rig.replica.uri.replace("postgres@", "plain@")))
    rig.follow("CREATE TABLE rates (id int PRIMARY KEY)")
    rig.replica.sql("ALTER VIEW rates OWNER TO postgres; CREATE VIEW own AS TABLE rates")
    rig.source.sql("GRANT SELECT ON rates TO PUBLIC; ALTER TABLE rates ADD n int")
    rig.source.sql("INSERT INTO bystander DEFAULT VALUES")
    assert rig.caught_up(30), "the site stands still"


@expected_to_fail("a-readers-own-search-goes-by-the-replicas-dictionaries", fails_with="the replica misses")
@case()
def reader_searches_text_by_another_dictionary(rig):
    """The source has altered a built-in dictionary. The query reads no table, so no guard runs."""
    rig.follow("ALTER TEXT SEARCH DICTIONARY english_stem (StopWords)")
    search = "SELECT to_tsvector('english', 'the loan') @@ 'the'::tsquery"
    assert rig.source.sql(search) == [(True,)], "the set-up has failed"
    assert attempt(rig.replica, search) != [(False,)], "the replica misses the word"
