package tidemark.core.simulation;

import java.util.Map;
import java.util.TreeMap;
import tidemark.core.log.Lsn;
import tidemark.core.versions.cutoff.Cutoff;

/**
 * A copy has exactly the source's cut-offs as of its consistent LSN, but for those from before its
 * rows were copied. Each shows the source's state at its commit, until it expires.
 */
final class CutoffsStay implements Promise {
  @Override
  public void check(Cluster cluster, CopyServer copy) {
    if (!cluster.scenario().kind().hasCutoffs()) {
      return;
    }
    Lsn consistent = copy.consistent().lsn();
    Map<String, Lsn> named = new TreeMap<>();
    for (Cutoff each : copy.cutoffs().all()) {
      if (consistent.covers(each.lsn()) && !consistent.covers(each.ended())) {
        if (!each.isDisplaced()) {
          named.put(each.name(), each.lsn());
        }
        if (!each.isLost()) {
          cluster.world().reachIf(!each.lsn().covers(copy.floor()), Rare.CUTOFF_READ_BELOW_FLOOR);
          Whole.checkRows(cluster, copy, each.lsn());
        }
      }
    }
    Map<String, Lsn> truth = cluster.workload().cutoffs().at(consistent);
    truth
        .entrySet()
        .removeIf(it -> !named.containsKey(it.getKey()) && copy.copiedAt().covers(it.getValue()));
    Violation.unless(
        named.equals(truth),
        CutoffsStay.class,
        () ->
            "at %s, %s has the cut-offs %s, but the source had %s"
                .formatted(consistent, copy, named, truth));
  }
}
