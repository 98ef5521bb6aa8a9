package tidemark.core.controller;

import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;

/**
 * The LSN that a server must reach before it may answer readers (rule 7 in ARCHITECTURE.md). A
 * server that has restarted may have an old disk, so its own consistent LSN says nothing about what
 * readers have seen.
 *
 * <p>Any upper bound on all that the site has published will do, and the lowest is used:
 *
 * <ul>
 *   <li>{@link SiteState#publishedAtMost}, which is about what was really published. It is known
 *       unless the gate and the servers have all restarted, and counts once this gate has confirmed
 *       that it still leads.
 *   <li>The gate, which can be a whole backlog higher. It counts once the latest capture has
 *       reported.
 * </ul>
 */
final class RecoveryTarget {
  private final ClusterState cluster;
  private final SiteState site;
  private final long ticket;

  /** The lowest {@link SiteState#publishedAtMost} since the ticket was taken. */
  private Lsn publishedAtMost;

  /** Never rises. It is {@link Lsn#MAX} until some bound counts. */
  private Lsn target = Lsn.MAX;

  /**
   * To be made after connecting to the server and, for a head, once no other head can be serving.
   */
  RecoveryTarget(ClusterState cluster, SiteState site) {
    this.cluster = cluster;
    this.site = site;
    ticket = cluster.leadership().takeTicket();
    publishedAtMost = site.publishedAtMost();
  }

  /** {@code bound} is the site's {@link SiteState#publishedAtMost} as of now. */
  void review(Lsn bound) {
    publishedAtMost = publishedAtMost.min(bound);
    if (isLeadershipConfirmed()) {
      lowerTo(publishedAtMost);
    }
    if (cluster.leadership().isGateCurrent(ticket)) {
      lowerTo(cluster.watermarks().gateOf(site.spec()).lsn());
    }
  }

  void lowerTo(Lsn bound) {
    target = target.min(bound);
  }

  /** Whether this gate was still the leader after it had connected to the server. */
  boolean isLeadershipConfirmed() {
    return cluster.leadership().isConfirmed(ticket);
  }

  boolean isReachedBy(TimedLsn lsn) {
    return !target.equals(Lsn.MAX) && lsn.lsn().covers(target);
  }
}
