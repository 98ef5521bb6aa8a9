package tidemark.core.simulation;

import java.util.HashMap;
import java.util.Map;

/**
 * P3 and rule 7, for readers: no server of a site answers with less than any has answered before,
 * whatever has happened to their disks.
 */
final class ReadsNeverGoBack implements Promise {
  private final Map<Site, Site.Answer> highest = new HashMap<>();

  @Override
  public void check(Cluster cluster, Site site) {
    for (Site.Answer now : site.answers()) {
      Site.Answer before = highest.getOrDefault(site, now);
      Violation.unless(
          now.lsn().covers(before.lsn()),
          ReadsNeverGoBack.class,
          () ->
              "%s answers at %s, after %s has answered at %s"
                  .formatted(now.server(), now.lsn(), before.server(), before.lsn()));
      cluster.world().reachIf(!now.server().equals(before.server()), Rare.HEAD_SWITCHED);
      highest.put(site, now);
    }
  }
}
