from runner import *


@expected_to_fail("the-owner-of-two-schemas-can-swap-their-views", fails_with=r"read the secret")
@case()
def schemas_swapped_on_the_replica(rig):
    """A view that a role may read gets the name, and then the rows, of one that it may not."""
    rig.replica.sql("""CREATE ROLE mallory; GRANT CREATE ON DATABASE postgres TO mallory;
                       SET ROLE mallory; CREATE SCHEMA a; CREATE SCHEMA b""")
    rig.follow("""CREATE SCHEMA a; CREATE TABLE a.t (v text PRIMARY KEY);
                  CREATE SCHEMA b; CREATE TABLE b.t (v text PRIMARY KEY); INSERT INTO b.t VALUES ('secret')""")
    rig.replica.sql("""GRANT SELECT ON a.t TO mallory; SET ROLE mallory;
                       ALTER SCHEMA a RENAME TO c; ALTER SCHEMA b RENAME TO a; ALTER SCHEMA c RENAME TO b""")
    rig.source.sql("ALTER TABLE b.t ADD note text")
    assert rig.caught_up(60), rig.log()
    assert attempt(rig.replica, "SET ROLE mallory; SELECT v FROM b.t") != [("secret",)], "mallory read the secret"


@expected_to_fail("a-readers-view-can-hold-up-a-schema-change", fails_with=r"stands still")
@case()
def temporary_view_on_tidemarks_function(rig):
    """A constant of regproc makes a view depend on a function that Tidemark has to drop at the table's next change."""
    rig.follow("CREATE TABLE accounts (id int PRIMARY KEY)")
    constants, = rig.replica.sql("""SELECT string_agg(format('%L::regproc AS %I', oid, proname), ', ') FROM pg_proc
                                    WHERE pronamespace = 'tidemark_data'::regnamespace AND proname ~ '_accounts_'""")[0]
    reader = connect(rig.replica.uri, f"CREATE ROLE mallory; SET ROLE mallory; CREATE TEMP VIEW pin AS SELECT {constants}")
    rig.source.sql("ALTER TABLE accounts ADD note text")
    rig.goes_on()
    reader.close()
