package tidemark.it.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Copies.awaitFollowing;
import static tidemark.it.fixture.Replication.TIMEOUT;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;
import static tidemark.it.recovery.InitialSyncBlocker.BLOCKER;
import static tidemark.it.recovery.InitialSyncBlocker.TABLES;
import static tidemark.it.recovery.InitialSyncBlocker.allow;
import static tidemark.it.recovery.InitialSyncBlocker.awaitStopped;
import static tidemark.it.recovery.InitialSyncBlocker.firstRow;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.it.fixture.SteadyWriter;
import tidemark.lab.StartsEarly;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;
import tidemark.lab.rig.Wait;

/**
 * An initial sync that is interrupted resumes where it was, although the source has changed
 * meanwhile.
 */
@StartsEarly
class ResumptionTest {
  private static final int ROWS = 40_000;

  /** Each leaves the number of rows as it is. */
  private static final List<String> WRITES =
      List.of(
          "UPDATE a_keyless SET v = v + 1 WHERE n = %d / 2",
          "UPDATE b_keyed SET v = v + 1 WHERE u = %d",
          "UPDATE b_keyed SET k = -k WHERE u = %d / 100 * 100",
          "WITH gone AS (DELETE FROM b_keyed WHERE u = %d RETURNING *) INSERT INTO b_keyed SELECT * FROM gone",
          "BEGIN; SAVEPOINT s; UPDATE b_keyed SET v = -1 WHERE u = %d; RELEASE s; COMMIT",
          "BEGIN; DELETE FROM b_keyed WHERE u = %d; ROLLBACK");

  @SideBySide
  @ParameterizedTest
  @CsvSource({"1, 1, V15", "2, 2, V18"})
  void tidemarkTheReplicaAndTheSourceCrashInTurn(int shards, int copies, Postgres.Version version) {
    try (Postgres server = Postgres.start(version, Map.of());
        Site site =
            Site.start(new Site.Layout(shards, copies, shards - 1, false), Site::smallServer)) {
      Database source = server.createDatabase("source");
      source.execute(TABLES);
      Database first = site.copies().get(0).database();
      first.execute(BLOCKER);
      allow(first, 0, 1);
      try (Replication replication = start(source, site)) {
        try (SteadyWriter traffic = traffic(source)) {
          awaitStopped(first);
          assertProgressIsShown(replication);
          if (shards == 1) { // A head is set up only once its shards are synced.
            String state = "SELECT state FROM tidemark.status";
            eventually(() -> assertThat(replication.replica().value(state)).isEqualTo("copying"));
          }
          String before = firstRow(first, "b_keyed");

          crashEachInTurn(replication, server, site, traffic);
          assertThat(firstRow(first, "b_keyed")).as("a row that was copied once").isEqualTo(before);
        }
        replication.assertSame();
        assertMostRowsWereKept(replication);
        assertThat(source.rows("SELECT 1 FROM pg_replication_slots WHERE slot_name !~ '_second_'"))
            .hasSize(1);

        // The other copies are built from these, in pieces too.
        if (copies > 1) {
          awaitFollowing(replication.cluster());
          IntStream.range(0, shards)
              .forEach(shard -> site.copiesOf(shard).get(0).postgres().stop());
          replication.assertSameAfter("UPDATE b_keyed SET v = 7 WHERE u % 10 = 0");
        }
      }
    }
  }

  private static void assertMostRowsWereKept(Replication replication) {
    Matcher last =
        Pattern.compile("copied (\\d+) rows .* kept (\\d+) ").matcher(replication.run().log());
    assertThat(last.find()).isTrue();
    assertThat(Integer.parseInt(last.group(1))).as("copied again").isBetween(1, ROWS / 2);
    assertThat(Integer.parseInt(last.group(2))).as("kept").isGreaterThan(ROWS);
    assertThat(replication.run().log())
        .doesNotContain("copying it starts over", "restored", "\tat ");
  }

  /**
   * Crashes Tidemark, a shard's first copy, the source, and Tidemark again while the indexes are
   * built.
   */
  private static void crashEachInTurn(
      Replication replication, Postgres server, Site site, SteadyWriter traffic) {
    Database source = replication.source();
    Database first = site.copies().get(0).database();
    traffic.awaitWrites(200);
    replication.run().kill();
    source.execute("VACUUM");
    allow(first, 0, 2);
    replication.run().restart();
    awaitNextAttempt(replication, 2, first);

    traffic.awaitWrites(200);
    site.copies().get(0).postgres().halt();
    site.copies().get(0).postgres().restart();
    awaitNextAttempt(replication, 3, first);

    traffic.awaitWrites(200);
    server.halt();
    server.restart();
    allow(first, -1, 100);
    InitialSyncBlocker.eventuallyOnTheCopy(
        () ->
            assertThat(first.rows("SELECT 1 FROM pg_indexes WHERE tablename ~ '^current_z_last'"))
                .hasSize(1));

    traffic.awaitWrites(200);
    replication.run().restart();
    allow(first, -100, 100);
    replication.catchUp();
    traffic.awaitWrites(200);
  }

  @SideBySide
  @Test
  void theFirstShardMayReturnEmptyInTheMiddleOfIt() {
    try (Site site = Site.start(new Site.Layout(2, 1, 1, false), Site::smallServer)) {
      Database source = Servers.newDatabase();
      source.execute(TABLES);
      Site.Server first = site.copies().get(0);
      first.database().execute(BLOCKER);
      allow(first.database(), 0, 1);
      try (Replication replication = start(source, site)) {
        awaitStopped(first.database());
        first.postgres().halt();
        first.postgres().wipe(first.database().name());
        first.postgres().restart();

        replication.assertSame();
        assertThat(
                source.rows(
                    "SELECT 1 FROM pg_replication_slots WHERE database = current_database() AND slot_name !~ '_second_'"))
            .hasSize(1);
      }
    }
  }

  @SideBySide
  @ParameterizedTest
  @ValueSource(
      strings = {
        "VACUUM FULL b_keyed",
        "ALTER TABLE b_keyed DROP v, ADD v int DEFAULT 5; CREATE TABLE later (k int PRIMARY KEY); DROP TABLE z_last",
        "ALTER TABLE b_keyed RENAME v TO w; ALTER TABLE b_keyed RENAME u TO v; ALTER TABLE b_keyed RENAME w TO u"
      })
  void aTableThatIsAlteredMeanwhileStartsAgainAndNoOther(String change) {
    Database source = Servers.newDatabase();
    source.execute(TABLES);
    Database replica = Servers.newDatabase();
    replica.execute(BLOCKER);
    allow(replica, 0, 1);
    try (Replication replication = Replication.between(source, replica)) {
      awaitStopped(replica);
      String before = firstRow(replica, "a_keyless");
      replication.run().kill();
      source.execute(change, "DELETE FROM a_keyless WHERE n > 5000", "VACUUM a_keyless");
      allow(replica, -100, 100);
      replication.run().restart();

      replication.assertSame();
      assertThat(firstRow(replica, "a_keyless")).isEqualTo(before);
      assertThat(replication.run().log()).containsOnlyOnce("copying it starts over");
    }
  }

  @SideBySide
  @Test
  void aTableThatIsTruncatedAllTheTimeHoldsUpNoOther() {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE calm (k int PRIMARY KEY); CREATE TABLE busy (k int PRIMARY KEY); INSERT INTO calm VALUES (1)");
    try (Replication replication = Replication.between(source, Servers.newDatabase())) {
      String churn = "TRUNCATE busy; INSERT INTO busy VALUES (1)";
      assertThat(
              Wait.until(
                  TIMEOUT,
                  () -> {
                    source.execute(churn);
                    return refusal(replication.replica(), "TABLE calm").isEmpty();
                  }))
          .as(replication.cluster()::logTails)
          .isTrue();
      assertThat(refusal(replication.replica(), "SELECT 1 / count(*) FROM busy")).isIn("", "40001");
      eventually(replication::assertSame);
    }
  }

  /** Only a commit shows that a sync does not hang, and it gives way to index builds if it does. */
  @SideBySide
  @Test
  void theRowsThatHaveChangedAreRemovedInSteps() {
    Database source = Servers.newDatabase();
    source.execute(TABLES);
    Database replica = Servers.newDatabase();
    replica.execute(BLOCKER);
    allow(replica, 0, 1);
    try (Replication replication = Replication.between(source, replica)) {
      awaitStopped(replica);
      replication.run().kill();
      source.execute("UPDATE b_keyed SET v = v + 1");
      allow(replica, -100, 100);
      replica.execute(
          """
          CREATE TABLE turnstile.removal (xid xid8 DEFAULT pg_current_xact_id());
          CREATE FUNCTION turnstile.note() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN INSERT INTO turnstile.removal DEFAULT VALUES; RETURN OLD; END';
          CREATE TRIGGER note BEFORE DELETE ON %s FOR EACH ROW EXECUTE FUNCTION turnstile.note()
          """
              .formatted(
                  replica.value(
                      "SELECT oid::regclass FROM pg_class WHERE relname ~ '^current_b_keyed_\\d+$'")));
      replication.run().restart();

      replication.assertSame();
      assertThat(replica.rows("SELECT DISTINCT xid FROM turnstile.removal")).hasSizeGreaterThan(1);
    }
  }

  private static void assertProgressIsShown(Replication replication) {
    eventually(
        () -> {
          JsonNode status = replication.cluster().status();
          assertThat(status.at("/copying/rows").asInt()).isBetween(1, 2 * ROWS - 1);
          assertThat(status.at("/copying/percent").asInt()).isBetween(1, 99);
          assertThat(status.at("/copying/rows_per_second").asInt()).isPositive();
          assertThat(status.at("/copying/seconds_left").asInt()).isPositive();
          assertThat(status.at("/waiting_for/reason").asText()).contains("rows/s", "left");
          assertThat(replication.run().log()).contains("rows/s");
        });
  }

  private static void awaitNextAttempt(Replication replication, int number, Database copy) {
    eventually(
        () ->
            assertThat(replication.run().log().split("copying 3 tables", -1))
                .hasSizeGreaterThan(number));
    awaitStopped(copy);
  }

  private static Replication start(Database source, Site site) {
    return Replication.between(
        source, site, cluster -> cluster.channels(4).set("apply.connections", "8"));
  }

  /** Writes all over both tables, except their first rows. */
  private static SteadyWriter traffic(Database source) {
    return new SteadyWriter(
        source,
        Duration.ofMillis(2),
        random ->
            WRITES.get(random.nextInt(WRITES.size())).formatted(100 + random.nextInt(ROWS - 100)));
  }
}
