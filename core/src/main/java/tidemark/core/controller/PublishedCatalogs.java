package tidemark.core.controller;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import tidemark.core.log.Lsn;

/** The catalogs that a site's copies have published, for its heads to follow. */
public final class PublishedCatalogs {
  /** Never empty. */
  private final NavigableMap<Lsn, CatalogVersion> bySince = new TreeMap<>();

  /** By copy, where the catalog that it last reported begins. */
  private final Map<String, Lsn> latestOf = new HashMap<>();

  private final boolean siteWaits;
  private Lsn published = Lsn.ZERO;
  private Lsn reportedSince = Lsn.MAX;

  /** {@code first} stands in until a copy has reported its own. */
  PublishedCatalogs(CatalogVersion first, boolean siteWaits) {
    this.siteWaits = siteWaits;
    bySince.put(Lsn.ZERO, first);
  }

  private PublishedCatalogs(PublishedCatalogs original) {
    siteWaits = original.siteWaits;
    reportedSince = original.reportedSince;
    bySince.putAll(original.bySince);
  }

  /** Exact for an LSN that some copy has had as its consistent one, and that is not forgotten. */
  public CatalogVersion at(Lsn lsn) {
    return Objects.requireNonNullElse(bySince.floorEntry(lsn), bySince.firstEntry()).getValue();
  }

  /** False while the first catalog stands in there. */
  boolean isReportedAt(Lsn lsn) {
    return lsn.covers(reportedSince);
  }

  void add(String copy, CatalogVersion version) {
    reportedSince = reportedSince.min(version.since());
    bySince.put(version.since(), version);
    latestOf.put(copy, version.since());
    Lsn closing = version.catalog().incompleteSince().lsn();
    if (siteWaits && !published.covers(closing) && !closing.covers(version.since())) {
      // The site will publish none of these, and a long wait must not pile them up. One stays to
      // say that a table is closed from there on. A copy that was filled from the source keeps its
      // tables closed for longer than the others, so those stay too that hold no site, and the one
      // at which each copy stands.
      bySince.putIfAbsent(closing, version);
      bySince
          .subMap(closing, false, version.since(), false)
          .entrySet()
          .removeIf(
              each ->
                  each.getValue().catalog().holdsSites() && !latestOf.containsValue(each.getKey()));
    }
  }

  void forgetBelow(Lsn lsn) {
    published = lsn;
    if (bySince.size() > 1) {
      bySince.headMap(Objects.requireNonNullElse(bySince.floorKey(lsn), Lsn.ZERO)).clear();
    }
  }

  PublishedCatalogs copy() {
    return new PublishedCatalogs(this);
  }
}
