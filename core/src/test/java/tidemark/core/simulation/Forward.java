package tidemark.core.simulation;

import java.util.HashMap;
import java.util.Map;
import tidemark.core.log.TimedLsn;

/** P3, for each copy: as long as it keeps its disk, its consistent LSN never moves backward. */
final class Forward implements Promise {
  private record Seen(int replacements, TimedLsn consistent) {}

  private final Map<CopyServer, Seen> seen = new HashMap<>();

  @Override
  public void check(Cluster cluster, CopyServer copy) {
    TimedLsn now = copy.consistent();
    Seen before = seen.put(copy, new Seen(copy.replacements(), now));
    Violation.unless(
        before == null
            || before.replacements() != copy.replacements()
            || now.equals(CopyServer.greatest(now, before.consistent())),
        Forward.class,
        () ->
            "the consistent LSN of %s went from %s to %s"
                .formatted(copy, before.consistent(), now));
  }
}
