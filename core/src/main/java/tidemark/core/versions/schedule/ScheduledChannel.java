package tidemark.core.versions.schedule;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import tidemark.core.apply.Batch;
import tidemark.core.apply.BatchLimit;
import tidemark.core.apply.ChannelProgress;
import tidemark.core.apply.FrameCache;
import tidemark.core.apply.PendingChange;
import tidemark.core.apply.Worker;
import tidemark.core.gate.ApplyLimit;
import tidemark.core.log.DurableWatermark;
import tidemark.core.log.Frame;
import tidemark.core.log.Lsn;
import tidemark.core.log.QueueEnd;
import tidemark.core.log.QueueOffset;
import tidemark.core.log.TimedLsn;
import tidemark.core.publish.ResolvedLsn;

/**
 * What the {@link Scheduler} knows of one channel. During a turn only the turn's connection may use
 * it, except for the volatile fields.
 *
 * @param <H> how the caller awaits the commit of a batch that was {@linkplain #pipeline pipelined}
 */
public class ScheduledChannel<H> {
  private static final long POLL_NANOS = Duration.ofMillis(1).toNanos();

  /**
   * The longest rest at a barrier, in multiples of {@link #POLL_NANOS}. A schema change can take
   * long, and meanwhile every channel polls for its end.
   */
  private static final int LONGEST_BARRIER_REST = 50;

  private static final long FAILURE_REST_NANOS = Duration.ofMillis(500).toNanos();

  /**
   * Bounds on what a byte of its frames is taken to cost. Wide rows and chunks cost by their size
   * however few they are, and no row is smaller than some bytes.
   */
  private static final double MIN_EFFORT_PER_BYTE = 1.0 / 512;

  private static final double MAX_EFFORT_PER_BYTE = 1.0 / 8;

  /** After this many commits, a batch that was halved is doubled again. */
  private static final int COMMITS_PER_DOUBLING = 8;

  /** An apply limit, and the queue's end that goes with it. */
  public record LimitAndEnd(ApplyLimit applyLimit, QueueEnd end) {}

  /** A batch that a connection is still writing after it has passed the channel on. */
  private record Pipelined<H>(Batch batch, ChannelProgress progress, H commit) {}

  public final int id;
  public final FrameCache frameCache;
  private volatile LimitAndEnd limitAndEnd = new LimitAndEnd(ApplyLimit.NONE, QueueEnd.UNKNOWN);
  private volatile ResolvedLsn resolved = ResolvedLsn.NONE;
  private volatile long finishedBytes;
  private volatile double effortPerByte = 1.0 / 64;
  private volatile long lastEffort;

  /** Present while the channel is claimed on the replica, as is {@link #stored}. */
  private Optional<Worker> worker = Optional.empty();

  private Optional<ChannelProgress> stored = Optional.empty();

  /** Counts the changes to its progress row, for compare-and-set. */
  private long commits;

  private final Deque<Pipelined<H>> pipeline = new ArrayDeque<>(0);
  private int consecutiveFailures;
  private int commitsUntilFullSize;

  /** How many turns in a row have ended in {@link #awaitOthers}. */
  private int polls;

  /**
   * How many batches in a row had no room for it. A channel that waits for a moved row, perhaps
   * from this one, can fill each with the same revocation.
   */
  private int crowdedOut;

  /** Its frames took too much room, and will again. */
  private boolean hasForgotten;

  /** It joins no tentative batch before the gate is here. */
  private TimedLsn awaitedGate = TimedLsn.ZERO;

  /** Where the frames end that were last found fit for a tentative batch; zero if none were. */
  private long tentativeEndBytes;

  // The scheduler's own records.
  boolean inTurn;

  /** During a tentative turn, where its frames begin. All before them are committed. */
  Optional<QueueOffset> tentativeFrom = Optional.empty();

  /** As of the last dispatch, its next turn may write past the barrier at which it waits. */
  boolean passesBarrier;

  final BacklogBatch backlogBatch = new BacklogBatch();
  long lastTurn;
  Urgency urgency = new Urgency(0, Lsn.ZERO, 0, 0);
  long heldBytes;
  long restUntilNanos;

  public ScheduledChannel(int id, FrameCache frameCache) {
    this.id = id;
    this.frameCache = frameCache;
  }

  public final LimitAndEnd limitAndEnd() {
    return limitAndEnd;
  }

  public final ResolvedLsn resolved() {
    return resolved;
  }

  public final boolean isClaimed() {
    return worker.isPresent();
  }

  public final Worker worker() {
    return worker.orElseThrow();
  }

  /** The progress from which the next batch starts. */
  public final ChannelProgress progress() {
    return pipeline.isEmpty() ? stored.orElseThrow() : pipeline.getLast().progress();
  }

  /** The count that the next batch expects to find in the progress row. */
  public final long commits() {
    return commits + pipeline.size();
  }

  /** How many of its batches in a row have failed. */
  public final int consecutiveFailures() {
    return consecutiveFailures;
  }

  /** The size of the durable frames that have not been committed. Any thread may ask. */
  public final long waitingBytes() {
    return Math.max(0, limitAndEnd.end().tail().bytes() - finishedBytes);
  }

  public final void claimed(Worker fresh, ChannelProgress found, long foundCommits) {
    worker = Optional.of(fresh);
    commits = foundCommits;
    store(found);
  }

  /** Its worker has just added this much effort to the batch. */
  public final void filled(Batch batch, ChannelProgress further, long effort) {
    crowdedOut = batch.isFull() && further.equals(progress()) ? crowdedOut + 1 : 0;
    lastEffort = effort;
    long bytes = further.cursor().frame().bytes() - progress().cursor().frame().bytes();
    if (bytes > 0) {
      double latest =
          Math.min(MAX_EFFORT_PER_BYTE, Math.max(MIN_EFFORT_PER_BYTE, (double) effort / bytes));
      double before = effortPerByte;
      effortPerByte = before + (latest - before) / 8;
    }
  }

  /** Its oldest uncommitted batch has committed. */
  public void committed(ChannelProgress further) {
    pipeline.pollFirst();
    commits++;
    store(further);
    consecutiveFailures = 0;
    commitsUntilFullSize = Math.max(0, commitsUntilFullSize - 1);
    polls = 0;
  }

  private void store(ChannelProgress now) {
    stored = Optional.of(now);
    resolved = new ResolvedLsn(now.resolved(), now.applied().lsn());
    finishedBytes = now.cursor().frame().bytes();
  }

  /** Whether another connection may fill its next batch while the last one is being written. */
  public final boolean mayPipeline() {
    return consecutiveFailures == 0 && worker().mayFillAhead();
  }

  /** Adds a batch that may commit once all earlier ones have. If one of them fails, so must it. */
  public final void pipeline(Batch batch, ChannelProgress further, H commit) {
    pipeline.add(new Pipelined<>(batch, further, commit));
  }

  /** The commits of the pipelined batches, the oldest first. */
  public final List<H> pipelined() {
    return pipeline.isEmpty() ? List.of() : pipeline.stream().map(Pipelined::commit).toList();
  }

  /** Those of them that must have happened before this batch is written. */
  public final List<H> pipelinedWithRowsOf(Batch batch) {
    return pipeline.stream()
        .filter(earlier -> earlier.batch().sharesRowsWith(batch))
        .map(Pipelined::commit)
        .toList();
  }

  /** Such a batch may fail for no fault, since its transaction may have been rolled back. */
  public final boolean hasPipelinedSlice() {
    return pipeline.stream().anyMatch(each -> each.batch().hasSlice());
  }

  public final void oldestPipelinedCommitted() {
    committed(pipeline.getFirst().progress());
  }

  /** Rests, because others must first save a moved row or reach its barrier. */
  public void awaitOthers(long nowNanos) {
    polls++;
    int rests = worker().isAtBarrier() ? Math.min(1 + polls / 8, LONGEST_BARRIER_REST) : 1;
    restUntilNanos = nowNanos + rests * POLL_NANOS;
  }

  /** Whether its last turn ended in {@link #awaitOthers}. */
  public final boolean isAwaitingOthers() {
    return polls > 0;
  }

  /**
   * Discards the worker after a failure. It has run ahead of what was committed, so the position
   * must be reread from the replica.
   */
  public final void failed() {
    restart();
    consecutiveFailures++;
  }

  /** Follows {@link #failed} if the failure was its own, and no wait for a lock. */
  public final void restAfterFailure(long nowNanos) {
    restUntilNanos = nowNanos + (consecutiveFailures > 1 ? FAILURE_REST_NANOS : 0);
  }

  /** Like {@link #failed}, but the cause has been removed, so the failure is not counted. */
  public final void restart() {
    worker = Optional.empty();
    stored = Optional.empty();
    pipeline.clear();
  }

  /** A batch that has failed for no known cause is not tried again at the same size. */
  public final void halveBatches() {
    commitsUntilFullSize = Math.min(BatchLimit.MAX_HALVINGS, halvings() + 1) * COMMITS_PER_DOUBLING;
  }

  /** See {@link BatchLimit#halved}. */
  public final int halvings() {
    return (commitsUntilFullSize + COMMITS_PER_DOUBLING - 1) / COMMITS_PER_DOUBLING;
  }

  final void setLimit(LimitAndEnd now) {
    limitAndEnd = now;
    advanceWithoutWriting();
    // Other channels' earlier commits must not wait for this one's tentative batch.
    DurableWatermark tail = now.applyLimit().tail();
    if (tentativeFrom
        .filter(from -> from.frames() == tail.frames() && from.bytes() == tail.bytes())
        .isPresent()) {
      ResolvedLsn before = resolved;
      resolved = new ResolvedLsn(before.timedLsn().max(now.applyLimit().gate()), before.applied());
    }
  }

  /**
   * Advances the resolved LSN over WAL in which the channel has no parts. That needs no connection
   * and no commit.
   */
  final void advanceWithoutWriting() {
    if (!inTurn && isClaimed() && pipeline.isEmpty()) {
      resolved = worker().advanceWithoutWriting(limitAndEnd.applyLimit());
    }
  }

  /** Counts its worker's frames, after freeing them if they take more than this. */
  final void keepFramesWithin(long bytes, long nowNanos) {
    heldBytes = isClaimed() ? worker().heldBytes() : 0;
    hasForgotten = heldBytes > bytes;
    if (hasForgotten) {
      if (worker().isAtBarrier() || worker().needsFrames()) {
        restUntilNanos = nowNanos + LONGEST_BARRIER_REST * POLL_NANOS;
      }
      worker().forgetFrames();
      heldBytes = 0;
    }
  }

  final boolean hasWork() {
    return !isClaimed() || !pipeline.isEmpty() || worker().hasWork(limitAndEnd.applyLimit());
  }

  /** Looks for pushed frames that could be written now, and returns whether there are any. */
  final boolean findTentativeWork() {
    List<Frame> frames = tentativeFrames(limitAndEnd.applyLimit());
    tentativeEndBytes = frames.isEmpty() ? 0 : frames.get(frames.size() - 1).end().bytes();
    return hasTentativeWork();
  }

  /** As of the last {@link #findTentativeWork}. */
  final boolean hasTentativeWork() {
    return tentativeEndBytes > 0;
  }

  /** None unless they are all the work that it has, and within the bound of in-step mode. */
  final List<Frame> tentativeFrames(ApplyLimit given) {
    if (!isClaimed()
        || isHeldUp()
        || needsOwnTurn()
        || !worker().needsFrames()
        || !given.gate().covers(awaitedGate)
        || worker().hasWork(given.with(given.gate(), DurableWatermark.UNKNOWN))) {
      return List.of();
    }
    List<Frame> frames = frameCache.plainFrom(worker().received());
    if (frames.isEmpty() || frames.get(0).attempt() != progress().cursor().attempt()) {
      return List.of(); // A replaced attempt's frame may begin just where the queue now ends.
    }
    Frame last = frames.get(frames.size() - 1);
    boolean inStep = given.with(TimedLsn.MAX, given.tail()).allows(last.watermark());
    return inStep && last.end().frames() >= given.tail().frames() ? frames : List.of();
  }

  final void awaitGateAt(TimedLsn lsn) {
    awaitedGate = lsn;
  }

  /** Whether its last turn got nowhere, so that the next may not either. */
  final boolean isHeldUp() {
    return consecutiveFailures > 0 || isAwaitingOthers();
  }

  /** It has failed even alone, and may now wait long for a lock. */
  final boolean waitsLongForLocks() {
    return consecutiveFailures > 1;
  }

  /** See {@link Worker#writesEarlyNext}. */
  final boolean writesEarlyNext() {
    return isClaimed() && worker().writesEarlyNext(limitAndEnd.applyLimit());
  }

  final boolean makesSchemaChange() {
    return isClaimed() && worker().makesSchemaChange();
  }

  final boolean hasPipelinedSchemaChange() {
    return !pipeline.isEmpty() && makesSchemaChange();
  }

  final boolean mayWriteBeside(PendingChange change) {
    return isClaimed()
        && consecutiveFailures == 0
        && (pipeline.isEmpty() || hasPipelinedSchemaChange())
        && !hasForgotten
        && worker().waitsFor(change)
        && !worker().hasLargeBody();
  }

  /** After a failure, or with work that its frames do not measure. */
  final boolean needsOwnTurn() {
    return consecutiveFailures > 0
        || crowdedOut > 2
        || writesEarlyNext()
        || makesSchemaChange()
        || (isClaimed() && (hasForgotten || worker().hasLargeBody() || hasStagedWork()));
  }

  /** Whether it is in the middle of a part's staged chunks, which its frames do not show. */
  final boolean hasStagedWork() {
    return isClaimed()
        && !worker().isAtBarrier()
        && (worker().isAmidChunks() || !pipeline.isEmpty());
  }

  /** An estimate of the work that a turn could do now; see {@link Batch#effort}. */
  final long readyEffort() {
    return !isClaimed() || (worker().isAtBarrier() && !passesBarrier) ? 0 : waitingEffort();
  }

  /** An estimate of the work that has not been committed. It may be asked during a turn. */
  final long waitingEffort() {
    double all = effortPerByte * Math.max(waitingBytes(), tentativeEndBytes - finishedBytes);
    // A single commit may be much work, however short the skew.
    return (long) Math.min(all, Math.max((double) lastEffort, shareInStep() * all));
  }

  /**
   * How much of its durable frames in-step mode allows now, if their commits are evenly spread.
   * However long the backlog, channels that may each go only a little way should share a turn.
   */
  private double shareInStep() {
    ApplyLimit given = limitAndEnd.applyLimit();
    TimedLsn from = resolved.timedLsn();
    TimedLsn end = given.tail().watermark();
    return Math.min(
        share(from.lsn().bits(), given.limit().lsn().bits(), end.lsn().bits()),
        share(from.micros(), given.limit().micros(), end.micros()));
  }

  private static double share(long from, long limit, long end) {
    return limit >= end ? 1 : limit <= from ? 0 : (double) (limit - from) / (end - from);
  }

  /**
   * Whether it is in the middle of a part. False at a barrier, so that all waiting channels can
   * pass that in one transaction.
   */
  final boolean isAmidPart() {
    return hasStagedWork() || (isClaimed() && !worker().isAtBarrier() && progress().ordinal() > 0);
  }
}
