from runner import *


@expected_to_fail("a-table-made-while-its-schema-joins-the-selection-is-unknown", fails_with=r"42P01", race=True)
@case(rig=lambda: Rig(source={"binaries": release("18")}, config='channels = 4\nexclude = ["new_*.*"]'))
def table_made_while_its_schema_joins_the_selection(rig):
    """The table gives 42P01, and not 40001, until the next comparison."""
    rig.follow("".join(f"CREATE SCHEMA new_{n};" for n in range(8)))
    reader = session(rig.replica)
    for n in range(8):
        creator = left_open(rig, f"BEGIN; CREATE TABLE new_{n}.t (id int PRIMARY KEY)")
        rig.source.sql(f"SET lock_timeout = '10s'; ALTER SCHEMA new_{n} RENAME TO joined_{n}")
        end = ask(creator, "COMMIT; SELECT pg_logical_emit_message(true, 'test', '')")[0][0]
        ask(reader, f"CALL tidemark.wait_for_lsn('{end}')")
        answer = attempt(reader, f"TABLE joined_{n}.t")
        assert answer == [] or refused(answer), answer


@expected_to_fail("capture-cannot-start-during-a-refresh-of-the-secret", fails_with=r"stands still")
@case()
def capture_starts_during_a_refresh_of_the_secret(rig):
    """Capture waits for the view's lock, and all tables with it."""
    rig.follow()
    (slot,), = rig.source.sql("SELECT slot_name FROM pg_replication_slots WHERE NOT temporary")
    rig.kill()
    job = left_open(rig, f"BEGIN; REFRESH MATERIALIZED VIEW {slot}.signing_secret")
    rig.start()
    rig.source.sql("INSERT INTO bystander DEFAULT VALUES")
    assert rig.caught_up(45), "the replica stands still"
    job.close()


@expected_to_fail("ddl-waits-for-a-lock-on-the-secret", fails_with=r"57014")
@case()
def ddl_waits_for_a_refresh_of_the_secret(rig):
    """A command on an unrelated table waits until its statement timeout."""
    rig.follow()
    (slot,), = rig.source.sql("SELECT slot_name FROM pg_replication_slots WHERE NOT temporary")
    job = left_open(rig, f"BEGIN; REFRESH MATERIALIZED VIEW {slot}.signing_secret")
    failure = attempt(rig.source, "SET statement_timeout = '5s'; CREATE TABLE t (id int PRIMARY KEY)")
    assert failure is None, failure
    job.close()


@expected_to_fail("a-stranger-can-take-an-installations-name", fails_with=r"already exists")
@case()
def stranger_takes_the_next_installations_name(rig):
    """A resync of all tables cannot install."""
    rig.follow("CREATE ROLE mallory; GRANT CREATE ON DATABASE postgres TO mallory")
    slots = "SELECT slot_name FROM pg_replication_slots WHERE NOT temporary"
    (slot,), = rig.source.sql(slots)
    rig.source.sql("SET ROLE mallory;" + "".join(f"CREATE SCHEMA {slot[:-1]}{n};" for n in range(2, 50)))
    resync = subprocess.Popen(["./tidemark", "resync", "--all", "--yes", "--config", rig.config],
                              stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    rig.callback(resync.wait)
    rig.callback(resync.kill)
    deadline = time.monotonic() + 120
    while rig.source.sql(slots) in ([], [(slot,)]):
        taken = re.search(r'schema "tidemark_\w+" already exists', rig.log())
        assert not taken, taken[0]
        assert time.monotonic() < deadline, "no new slot"
        time.sleep(0.2)


@expected_to_fail("a-type-can-come-to-rest-on-a-temporary-object", fails_with=r"source \[\(1,\)\], replica \[\(1, 5\)\]", race=True)
@case()
def domain_goes_with_a_temporary_function(rig):
    """The replica shows a column that has been dropped, until the next comparison."""
    rig.follow("".join(f"CREATE DOMAIN d{n} AS int; CREATE TABLE t{n} (id int PRIMARY KEY, v d{n}); INSERT INTO t{n} VALUES (1, 5);"
                       for n in range(3)))
    for n in range(3):
        owner = left_open(rig, f"CREATE FUNCTION pg_temp.one() RETURNS int RETURN 1; ALTER DOMAIN d{n} SET DEFAULT pg_temp.one()")
        ask(owner, "DISCARD TEMP")
        rig.same(f"TABLE t{n}", may_refuse=True)
