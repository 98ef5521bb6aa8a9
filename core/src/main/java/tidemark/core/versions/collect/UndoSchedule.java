package tidemark.core.versions.collect;

import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Chooses the undo tables whose old row versions are removed in a pass: those that have grown, the
 * largest, and those that have waited longest. So the cost follows the rows that are replaced, and
 * not the number of tables.
 */
public final class UndoSchedule {
  /** A reader scans so many versions in about a tenth of a millisecond. */
  static final long GROWTH = 2000;

  /** No table waits for more passes than this, unless it keeps very many rows for cut-offs. */
  static final int LONGEST_WAIT = 120;

  /** Unless it grows, a table waits one pass for so many rows that it keeps for cut-offs. */
  static final long KEPT_FOR_EACH_PASS = 10_000;

  private static final int KEPT_FOR_EACH_REMOVED = 4;
  private static final int LARGEST = 2;
  private static final int LEAST_BY_AGE = 4;

  /**
   * An undo table that may have something to remove.
   *
   * @param added the rows that it has gained since it was last collected
   * @param kept those of its rows that cut-offs need. Each collection reads them too.
   */
  public record Undo(int table, long rows, long added, long kept) {
    private long worthCollecting() {
      return Math.max(GROWTH, kept / KEPT_FOR_EACH_REMOVED);
    }
  }

  /** The pass in which each began to wait, in that order. */
  private final Map<Integer, Long> waiting = new LinkedHashMap<>();

  private long pass;

  /**
   * The ids of the candidates to collect now.
   *
   * @param tables how many the copy has in all
   */
  public Set<Integer> choose(List<Undo> candidates, int tables) {
    pass++;
    Map<Integer, Undo> byId = new LinkedHashMap<>();
    candidates.forEach(undo -> byId.put(undo.table(), undo));
    waiting.keySet().retainAll(byId.keySet());
    byId.keySet().forEach(id -> waiting.putIfAbsent(id, pass));

    Set<Integer> chosen = new HashSet<>();
    candidates.stream()
        .filter(undo -> undo.added() >= undo.worthCollecting())
        .forEach(undo -> chosen.add(undo.table()));
    // After a stall, a table is large without having grown.
    candidates.stream()
        .filter(undo -> undo.added() < undo.worthCollecting())
        .filter(undo -> undo.rows() - undo.kept() >= undo.worthCollecting())
        .sorted(Comparator.comparingLong((Undo undo) -> undo.rows() - undo.kept()).reversed())
        .limit(LARGEST)
        .forEach(undo -> chosen.add(undo.table()));
    waiting.keySet().removeAll(chosen);
    waiting.keySet().stream()
        .filter(id -> pass - waiting.get(id) >= byId.get(id).kept() / KEPT_FOR_EACH_PASS)
        .limit(Math.max(LEAST_BY_AGE, tables / LONGEST_WAIT + 1))
        .forEach(chosen::add);
    waiting.keySet().removeAll(chosen);
    return chosen;
  }
}
