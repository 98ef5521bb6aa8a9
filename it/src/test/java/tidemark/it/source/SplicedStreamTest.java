package tidemark.it.source;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.source.Sources.createSource;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import tidemark.core.source.PgOutput;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Wait;

/**
 * A proxy delivers a commit of a lost history in place of an equally long one, as TCP does after a
 * revert with memory.
 */
class SplicedStreamTest {
  /** Its last bytes spell "kept!", so the proxy changes it along with the row. */
  private static final Instant COMMITTED =
      Instant.EPOCH.plus(PgOutput.EPOCH_MICROS + 0x0002_00_6b65707421L, ChronoUnit.MICROS);

  @SideBySide
  @Test
  void rowsThatTheSourceDecodesOtherwiseAreReadAgain() throws IOException, SQLException {
    Map<String, String> settings =
        Map.of("max_replication_slots", "4", "track_commit_timestamp", "on");
    try (Postgres server = Postgres.start(Postgres.Version.DEFAULT, settings);
        RewritingProxy proxy = new RewritingProxy(server.port())) {
      Database source =
          createSource(server, "CREATE TABLE words (k serial PRIMARY KEY, word text)");
      try (Replication replication =
          Replication.between(
              new Database(proxy.port(), Sources.NAME),
              Servers.newDatabase(),
              Replication::logical)) {
        String large =
            "INSERT INTO words (word) SELECT repeat('x', 1000) FROM generate_series(1, 5000);";
        replication.assertSame();
        replication.assertSameAfter(
            "BEGIN; %1$s SAVEPOINT s; %1$s ROLLBACK TO s; TRUNCATE words; %1$s COMMIT"
                .formatted(large));
        assertThat(replication.run().log()).doesNotContain("has changed on the source");

        endSpliceWithStream(proxy);
        for (String following : new String[] {"", large}) {
          proxy.replaceInAnswers("kept!", "lost!");
          source.execute("INSERT INTO words (word) VALUES ('kept!'); " + following);
          replication.assertSame();
        }
        assertThat(replication.run().log()).contains("has changed on the source");

        try (OpenTransaction unused = keepMuchWal(source)) {
          replication.assertSame();
          spliceInASilence(proxy, source);
          replication.assertSame();
        }

        // Without a slot to spare it says so, and replaces the walsender.
        source.execute(
            "SELECT pg_create_physical_replication_slot('taken_' || i) FROM generate_series(1, 2) i",
            "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE temporary");
        eventually(
            () -> {
              source.execute("INSERT INTO words DEFAULT VALUES");
              replication.assertSame();
              assertThat(replication.run().log()).contains("fewer than two free");
            });
        int logged = replication.run().log().length();
        spliceInASilence(proxy, source);
        replication.assertSame();
        assertThat(replication.run().log().substring(logged))
            .doesNotContain("following the source's WAL");
      }
    }
  }

  /** Behind an open transaction and much WAL, only a silence calls for a second decoding. */
  private static OpenTransaction keepMuchWal(Database source) throws SQLException {
    OpenTransaction open = OpenTransaction.on(source, "BEGIN; INSERT INTO words DEFAULT VALUES");
    for (int segment = 0; segment < 6; segment++) {
      source.execute("INSERT INTO words DEFAULT VALUES", "SELECT pg_switch_wal()");
    }
    eventually(
        () -> {
          source.execute("INSERT INTO words DEFAULT VALUES");
          assertThat(source.rows("SELECT FROM pg_replication_slots WHERE temporary")).isEmpty();
        });
    return open;
  }

  /** No request gets through for a second, as while the machine is being reverted. */
  private static void spliceInASilence(RewritingProxy proxy, Database source) {
    CountDownLatch resumed = new CountDownLatch(1);
    proxy.observe((client, request) -> Uninterruptibles.awaitUninterruptibly(resumed));
    Wait.sleep(Duration.ofSeconds(1));
    proxy.replaceInAnswers("kept!", "lost!");
    source.execute("INSERT INTO words (word) VALUES ('kept!')");
    endSpliceWithStream(proxy);
    resumed.countDown();
  }

  private static void endSpliceWithStream(RewritingProxy proxy) {
    proxy.observe(
        (client, request) -> {
          if (request.contains("START_REPLICATION")) {
            proxy.replaceInAnswers("kept!", "kept!");
          }
        });
  }

  @SideBySide
  @Test
  void aWalsendersCommitThatTheSourceDatesOtherwiseIsReadAgain() throws IOException, SQLException {
    try (Postgres server =
            Postgres.start(Postgres.Version.DEFAULT, Map.of("track_commit_timestamp", "on"));
        RewritingProxy proxy = new RewritingProxy(server.port())) {
      Database source =
          createSource(server, "CREATE TABLE words (k serial PRIMARY KEY, word text)");
      source.execute("SELECT pg_replication_origin_create('clock')");
      try (Replication replication =
              Replication.between(
                  new Database(proxy.port(), Sources.NAME),
                  Servers.newDatabase(),
                  Replication::logical);
          OpenTransaction timed =
              OpenTransaction.on(source, "SELECT pg_replication_origin_session_setup('clock')")) {
        replication.assertSame();
        timed.execute("INSERT INTO words (word) VALUES ('undated'); COMMIT");
        replication.assertSameAfter(
            "DO $$ BEGIN FOR i IN 1..200 LOOP INSERT INTO words DEFAULT VALUES; COMMIT; END LOOP;"
                + " END $$");
        assertThat(replication.run().log()).doesNotContain("has changed on the source");

        try (OpenTransaction unused = keepMuchWal(source)) {
          endSpliceWithStream(proxy);
          // Only in a Begin does a zero follow the time. That splice ends before the Commit.
          for (String following : new String[] {"", "\0"}) {
            int logged = replication.run().log().length();
            proxy.replaceInAnswers("kept!" + following, "lost!" + following);
            timed.execute(
                "SELECT pg_replication_origin_xact_setup('0/1', '%s'); INSERT INTO words (word) VALUES ('kept!'); COMMIT"
                    .formatted(COMMITTED));
            replication.assertSame();
            assertThat(replication.run().log().substring(logged))
                .contains("following the source's WAL");
          }
        }
        assertThat(replication.replica().rows("SELECT word FROM words WHERE word ~ '!'"))
            .containsExactly("kept!", "kept!");
      }
    }
  }
}
