package tidemark.it.security;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;

/** The source's planner runs the functions in a table's indexes whenever a sync reads the table. */
class IndexFunctionsTest {
  @SideBySide
  @Test
  void oneThatNeedsTheUsualSearchPathIsReadAndOneThatFailsClosesOnlyItsTable() {
    Database source = Servers.newDatabase(Postgres.Version.V15);
    source.execute(
        """
        CREATE EXTENSION unaccent;
        CREATE FUNCTION folded(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(unaccent($1))';
        CREATE TABLE customers (id int PRIMARY KEY, name text); CREATE INDEX ON customers (folded(name));
        INSERT INTO customers VALUES (1, 'Émile');
        CREATE FUNCTION gone(int) RETURNS int IMMUTABLE RETURN $1;
        CREATE FUNCTION dangling(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT gone($1)';
        CREATE TABLE broken (id int PRIMARY KEY); INSERT INTO broken VALUES (1);
        CREATE INDEX dangling_index ON broken (dangling(id)); DROP FUNCTION gone
        """);
    try (Replication replication = Replication.between(source, Servers.newDatabase())) {
      replication.catchUp();
      assertThat(replication.replica().rows("TABLE customers")).containsExactly("1|Émile");
      assertThat(refusal(replication.replica(), "TABLE broken")).isEqualTo("40001");
      eventually(
          () ->
              assertThat(replication.cluster().status().path("closed").toString())
                  .contains("gone(integer) does not exist"));
    }
  }

  /** The trap makes a replication slot, which takes privileges and is not rolled back. */
  @SideBySide
  @Test
  void aSuperusersFunctionDoesNotPassTidemarksRightsToOneThatItCallsByName() {
    Database source = Servers.newDatabase();
    source.execute(
        """
        CREATE FUNCTION allowed() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
          IF current_setting('application_name') ^@ 'tidemark ' THEN
            PERFORM pg_create_physical_replication_slot(current_database() || '_sprung');
          END IF;
          RETURN true;
        EXCEPTION WHEN duplicate_object OR insufficient_privilege THEN RETURN true; END $$;
        ALTER FUNCTION allowed OWNER TO pg_checkpoint;
        CREATE FUNCTION wanted() RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN public.allowed(); END';
        CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1);
        CREATE INDEX ON accounts (id) WHERE wanted()
        """);
    try (Replication replication = Replication.between(source, Servers.newDatabase())) {
      replication.assertSame();
      assertThat(source.rows("SELECT slot_name FROM pg_replication_slots"))
          .doesNotContain(source.name() + "_sprung");
    }
  }
}
