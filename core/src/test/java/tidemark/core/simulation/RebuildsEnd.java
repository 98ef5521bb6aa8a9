package tidemark.core.simulation;

import java.util.HashMap;
import java.util.HashSet;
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

  /** Called as each copy gets its rows, since it can lose them before the rebuild has ended. */
  void filled(CopyServer copy, int shardsTogether, Lsn floor) {
    lastFilled.merge(copy.site, floor, Lsn::max);
    Violation.unless(
        shardsTogether == copy.site.shards()
            || filledApart.computeIfAbsent(copy.site, unused -> new HashSet<>()).add(copy.shard),
        RebuildsEnd.class,
        () -> "%s is filled from the source again, and without all other shards".formatted(copy));
  }

  @Override
  public void check(Cluster cluster, Site site) {
    Lsn floor = lastFilled.getOrDefault(site, Lsn.ZERO);
    if (site.answers().stream().anyMatch(answer -> answer.lsn().covers(floor))) {
      filledApart.remove(site);
    }
  }
}
