package tidemark.core.apply;

import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import tidemark.core.schema.Table;

/**
 * Decides when an apply session is replaced. A schema change makes its tables' write types anew. A
 * backend keeps what it has cached of the old ones until it ends, and so it does with the plans of
 * the change itself.
 */
public final class StalePlans {
  private static final int TOLERATED_TABLES = 20;

  private final Set<Integer> written = new HashSet<>();
  private Map<Integer, Table> tables = Map.of();
  private OptionalLong lastNumber = OptionalLong.empty();
  private long stale;

  public void written(Set<Integer> ids) {
    written.addAll(ids);
  }

  /**
   * Catalogs are numbered in turn. Each that has been passed counts, since it may have replaced
   * types that a later one replaced again, or without showing in a table.
   */
  public void catalogChanged(long number, Map<Integer, Table> now) {
    long changed = tables.values().stream().filter(old -> !old.equals(now.get(old.id()))).count();
    stale += Math.max(number - lastNumber.orElse(number - 1), changed);
    lastNumber = OptionalLong.of(number);
    tables = now;
    written.retainAll(now.keySet());
  }

  /** The session is not expected to write its tables again soon. */
  public void abandoned() {
    stale = Math.max(stale, written.size());
  }

  /** A new session has to plan its tables again, so that pays only once as many are stale. */
  public boolean areTooMany() {
    return stale >= Math.max(TOLERATED_TABLES, written.size());
  }
}
