package tidemark.it.source;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.source.Sources.createSource;
import static tidemark.it.source.Sources.restartAndAwait;
import static tidemark.it.source.Sources.withoutDataDirectory;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Wait;

/** Capture is killed after it has passed a commit on, and before the source has a note of that. */
class UnnotedCommitTest {
  private static final String TABLE = "CREATE TABLE words (word text PRIMARY KEY)";

  /** As a parameter, behind its length. */
  private static final String NOTE = "\fcommit_limit";

  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final Duration POLL = Duration.ofMillis(20);
  private static final String KEPT = "row-that-is-kept";
  private static final String LOST = "row-that-is-lost";

  /**
   * The proxy stands for a history that the source has lost, with the same LSNs and times. The
   * second decoding is made to see that history too.
   */
  @SideBySide
  @ParameterizedTest
  @CsvSource({
    "false,false,off",
    "false,true,off",
    "false,false,on",
    "false,true,on",
    "true,false,off",
    "true,true,on"
  })
  void theSourceIsFollowedOnlyIfItHasTheSameRows(
      boolean isLost, boolean queuesAreGone, String keepsCommitTimes) throws IOException {
    Map<String, String> settings = Map.of("track_commit_timestamp", keepsCommitTimes);
    try (Postgres server = Postgres.start(settings);
        RewritingProxy proxy = new RewritingProxy(server.port())) {
      Database source = createSource(server, TABLE);
      source.execute(
          """
          CREATE FUNCTION as_sent(lsn pg_lsn, data bytea) RETURNS bytea
          RETURN pg_lsn_send(lsn) || decode(replace(encode(data, 'escape'), '%s', '%s'), 'escape')"""
              .formatted(KEPT, isLost ? LOST : KEPT));
      proxy.replace("pg_lsn_send(lsn) || data", "public.as_sent(lsn,data)");
      Database replica = Servers.newDatabase();
      String uri = source.uri().replace(":" + server.port(), ":" + proxy.port());
      LocalCluster cluster = Replication.usual(LocalCluster.between(uri, replica)).start();
      try (Replication replication = new Replication(source, replica, cluster)) {
        replication.assertSameAfter("INSERT INTO words VALUES ('noted')");
        proxy.replaceInAnswers(KEPT, isLost ? LOST : KEPT);
        killAfterUnnotedCommit(replication, proxy);
        proxy.replaceInAnswers(KEPT, KEPT);

        String outcome = isLost ? "has lost WAL" : "gives their digest again";
        if (queuesAreGone) {
          withoutDataDirectory(replication, outcome);
        } else {
          restartAndAwait(replication, outcome);
        }
        if (isLost) {
          replication.assertStoppedBecause("has lost WAL that Tidemark had already read");
        } else {
          replication.assertSameAfter("INSERT INTO words VALUES ('later')");
        }
      }
    }
  }

  /** Two walsenders print that row's label differently, so only the note can vouch for it. */
  @SideBySide
  @Test
  void aCommitThatWasOpenAcrossARenamedLabelDoesNotPassForARestore()
      throws IOException, SQLException {
    CompletableFuture<Void> isKilled = new CompletableFuture<>();
    try (Postgres server = Postgres.start();
        RewritingProxy proxy = new RewritingProxy(server.port())) {
      Database source =
          createSource(
              server,
              "CREATE TYPE state AS ENUM ('open'); CREATE TABLE holds (id int PRIMARY KEY, state state)");
      source.execute(TABLE);
      try (Replication replication =
          Replication.between(
              new Database(proxy.port(), source.name()),
              Servers.newDatabase(),
              Replication::logical)) {
        replication.catchUp();
        try (OpenTransaction writer =
            OpenTransaction.on(source, "BEGIN; INSERT INTO holds VALUES (1, 'open')")) {
          source.execute(
              "ALTER TYPE state RENAME VALUE 'open' TO 'active'",
              "INSERT INTO holds VALUES (2, 'active')");
          // The next stream begins after the commits that capture records meanwhile.
          for (int row = 0; row < 3; row++) {
            source.execute("INSERT INTO words VALUES ('word " + row + "')");
            Wait.sleep(Duration.ofSeconds(2));
          }
          proxy.observe(
              (client, request) -> {
                if (request.contains(NOTE)) {
                  isKilled.join();
                  throw new UncheckedIOException(new IOException("the note is lost"));
                }
              });
          writer.execute("COMMIT");
        }
        Wait.sleep(Duration.ofSeconds(2));
        replication.run().kill();
        proxy.observe((client, request) -> {});
        isKilled.complete(null);
        replication.run().restart();
        replication.awaitOpen();
        replication.assertSame();
      } finally {
        isKilled.complete(null);
      }
    }
  }

  /** The physical decoder prints the old label, and a walsender the one that it has last met. */
  @SideBySide
  @Test
  void norDoesOneOfThePhysicalDecoderThatAWalsenderReadsAgain() throws IOException, SQLException {
    CompletableFuture<Void> isKilled = new CompletableFuture<>();
    CompletableFuture<Void> isNoting = new CompletableFuture<>();
    try (Postgres server = Servers.small(Postgres.Version.DEFAULT);
        RewritingProxy proxy = new RewritingProxy(server.port())) {
      Database source =
          createSource(
              server,
              "CREATE TYPE state AS ENUM ('open'); CREATE TABLE holds (id int PRIMARY KEY, state state)");
      try (Replication replication =
          PhysicalDecodingTest.start(new Database(proxy.port(), source.name()))) {
        PhysicalDecodingTest.awaitPhysical(replication);
        try (OpenTransaction writer =
            OpenTransaction.on(source, "BEGIN; INSERT INTO holds VALUES (1, 'open')")) {
          source.execute("ALTER TYPE state RENAME VALUE 'open' TO 'active'");
          replication.run().pause();
          source.execute("INSERT INTO holds VALUES (2, 'active')");
          writer.execute("COMMIT");
        }
        proxy.observe(
            (client, request) -> {
              if (request.contains(NOTE)) {
                isNoting.complete(null);
                isKilled.join();
                throw new UncheckedIOException(new IOException("the note is lost"));
              }
            });
        replication.run().resume();
        Replication.eventually(() -> assertThat(isNoting).isDone());
        Wait.sleep(Duration.ofSeconds(2)); // What has gone on reaches the queues.
        replication.run().kill();
        proxy.observe((client, request) -> {});
        isKilled.complete(null);
        proxy.replace(PhysicalDecodingTest.PHYSICAL_COMMAND, "REPLICATION REFUSED!");
        replication.run().restart();
        replication.awaitOpen();
        replication.assertSame();
      } finally {
        isKilled.complete(null);
      }
    }
  }

  /**
   * The note of an earlier commit can hold up the look for this one. Then it tries another, once
   * this one is noted: or that note would hold up the next in turn.
   */
  private static void killAfterUnnotedCommit(Replication replication, RewritingProxy proxy) {
    long deadline = System.nanoTime() + Replication.TIMEOUT.toNanos();
    for (int row = 1; ; row++) {
      assertThat(deadline - System.nanoTime()).as(replication.cluster()::logTails).isPositive();
      String before = replication.source().value("SELECT pg_current_wal_insert_lsn() - '0/0'");
      CompletableFuture<Boolean> isKilled = new CompletableFuture<>();
      proxy.observe(
          (client, request) -> {
            if (request.contains(NOTE) && isKilled.join()) {
              throw new UncheckedIOException(new IOException("the note is lost"));
            }
          });
      try {
        if (isPassedOnUnnoted(replication, row, before)) {
          replication.run().kill();
          isKilled.complete(true);
          return;
        }
      } finally {
        isKilled.complete(false);
        proxy.observe((client, request) -> {});
      }
      replication.awaitRows(
          replication.replica(), "SELECT count(*) FROM words", Integer.toString(row + 1));
      Replication.eventually(() -> assertThat(isNotedAbove(replication.source(), before)).isTrue());
    }
  }

  private static boolean isPassedOnUnnoted(Replication replication, int row, String before) {
    Database source = replication.source();
    source.execute(
        "BEGIN; INSERT INTO words VALUES ('%s %d'); SAVEPOINT s; DELETE FROM words; ROLLBACK TO s; COMMIT"
            .formatted(KEPT, row));
    for (long began = System.nanoTime(); System.nanoTime() - began < PATIENCE.toNanos(); ) {
      if (replication.replica().rows("TABLE words").size() > row) {
        return !isNotedAbove(source, before);
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
    return false;
  }

  private static boolean isNotedAbove(Database source, String lsn) {
    return source
        .rows(
            "SELECT FROM pg_sequences WHERE sequencename = 'commit_limit' AND last_value <= " + lsn)
        .isEmpty();
  }
}
