package tidemark.core.quarantine;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;

/**
 * When a copy's tables were closed, by the source or on that copy alone.
 *
 * @param start the history is known from this LSN on
 */
public record ClosureHistory<E extends Exception>(
    Lsn start, Catalogs<E> catalogs, Collection<QuarantinedRelation> quarantined) {
  /** The catalog that the copy held from a commit on. */
  public record Held(Lsn since, Catalog catalog) {}

  /** Looks up the catalog in force at an LSN. */
  @FunctionalInterface
  public interface Catalogs<E extends Exception> {
    Held at(Lsn lsn) throws E;
  }

  /** The relations that are closed at the LSN, not counting those that only have a closed child. */
  public Set<Integer> closedAt(Lsn lsn) throws E {
    return closed(catalogs.at(lsn), lsn);
  }

  /**
   * For each of the tables, the last LSN up to {@code end} at which the copy had all its rows. A
   * table that has not been whole since {@code start} is left out.
   */
  public Map<Integer, Lsn> lastWhole(Set<Integer> tables, Lsn end) throws E {
    Map<Integer, Lsn> found = new HashMap<>();
    Set<Integer> sought = new HashSet<>(tables);
    for (Lsn lsn = end; !sought.isEmpty(); ) {
      Held held = catalogs.at(lsn);
      Set<Integer> whole =
          held.catalog().tables().stream()
              .map(Table::id)
              .collect(Collectors.toCollection(HashSet::new));
      whole.removeAll(closed(held, lsn));
      for (int table : whole) {
        if (sought.remove(table)) {
          found.put(table, lsn);
        }
      }
      Lsn change = lastChange(held, lsn);
      if (start.covers(change)) {
        break;
      }
      lsn = new Lsn(change.bits() - 1);
    }
    return found;
  }

  private Set<Integer> closed(Held held, Lsn lsn) {
    return QuarantinedRelation.closeIn(held.catalog(), lsn, quarantined).closed().keySet();
  }

  /** A quarantine ends only with a new catalog. */
  private Lsn lastChange(Held held, Lsn lsn) {
    return quarantined.stream()
        .map(each -> each.since().lsn())
        .filter(lsn::covers)
        .reduce(held.since().min(lsn), Lsn::max);
  }
}
