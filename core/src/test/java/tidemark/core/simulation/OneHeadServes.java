package tidemark.core.simulation;

import java.util.List;

/**
 * At no instant can two heads of a site both answer a query. Both may hold a lease, but then the
 * copies refuse the older one.
 */
final class OneHeadServes implements Promise {
  @Override
  public void check(Cluster cluster, Site site) {
    List<Site.Answer> answers = site.answers();
    cluster
        .world()
        .reachIf(site.heads.stream().filter(HeadServer::holdsLease).count() > 1, Rare.TWO_LEASES);
    Violation.unless(answers.size() <= 1, OneHeadServes.class, () -> "both answer: " + answers);
  }
}
