package tidemark.lab.checker;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import tidemark.core.log.Lsn;
import tidemark.lab.checker.TimedQuery.Kind;

/**
 * Many readers of one server, as a bank has them: tellers who look rows up, analysts who add up and
 * join, and reports that keep one snapshot for minutes. Every answer is checked, and no fault is
 * expected, so any error is a violation.
 */
public final class ReaderPool implements AutoCloseable {
  private static final Duration LOOK_UP_GAP = Duration.ofMillis(100);
  private static final Duration ANALYSIS_GAP = Duration.ofSeconds(2);
  private static final Duration VERDICT_TIMEOUT = Duration.ofMinutes(2);
  private static final List<Kind> LOOK_UPS = List.of(Kind.LOOK_UP, Kind.PREPARED_LOOK_UP);
  private static final List<Kind> ANALYSES =
      List.of(Kind.SUM, Kind.GROUPS, Kind.SMALL_JOIN, Kind.LARGE_JOIN);

  /** A report repeats so many questions, of which the first is a sum. */
  private static final int QUESTIONS_OF_A_REPORT = 100;

  /** How many connections there are of each sort, and how long the snapshots are held. */
  public record Size(int lookUps, int analysts, int snapshots, Duration hold, boolean pins) {}

  /** The server, and how a query on its views is put to plain tables. */
  public record Target(String uri, UnaryOperator<String> onPlainTables) {}

  private interface QueryJob {
    void run(PooledReader pooledReader) throws SQLException, InterruptedException;
  }

  private record Asked(Kind kind, TimedQuery question, CompletableFuture<String> answer) {}

  private final Target target;
  private final TimedQuery.Source questions;
  private final Findings findings;
  private final Timings timings = new Timings();
  private final List<Thread> threads = new ArrayList<>();
  private final CountDownLatch over = new CountDownLatch(1);
  private final AtomicLong unverified = new AtomicLong();

  ReaderPool(Target target, TimedQuery.Source questions, Findings findings, Size size) {
    this.target = target;
    this.questions = questions;
    this.findings = findings;
    spawn(size.lookUps(), pooledReader -> keepAsking(pooledReader, LOOK_UPS, LOOK_UP_GAP));
    spawn(size.analysts(), pooledReader -> keepAsking(pooledReader, ANALYSES, ANALYSIS_GAP));
    spawn(size.snapshots(), pooledReader -> report(pooledReader, size));
  }

  /** Stops, and returns the times by kind once every answer has been verified. */
  public Map<String, Timings.Pair> finish() throws InterruptedException {
    close();
    for (Thread thread : threads) {
      thread.join();
    }
    long deadline = System.nanoTime() + VERDICT_TIMEOUT.toNanos();
    while (unverified.get() > 0 && System.nanoTime() - deadline < 0) {
      Thread.sleep(10);
    }
    if (unverified.get() > 0) {
      findings.violated(CheckReport.Kind.FAILED_READ, "some reads were never judged");
    }
    return timings.report();
  }

  @Override
  public void close() {
    over.countDown();
  }

  /** On a schedule: a slow answer is made up for by the next questions. */
  private void keepAsking(PooledReader pooledReader, List<Kind> kinds, Duration gap)
      throws SQLException, InterruptedException {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    long due = System.nanoTime() + random.nextLong(gap.toNanos());
    for (int turn = random.nextInt(kinds.size()); isOnAt(due); turn++) {
      put(pooledReader, "", ask(kinds.get(turn % kinds.size()), pooledReader.begin()));
      pooledReader.commit();
      due += random.nextLong(2 * gap.toNanos());
    }
  }

  private void report(PooledReader pooledReader, Size size)
      throws SQLException, InterruptedException {
    long end = System.nanoTime() + size.hold().toNanos();
    Lsn lsn = size.pins() ? pooledReader.pin() : pooledReader.begin();
    List<Asked> all = new ArrayList<>(List.of(ask(Kind.SUM, lsn)));
    while (all.size() < QUESTIONS_OF_A_REPORT) {
      all.add(ask(Kind.LOOK_UP, lsn));
    }
    int turn = 0;
    do {
      put(pooledReader, "snapshot_", all.get(turn++ % all.size()));
      if (size.pins()) {
        pooledReader.commit();
      }
    } while (isOnAt(System.nanoTime() + LOOK_UP_GAP.toNanos()) && System.nanoTime() - end < 0);
    pooledReader.commit();
  }

  private Asked ask(Kind kind, Lsn lsn) {
    TimedQuery timedQuery = questions.ask(kind, lsn, ThreadLocalRandom.current());
    return new Asked(kind, timedQuery, timedQuery.answer().apply(lsn));
  }

  private void put(PooledReader pooledReader, String prefix, Asked asked) throws SQLException {
    String kind = prefix + asked.kind().name().toLowerCase(Locale.ROOT);
    String got = pooledReader.time(kind, asked.question());
    unverified.incrementAndGet();
    var unused =
        asked
            .answer()
            .exceptionally(Throwable::toString)
            .thenAccept(
                right -> {
                  if (!right.equals(got)) {
                    findings.violated(
                        CheckReport.Kind.WRONG_ANSWER,
                        "the replica has \"%s\" and the source \"%s\" for %s"
                            .formatted(got, right, asked.question().sql()));
                  }
                  findings.checked();
                  unverified.decrementAndGet();
                });
  }

  private boolean isOnAt(long nanos) throws InterruptedException {
    return !over.await(nanos - System.nanoTime(), TimeUnit.NANOSECONDS);
  }

  private void spawn(int count, QueryJob job) {
    Runnable visit =
        () -> {
          try (PooledReader pooledReader =
              new PooledReader(target.uri(), findings, timings, target.onPlainTables())) {
            job.run(pooledReader);
          } catch (SQLException | InterruptedException | RuntimeException failure) {
            findings.violated(CheckReport.Kind.FAILED_READ, "a reader stopped: " + failure);
          }
        };
    for (int i = 0; i < count; i++) {
      Thread thread = new Thread(visit, "crowd-" + threads.size());
      thread.setDaemon(true);
      threads.add(thread);
      thread.start();
    }
  }
}
