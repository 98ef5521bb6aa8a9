package tidemark.core.controller;

import java.util.Optional;
import java.util.OptionalLong;
import tidemark.core.log.Lsn;

/**
 * Since when a schema change has held a site up on a copy. A head gets the change only afterwards,
 * and a reader that has had its time on the copy must not get it again there.
 */
final class HeldSchemaChange {
  /** The change is above the catalog that began at {@code catalog}, and not above {@code gate}. */
  private record Hold(long nanos, Lsn catalog, Lsn gate) {}

  private Optional<Hold> hold = Optional.empty();

  /**
   * Records a look at the site.
   *
   * @param reported whether a copy that is read says now that a schema change holds it up
   * @param catalog where the published catalog begins
   */
  void review(boolean reported, Lsn consistent, Lsn catalog, Lsn gate, long nowNanos) {
    if (reported && hold.isEmpty()) {
      hold = Optional.of(new Hold(nowNanos, catalog, gate));
    }
    hold = hold.filter(it -> it.catalog().equals(catalog) && !consistent.covers(it.gate()));
  }

  OptionalLong sinceNanos() {
    return hold.stream().mapToLong(Hold::nanos).findAny();
  }
}
