package tidemark.it.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.ddl.AuditedTransfers.AUDITS;
import static tidemark.it.ddl.AuditedTransfers.SCHEMA;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Commands.json;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.it.fixture.Copies;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;

/** When the WAL can no longer be followed, {@code resync --all} resyncs the tables in place. */
class FullResyncTest {
  private static final String MORE_TABLES =
      """
      CREATE TYPE mood AS ENUM ('sad', 'glad');
      CREATE TABLE moods (k int PRIMARY KEY, m mood); INSERT INTO moods VALUES (1, 'sad');
      CREATE TABLE narrowed (k int PRIMARY KEY, gone int, kept int); INSERT INTO narrowed VALUES (1, 2, 3);
      CREATE TYPE size AS ENUM ('small'); CREATE TABLE dropped (k int PRIMARY KEY, s size)
      """;

  private static final String UNSEEN_CHANGES =
      """
      ALTER TYPE mood ADD VALUE 'calm'; ALTER TABLE narrowed DROP gone; DROP TABLE dropped;
      CREATE TABLE added AS SELECT 1 AS k
      """;

  private static final String OWN_OBJECTS =
      """
      GRANT SELECT ON accounts, narrowed TO pg_monitor; GRANT SELECT (m) ON moods TO pg_monitor;
      CREATE TYPE colour AS ENUM ('red');
      CREATE TABLE own_notes (c colour, m mood); INSERT INTO own_notes VALUES ('red', 'glad');
      CREATE TABLE own_sizes (s size); INSERT INTO own_sizes VALUES ('small');
      CREATE VIEW own_moods AS SELECT m FROM moods;
      CREATE VIEW own_narrowed AS SELECT kept FROM narrowed
      """;

  private static final String SLOTS =
      "SELECT slot_name FROM pg_replication_slots WHERE slot_name !~ '_second_'";

  @SideBySide
  @Test
  void oneServerRecoversFromALostSlotWhetherRunningKilledOrStopped() throws SQLException {
    try (Postgres server = Servers.small(Pairing.OLD_TO_NEW.from)) {
      Database source = server.createDatabase("source");
      source.execute(SCHEMA, MORE_TABLES);
      try (Pairing.Running running = Pairing.OLD_TO_NEW.start(source);
          Connection open = source.connect();
          Statement slotWaits = open.createStatement()) {
        Replication replication = running.replication();
        LocalCluster cluster = replication.cluster();
        replication.catchUp();
        replication.replica().execute(OWN_OBJECTS);
        try (AuditedTransfers books =
            new AuditedTransfers(replication, List.of(replication.replica()), "40001")) {
          AUDITS.forEach(books::awaitProgress);
          dropSlot(source);
          source.execute(UNSEEN_CHANGES);
          replication.assertStoppedBecause("is gone from the source", "tidemark resync --all");

          slotWaits.execute("BEGIN; SELECT pg_current_xact_id()");
          ChildProcess resync = cluster.command("resync", "--all", "--yes", "--json");
          eventually(() -> assertThat(cluster.status().toString()).contains("creating the slot"));
          replication.run().kill();
          slotWaits.execute("COMMIT");
          replication.run().restart();
          assertThat(json(finish(resync, 0)).path("done").asBoolean()).isTrue();
          AUDITS.forEach(books::awaitProgress);
        }
        assertRecovered(replication);

        replication.run().stop();
        Lsn before = consistentLsn(replication);
        String slot = source.value(SLOTS);
        source.execute("DROP EVENT TRIGGER " + slot + "_end", "UPDATE moods SET m = 'calm'");
        finish(cluster.command("resync", "--all", "--yes"), 0);
        assertThat(consistentLsn(replication)).isGreaterThan(before);
        assertThat(replication.replica().rows("TABLE own_moods")).containsExactly("calm");
        replication.run().restart();
        source.execute("INSERT INTO added VALUES (2)");
        assertRecovered(replication);
        assertThat(source.rows(SLOTS)).doesNotContain(slot);

        // Now the queues are gone too.
        replication.run().stop();
        finish(cluster.command("destroy", "--yes"), 0);
        assertThat(
                json(finish(
                        cluster.command(
                            "resync",
                            "--all",
                            "--yes",
                            "--json",
                            "--config=" + cluster.configFile()),
                        0))
                    .path("done")
                    .asBoolean())
            .isFalse();
        replication.run().restart();
        assertRecovered(replication);

        // As a leader would that was replaced in the middle of an earlier attempt.
        source.execute("SELECT pg_create_logical_replication_slot('" + slot + "', 'pgoutput')");
        eventually(() -> assertThat(source.rows(SLOTS)).hasSize(1).doesNotContain(slot));
      }
    }
  }

  @SideBySide
  @Test
  void aRunningClusterWithShardsRecoversFromADroppedPublication() {
    try (Postgres server = Servers.small(Pairing.NEW_TO_OLD_SHARDS.from)) {
      Database source = server.createDatabase("source");
      source.execute(SCHEMA, MORE_TABLES);
      try (Pairing.Running running =
          Pairing.NEW_TO_OLD_SHARDS.start(
              source,
              2,
              cluster ->
                  cluster.shape(ClusterShape.parse("coordination+queue+capture,gate+apply")))) {
        Replication replication = running.replication();
        replication.catchUp();
        Copies.awaitFollowing(replication.cluster());
        replication.assertSameAfter("ALTER TABLE moods ADD late int");
        replication.replica().execute(OWN_OBJECTS);
        try (AuditedTransfers books =
            new AuditedTransfers(replication, List.of(replication.replica()), "40001")) {
          AUDITS.forEach(books::awaitProgress);
          source.execute("DROP PUBLICATION " + source.value(SLOTS), UNSEEN_CHANGES);
          finish(replication.cluster().command("resync", "--all", "--yes"), 0);
          AUDITS.forEach(books::awaitProgress);
        }
        Copies.awaitFollowing(replication.cluster());
        assertRecovered(replication);
      }
    }
  }

  @SideBySide
  @Test
  void aRoleThatIsNoSuperuserFollowsRangeTypesThatTakeEachOthersNames() {
    try (Replication replication =
        Replication.withoutSuperuser(
            "CREATE TYPE band AS RANGE (subtype = float8); CREATE TABLE rates (k int PRIMARY KEY, b band)",
            "INSERT INTO rates VALUES (1, '[1,2)')")) {
      replication.catchUp();
      replication.run().kill();
      replication.source().execute("ALTER TYPE band RENAME TO span");
      replication.replica().execute("UPDATE tidemark_data.full_resync SET requested = true");
      replication.run().restart();
      eventually(
          () ->
              assertThat(
                      refusal(replication.replica(), "SELECT FROM rates WHERE b = '[1,2)'::span"))
                  .isEmpty());
      replication.assertSame();

      replication
          .source()
          .execute("ALTER TYPE span RENAME TO band", "INSERT INTO rates VALUES (2, '[2,3)')");
      replication.awaitOpen();
      replication.assertSame();
    }
  }

  private static void dropSlot(Database source) {
    String drop =
        "SELECT pg_terminate_backend(active_pid, 1000), pg_drop_replication_slot(slot_name) FROM pg_replication_slots";
    eventually(() -> assertThat(Replication.refusal(source, drop)).isEmpty());
  }

  private static Lsn consistentLsn(Replication replication) {
    return Lsn.parse(replication.replica().value("SELECT tidemark.consistent_lsn()"));
  }

  private static void assertRecovered(Replication replication) {
    Database source = replication.source();
    Database replica = replication.replica();
    replication.awaitOpen();
    replication.assertSame();
    assertThat(Replication.refusal(replica, "TABLE dropped")).isEqualTo("42P01");
    assertThat(source.rows("SELECT nspname FROM pg_namespace WHERE nspname ~ '^tidemark'"))
        .containsExactlyInAnyOrder(
            source.value(SLOTS), source.value(SLOTS) + "_notes", "tidemark_cutoff");
    assertThat(source.rows(SLOTS)).hasSize(1);

    assertThat(
            replica.value(
                "SELECT has_table_privilege('pg_monitor', 'accounts', 'SELECT')"
                    + " AND has_table_privilege('pg_monitor', 'narrowed', 'SELECT')"
                    + " AND has_column_privilege('pg_monitor', 'moods', 'm', 'SELECT')"
                    + " AND NOT has_table_privilege('pg_monitor', 'moods', 'SELECT')"))
        .isEqualTo("t");
    assertThat(replica.value("SELECT c || ' ' || m FROM own_notes")).isEqualTo("red glad");
    assertThat(replica.rows("TABLE own_sizes")).containsExactly("small");
    assertThat(replica.rows("TABLE own_moods")).isEqualTo(source.rows("SELECT m FROM moods"));
    assertThat(replica.rows("TABLE own_narrowed")).containsExactly("3");
  }
}
