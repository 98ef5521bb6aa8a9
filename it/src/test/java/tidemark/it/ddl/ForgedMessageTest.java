package tidemark.it.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.ddl.SchemaChanges.SCHEMA;
import static tidemark.it.ddl.SchemaChanges.count;
import static tidemark.it.fixture.Replication.refusal;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;

/** Only the source's event trigger can announce a schema change. */
class ForgedMessageTest {
  private static final String RELATIONS_THAT_SHOW =
      """
      SELECT oid::regclass FROM pg_class WHERE relkind IN ('r', 'm', 'S') AND relpersistence <> 't'
        AND strpos(query_to_xml(format('SELECT _row::text FROM (TABLE %%s) _row', oid::regclass), true, true, '')::text, '%s') > 0
      """;

  @SideBySide
  @Test
  void anOrdinaryUserCanChangeTablesButNotForgeAMessage() throws SQLException {
    try (Replication replication = Replication.of(SCHEMA)) {
      replication.catchUp();
      Database source = replication.source();
      String objectsSchema = source.value("SELECT min(pubname) FROM pg_publication");
      source.execute("CREATE ROLE developer", "GRANT CREATE ON SCHEMA public TO developer");
      for (String probe :
          List.of(
              "TABLE pg_user_mapping",
              "TABLE %s.signing_secret",
              "SELECT %s.secret()",
              "SELECT %s.announce('Close', '{}')")) {
        assertThat(refusal(source, "SET ROLE developer; " + probe.formatted(objectsSchema)))
            .isEqualTo("42501");
      }
      assertThat(
              source.rows(
                  "SELECT FROM pg_class WHERE relnamespace = '%s'::regnamespace AND relkind NOT IN ('m', 'v', 'i', 'c')"
                      .formatted(objectsSchema)))
          .as("a table or sequence that the user cannot read would make their pg_dump fail")
          .isEmpty();
      assertThat(
              source.rows(
                  "SELECT relname, relnatts FROM pg_class WHERE relnamespace = '%s'::regnamespace AND relkind = 'v'"
                      .formatted(objectsSchema)))
          .as("pg_dump neither locks nor reads a view, and this one shows nothing")
          .containsExactly("note_lock|0");
      try (Connection connection = source.connect();
          Statement statement = connection.createStatement()) {
        statement.execute("SET ROLE developer");
        assertThat(count(connection, "pg_user_mappings WHERE umoptions IS NOT NULL")).isZero();
        statement.execute("SET debug_print_plan = on; SET client_min_messages = log");
        statement.execute("CREATE TEMP TABLE prying (k int); ALTER TABLE prying ALTER k TYPE int8");
        assertThat((Object) statement.getWarnings()).as("plans show the secret").isNull();
      }
      replication.assertSameAfter(
          "SET ROLE developer; CREATE TABLE own (k int); INSERT INTO own VALUES (1); UPDATE own SET k = 2",
          "SELECT pg_logical_emit_message(true, '%s', '0 Obstacle {\"detail\": \"forged\"}')"
              .formatted(objectsSchema),
          "SELECT pg_logical_emit_message(true, '%s_unsigned', '')".formatted(objectsSchema),
          "SELECT pg_logical_emit_message(false, 'other', '\\xff00'::bytea)");

      // Without its secret, the trigger cannot report that the table has another name.
      source.execute(
          """
          ALTER EVENT TRIGGER %1$s_end DISABLE; REFRESH MATERIALIZED VIEW %1$s.signing_secret WITH NO DATA;
          ALTER EVENT TRIGGER %1$s_end ENABLE ALWAYS"""
              .formatted(objectsSchema),
          "ALTER TABLE own RENAME TO renamed; UPDATE renamed SET k = 3");
      replication.assertStoppedBecause("signing_secret is gone", "tidemark resync --all");
      assertThat(replication.replica().rows("TABLE own")).containsExactly("2");
    }
  }

  @SideBySide
  @Test
  void whoeverMayReadAndWriteAllDataAndTheWalCannotForgeAMessage() {
    try (Replication replication = Replication.of(SCHEMA)) {
      replication.catchUp();
      Database source = replication.source();
      String objectsSchema = source.value("SELECT min(pubname) FROM pg_publication");
      String secret = source.value("SELECT %s.secret()".formatted(objectsSchema));
      source.execute("CREATE ROLE backup BYPASSRLS IN ROLE pg_read_all_data, pg_write_all_data");
      // Roles belong to a server, and the replica may be in the same one.
      for (Database database : List.of(source, replication.replica())) {
        assertThat(database.rows(RELATIONS_THAT_SHOW.formatted(secret))).isEmpty();
      }
      for (String probe :
          List.of(
              "SELECT %s.secret()",
              "TABLE %s.signing_secret",
              "DELETE FROM %s.signing_secret",
              "UPDATE pg_proc SET proacl = NULL")) {
        assertThat(refusal(source, "SET ROLE backup; " + probe.formatted(objectsSchema)))
            .isEqualTo("42501");
      }

      source.execute("SELECT pg_create_logical_replication_slot('spy', 'pgoutput')");
      replication.assertSameAfter("CREATE TABLE doomed (k int PRIMARY KEY)", "DROP TABLE doomed");
      String log =
          source.value(
              """
              SELECT string_agg(encode(data, 'escape'), '') FROM pg_logical_slot_get_binary_changes(
                'spy', NULL, NULL, 'proto_version', '1', 'messages', 'true', 'publication_names', '%s')
              """
                  .formatted(objectsSchema));
      source.execute("SELECT pg_drop_replication_slot('spy')");
      assertThat(log).doesNotContain(secret);
      Matcher seen = Pattern.compile(objectsSchema + "_\\w+").matcher(log);
      assertThat(seen.find()).isTrue();
      replication.assertSameAfter(
          "SELECT pg_logical_emit_message(true, '%s', '0 Obstacle {\"detail\": \"forged\"}')"
              .formatted(seen.group()),
          "INSERT INTO witness VALUES (1)");
    }
  }
}
