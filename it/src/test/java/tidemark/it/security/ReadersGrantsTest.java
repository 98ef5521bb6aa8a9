package tidemark.it.security;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.refusal;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.SideBySide;

/**
 * A reader's grant stays with its table and column, and does not pass to one that takes the name.
 */
class ReadersGrantsTest {
  private static final String CLIENTS =
      "CREATE TABLE clients (id int PRIMARY KEY, contact text, card text, town text); INSERT INTO clients VALUES (1)";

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
