package tidemark.it.reading;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Copies.currentTable;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;

/** What users make on the replica is kept, and changes nothing that a table's readers get. */
class UsersObjectsTest {
  private static final String REPORTS =
      "CREATE TABLE reports (id int PRIMARY KEY); INSERT INTO reports VALUES (1)";

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "OLD_TO_NEW_SHARDS"})
  void aTableGivesWayToOneOfTheSource(Pairing pairing) {
    Database source = Servers.newDatabase(pairing.from);
    source.execute("CREATE TABLE earlier (id int PRIMARY KEY); INSERT INTO earlier VALUES (1)");
    try (Pairing.Running running = pairing.start(source)) {
      Replication replication = running.replication();
      replication.catchUp();
      Database replica = replication.replica();
      replica.execute("CREATE TABLE reports AS SELECT 2 AS id; CREATE VIEW later AS SELECT 3");
      String own = replica.value("SELECT 'reports'::regclass::oid");

      source.execute(REPORTS, "ALTER TABLE earlier RENAME TO later");
      replication.catchUp();

      assertThat(replica.rows("TABLE reports UNION ALL TABLE later")).containsExactly("1", "1");
      assertThat(replica.rows("TABLE displaced_" + own + "_reports")).containsExactly("2");
    }
  }

  @SideBySide
  @Test
  void itDoesSoThoughItsNewNameIsTakenToo() {
    try (Replication replication = Replication.of("CREATE TABLE witness (id int)")) {
      replication.catchUp();
      Database replica = replication.replica();
      replica.execute("CREATE TABLE reports AS SELECT 2 AS id");
      String own = replica.value("SELECT 'reports'::regclass::oid");
      replica.execute("CREATE TABLE displaced_" + own + "_reports ()");

      replication.source().execute(REPORTS);
      replication.catchUp();

      assertThat(replica.rows("TABLE reports")).containsExactly("1");
      assertThat(replica.rows("TABLE " + replica.value("SELECT " + own + "::regclass")))
          .containsExactly("2");
    }
  }

  @SideBySide
  @Test
  void oneThatTidemarkMayNotRenameHoldsTheReplicaBeforeThatCommit() {
    try (Replication replication = Replication.withoutSuperuser("CREATE TABLE witness (id int)")) {
      replication.catchUp();
      Database replica = replication.replica();
      replica.execute("CREATE TABLE reports AS SELECT 2 AS id");

      replication.source().execute(REPORTS + "; INSERT INTO witness VALUES (1)");
      eventually(() -> assertThat(replication.run().log()).contains("is taken on the replica"));
      assertThat(replication.run().log()).doesNotContain("closed public.reports");
      eventually(
          () ->
              assertThat(replication.cluster().status().toString())
                  .contains("is taken on the replica"));
      assertThat(replica.rows("TABLE witness")).isEmpty();

      replica.execute("DROP TABLE reports");
      replication.assertSame();
    }
  }

  @SideBySide
  @Test
  void soDoesOneInASchemaThatTidemarkMayNotUse() {
    try (Replication replication = Replication.withoutSuperuser("CREATE TABLE witness (id int)")) {
      replication.catchUp();
      Database replica = replication.replica();
      String table = "CREATE SCHEMA risk; CREATE TABLE risk.reports AS SELECT %d AS id";
      replica.execute(table.formatted(2));

      replication.source().execute(table.formatted(1) + "; INSERT INTO witness VALUES (1)");
      eventually(
          () ->
              assertThat(replication.run().log())
                  .containsAnyOf("is taken on the replica", "closed risk.reports"));
      assertThat(replication.run().log()).doesNotContain("closed risk.reports");
      assertThat(replica.rows("TABLE witness")).isEmpty();

      replica.execute("DROP SCHEMA risk CASCADE");
      replication.awaitOpen(); // The rows of a CREATE TABLE AS come by a resync.
      replication.assertSame();
      assertThat(replication.run().log()).doesNotContain("closed risk.reports");
    }
  }

  @SideBySide
  @Test
  void anIndexOnTheStorageOutlivesAResync() {
    try (Replication replication = Replication.of(REPORTS, "ALTER TABLE reports ADD v int")) {
      replication.catchUp();
      Database replica = replication.replica();
      String storage = currentTable(replica, "reports");
      replica.execute("CREATE INDEX mine ON %s (v) WHERE v > 0".formatted(storage));
      for (String which : new String[] {"public.reports", "--all"}) {
        String old = replica.value("SELECT '%s'::regclass::oid".formatted(storage));
        finish(replication.cluster().command("resync", which, "--yes"), 0);
        eventually(
            () -> {
              assertThat(replica.value("SELECT to_regclass('%s')::oid".formatted(storage)))
                  .isNotEqualTo(old);
              assertThat(refusal(replica, "TABLE reports")).isEmpty();
            });
        assertThat(
                replica.rows(
                    "SELECT pg_get_indexdef(indexrelid) FROM pg_index WHERE indrelid = '%s'::regclass"
                        .formatted(storage)))
            .anyMatch(index -> index.matches("CREATE INDEX mine .*\\(v\\) WHERE \\(v > 0\\)"));
      }
    }
  }
}
