package tidemark.it.source;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;
import static tidemark.it.source.Sources.TABLE;
import static tidemark.it.source.Sources.createSource;
import static tidemark.it.source.Sources.overtake;

import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Disk;
import tidemark.lab.rig.Postgres;

/** What is read beside the stream reaches the replica only from the history that it follows. */
class LostHistoryTest {
  private static final String SCHEMA =
      TABLE + "; CREATE VIEW rate AS SELECT 1 AS percent; CREATE SEQUENCE numbers";

  private static final String STORED =
      """
      SELECT (SELECT string_agg(DISTINCT md5(body), ' ') FROM tidemark.definitions WHERE body ~ 'restored'),
        (SELECT count(*) FROM tidemark_data.sequences WHERE body ~ '777000'),
        (SELECT count(*) FROM tidemark.source_roles WHERE name = 'restored'),
        (SELECT count(*) FROM pg_db_role_setting WHERE setconfig::text ~ 'Chatham')
      """;

  @SideBySide
  @Test
  void aRefusedSourceChangesNoDefinitionSequenceRoleOrSetting() {
    try (Postgres server = Postgres.start();
        Replication replication =
            Replication.between(createSource(server, SCHEMA), Servers.newDatabase())) {
      Database source = replication.source();
      replication.catchUp();
      server.stop();
      Disk disk = new Disk(server.dataFolder());
      disk.keepImage();
      server.restart();
      replication.assertSameAfter("SELECT pg_switch_wal()", "INSERT INTO t VALUES (2)");
      server.stop();
      disk.restoreImage();
      server.restart();
      replication.assertStoppedBecause("has lost WAL");
      assertThat(finish(replication.cluster().command("check"), 2)).contains("has lost WAL");

      overtake(source);
      source.execute(
          "CREATE VIEW restored AS SELECT 1; CREATE ROLE restored; SELECT setval('numbers', 777000)",
          "ALTER DATABASE source SET timezone = 'Pacific/Chatham'");
      for (String purpose : List.of("definitions", "sequences", "gauge")) {
        awaitPolls(source, purpose);
      }
      assertThat(replication.replica().value(STORED)).isEqualTo("|0|0|0");
    }
  }

  @SideBySide
  @Test
  void ddlThatAFailoverLosesIsNeverFollowed() {
    try (PrimaryAndStandby pair =
            new PrimaryAndStandby(Postgres.Version.DEFAULT, SCHEMA, "standby");
        Replication replication = Replication.between(pair.address(), Servers.newDatabase())) {
      Database source = replication.source();
      replication.catchUp();
      pair.awaitSlotOnStandby();
      pair.standby.stop();
      source.execute(
          "SELECT pg_switch_wal()",
          "CREATE OR REPLACE VIEW rate AS SELECT 2 AS percent; GRANT SELECT ON t TO pg_checkpoint");
      awaitPolls(source, "definitions");
      pair.primary.kill();
      pair.standby.restart();
      pair.promote();

      replication.catchUp();
      awaitPolls(source, "definitions");
      overtake(source);
      replication.assertSame();
      awaitPolls(source, "definitions");
      assertThat(replication.replica().value("TABLE rate")).isEqualTo("1");
      assertThat(refusal(replication.replica(), "SET ROLE pg_checkpoint; TABLE t"))
          .isEqualTo("42501");
    }
  }

  @SideBySide
  @Test
  void rolesArriveThoughNoReadingIsComplete() throws SQLException {
    try (Postgres server = Postgres.start();
        Replication replication =
            Replication.between(createSource(server, SCHEMA), Servers.newDatabase())) {
      replication.catchUp();
      try (OpenTransaction batch = OpenTransaction.on(replication.source(), "BEGIN; LOCK t")) {
        replication.run().restart();
        replication.source().execute("CREATE ROLE hired");

        replication.awaitRows(
            replication.replica(), "SELECT 1 FROM tidemark.source_roles WHERE name = 'hired'", "1");
        batch.execute("COMMIT");
      }
    }
  }

  /** Waits until such sessions have asked the source in five different seconds. */
  private static void awaitPolls(Database source, String purpose) {
    Set<String> seconds = new HashSet<>();
    String asked =
        "SELECT date_trunc('second', query_start) FROM pg_stat_activity WHERE application_name = 'tidemark %s'";
    eventually(
        () -> {
          seconds.addAll(source.rows(asked.formatted(purpose)));
          assertThat(seconds).hasSizeGreaterThan(5);
        });
  }
}
