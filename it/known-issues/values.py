from runner import *


def copy_of_release(version):
    """As release(), for a case that changes its files."""
    folder = tempfile.mkdtemp()
    shutil.copytree(Path(release(version)).parent, folder, symlinks=True, dirs_exist_ok=True)
    return f"{folder}/bin"


@expected_to_fail("types-kept-as-text-compare-as-text", fails_with=r"the source sorts")
@case()
def kept_as_text_sorts_as_text(rig):
    """A regclass column is text on the replica, so it sorts by name and not by OID."""
    rig.follow("""CREATE TABLE zebra (); CREATE TABLE ant (); CREATE TABLE named (id int PRIMARY KEY, t regclass);
                  INSERT INTO named VALUES (1, 'zebra'), (2, 'ant')""")
    query = "SELECT id FROM public.named ORDER BY t"
    wanted, got = rig.source.sql(query), rig.replica.sql(query)
    assert got == wanted, f"the source sorts {wanted}, and the replica {got}"


@expected_to_fail("a-generated-column-outlives-what-proved-it", fails_with=r"the source has")
@case(rig=lambda: Rig(source={"binaries": copy_of_release("17")}, replica={"binaries": release("17")}))
def stop_words_change_on_the_source(rig):
    """The file changes, and no catalog row or version with it."""
    rig.follow("""CREATE TABLE docs (id int PRIMARY KEY, body text,
                    words tsvector GENERATED ALWAYS AS (to_tsvector('english', body)) STORED)""")
    (shared,), = rig.source.sql("SELECT setting FROM pg_config WHERE name = 'SHAREDIR'")
    with open(f"{shared}/tsearch_data/english.stop", "a") as words:
        words.write("rivers\n")
    rig.source.sql("INSERT INTO docs VALUES (1, 'rivers')")
    assert rig.caught_up(60), rig.log()
    query = "SELECT words::text FROM public.docs"
    wanted, got = rig.source.sql(query), attempt(rig.replica, query)
    assert got == wanted or refused(got), f"the source has {wanted}, and the replica {got}"


@expected_to_fail("key-with-a-users-operator-class-beside-a-virtual-column", fails_with="closed again by its resync")
@case(source={"binaries": release("18")}, replica={"binaries": release("18")})
def users_operator_class_tells_numbers_apart(rig):
    """The source's key tells 1.0 from 1.00. With its virtual column, the table cannot be keyless."""
    rig.follow("""CREATE FUNCTION by_scale(a numeric, b numeric) RETURNS int IMMUTABLE RETURN btint4cmp(scale(a), scale(b));
                  CREATE FUNCTION same_scale(a numeric, b numeric) RETURNS bool IMMUTABLE RETURN scale(a) = scale(b);
                  CREATE OPERATOR === (LEFTARG = numeric, RIGHTARG = numeric, FUNCTION = same_scale);
                  CREATE OPERATOR CLASS pg_catalog.scale_ops FOR TYPE numeric USING btree AS OPERATOR 3 ===, FUNCTION 1 by_scale;
                  CREATE TABLE rates (rate numeric NOT NULL, v int, w int GENERATED ALWAYS AS (v + 1) VIRTUAL);
                  CREATE UNIQUE INDEX rates_key ON rates (rate scale_ops); ALTER TABLE rates REPLICA IDENTITY USING INDEX rates_key""")
    rig.source.sql("INSERT INTO rates VALUES (1.0, 1), (1.00, 2)")
    deadline = time.monotonic() + 120
    while attempt(rig.replica, "SELECT count(*) FROM rates") != [(2,)]:
        assert len(re.findall("closed public.rates .* duplicate key", rig.log())) < 2, "the table is closed again by its resync"
        assert time.monotonic() < deadline, "the set-up has failed"
        time.sleep(0.1)


@expected_to_fail("a-head-can-still-lose-an-implicit-cast", fails_with=r"source \[\(1,\)\], replica \[\(0,\)\]")
@case(shards=2)
def restored_view_loses_its_cast(rig):
    """A restore makes the view with the built-in cast, which postgres_fdw leaves out."""
    rig.follow("CREATE TABLE a (id int PRIMARY KEY, total numeric); INSERT INTO a VALUES (1, 1)")
    for server in (rig.source, rig.replica):
        server.sql("CREATE DOMAIN cents AS numeric(12, 2); CREATE VIEW thirds AS SELECT id FROM a WHERE (total / 3)::cents = 0.33")
    assert rig.replica.sql("TABLE thirds"), "the set-up has failed: the view is wrong before the restore"
    dump = rig.folder / "dump"
    subprocess.run(["env", "PGOPTIONS=-c tidemark.allow_partial_dump=on", f"{PGBIN}/pg_dump", "-f", dump, rig.replica.uri], check=True)
    rig.kill()
    for command in (("psql", rig.copies[0], "-c", "DROP DATABASE postgres (FORCE)", "-c", "CREATE DATABASE postgres"),
                    ("psql", rig.replica.uri, "-f", dump)):
        subprocess.run([*command, "-v", "ON_ERROR_STOP=1"], check=True, capture_output=True)
    rig.start()
    assert rig.caught_up(120), "the set-up has failed: the head does not open"
    rig.same("SELECT count(*) FROM thirds")


@expected_to_fail("a-head-can-still-lose-an-implicit-cast", fails_with=r"the restored head counts \[\(0,\)\]")
@case(shards=2)
def restored_promoted_head_loses_its_cast(rig):
    """Nothing makes the copies of the casts again."""
    rig.follow("CREATE TABLE a (id int PRIMARY KEY, branch varchar(8)); INSERT INTO a VALUES (1, 'B1')")
    code, said = rig.command("promote", "--yes")
    assert code == 0, said
    query = "SELECT count(*) FROM public.a WHERE branch = 'B1'::char(8)"
    assert rig.replica.sql(query) == [(1,)], "the set-up has failed: the head is wrong before the restore"
    dump, restored = rig.folder / "dump", rig.replica.uri.rsplit("/", 1)[0] + "/restored"
    rig.replica.sql("CREATE DATABASE restored")
    for command in ((f"{PGBIN}/pg_dump", "-f", dump, rig.replica.uri), ("psql", restored, "-v", "ON_ERROR_STOP=1", "-f", dump)):
        subprocess.run(command, check=True, capture_output=True)
    with contextlib.closing(connect(restored)) as head:
        assert (got := ask(head, query)) == [(1,)], f"the restored head counts {got}"


@expected_to_fail("a-head-can-still-lose-an-implicit-cast", fails_with=r"source \[\(1,\)\], replica \[\(0,\)\]")
@case(shards=2)
def cidr_column_loses_its_cast(rig):
    """The shard is sent set_masklen(net, 8), and takes the function for cidr."""
    rig.follow("CREATE TABLE a (id int PRIMARY KEY, net cidr); INSERT INTO a VALUES (1, '10.1.0.0/16')")
    for server in (rig.source, rig.replica):
        server.sql("CREATE FUNCTION widened(x inet) RETURNS inet IMMUTABLE RETURN set_masklen(x, 8)")
    rig.same("SELECT count(*) FROM a WHERE widened(net) = '10.1.0.0/8'")


@expected_to_fail("a-promoted-head-changes-rows-one-by-one", fails_with=r"source \[\(1,\)\], replica 42P22")
@case(shards=2)
def default_collation_conflicts_on_a_head(rig):
    """The head's copy of the default collation does not give way to another."""
    rig.follow("""CREATE TABLE a (id int PRIMARY KEY, x name COLLATE "default", y text COLLATE "POSIX"); INSERT INTO a VALUES (1, 'a', 'b')""")
    rig.same("SELECT (x < y)::int FROM a", seconds=120)


@expected_to_fail("xml-loses-its-declaration", fails_with=r"source .*<\?xml.*, replica \[\('<a/>',\)\]")
@case()
def xml_keeps_its_declaration(rig):
    """pgoutput sends what xml_out prints."""
    rig.follow("CREATE TABLE a (id int PRIMARY KEY, doc xml)")
    rig.source.sql("""INSERT INTO a VALUES (1, '<?xml version="1.0" encoding="UTF-8"?><a/>')""")
    rig.same("SELECT doc::text FROM a", seconds=120)


@expected_to_fail("xml-loses-its-declaration", fails_with=r"source \[\(1,\)\], replica \[\(0,\)\]")
@case()
def tsquery_keeps_its_grouping(rig):
    """It is printed without the parentheses, and read as another tree."""
    rig.follow("CREATE TABLE a (id int PRIMARY KEY, q tsquery); INSERT INTO a VALUES (1, 'a & (b & c)')")
    rig.same("SELECT count(*) FROM a WHERE q = 'a & (b & c)'", seconds=120)


@expected_to_fail("queries-that-need-a-table-are-refused", fails_with=r"replica .*42803")
@case()
def group_by_a_primary_key(rig):
    """A view has no key on which its other columns could depend."""
    rig.follow("CREATE TABLE a (id int PRIMARY KEY, name text); INSERT INTO a VALUES (1, 'one')")
    rig.same("SELECT id, name, count(*) FROM a GROUP BY id", seconds=120)


@expected_to_fail("queries-that-need-a-table-are-refused", fails_with=r"replica .*42703")
@case()
def tableoid_names_the_partition(rig):
    """A view has no system columns."""
    rig.follow("CREATE TABLE a (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE b PARTITION OF a DEFAULT; INSERT INTO a VALUES (1)")
    rig.same("SELECT tableoid::regclass::text FROM a", seconds=120)


@expected_to_fail("queries-that-need-a-table-are-refused", fails_with=r"replica .*0A000")
@case()
def tablesample_reads_a_table(rig):
    """A view has no pages."""
    rig.follow("CREATE TABLE a (id int PRIMARY KEY); INSERT INTO a VALUES (1)")
    rig.same("SELECT id FROM a TABLESAMPLE SYSTEM (100)", seconds=120)


@expected_to_fail("queries-that-need-a-table-are-refused", fails_with=r"replica .*2200M")
@case(shards=2)
def xml_content_is_read_under_xmloption_document(rig):
    """The head parses the shard's text under the reader's setting."""
    rig.follow("CREATE TABLE a (id int PRIMARY KEY, x xml); INSERT INTO a VALUES (1, 'plain text')")
    rig.same("SET xmloption = document; SELECT x FROM a", seconds=120)


@expected_to_fail("queries-that-need-a-table-are-refused", fails_with=r"replica 0A000 the replica cannot read the virtual column")
@case(source={"binaries": release("18")}, replica={"binaries": release("18")})
def parent_computes_its_own_virtual_column(rig):
    """The partition has another expression."""
    rig.follow("""CREATE TABLE loans (id int PRIMARY KEY, fee int GENERATED ALWAYS AS (id * 2) VIRTUAL) PARTITION BY LIST (id);
                  CREATE TABLE rest PARTITION OF loans (fee GENERATED ALWAYS AS (id * 3) VIRTUAL) DEFAULT; INSERT INTO loans VALUES (1)""")
    rig.same("SELECT fee FROM loans", seconds=120)


def opens_with_its_collation(rig, rows):
    deadline = time.monotonic() + 60
    while attempt(rig.replica, "SELECT count(v) FROM loans") != [(rows,)]:
        assert not re.search('closed public.loans .*collation "public.mine" .*does not exist', rig.log()), "closed for want of the collation"
        assert time.monotonic() < deadline, f"the set-up has failed: {rig.log()}"
        time.sleep(0.1)


@expected_to_fail("a-virtual-columns-collation-is-not-followed", fails_with="closed for want of the collation")
@case(source={"binaries": release("18")}, replica={"binaries": release("18")}, shards=2)
def collation_that_only_a_virtual_column_names(rig):
    """No stored column has the collation."""
    rig.follow("""CREATE COLLATION mine (provider = icu, locale = 'und');
                  CREATE TABLE loans (id int PRIMARY KEY, t text, v text GENERATED ALWAYS AS (t COLLATE mine) VIRTUAL); INSERT INTO loans VALUES (1, 'a')""")
    opens_with_its_collation(rig, 1)


@expected_to_fail("a-virtual-columns-collation-is-not-followed", fails_with="closed for want of the collation")
@case(source={"binaries": release("18")}, replica={"binaries": release("18")}, shards=2)
def renamed_collation_closes_a_parent(rig):
    """Another table has brought the collation to the replica. A new partition follows the rename."""
    rig.follow("""CREATE COLLATION mine (provider = icu, locale = 'und'); CREATE TABLE names (id int PRIMARY KEY, t text COLLATE mine)""")
    rig.same("TABLE names", seconds=120)
    rig.source.sql("""CREATE TABLE loans (id int PRIMARY KEY, t text, v text GENERATED ALWAYS AS (t COLLATE mine) VIRTUAL) PARTITION BY LIST (id);
                      CREATE TABLE one PARTITION OF loans FOR VALUES IN (1); INSERT INTO loans VALUES (1, 'a')""")
    rig.same("SELECT count(v) FROM loans", seconds=120)
    rig.source.sql("ALTER COLLATION mine RENAME TO yours")
    rig.source.sql("CREATE TABLE two PARTITION OF loans FOR VALUES IN (2); INSERT INTO loans VALUES (2, 'b')")
    opens_with_its_collation(rig, 2)


@expected_to_fail("a-restored-head-loses-its-isolation-level", fails_with="readers get read committed")
@case(shards=2)
def restored_head_loses_its_isolation_level(rig):
    """A dump without --create lacks the database's settings, and Tidemark does not set them again."""
    rig.follow("CREATE TABLE a (id int PRIMARY KEY)")
    dump = rig.folder / "dump"
    subprocess.run(["env", "PGOPTIONS=-c tidemark.allow_partial_dump=on", f"{PGBIN}/pg_dump", "-f", dump, rig.replica.uri], check=True)
    rig.kill()
    for command in (("psql", rig.copies[0], "-c", "DROP DATABASE postgres (FORCE)", "-c", "CREATE DATABASE postgres"),
                    ("psql", rig.replica.uri, "-f", dump)):
        subprocess.run([*command, "-v", "ON_ERROR_STOP=1"], check=True, capture_output=True)
    rig.start()
    assert rig.caught_up(120), "the set-up has failed: the head does not open"
    (level,), = rig.replica.sql("SHOW default_transaction_isolation")
    assert level == "repeatable read", f"readers get {level}"
