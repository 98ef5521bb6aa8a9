package tidemark.node.role.gate.publish;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.gate.CopyPhase;
import tidemark.core.log.TimedLsn;
import tidemark.node.base.config.Copy;
import tidemark.node.io.replica.head.HeadSession;
import tidemark.node.io.replica.head.SchemaMarker;
import tidemark.node.role.gate.state.CopyState;
import tidemark.node.role.gate.state.SiteState;

/**
 * Chooses which copy of one shard a head reads from, for as long as that head is the active one.
 */
final class CopyChooser {
  private static final Logger LOG = LoggerFactory.getLogger(CopyChooser.class);

  /** When a head becomes active, copies become ready in any order. */
  private static final long SETTLING_NANOS = Duration.ofMillis(500).toNanos();

  /** How much longer a copy that keeps moving may trail. Copies take turns to lead. */
  private static final long TRAILING_NANOS = Duration.ofMillis(800).toNanos();

  /** How long readers may wait for a silent copy when there is no other to try. */
  private static final Duration LAST_HOPE = Duration.ofSeconds(2);

  private static final long SWEEP_NANOS = Duration.ofMillis(100).toNanos();

  /** By when a reader's connection to a machine that is gone has failed. */
  private static final long BROKEN_NANOS = Duration.ofMillis(600).toNanos();

  private static final long EVER_NANOS = Duration.ofDays(365).toNanos();

  /**
   * How the head's lease began.
   *
   * @param resumed whether the head has readers already, who should stay on the copy that they have
   * @param read the copies that the head was sending reads to
   * @param rush how long the gate may be too busy to have reached every copy
   */
  record Start(boolean resumed, List<Copy> read, Duration rush) {}

  private record Seen(TimedLsn lsn, long nanos) {}

  private final SiteState site;
  private final int shard;
  private final HeadSession head;
  private final Map<CopyState, CopyHealthProbe> probes;
  private final long begunNanos = System.nanoTime();
  private final long settlingNanos;

  /** When each copy that was once read was left. */
  private final Map<CopyState, Long> leftNanos = new HashMap<>();

  /** How long a copy may stand still behind another. Each move costs readers a reconnect. */
  private final AdaptiveTimeout timeout = new AdaptiveTimeout();

  private Optional<SchemaMarker> required = Optional.empty();
  private Seen goal = new Seen(TimedLsn.ZERO, begunNanos);
  private Seen lastStep = goal;
  private long sweptNanos = begunNanos;

  CopyChooser(
      SiteState site,
      int shard,
      HeadSession head,
      Map<CopyState, CopyHealthProbe> probes,
      Start start)
      throws SQLException {
    this.site = site;
    this.shard = shard;
    this.head = head;
    this.probes = probes;
    settlingNanos = Math.max(SETTLING_NANOS, start.rush().toNanos());
    for (CopyState copy : site.copiesOf(shard)) {
      if (start.resumed() && start.read().contains(copy.copy())) {
        site.readFrom(copy);
      }
    }
    if (!start.read().contains(site.read(shard).copy())) {
      head.readFrom(site.read(shard).copy(), Optional.empty());
    }
  }

  /**
   * Moves the head to another copy if that is better, and returns how far its copy can serve. A
   * copy below what is {@code published} is never better: it could answer nothing, and may lack
   * whole tables.
   */
  TimedLsn choose(TimedLsn published) throws SQLException, IOException {
    long now = System.nanoTime();
    Optional<CopyState> best =
        site.copiesOf(shard).stream()
            .filter(copy -> isReady(copy) && !probes.get(copy).isSilent())
            .max(Comparator.comparing(copy -> copy.consistent().lsn()));
    if (best.filter(copy -> copy.consistent().covers(published)).isPresent()) {
      weigh(best.get(), published, now);
    } else if (best.isEmpty() && site.site().heads().size() > 1 && isCutOff()) {
      throw new IOException("it reaches no copy of shard " + shard + ", though the gate does");
    }
    if (now - sweptNanos > SWEEP_NANOS) {
      releaseHungReaders(now);
    }
    return requireMarker(published)
        .filter(unused -> isReady(site.read(shard)))
        .map(CopyState.Applied::consistent)
        .orElse(TimedLsn.ZERO);
  }

  /**
   * Has the head demand the latest schema marker of its copy, and returns the state that the marker
   * belongs to. So the head never publishes a schema that its connections do not insist on.
   */
  Optional<CopyState.Applied> requireMarker(TimedLsn published) throws SQLException {
    Optional<CopyState.Applied> applied = site.read(shard).applied();
    Optional<SchemaMarker> marker = markerFor(applied, published);
    if (marker.isPresent() && !marker.equals(required)) {
      readFrom(site.read(shard), marker);
    }
    return applied;
  }

  /** Empty if the head must not connect to that copy yet. */
  private Optional<SchemaMarker> markerFor(Optional<CopyState.Applied> copy, TimedLsn published) {
    return copy.filter(now -> site.hasViewsFor(now, published)).map(CopyState.Applied::marker);
  }

  private void readFrom(CopyState copy, Optional<SchemaMarker> marker) throws SQLException {
    head.readFrom(copy.copy(), marker);
    required = marker;
  }

  /**
   * Moves to the best copy if the current one is silent or unfit, or has taken too long to reach
   * its {@code goal}: the best copy's LSN at the time when the previous goal was met.
   */
  private void weigh(CopyState best, TimedLsn published, long now) throws SQLException {
    CopyState current = site.read(shard);
    if (!lastStep.lsn().equals(current.consistent())) {
      lastStep = new Seen(current.consistent(), now);
    }
    boolean onTime = current.consistent().covers(goal.lsn());
    long standstill = timeout.nanos(goal.nanos());
    long limit = standstill + (now - lastStep.nanos() > standstill ? 0 : TRAILING_NANOS);
    boolean settled = now - begunNanos > settlingNanos;
    boolean late = !onTime && settled && now - goal.nanos() > limit;
    boolean unfit = !isReady(current) && (settled || !current.failure().isEmpty());
    boolean silent = probes.get(current).isSilent();
    if ((late || unfit || silent) && !best.equals(current)) {
      readFrom(best, markerFor(best.applied(), published));
      site.readFrom(best);
      leftNanos.remove(best);
      leftNanos.put(current, System.nanoTime());
      if (silent) {
        LOG.info(
            "the head gets no answer from {}, and reads {}",
            current.copy().name(),
            best.copy().name());
      }
    }
    if (onTime || late) {
      timeout.took(now - goal.nanos(), now);
      goal = new Seen(best.consistent(), now);
    }
  }

  private boolean isReady(CopyState copy) {
    return copy.phase() == CopyPhase.FOLLOWING && copy.fence() == site.epoch();
  }

  /**
   * Whether this head reaches no copy although the gate does, so that another head may do better. A
   * copy that has only just returned proves nothing.
   */
  private boolean isCutOff() {
    return site.copiesOf(shard).stream().allMatch(copy -> probes.get(copy).isSilentFor(LAST_HOPE))
        && site.copiesOf(shard).stream()
            .anyMatch(copy -> copy.watchdog().hasBeenAnsweringFor(LAST_HOPE));
  }

  /**
   * Terminates readers that hang on a silent copy. A paused server still acknowledges packets, so
   * no connection timeout would end them. A transaction that began on a copy stays there, and may
   * come to wait for it at any later time.
   */
  private void releaseHungReaders(long now) throws SQLException {
    if (probes.get(site.read(shard)).isSilentFor(LAST_HOPE)) {
      head.endHungReaders(shard, now - EVER_NANOS, now - LAST_HOPE.toNanos() / 2);
      sweptNanos = now;
    }
    for (Map.Entry<CopyState, Long> left : leftNanos.entrySet()) {
      CopyHealthProbe probe = probes.get(left.getKey());
      if (probe.isSilent()) {
        // A reader that is terminated in the middle of its work first tries to tell the copy so. If
        // we wait a little, its connection may fail instead, which is quicker.
        long asked = probe.askedNanos();
        head.endHungReaders(
            shard, now - asked < BROKEN_NANOS ? asked : now - EVER_NANOS, left.getValue());
        sweptNanos = now;
      }
    }
  }
}
