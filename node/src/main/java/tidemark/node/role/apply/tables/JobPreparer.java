package tidemark.node.role.apply.tables;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import tidemark.core.controller.AssignmentLimit;
import tidemark.core.log.Frame;
import tidemark.core.tables.BatchBounds;
import tidemark.core.tables.BatchPlanner;
import tidemark.core.tables.Job;
import tidemark.core.tables.wire.TargetTable;
import tidemark.node.Heap;
import tidemark.node.base.task.Scope;

/**
 * Feeds a planner with frames, and folds and encodes its jobs.
 *
 * <p>While the replica keeps up, the leader's own thread does that, when the last batch has
 * committed: a job that was prepared earlier would leave the latest commits to the one after it. In
 * a backlog other threads do it while the leader writes: see {@link Lookahead}.
 */
final class JobPreparer {
  /** With less than this waiting, it takes longer to fill the next job than to prepare it. */
  private static final long BACKLOG_BYTES = 512 << 10;

  /** Some 60,000 rows of a ledger, beside which a commit and a round trip cost little. */
  private static final long BATCH_BYTES = 20 << 20;

  /** The leader would keep shared memory of this size, beside that of the deposits. */
  private static final int LARGE_JOB_BYTES = 4 << 20;

  /** Frames are in memory while they are read, folded, encoded and written, so several times. */
  private static final long HEAP_SHARE = Heap.FOR_BUFFERS / 24;

  private static final long LEAST_CHANNEL_BYTES = 16 << 10;

  private final List<FrameSource> sources;
  private final TargetTable.Finder targets;
  private final Runnable arrived;
  private final UnaryOperator<EncodedJob> depositor;
  private final FoldThreads threads;
  private final ExecutorService ahead;
  private final ExecutorService depositing;

  /** {@code arrived} is called, on any thread, when a read of a queue has ended. */
  JobPreparer(
      Scope scope,
      List<FrameSource> sources,
      TargetTable.Finder targets,
      UnaryOperator<EncodedJob> depositor,
      Runnable arrived) {
    this.depositor = depositor;
    this.sources = sources;
    this.targets = targets;
    this.arrived = arrived;
    threads = new FoldThreads(scope);
    ahead = FoldThreads.pool(scope, "apply-plan", 1);
    depositing = FoldThreads.pool(scope, "apply-deposit", 1);
  }

  /** See {@link BatchBounds#BatchBounds}. */
  static long channelBytes(Destination destination) {
    long all = Math.min(BATCH_BYTES, HEAP_SHARE / destination.config().copies().size());
    return Math.max(LEAST_CHANNEL_BYTES, all / destination.assignment().channels().size());
  }

  boolean hasFailedRead() {
    return sources.stream().anyMatch(FrameSource::hasFailed);
  }

  Work workOn(BatchPlanner planner, Supplier<Grant> latest, BatchPlanner.Stage stage) {
    return new Work(planner, latest, stage);
  }

  /** The preparation of one planner's jobs, by one thread at a time. */
  final class Work {
    private final BatchPlanner planner;
    private final Supplier<Grant> latest;
    private final BatchPlanner.Stage stage;

    /** The last grant that reaches as far as any that a target has been chosen under. */
    private Grant furthest;

    private boolean isAmidBatch;

    /** The size of the frames from which the last job before the gate was folded. */
    private long foldedBytes;

    private Work(BatchPlanner planner, Supplier<Grant> latest, BatchPlanner.Stage stage) {
      this.planner = planner;
      this.latest = latest;
      this.stage = stage;
      furthest = latest.get();
    }

    /** Empty if there is no job until the limit changes or frames arrive. */
    Optional<PreparedJob> prepare() {
      return prepare(true).map(job -> job.encoded().size() > LARGE_JOB_BYTES ? deposit(job) : job);
    }

    private Optional<PreparedJob> prepare(boolean isLeaderIdle) {
      Grant grant = latest.get();
      AssignmentLimit limit = grant.limit();
      furthest = limit.gate().covers(furthest.limit().gate()) ? grant : furthest;
      for (boolean isFirst = true; receive(limit) || isFirst; isFirst = false) {
        BatchPlanner.Spread spread =
            threads.forBytes(isAmidBatch ? Long.MAX_VALUE : planner.heldBytes());
        Optional<PreparedJob> early =
            isLeaderIdle && planner.heldBytes() < BACKLOG_BYTES
                ? beforeTheGate(grant)
                : Optional.empty();
        if (early.isPresent()) {
          return early;
        }
        Optional<Job> job = planner.next(limit, stage, spread, System.nanoTime());
        if (job.isPresent()) {
          isAmidBatch = job.get().end().isEmpty() && job.get().barriers().isEmpty();
          return Optional.of(
              new PreparedJob(
                  EncodedJob.of(job.get(), targets, spread),
                  furthest,
                  planner.reached(),
                  isAmidBatch || planner.waitingBytes(latest.get().limit()) > BACKLOG_BYTES));
        }
      }
      return Optional.empty();
    }

    private Optional<PreparedJob> beforeTheGate(Grant grant) {
      BatchPlanner.Spread spread = tasks -> threads.forBytes(foldedBytes).runAll(tasks);
      return planner
          .beforeTheGate(
              grant.limit(),
              (channel, from) -> sources.get(channel).pushedFrom(from),
              stage,
              tasks -> {
                foldedBytes = planner.heldBytes();
                spread.runAll(tasks);
              },
              System.nanoTime())
          .map(
              job ->
                  new PreparedJob(
                      EncodedJob.of(job, targets, spread), grant, planner.reached(), false));
    }

    Lookahead lookahead() {
      return new Lookahead(() -> prepare(false), ahead, this::deposit, depositing);
    }

    private PreparedJob deposit(PreparedJob job) {
      return job.with(depositor.apply(job.encoded()));
    }

    /** Returns whether any frames have come. */
    private boolean receive(AssignmentLimit limit) {
      boolean any = false;
      for (int channel : planner.channelsToRead(limit)) {
        List<Frame> frames =
            sources
                .get(channel)
                .take(
                    planner.received(channel),
                    limit.ends().get(channel),
                    planner.bytesToRead(channel),
                    arrived);
        frames.forEach(frame -> planner.receive(channel, frame));
        any |= !frames.isEmpty();
      }
      return any;
    }
  }
}
