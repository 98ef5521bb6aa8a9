package tidemark.core.simulation;

import java.util.HashMap;
import java.util.Map;
import tidemark.core.log.Lsn;

/** P2: a reader sees exactly the source's state at the consistent LSN. */
final class Whole implements Promise {
  @Override
  public void check(Cluster cluster) {
    Lsn consistent = cluster.replica().consistent().lsn();
    cluster
        .world()
        .reachIf(
            cluster.history().isInsideCommitRecord(consistent),
            Rare.CONSISTENT_INSIDE_COMMIT_RECORD);
    Map<RowId, Values> seen = new HashMap<>();
    for (Rows.Version version : cluster.replica().rows().visibleAt(consistent)) {
      boolean single = seen.put(version.row(), version.values()) == null;
      Violation.unless(single, Whole.class, () -> version.row() + " shows twice at " + consistent);
    }
    Map<RowId, Values> truth = cluster.history().stateAt(consistent);
    Violation.unless(
        seen.equals(truth),
        Whole.class,
        () -> "at %s a reader sees %s, but the source had %s".formatted(consistent, seen, truth));
  }
}
