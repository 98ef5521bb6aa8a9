package tidemark.core.capture;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;

/**
 * Where queues begin that replace lost ones. That must be at or below every copy that is to read
 * them, and the catalog must be known there.
 */
public record NewQueues(Lsn start, Catalog catalog) {
  /**
   * What a copy has for the slot's position: the catalog in force there, or else its oldest. The
   * copy has all commits up to {@code since}.
   */
  public record KnownCatalog(Lsn since, Catalog catalog) {}

  /**
   * Where the copies' catalogs are taken. A channel may be amid any commit after an early closure,
   * and that commit's parts depend on the closure. So the queues must not begin before one that
   * capture has no record of.
   */
  public static Lsn notBefore(Lsn released, List<Lsn> unrecordedClosures) {
    return unrecordedClosures.stream().reduce(released, Lsn::max);
  }

  /** {@code copies} have all applied as much as the slot has {@code released}. */
  public static NewQueues after(Lsn released, List<KnownCatalog> copies) {
    KnownCatalog oldest = Collections.min(copies, Comparator.comparing(KnownCatalog::since));
    return new NewQueues(released.max(oldest.since()), oldest.catalog());
  }
}
