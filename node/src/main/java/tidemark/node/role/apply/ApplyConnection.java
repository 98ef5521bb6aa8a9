package tidemark.node.role.apply;

import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import tidemark.core.apply.Batch;
import tidemark.core.apply.ChannelProgress;
import tidemark.core.log.Frame;
import tidemark.core.log.QueueOffset;
import tidemark.core.quarantine.TableFailureException;
import tidemark.node.RateLimitedLog;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.task.Retry;
import tidemark.node.io.cluster.Message;
import tidemark.node.io.cluster.QueueEnd;
import tidemark.node.io.replica.ChannelPosition;
import tidemark.node.io.replica.ddl.SchemaChangeException;
import tidemark.node.role.apply.write.ApplySession;
import tidemark.node.role.apply.write.ReplicaBackends;

/** A thread and a connection: takes some channels, reads their frames, and commits one batch. */
final class ApplyConnection {
  private static final long FAILURE_REST_NANOS = Duration.ofMillis(500).toNanos();
  private static final long FEED_NANOS = Duration.ofMillis(3).toNanos();
  private static final long SLOW_NANOS = Duration.ofMillis(300).toNanos();

  private record Activity(List<AssignedChannel> channels, long sinceNanos, boolean reading) {}

  private final ApplySession session;

  private final RateLimitedLog problemLog;
  private volatile Optional<Activity> activity = Optional.empty();

  ApplyConnection(ApplySession session, RateLimitedLog problemLog) {
    this.session = session;
    this.problemLog = problemLog;
  }

  void run(ChannelScheduler scheduler) throws Exception {
    while (true) {
      ChannelScheduler.Turn turn = scheduler.take();
      Optional<CommitPipeline.Leg> leg = Optional.empty();
      try {
        leg = workOrContain(turn);
      } catch (InterruptedException e) {
        throw e;
      } catch (Exception e) {
        failed(turn, e);
      }
      if (leg.isPresent()) {
        scheduler.passOn(turn);
        carry(leg.get());
      } else {
        rest();
        scheduler.finish(turn);
      }
    }
  }

  private Optional<CommitPipeline.Leg> workOrContain(ChannelScheduler.Turn turn) throws Exception {
    try {
      return work(turn);
    } catch (TableFailureException e) {
      session.contain(e);
      turn.channels().forEach(AssignedChannel::restart);
      return Optional.empty();
    }
  }

  /** Returns the batch, uncommitted, if another connection may fill the next one meanwhile. */
  private Optional<CommitPipeline.Leg> work(ChannelScheduler.Turn turn) throws Exception {
    List<AssignedChannel> channels = turn.channels();
    activity = Optional.of(new Activity(channels, System.nanoTime(), false));
    if (claim(channels) && channels.size() > 1) {
      // How much work each channel has is known only now, so schedule them again.
      return Optional.empty();
    }
    // The gate may move meanwhile; what is read and what is applied must go by one apply limit.
    List<AssignedChannel.Grant> grants = channels.stream().map(channel -> channel.grant).toList();
    activity = Optional.of(new Activity(channels, System.nanoTime(), true));
    boolean hasRead = read(turn, grants);
    activity = Optional.of(new Activity(channels, System.nanoTime(), false));

    Batch batch = session.newBatch();
    Map<AssignedChannel, ChannelPosition> moved = new LinkedHashMap<>();
    for (int i = 0; i < channels.size(); i++) {
      AssignedChannel channel = channels.get(i);
      int steps = batch.stepCount();
      long effort = batch.effort();
      ChannelProgress progress =
          channel.worker().fill(batch, grants.get(i).clearance(), session, turn.batchBytes());
      channel.filled(progress, batch.effort() - effort);
      // Removing chunks that were wholly rolled back is work that the progress does not show.
      if (!progress.equals(channel.position().progress()) || batch.stepCount() > steps) {
        moved.put(channel, channel.position().next(progress));
      } else if (!hasRead) {
        channel.awaitOthers();
      }
    }
    return commit(turn, batch, moved);
  }

  /**
   * Commits the batch. A channel with pipelined batches is scheduled alone, so only the first
   * channel can have any.
   */
  private Optional<CommitPipeline.Leg> commit(
      ChannelScheduler.Turn turn, Batch batch, Map<AssignedChannel, ChannelPosition> moved)
      throws Exception {
    AssignedChannel first = turn.channels().get(0);
    CommitPipeline pipeline = first.pipeline();
    pipeline.awaitRowsOf(batch);
    pipeline.takeCommitted().ifPresent(first::committed);
    if (moved.isEmpty()) {
      pipeline.last().get();
    } else if (turn.channels().size() == 1 && first.strikes == 0 && first.worker().mayFillAhead()) {
      return Optional.of(pipeline.add(batch, moved.get(first)));
    } else {
      List<ChannelPosition> positions = List.copyOf(moved.values());
      try {
        session.commit(batch, positions, turn.patient(), pipeline.last());
      } catch (SQLException e) {
        // With batches still in the pipeline, fail now; this batch is analysed when it is retried
        // by itself.
        if (!Database.isRejection(e) || !pipeline.isEmpty() || !session.contain(batch, positions)) {
          throw e;
        }
        turn.channels().forEach(AssignedChannel::restart);
        return Optional.empty();
      }
    }
    synchronized (this) {
      activity = Optional.empty();
      pipeline.takeCommitted().ifPresent(first::committed);
      moved.forEach(AssignedChannel::committed);
    }
    return Optional.empty();
  }

  /** Writes a batch whose channel another connection may have by now. */
  private void carry(CommitPipeline.Leg leg) throws InterruptedException {
    try {
      session.commit(leg.batch(), List.of(leg.position()), false, leg.previous());
      rest();
      leg.ended().complete(null);
    } catch (SQLException | ExecutionException | RuntimeException e) {
      rest();
      leg.ended().completeExceptionally(e);
    }
  }

  private synchronized void rest() {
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
          session.claim(List.copyOf(unclaimed.keySet()), channels.get(0).strikes > 1)) {
        unclaimed.get(stored.channel()).claimed(stored);
      }
    }
    return !unclaimed.isEmpty();
  }

  /**
   * Takes the pushed frames, and reads the rest from all the queues in parallel. Returns whether
   * any frames came.
   */
  private boolean read(ChannelScheduler.Turn turn, List<AssignedChannel.Grant> grants)
      throws Exception {
    long fedByNanos = System.nanoTime() + FEED_NANOS;
    Map<AssignedChannel, CompletableFuture<List<Frame>>> reads = new LinkedHashMap<>();
    for (int i = 0; i < grants.size(); i++) {
      AssignedChannel channel = turn.channels().get(i);
      QueueEnd end = grants.get(i).end();
      QueueOffset received = channel.worker().received();
      long buffered = received.bytes() - channel.position().progress().cursor().frame().bytes();
      if (received.frames() < end.tail().frames()
          && (buffered < turn.batchBytes() / 2 || channel.worker().needsFrames())) {
        List<Frame> fed = channel.tray.take(received.frames(), end.tail().frames(), fedByNanos);
        reads.put(
            channel,
            fed.isEmpty()
                ? channel.tray.race(
                    received.frames(),
                    channel.queue.read(received.frames(), end, turn.batchBytes()))
                : CompletableFuture.completedFuture(fed));
      }
    }
    for (Map.Entry<AssignedChannel, CompletableFuture<List<Frame>>> read : reads.entrySet()) {
      read.getValue().get().forEach(read.getKey().worker()::receive);
    }
    return !reads.isEmpty();
  }

  private void failed(ChannelScheduler.Turn turn, Exception failure) throws SQLException {
    Throwable cause = Retry.unwrap(failure);
    if (cause instanceof SQLException sql && Database.isAway(sql)) {
      throw sql;
    }
    turn.channels().forEach(AssignedChannel::failed);
    // With several channels, the one at fault is unknown. A lock wait is reported by explainDelay.
    if (turn.channels().size() == 1
        && !(cause instanceof SQLException sql && Database.isLockWait(sql))) {
      AssignedChannel channel = turn.channels().get(0);
      Message.Trouble.Kind kind =
          cause instanceof SchemaChangeException
              ? Message.Trouble.Kind.SCHEMA_CHANGE
              : Message.Trouble.Kind.OTHER;
      channel.setTrouble(kind, Retry.reason(cause));
      channel.restUntilNanos = System.nanoTime() + (channel.strikes > 1 ? FAILURE_REST_NANOS : 0);
      warn(channel, " cannot go on: ", kind, Retry.reason(cause));
    }
  }

  private void warn(
      AssignedChannel channel, String verb, Message.Trouble.Kind kind, String trouble) {
    boolean own = kind != Message.Trouble.Kind.SCHEMA_CHANGE;
    problemLog.warn(trouble, own ? "channel " + channel.id + verb + trouble : trouble);
  }

  /** Records on the channels of a slow batch what it is waiting for. Called from another thread. */
  void explainDelay(ReplicaBackends backends) throws SQLException {
    Optional<Activity> slow =
        activity.filter(now -> System.nanoTime() - now.sinceNanos() > SLOW_NANOS);
    if (slow.isEmpty()) {
      return;
    }
    boolean reading = slow.get().reading();
    String usual = reading ? "its queue is slow to read" : "the replica is slow to apply its batch";
    Optional<ReplicaBackends.Delay> known =
        reading ? Optional.empty() : backends.explain(session.backendPid());
    ReplicaBackends.Delay delay =
        known.orElse(new ReplicaBackends.Delay(Message.Trouble.Kind.OTHER, usual, false));
    if (delay.blocked()) {
      warn(slow.get().channels().get(0), ": ", delay.kind(), delay.reason());
    }
    synchronized (this) {
      if (activity.equals(slow)) {
        for (AssignedChannel channel : slow.get().channels()) {
          channel.setTrouble(delay.kind(), delay.reason());
        }
      }
    }
  }
}
