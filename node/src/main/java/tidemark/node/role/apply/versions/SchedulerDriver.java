package tidemark.node.role.apply.versions;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import tidemark.core.apply.PendingChange;
import tidemark.core.controller.Assignment;
import tidemark.core.controller.AssignmentLimit;
import tidemark.core.controller.AssignmentProgress;
import tidemark.core.controller.ChannelProblem;
import tidemark.core.publish.ResolvedLsn;
import tidemark.core.versions.schedule.Scheduler;
import tidemark.core.versions.schedule.TentativeBatch;
import tidemark.core.versions.schedule.Turn;
import tidemark.node.Heap;
import tidemark.node.base.task.Signal;
import tidemark.node.role.apply.write.ApplyResources;

/**
 * Lets many threads use the {@link Scheduler}, and delivers its turns to the connections. An event
 * is handled on the thread that brings it.
 */
final class SchedulerDriver {
  private static final long LONGEST_SLEEP_NANOS = Duration.ofHours(1).toNanos();
  private static final long SPARE_IDLE_SECONDS = 30;

  /** With what is read ahead and what is made of them, frames take about four times their size. */
  private static final long BACKLOG_BYTES = Heap.FOR_BUFFERS / 20;

  private final Scheduler<AssignedChannel> scheduler;
  private final String copy;
  private final List<AssignedChannel> channels;
  private final IntSupplier replicatedTables;
  private final Signal progressed;
  private final List<BlockingQueue<Turn<AssignedChannel>>> mailboxes = new ArrayList<>();
  private final Map<TentativeBatch, Signal> awaitingGate = new ConcurrentHashMap<>();
  private final Set<Signal> awaitingChange = ConcurrentHashMap.newKeySet();
  private final Signal timer = new Signal();
  private volatile long timerDueNanos = System.nanoTime();
  private int tables;

  /**
   * Starts at an arbitrary value, so that the gate sees a change when a new scheduler replaces an
   * old one.
   */
  private final AtomicLong finishedTurns = new AtomicLong(System.nanoTime());

  SchedulerDriver(
      ApplyResources resources,
      Assignment assignment,
      List<AssignedChannel> channels,
      IntSupplier replicatedTables) {
    this.channels = channels;
    this.replicatedTables = replicatedTables;
    copy = assignment.copy();
    progressed = resources.progressed();
    scheduler =
        new Scheduler<>(
            channels,
            resources.setup().plan()::groupOf,
            assignment.connections(),
            BACKLOG_BYTES / resources.config().copies().size(),
            resources.config().reportInterval(),
            System.nanoTime());
    while (mailboxes.size() < assignment.connections()) {
      mailboxes.add(new ArrayBlockingQueue<>(1));
    }
  }

  /** Begins the turns of channels whose rest has ended. */
  void runTimer() throws InterruptedException {
    while (true) {
      handle(() -> timerDueNanos = System.nanoTime() + LONGEST_SLEEP_NANOS);
      for (long left; (left = timerDueNanos - System.nanoTime()) > 0; ) {
        timer.await(left);
      }
    }
  }

  void setApplyLimit(AssignmentLimit limit) {
    handle(() -> scheduler.setApplyLimit(limit));
    awaitingGate.forEach(
        (batch, cleared) -> {
          if (batch.mayCommit()) {
            cleared.raise();
          }
        });
  }

  /** The change has begun, or has ended. */
  void changeMoved(PendingChange change) {
    if (change.isOpen()) {
      handle(() -> scheduler.changeBegan(change, System.nanoTime()));
    }
    awaitingChange.forEach(Signal::raise);
  }

  /** Returns when the change has ended, or at that time. */
  void awaitEnd(PendingChange change, long untilNanos) throws InterruptedException {
    Signal ended = new Signal();
    awaitingChange.add(ended);
    try {
      if (change.isOpen()) {
        ended.await(untilNanos - System.nanoTime());
      }
    } finally {
      awaitingChange.remove(ended);
    }
  }

  void framesPushed() {
    handle(() -> {});
  }

  /** Returns whether the batch may commit. */
  boolean awaitGate(TentativeBatch batch) throws InterruptedException {
    Signal cleared = new Signal();
    awaitingGate.put(batch, cleared);
    try {
      if (!batch.mayCommit()) {
        cleared.await(TentativeBatch.LONGEST_WAIT.toNanos());
      }
      return batch.mayCommit();
    } finally {
      awaitingGate.remove(batch);
    }
  }

  /** Empty if the connection is a spare that has long had no turn. */
  Optional<Turn<AssignedChannel>> take(int connection) throws InterruptedException {
    Turn<AssignedChannel> turn;
    do {
      turn = mailboxes.get(connection).poll(SPARE_IDLE_SECONDS, TimeUnit.SECONDS);
    } while (turn == null && !isSpare(connection));
    return Optional.ofNullable(turn);
  }

  private synchronized boolean isSpare(int connection) {
    return scheduler.isSpare(connection);
  }

  /** See {@link Scheduler#boundFrames}. */
  synchronized void boundFrames(Turn<AssignedChannel> turn) {
    scheduler.boundFrames(turn, System.nanoTime());
  }

  /** Ends a turn whose batch had this many tables. */
  void finish(Turn<AssignedChannel> turn, int written) {
    handle(
        () -> {
          releaseChannels(turn, written);
          scheduler.releaseConnection(turn);
        });
  }

  /** Lets another connection take the channel of one that is still writing. */
  void passOn(Turn<AssignedChannel> turn, int written) {
    handle(() -> releaseChannels(turn, written));
  }

  /** Ends a turn that was {@linkplain #passOn passed on}. */
  void finishPassedOn(Turn<AssignedChannel> turn) {
    handle(() -> scheduler.releaseConnection(turn));
  }

  AssignmentProgress progressReport(long epoch) {
    // Read first, so that a later resolved LSN always comes with a later count.
    long sofar = finishedTurns.get();
    List<ResolvedLsn> resolved = new ArrayList<>();
    List<ChannelProblem> problems = new ArrayList<>();
    for (AssignedChannel channel : channels) {
      resolved.add(channel.resolved());
      channel.problem.ifPresent(problems::add);
    }
    return new AssignmentProgress(copy, epoch, sofar, resolved, problems);
  }

  private void releaseChannels(Turn<AssignedChannel> turn, int written) {
    scheduler.releaseChannels(turn, written);
    finishedTurns.incrementAndGet();
  }

  /** Threads are woken outside the lock, on which they would otherwise block. */
  private void handle(Runnable event) {
    List<Turn<AssignedChannel>> turns;
    boolean reportDue;
    boolean dueSooner;
    synchronized (this) {
      event.run();
      if (tables != replicatedTables.getAsInt()) {
        tables = replicatedTables.getAsInt();
        scheduler.setTables(tables);
      }
      long now = System.nanoTime();
      reportDue = scheduler.takeReportDue(now);
      turns = scheduler.dispatch(now);
      dueSooner = scheduler.nanosUntilDue() < timerDueNanos - now;
      if (dueSooner) {
        timerDueNanos = now + scheduler.nanosUntilDue();
      }
    }
    if (reportDue) {
      progressed.raise();
    }
    turns.forEach(turn -> mailboxes.get(turn.connection()).add(turn));
    if (dueSooner) {
      timer.raise();
    }
  }
}
