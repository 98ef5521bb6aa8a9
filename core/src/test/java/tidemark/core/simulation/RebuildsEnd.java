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
 *
 * <p>A moved row that a fault drops is a loss too: the shard that waits for it can be given up at
 * the cap before it closes the table. That excuses one more fill of that shard, and only if no
 * other has been filled apart.
 */
final class RebuildsEnd implements Promise {
  private record Loss(Site site, Shard shard, Lsn commit) {}

  private record Waiter(Site site, Shard shard) {}

  private final Set<Loss> losses = new HashSet<>();
  private final Set<Waiter> waitedSinceFill = new HashSet<>();
  private final Map<Site, Set<Shard>> filledApart = new HashMap<>();
  private final Map<Site, Lsn> lastFilled = new HashMap<>();

  void diskReplaced() {
    filledApart.clear();
  }

  void awaitsDroppedRow(CopyServer copy, Lsn commit) {
    if (losses.add(new Loss(copy.site, copy.shard, commit))) {
      waitedSinceFill.add(new Waiter(copy.site, copy.shard));
    }
  }

  /** Called as each copy gets its rows, since it can lose them before the rebuild has ended. */
  void filled(CopyServer copy, int shardsTogether, Lsn floor) {
    lastFilled.merge(copy.site, floor, Lsn::max);
    if (waitedSinceFill.remove(new Waiter(copy.site, copy.shard))) {
      filledApart.remove(copy.site, Set.of(copy.shard));
    }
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
