package tidemark.lab.product.revision;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.lab.product.fixture.Commands.finish;
import static tidemark.lab.product.fixture.Copies.awaitFollowing;
import static tidemark.lab.product.fixture.Copies.currentTable;
import static tidemark.lab.product.fixture.Replication.eventually;
import static tidemark.lab.product.fixture.Replication.refusal;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.lab.product.fixture.Pairing;
import tidemark.lab.product.fixture.Replication;
import tidemark.lab.product.fixture.Servers;
import tidemark.lab.product.fixture.SideBySide;
import tidemark.lab.rig.Child;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;
import tidemark.lab.rig.Wait;

/**
 * Revisions of every weight come in among transfers, while nodes are killed. Each transaction keeps
 * the books balanced across its revision, so a reader that saw one apart from the other would know.
 */
class RevisionsUnderLoadTest {
  private static final int ACCOUNTS = 20_000;

  /**
   * Beyond this, transfers change no key: handovers are slow, and passing must not depend on their
   * speed.
   */
  private static final int MOST_UNSEEN = 300;

  private static final String SCHEMA =
      """
      CREATE TABLE accounts (id int PRIMARY KEY, balance int8 NOT NULL DEFAULT 0, paper text);
      ALTER TABLE accounts ALTER paper SET STORAGE EXTERNAL;
      CREATE TABLE entries (amount int, pad text);
      CREATE TABLE total (id int PRIMARY KEY, credited int8 NOT NULL, entered int8 NOT NULL, transfers int8 NOT NULL);
      INSERT INTO accounts SELECT id, 0, CASE WHEN id <= 20 THEN repeat(id::text, 3000) END FROM generate_series(1, 20000) id;
      INSERT INTO total VALUES (1, 0, 0, 0)
      """;

  /** The last statement changes a key, which hands a large value from one channel to another. */
  private static final String TRANSFER =
      """
      BEGIN;
      UPDATE total SET credited = credited + 7, entered = entered + 7, transfers = transfers + 1;
      UPDATE accounts SET balance = balance + 7 WHERE id = %d;
      INSERT INTO entries (amount) VALUES (7);
      UPDATE accounts SET id = -id WHERE id IN (%2$d, -%2$d);
      COMMIT
      """;

  private static final List<String> REVISIONS =
      List.of(
          "UPDATE total SET entered = 1; TRUNCATE entries; INSERT INTO entries (amount) VALUES (1)",
          "UPDATE total SET entered = entered + 9000; INSERT INTO entries (amount, pad) SELECT 1, repeat('x', 1000) FROM generate_series(1, 9000)",
          "UPDATE total SET entered = 2; TRUNCATE entries; INSERT INTO entries (amount) VALUES (1), (1)",
          // The old balances live on only in a column that the replica has to fill by itself.
          "UPDATE total SET credited = 3 * 20000; ALTER TABLE accounts RENAME balance TO old; ALTER TABLE accounts ADD balance int NOT NULL DEFAULT 3; ALTER TABLE accounts DROP old",
          "UPDATE total SET credited = credited; ALTER TABLE accounts ALTER balance TYPE int8",
          "UPDATE total SET credited = credited + 20000; ALTER TABLE accounts ALTER balance TYPE int8 USING balance + 1",
          "UPDATE total SET entered = 5; CREATE TABLE next (amount int, pad text); INSERT INTO next VALUES (5); DROP TABLE entries; ALTER TABLE next RENAME TO entries",
          "UPDATE total SET entered = entered * 2; ALTER TABLE entries ALTER amount TYPE int USING amount * 2");

  private static final String RETRYABLE = "40001|57P01";

  /** A digest of each table's current rows on a copy. */
  private static final String HELD =
      """
      SELECT md5(query_to_xml(format('SELECT to_jsonb(t) - ''{_tm_from, _tm_to}''::text[] FROM %s t ORDER BY 1', oid::regclass), true, false, '')::text)
      FROM pg_class WHERE relnamespace = 'tidemark_data'::regnamespace AND relname ~ '^current_' AND relkind = 'r' ORDER BY relname
      """;

  private static final List<String> AUDITS =
      List.of(
          "SELECT transfers, (credited, 20000, 20) = (SELECT sum(balance)::int8, count(*), count(paper) FROM accounts) FROM total",
          "SELECT transfers, entered = (SELECT coalesce(sum(amount), 0) FROM entries) FROM total",
          "SELECT transfers, true FROM total");

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "NEW_TO_OLD_SHARDS"})
  void noReaderSeesARevisionApartFromItsTransaction(Pairing pairing) {
    Random random = new Random(Long.getLong("revisions.seed", 1));
    try (Postgres server = Servers.small(pairing.from)) {
      Database source = server.createDatabase("source");
      source.execute(SCHEMA);
      try (Pairing.Running running = pairing.start(source)) {
        Replication replication = running.replication();
        replication.catchUp();
        try (Books books = new Books(replication)) {
          for (int round = 0; round < Integer.getInteger("revisions.rounds", 2); round++) {
            for (String revision : REVISIONS) {
              source.execute("BEGIN; " + revision + "; COMMIT");
              if (round > 0 && random.nextBoolean()) {
                Wait.sleep(Duration.ofMillis(random.nextInt(400)));
                replication.run().kill();
                replication.run().restart();
              }
              if (round == 0 || random.nextBoolean()) {
                AUDITS.forEach(books::awaitProgress);
              }
            }
          }
          AUDITS.forEach(books::awaitProgress);
        }
        replication.awaitOpen();
        replication.assertSame();
      }
    }
  }

  /** What {@link #MOST_UNSEEN} leaves out: every transfer of a long backlog hands a row over. */
  @SideBySide
  @ParameterizedTest
  @CsvSource({
    "OLD_TO_NEW, true",
    "NEW_TO_OLD_SHARDS, true",
    "OLD_TO_NEW, false",
    "NEW_TO_OLD_SHARDS, false"
  })
  void aBacklogOfHandoversSurvivesKills(Pairing pairing, boolean revised) {
    try (Postgres server = Servers.small(pairing.from)) {
      Database source = server.createDatabase("source");
      source.execute(SCHEMA);
      try (Pairing.Running running = pairing.start(source)) {
        Replication replication = running.replication();
        replication.catchUp();
        try (Books books = new Books(replication)) {
          replication.run().kill();
          for (String revision : REVISIONS) {
            books.handOverRegardless(MOST_UNSEEN * 2 / 3);
            // One of them has the accounts copied again, which would hide a handover that went
            // wrong.
            if (revised) {
              source.execute("BEGIN; " + revision + "; COMMIT");
            }
          }
          for (long kill = 1; kill <= 5; kill++) {
            replication.run().restart();
            books.awaitSeen(kill * MOST_UNSEEN);
            replication.run().kill();
          }
          replication.run().restart();
          AUDITS.forEach(books::awaitProgress);
        }
        replication.awaitOpen();
        replication.assertSame();
      }
    }
  }

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"NEW_TO_OLD", "OLD_TO_NEW_SHARDS"})
  void resyncMendsATableWhileTheOthersGoOn(Pairing pairing) throws SQLException {
    try (Postgres server = Servers.small(pairing.from)) {
      Database source = server.createDatabase("source");
      source.execute(SCHEMA);
      try (Pairing.Running running = pairing.start(source);
          Connection open = source.connect()) {
        Replication replication = running.replication();
        replication.catchUp();
        Database copy = running.copies().get(0);
        copy.execute(
            "UPDATE %s SET paper = paper || 'damaged'".formatted(currentTable(copy, "accounts")));
        finish(replication.cluster().command("resync", "nothing"), 2);

        try (Books books = new Books(replication);
            Statement statement = open.createStatement()) {
          // An open transaction keeps the snapshot from being taken, and so the table closed.
          statement.execute("BEGIN; SELECT pg_current_xact_id()");
          Child resync = replication.cluster().command("resync", "public.accounts");
          eventually(
              () ->
                  assertThat(refusal(replication.replica(), "SELECT FROM accounts WHERE id = 0"))
                      .isEqualTo("40001"));
          books.awaitProgress(AUDITS.get(1));
          eventually(
              () ->
                  assertThat(replication.cluster().status().path("warnings").toString())
                      .contains("open transactions"));
          assertThat(resync.isAlive()).isTrue();
          statement.execute("COMMIT");
          finish(resync, 0);
          AUDITS.forEach(books::awaitProgress);
        }
        replication.assertSame();
      }
    }
  }

  @SideBySide
  @Test
  void aResyncThatIsHeldUpDoesNotHoldUpTheSource() throws SQLException {
    try (Postgres server = Site.smallServer()) {
      Database source = server.createDatabase("source");
      source.execute(
          "CREATE TABLE t AS SELECT k, repeat('x', 500) AS v FROM generate_series(1, 50000) k");
      try (Replication replication =
              Replication.between(
                  source, Servers.newDatabase(), cluster -> cluster.set("queue.cap", "\"1MB\""));
          Connection open = source.connect();
          Statement snapshotWaits = open.createStatement();
          Connection locking = replication.replica().connect();
          Statement replicaWaits = locking.createStatement()) {
        replication.catchUp();
        snapshotWaits.execute("BEGIN; SELECT pg_current_xact_id()");
        finish(replication.cluster().command("resync", "t", "--no-wait"), 0);
        eventually(
            () ->
                assertThat(replication.cluster().status().path("warnings").toString())
                    .contains("open transactions"));
        replication.catchUp();
        replicaWaits.execute(
            "BEGIN; LOCK %s IN SHARE MODE".formatted(currentTable(replication.replica(), "t")));
        snapshotWaits.execute("COMMIT");
        eventually(() -> assertThat(replication.run().log()).contains("capture is throttled"));
        assertThat(source.rows("SELECT mode FROM pg_locks WHERE relation = 't'::regclass"))
            .contains("AccessShareLock");

        source.execute("SET lock_timeout = '25s'; ALTER TABLE t ADD c int DEFAULT 1");

        replicaWaits.execute("COMMIT");
        replication.awaitOpen();
        replication.assertSame();
      }
    }
  }

  /** Each revision meets a crash of some server, which stays away if it has a spare. In step. */
  @SideBySide
  @ParameterizedTest
  @CsvSource({"1, 1, 0, 100ms", "2, 2, 2, 16MB"})
  void revisionsSurviveTheLossOfAReplicaServer(int shards, int copies, int heads, String skew) {
    Random random = new Random(Long.getLong("revisions.seed", 1));
    try (Postgres server = Site.smallServer();
        Site site = Site.start(new Site.Layout(shards, copies, heads, false), Site::smallServer)) {
      Database source = server.createDatabase("source");
      source.execute(SCHEMA);
      List<Database> fronts =
          (heads == 0 ? site.copies() : site.heads()).stream().map(Site.Server::database).toList();
      try (Replication replication =
          Replication.between(
              source, site, cluster -> cluster.set("apply.skew", '"' + skew + '"'))) {
        replication.catchUp();
        try (Books books = new Books(replication, fronts, RETRYABLE + "|08...|57P0[23]")) {
          for (String revision : REVISIONS) {
            awaitFollowing(replication.cluster());
            Postgres victim = site.servers().get(random.nextInt(site.servers().size())).postgres();
            source.execute("BEGIN; " + revision + "; COMMIT");
            Wait.sleep(Duration.ofMillis(random.nextInt(200)));
            victim.kill();
            if (copies > 1) {
              AUDITS.forEach(books::awaitProgress);
            }
            victim.restart();
            AUDITS.forEach(books::awaitProgress);
          }
        }
        awaitFollowing(replication.cluster());
        replication.catchUp();
        // Whichever copies were read last, the others must hold the same.
        for (int shard = 0; copies > 1 && shard < shards; shard++) {
          List<Site.Server> both = site.copiesOf(shard);
          eventually(
              () ->
                  assertThat(both.get(0).database().rows(HELD))
                      .hasSize(3)
                      .isEqualTo(both.get(1).database().rows(HELD)));
        }
      }
    }
  }

  /** Makes transfers on the source, and runs each audit on the replica, until it is closed. */
  private static final class Books implements AutoCloseable {
    private final AtomicBoolean closed = new AtomicBoolean();
    private final AtomicLong committed = new AtomicLong();
    private volatile boolean regardless;
    private final Map<String, Long> audited = new ConcurrentHashMap<>();
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<CompletableFuture<Void>> work = new ArrayList<>();
    private final Replication replication;

    private final List<Database> fronts;
    private final String retryable;

    Books(Replication replication) {
      this(replication, List.of(replication.replica()), RETRYABLE);
    }

    /** After a failure, a reader turns to the next of {@code fronts}. */
    Books(Replication replication, List<Database> fronts, String retryable) {
      this.replication = replication;
      this.fronts = fronts;
      this.retryable = retryable;
      work.add(CompletableFuture.runAsync(this::write, threads));
      AUDITS.forEach(audit -> work.add(CompletableFuture.runAsync(() -> audit(audit), threads)));
    }

    /**
     * Makes at least so many more transfers that change a key, however far behind the replica is.
     */
    void handOverRegardless(int transfers) {
      regardless = true;
      long goal = committed.get() + transfers + 1;
      eventually(() -> assertThat(committed.get()).isGreaterThan(goal));
      regardless = false;
    }

    void awaitProgress(String audit) {
      awaitSeen(audit, committed.get());
    }

    void awaitSeen(long transfers) {
      awaitSeen(AUDITS.get(2), transfers);
    }

    private void awaitSeen(String audit, long before) {
      eventually(
          () -> {
            work.forEach(task -> task.getNow(null));
            assertThat(audited.getOrDefault(audit, 0L))
                .as(replication.cluster()::logTails)
                .isGreaterThan(before + 1);
          });
    }

    private void write() {
      Random random = new Random(1);
      try (Connection connection = replication.source().connect();
          Statement statement = connection.createStatement()) {
        while (!closed.get()) {
          boolean keepsUp =
              regardless || committed.get() - audited.getOrDefault(AUDITS.get(2), 0L) < MOST_UNSEEN;
          statement.execute(
              TRANSFER.formatted(
                  21 + random.nextInt(ACCOUNTS - 20), keepsUp ? 1 + random.nextInt(20) : 0));
          committed.incrementAndGet();
          Wait.sleep(Duration.ofMillis(5));
        }
      } catch (SQLException e) {
        throw new AssertionError("a write failed", e);
      }
    }

    private void audit(String audit) {
      for (int attempt = 0; !closed.get(); attempt++) {
        try (Connection connection = fronts.get(attempt % fronts.size()).connect();
            PreparedStatement statement = connection.prepareStatement(audit)) {
          while (!closed.get()) {
            try (ResultSet books = statement.executeQuery()) {
              assertThat(books.next() && books.getBoolean(2)).as(audit).isTrue();
              assertThat(books.getLong(1))
                  .as("the transfers seen")
                  .isGreaterThanOrEqualTo(audited.getOrDefault(audit, 0L));
              audited.put(audit, books.getLong(1));
            }
            Wait.sleep(Duration.ofMillis(20));
          }
        } catch (SQLException e) {
          assertThat(e.getSQLState()).as("a read failed: %s", e).matches(retryable);
          Wait.sleep(Duration.ofMillis(20));
        }
      }
    }

    @Override
    public void close() {
      closed.set(true);
      threads.shutdown();
      CompletableFuture.allOf(work.toArray(CompletableFuture[]::new))
          .exceptionally(
              failure -> {
                throw new AssertionError("a writer or a reader failed", failure);
              })
          .join();
    }
  }
}
