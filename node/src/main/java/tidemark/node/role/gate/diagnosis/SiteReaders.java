package tidemark.node.role.gate.diagnosis;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tidemark.core.controller.ClusterSnapshot;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.node.base.config.Site;
import tidemark.node.base.task.Scope;
import tidemark.node.role.gate.diagnosis.ReaderProbe.Interest;
import tidemark.node.status.Status;

/** What a site's readers get, as the {@link ReaderProbe} of the server that serves them finds. */
final class SiteReaders {
  private final List<ReaderProbe> probes;

  SiteReaders(Site site) {
    probes = site.readerEndpoints().stream().map(server -> new ReaderProbe(site, server)).toList();
  }

  void start(Scope term) {
    probes.forEach(probe -> probe.start(term));
  }

  /**
   * Has the server probed that is open now, and no other. One that the gate has lost can still
   * answer readers, and is probed for as long as it does.
   */
  void follow(ClusterSnapshot.Site site, boolean late, long nowNanos) {
    Interest interest = late ? Interest.DELAYS_TOO : Interest.ANSWERS;
    List<String> read = site.read().stream().map(copy -> copy.spec().name()).toList();
    for (ReaderProbe probe : probes) {
      probe.setCopiesRead(read);
      boolean answers = site.open() || probe.answers().problem(nowNanos).isEmpty();
      boolean serves = answers && !site.promoted() && probe.equals(serving(site));
      probe.setInterest(serves ? interest : Interest.NONE);
    }
  }

  /** Empty only if readers are known to get answers. */
  Optional<String> problem(ClusterSnapshot.Site site, long nowNanos) {
    return site.open()
        ? serving(site).answers().problem(nowNanos)
        : Optional.of("readers are refused until the server has all that may have been published");
  }

  /** Whether the server is open, and yet is known to give no answers. */
  boolean isFailing(ClusterSnapshot.Site site, long nowNanos) {
    return site.open() && serving(site).answers().isFailing(nowNanos);
  }

  /** Whether the site is open, and it is too early to say which of its tables refuse. */
  boolean isUnseen(ClusterSnapshot.Site site) {
    return site.open() && !site.promoted() && !serving(site).hasLooked();
  }

  void awaitFirstLook(ClusterSnapshot.Site site) {
    if (isUnseen(site)) {
      serving(site).awaitFirstLook();
    }
  }

  Optional<Status.Cutoffs> cutoffs(ClusterSnapshot.Site site) {
    return serving(site).cutoffs().filter(unused -> site.open());
  }

  Optional<String> blockerOnHead(ClusterSnapshot.Site site) {
    return serving(site).blocker();
  }

  /** The tables that refuse until the site has reached a later commit, by name. */
  Map<String, Lsn> changedAhead(ClusterSnapshot.Site site, long nowNanos) {
    Map<Integer, Lsn> changed = serving(site).changedAbove(site.consistent().lsn(), nowNanos);
    Map<String, Lsn> byName = new TreeMap<>();
    if (changed.isEmpty()) {
      return byName;
    }
    Catalog catalog = site.publishedCatalog();
    catalog.tables().stream()
        .filter(table -> changed.containsKey(table.id()))
        .forEach(table -> byName.put(table.qualifiedName(), changed.get(table.id())));
    if (site.spec().heads() == 0) { // A shard has no views of parents.
      catalog.parents().stream()
          .filter(parent -> changed.containsKey(parent.id()))
          .forEach(parent -> byName.put(catalog.nameOf(parent.id()), changed.get(parent.id())));
    }
    return byName;
  }

  private ReaderProbe serving(ClusterSnapshot.Site site) {
    return probes.get(site.heads().active().orElse(0));
  }
}
