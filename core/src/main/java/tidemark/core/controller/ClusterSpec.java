package tidemark.core.controller;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import tidemark.core.gate.MaxSkew;
import tidemark.core.routing.Shard;

/**
 * The cluster file, as far as the controller needs it.
 *
 * @param captures how many capture partitions write the queues
 * @param firstCatalog the catalog that the queues began with
 * @param applyConnections how many connections apply to one copy
 * @param giveUp how long a copy may make no progress before the queues may stop keeping its frames
 * @param rowRetention how long a shard keeps the row versions that its head no longer needs
 * @param reportInterval the least time between two messages on a link; it grows with the cluster
 */
public record ClusterSpec(
    int channels,
    int captures,
    CatalogVersion firstCatalog,
    List<Site> sites,
    List<ApplyNode> applyNodes,
    MaxSkew skew,
    int applyConnections,
    Duration giveUp,
    Duration rowRetention,
    Duration reportInterval) {
  /** A new gate needs this many report intervals to connect to all copies. */
  private static final int STARTUP_INTERVALS = 100;

  /** Its JVM is then still compiling, and can spare little time for each background task. */
  private static final int INTERVALS_PER_TASK = 3;

  /**
   * A replica with a consistent LSN of its own.
   *
   * @param heads zero if it is a single server, which readers connect to directly
   * @param copies every copy of every shard, shard by shard
   * @param publishesByCommit whether it has real tables. One apply node then writes all channels in
   *     one transaction, whose commit publishes them; see {@link CommitLimit}.
   */
  public record Site(
      String name,
      int heads,
      List<Copy> copies,
      boolean waitsForClosedTables,
      boolean publishesByCommit) {
    /** A site on which the gate publishes. */
    public Site(String name, int heads, List<Copy> copies, boolean waitsForClosedTables) {
      this(name, heads, copies, waitsForClosedTables, false);
    }

    public int shards() {
      return copies.get(0).shard().count();
    }
  }

  /** A database that holds one shard. Its name is unique in the cluster. */
  public record Copy(String name, Shard shard, String host) {}

  /** A node with the apply role. If any node names a site, only such nodes work for that site. */
  public record ApplyNode(String name, String host, Optional<String> site) {}

  /**
   * How long the background task with this number waits at the start of a term. Those of many
   * copies then begin one by one, and after the work that readers are waiting for.
   */
  public Duration startDelay(int task) {
    return reportInterval.multipliedBy(STARTUP_INTERVALS + (long) INTERVALS_PER_TASK * task);
  }

  boolean hasOwnApplyNodes(Site site) {
    return applyNodes.stream().anyMatch(node -> node.site().equals(Optional.of(site.name())));
  }
}
