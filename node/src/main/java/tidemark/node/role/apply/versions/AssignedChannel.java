package tidemark.node.role.apply.versions;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import tidemark.core.apply.AwaitedRow;
import tidemark.core.apply.ChannelProgress;
import tidemark.core.apply.FrameCache;
import tidemark.core.apply.MovedRowWait;
import tidemark.core.apply.Worker;
import tidemark.core.controller.ChannelProblem;
import tidemark.core.log.Frame;
import tidemark.core.log.Lsn;
import tidemark.core.log.QueueEnd;
import tidemark.core.log.QueueOffset;
import tidemark.core.versions.schedule.ScheduledChannel;
import tidemark.node.io.queue.QueueReader;
import tidemark.node.io.replica.ChannelPosition;
import tidemark.node.io.replica.LockHolders;
import tidemark.node.role.apply.write.ReplicaBackends;

/** One channel on this node: where its frames come from, and the problem that it reports. */
public final class AssignedChannel extends ScheduledChannel<Future<?>> {
  private static final Future<?> NOTHING = CompletableFuture.completedFuture(true);

  private record ReadAhead(long from, CompletableFuture<List<Frame>> frames) {}

  final QueueReader queue;
  private Optional<ReadAhead> readAhead = Optional.empty();
  volatile Optional<ChannelProblem> problem = Optional.empty();

  /** The problem is only that a turn was slow. */
  private volatile boolean wasOnlySlow;

  final LockHolders lockHolders = new LockHolders();

  /** When the server was last seen working for it. Only the watching thread uses this. */
  long servedNanos = System.nanoTime();

  private MovedRowWait rowWait = new MovedRowWait(System.nanoTime());

  /** What the copy had published from these queues when the assignment began. */
  Lsn published = Lsn.ZERO;

  AssignedChannel(int id, QueueReader queue, FrameCache frameCache) {
    super(id, frameCache);
    this.queue = queue;
  }

  void claimed(ChannelPosition stored) {
    claimed(new Worker(id, stored.progress(), published), stored.progress(), stored.commits());
  }

  /** The position from which the next batch starts. */
  ChannelPosition position() {
    return new ChannelPosition(id, commits(), progress());
  }

  @Override
  public void committed(ChannelProgress further) {
    // A failed schema change is retried by arriving at the barrier again, so merely arriving must
    // not clear the reported problem.
    boolean onlyArrived =
        worker().isAtBarrier()
            && further.applied().equals(progress().applied())
            && further.ordinal() == progress().ordinal();
    super.committed(further);
    problem = onlyArrived ? problem : Optional.empty();
  }

  /** Done when all pipelined batches have committed. It fails if any of them has. */
  Future<?> lastPipelined() {
    return pipelined().isEmpty() ? NOTHING : pipelined().get(pipelined().size() - 1);
  }

  /** Takes note of the pipelined batches that have ended, and throws the failure of one. */
  void collectPipelined() throws ExecutionException, InterruptedException {
    for (Future<?> commit : pipelined()) {
      if (!commit.isDone()) {
        return;
      }
      commit.get();
      oldestPipelinedCommitted();
    }
  }

  /** The frames that its worker needs next: those that were pushed, or else from the queue. */
  CompletableFuture<List<Frame>> read(QueueEnd end, long maxBytes) throws Exception {
    long from = worker().received().frames();
    Optional<ReadAhead> begun =
        readAhead.filter(read -> read.from() == from && !read.frames().isCompletedExceptionally());
    readAhead = Optional.empty();
    if (begun.isPresent()) {
      return begun.get().frames();
    }
    List<Frame> pushed = frameCache.takeDurable(from, end);
    return pushed.isEmpty()
        ? queue.read(from, end, maxBytes)
        : CompletableFuture.completedFuture(pushed);
  }

  /**
   * In a backlog, begins the next {@link #read}, to overlap the writing of the last one's frames.
   */
  void readAhead(QueueEnd end, long maxBytes) throws Exception {
    QueueOffset from = worker().received();
    long bytes = end.tail().bytes() - from.bytes();
    if (bytes > maxBytes && bytes < (end.tail().frames() - from.frames()) * (maxBytes / 2)) {
      readAhead =
          Optional.of(new ReadAhead(from.frames(), queue.read(from.frames(), end, maxBytes)));
    }
  }

  public boolean isNearEnd() {
    return waitingBytes() < frameCache.capacityBytes();
  }

  @Override
  public void awaitOthers(long nowNanos) {
    // No commit will clear it, and it would hide from the gate that the copy waits for a row.
    if (wasOnlySlow) {
      problem = Optional.empty();
    }
    if (!isAwaitingOthers()) {
      rowWait = new MovedRowWait(nowNanos);
    }
    super.awaitOthers(nowNanos);
    if (!worker().isAtBarrier() && rowWait.isLong(nowNanos)) {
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

  void setProblem(ChannelProblem.Kind kind, String reason) {
    problem = Optional.of(new ChannelProblem(id, kind, reason));
    wasOnlySlow = false;
  }

  void noteDelay(ReplicaBackends.Delay delay) {
    setProblem(delay.kind(), delay.reason());
    wasOnlySlow = !delay.blocked();
  }
}
