package tidemark.core.versions.schedule;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.IntUnaryOperator;
import tidemark.core.apply.PendingChange;
import tidemark.core.controller.AssignmentLimit;
import tidemark.core.gate.ApplyLimit;
import tidemark.core.log.Frame;
import tidemark.core.log.FrameItem;
import tidemark.core.log.QueueEnd;
import tidemark.core.log.TimedLsn;

/**
 * Gives turns to the connections of one assignment. After any event, and after {@link
 * #nanosUntilDue}, the caller must {@link #dispatch}.
 */
public final class Scheduler<C extends ScheduledChannel<?>> {
  /** With fewer tables, plans cost little, and fewer groups mean fewer transactions. */
  private static final int MIN_TABLES_PER_GROUP = 16;

  private static final int MIN_CONNECTIONS_PER_GROUP = 3;
  private static final long READ_AHEAD_BYTES = 48 << 20;
  private static final long SMALLEST_BATCH_BYTES = 32 << 10;
  private static final long LARGEST_BATCH_BYTES = 512 << 10;
  private static final long LARGEST_CACHE_BYTES = 1 << 20;

  private record Running(ChannelGroup<?> group, long sinceNanos, boolean hasFailed) {}

  private record Candidate<C extends ScheduledChannel<?>>(
      ChannelGroup<C> group, List<C> channels, boolean tentative, Urgency urgency) {}

  private final List<C> channels;
  private final Map<C, Integer> places = new HashMap<>();
  private final IntUnaryOperator plannedGroup;
  private final int connections;
  private final long reportIntervalNanos;

  /** The most that memory allows for a channel's {@link BacklogBatch}. */
  private final long backlogShareBytes;

  private final List<ChannelGroup<C>> groups = new ArrayList<>();

  /** By connection. */
  private final Map<Integer, Running> running = new HashMap<>();

  /** The places of the channels whose last turn ended in the middle of a part. */
  private final BitSet amidParts = new BitSet();

  /** The turns that have passed their channel on, and are still making its schema change. */
  private final Map<C, Turn<C>> changing = new HashMap<>();

  private Optional<PendingChange> pending = Optional.empty();
  private long turns;
  private int longLockWaits;

  /** The size of the frames that all channels kept after their last turns. */
  private long heldBytes;

  private long nanosUntilDue = Long.MAX_VALUE;
  private TimedLsn reported = TimedLsn.ZERO;

  /** Since when an advance of the lowest resolved LSN has gone unreported to the gate. */
  private OptionalLong unreportedSinceNanos = OptionalLong.empty();

  /**
   * {@code plannedGroup} is {@link tidemark.core.routing.RoutingPlan#groupOf}. One {@link
   * BacklogBatch} of each channel may have {@code backlogBytes} of frames together.
   */
  public Scheduler(
      List<C> channels,
      IntUnaryOperator plannedGroup,
      int connections,
      long backlogBytes,
      Duration reportInterval,
      long nowNanos) {
    this.channels = channels;
    this.plannedGroup = plannedGroup;
    this.connections = connections;
    backlogShareBytes =
        Math.max(
            Math.min(BacklogBatch.LEAST_BYTES, batchBytes(channels.size())),
            backlogBytes / channels.size());
    reportIntervalNanos = reportInterval.toNanos();
    for (C channel : channels) {
      places.put(channel, places.size());
      channel.restUntilNanos = nowNanos;
    }
    setTables(0);
  }

  /** How much each of so many channels may add to a batch that is no {@link BacklogBatch}. */
  public static long batchBytes(int channels) {
    return Math.max(
        SMALLEST_BATCH_BYTES, Math.min(LARGEST_BATCH_BYTES, READ_AHEAD_BYTES / channels));
  }

  /**
   * The capacity of each {@code FrameCache}, if so many channels share this much memory. It should
   * outlast a schema change: reading thousands of small frames back takes as long as writing them.
   */
  public static long cacheBytes(int channels, long sharedBytes) {
    return Math.max(
        batchBytes(channels) / 2, Math.min(LARGEST_CACHE_BYTES, sharedBytes / channels));
  }

  /** Takes the number of replicated tables. With few, it merges neighbouring groups of the plan. */
  public void setTables(int tables) {
    List<Integer> planned =
        channels.stream().map(channel -> plannedGroup.applyAsInt(channel.id)).distinct().toList();
    int wanted = Math.min(tables / MIN_TABLES_PER_GROUP, connections / MIN_CONNECTIONS_PER_GROUP);
    int count = Math.max(1, Math.min(planned.size(), wanted));
    if (count != groups.size()) {
      regroup(planned, count);
    }
    groups.forEach(group -> group.tables = tables / count);
  }

  private void regroup(List<Integer> planned, int count) {
    groups.clear();
    while (groups.size() < count) {
      groups.add(new ChannelGroup<>());
    }
    for (C channel : channels) {
      int nth = planned.indexOf(plannedGroup.applyAsInt(channel.id));
      groups.get(nth * count / planned.size()).channels.add(channel);
    }
    for (int connection = 0; connection < connections; connection++) {
      groups.get(connection % count).connections.add(connection);
    }
    for (int nth = 0; nth < count; nth++) {
      for (int distance = 1; distance < count; distance++) {
        List<Integer> others = groups.get((nth + distance) % count).connections;
        groups.get(nth).borrowable.addAll(others.subList(1, others.size()));
      }
    }
  }

  /** Whether the connection is used only while its group is behind. */
  public boolean isSpare(int connection) {
    return connection >= groups.size();
  }

  public void setApplyLimit(AssignmentLimit limit) {
    for (int i = 0; i < channels.size(); i++) {
      QueueEnd end = limit.ends().get(i);
      channels
          .get(i)
          .setLimit(
              new ScheduledChannel.LimitAndEnd(
                  new ApplyLimit(limit.gate(), limit.limit(), limit.base(), end.tail()), end));
    }
  }

  /** One of the connections is making these changes. The channels at their barrier may go on. */
  public void changeBegan(PendingChange change, long nowNanos) {
    pending = Optional.of(change);
    for (C channel : channels) {
      if (!channel.inTurn && channel.mayWriteBeside(change)) {
        channel.restUntilNanos = nowNanos;
      }
    }
  }

  /** Begins all the turns that can begin now. */
  public List<Turn<C>> dispatch(long nowNanos) {
    nanosUntilDue = Long.MAX_VALUE;
    if (running.size() == connections) {
      return List.of();
    }
    pending = pending.filter(PendingChange::isOpen);
    List<Candidate<C>> candidates = new ArrayList<>();
    groups.forEach(group -> addCandidates(group, candidates, nowNanos));
    candidates.sort(Comparator.comparing(Candidate::urgency));
    List<Turn<C>> begun = new ArrayList<>();
    List<Candidate<C>> unserved = new ArrayList<>();
    for (Candidate<C> candidate : candidates) {
      begin(candidate, candidate.group().connections, nowNanos)
          .ifPresentOrElse(begun::add, () -> unserved.add(candidate));
    }
    for (Candidate<C> candidate : unserved) {
      if (running.size() < connections && mayBorrow(candidate)) {
        begin(candidate, candidate.group().borrowable, nowNanos).ifPresent(begun::add);
      }
    }
    return begun;
  }

  /** How long after the last {@link #dispatch} another is due without any event. */
  public long nanosUntilDue() {
    return nanosUntilDue;
  }

  /**
   * The turn's batch has been filled. A channel keeps more than its share of the frames only while
   * all together are within the bound. Otherwise it reads them again, so none ever waits for room.
   */
  public void boundFrames(Turn<C> turn, long nowNanos) {
    for (C channel : turn.channels()) {
      channel.backlogBatch.turnEnded(
          nowNanos - running.get(turn.connection()).sinceNanos(), channel.waitingBytes());
      heldBytes -= channel.heldBytes;
      channel.keepFramesWithin(
          Math.max(batchBytes(channels.size()), READ_AHEAD_BYTES - heldBytes), nowNanos);
      heldBytes += channel.heldBytes;
    }
  }

  /**
   * Frees the turn's channels. Its connection may still be writing a pipelined batch.
   *
   * @param tables how many tables its batch had
   */
  public void releaseChannels(Turn<C> turn, int tables) {
    running.get(turn.connection()).group().wrote(tables);
    longLockWaits -= turn.longLockWait() ? 1 : 0;
    for (C channel : turn.channels()) {
      channel.inTurn = false;
      if (channel.hasPipelinedSchemaChange()) {
        changing.putIfAbsent(channel, turn);
      }
      channel.tentativeFrom = Optional.empty();
      channel.advanceWithoutWriting();
      amidParts.set(places.get(channel), channel.isAmidPart());
    }
  }

  /** Follows {@link #releaseChannels}. */
  public void releaseConnection(Turn<C> turn) {
    running.remove(turn.connection());
    changing.values().removeIf(each -> each.connection() == turn.connection());
  }

  /**
   * Whether to tell the gate of the resolved LSNs now. Each report makes it commit, so partial
   * progress is delayed by up to one report interval.
   */
  public boolean takeReportDue(long nowNanos) {
    TimedLsn lowest = TimedLsn.MAX;
    for (C channel : channels) {
      lowest = lowest.floor(channel.resolved().timedLsn());
    }
    if (lowest.equals(reported)) {
      return false;
    }
    unreportedSinceNanos = OptionalLong.of(unreportedSinceNanos.orElse(nowNanos));
    if (nowNanos - unreportedSinceNanos.getAsLong() < reportIntervalNanos
        && !lowest.covers(channels.get(0).limitAndEnd().applyLimit().gate())
        && channels.stream().anyMatch(channel -> channel.inTurn || isReady(channel, nowNanos))) {
      return false;
    }
    reported = lowest;
    unreportedSinceNanos = OptionalLong.empty();
    return true;
  }

  private void addCandidates(ChannelGroup<C> group, List<Candidate<C>> candidates, long nowNanos) {
    List<C> ready = new ArrayList<>();
    for (C channel : group.channels) {
      if (isReady(channel, nowNanos)) {
        ready.add(channel);
        channel.urgency = urgency(channel);
        channel.passesBarrier = pending.isPresent() && channel.mayWriteBeside(pending.get());
      } else if (!channel.inTurn) {
        dueIn(channel.restUntilNanos - nowNanos);
      }
    }
    if (ready.isEmpty()) {
      return;
    }
    List<Running> own = turnsOf(group);
    long patience = patienceLeft(group, own, nowNanos);
    int waiting = ready.size();
    for (List<C> run : group.divide(ready, patience > 0, group.connections.size() - own.size())) {
      waiting -= run.size();
      List<C> ordered = new ArrayList<>(run);
      boolean tentative = run.stream().allMatch(ScheduledChannel::hasTentativeWork);
      if (!tentative) {
        ordered.removeIf(channel -> !channel.hasWork());
      }
      // A batch may be full before its last channel.
      ordered.sort(Comparator.comparing(channel -> channel.urgency));
      candidates.add(new Candidate<>(group, ordered, tentative, ordered.get(0).urgency));
    }
    dueIn(waiting > 0 ? patience : 0);
  }

  /** How much longer a little work may wait, if the group has just one turn under way. */
  private long patienceLeft(ChannelGroup<C> group, List<Running> own, long nowNanos) {
    return own.size() == 1 && !own.get(0).hasFailed()
        ? own.get(0).sinceNanos() + group.patienceNanos() - nowNanos
        : 0;
  }

  private List<Running> turnsOf(ChannelGroup<C> group) {
    return running.values().stream().filter(turn -> turn.group().equals(group)).toList();
  }

  private void dueIn(long nanos) {
    if (nanos > 0) {
      nanosUntilDue = Math.min(nanosUntilDue, nanos);
    }
  }

  private Urgency urgency(C channel) {
    boolean overdue = turns - channel.lastTurn > channels.size();
    return Urgency.of(channel, places.get(channel), overdue, amidParts.cardinality());
  }

  /** A borrowed connection has to plan the group's tables, and then keeps those plans. */
  private boolean mayBorrow(Candidate<C> candidate) {
    return candidate.channels().get(0).hasStagedWork()
        || candidate.channels().get(0).writesEarlyNext()
        || candidate.group().isFarBehind()
        || candidate.group().connections.stream()
            .map(running::get)
            .anyMatch(turn -> turn != null && turn.hasFailed());
  }

  /** Gives the candidate the first of these connections that is free, if any is. */
  private Optional<Turn<C>> begin(Candidate<C> candidate, List<Integer> choice, long nowNanos) {
    C first = candidate.channels().get(0);
    List<Integer> inOrder = choice;
    if (first.waitsLongForLocks() || first.makesSchemaChange()) {
      inOrder =
          new ArrayList<>(!first.waitsLongForLocks() || hasRoomForLockWait() ? choice : List.of());
      Collections.reverse(inOrder); // The others keep the connection that has their plans.
    }
    for (int connection : inOrder) {
      if (!running.containsKey(connection)) {
        running.put(
            connection, new Running(candidate.group(), nowNanos, first.consecutiveFailures() > 0));
        longLockWaits += first.waitsLongForLocks() ? 1 : 0;
        turns++;
        for (C channel : candidate.channels()) {
          channel.inTurn = true;
          if (candidate.tentative()) {
            channel.tentativeFrom = Optional.of(channel.worker().received());
          }
          channel.lastTurn = turns;
        }
        return Optional.of(
            new Turn<>(
                connection,
                candidate.channels(),
                first.waitsLongForLocks(),
                candidate.tentative(),
                pending.filter(
                    any -> candidate.channels().stream().allMatch(each -> each.passesBarrier)),
                bytesOf(candidate),
                channels.size() <= READ_AHEAD_BYTES / Frame.MAX_BODY_BYTES));
      }
    }
    return Optional.empty();
  }

  private long bytesOf(Candidate<C> candidate) {
    C first = candidate.channels().get(0);
    if (first.hasStagedWork()) {
      return FrameItem.Chunk.FULL_BYTES;
    }
    return first.needsOwnTurn()
        ? batchBytes(channels.size())
        : Math.min(backlogShareBytes, first.backlogBatch.bytes());
  }

  private boolean isReady(C channel, long nowNanos) {
    return !channel.inTurn
        && (!changing.containsKey(channel) || pending.filter(channel::mayWriteBeside).isPresent())
        && nowNanos - channel.restUntilNanos >= 0
        && (!channel.waitsLongForLocks() || hasRoomForLockWait())
        && (channel.findTentativeWork() || channel.hasWork());
  }

  /** Channels that wait for locks get half of the connections at most. */
  private boolean hasRoomForLockWait() {
    return longLockWaits < Math.max(1, connections / 2);
  }
}
