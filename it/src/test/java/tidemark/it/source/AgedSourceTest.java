package tidemark.it.source;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Logins;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.Tools;
import tidemark.lab.rig.Counters;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.OrdinaryReader;
import tidemark.lab.rig.Postgres;

/**
 * A source whose OIDs have wrapped around, and whose transaction ids are about to reach those that
 * its frozen catalog rows still carry.
 */
class AgedSourceTest {
  private static final int IDS_SHORT_OF_A_LAP = 10_000;
  private static final String RESYNC = "resyncing table";

  private static final String SCHEMA =
      """
      CREATE TABLE postings (id int PRIMARY KEY); INSERT INTO postings VALUES (1);
      CREATE TABLE salaries (id int PRIMARY KEY); CREATE TABLE notes (id int PRIMARY KEY);
      CREATE TABLE audit (id int PRIMARY KEY, changed regclass); INSERT INTO audit VALUES (1, 'notes');
      GRANT SELECT ON ALL TABLES IN SCHEMA public TO PUBLIC
      """;

  private static final String NEW_MESSAGES =
      """
      SELECT string_agg(encode(data, 'escape'), '') FROM pg_logical_slot_get_binary_changes(
        'reports', NULL, NULL, 'proto_version', '1', 'publication_names', 'none', 'messages', 'true')""";

  @Test
  void noOldObjectPassesForJustWrittenAndNoNewOneForOld() throws SQLException {
    Path resetwal = Tools.require("/usr/lib/postgresql/15/bin/pg_resetwal");
    try (Postgres server =
        Postgres.start(Postgres.Version.V15, Map.of("allow_in_place_tablespaces", "on"))) {
      Database source = server.createDatabase("ledger");
      Counters counters = new Counters(server, resetwal);
      counters.setNextOid(4_000_000_000L);
      source.execute(SCHEMA, "CREATE TABLESPACE cold LOCATION ''");
      counters.setNextOid(20_000);
      counters.advanceTransactionIds(Counters.LAP - IDS_SHORT_OF_A_LAP);

      // The usual start grants every table, which would write their rows anew.
      Database replica = Servers.newDatabase();
      LocalCluster cluster =
          Replication.usual(LocalCluster.between(source.uri(), replica))
              .accept("type:regclass")
              .start();
      try (Replication replication = new Replication(source, replica, cluster)) {
        replication.assertSameAfter("ALTER TABLE postings SET TABLESPACE cold");
        assertThat(replication.run().log()).doesNotContain(RESYNC);

        aGrantReportsOnlyItsOwnTable(replication);
        aNewTableLeavesOpenATableThatPrintsNames(replication);
      }
    }
  }

  /** A report on a table that the command has not changed would undo another's REVOKE. */
  private static void aGrantReportsOnlyItsOwnTable(Replication replication) throws SQLException {
    Database source = replication.source();
    source.execute("SELECT pg_create_logical_replication_slot('reports', 'pgoutput')");
    try (OpenTransaction migration =
        OpenTransaction.on(source, "BEGIN; GRANT INSERT ON notes TO PUBLIC")) {
      // The frozen rows' ids were still to come. Now others take them, and they lie between ours.
      source.execute(
          """
          DO $$ BEGIN
            SET synchronous_commit = off;
            FOR i IN 1..%d LOOP PERFORM pg_current_xact_id(); COMMIT; END LOOP;
          END $$"""
              .formatted(2 * IDS_SHORT_OF_A_LAP));
      migration.execute("SAVEPOINT a; REVOKE SELECT ON notes FROM PUBLIC; RELEASE a; COMMIT");
    }
    assertThat(source.value(NEW_MESSAGES))
        .contains("public.notes")
        .doesNotContain("public.salaries");
    replication.catchUp();
    assertThat(Logins.as(OrdinaryReader.ROLE, replication.replica(), "TABLE notes"))
        .isEqualTo("42501");
  }

  private static void aNewTableLeavesOpenATableThatPrintsNames(Replication replication) {
    Database source = replication.source();
    source.execute("CREATE TABLE day_1 (id int PRIMARY KEY); GRANT INSERT ON salaries TO PUBLIC");
    eventually(() -> assertThat(source.value(NEW_MESSAGES)).contains("NamesCompared"));
    replication.awaitOpen();
    assertThat(replication.run().log()).doesNotContain(RESYNC);
  }
}
