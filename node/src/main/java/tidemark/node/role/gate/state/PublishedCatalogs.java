package tidemark.node.role.gate.state;

import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.schema.Catalog;
import tidemark.node.io.replica.ddl.CatalogVersions;

/** The catalogs that a site's copies have published, for its head to follow. */
public final class PublishedCatalogs {
  private final NavigableMap<Long, CatalogVersions.Entry> bySince = new TreeMap<>();
  private final boolean siteWaits;

  /** {@code first} is the one that the queues began with, and stands in until a copy is heard. */
  PublishedCatalogs(Catalog first, boolean siteWaits) {
    this.siteWaits = siteWaits;
    bySince.put(0L, new CatalogVersions.Entry(0, Lsn.ZERO, first));
  }

  public synchronized void add(CatalogVersions.Entry entry) {
    bySince.put(entry.since().bits(), entry);
    TimedLsn closing = entry.catalog().incompleteSince();
    if (siteWaits && !closing.equals(TimedLsn.ZERO)) {
      // The site will publish none of these, and a long wait must not pile them up. The first stays
      // to say that a table is closed from there on.
      long first =
          Objects.requireNonNullElse(bySince.ceilingKey(closing.lsn().bits()), Long.MAX_VALUE);
      if (first < entry.since().bits()) {
        bySince.subMap(first, false, entry.since().bits(), false).clear();
      }
    }
  }

  /** Exact for an LSN that some copy has had as its consistent one, and that is not forgotten. */
  public synchronized CatalogVersions.Entry at(Lsn lsn) {
    return Objects.requireNonNullElse(bySince.floorEntry(lsn.bits()), bySince.firstEntry())
        .getValue();
  }

  synchronized void forgetBelow(Lsn published) {
    if (bySince.size() > 1) {
      bySince.headMap(at(published).since().bits()).clear();
    }
  }
}
