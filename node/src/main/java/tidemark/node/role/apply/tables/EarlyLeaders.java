package tidemark.node.role.apply.tables;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.tables.BatchPlanner;
import tidemark.core.tables.EarlyWrites;
import tidemark.core.tables.Job;
import tidemark.core.tables.OpenStream;
import tidemark.core.tables.wire.TargetTable;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Signal;
import tidemark.node.io.replica.CopyNotBuiltException;

/** A thread and a leader for each large transaction that {@link EarlyWrites} wants written. */
final class EarlyLeaders {
  private static final Logger LOG = LoggerFactory.getLogger(EarlyLeaders.class);

  /** Each needs a connection and workers, and its open transaction keeps dead rows. */
  private static final int MOST_LEADERS = 3;

  /** A smaller transaction is written at its commit within some 50 ms. */
  private static final long LEAST_BYTES = 2 << 20;

  private static final int MOST_WORKERS = 8;

  /** A job takes few chunks of each channel, since a batch may have to wait for its end. */
  private static final long CHANNEL_BYTES = 128 << 10;

  /**
   * No lock can be in its way unless the stream's changes have been rolled back, or are waiting.
   */
  private static final String LOCK_WAIT = "SET lock_timeout = '200ms'";

  private static final long IDLE_NANOS = Duration.ofSeconds(1).toNanos();

  /** One stream's thread. It holds this object's lock while it uses the leader. */
  private static final class Run {
    final Signal wanted = new Signal();
    volatile Optional<Leader> leader = Optional.empty();
    boolean isTakenOver;
  }

  private final EarlyWrites decisions = new EarlyWrites(MOST_LEADERS, LEAST_BYTES);
  private final Map<OpenStream, Run> runs = new ConcurrentHashMap<>();
  private final Scope scope;
  private final Destination destination;
  private final IntFunction<TargetTable> targets;

  EarlyLeaders(Scope scope, Destination destination, IntFunction<TargetTable> targets) {
    this.scope = scope;
    this.destination = destination;
    this.targets = targets;
  }

  EarlyWrites decisions() {
    return decisions;
  }

  /** Follows whatever may have given a stream more to write, or have ended it. */
  void wake() {
    runs.values().forEach(run -> run.wanted.raise());
  }

  /** The batch that ends with this job has committed. */
  void committed(Job last) {
    for (OpenStream stream : decisions.committed(last, System.nanoTime())) {
      Run run = new Run();
      runs.put(stream, run);
      scope.spawn("apply-early", () -> write(stream, run));
    }
    wake();
  }

  private void write(OpenStream stream, Run run) throws InterruptedException {
    try {
      while (!decisions.isOver(stream)) {
        boolean hasWritten;
        synchronized (run) {
          if (run.isTakenOver) {
            return;
          }
          hasWritten = writeJob(stream, run);
        }
        run.wanted.await(hasWritten ? 0 : IDLE_NANOS);
      }
    } finally {
      synchronized (run) {
        if (!run.isTakenOver) {
          run.leader.ifPresent(Leader::close);
        }
        runs.remove(stream);
      }
    }
  }

  /**
   * A failure only costs the work so far. If it comes again at the commit, it is dealt with then.
   */
  private boolean writeJob(OpenStream stream, Run run) {
    try {
      if (run.leader.isEmpty()) {
        run.leader = Optional.of(new Leader(scope, destination));
        run.leader.get().session().execute(LOCK_WAIT);
      }
      Leader leader = run.leader.orElseThrow();
      Optional<Job> job = decisions.nextJob(stream, leader::nextChunk, CHANNEL_BYTES);
      if (job.isPresent()) {
        leader.write(
            EncodedJob.of(job.get(), targets, BatchPlanner.Spread.IN_TURN),
            Math.min(MOST_WORKERS, destination.assignment().connections()));
        leader.flush();
      }
      return job.isPresent();
    } catch (SQLException | CopyNotBuiltException | RuntimeException e) {
      LOG.debug("{} starts again", stream, e);
      decisions.restart(stream);
      return false;
    }
  }

  /**
   * The leader that has the stream's rows, once its last job has ended. The caller has to close it.
   *
   * @throws tidemark.core.tables.StartOverException if they have been rolled back
   */
  Leader takeOver(OpenStream stream) {
    Run run = runs.getOrDefault(stream, new Run());
    Leader leader;
    synchronized (run) {
      decisions.requireIntact(stream);
      run.isTakenOver = true;
      leader = run.leader.orElseThrow();
    }
    run.wanted.raise();
    return leader;
  }

  boolean isIdle() {
    return runs.isEmpty();
  }

  /**
   * Rolls back the streams whose locks this backend waits for. The server sees no deadlock there,
   * since their leaders wait for us.
   */
  void makeWayFor(int pid, Session watcher) throws SQLException {
    List<Integer> blockers =
        watcher.list("SELECT unnest(pg_blocking_pids(?))", row -> row.getInt(1), pid);
    runs.forEach(
        (stream, run) -> {
          if (run.leader.filter(it -> blockers.contains(it.session().backendPid())).isPresent()) {
            LOG.debug("{} is in the way of a batch", stream);
            decisions.restart(stream);
            run.wanted.raise();
          }
        });
  }
}
