package tidemark.core.simulation;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tidemark.core.log.Lsn;
import tidemark.core.routing.Shard;

/**
 * Shards do not rebuild each other in turn: unless another disk is lost, none is filled apart from
 * the others twice before its site has answered again. {@link CatchesUp} cannot show that, since
 * the turns end with the load.
 */
final class RebuildsEnd implements Promise {
  private final Map<Site, Set<Shard>> filledApart = new HashMap<>();
  private final Map<Site, Lsn> lastFilled = new HashMap<>();

  void diskReplaced() {
    filledApart.clear();
  }

  void filled(List<CopyServer> copies, Lsn floor) {
    Site site = copies.get(0).site;
    lastFilled.merge(site, floor, Lsn::max);
    if (copies.size() == site.shards()) {
      return;
    }
    for (CopyServer copy : copies) {
      Violation.unless(
          filledApart.computeIfAbsent(site, unused -> new HashSet<>()).add(copy.shard),
          RebuildsEnd.class,
          () -> "%s is filled from the source again, and without all other shards".formatted(copy));
    }
  }

  @Override
  public void check(Cluster cluster, Site site) {
    Lsn floor = lastFilled.getOrDefault(site, Lsn.ZERO);
    if (site.answers().stream().anyMatch(answer -> answer.lsn().covers(floor))) {
      filledApart.remove(site);
    }
  }
}
