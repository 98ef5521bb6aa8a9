package tidemark.node.gate;

import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tidemark.core.log.Moment;
import tidemark.node.replica.HeadSession;

/** Picks, for one head's turn, the copy of each shard that it reads from. */
final class CopyChooser {
  /** How long a copy may stand still behind another. Each move costs readers a reconnect. */
  private static final long STANDSTILL_NANOS = Duration.ofMillis(200).toNanos();

  /** How far one that keeps moving may trail. On a busy machine, copies take turns to lead. */
  private static final long TRAILING_NANOS = Duration.ofSeconds(1).toNanos();

  /** How long after that the readers still waiting for a silent copy are ended. */
  private static final Duration GRACE = Duration.ofSeconds(1);

  private record Goal(Moment lsn, long setNanos) {}

  private record Left(Moment lsn, long atNanos) {}

  private final SiteState site;
  private final HeadSession head;
  private final Map<Integer, Goal> goals = new HashMap<>();
  private final Map<Integer, Goal> lastSteps = new HashMap<>();
  private final Map<CopyState, Left> left = new HashMap<>();

  CopyChooser(SiteState site, HeadSession head) throws SQLException {
    this.site = site;
    this.head = head;
    for (int shard = 0; shard < site.site().shards(); shard++) {
      head.readFrom(site.read(shard).copy());
    }
  }

  /** Moves the head to another copy if that is better, and returns how far its copy can serve. */
  Moment choose(int shard) throws SQLException {
    CopyState current = site.read(shard);
    Optional<CopyState> best =
        site.copiesOf(shard).stream()
            .filter(this::isReady)
            .max(Comparator.comparing(copy -> copy.consistent().lsn()));
    if (best.isEmpty()) {
      return Moment.ZERO;
    }
    long now = System.nanoTime();
    Goal goal = goals.getOrDefault(shard, new Goal(Moment.ZERO, now));
    boolean onTime = current.consistent().covers(goal.lsn());
    Goal step =
        lastSteps.merge(
            shard,
            new Goal(current.consistent(), now),
            (old, next) -> old.lsn().equals(next.lsn()) ? old : next);
    long patience = now - step.setNanos() > STANDSTILL_NANOS ? STANDSTILL_NANOS : TRAILING_NANOS;
    boolean late = !onTime && now - goal.setNanos() > patience;
    if ((late || !isReady(current)) && !best.get().equals(current)) {
      head.readFrom(best.get().copy());
      site.readFrom(best.get());
      left.put(current, new Left(current.consistent(), now));
    }
    if (onTime || late) {
      goals.put(shard, new Goal(best.get().consistent(), now));
    }
    releaseHungReaders(now);
    return site.read(shard).consistent();
  }

  private boolean isReady(CopyState copy) {
    return copy.phase() == CopyState.Phase.FOLLOWING && copy.fence() == site.epoch();
  }

  /** A paused server still acknowledges packets, so no timeout of the connection would end them. */
  private void releaseHungReaders(long now) throws SQLException {
    for (CopyState copy : List.copyOf(left.keySet())) {
      Left then = left.get(copy);
      if (now - then.atNanos() > GRACE.toNanos()) {
        left.remove(copy);
        if (then.lsn().covers(copy.consistent()) && copy.isStuckFor(GRACE)) {
          head.endHungReaders(GRACE);
        }
      }
    }
  }
}
