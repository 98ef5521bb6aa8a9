package tidemark.node.role.apply.versions;

import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.ProblemException;
import tidemark.core.apply.AwaitedRow;
import tidemark.core.apply.Batch;
import tidemark.core.apply.ChannelProgress;
import tidemark.core.apply.OtherChangesException;
import tidemark.core.apply.PendingChange;
import tidemark.core.apply.Worker;
import tidemark.core.controller.ChannelProblem;
import tidemark.core.gate.ApplyLimit;
import tidemark.core.log.Frame;
import tidemark.core.log.QueueEnd;
import tidemark.core.log.QueueOffset;
import tidemark.core.quarantine.TableFailureException;
import tidemark.core.versions.schedule.ScheduledChannel.LimitAndEnd;
import tidemark.core.versions.schedule.TentativeBatch;
import tidemark.core.versions.schedule.Turn;
import tidemark.node.RateLimitedLog;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.task.Retry;
import tidemark.node.io.replica.ChannelPosition;
import tidemark.node.io.replica.Replica;
import tidemark.node.io.replica.ddl.SchemaChangeException;
import tidemark.node.role.apply.write.ReplicaBackends;

/** A thread and a connection: takes some channels, reads their frames, and commits one batch. */
final class ApplyConnection {
  private static final Logger LOG = LoggerFactory.getLogger(ApplyConnection.class);
  private static final long SLOW_NANOS = Duration.ofMillis(300).toNanos();

  /** How often rows are written beside a schema change. Fewer pieces take fewer statements. */
  private static final long PIECE_NANOS = Duration.ofMillis(25).toNanos();

  private record Activity(List<AssignedChannel> channels, long sinceNanos, boolean reading) {}

  /** A batch that may commit once {@code previous} has. */
  private record PipelinedBatch(
      Batch batch, ChannelPosition position, Future<?> previous, CompletableFuture<Void> ended) {}

  private final ApplySession session;
  private final LargeItemPermit largeItem;
  private final RateLimitedLog problemLog;
  private volatile Optional<Activity> activity = Optional.empty();
  private int tablesOfTurn;

  ApplyConnection(ApplySession session, LargeItemPermit largeItem, RateLimitedLog problemLog) {
    this.largeItem = largeItem;
    this.session = session;
    this.problemLog = problemLog;
  }

  /** Takes the turns of the connection with this number. */
  void run(SchedulerDriver scheduler, int number) throws Exception {
    session.watchChanges(scheduler::changeMoved);
    while (true) {
      session.renewIfDue();
      Optional<Turn<AssignedChannel>> next = scheduler.take(number);
      if (next.isEmpty()) {
        session.abandonPlans();
        continue;
      }
      Turn<AssignedChannel> turn = next.get();
      Optional<PipelinedBatch> pipelined = Optional.empty();
      tablesOfTurn = 0;
      try {
        if (turn.tentative()) {
          writeBeforeGate(turn, scheduler);
        } else if (turn.beside().isPresent()) {
          writeBeside(turn.beside().get(), turn, scheduler);
        } else {
          pipelined = workOrContain(turn);
        }
      } catch (InterruptedException e) {
        throw e;
      } catch (Exception e) {
        failed(turn, e);
      } finally {
        session.abandonChange();
        scheduler.boundFrames(turn);
        largeItem.release();
      }
      if (pipelined.isPresent()) {
        scheduler.passOn(turn, tablesOfTurn);
        writeBatch(pipelined.get());
        session.abandonChange();
        scheduler.finishPassedOn(turn);
      } else {
        sleep();
        scheduler.finish(turn, tablesOfTurn);
      }
    }
  }

  /** A failure is not analysed here. If it recurs under the gate, it is analysed then. */
  private void writeBeforeGate(Turn<AssignedChannel> turn, SchedulerDriver scheduler)
      throws SQLException, InterruptedException {
    activity = Optional.of(new Activity(turn.channels(), System.nanoTime(), false));
    TentativeBatch tentative = new TentativeBatch(turn.channels());
    Batch batch = newBatch(turn);
    Map<AssignedChannel, ChannelPosition> moved = new LinkedHashMap<>();
    for (int i = 0; i < turn.channels().size(); i++) {
      fill(turn.channels().get(i), batch, tentative.limits().get(i), turn.batchBytes(), moved);
    }
    tablesOfTurn = batch.firstCommits().size();
    session.write(batch, List.copyOf(moved.values()));
    sleep();
    boolean mayCommit = scheduler.awaitGate(tentative);
    activity = Optional.of(new Activity(turn.channels(), System.nanoTime(), false));
    if (mayCommit) {
      session.commitWritten();
      committed(moved);
    } else {
      session.rollBack();
      tentative.rolledBack();
    }
  }

  /**
   * Writes past the change's barriers for as long as it is being made, and commits after it. A
   * failure is not analysed here either: the channels go back to the barrier, and wait there.
   */
  private void writeBeside(
      PendingChange change, Turn<AssignedChannel> turn, SchedulerDriver scheduler)
      throws Exception {
    AssignedChannel first = turn.channels().get(0);
    try {
      activity = Optional.of(new Activity(turn.channels(), System.nanoTime(), false));
      Batch batch = session.beginBeside(change, halvings(turn));
      Map<AssignedChannel, ChannelPosition> moved = writeUntilEndOf(change, batch, turn, scheduler);
      if (change.hasCommitted()) {
        first.lastPipelined().get();
        first.collectPipelined();
        activity = Optional.of(new Activity(turn.channels(), System.nanoTime(), false));
        session.commitRest(batch, List.copyOf(moved.values()));
        committed(moved);
        return;
      }
    } catch (InterruptedException e) {
      throw e;
    } catch (Exception e) {
      if (Retry.unwrap(e) instanceof SQLException sql && Database.isUnavailable(sql)) {
        throw sql;
      }
      LOG.debug("cannot write beside a schema change", e);
      change.end(false);
    }
    session.rollBack();
    sleep();
    first.lastPipelined().get(); // If the change is this channel's own, so is its failure.
    turn.channels().forEach(AssignedChannel::restart);
  }

  private Map<AssignedChannel, ChannelPosition> writeUntilEndOf(
      PendingChange change, Batch batch, Turn<AssignedChannel> turn, SchedulerDriver scheduler)
      throws Exception {
    List<AssignedChannel> channels = turn.channels();
    Map<AssignedChannel, ChannelPosition> moved = new LinkedHashMap<>();
    do {
      long began = System.nanoTime();
      List<LimitAndEnd> grants = channels.stream().map(AssignedChannel::limitAndEnd).toList();
      activity = Optional.of(new Activity(channels, System.nanoTime(), true));
      read(turn, grants);
      activity = Optional.of(new Activity(channels, System.nanoTime(), false));
      for (int i = 0; i < channels.size(); i++) {
        AssignedChannel channel = channels.get(i);
        if (!channel.worker().hasLargeBody()) {
          ChannelProgress progress =
              channel
                  .worker()
                  .fill(
                      batch, grants.get(i).applyLimit(), session, turn.batchBytes(), turn.beside());
          moved.put(channel, channel.position().next(progress));
        }
      }
      session.writePiece(batch.takeAllBut(change.changedTables()));
      sleep();
      scheduler.awaitEnd(change, began + PIECE_NANOS);
    } while (change.isOpen());
    return moved;
  }

  private Batch newBatch(Turn<AssignedChannel> turn) {
    return session.newBatch(halvings(turn));
  }

  private static int halvings(Turn<AssignedChannel> turn) {
    return turn.channels().stream().mapToInt(AssignedChannel::halvings).max().orElse(0);
  }

  /** Returns whether the channel has anything to commit. If so, it is added to {@code moved}. */
  private boolean fill(
      AssignedChannel channel,
      Batch batch,
      ApplyLimit limit,
      long maxBytes,
      Map<AssignedChannel, ChannelPosition> moved) {
    int steps = batch.stepCount();
    long effort = batch.effort();
    ChannelProgress progress = channel.worker().fill(batch, limit, session, maxBytes);
    channel.filled(batch, progress, batch.effort() - effort);
    // Removing chunks that were wholly rolled back is work that the progress does not show.
    boolean hasMoved = !progress.equals(channel.progress()) || batch.stepCount() > steps;
    if (hasMoved) {
      moved.put(channel, channel.position().next(progress));
    }
    return hasMoved;
  }

  private synchronized void committed(Map<AssignedChannel, ChannelPosition> moved) {
    activity = Optional.empty();
    moved.forEach((channel, position) -> channel.committed(position.progress()));
  }

  private Optional<PipelinedBatch> workOrContain(Turn<AssignedChannel> turn) throws Exception {
    try {
      return work(turn);
    } catch (TableFailureException e) {
      session.isolateFailure(e);
      turn.channels().forEach(AssignedChannel::restart);
      return Optional.empty();
    }
  }

  /** Returns the batch, uncommitted, if another connection may fill the next one meanwhile. */
  private Optional<PipelinedBatch> work(Turn<AssignedChannel> turn) throws Exception {
    List<AssignedChannel> channels = turn.channels();
    activity = Optional.of(new Activity(channels, System.nanoTime(), false));
    if (claim(channels) && channels.size() > 1) {
      // How much work each channel has is known only now, so schedule them again.
      return Optional.empty();
    }
    // The gate may move meanwhile; what is read and what is applied must go by one apply limit.
    List<LimitAndEnd> grants = channels.stream().map(AssignedChannel::limitAndEnd).toList();
    activity = Optional.of(new Activity(channels, System.nanoTime(), true));
    boolean hasRead = read(turn, grants);
    hasRead |= readLargeBody(channels.get(0), grants.get(0).end());
    activity = Optional.of(new Activity(channels, System.nanoTime(), false));

    Batch batch = newBatch(turn);
    Map<AssignedChannel, ChannelPosition> moved = new LinkedHashMap<>();
    for (int i = 0; i < channels.size(); i++) {
      AssignedChannel channel = channels.get(i);
      if (i > 0) {
        hasRead |= readLargeBody(channel, grants.get(i).end());
      }
      if (fill(channel, batch, grants.get(i).applyLimit(), turn.batchBytes(), moved)) {
        if (largeItem.isHeld()) {
          break; // The permit is for one item. The other channels get another turn.
        }
      } else if ((!hasRead || channel.worker().awaited().isPresent()) && !batch.isFull()) {
        channel.awaitOthers(System.nanoTime());
        Optional<AwaitedRow> overdue = channel.overdueRow();
        if (overdue.isPresent()
            && channel.givesUpRow(session.inquire(overdue.get(), channel.position()))) {
          throw overdue.get().failure();
        }
      }
    }
    tablesOfTurn = batch.firstCommits().size();
    return commit(turn, batch, moved);
  }

  /**
   * Commits the batch. A channel with pipelined batches is scheduled alone, so only the first
   * channel can have any.
   */
  private Optional<PipelinedBatch> commit(
      Turn<AssignedChannel> turn, Batch batch, Map<AssignedChannel, ChannelPosition> moved)
      throws Exception {
    AssignedChannel first = turn.channels().get(0);
    for (Future<?> earlier : first.pipelinedWithRowsOf(batch)) {
      earlier.get();
    }
    first.collectPipelined();
    Future<?> previous = first.lastPipelined();
    if (moved.isEmpty()) {
      previous.get();
    } else if (turn.channels().size() == 1 && first.mayPipeline()) {
      CompletableFuture<Void> ended = new CompletableFuture<>();
      first.pipeline(batch, moved.get(first).progress(), ended);
      return Optional.of(new PipelinedBatch(batch, moved.get(first), previous, ended));
    } else {
      List<ChannelPosition> positions = List.copyOf(moved.values());
      try {
        session.commit(batch, positions, turn.longLockWait(), previous);
      } catch (SQLException e) {
        // With batches still in the pipeline, fail now; this batch is analysed when it is retried
        // by itself.
        if (!Database.isRejection(e)
            || !first.pipelined().isEmpty()
            || !session.isolateFailure(batch, positions)) {
          throw e;
        }
        turn.channels().forEach(AssignedChannel::restart);
        return Optional.empty();
      }
    }
    first.collectPipelined();
    committed(moved);
    return Optional.empty();
  }

  /** Writes a batch whose channel another connection may have by now. */
  private void writeBatch(PipelinedBatch pipelined) throws InterruptedException {
    try {
      session.commit(pipelined.batch(), List.of(pipelined.position()), false, pipelined.previous());
      sleep();
      pipelined.ended().complete(null);
    } catch (SQLException | ExecutionException | RuntimeException e) {
      sleep();
      pipelined.ended().completeExceptionally(e);
    }
  }

  private synchronized void sleep() {
    activity = Optional.empty();
  }

  /** Claims the channels that are not yet claimed, and returns whether there were any. */
  private boolean claim(List<AssignedChannel> channels) throws SQLException {
    Map<Integer, AssignedChannel> unclaimed = new HashMap<>();
    for (AssignedChannel channel : channels) {
      if (!channel.isClaimed()) {
        unclaimed.put(channel.id, channel);
      }
    }
    if (!unclaimed.isEmpty()) {
      for (ChannelPosition stored :
          session.claim(
              List.copyOf(unclaimed.keySet()), channels.get(0).consecutiveFailures() > 1)) {
        unclaimed.get(stored.channel()).claimed(stored);
      }
    }
    return !unclaimed.isEmpty();
  }

  /**
   * Takes the pushed frames, and reads the rest from all the queues in parallel. Returns whether
   * any frames came.
   */
  private boolean read(Turn<AssignedChannel> turn, List<LimitAndEnd> grants) throws Exception {
    Map<AssignedChannel, CompletableFuture<List<Frame>>> reads = new LinkedHashMap<>();
    for (int i = 0; i < grants.size(); i++) {
      AssignedChannel channel = turn.channels().get(i);
      QueueEnd end = grants.get(i).end();
      QueueOffset received = channel.worker().received();
      long buffered = received.bytes() - channel.progress().cursor().frame().bytes();
      if (received.frames() < end.tail().frames()
          && !channel.worker().isAmidBody()
          && (buffered < turn.batchBytes() / 2 || channel.worker().needsFrames())) {
        reads.put(channel, channel.read(end, turn.batchBytes()));
      }
    }
    for (Map.Entry<AssignedChannel, CompletableFuture<List<Frame>>> read : reads.entrySet()) {
      AssignedChannel channel = read.getKey();
      read.getValue().get().forEach(channel.worker()::receive);
      if (turn.mayReadAhead()) {
        channel.readAhead(channel.limitAndEnd().end(), turn.batchBytes());
      }
    }
    return !reads.isEmpty();
  }

  /**
   * Waits for the permit if a body that spans frames is next, and reads the rest of it. Returns
   * whether any frames came.
   */
  private boolean readLargeBody(AssignedChannel channel, QueueEnd end) throws Exception {
    Worker worker = channel.worker();
    long before = worker.received().frames();
    if (worker.hasLargeBody()) {
      largeItem.acquire();
      while (worker.needsFrames() && worker.received().frames() < end.tail().frames()) {
        channel.queue.read(worker.received().frames(), end, 1).get().forEach(worker::receive);
      }
    }
    return worker.received().frames() > before;
  }

  private void failed(Turn<AssignedChannel> turn, Exception failure) throws SQLException {
    Throwable cause = Retry.unwrap(failure);
    if (cause instanceof SQLException sql && Database.isUnavailable(sql)) {
      throw sql;
    }
    boolean isRetriedAlone = turn.channels().get(0).hasPipelinedSlice();
    turn.channels().forEach(AssignedChannel::failed);
    // With several channels, the one at fault is unknown. A lock wait is reported by watch.
    if (turn.channels().size() == 1
        && !isRetriedAlone
        && !(cause instanceof SQLException sql && Database.isLockWait(sql))) {
      AssignedChannel channel = turn.channels().get(0);
      ChannelProblem.Kind kind =
          cause instanceof SchemaChangeException
              ? ChannelProblem.Kind.SCHEMA_CHANGE
              : cause instanceof OtherChangesException
                  ? ChannelProblem.Kind.PART_LOST
                  : ChannelProblem.Kind.OTHER;
      if (cause instanceof SQLException && kind == ChannelProblem.Kind.OTHER) {
        channel.halveBatches();
      }
      channel.setProblem(kind, Retry.reason(cause));
      channel.restAfterFailure(System.nanoTime());
      // To a node that was away, frames and rows seem to be missing. Its next claim shows why.
      if (!(cause instanceof ProblemException) || channel.consecutiveFailures() > 1) {
        warn(channel, " cannot go on: ", kind, Retry.reason(cause));
      }
      if (cause instanceof RuntimeException
          && !(cause instanceof ProblemException)
          && problemLog.isDue(cause.toString())) {
        LOG.warn("this is a bug in Tidemark", cause);
      }
    }
  }

  private void warn(
      AssignedChannel channel, String verb, ChannelProblem.Kind kind, String problem) {
    boolean own = kind != ChannelProblem.Kind.SCHEMA_CHANGE;
    problemLog.warn(problem, own ? "channel " + channel.id + verb + problem : problem);
  }

  /**
   * Records on the channels of a slow batch what it is waiting for, and fails if its connection is
   * lost. Called from another thread.
   */
  void watch(ReplicaBackends backends) throws SQLException {
    Optional<Activity> slow =
        activity.filter(now -> System.nanoTime() - now.sinceNanos() > SLOW_NANOS);
    if (slow.isEmpty()) {
      return;
    }
    boolean reading = slow.get().reading();
    if (!reading) {
      requireServed(slow.get(), backends);
    }
    String usual = reading ? "reading the channel's queue is slow" : ChannelProblem.SLOW_BATCH;
    Optional<ReplicaBackends.Delay> known =
        reading
            ? Optional.empty()
            : backends.explain(session.backendPid(), session.currentChange());
    ReplicaBackends.Delay delay =
        known.orElse(new ReplicaBackends.Delay(ChannelProblem.Kind.OTHER, usual, false));
    if (delay.blocked()) {
      warn(slow.get().channels().get(0), ": ", delay.kind(), delay.reason());
    }
    synchronized (this) {
      if (activity.equals(slow)) {
        for (AssignedChannel channel : slow.get().channels()) {
          if (channel.lockHolders.isNews(delay.blocked()) || channel.problem.isEmpty()) {
            channel.noteDelay(delay);
          }
        }
      }
    }
  }

  /**
   * A connection is lost if we wait for the server while that waits for us. It is judged by its
   * channel, since it may also be waiting for that channel's batch on another connection. One that
   * waits for its turn at a large item has asked the server nothing.
   */
  private void requireServed(Activity slow, ReplicaBackends backends) throws SQLException {
    long now = System.nanoTime();
    long silentNanos = Math.min(now - slow.sinceNanos(), now - slow.channels().get(0).servedNanos);
    if (largeItem.isAwaited() || backends.isWorking(session.backendPid())) {
      slow.channels().forEach(channel -> channel.servedNanos = now);
    } else if (silentNanos > Replica.NETWORK_TIMEOUT.toNanos()) {
      throw new SQLException("the replica neither works on a batch nor answers it", "08006");
    }
  }
}
