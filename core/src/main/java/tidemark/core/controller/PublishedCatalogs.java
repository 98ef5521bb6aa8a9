package tidemark.core.controller;

import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;

/** The catalogs that a site's copies have published, for its heads to follow. */
public final class PublishedCatalogs {
  /** Never empty. */
  private final NavigableMap<Lsn, CatalogVersion> bySince = new TreeMap<>();

  private final boolean siteWaits;

  /** {@code first} stands in until a copy has reported its own. */
  PublishedCatalogs(CatalogVersion first, boolean siteWaits) {
    this.siteWaits = siteWaits;
    bySince.put(Lsn.ZERO, first);
  }

  private PublishedCatalogs(PublishedCatalogs original) {
    siteWaits = original.siteWaits;
    bySince.putAll(original.bySince);
  }

  /** Exact for an LSN that some copy has had as its consistent one, and that is not forgotten. */
  public CatalogVersion at(Lsn lsn) {
    return Objects.requireNonNullElse(bySince.floorEntry(lsn), bySince.firstEntry()).getValue();
  }

  void add(CatalogVersion version) {
    bySince.put(version.since(), version);
    TimedLsn closing = version.catalog().incompleteSince();
    if (siteWaits && !closing.equals(TimedLsn.ZERO)) {
      // The site will publish none of these, and a long wait must not pile them up. The first stays
      // to say that a table is closed from there on.
      Lsn first = Objects.requireNonNullElse(bySince.ceilingKey(closing.lsn()), Lsn.MAX);
      if (!first.covers(version.since())) {
        bySince.subMap(first, false, version.since(), false).clear();
      }
    }
  }

  void forgetBelow(Lsn published) {
    if (bySince.size() > 1) {
      bySince.headMap(at(published).since()).clear();
    }
  }

  PublishedCatalogs copy() {
    return new PublishedCatalogs(this);
  }
}
