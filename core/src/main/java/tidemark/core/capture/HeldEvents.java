package tidemark.core.capture;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.IntPredicate;
import tidemark.core.ddl.SourceMessage;
import tidemark.core.ddl.UnreportedDdl;
import tidemark.core.ddl.UnreportedDdl.Report;
import tidemark.core.log.Lsn;
import tidemark.core.log.Tuple;
import tidemark.core.source.WalEvent;

/**
 * Keeps each commit and keepalive from capture, with all that follows it, until a later look at the
 * source's catalogs has vouched for it. DDL that fires no trigger leaves nothing in the decoded
 * WAL, so only such a look shows that there was none.
 */
public final class HeldEvents {
  /** What the objects around an event's bytes take on the heap, roughly. */
  private static final int EVENT_OVERHEAD_BYTES = 200;

  private final SourceMessage.Codec codec;
  private final long capacityBytes;
  private final Lsn vouchedEarlier;
  private final Queue<WalEvent> events = new ArrayDeque<>();

  /** By transaction, the relations and schemas that its triggers have reported. */
  private final Map<Integer, Set<Report>> reportedByOpen = new HashMap<>();

  private final Map<Integer, Set<Report>> reportedByHeld = new HashMap<>();
  private final Set<Integer> withObstacle = new HashSet<>();

  /** The open and held transactions that have changed a table. Tidemark's own change none. */
  private final Set<Integer> writers = new HashSet<>();

  private long bytes;
  private int commits;
  private Lsn received = Lsn.ZERO;
  private Lsn vouched = Lsn.ZERO;
  private Lsn settled = Lsn.ZERO;
  private IntPredicate isVisible = xid -> false;
  private Set<Integer> withoutDdlLocks = Set.of();
  private Lsn wanted = Lsn.ZERO;

  /** Earlier attempts have passed on the WAL up to {@code vouchedEarlier}. */
  public HeldEvents(SourceMessage.Codec codec, long capacityBytes, Lsn vouchedEarlier) {
    this.codec = codec;
    this.capacityBytes = capacityBytes;
    this.vouchedEarlier = vouchedEarlier;
  }

  public void add(WalEvent event) {
    if (event instanceof WalEvent.LogicalMessage message) {
      note(message.context().xid(), codec.read(message.body()));
    } else if (event instanceof WalEvent.Content change) {
      writers.add(change.context().xid());
    } else if (event instanceof WalEvent.Abort abort && abort.context().savepoint() == 0) {
      writers.remove(abort.context().xid());
      reportedByOpen.remove(abort.context().xid());
      withObstacle.remove(abort.context().xid());
    } else if (event instanceof WalEvent.Commit commit) {
      received = received.max(commit.commit().lsn());
      commits++;
      Optional.ofNullable(reportedByOpen.remove(commit.xid()))
          .ifPresent(reported -> reportedByHeld.put(commit.xid(), reported));
    } else if (event instanceof WalEvent.Keepalive keepalive) {
      received = received.max(keepalive.lsn());
    }
    events.add(event);
    bytes += sizeOf(event);
  }

  private void note(int xid, SourceMessage message) {
    reportedByOpen
        .computeIfAbsent(xid, unused -> new HashSet<>())
        .addAll(UnreportedDdl.reportedIn(message));
    if (message instanceof SourceMessage.Obstacle) {
      withObstacle.add(xid);
    }
  }

  /** Removes the next event, unless there is none or it has to wait. */
  public Optional<WalEvent> take() {
    while (commits > 0 && awaitsSettling(events.element())) {
      bytes -= sizeOf(events.remove()); // The commit says more.
    }
    if (events.isEmpty() || awaitsLook()) {
      return Optional.empty();
    }
    WalEvent event = events.remove();
    bytes -= sizeOf(event);
    if (event instanceof WalEvent.Commit commit) {
      commits--;
      writers.remove(commit.xid());
      reportedByHeld.remove(commit.xid());
      withObstacle.remove(commit.xid());
    }
    return Optional.of(event);
  }

  /** Whether the next event stays until {@link #vouch} is called. */
  public boolean awaitsLook() {
    WalEvent next = events.peek();
    if (next instanceof WalEvent.Commit commit) {
      Lsn lsn = commit.commit().lsn();
      return !vouchedEarlier.covers(lsn) && !(vouched.covers(lsn) && isJudged(commit));
    }
    return awaitsSettling(next) && commits == 0;
  }

  private boolean isJudged(WalEvent.Commit commit) {
    int xid = commit.xid();
    return isVisible.test(xid)
        || (withoutDdlLocks.contains(xid)
            && !reportedByHeld.containsKey(xid)
            && wanted.covers(commit.commit().lsn()));
  }

  /**
   * A failover can lose a commit that the source does not show yet. So it goes on only for the sake
   * of a later change that the source shows, or of those that cannot be received behind it.
   */
  private Lsn lastWanted() {
    Lsn last = Lsn.ZERO;
    for (WalEvent event : events) {
      if (event instanceof WalEvent.Commit commit
          && writers.contains(commit.xid())
          && isVisible.test(commit.xid())) {
        last = commit.commit().lsn();
      }
    }
    return isFull() ? received : last;
  }

  /** The commit that holds up all the rest until {@link #vouch} is called. */
  public Optional<WalEvent.Commit> awaitedCommit() {
    return events.peek() instanceof WalEvent.Commit commit && awaitsLook()
        ? Optional.of(commit)
        : Optional.empty();
  }

  private boolean awaitsSettling(WalEvent event) {
    return event instanceof WalEvent.Keepalive keepalive
        && !vouchedEarlier.max(settled).covers(keepalive.lsn());
  }

  /**
   * The catalogs were looked at after the WAL had reached {@code lsn}. A commit is in the WAL
   * before it is visible, and the look says nothing of one that it did not see.
   *
   * @param settled the look has also seen the commits up to here that were never sent. Only they
   *     can lie between the last commit and a keepalive.
   * @param withoutDdlLocks transactions that held no lock of DDL after the WAL had reached {@code
   *     lsn}, and before the look. One that the look did not see still had all its locks then, so
   *     the catalogs have nothing to show of it.
   */
  public void vouch(Lsn lsn, IntPredicate isVisible, Lsn settled, Set<Integer> withoutDdlLocks) {
    this.withoutDdlLocks = withoutDdlLocks;
    vouched = lsn;
    this.settled = settled.min(lsn);
    this.isVisible = isVisible;
    wanted = withoutDdlLocks.isEmpty() ? Lsn.ZERO : lastWanted();
  }

  /** The relations and schemas that the held commits report. */
  public Set<Report> reported() {
    Set<Report> all = new HashSet<>();
    reportedByHeld.values().forEach(all::addAll);
    return all;
  }

  /** Every commit up to here is held, or has been taken. */
  public Lsn received() {
    return received;
  }

  public Lsn vouchedEarlier() {
    return vouchedEarlier;
  }

  public boolean isEmpty() {
    return events.isEmpty();
  }

  /** Whether reading has to pause. Past an obstacle, the source may not be able to go on. */
  public boolean isFull() {
    return bytes >= capacityBytes
        || (!withObstacle.isEmpty() && withObstacle.stream().anyMatch(reportedByHeld::containsKey));
  }

  private long sizeOf(WalEvent event) {
    long size = EVENT_OVERHEAD_BYTES;
    if (event instanceof WalEvent.Row row) {
      size += row.row().sizeBytes();
    }
    if (event instanceof WalEvent.Update update) {
      size += update.before().map(Tuple::sizeBytes).orElse(0);
    } else if (event instanceof WalEvent.LogicalMessage message) {
      size += message.content().length();
    } else if (event instanceof WalEvent.Ahead) {
      size += capacityBytes; // It keeps all of its row in memory.
    }
    return size;
  }
}
