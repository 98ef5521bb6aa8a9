package tidemark.core.quarantine;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tidemark.core.log.TimedLsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ClosureReason;

/**
 * Remembers since when a site's tables have been closed. A table that keeps failing alternates
 * between being closed locally and being resynced, and the stored records soon show only the latest
 * of those steps.
 */
public final class ClosedTableHistory {
  private final Map<Integer, TimedLsn> closedSince = new HashMap<>();
  private Optional<TimedLsn> lastWhole = Optional.empty();

  public boolean isEmpty() {
    return lastWhole.isEmpty();
  }

  /**
   * Takes the catalog that readers now find, and the last position at which, by the stored records,
   * no table was closed.
   */
  public void observe(Catalog readable, TimedLsn whole) {
    closedSince.keySet().retainAll(readable.closed().keySet());
    readable.closed().forEach((id, closure) -> closedSince.putIfAbsent(id, closure.since()));
    lastWhole = closedSince.isEmpty() ? Optional.empty() : Optional.of(lastWhole(whole));
  }

  public TimedLsn lastWhole(TimedLsn recorded) {
    return lastWhole.map(recorded::floor).orElse(recorded);
  }

  /** The catalog, with each closure dated when its relation was first seen closed. */
  public Catalog dated(Catalog readable) {
    Map<Integer, ClosureReason> closed = new TreeMap<>(readable.closed());
    closed.replaceAll((id, each) -> each.withSince(closedSince.getOrDefault(id, each.since())));
    return readable.withClosed(closed);
  }
}
