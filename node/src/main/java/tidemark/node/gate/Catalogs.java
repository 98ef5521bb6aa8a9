package tidemark.node.gate;

import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.node.replica.revision.Revisions;

/** The catalogs that a site's copies have published, for its head to follow. */
public final class Catalogs {
  private final NavigableMap<Long, Revisions.Entry> bySince = new TreeMap<>();

  /** {@code first} is the one that the queues began with, and stands in until a copy is heard. */
  Catalogs(Catalog first) {
    bySince.put(0L, new Revisions.Entry(0, Lsn.ZERO, first));
  }

  public synchronized void add(Revisions.Entry entry) {
    bySince.put(entry.since().bits(), entry);
  }

  /** Exact for an LSN that some copy has had as its consistent one, and that is not forgotten. */
  public synchronized Revisions.Entry at(Lsn lsn) {
    return Objects.requireNonNullElse(bySince.floorEntry(lsn.bits()), bySince.firstEntry())
        .getValue();
  }

  synchronized void forgetBelow(Lsn published) {
    if (bySince.size() > 1) {
      bySince.headMap(at(published).since().bits()).clear();
    }
  }
}
