package tidemark.core.versions.schedule;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import tidemark.core.apply.Batch;

/** Channels that carry the same tables. It decides into how many turns their work is divided. */
final class ChannelGroup<C extends ScheduledChannel<?>> {
  /**
   * A turn takes a connection's share of the waiting work, within these bounds; see {@link
   * Batch#effort}. Below the lower one, the transaction would cost more than its rows.
   */
  private static final long MIN_TURN_EFFORT = 256;

  private static final long MAX_TURN_EFFORT = 2000;

  /** A further turn repeats the statement of each table, which costs a few rows. */
  private static final long MIN_EFFORT_PER_TABLE = 10;

  /**
   * Each connection that a group uses comes to hold plans for all its tables. With more tables than
   * this, that takes so much memory that it divides only a backlog.
   */
  private static final int MANY_TABLES = 100;

  private static final long MIN_EFFORT_PER_TABLE_OF_MANY = 32;

  private static final int MAX_TURN_CHANNELS = 256;

  /** More turns beside a schema change would take the processors from the change itself. */
  private static final int MAX_LASTING_TURNS = 2;

  /** Roughly what it takes a connection to write a table for the first time. */
  private static final long PLANNING_NANOS = Duration.ofMillis(1).toNanos();

  /** With this many turns waiting for each of its connections, it may borrow others. */
  private static final int FAR_BEHIND_TURNS = 8;

  final List<C> channels = new ArrayList<>();

  /** The first is used most, and is never lent. */
  final List<Integer> connections = new ArrayList<>();

  /** Other groups' connections, in the order in which it borrows them. */
  final List<Integer> borrowable = new ArrayList<>();

  /** About how many tables it carries. */
  int tables;

  /** A moving average. */
  private double tablesPerTurn;

  void wrote(int written) {
    if (written > 0) {
      tablesPerTurn += (written - tablesPerTurn) / (written > tablesPerTurn ? 2 : 16);
    }
  }

  /** How long a little work had better wait for a running turn than go to another connection. */
  long patienceNanos() {
    return (long) (tablesPerTurn * PLANNING_NANOS);
  }

  boolean isFarBehind() {
    return waitingEffort() > FAR_BEHIND_TURNS * turnEffort() * connections.size();
  }

  /**
   * Divides channels into runs of neighbours with about the same work, one for each turn.
   *
   * @param mayWait whether to leave out what is too little for a turn
   * @param free how many of its connections have no turn
   */
  List<List<C>> divide(List<C> ready, boolean mayWait, int free) {
    List<List<C>> runs = new ArrayList<>();
    List<C> sharing = new ArrayList<>();
    long turnEffort = turnEffort();
    long left = 0;
    // Turns beside a schema change last as long as that does, so no channel may be left for later.
    boolean lasting = ready.stream().anyMatch(channel -> channel.passesBarrier);
    for (C channel : ready) {
      if (channel.needsOwnTurn() || (!lasting && channel.readyEffort() >= turnEffort)) {
        runs.add(List.of(channel));
      } else {
        sharing.add(channel);
        left += channel.readyEffort();
      }
    }
    long turns = Math.round((double) left / turnEffort);
    if (lasting) {
      turns = Math.min(turns, Math.min(MAX_LASTING_TURNS, free - runs.size()));
    } else if (turns == 0 && mayWait) {
      return runs;
    }
    for (int from = 0; from < sharing.size(); turns--) {
      int to = from;
      long effort = 0;
      do {
        effort += sharing.get(to++).readyEffort();
      } while (to < sharing.size()
          && to - from < MAX_TURN_CHANNELS
          && (turns <= 1 || effort + sharing.get(to).readyEffort() / 2 <= left / turns));
      runs.add(sharing.subList(from, to));
      left -= effort;
      from = to;
    }
    return runs;
  }

  private long turnEffort() {
    long perTable = tables > MANY_TABLES ? MIN_EFFORT_PER_TABLE_OF_MANY : MIN_EFFORT_PER_TABLE;
    long least = Math.max(MIN_TURN_EFFORT, (long) (perTable * tablesPerTurn));
    // A third of the connections is used only when the turns have reached their full size.
    long share = waitingEffort() / Math.max(1, connections.size() * 2 / 3);
    return Math.max(least, Math.min(MAX_TURN_EFFORT, share));
  }

  private long waitingEffort() {
    long effort = 0;
    for (C channel : channels) {
      effort += channel.waitingEffort();
    }
    return effort;
  }
}
