package tidemark.node.role.demotion;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.election.Demotions;
import tidemark.core.election.NodeComparison;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.config.Site;
import tidemark.node.base.task.InjectionPoints;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;
import tidemark.node.io.cluster.DemotionRecords;
import tidemark.node.io.cluster.Leadership;
import tidemark.node.io.cluster.LiveNodes;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.status.Status;

/** In the gate's leader: feeds a {@link NodeComparison} with the status and the nodes' reports. */
public final class Demoter {
  private static final Logger LOG = LoggerFactory.getLogger(Demoter.class);
  private static final long POLL_MILLIS = 500;
  private static final long COMPARING_POLL_MILLIS = 200;
  private static final long LATE_MILLIS = 1500;

  /** A site that waits for one of these would wait for any node. */
  private static final Set<Status.Cause> INTENDED =
      Set.of(
          Status.Cause.CLOSED_TABLE, Status.Cause.SYNC, Status.Cause.PAUSE, Status.Cause.PROMOTED);

  private final Config config;
  private final NodeConfig self;
  private final ZooKeeperSession zooKeeper;
  private final TimedServers timed;
  private final List<NodeComparison.Peers> groups;

  public Demoter(Config config, NodeConfig self, ZooKeeperSession zooKeeper) {
    this.config = config;
    this.self = self;
    this.zooKeeper = zooKeeper;
    timed = new TimedServers(config);
    groups = timed.groupsUnder(self);
  }

  /** {@code status} is empty until the term has started its work. */
  public void start(Scope term, Leadership leadership, Supplier<Optional<Status>> status) {
    if (!groups.isEmpty()) {
      term.spawnSoonWithRetry(
          new Retry("comparing the nodes"), unused -> compare(leadership, status));
    }
  }

  private void compare(Leadership leadership, Supplier<Optional<Status>> statuses)
      throws Exception {
    DemotionRecords records = new DemotionRecords(zooKeeper);
    Demotions inForce = records.read();
    NodeComparison comparison = new NodeComparison(groups, inForce, System.nanoTime());
    for (; ; Thread.sleep(inForce.servers().isEmpty() ? POLL_MILLIS : COMPARING_POLL_MILLIS)) {
      Optional<Status> status = statuses.get();
      List<Site> late = status.map(this::lateSites).orElse(config.sites());
      Map<String, NodeComparison.Report> reports = new HashMap<>();
      for (String node :
          inForce.equals(Demotions.NONE) ? Set.<String>of() : LiveNodes.read(zooKeeper)) {
        reports.put(node, records.reportOf(node));
      }
      Demotions next =
          comparison.review(
              troubled(status, late),
              (!late.isEmpty() || awaitsTable(status))
                  && !InjectionPoints.isAttached(InjectionPoints.IGNORE_SLOWNESS),
              timed.withLinksToGates(reports),
              System.nanoTime());
      if (!next.equals(inForce)) {
        records.write(leadership, next);
        log(inForce, next);
        inForce = next;
      }
    }
  }

  private List<Site> lateSites(Status status) {
    return status.sites().stream()
        .filter(site -> site.waitingFor() != null && !INTENDED.contains(site.waitingFor().cause()))
        .filter(
            site ->
                !site.waitingFor().moving() || site.lagMs() == null || site.lagMs() > LATE_MILLIS)
        .map(site -> config.site(site.name()))
        .toList();
  }

  /** It is capture that opens a table, so its link decides for how long. */
  private static boolean awaitsTable(Optional<Status> status) {
    return status.stream()
        .flatMap(it -> it.sites().stream())
        .anyMatch(
            site ->
                site.waitingFor() != null
                    && site.waitingFor().cause() == Status.Cause.CLOSED_TABLE);
  }

  private List<String> troubled(Optional<Status> status, List<Site> late) {
    List<String> servers = new ArrayList<>();
    if (!late.isEmpty()) {
      servers.addAll(
          List.of(TimedServers.SOURCE, TimedServers.node(self.name()), TimedServers.QUEUES));
      servers.addAll(timed.linksToGates());
    }
    if (awaitsTable(status)) {
      servers.addAll(List.of(TimedServers.SOURCE, TimedServers.QUEUES));
    }
    for (Site site : late) {
      IntStream.range(0, site.heads().size()).forEach(i -> servers.add(TimedServers.head(site, i)));
    }
    // A spare copy that falls behind holds up no site.
    List<Status.Copy> copies = status.map(Status::copies).orElse(List.of());
    long least = copies.stream().mapToLong(Status.Copy::lagMs).min().orElse(0);
    copies.stream()
        .filter(copy -> copy.problem() != null || copy.lagMs() > least + LATE_MILLIS)
        .forEach(copy -> servers.add(TimedServers.copy(copy.name())));
    late.forEach(
        site -> site.copies().forEach(copy -> servers.add(TimedServers.copy(copy.name()))));
    return servers;
  }

  private static void log(Demotions before, Demotions now) {
    now.demotions().stream()
        .filter(it -> !before.has(it.node(), it.role()))
        .forEach(
            it ->
                LOG.warn(
                    "node {} leaves the role {} to the others: {}",
                    it.node(),
                    it.role(),
                    it.reason()));
    before.demotions().stream()
        .filter(it -> !now.has(it.node(), it.role()))
        .forEach(it -> LOG.info("node {} may have the role {} again", it.node(), it.role()));
  }
}
