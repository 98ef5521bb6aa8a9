package tidemark.node.role.apply;

import java.time.Duration;
import java.util.Optional;
import tidemark.core.apply.AwaitedRow;
import tidemark.core.apply.BatchLimit;
import tidemark.core.apply.ChannelProgress;
import tidemark.core.apply.MovedRowWait;
import tidemark.core.apply.Worker;
import tidemark.core.controller.ChannelProblem;
import tidemark.core.gate.ApplyLimit;
import tidemark.core.log.Lsn;
import tidemark.core.log.QueueEnd;
import tidemark.core.publish.ResolvedLsn;
import tidemark.node.io.queue.QueueReader;
import tidemark.node.io.replica.ChannelPosition;
import tidemark.node.io.replica.LockHolders;
import tidemark.node.role.apply.write.ReplicaBackends;

/**
 * One channel on this node. The {@link ChannelScheduler} and the apply connections access it one at
 * a time, under the scheduler's lock, except for the volatile fields.
 */
final class AssignedChannel {
  private static final long HANDOVER_BACKOFF_NANOS = Duration.ofMillis(1).toNanos();

  /**
   * The longest wait at a barrier, in multiples of {@link #HANDOVER_BACKOFF_NANOS}. A schema change
   * can take long, and meanwhile every channel polls for its end.
   */
  private static final int LONGEST_BARRIER_REST = 50;

  /**
   * Bounds on what a byte of its frames is taken to cost. Wide rows and chunks cost by their size
   * however few they are, and no row is smaller than some bytes.
   */
  private static final double MIN_EFFORT_PER_BYTE = 1.0 / 512;

  private static final double MAX_EFFORT_PER_BYTE = 1.0 / 8;

  /** After this many commits, a batch that was halved is doubled again. */
  private static final int COMMITS_PER_DOUBLING = 8;

  /** An apply limit, and the queue's end that goes with it. */
  record LimitAndEnd(ApplyLimit applyLimit, QueueEnd end) {}

  private record Claim(Worker worker, ChannelPosition position, CommitPipeline pipeline) {}

  final int id;
  final QueueReader queue;
  final FrameCache frameCache;
  volatile LimitAndEnd limitAndEnd = new LimitAndEnd(ApplyLimit.NONE, QueueEnd.UNKNOWN);
  volatile ResolvedLsn resolved = ResolvedLsn.NONE;
  private volatile long finishedBytes;
  private volatile double effortPerByte = 1.0 / 64;
  volatile Optional<ChannelProblem> problem = Optional.empty();

  /** The problem is only that a turn was slow. */
  private volatile boolean wasOnlySlow;

  final LockHolders lockHolders = new LockHolders();

  boolean onConnection;

  /** How many of its batches in a row have failed. */
  int consecutiveFailures;

  /** Its last batch was full, so it shares the next with no other channel. */
  boolean crowded;

  /** When the server was last seen working for it. Only the watching thread uses this. */
  long servedNanos = System.nanoTime();

  private int commitsUntilFullSize;
  long backOffUntilNanos = System.nanoTime();
  private int backoffs;
  private MovedRowWait rowWait = new MovedRowWait(System.nanoTime());

  /** The size of its worker's frames after its last turn. */
  long heldBytes;

  /** Its frames took too much room, and will again. */
  private boolean hasForgotten;

  private Optional<Claim> claim = Optional.empty();

  /** What the copy had published from these queues when the assignment began. */
  Lsn published = Lsn.ZERO;

  AssignedChannel(int id, QueueReader queue, FrameCache frameCache) {
    this.frameCache = frameCache;
    this.id = id;
    this.queue = queue;
  }

  boolean isClaimed() {
    return claim.isPresent();
  }

  void claimed(ChannelPosition stored) {
    claim =
        Optional.of(
            new Claim(new Worker(id, stored.progress(), published), stored, new CommitPipeline()));
    note(stored.progress());
  }

  void committed(ChannelPosition stored) {
    // A failed schema change is retried by arriving at the barrier again, so merely arriving must
    // not clear the reported problem.
    ChannelProgress before = claim.orElseThrow().position().progress();
    boolean onlyArrived =
        worker().isAtBarrier()
            && stored.progress().applied().equals(before.applied())
            && stored.progress().ordinal() == before.ordinal();
    claim = Optional.of(new Claim(worker(), stored, pipeline()));
    note(stored.progress());
    consecutiveFailures = 0;
    commitsUntilFullSize = Math.max(0, commitsUntilFullSize - 1);
    backoffs = 0;
    problem = onlyArrived ? problem : Optional.empty();
  }

  private void note(ChannelProgress stored) {
    resolved = new ResolvedLsn(stored.resolved(), stored.applied().lsn());
    finishedBytes = stored.cursor().frame().bytes();
  }

  /**
   * Advances the resolved LSN over WAL in which the channel has no parts. That needs no connection
   * and no commit.
   */
  void advanceWithoutWriting() {
    if (!onConnection && claim.isPresent() && pipeline().isEmpty()) {
      resolved = worker().advanceWithoutWriting(limitAndEnd.applyLimit());
    }
  }

  /** Counts its worker's frames, after freeing them if they take more than this. */
  void keepFramesWithin(long bytes) {
    heldBytes = claim.isEmpty() ? 0 : worker().heldBytes();
    hasForgotten = heldBytes > bytes;
    if (hasForgotten) {
      if (worker().isAtBarrier() || worker().needsFrames()) {
        backOffUntilNanos = System.nanoTime() + LONGEST_BARRIER_REST * HANDOVER_BACKOFF_NANOS;
      }
      worker().forgetFrames();
      heldBytes = 0;
    }
  }

  boolean isNearEnd() {
    return limitAndEnd.end().tail().bytes() - finishedBytes < frameCache.capacityBytes();
  }

  /**
   * Backs off, because the channel must wait until others have saved a moved row or reached its
   * barrier.
   */
  void awaitOthers() {
    // No commit will clear it, and it would hide from the gate that the copy waits for a row.
    if (wasOnlySlow) {
      problem = Optional.empty();
    }
    if (backoffs++ == 0) {
      rowWait = new MovedRowWait(System.nanoTime());
    }
    if (worker().isAtBarrier()) {
      backOffUntilNanos =
          System.nanoTime()
              + Math.min(1 + backoffs / 8, LONGEST_BARRIER_REST) * HANDOVER_BACKOFF_NANOS;
      return;
    }
    backOffUntilNanos = System.nanoTime() + HANDOVER_BACKOFF_NANOS;
    if (rowWait.isLong(System.nanoTime())) {
      setProblem(
          ChannelProblem.Kind.AWAITS_HANDOVER,
          "the channel is waiting for a row that moves from another channel");
    }
  }

  /** Follows {@link #awaitOthers}: now and then, the moved row that it has long waited for. */
  Optional<AwaitedRow> overdueRow() {
    return rowWait.takeInquiry(System.nanoTime()) ? worker().awaited() : Optional.empty();
  }

  boolean givesUpRow(AwaitedRow.Outlook outlook) {
    return rowWait.givesUp(outlook, System.nanoTime());
  }

  /** Whether its last turn ended in {@link #awaitOthers}. */
  boolean isAwaitingOthers() {
    return backoffs > 0;
  }

  void setProblem(ChannelProblem.Kind kind, String reason) {
    problem = Optional.of(new ChannelProblem(id, kind, reason));
    wasOnlySlow = false;
  }

  void noteDelay(ReplicaBackends.Delay delay) {
    setProblem(delay.kind(), delay.reason());
    wasOnlySlow = !delay.blocked();
  }

  /**
   * Discards the worker after a failure. It has run ahead of what was committed, so the position
   * must be reread from the replica.
   */
  void failed() {
    claim = Optional.empty();
    consecutiveFailures++;
  }

  /** A batch that has failed for no known cause is not tried again at the same size. */
  void halveBatches() {
    commitsUntilFullSize = Math.min(BatchLimit.MAX_HALVINGS, halvings() + 1) * COMMITS_PER_DOUBLING;
  }

  /** See {@link BatchLimit#halved}. */
  int halvings() {
    return (commitsUntilFullSize + COMMITS_PER_DOUBLING - 1) / COMMITS_PER_DOUBLING;
  }

  /** Like {@link #failed}, but the cause has been removed, so the failure is not counted. */
  void restart() {
    claim = Optional.empty();
  }

  Worker worker() {
    return claim.orElseThrow().worker();
  }

  CommitPipeline pipeline() {
    return claim.orElseThrow().pipeline();
  }

  /** The position from which the next batch starts. */
  ChannelPosition position() {
    return pipeline().lastPosition().orElse(claim.orElseThrow().position());
  }

  boolean hasWork() {
    return claim.isEmpty() || !pipeline().isEmpty() || worker().hasWork(limitAndEnd.applyLimit());
  }

  /** Updates the estimate of effort per byte of frames, from the batch that was just filled. */
  void filled(ChannelProgress further, long effort) {
    long bytes = further.cursor().frame().bytes() - position().progress().cursor().frame().bytes();
    if (bytes > 0) {
      double latest =
          Math.min(MAX_EFFORT_PER_BYTE, Math.max(MIN_EFFORT_PER_BYTE, (double) effort / bytes));
      double before = effortPerByte;
      effortPerByte = before + (latest - before) / 8;
    }
  }

  /**
   * An estimate of the waiting work; see {@link Batch#effort}. A staged part can be of any size.
   */
  long backlog() {
    if (claim.isPresent() && (hasForgotten || worker().hasLargeBody())) {
      return Integer.MAX_VALUE; // A batch must not have several of them.
    }
    if (claim.isEmpty() || worker().isAtBarrier()) {
      return 0;
    }
    return crowded || isAmidPart() ? Integer.MAX_VALUE : waitingEffort();
  }

  /**
   * An estimate of the work that has not been committed. Safe to call while a connection has the
   * channel.
   */
  long waitingEffort() {
    return (long) (effortPerByte * Math.max(0, limitAndEnd.end().tail().bytes() - finishedBytes));
  }

  /**
   * Whether it is in the middle of a part. False at a barrier, so that all waiting channels can
   * pass that in one transaction.
   */
  boolean isAmidPart() {
    return claim.isPresent()
        && !worker().isAtBarrier()
        && (position().progress().ordinal() > 0
            || worker().isAmidChunks()
            || !pipeline().isEmpty());
  }
}
