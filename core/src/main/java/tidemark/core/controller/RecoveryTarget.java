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
 *       reported, and never for less than that capture's floor.
 * </ul>
 *
 * <p>A site that waits for closed tables may never publish that much. Its bound goes down to the
 * last LSN at which the source had no closed table, but not below {@link SiteState#unwaited}. What
 * a server has closed by itself lowers nothing: readers may have used another, or a later disk.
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
    publishedAtMost = publishedAtMost.min(bound).min(site.publishedAtMostAt(ticket));
    if (isLeadershipConfirmed()) {
      lowerTo(publishedAtMost);
    }
    if (cluster.leadership().isGateCurrent(ticket)) {
      lowerTo(cluster.watermarks().publishedAtMost(site.spec(), site.unwaited()));
    }
  }

  /** The copies that the server reads have all applied this much. */
  void applied(TimedLsn applied) {
    if (site.spec().waitsForClosedTables() && isReachedBy(applied)) {
      TimedLsn whole = site.catalogs().at(applied.lsn()).catalog().lastWhole(applied);
      // A copy that was filled from the source since then keeps tables closed for longer.
      if (site.canShow(whole)) {
        lowerTo(whole.lsn().max(site.unwaited()));
      }
    }
  }

  /** What a copy that has reached the target is to keep as its {@link SiteState#unwaited}. */
  Lsn unwaited() {
    return target.min(site.unwaited());
  }

  private void lowerTo(Lsn bound) {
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
