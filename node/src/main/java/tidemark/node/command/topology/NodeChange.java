package tidemark.node.command.topology;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.versioning.Versioned;
import org.apache.zookeeper.KeeperException;
import tidemark.core.ProblemException;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.config.TopologyEdit;
import tidemark.node.base.task.Scope;
import tidemark.node.io.cluster.HandoverRequests;
import tidemark.node.io.cluster.LiveNodes;
import tidemark.node.io.cluster.TopologyRecords;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.io.queue.LedgerClient;
import tidemark.node.io.queue.QueueClient;
import tidemark.node.role.LocalNodes;
import tidemark.node.role.demotion.Handover;
import tidemark.node.role.gate.diagnosis.Redundancy;

/** Adds, removes or replaces one node of a running cluster, or has one hand over its roles. */
public final class NodeChange {
  private static final Duration TAKEOVER_TIMEOUT = Duration.ofMinutes(2);
  private static final long POLL_MILLIS = 200;

  private final Scope scope;
  private final TopologyChange change;
  private final Config before;
  private final ZooKeeperSession zooKeeper;
  private final HandoverRequests requests;
  private final Consumer<String> progress;

  /** {@code progress} is told each step. */
  public NodeChange(Scope scope, Config found, Consumer<String> progress) throws Exception {
    if (LocalNodes.isRun(found)) {
      throw new ConfigException(
          "\"tidemark run\" has no other nodes", "", "Give --config the file of a cluster.");
    }
    this.scope = scope;
    this.progress = progress;
    change = TopologyChange.ofRunning(scope, found);
    before = change.current();
    zooKeeper = change.zooKeeper();
    requests = new HandoverRequests(zooKeeper);
  }

  /** Returns once the node leads nothing and applies nothing. */
  public void handOver(String name) throws Exception {
    NodeConfig node = before.member(name);
    if (!isUp(node)) {
      throw new ProblemException(
          "node %s is not running".formatted(name), "", "See \"tidemark status\".");
    }
    requireStandIns(node, node.roles());
    moveRoles(node);
  }

  public void cancelHandover(String name) throws Exception {
    requests.cancel(before.member(name).name());
  }

  /**
   * Returns the nodes, once all that is stored is on as many of them as it should be. If the new
   * node is a member already, an earlier command was cut short, and this one finishes its work.
   */
  public List<NodeConfig> make(
      Optional<String> removed, Optional<NodeConfig> added, Duration timeout) throws Exception {
    boolean isRepeated = added.filter(node -> before.hasMember(node.name())).isPresent();
    Optional<NodeConfig> old =
        removed.filter(name -> !isRepeated || before.hasMember(name)).map(before::member);
    if (isRepeated && old.isPresent()) {
      throw new ConfigException(
          "node %s is in the cluster already".formatted(added.get().name()),
          "",
          "Give the new node a new name, or run \"tidemark nodes remove\".");
    }
    List<NodeConfig> staying =
        before.members().stream().filter(node -> !old.equals(Optional.of(node))).toList();
    Config after =
        before.withMembers(
            Stream.concat(staying.stream(), added.filter(unused -> !isRepeated).stream())
                .sorted(Comparator.comparing(NodeConfig::name))
                .toList());
    Set<String> healthy = healthy();
    TopologyChange.refuse(new NodeEdit(before, after).problems(healthy));
    if (added.isPresent() && !isRepeated) {
      checkLogins(added.get(), after, timeout);
      // That may have taken long.
      healthy.retainAll(healthy());
      TopologyChange.refuse(new NodeEdit(before, after).problems(healthy));
    }
    if (old.isPresent() && isUp(old.get())) {
      requireStandIns(old.get(), Set.of(NodeConfig.Role.QUEUE));
      if (new Redundancy(before, healthy).isSafeToStop(old.get())) {
        // Until there is a record, a new node goes by its file, and could win an election.
        for (NodeConfig.Role role : added.map(NodeConfig::roles).orElse(Set.of())) {
          requests.add(added.get().name(), role);
        }
        moveRoles(old.get());
      }
    }
    progress.accept("changing the list of nodes");
    change.commit(new TopologyEdit(before, after));
    old.ifPresent(node -> healthy.remove(node.name()));
    added.ifPresent(node -> healthy.add(node.name()));
    awaitRedundancy(after, healthy, timeout);
    return after.members();
  }

  /** A database that another node cannot use either is down, which must not hold a repair up. */
  private void checkLogins(NodeConfig added, Config after, Duration timeout) throws Exception {
    if (!isUp(added)) {
      progress.accept("waiting for node %s to start".formatted(added.name()));
    }
    Map<String, TopologyRecords.Answer> answers = Map.of();
    for (long began = System.nanoTime(); !answers.containsKey(added.name()); ) {
      if (isUp(added)) {
        progress.accept("trying the logins of node " + added.name());
        answers = change.askNodes(new TopologyEdit(before, after), List.of(added.name()));
      } else if (System.nanoTime() - began > timeout.toNanos()) {
        throw new ProblemException(
            "waited in vain for node %s to start".formatted(added.name()),
            "Nothing was changed.",
            "Start it with the new file, or see its log, and repeat the command.");
      } else {
        Thread.sleep(POLL_MILLIS);
      }
    }
    TopologyChange.refuse(NodeEdit.problemsOfItsOwn(added.name(), answers));
  }

  private void requireStandIns(NodeConfig node, Set<NodeConfig.Role> roles) throws Exception {
    Set<String> willing = healthy();
    willing.removeAll(requests.nodes());
    for (NodeConfig.Role role : node.roles()) {
      if (roles.contains(role) && !new Redundancy(before, willing).hasStandIn(node, role)) {
        throw new ProblemException(
            "the cluster cannot do without node %s now".formatted(node.name()),
            "Too few other nodes with the role %s are ready. Nothing was changed.".formatted(role),
            "Wait until \"tidemark status\" shows the node as safe to stop, or add a node first.");
      }
    }
  }

  private void moveRoles(NodeConfig node) throws Exception {
    progress.accept("moving the roles of node " + node.name());
    Optional<NodeConfig.Role> kept =
        new Handover(before, node.name())
            .run(role -> requests.add(node.name(), role), TAKEOVER_TIMEOUT);
    if (kept.isPresent()) {
      requests.cancel(node.name());
      throw new ProblemException(
          "no other node has taken over as " + kept.get(),
          "Node %s may have all its roles again.".formatted(node.name()),
          "See \"tidemark status\", and the other nodes' logs.");
    }
  }

  private void awaitRedundancy(Config after, Set<String> awaited, Duration timeout)
      throws Exception {
    LedgerClient ledgers = scope.own(new LedgerClient(after, zooKeeper));
    long began = System.nanoTime();
    for (String said = ""; ; Thread.sleep(POLL_MILLIS)) {
      Optional<String> missing;
      try {
        for (String node : requests.nodes()) {
          if (before.hasMember(node) != after.hasMember(node)) {
            requests.cancel(node);
          }
        }
        missing = missing(after, awaited, ledgers);
      } catch (KeeperException e) {
        missing = Optional.of("ZooKeeper");
      }
      if (missing.isEmpty()) {
        return;
      } else if (System.nanoTime() - began > timeout.toNanos()) {
        throw new ProblemException(
            "waited in vain for " + missing.get(),
            "The change is in force, and the cluster goes on with it.",
            "\"tidemark status\" shows when every node has caught up.");
      } else if (!missing.get().equals(said)) {
        said = missing.get();
        progress.accept("waiting for " + said);
      }
    }
  }

  private Optional<String> missing(Config after, Set<String> awaited, LedgerClient ledgers)
      throws Exception {
    TreeSet<String> unready = new TreeSet<>(awaited);
    unready.removeAll(healthy());
    if (!unready.isEmpty()) {
      String step = isUp(after.member(unready.first())) ? "catch up" : "start";
      return Optional.of("node %s to %s".formatted(unready.first(), step));
    }
    List<BookieId> bookies =
        after.membersWith(NodeConfig.Role.QUEUE).stream()
            .map(node -> BookieId.parse(QueueClient.bookieId(after, node)))
            .toList();
    boolean haveMoved =
        !after.areFramesRedundant()
            || ledgers.all().stream()
                .map(Versioned::getValue)
                .filter(ledger -> !LedgerClient.isScratch(ledger))
                .flatMap(ledger -> ledger.getAllEnsembles().values().stream())
                .allMatch(bookies::containsAll);
    return haveMoved ? Optional.empty() : Optional.of("the old node's frames to be copied");
  }

  private boolean isUp(NodeConfig node) throws Exception {
    return LiveNodes.read(zooKeeper).contains(node.name());
  }

  private Set<String> healthy() throws Exception {
    return new HashSet<>(LiveNodes.readCaughtUp(zooKeeper));
  }
}
