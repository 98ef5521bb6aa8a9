package tidemark.it.data;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;

/** A value without a UTF-8 form closes its table until it is corrected, and stops nothing else. */
class EncodingTest {

  @SideBySide
  @ParameterizedTest
  @CsvSource({"WIN1252, UTF8, €é", "SQL_ASCII, SQL_ASCII, 水"})
  void inTheInitialSyncInTheStreamAndInAResync(String from, String to, String text) {
    Database source = Servers.newDatabase(from);
    String undecodable = "convert_from('\\x81', '%s')".formatted(from);
    source.execute(
        "CREATE TABLE copied (k int PRIMARY KEY, v text); CREATE TABLE streamed (v text)",
        "CREATE TABLE bystander (v text PRIMARY KEY); CREATE TABLE filled AS SELECT 1 AS k",
        "CREATE TYPE mood AS ENUM (E'\\x81'); CREATE TABLE moods (m mood)",
        "CREATE VIEW marked AS SELECT E'\\x81'::text AS mark",
        "INSERT INTO copied VALUES (1, 'fine'), (2, %s)".formatted(undecodable));
    try (Replication replication =
        Replication.between(
            source,
            Servers.newDatabase(to),
            cluster -> Replication.continuing(cluster).accept("locale"))) {
      Database replica = replication.replica();
      replication.catchUp();
      source.execute(
          "INSERT INTO streamed VALUES ('fine'), (%s); INSERT INTO bystander VALUES ('%s')"
              .formatted(undecodable, text),
          "ALTER TABLE filled ADD v text DEFAULT E'\\x81', ADD \"%s\" int".formatted(text),
          "SELECT pg_logical_emit_message(true, %s, '')".formatted(undecodable));
      replication.catchUp();
      assertThat(replica.rows("TABLE bystander")).containsExactly(text);
      eventually(
          () ->
              assertThat(replication.cluster().status().toString())
                  .contains("public.copied", "public.streamed", "0x81"));
      assertThat(replica.rows("TABLE moods")).isEmpty();
      assertThat(refusal(replica, "TABLE filled")).isEqualTo("40001");
      assertThat(refusal(replica, "TABLE copied")).isEqualTo("40001");
      assertThat(refusal(replica, "TABLE streamed")).isEqualTo("40001");

      source.execute(
          "UPDATE copied SET v = '%s' WHERE k = 2".formatted(text),
          "UPDATE filled SET v = 'fine'",
          "DELETE FROM streamed WHERE v <> 'fine'");
      replication.awaitOpen();
      assertThat(replica.rows("SELECT v FROM copied ORDER BY k")).containsExactly("fine", text);
      assertThat(replica.rows("SELECT v FROM filled WHERE \"%s\" IS NULL".formatted(text)))
          .containsExactly("fine");
      assertThat(replica.rows("TABLE streamed")).containsExactly("fine");
    }
  }
}
