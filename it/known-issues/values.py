from runner import *


def copy_of_release(version):
    """As release(), for a case that changes its files."""
    folder = tempfile.mkdtemp()
    shutil.copytree(Path(release(version)).parent, folder, symlinks=True, dirs_exist_ok=True)
    return f"{folder}/bin"


@expected_to_fail("a-generated-column-outlives-what-proved-it", fails_with=r"the source has")
@case(rig=lambda: Rig(source={"binaries": copy_of_release("17")}, replica={"binaries": release("17")}))
def stop_words_change_on_the_source(rig):
    """The file changes, and changes back, while Tidemark is stopped. Without postgres.bki it cannot date the edit, as if it were no superuser."""
    rig.follow("""CREATE TABLE docs (id int PRIMARY KEY, body text,
                    words tsvector GENERATED ALWAYS AS (to_tsvector('english', body)) STORED)""")
    (shared,), = rig.source.sql("SELECT setting FROM pg_config WHERE name = 'SHAREDIR'")
    Path(shared, "postgres.bki").unlink()
    rig.kill()
    with open(f"{shared}/tsearch_data/english.stop", "a") as words:
        length = words.tell()
        print("rivers", file=words, flush=True)
        rig.source.sql("INSERT INTO docs VALUES (1, 'rivers')")
        words.truncate(length)
    rig.start()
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


@expected_to_fail("default-collation-conflicts-on-a-head", fails_with=r"source \[\(1,\)\], replica 42P22")
@case(shards=2)
def default_collation_conflicts_on_a_head(rig):
    """The head's copy of the default collation does not give way to another."""
    rig.follow("""CREATE TABLE a (id int PRIMARY KEY, x name COLLATE "default", y text COLLATE "POSIX"); INSERT INTO a VALUES (1, 'a', 'b')""")
    rig.same("SELECT (x < y)::int FROM a", seconds=120)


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


@expected_to_fail("an-update-copies-its-rows-large-values", fails_with="MB of WAL")
@case()
def counter_beside_a_large_value(rig: Rig) -> None:
    """A counter is updated in 100 rows, each of which has an unchanged value of 250 kB."""
    rig.follow("""CREATE TABLE files (id int PRIMARY KEY, views int, body text);
                  INSERT INTO files SELECT id, 0, (SELECT string_agg(md5(i::text), '') FROM generate_series(1, 7800) i)
                  FROM generate_series(1, 100) id""")
    (before,), = rig.replica.sql("SELECT pg_current_wal_insert_lsn()")
    rig.source.sql("UPDATE files SET views = 1")
    assert rig.caught_up(120), rig.log()
    (written,), = rig.replica.sql(f"SELECT (pg_current_wal_insert_lsn() - '{before}') / 1e6")
    assert written < 10, f"the replica wrote {written:.0f} MB of WAL"
