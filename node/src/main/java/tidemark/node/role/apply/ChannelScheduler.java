package tidemark.node.role.apply;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import tidemark.core.gate.ApplyLimit;
import tidemark.core.log.FrameItem;
import tidemark.core.log.TimedLsn;
import tidemark.core.publish.ResolvedLsn;
import tidemark.node.base.task.Signal;
import tidemark.node.io.cluster.Message;
import tidemark.node.io.cluster.QueueEnd;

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
  private static final long LEAST_TURN = 128;

  private static final long MOST_TURN = 2000;

  /**
   * More connections than this are used only when the transactions have reached their maximum size.
   */
  private static final int SHARERS = 16;

  private static final int TURN_CHANNELS = 256;
  private static final long READ_AHEAD_BYTES = 48 << 20;
  private static final long SMALLEST_BATCH_BYTES = 32 << 10;
  private static final long LARGEST_BATCH_BYTES = 512 << 10;

  /**
   * The channels of one transaction.
   *
   * @param patient the channel has failed even alone, and may now wait long for a lock
   */
  record Turn(List<AssignedChannel> channels, boolean patient, long batchBytes) {}

  private final Message.Placement placement;
  private final List<AssignedChannel> channels;
  private final Signal progressed;
  private final long batchBytes;
  private final long roundNanos;
  private final LargePartPriority priority;
  private final ReentrantLock lock = new ReentrantLock();

  private final IdleConnections idle = new IdleConnections(lock);
  private int next;
  private long turnEffort = LEAST_TURN;
  private int patientTurns;

  /**
   * Starts at an arbitrary value, so that the gate sees a change when a new scheduler replaces an
   * old one.
   */
  private final AtomicLong turns = new AtomicLong(System.nanoTime());

  private TimedLsn lowestReach = TimedLsn.ZERO;

  /** Since when an advance of the lowest resolved LSN has gone unreported to the gate. */
  private OptionalLong untoldNanos = OptionalLong.empty();

  ChannelScheduler(
      Message.Placement placement,
      List<AssignedChannel> channels,
      Signal progressed,
      Duration round) {
    roundNanos = round.toNanos();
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

  void clear(Message.Cleared cleared) {
    lock.lock();
    try {
      long waiting = 0;
      for (int i = 0; i < channels.size(); i++) {
        QueueEnd end = cleared.ends().get(i);
        channels.get(i).grant =
            new AssignedChannel.Grant(
                new ApplyLimit(cleared.gate(), cleared.limit(), end.tail()), end);
        channels.get(i).coast();
        waiting += channels.get(i).waitingEffort();
      }
      turnEffort =
          Math.max(
              LEAST_TURN,
              Math.min(MOST_TURN, waiting / Math.min(SHARERS, placement.connections())));
      announce();
      callLanes(System.nanoTime());
    } finally {
      idle.unlock();
    }
  }

  Turn take() throws InterruptedException {
    lock.lock();
    try {
      while (true) {
        long now = System.nanoTime();
        List<AssignedChannel> group =
            priority
                .next(channel -> isReady(channel, now))
                .map(List::of)
                .orElseGet(() -> gather(now));
        group.forEach(channel -> channel.inLane = true);
        if (!group.isEmpty()) {
          boolean patient = group.get(0).strikes > 1;
          patientTurns += patient ? 1 : 0;
          // This connection may stay busy for long, so wake others. The shorter the transactions,
          // the sooner a page's dead rows make room for updates.
          callLanes(now);
          boolean staged = group.get(0).isAmidPart();
          return new Turn(group, patient, staged ? FrameItem.Chunk.FULL_BYTES : batchBytes);
        }
        idle.await(untilRested(now));
      }
    } finally {
      idle.unlock();
    }
  }

  void finish(Turn turn) {
    lock.lock();
    try {
      for (AssignedChannel channel : turn.channels()) {
        channel.inLane = false;
        channel.coast();
        priority.finished(channel);
      }
      patientTurns -= turn.patient() ? 1 : 0;
      turns.incrementAndGet();
      announce();
    } finally {
      idle.unlock();
    }
  }

  /**
   * Releases the channel of a connection that is still writing, and wakes another connection to
   * take it.
   */
  void passOn(Turn turn) {
    lock.lock();
    try {
      finish(turn);
      callLanes(System.nanoTime());
    } finally {
      idle.unlock();
    }
  }

  Message.Reached reached(long epoch) {
    // Read first, so that a later resolved LSN always comes with a later count.
    long sofar = turns.get();
    List<ResolvedLsn> reaches = new ArrayList<>();
    List<Message.Trouble> troubles = new ArrayList<>();
    for (AssignedChannel channel : channels) {
      reaches.add(channel.reach);
      channel.trouble.ifPresent(troubles::add);
    }
    return new Message.Reached(placement.copy(), epoch, sofar, reaches, troubles);
  }

  /**
   * Each progress report makes the gate commit, so partial progress is delayed by up to one report
   * interval.
   */
  private void announce() {
    TimedLsn lowest = TimedLsn.MAX;
    for (AssignedChannel channel : channels) {
      lowest = lowest.floor(channel.reach.moment());
    }
    if (lowest.equals(lowestReach)) {
      return;
    }
    long now = System.nanoTime();
    untoldNanos = OptionalLong.of(untoldNanos.orElse(now));
    if (now - untoldNanos.getAsLong() >= roundNanos
        || channels.stream().noneMatch(channel -> channel.inLane || isReady(channel, now))) {
      lowestReach = lowest;
      untoldNanos = OptionalLong.empty();
      progressed.raise();
    }
  }

  /**
   * Wakes enough connections for the ready channels, and at least one if any channel is backing
   * off.
   */
  private void callLanes(long now) {
    boolean ready = false;
    long effort = 0;
    for (AssignedChannel channel : channels) {
      if (isReady(channel, now)) {
        ready = true;
        effort += Math.min(turnEffort, channel.backlog());
      }
    }
    idle.call(ready || untilRested(now) < Long.MAX_VALUE ? Math.max(1, effort / turnEffort) : 0);
  }

  private List<AssignedChannel> gather(long now) {
    List<AssignedChannel> group = new ArrayList<>();
    long effort = 0;
    for (int seen = 0;
        seen < channels.size() && effort < turnEffort && group.size() < TURN_CHANNELS;
        seen++) {
      AssignedChannel channel = channels.get(next);
      if (isReady(channel, now)) {
        long size = channel.strikes > 0 ? turnEffort : channel.backlog();
        if (!group.isEmpty() && (size >= turnEffort || effort + size / 2 > turnEffort)) {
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
    return !channel.inLane
        && now - channel.restUntilNanos >= 0
        && (channel.strikes <= 1 || patientTurns < Math.max(1, placement.connections() / 2))
        && channel.hasWork();
  }

  private long untilRested(long now) {
    long shortest = Long.MAX_VALUE;
    for (AssignedChannel channel : channels) {
      if (!channel.inLane && channel.restUntilNanos - now > 0) {
        shortest = Math.min(shortest, channel.restUntilNanos - now);
      }
    }
    return shortest;
  }
}
