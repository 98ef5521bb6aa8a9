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


@expected_to_fail("an-undoubted-streamed-transaction-can-lose-rows", fails_with=r"the replica has \[\(0, 100\)\]", race=True)
@case(source={"extra": "track_commit_timestamp = on"}, config=LOGICAL + "channels = 4")
def undoubted_transaction_loses_rows(rig):
    """Two rolled-back savepoints with DDL leave no trace in the stream, and a large object none in the commit record."""
    def fill(first, last):
        return f"INSERT INTO bulk SELECT i, repeat('x', 100) FROM generate_series({first}, {last}) i;"

    rig.source.sql("CREATE ROLE app LOGIN; ALTER DATABASE postgres OWNER TO app")
    app = connect(rig.source.uri.replace("postgres@", "app@"), "SELECT")
    ask(app, """CREATE TABLE postings (id int PRIMARY KEY, note text); CREATE TABLE holds (id int PRIMARY KEY REFERENCES postings);
                CREATE TABLE bulk (id int PRIMARY KEY, note text); SELECT lo_create(4711)""")
    rig.follow()
    rig.source.sql("INSERT INTO bystander DEFAULT VALUES")
    assert rig.caught_up(120), "the set-up has failed"
    (walsender,), = rig.source.sql("SELECT active_pid FROM pg_replication_slots WHERE NOT temporary")
    with contextlib.closing(app):
        os.kill(walsender, signal.SIGSTOP)
        ask(app, f"""BEGIN; DO $$ BEGIN ALTER TABLE postings SET UNLOGGED; EXCEPTION WHEN invalid_table_definition THEN NULL; END $$;
            SELECT lo_put(4711, 0, 'receipt'); INSERT INTO postings SELECT i, 'posting' FROM generate_series(1, 100) i;
            INSERT INTO holds SELECT generate_series(1, 100); {fill(1, 13000)} SAVEPOINT trial; LOCK postings""")
        rig.source.sql(fill(20001, 28000))  # The two together are over 4 MB, so the larger is streamed.
        ask(app, "DROP TABLE postings CASCADE")
        rig.source.sql("INSERT INTO bystander DEFAULT VALUES")
        os.kill(walsender, signal.SIGCONT)
        assert rig.caught_up(120), "the set-up has failed"
        ask(app, "ROLLBACK TO trial; COMMIT")
    assert rig.caught_up(120), "the set-up has failed"
    counts = attempt(rig.replica, "SELECT (SELECT count(*) FROM postings), (SELECT count(*) FROM holds)")
    assert counts == [(100, 100)] or refused(counts), f"the replica has {counts}"
