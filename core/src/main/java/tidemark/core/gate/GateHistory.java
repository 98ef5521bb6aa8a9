package tidemark.core.gate;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;

/**
 * When commits passed the gate, by the gate's monotonic clock. A skew in time is measured by this
 * as well as by the commit times, which stand still after the source's clock has been stepped back.
 */
public final class GateHistory {
  private static final int MOST_STEPS = 1 << 16;

  /** Commits that arrive within this fraction of the skew are one step. */
  private static final int STEPS_PER_SKEW = 8;

  private final boolean isBounded;
  private final long skewNanos;
  private final long stepNanos;

  /** By the LSN at which a step ends: the time at which it began. */
  private final NavigableMap<Lsn, Long> steps = new TreeMap<>();

  private TimedLsn gate = TimedLsn.ZERO;

  public GateHistory(MaxSkew skew) {
    isBounded = skew.micros() != Long.MAX_VALUE;
    skewNanos = Math.min(skew.micros(), Long.MAX_VALUE / 1000) * 1000;
    stepNanos = skewNanos / STEPS_PER_SKEW;
  }

  public void record(TimedLsn next, long nowNanos) {
    if (!isBounded || gate.covers(next)) {
      return;
    }
    boolean continues =
        !steps.isEmpty()
            && (next.micros() == gate.micros()
                || nowNanos - steps.lastEntry().getValue() < stepNanos);
    long began = continues ? steps.pollLastEntry().getValue() : nowNanos;
    steps.put(next.lsn(), began);
    if (steps.size() > MOST_STEPS) {
      steps.pollFirstEntry();
    }
    gate = next;
  }

  /**
   * The end of the commits that arrived within the skew of the first one above {@code consistent}.
   * That one is always included, so no setting can deadlock.
   */
  public Lsn limit(Lsn consistent) {
    Map.Entry<Lsn, Long> first = steps.higherEntry(consistent);
    if (first == null) {
      return isBounded ? consistent : Lsn.MAX;
    }
    Lsn limit = first.getKey();
    for (Map.Entry<Lsn, Long> step : steps.tailMap(limit, false).entrySet()) {
      if (step.getValue() - first.getValue() > skewNanos - stepNanos) {
        break;
      }
      limit = step.getKey();
    }
    return limit;
  }
}
