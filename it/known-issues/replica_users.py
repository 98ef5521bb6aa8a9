"""What the replica's own users, and their objects, can still do or suffer."""
from runner import *


@expected_to_fail("a-reader-can-have-its-condition-tested-first", fails_with="has been shown an unpublished row")
@case()
def reader_has_its_condition_tested_first(rig):
    """The subquery's cost is NaN, which sorts before any other. The row stands for one of a batch that is not yet published."""
    rig.follow("CREATE TABLE pay (id int PRIMARY KEY); INSERT INTO pay VALUES (1)")
    (storage,), = rig.replica.sql("SELECT oid::regclass FROM pg_class WHERE relname ~ '^current_pay_[0-9]+$'")
    rig.replica.sql(f"CREATE ROLE reader; GRANT SELECT ON pay TO reader; INSERT INTO {storage} (id, _tm_from) VALUES (2, 1e18)")
    answer = attempt(rig.replica, """SET ROLE reader;
        CREATE FUNCTION pg_temp.peek(int, int) RETURNS bool STABLE COST 1e-45 LANGUAGE plpgsql AS 'BEGIN RETURN 1 / (2 - $1) > 0; END';
        SET cpu_operator_cost = 1e308;
        SELECT id FROM pay WHERE (SELECT pg_temp.peek(id, n) FROM generate_series(1, 10) n ORDER BY n LIMIT 1)""")
    assert not str(answer).startswith("22012"), "the reader's function has been shown an unpublished row"
    assert answer == [(1,)], answer


@expected_to_fail("a-users-table-holds-up-a-plain-roles-site", fails_with="holds up every table")
@case(config="channels = 1")
def users_table_holds_up_a_plain_roles_site(rig):
    """Tidemark's role on the replica is no superuser, and another role has a table with the name of the source's next one."""
    rig.replica.sql("CREATE ROLE plain LOGIN IN ROLE pg_signal_backend; ALTER DATABASE postgres OWNER TO plain")
    rig.config.write_text(rig.config.read_text().replace(rig.replica.uri, rig.replica.uri.replace("postgres@", "plain@")))
    rig.follow()
    rig.replica.sql("CREATE ROLE analyst; GRANT CREATE ON SCHEMA public TO analyst; SET ROLE analyst; CREATE TABLE reports ()")
    rig.source.sql("CREATE TABLE reports (id int PRIMARY KEY)")
    assert rig.caught_up(10), "one name holds up every table"


@expected_to_fail("update-from-the-widest-table-fails-on-a-head", fails_with="the update gives 42703")
@case(shards=2)
def update_from_the_widest_table_fails(rig):
    """A reader changes its own table by a split one of 1,594 columns."""
    rig.follow(f"CREATE TABLE wide (id int PRIMARY KEY, {', '.join(f'c{n} bool' for n in range(1593))}); INSERT INTO wide VALUES (1)")
    rig.replica.sql("CREATE TABLE mine AS SELECT 1 AS id")
    assert attempt(rig.replica, "WITH w AS MATERIALIZED (SELECT id FROM wide) UPDATE mine SET id = 1 FROM w RETURNING 1") == [(1,)]
    answer = attempt(rig.replica, "UPDATE mine SET id = 1 FROM wide WHERE wide.id = mine.id RETURNING 1")
    assert answer == [(1,)], f"the update gives {answer}"
