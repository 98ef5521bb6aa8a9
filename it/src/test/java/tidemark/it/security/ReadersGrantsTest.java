package tidemark.it.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.node.base.postgres.Session;

/**
 * A reader's grant stays with its table and column, and does not pass to one that takes the name.
 */
class ReadersGrantsTest {
  private static final String CLIENTS =
      "CREATE TABLE clients (id int PRIMARY KEY, contact text, card text, town text); INSERT INTO clients VALUES (1)";

  private static final String TWO_SCHEMAS =
      "CREATE SCHEMA a; CREATE SCHEMA b; CREATE TABLE a.t (k int); CREATE TABLE b.t (k int)";

  /** The triggers stand for an owner who swaps the schemas around Tidemark's statement. */
  private static final String SWAP_FOR_ONE_REVOCATION =
      """
      ALTER SCHEMA a OWNER TO pg_checkpoint; ALTER SCHEMA b OWNER TO pg_checkpoint; CREATE SEQUENCE swaps;
      CREATE FUNCTION swap() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
        IF current_query() ~ 'REVOKE .* ON a[.]t ' THEN
          IF nextval('public.swaps') <= 2 THEN
            ALTER SCHEMA a RENAME TO c; ALTER SCHEMA b RENAME TO a; ALTER SCHEMA c RENAME TO b;
          END IF;
        END IF;
      END $$;
      CREATE EVENT TRIGGER swap ON ddl_command_start WHEN TAG IN ('REVOKE') EXECUTE FUNCTION swap();
      CREATE EVENT TRIGGER swap_back ON ddl_command_end WHEN TAG IN ('REVOKE') EXECUTE FUNCTION swap()
      """;

  @SideBySide
  @Test
  void whenAColumnTakesTheNameOfADroppedOne() {
    try (Replication replication = Replication.of(CLIENTS)) {
      replication.catchUp();
      replication.replica().execute("GRANT SELECT (id, contact, town) ON clients TO pg_checkpoint");
      replication.assertSameAfter(
          "ALTER TABLE clients DROP contact; ALTER TABLE clients RENAME card TO contact; ALTER TABLE clients RENAME town TO city");
      assertThat(asReader(replication, "SELECT contact FROM clients")).isEqualTo("42501");
      assertThat(asReader(replication, "SELECT id, city FROM clients")).isEmpty();
    }
  }

  @SideBySide
  @Test
  void whenNamesHaveMovedBeforeAllIsResynced() {
    try (Replication replication =
        Replication.of(
            CLIENTS,
            "CREATE TABLE rates (k int); CREATE TABLE salaries (k int); CREATE TABLE kept (k int)")) {
      replication.catchUp();
      replication
          .replica()
          .execute(
              "GRANT SELECT (id, contact) ON clients TO pg_checkpoint; GRANT SELECT ON rates, kept TO pg_checkpoint");
      replication.run().stop();
      replication
          .source()
          .execute(
              "DROP TABLE rates; ALTER TABLE salaries RENAME TO rates",
              "ALTER TABLE clients DROP contact; ALTER TABLE clients RENAME card TO contact");
      finish(replication.cluster().command("resync", "--all", "--yes"), 0);
      replication.run().restart();
      replication.assertSame();
      assertThat(asReader(replication, "TABLE rates")).isEqualTo("42501");
      assertThat(asReader(replication, "SELECT contact FROM clients")).isEqualTo("42501");
      assertThat(asReader(replication, "SELECT id FROM clients, kept")).isEmpty();
    }
  }

  /** Revoking the option on a table leaves what was granted with it on a column. */
  @SideBySide
  @Test
  void norDoesOneThatAReaderHasPassedOn() {
    try (Replication replication =
        Replication.of(CLIENTS, "CREATE TABLE rates (k int); CREATE TABLE salaries (k int)")) {
      replication.catchUp();
      replication
          .replica()
          .execute(
              "GRANT SELECT ON rates, clients TO pg_monitor WITH GRANT OPTION; SET ROLE pg_monitor;"
                  + " GRANT SELECT (k) ON rates TO pg_checkpoint; GRANT SELECT (id, contact) ON clients TO pg_checkpoint");
      resyncAllAfter(
          replication,
          "DROP TABLE rates; ALTER TABLE salaries RENAME TO rates;"
              + " ALTER TABLE clients DROP contact; ALTER TABLE clients RENAME card TO contact");
      assertThat(asReader(replication, "SELECT k FROM rates")).isEqualTo("42501");
      assertThat(asReader(replication, "SELECT contact FROM clients")).isEqualTo("42501");
      assertThat(asReader(replication, "SELECT id FROM clients")).isEmpty();
      assertThat(refusal(replication.replica(), "SET ROLE pg_monitor; TABLE rates"))
          .isEqualTo("42501");
    }
  }

  @SideBySide
  @Test
  void norOneThatItHasYetToCommit() throws SQLException {
    Database source = Servers.newDatabase();
    source.execute("CREATE TABLE rates (k int); CREATE TABLE salaries (k int)");
    // Not the source's server: the reader's transaction would hold up every new slot. Before
    // PostgreSQL 18 a GRANT takes no lock.
    try (Postgres server = Servers.small(Postgres.Version.OLDEST);
        Replication replication = Replication.between(source, server.createDatabase("bank"));
        Connection connection =
            ReplicaUsersSessionsTest.asNewRole(replication.replica(), "reader")) {
      replication.catchUp();
      Session reader = new Session(connection);
      replication
          .replica()
          .execute(
              "GRANT SELECT ON rates TO %s WITH GRANT OPTION"
                  .formatted(reader.text("SELECT session_user")));
      reader.execute("BEGIN; GRANT SELECT (k) ON rates TO PUBLIC");
      loseSlot(replication);
      resyncAllAfter(replication, "DROP TABLE rates; ALTER TABLE salaries RENAME TO rates");
      assertThatThrownBy(() -> reader.execute("COMMIT")).isInstanceOf(SQLException.class);
      assertThat(asReader(replication, "SELECT k FROM rates")).isEqualTo("42501");
    }
  }

  @SideBySide
  @Test
  void norIfSchemasAreSwappedForTheRevocation() {
    try (Replication replication = Replication.of(TWO_SCHEMAS, "CREATE TABLE a.pay (k int)")) {
      replication.catchUp();
      replication
          .replica()
          .execute("GRANT SELECT ON a.t, b.t TO pg_checkpoint", SWAP_FOR_ONE_REVOCATION);
      loseSlot(replication);
      resyncAllAfter(replication, "DROP TABLE a.t; ALTER TABLE a.pay RENAME TO t");
      assertThat(replication.replica().value("SELECT is_called FROM swaps")).isEqualTo("t");
      assertThat(asReader(replication, "TABLE a.t")).isEqualTo("42501");
      assertThat(asReader(replication, "TABLE b.t")).isEmpty();
    }
  }

  /** The view stands for the placeholder of an earlier table of that name. */
  @SideBySide
  @Test
  void norDoesAPlaceholdersGrantToEveryone() {
    try (Replication replication = Replication.of(TWO_SCHEMAS)) {
      replication.catchUp();
      Database replica = replication.replica();
      replication.run().stop();
      replica.execute(
          """
          DROP VIEW a.t; CREATE VIEW a.t AS SELECT * FROM tidemark_data.refusal() AS (k int)
          WHERE (SELECT tidemark.guard()) AND (SELECT tidemark_data.exists_until('a.t', 0));
          GRANT SELECT ON a.t TO PUBLIC
          """,
          SWAP_FOR_ONE_REVOCATION);
      resyncAllAfter(replication, "INSERT INTO a.t VALUES (1)");
      assertThat(replica.value("SELECT is_called FROM swaps")).isEqualTo("t");
      assertThat(asReader(replication, "TABLE a.t")).isEqualTo("42501");
    }
  }

  /** Otherwise capture may follow a change before it sees the request for a resync. */
  private static void loseSlot(Replication replication) {
    String slots = "FROM pg_replication_slots WHERE database = current_database()";
    replication.run().stop();
    eventually(
        () -> assertThat(replication.source().rows("SELECT 1 " + slots + " AND active")).isEmpty());
    replication.source().execute("SELECT pg_drop_replication_slot(slot_name) " + slots);
  }

  private static void resyncAllAfter(Replication replication, String change) {
    replication.run().stop();
    replication.source().execute(change);
    finish(replication.cluster().command("resync", "--all", "--yes"), 0);
    replication.run().restart();
    replication.assertSame();
  }

  /** What a reader has built keeps the view that a schema change has replaced, and its grants. */
  @SideBySide
  @Test
  void aRevocationReachesWhatWasBuiltBeforeASchemaChange() {
    try (Replication replication =
        Replication.of(CLIENTS, "CREATE TABLE salaries AS SELECT 1 AS pay, 2 AS note")) {
      replication.catchUp();
      replication
          .replica()
          .execute(
              "GRANT SELECT (id, card) ON clients TO pg_checkpoint; GRANT SELECT ON salaries TO pg_checkpoint",
              """
              CREATE SCHEMA hers AUTHORIZATION pg_checkpoint; SET ROLE pg_checkpoint;
              CREATE VIEW hers.cards AS SELECT card FROM clients;
              CREATE FUNCTION hers.pay() RETURNS int RETURN (SELECT pay FROM salaries); RESET ROLE
              """);
      replication.assertSameAfter("ALTER TABLE clients DROP town; ALTER TABLE salaries DROP note");
      List<String> reads = List.of("TABLE hers.cards", "SELECT hers.pay()");
      assertThat(reads).map(read -> asReader(replication, read)).containsExactly("", "");

      replication
          .replica()
          .execute(
              "REVOKE SELECT (card) ON clients FROM pg_checkpoint; REVOKE SELECT ON salaries FROM pg_checkpoint");
      assertThat(reads).map(read -> asReader(replication, read)).containsExactly("42501", "42501");
    }
  }

  private static String asReader(Replication replication, String query) {
    return refusal(replication.replica(), "SET ROLE pg_checkpoint; " + query);
  }
}
