package tidemark.node.role.apply;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import tidemark.core.controller.Assignment;
import tidemark.core.controller.AssignmentLimit;
import tidemark.core.controller.AssignmentProgress;
import tidemark.core.controller.ChannelProblem;
import tidemark.core.gate.ApplyLimit;
import tidemark.core.log.FrameItem;
import tidemark.core.log.QueueEnd;
import tidemark.core.log.TimedLsn;
import tidemark.core.publish.ResolvedLsn;
import tidemark.node.base.task.Signal;

/**
 * Decides which channels a free apply connection takes next. It goes round-robin, so that none
 * starves, unless a large part has {@link LargePartPriority}.
 */
final class ChannelScheduler {
  /**
   * One transaction takes a connection's share of all waiting work, within these bounds; see {@link
   * Batch#effort}. Below the lower bound, the cost of the transaction would outweigh that of its
   * rows.
   */
  private static final long MIN_UNIT_EFFORT = 128;

  private static final long MAX_UNIT_EFFORT = 2000;

  /**
   * More connections than this are used only when the transactions have reached their maximum size.
   */
  private static final int USUAL_MAX_CONNECTIONS = 16;

  private static final int UNIT_CHANNELS = 256;
  private static final long READ_AHEAD_BYTES = 48 << 20;
  private static final long SMALLEST_BATCH_BYTES = 32 << 10;
  private static final long LARGEST_BATCH_BYTES = 512 << 10;

  /**
   * The channels of one transaction.
   *
   * @param longLockWait the channel has failed even alone, and may now wait long for a lock
   */
  record WorkUnit(List<AssignedChannel> channels, boolean longLockWait, long batchBytes) {}

  private final Assignment placement;
  private final List<AssignedChannel> channels;
  private final Signal progressed;
  private final long batchBytes;
  private final long reportIntervalNanos;
  private final LargePartPriority priority;
  private final ReentrantLock lock = new ReentrantLock();

  private final IdleConnections idle = new IdleConnections(lock);
  private int next;
  private long unitEffort = MIN_UNIT_EFFORT;
  private int longLockWaits;

  /** The size of the frames that all channels kept after their last turns. */
  private long heldBytes;

  /**
   * Starts at an arbitrary value, so that the gate sees a change when a new scheduler replaces an
   * old one.
   */
  private final AtomicLong finishedUnits = new AtomicLong(System.nanoTime());

  private TimedLsn lowestResolved = TimedLsn.ZERO;

  /** Since when an advance of the lowest resolved LSN has gone unreported to the gate. */
  private OptionalLong unreportedSinceNanos = OptionalLong.empty();

  ChannelScheduler(
      Assignment placement, List<AssignedChannel> channels, Signal progressed, Duration round) {
    reportIntervalNanos = round.toNanos();
    this.placement = placement;
    this.channels = channels;
    this.progressed = progressed;
    priority = new LargePartPriority(channels);
    batchBytes = batchBytes(channels.size());
  }

  static long batchBytes(int channels) {
    return Math.max(
        SMALLEST_BATCH_BYTES, Math.min(LARGEST_BATCH_BYTES, READ_AHEAD_BYTES / channels));
  }

  void setApplyLimit(AssignmentLimit limit) {
    lock.lock();
    try {
      long waiting = 0;
      for (int i = 0; i < channels.size(); i++) {
        QueueEnd end = limit.ends().get(i);
        channels.get(i).limitAndEnd =
            new AssignedChannel.LimitAndEnd(
                new ApplyLimit(limit.gate(), limit.limit(), end.tail()), end);
        channels.get(i).advanceWithoutWriting();
        waiting += channels.get(i).waitingEffort();
      }
      unitEffort =
          Math.max(
              MIN_UNIT_EFFORT,
              Math.min(
                  MAX_UNIT_EFFORT,
                  waiting / Math.min(USUAL_MAX_CONNECTIONS, placement.connections())));
      announce();
      wakeConnections(System.nanoTime());
    } finally {
      idle.unlock();
    }
  }

  WorkUnit take() throws InterruptedException {
    lock.lock();
    try {
      while (true) {
        long now = System.nanoTime();
        List<AssignedChannel> group =
            priority
                .next(channel -> isReady(channel, now))
                .map(List::of)
                .orElseGet(() -> gather(now));
        group.forEach(channel -> channel.onConnection = true);
        if (!group.isEmpty()) {
          boolean longLockWait = group.get(0).consecutiveFailures > 1;
          longLockWaits += longLockWait ? 1 : 0;
          // This connection may stay busy for long, so wake others. The shorter the transactions,
          // the sooner a page's dead rows make room for updates.
          wakeConnections(now);
          boolean staged = group.get(0).isAmidPart();
          return new WorkUnit(
              group, longLockWait, staged ? FrameItem.Chunk.FULL_BYTES : batchBytes);
        }
        idle.await(untilBackoffEnds(now));
      }
    } finally {
      idle.unlock();
    }
  }

  /**
   * Ends a turn. A channel keeps more than its share of the frames only while all together are
   * within the bound. Otherwise it reads them again, so none ever waits for room.
   */
  void boundFrames(WorkUnit work) {
    lock.lock();
    try {
      for (AssignedChannel channel : work.channels()) {
        heldBytes -= channel.heldBytes;
        channel.keepFramesWithin(Math.max(batchBytes, READ_AHEAD_BYTES - heldBytes));
        heldBytes += channel.heldBytes;
      }
    } finally {
      idle.unlock();
    }
  }

  void finish(WorkUnit work) {
    lock.lock();
    try {
      for (AssignedChannel channel : work.channels()) {
        channel.onConnection = false;
        channel.advanceWithoutWriting();
        priority.finished(channel);
      }
      longLockWaits -= work.longLockWait() ? 1 : 0;
      finishedUnits.incrementAndGet();
      announce();
    } finally {
      idle.unlock();
    }
  }

  /**
   * Releases the channel of a connection that is still writing, and wakes another connection to
   * take it.
   */
  void passOn(WorkUnit work) {
    lock.lock();
    try {
      finish(work);
      wakeConnections(System.nanoTime());
    } finally {
      idle.unlock();
    }
  }

  AssignmentProgress progressReport(long epoch) {
    // Read first, so that a later resolved LSN always comes with a later count.
    long sofar = finishedUnits.get();
    List<ResolvedLsn> resolved = new ArrayList<>();
    List<ChannelProblem> problems = new ArrayList<>();
    for (AssignedChannel channel : channels) {
      resolved.add(channel.resolved);
      channel.problem.ifPresent(problems::add);
    }
    return new AssignmentProgress(placement.copy(), epoch, sofar, resolved, problems);
  }

  /**
   * Each progress report makes the gate commit, so partial progress is delayed by up to one report
   * interval.
   */
  private void announce() {
    TimedLsn lowest = TimedLsn.MAX;
    for (AssignedChannel channel : channels) {
      lowest = lowest.floor(channel.resolved.timedLsn());
    }
    if (lowest.equals(lowestResolved)) {
      return;
    }
    long now = System.nanoTime();
    unreportedSinceNanos = OptionalLong.of(unreportedSinceNanos.orElse(now));
    if (now - unreportedSinceNanos.getAsLong() >= reportIntervalNanos
        || channels.stream().noneMatch(channel -> channel.onConnection || isReady(channel, now))) {
      lowestResolved = lowest;
      unreportedSinceNanos = OptionalLong.empty();
      progressed.raise();
    }
  }

  /**
   * Wakes enough connections for the ready channels, and at least one if any channel is backing
   * off.
   */
  private void wakeConnections(long now) {
    boolean ready = false;
    long effort = 0;
    for (AssignedChannel channel : channels) {
      if (isReady(channel, now)) {
        ready = true;
        effort += Math.min(unitEffort, channel.backlog());
      }
    }
    idle.call(
        ready || untilBackoffEnds(now) < Long.MAX_VALUE ? Math.max(1, effort / unitEffort) : 0);
  }

  private List<AssignedChannel> gather(long now) {
    List<AssignedChannel> group = new ArrayList<>();
    long effort = 0;
    for (int seen = 0;
        seen < channels.size() && effort < unitEffort && group.size() < UNIT_CHANNELS;
        seen++) {
      AssignedChannel channel = channels.get(next);
      if (isReady(channel, now)) {
        long size = channel.consecutiveFailures > 0 ? unitEffort : channel.backlog();
        if (!group.isEmpty() && (size >= unitEffort || effort + size / 2 > unitEffort)) {
          break;
        }
        group.add(channel);
        effort += size;
      }
      next = (next + 1) % channels.size();
    }
    return group;
  }

  /** Channels that wait for locks get half of the connections at most. */
  private boolean isReady(AssignedChannel channel, long now) {
    return !channel.onConnection
        && now - channel.backOffUntilNanos >= 0
        && (channel.consecutiveFailures <= 1
            || longLockWaits < Math.max(1, placement.connections() / 2))
        && channel.hasWork();
  }

  private long untilBackoffEnds(long now) {
    long shortest = Long.MAX_VALUE;
    for (AssignedChannel channel : channels) {
      if (!channel.onConnection && channel.backOffUntilNanos - now > 0) {
        shortest = Math.min(shortest, channel.backOffUntilNanos - now);
      }
    }
    return shortest;
  }
}
