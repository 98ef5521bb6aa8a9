package tidemark.lab.bench;

import static tidemark.lab.bench.PhaseMeter.rounded;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.lab.bench.BenchReport.LargeBatch;
import tidemark.lab.checker.Checker;
import tidemark.lab.checker.LagProbe;
import tidemark.lab.checker.LoadedSource;
import tidemark.lab.driver.CommittedBatch;
import tidemark.lab.driver.DrivenSource;
import tidemark.lab.rig.Wait;

/** Times the nightly batch and a kill of capture, on threads of its own, during the lag phase. */
final class LagPhaseEvents implements AutoCloseable {
  /** A replica follows again once it shows the source's present within this time. */
  private static final Duration FOLLOWING = Duration.ofMillis(250);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);
  private static final Duration TIMEOUT = Duration.ofHours(1);

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final DrivenSource bank;
  private final Replicator replicator;
  private final Checker checker;
  private final Optional<CompletableFuture<Optional<Double>>> queuedMs;
  private final Optional<CompletableFuture<Double>> followingAgainSeconds;

  /** Transfers that were due this long before the batch's commit still came after it. */
  private volatile Duration overdueAtCommit = Duration.ZERO;

  LagPhaseEvents(Phases phases, DrivenSource bank, Replicator replicator, Checker checker) {
    this.bank = bank;
    this.replicator = replicator;
    this.checker = checker;
    queuedMs =
        phases.batch()
            ? Optional.of(CompletableFuture.supplyAsync(this::timeQueueing, threads))
            : Optional.empty();
    followingAgainSeconds =
        phases
            .killCapture()
            .map(after -> CompletableFuture.supplyAsync(() -> timeKill(after), threads));
  }

  private Optional<Double> timeQueueing() {
    // The first question takes half a second to load its classes, at both ends.
    replicator.applying().ifPresent(receiver -> receiver.hasReceived(Lsn.ZERO));
    await("the batch does not commit", () -> bank.committedBatch(0).isPresent());
    CommittedBatch batch = bank.committedBatch(0).orElseThrow();
    overdueAtCommit = bank.overdue();
    return replicator
        .applying()
        .map(
            receiver -> {
              await("the batch is not received", () -> receiver.hasReceived(batch.flushed()));
              return rounded((double) (LoadedSource.nowMicros() - batch.committedMicros()) / 1e3);
            });
  }

  private double timeKill(Duration after) {
    Wait.sleep(after);
    long began = System.nanoTime();
    replicator.crashCapture();
    await("the replica does not follow again", this::isFollowing);
    return rounded((double) (System.nanoTime() - began) / 1e9);
  }

  private boolean isFollowing() {
    Lsn present = Lsn.parse(bank.database().value("SELECT pg_current_wal_flush_lsn()"));
    return checker.awaitLsn(present, FOLLOWING);
  }

  private void await(String failure, BooleanSupplier condition) {
    for (long began = System.nanoTime(); !condition.getAsBoolean(); Wait.sleep(POLL_INTERVAL)) {
      if (threads.isShutdown() || System.nanoTime() - began > TIMEOUT.toNanos()) {
        throw new ProblemException(failure, replicator.logTails(), "");
      }
    }
  }

  /** To be called while the load is still running. Empty if it does not follow in time. */
  Optional<Double> awaitFollowingAgainSeconds(Duration timeout) {
    return followingAgainSeconds.map(
        each -> each.completeOnTimeout(null, timeout.toSeconds(), TimeUnit.SECONDS).join());
  }

  Optional<LargeBatch> awaitBatch(LagProbe probe, Duration timeout) {
    return queuedMs
        .map(
            each ->
                each.completeOnTimeout(Optional.empty(), timeout.toSeconds(), TimeUnit.SECONDS)
                    .join())
        .map(
            queued -> {
              CommittedBatch batch = bank.committedBatch(0).orElseThrow();
              return new LargeBatch(
                  rounded((double) (batch.committedMicros() - batch.beganMicros()) / 1e6),
                  probe.p99Ms(
                      batch.beganMicros(),
                      batch.committedMicros() - overdueAtCommit.toNanos() / 1000),
                  queued.orElse(null));
            });
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
