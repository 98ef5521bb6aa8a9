package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Copies.awaitFollowing;
import static tidemark.it.fixture.Copies.awaitWrittenEarly;
import static tidemark.it.fixture.Copies.currentTable;
import static tidemark.it.fixture.Replication.contents;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.promotion.Promotions.awaitDefinitions;
import static tidemark.it.promotion.Promotions.promote;

import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;

/** Those who read a copy's storage go by the tags of the rows that were written early. */
class OpenBatchTest {
  private static final String SCHEMA =
      """
      CREATE TABLE big (k int PRIMARY KEY, v int, note text);
      INSERT INTO big SELECT k, k, repeat('n', 200) FROM generate_series(1, 40000) k;
      CREATE TABLE last (k int PRIMARY KEY)
      """;

  private static LocalCluster.Builder planned(LocalCluster.Builder cluster) {
    return cluster.channels(4).plan(Map.of("public.big", "0-1", "public.last", "2"));
  }

  private static OpenTransaction batch(Pairing.Running running, int nth) throws SQLException {
    OpenTransaction open =
        OpenTransaction.on(
            running.replication().source(),
            ("BEGIN; INSERT INTO big VALUES (-%1$d); DELETE FROM big WHERE k = %1$d;"
                    + " UPDATE big SET v = v + 1")
                .formatted(nth));
    running.copies().forEach(copy -> awaitWrittenEarly(copy, "big"));
    return open;
  }

  /** The snapshot of {@code verify} waits for open transactions, and comes right after this one. */
  private static void verifyAtItsEnd(Replication replication, OpenTransaction batch, String ending)
      throws SQLException {
    ChildProcess verify = replication.cluster().command("verify");
    String waiting = "SELECT FROM pg_stat_activity WHERE wait_event = 'transactionid'";
    eventually(() -> assertThat(replication.source().rows(waiting)).isNotEmpty());
    batch.execute(ending);
    finish(verify, 0);
  }

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"NEW_TO_OLD", "OLD_TO_NEW_SHARDS"})
  void aPromotionKeepsOnlyTheBatchesThatArePublished(Pairing pairing) throws SQLException {
    try (Postgres server = Servers.small(pairing.from)) {
      Database source = server.createDatabase("source");
      source.execute(SCHEMA);
      try (Pairing.Running running = pairing.start(source, OpenBatchTest::planned)) {
        Replication replication = running.replication();
        Database first = running.copies().get(0);
        replication.catchUp();
        awaitDefinitions(replication, first);
        try (OpenTransaction published = batch(running, 1)) {
          verifyAtItsEnd(replication, published, "COMMIT");
        }
        try (OpenTransaction aborted = batch(running, 2)) {
          verifyAtItsEnd(replication, aborted, "ROLLBACK");
        }
        replication.assertSame();
        Map<String, String> expected = contents(source, source);

        String lock = "BEGIN; LOCK " + currentTable(first, "last") + " IN SHARE MODE";
        try (OpenTransaction unused = OpenTransaction.on(first, lock);
            OpenTransaction unpublished = batch(running, 2)) {
          unpublished.execute("INSERT INTO last VALUES (1); COMMIT");
          source.execute("UPDATE big SET v = 0 WHERE k IN (-2, 7)");
          String open = "SELECT FROM tidemark_data.tag_range WHERE state = 'OPEN'";
          running.copies().forEach(copy -> eventually(() -> assertThat(copy.rows(open)).isEmpty()));
          try (OpenTransaction unusedBatch = batch(running, 3)) {
            replication.run().kill();
            promote(
                replication.cluster(), "--source-lost", "--replica=" + replication.replica().uri());
          }
        }
        assertThat(contents(running.promoted(), source)).isEqualTo(expected);
      }
    }
  }

  @SideBySide
  @Test
  void aCopyThatIsBuiltFromItsPeerGoesOnWithTheBatch() throws SQLException {
    Pairing pairing = Pairing.OLD_TO_NEW_SHARDS;
    try (Postgres server = Servers.small(pairing.from)) {
      Database source = server.createDatabase("source");
      source.execute(SCHEMA);
      try (Pairing.Running running = pairing.start(source, 2, OpenBatchTest::planned)) {
        Replication replication = running.replication();
        replication.catchUp();
        awaitFollowing(replication.cluster());
        try (OpenTransaction committed = batch(running, 1)) {
          committed.execute("COMMIT");
        }
        replication.assertSame();
        try (OpenTransaction aborted = batch(running, 2)) {
          Site.Server lost = running.site().orElseThrow().copies().get(0);
          lost.postgres().halt();
          lost.wipe();
          lost.postgres().restart();
          eventually(() -> assertThat(replication.run().log()).contains("is built"));
          awaitFollowing(replication.cluster());
          aborted.execute("ROLLBACK");
        }
        try (OpenTransaction next = batch(running, 3)) {
          verifyAtItsEnd(replication, next, "COMMIT");
        }
        replication.assertSame();
      }
    }
  }
}
