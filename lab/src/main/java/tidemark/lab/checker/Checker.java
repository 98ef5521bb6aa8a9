package tidemark.lab.checker;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tidemark.core.log.Lsn;
import tidemark.lab.checker.CheckReport.Kind;
import tidemark.lab.checker.SqlClient.Answer;
import tidemark.lab.workload.ReadKind;
import tidemark.lab.workload.Readers;

/**
 * Reads a replica until told to stop, and compares every answer with the source's state at that
 * LSN.
 */
public final class Checker implements AutoCloseable {
  private static final long RETRY_NANOS = Duration.ofMillis(20).toNanos();
  private static final long MIN_SCAN_PAUSE_NANOS = Duration.ofMillis(200).toNanos();
  private static final Duration VERDICT_TIMEOUT = Duration.ofMinutes(2);
  private static final Set<ReadKind> SHORT_READS =
      EnumSet.complementOf(EnumSet.of(ReadKind.WHOLE_TABLE));

  private final String replicaUri;
  private final ReadOracle oracle;
  private final Readers readers;
  private final Findings findings;
  private final Set<CompletableFuture<?>> verdicts = ConcurrentHashMap.newKeySet();
  private final List<Thread> threads = new ArrayList<>();
  private final List<SqlClient> extraReaders = new ArrayList<>();
  private final AtomicReference<List<String>> lastRefused = new AtomicReference<>(List.of());
  private volatile boolean reading = true;

  private Checker(String replicaUri, ReadOracle oracle, Readers readers) {
    this.replicaUri = replicaUri;
    this.oracle = oracle;
    this.readers = readers;
    findings = new Findings(oracle.trustsLsn());
  }

  /** The replica need not be readable yet. The URI may list several heads, as libpq's do. */
  public static Checker start(String replicaUri, ReadOracle oracle, Readers readers) {
    Checker checker = new Checker(replicaUri, oracle, readers);
    if (SHORT_READS.stream().anyMatch(kind -> readers.weight(kind) > 0)) {
      for (int i = 0; i < readers.connections(); i++) {
        checker.spawn("reader-" + i, checker::makeShortReads);
      }
    }
    if (readers.weight(ReadKind.WHOLE_TABLE) > 0 && readers.scanTime() > 0) {
      checker.spawn("scanner", checker::scanTables);
    }
    return checker;
  }

  /** Starts a probe whose reads also count here, for the LSN's order and for refusals. */
  public LagProbe probeLag(LoadedSource source) {
    lastRefused.set(List.of());
    return LagProbe.start(replicaUri, findings, lastRefused, source);
  }

  /** Starts a pool of readers, whose findings count here. */
  public ReaderPool admit(
      ReaderPool.Size size, ReaderPool.Target target, TimedQuery.Source questions) {
    return new ReaderPool(target, questions, findings, size);
  }

  /** Adds a reader of key ranges, which need every shard, to see how long it goes unanswered. */
  public CheckedReader availabilityReader() {
    return spawnAvailabilityReader(new SqlClient(replicaUri, findings), () -> ReadKind.RANGE);
  }

  /**
   * Adds a reader that never leaves this head. Its answers must be consistent with those of the
   * other readers.
   */
  public CheckedReader stayOn(String headUri) {
    return spawnAvailabilityReader(SqlClient.pinnedTo(headUri, findings), this::drawKind);
  }

  private CheckedReader spawnAvailabilityReader(SqlClient client, Supplier<ReadKind> kinds) {
    CheckedReader checkedReader = new CheckedReader();
    spawn(
        "witness",
        client,
        outsider -> {
          while (reading && !checkedReader.isClosed()) {
            checkedReader.note(check(outsider, choose(kinds.get())));
            // A query for the LSN alone takes a different path through a head than a query for
            // rows.
            outsider.read(List.of(), false);
            pause(RETRY_NANOS);
          }
        });
    return checkedReader;
  }

  /** Compares every row, while the load and the readers go on. */
  public void compareEverything(Duration timeout) {
    try (SqlClient outsider = new SqlClient(replicaUri, findings)) {
      compare(outsider, new ConcurrentLinkedQueue<>(oracle.everything()), timeout);
    }
  }

  /** Whether a read covers the LSN in time. With {@link Lsn#ZERO}: whether any is answered. */
  public boolean awaitLsn(Lsn lsn, Duration timeout) {
    long deadline = System.nanoTime() + timeout.toNanos();
    try (SqlClient outsider = new SqlClient(replicaUri, findings)) {
      do {
        Optional<Answer> answer = outsider.read(List.of(oracle.probe()), false);
        if (answer.isPresent() && answer.get().lsn().covers(lsn)) {
          return true;
        }
        LockSupport.parkNanos(answer.isPresent() ? RETRY_NANOS / 4 : RETRY_NANOS);
      } while (System.nanoTime() - deadline < 0);
    }
    return false;
  }

  /** The highest LSN that any read has returned. */
  public Lsn highestLsn() {
    return findings.highest();
  }

  /** What has been found so far. */
  public CheckReport report() {
    return findings.report();
  }

  /**
   * Waits for the replica to reach {@code end}, compares every row, and stops.
   *
   * @param timeout for catching up, and again for refusals during the comparison
   */
  public CheckReport finish(Lsn end, Duration timeout) {
    boolean caughtUp = awaitLsn(end, timeout);
    stopReaders();
    findings.stopTiming();
    if (caughtUp) {
      Queue<Read> reads = new ConcurrentLinkedQueue<>(oracle.everything());
      for (int i = 0; i < Math.min(8, Runtime.getRuntime().availableProcessors()); i++) {
        spawn("comparer-" + i, outsider -> compare(outsider, reads, timeout));
      }
      joinThreads();
    } else {
      findings.violated(
          Kind.NEVER_CAUGHT_UP, "at %s and not %s after %s".formatted(highestLsn(), end, timeout));
    }
    return stop();
  }

  /** Stops, with the finding that the replica has not caught up and so was not compared. */
  public CheckReport abandon(String why) {
    findings.violated(Kind.NEVER_CAUGHT_UP, why);
    return stop();
  }

  /** Stops without the final comparison, once every read made so far has been verified. */
  public CheckReport stop() {
    stopReaders();
    CompletableFuture.allOf(verdicts.toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, VERDICT_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
        .join();
    if (verdicts.removeIf(verdict -> !verdict.isDone())) {
      findings.violated(Kind.FAILED_READ, "some reads were never judged");
    }
    return report();
  }

  @Override
  public void close() {
    stopReaders();
  }

  private void makeShortReads(SqlClient outsider) {
    long interval = (long) (1e9 * readers.connections() / readers.perSecond());
    while (reading) {
      long began = System.nanoTime();
      Read read = choose(drawKind());
      boolean answered = check(outsider, read);
      if (!answered) {
        lastRefused.set(read.queries());
      }
      // Random gaps keep the readers from falling in step with the publisher.
      long gap = ThreadLocalRandom.current().nextLong(2 * interval + 1);
      pause(answered ? began + gap - System.nanoTime() : RETRY_NANOS);
    }
  }

  /** The longer a scan took, the longer the pause: its cost stays the same as tables grow. */
  private void scanTables(SqlClient outsider) {
    while (reading) {
      long began = System.nanoTime();
      check(outsider, choose(ReadKind.WHOLE_TABLE));
      long rest = (long) ((System.nanoTime() - began) * (1 / readers.scanTime() - 1));
      pause(Math.max(rest, MIN_SCAN_PAUSE_NANOS));
    }
  }

  private void compare(SqlClient outsider, Queue<Read> reads, Duration timeout) {
    for (Read read = reads.poll(); read != null; read = reads.poll()) {
      long deadline = System.nanoTime() + timeout.toNanos();
      while (!check(outsider, read)) {
        if (System.nanoTime() - deadline > 0) {
          findings.violated(Kind.FAILED_READ, "never answered: " + read.queries());
          return;
        }
        LockSupport.parkNanos(RETRY_NANOS);
      }
    }
  }

  private Read choose(ReadKind kind) {
    return oracle.choose(kind, findings.highest(), ThreadLocalRandom.current());
  }

  private ReadKind drawKind() {
    double total = SHORT_READS.stream().mapToDouble(readers::weight).sum();
    double draw = ThreadLocalRandom.current().nextDouble(total);
    for (ReadKind kind : SHORT_READS) {
      draw -= readers.weight(kind);
      if (draw < 0) {
        return kind;
      }
    }
    return ReadKind.HOT;
  }

  private boolean check(SqlClient outsider, Read read) {
    boolean asTransaction = ThreadLocalRandom.current().nextDouble() < readers.repeatableRead();
    Optional<Answer> answer = outsider.read(read.queries(), asTransaction);
    answer.ifPresent(seen -> verify(read, seen));
    return answer.isPresent();
  }

  private void verify(Read read, Answer seen) {
    CompletableFuture<?> recorded =
        read.verifier()
            .verdict(seen.lsn(), seen.values())
            .thenAccept(
                wrong -> {
                  wrong.ifPresent(
                      why -> findings.violated(Kind.WRONG_ANSWER, "at " + seen.lsn() + ": " + why));
                  findings.checked();
                })
            .exceptionally(
                failure -> {
                  findings.violated(Kind.FAILED_READ, "could not be judged: " + failure);
                  return null;
                });
    verdicts.add(recorded);
    verdicts.removeIf(CompletableFuture::isDone);
  }

  private void pause(long nanos) {
    long until = System.nanoTime() + nanos;
    while (reading && until - System.nanoTime() > 0) {
      LockSupport.parkNanos(until - System.nanoTime());
    }
  }

  private void spawn(String name, Consumer<SqlClient> work) {
    spawn(name, new SqlClient(replicaUri, findings), work);
  }

  private synchronized void spawn(String name, SqlClient outsider, Consumer<SqlClient> work) {
    Runnable task =
        () -> {
          try (outsider) {
            work.accept(outsider);
          } catch (RuntimeException failure) {
            findings.violated(Kind.FAILED_READ, name + " stopped: " + failure);
          }
        };
    Thread thread = new Thread(task, name);
    thread.setDaemon(true);
    extraReaders.add(outsider);
    threads.add(thread);
    thread.start();
  }

  private synchronized void stopReaders() {
    reading = false;
    extraReaders.forEach(SqlClient::close);
    threads.forEach(LockSupport::unpark);
    joinThreads();
  }

  private synchronized void joinThreads() {
    try {
      for (Thread thread : threads) {
        thread.join();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
