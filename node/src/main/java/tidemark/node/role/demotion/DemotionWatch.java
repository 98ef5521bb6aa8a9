package tidemark.node.role.demotion;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import tidemark.core.election.Demotions;
import tidemark.core.election.NodeComparison;
import tidemark.core.election.ResponseTime;
import tidemark.core.log.Lsn;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Task;
import tidemark.node.io.cluster.DemotionRecords;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.io.queue.LedgerClient;
import tidemark.node.status.Status;
import tidemark.node.status.StatusClient;

/** Times the servers that the gate asks about, and knows from which roles this node is demoted. */
public final class DemotionWatch {
  private static final long POLL_MILLIS = 400;
  private static final long HANDOVER_POLL_MILLIS = 100;

  /** Without ZooKeeper, this node would never learn that the others need it. */
  private static final long STALE_NANOS = Duration.ofSeconds(20).toNanos();

  private final Config config;
  private final String self;
  private final TimedServers servers;
  private final ZooKeeperSession zooKeeper;
  private final LedgerClient ledgers;
  private final Set<String> needed;
  private volatile Demotions inForce = Demotions.NONE;
  private volatile long readNanos;
  private volatile boolean leaving;

  public DemotionWatch(
      Scope scope,
      Config config,
      NodeConfig self,
      ZooKeeperSession zooKeeper,
      LedgerClient ledgers) {
    this.ledgers = ledgers;
    this.config = config;
    this.self = self.name();
    this.zooKeeper = zooKeeper;
    servers = new TimedServers(config);
    needed = servers.timedBy(self.name());
    if (!needed.isEmpty()) {
      scope.spawnWithRetry(new Retry("watching for demotions"), this::watch);
    }
  }

  public boolean isDemoted(NodeConfig.Role role) {
    return leaving
        || (inForce.has(self, role.toString()) && System.nanoTime() - readNanos < STALE_NANOS);
  }

  /**
   * Before a stop: gives up all roles, and returns when others are at work in them. A new leader
   * needs ZooKeeper, which pauses when one of its servers stops. The wait has no limit of its own.
   */
  public void handOver() throws InterruptedException {
    List<String> led =
        StatusClient.ask(config).stream()
            .flatMap(status -> status.nodes().stream())
            .filter(node -> node.name().equals(self) && node.safeToStop())
            .flatMap(node -> node.leads().stream())
            .toList();
    if (!led.isEmpty()) {
      leaving = true;
      Status taken =
          awaitStatus(
              status -> ledByOthers(status).containsAll(led) && status.source().lsn() != null);
      Lsn end = Lsn.parse(taken.source().lsn());
      awaitStatus(status -> status.gateLsn() != null && Lsn.parse(status.gateLsn()).covers(end));
    }
  }

  private Status awaitStatus(Predicate<Status> wanted) throws InterruptedException {
    for (; ; Thread.sleep(HANDOVER_POLL_MILLIS)) {
      Optional<Status> status = StatusClient.ask(config).filter(wanted);
      if (status.isPresent()) {
        return status.get();
      }
    }
  }

  private List<String> ledByOthers(Status status) {
    return status.nodes().stream()
        .filter(node -> !node.name().equals(self))
        .flatMap(node -> node.leads().stream())
        .toList();
  }

  /** Runs a role that has no leader, except while this node is demoted from it. */
  public void runUnlessDemoted(NodeConfig.Role role, Task work) throws Exception {
    while (true) {
      try (Scope scope = new Scope()) {
        scope.spawn(role.toString(), work);
        scope.runInterruptibly("awaiting a demotion", () -> await(role, true));
      }
      await(role, false);
    }
  }

  private void await(NodeConfig.Role role, boolean demoted) throws InterruptedException {
    while (isDemoted(role) != demoted) {
      Thread.sleep(POLL_MILLIS);
    }
  }

  private void watch(Scope scope) throws Exception {
    zooKeeper.awaitConnection();
    DemotionRecords records = new DemotionRecords(zooKeeper);
    Map<String, ServerTimer> timers = new HashMap<>();
    for (NodeComparison.Report written = records.reportOf(self); ; Thread.sleep(POLL_MILLIS)) {
      inForce = records.read();
      readNanos = System.nanoTime();
      Map<String, ResponseTime> times = new TreeMap<>();
      for (String name : needed) {
        if (inForce.servers().contains(name)) {
          timers
              .computeIfAbsent(
                  name, unused -> scope.own(new ServerTimer(name, servers.named(name, ledgers))))
              .responseTime()
              .ifPresent(time -> times.put(name, time));
        } else if (timers.containsKey(name)) {
          ServerTimer ended = timers.remove(name);
          scope.spawn("ending a timer", () -> scope.release(ended));
        }
      }
      if (!times.equals(written.byServer())) {
        written = new NodeComparison.Report(times);
        records.report(self, written);
      }
    }
  }
}
