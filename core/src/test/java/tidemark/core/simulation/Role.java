package tidemark.core.simulation;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** The gate or capture: its candidates' machines, and the latest process on each. */
final class Role {
  private final Cluster cluster;
  private final List<Host> hosts;
  private final ZooKeeper.Election election;
  private final Rare failover;
  private final Consumer<ElectedNode.Leadership> work;
  private final Map<Host, ElectedNode> processes = new HashMap<>();

  Role(
      Cluster cluster,
      List<Host> hosts,
      ZooKeeper.Election election,
      Rare failover,
      Consumer<ElectedNode.Leadership> work) {
    this.cluster = cluster;
    this.hosts = hosts;
    this.election = election;
    this.failover = failover;
    this.work = work;
  }

  /** Kills the process on that machine, and starts another later. */
  void restart(Host host, int downMillis) {
    Optional<ElectedNode> old = Optional.ofNullable(processes.get(host));
    old.ifPresent(Node::kill);
    Runnable start =
        () -> {
          if (old.equals(Optional.ofNullable(processes.get(host)))
              && old.filter(it -> !it.hasCurrentQueues()).isEmpty()) {
            processes.put(host, new ElectedNode(cluster, host, this));
            processes.get(host).start();
          }
        };
    if (downMillis == 0) {
      start.run();
    } else {
      cluster.world().after(downMillis, start);
    }
  }

  /** It may be dead. */
  ElectedNode processOn(Host host) {
    return processes.get(host);
  }

  /** The machine that ZooKeeper names as the leader, or else the first. */
  Host leader() {
    String name = election.read().term().leader();
    return hosts.stream().filter(host -> host.name().equals(name)).findAny().orElse(hosts.get(0));
  }

  List<Host> hosts() {
    return hosts;
  }

  ZooKeeper.Election election() {
    return election;
  }

  Rare failover() {
    return failover;
  }

  Consumer<ElectedNode.Leadership> work() {
    return work;
  }
}
