package tidemark.core.versions.collect;

import java.util.Comparator;
import java.util.List;

/**
 * Chooses the tables to analyze. A table is due by autovacuum's default rule, but only a few are
 * analyzed in a pass, the most changed first, and in a bounded share of the time.
 */
public final class AnalyzeSchedule {
  static final int MOST_IN_A_PASS = 4;

  private static final long THRESHOLD = 50;
  private static final double SCALE_FACTOR = 0.1;

  /** The rest after analyzing, as a multiple of the time that it took. */
  private static final int REST = 9;

  /**
   * A table of current rows.
   *
   * @param analyzedRows how many it had when it was last analyzed or vacuumed
   * @param changed the rows that were written since it was last analyzed
   */
  public record Candidate(int table, long analyzedRows, long changed) {
    private double staleness() {
      return changed / (THRESHOLD + SCALE_FACTOR * analyzedRows);
    }
  }

  private long restNanos;
  private long restBeganNanos;

  /** The ids of the tables to analyze now. */
  public List<Integer> choose(List<Candidate> candidates, long nowNanos) {
    if (restNanos > 0 && nowNanos - restBeganNanos < restNanos) {
      return List.of();
    }
    return candidates.stream()
        .filter(candidate -> candidate.staleness() > 1)
        .sorted(Comparator.comparingDouble(Candidate::staleness).reversed())
        .limit(MOST_IN_A_PASS)
        .map(Candidate::table)
        .toList();
  }

  /** Reports when the chosen tables were analyzed. */
  public void analyzed(long beganNanos, long endedNanos) {
    restBeganNanos = endedNanos;
    restNanos = REST * (endedNanos - beganNanos);
  }
}
