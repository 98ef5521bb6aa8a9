package tidemark.it.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Commands;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;

/** {@code include} and {@code exclude} can change without a resync of the other tables. */
class SelectionChangeTest {
  /** The lock keeps the joining partition from being described, for as long as the test likes. */
  @Test
  void allTablesJoinAndLeaveAtOneLsn() throws SQLException {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE postings (k int PRIMARY KEY) PARTITION BY LIST (k); CREATE SCHEMA archive",
        "CREATE TABLE goes PARTITION OF postings FOR VALUES IN (1)",
        "CREATE TABLE archive.comes PARTITION OF postings FOR VALUES IN (2)",
        "CREATE INDEX ON archive.comes ((k + 1)); INSERT INTO postings VALUES (1), (2)");
    try (Replication replication =
        Replication.between(
            source,
            Servers.newDatabase(),
            cluster -> cluster.accept("partial:public.postings").set("exclude", "[\"*.comes\"]"))) {
      replication.catchUp();
      Database replica = replication.replica();
      try (OpenTransaction lock = OpenTransaction.on(source, "BEGIN; LOCK archive.comes")) {
        replication.cluster().set("exclude", "[\"*.goes\"]");
        eventually(() -> assertThat(refusal(replica, "TABLE goes")).isEqualTo("42P01"));
        replication.catchUp();

        assertThat(refusal(replica, "TABLE postings")).isEqualTo("40001");
        assertThat(refusal(replica, "TABLE archive.comes")).isEqualTo("40001");
        lock.execute("COMMIT");
      }
      eventually(() -> assertThat(refusal(replica, "TABLE postings")).isEmpty());
      assertThat(replica.rows("TABLE postings")).containsExactly("2");
    }
  }

  @SideBySide
  @Test
  void aBatchCommitsAfterItsTablesHaveLeft() throws SQLException {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE stays (k int PRIMARY KEY); CREATE TABLE goes (k int PRIMARY KEY, note text)",
        "CREATE SCHEMA staging; CREATE TABLE staging.lines (k int PRIMARY KEY)");
    try (Replication replication =
        Replication.between(
            source, Servers.newDatabase(), cluster -> cluster.set("decoding", "auto"))) {
      replication.catchUp();
      Database replica = replication.replica();
      try (OpenTransaction batch =
          OpenTransaction.on(
              source,
              """
              BEGIN; INSERT INTO stays VALUES (1); INSERT INTO staging.lines VALUES (1);
              INSERT INTO goes SELECT i, repeat('x', 200) FROM generate_series(1, 60000) i;
              UPDATE goes SET k = -k WHERE k < 20; INSERT INTO stays VALUES (2)
              """)) {
        eventually(
            () -> assertThat(replica.rows("SELECT FROM tidemark_data.stage LIMIT 1")).isNotEmpty());
        replication.cluster().set("exclude", "[\"*.goes\", \"archive.*\"]");
        eventually(() -> assertThat(refusal(replica, "TABLE goes")).isEqualTo("42P01"));
        source.execute("ALTER SCHEMA staging RENAME TO archive");
        batch.execute("COMMIT");
      }
      replication.awaitRows(replica, "SELECT k FROM stays ORDER BY k", "1", "2");

      replication.cluster().set("exclude", "[]");
      replication.awaitOpen();
      assertThat(Replication.contents(replica, source))
          .isEqualTo(Replication.contents(source, source));
    }
  }

  /** Both new tables are closed, and only the one that is still selected opens again. */
  @Test
  void aTableThatIsMadeWhileItIsExcludedShowsNoRow() throws SQLException {
    try (Replication replication = Replication.of("CREATE TABLE stays (k int PRIMARY KEY)")) {
      replication.catchUp();
      Database replica = replication.replica();
      try (OpenTransaction maker =
          OpenTransaction.on(
              replication.source(),
              "BEGIN; CREATE TABLE secret (k int PRIMARY KEY); CREATE TABLE wanted (k int PRIMARY KEY)")) {
        replication.cluster().set("exclude", "[\"*.secret\"]");
        eventually(
            () -> assertThat(replication.run().log()).contains("selection of tables is now"));
        replication.catchUp();
        maker.execute("INSERT INTO secret VALUES (1); INSERT INTO wanted VALUES (1); COMMIT");
        replication.catchUp();

        assertThat(refusal(replica, "TABLE secret")).isIn("40001", "42P01");
      }
      eventually(() -> assertThat(refusal(replica, "TABLE secret")).isEqualTo("42P01"));
      replication.awaitRows(replica, "TABLE wanted", "1");
      assertThat(replication.run().log()).contains("resyncing table public.wanted");
    }
  }

  @Test
  void tablesComeAndGoWhileTheOthersStayReadable() {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE stays (k int PRIMARY KEY); CREATE TABLE goes (k int); CREATE TABLE comes (k int) PARTITION BY LIST (k)",
        "CREATE TABLE part PARTITION OF comes DEFAULT; INSERT INTO comes VALUES (1); INSERT INTO stays VALUES (1)");
    try (Replication replication =
        Replication.between(
            source, Servers.newDatabase(), cluster -> cluster.set("exclude", "[\"*.comes\"]"))) {
      replication.catchUp();
      Database replica = replication.replica();
      assertThat(refusal(replica, "TABLE comes")).isEqualTo("42P01");

      replication.cluster().set("exclude", "[\"*.goes\"]");
      eventually(
          () -> {
            source.execute("UPDATE comes SET k = k + 1");
            replica.rows(
                "TABLE stays"); // A refusal would be no failed assertion, and end the test.
            assertThat(refusal(replica, "TABLE comes")).isEmpty();
            assertThat(refusal(replica, "TABLE goes")).isEqualTo("42P01");
          });
      replication.catchUp();
      assertThat(replica.rows("TABLE comes")).isEqualTo(source.rows("TABLE comes"));
      String identity = "SELECT relreplident FROM pg_class WHERE relname = 'goes'";
      eventually(() -> assertThat(source.rows(identity)).isEqualTo(List.of("d")));
      assertThat(source.rows("SELECT tablename FROM pg_publication_tables"))
          .containsExactlyInAnyOrder("stays", "part");

      replication.run().stop();
      replication.cluster().set("exclude", "[]");
      source.execute("INSERT INTO goes VALUES (1)");
      replication.run().restart();
      replication.awaitOpen();
      replication.assertSame();
      assertThat(replication.run().log())
          .doesNotContain("resyncing table public.stays", "rows of public.stays");
    }
  }

  @SideBySide
  @Test
  void laterCommandsGoByTheSelectionThatWasLastInForce() {
    try (Postgres server = Site.smallServer();
        Replication replication = withoutHolds(server, ClusterShape.RUN)) {
      replication.cluster().set("exclude", "[]");
      eventually(() -> assertThat(refusal(replication.replica(), "TABLE holds")).isEmpty());
      finish(replication.cluster().command("verify"), 0);

      replication.run().stop();
      finish(replication.cluster().command("resync", "--all", "--yes"), 0);
      assertThat(replication.replica().rows("TABLE holds")).containsExactly("1");
      finish(replication.cluster().command("promote", "--yes"), 0);
      assertThat(replication.replica().rows("TABLE holds")).containsExactly("1");
    }
  }

  /** As on a machine whose copy of a cluster's file was never changed. */
  @SideBySide
  @Test
  void aPromotionThatRunsTheNodesDropsNoTableThatItsFileExcludes() {
    try (Postgres server = Site.smallServer();
        Replication replication =
            withoutHolds(server, ClusterShape.parse("coordination+queue+capture+gate+apply"))) {
      replication.cluster().set("exclude", "[]");
      eventually(() -> assertThat(refusal(replication.replica(), "TABLE holds")).isEmpty());
      replication.cluster().nodes().forEach(ChildProcess::kill);

      replication.cluster().set("exclude", "[\"*.holds\", \"*.pins\"]");
      replication.source().execute("CREATE TABLE pins AS SELECT 1234 AS pin");
      for (String option : List.of("--dry-run", "--yes")) {
        assertThat(finish(replication.cluster().command("promote", option), 1))
            .contains("that the file does not select: public.pins\n");
      }
      assertThat(refusal(replication.replica(), "TABLE pins")).isEqualTo("42P01");

      replication.source().execute("DROP TABLE pins");
      finish(replication.cluster().command("promote", "--yes"), 0);

      assertThat(replication.replica().rows("TABLE holds")).containsExactly("1");
    }
  }

  private static Replication withoutHolds(Postgres server, ClusterShape shape) {
    Database source = server.createDatabase("source");
    source.execute(
        "CREATE TABLE stays (k int PRIMARY KEY); CREATE TABLE holds (k int PRIMARY KEY); INSERT INTO holds VALUES (1)");
    Replication replication =
        Replication.between(
            source,
            Servers.newDatabase(),
            cluster -> cluster.shape(shape).set("exclude", "[\"*.holds\"]"));
    replication.catchUp();
    return replication;
  }

  @SideBySide
  @Test
  void aPatternThatMissesItsTableLetsNothingOffTheSource() {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE card_numbers (k int PRIMARY KEY); CREATE TABLE t (k int PRIMARY KEY)");
    try (Replication replication =
        Replication.between(
            source, Servers.newDatabase(), cluster -> cluster.set("exclude", "[\"card_*\"]"))) {
      String mistake = "\"card_*\" in \"exclude\" matches no table";
      assertThat(Commands.finish(replication.run(), 2)).contains(mistake, "public.card_numbers");

      replication.cluster().set("exclude", "[\"public.card_*\"]");
      replication.run().restart();
      replication.catchUp();
      replication.cluster().set("exclude", "[\"card_*\"]");
      eventually(
          () ->
              assertThat(replication.run().log())
                  .contains("stays as it is, since the pattern " + mistake));
      replication.catchUp();
      assertThat(refusal(replication.replica(), "TABLE card_numbers")).isEqualTo("42P01");
    }
  }
}
