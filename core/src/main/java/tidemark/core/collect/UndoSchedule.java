package tidemark.core.collect;

import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Chooses the undo tables whose old row versions are removed in a pass: those that have grown, the
 * largest, and those that have waited longest. So the cost follows the rows that are replaced, and
 * not the number of tables.
 */
public final class UndoSchedule {
  /** A reader scans so many versions in about a tenth of a millisecond. */
  static final long GROWTH = 2000;

  /** No table waits for more passes than this. */
  static final int LONGEST_WAIT = 120;

  private static final int LARGEST = 2;
  private static final int LEAST_BY_AGE = 4;

  /**
   * An undo table that may have something to remove.
   *
   * @param added the rows that it has gained since it was last collected
   */
  public record Undo(int table, long rows, long added) {}

  /** In the order in which they began to wait. */
  private final Set<Integer> waiting = new LinkedHashSet<>();

  /**
   * The ids of the candidates to collect now.
   *
   * @param tables how many the copy has in all
   */
  public Set<Integer> choose(List<Undo> candidates, int tables) {
    List<Integer> ids = candidates.stream().map(Undo::table).toList();
    waiting.retainAll(Set.copyOf(ids));
    waiting.addAll(ids);

    Set<Integer> chosen = new HashSet<>();
    candidates.stream().filter(undo -> undo.added() >= GROWTH).forEach(u -> chosen.add(u.table()));
    // After a stall, a table is large without having grown.
    candidates.stream()
        .filter(undo -> undo.added() < GROWTH && undo.rows() >= GROWTH)
        .sorted(Comparator.comparingLong(Undo::rows).reversed())
        .limit(LARGEST)
        .forEach(undo -> chosen.add(undo.table()));
    waiting.removeAll(chosen);
    waiting.stream().limit(Math.max(LEAST_BY_AGE, tables / LONGEST_WAIT + 1)).forEach(chosen::add);
    waiting.removeAll(chosen);
    return chosen;
  }
}
