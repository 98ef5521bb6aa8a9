from runner import *


@expected_to_fail("types-kept-as-text-compare-as-text", fails_with=r"the source sorts")
@case()
def kept_as_text_sorts_as_text(rig):
    """A regclass column is text on the replica, so it sorts by name and not by OID."""
    rig.follow("""CREATE TABLE zebra (); CREATE TABLE ant (); CREATE TABLE named (id int PRIMARY KEY, t regclass);
                  INSERT INTO named VALUES (1, 'zebra'), (2, 'ant')""")
    query = "SELECT id FROM public.named ORDER BY t"
    wanted, got = rig.source.sql(query), rig.replica.sql(query)
    assert got == wanted, f"the source sorts {wanted}, and the replica {got}"


@expected_to_fail("a-generated-column-outlives-what-proved-it", fails_with=r"the source has", race=True)
@case()
def text_search_changes_on_the_source_without_ddl(rig):
    """The update stands for an upgrade of a library. A periodic comparison of the schemas may come first, and close the table."""
    rig.follow("""CREATE TABLE docs (id int PRIMARY KEY, body text,
                    words tsvector GENERATED ALWAYS AS (to_tsvector('english', body)) STORED)""")
    rig.source.sql("UPDATE pg_ts_dict SET dictinitoption = $$language = 'turkish'$$ WHERE dictname = 'english_stem'")
    rig.source.sql("INSERT INTO docs VALUES (1, 'rivers')")
    assert rig.caught_up(60), rig.log()
    query = "SELECT words::text FROM public.docs"
    wanted, got = rig.source.sql(query), attempt(rig.replica, query)
    assert got == wanted or str(got).startswith("40001"), f"the source has {wanted}, and the replica {got}"
