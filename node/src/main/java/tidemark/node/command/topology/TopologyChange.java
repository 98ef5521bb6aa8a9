package tidemark.node.command.topology;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.apache.zookeeper.KeeperException;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.Direction;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.config.Site;
import tidemark.node.base.config.Topology;
import tidemark.node.base.config.TopologyEdit;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;
import tidemark.node.bootstrap.setup.CheckFindings;
import tidemark.node.bootstrap.setup.ExistingPathCheck;
import tidemark.node.bootstrap.setup.Setup;
import tidemark.node.bootstrap.setup.StoredDirection;
import tidemark.node.io.cluster.LiveNodes;
import tidemark.node.io.cluster.TopologyRecords;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.io.replica.Installation;
import tidemark.node.role.DataDir;
import tidemark.node.role.LocalNodes;
import tidemark.node.role.PeerAddressCheck;
import tidemark.node.status.StatusClient;

/**
 * One change of a replicator's sites or nodes. Its only write is that of the {@link Topology}, so a
 * command that is killed has changed either nothing or all.
 */
public final class TopologyChange {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(60);
  private static final long POLL_MILLIS = 50;

  private final Config current;

  /** Empty if the nodes are stopped, whose {@code folders} then get the change. */
  private final Optional<TopologyRecords> records;

  private final List<Path> folders;

  private TopologyChange(Config current, Optional<TopologyRecords> records, List<Path> folders) {
    this.current = current;
    this.records = records;
    this.folders = folders;
  }

  /** {@code found} is the configuration that a command has, which may be out of date. */
  public static TopologyChange ofRunning(Scope scope, Config found) throws Exception {
    // Without TLS, a ZooKeeper server would take any cluster's command.
    PeerAddressCheck.refuseOtherReplicators(found, found.members());
    ZooKeeperSession zooKeeper = scope.own(new ZooKeeperSession(found));
    if (!zooKeeper.awaitConnection(CONNECT_TIMEOUT)) {
      throw new ProblemException(
          "Tidemark is not running, or cannot be reached",
          "ZooKeeper does not answer.",
          "Start it first. If it cannot start with its present sites, give \"tidemark reload\" the option --stopped.");
    }
    new ExistingPathCheck(found, DataDir.replicators(found)).requireOurs(id -> false);
    TopologyRecords records = new TopologyRecords(zooKeeper);
    Topology stored = records.read();
    Direction direction =
        StoredDirection.glance(zooKeeper)
            .filter(StoredDirection::inForce)
            .map(StoredDirection::direction)
            .orElse(Direction.AS_CONFIGURED);
    Config current =
        stored.isLaterThan(found.topology()) ? direction.applyTo(stored.applyTo(found)) : found;
    TopologyChange change = new TopologyChange(current, Optional.of(records), List.of());
    return current.topology().version() > 0 || LocalNodes.isRun(found)
        ? change
        : change.asTheNodesHaveIt();
  }

  /** For the nodes on this machine, which stay stopped until the scope ends. */
  public static TopologyChange ofStopped(Scope scope, Config found) {
    List<Path> folders =
        found.members().stream().map(NodeConfig::dataDir).filter(Files::isDirectory).toList();
    if (folders.isEmpty()) {
      throw new ConfigException(
          "no node has its data directory here", "", "Run the command on a node's machine.");
    }
    folders.forEach(folder -> scope.own(new DataDir(folder)));
    return new TopologyChange(found, Optional.empty(), folders);
  }

  /** Before the first change there is no record, and the command's file has been edited already. */
  private TopologyChange asTheNodesHaveIt() throws Exception {
    Topology running =
        records
            .orElseThrow()
            .ofTheGate()
            .orElseThrow(
                () ->
                    new ProblemException(
                        "no gate has been elected yet", "", "See \"tidemark status\"."));
    return new TopologyChange(running.applyTo(current), records, folders);
  }

  ZooKeeperSession zooKeeper() {
    return records.orElseThrow().zooKeeper();
  }

  /** Its id; empty until the initial sync has ended. */
  Optional<String> replicator() throws Exception {
    return Setup.read(zooKeeper()).map(Setup::id);
  }

  /** The configuration that is in force. */
  public Config current() {
    return current;
  }

  /** Fails with every reason against the change. Nothing is touched. */
  public void check(TopologyEdit edit) throws Exception {
    if (records.isPresent()) {
      refuse(edit.storageNodes());
    }
    refuse(edit.problems());
    Optional<Setup> setup =
        records.isPresent() ? Setup.read(records.get().zooKeeper()) : Optional.empty();
    refuse(
        setup.or(() -> setupOnCopies(edit)).flatMap(it -> it.misfitOfShards(edit.after())).stream()
            .toList());
    refuse(CheckFindings.ofAdded(edit.after(), edit.addedServers()));
    if (setup.isPresent()) {
      refuse(new ServerCheck(edit, setup.get()).problems());
    }
    if (records.isPresent()) {
      List<Problem> problems = new ArrayList<>();
      askNodes(edit, List.of())
          .forEach(
              (node, answer) ->
                  answer.problems().forEach(it -> problems.add(it.about("node " + node))));
      refuse(problems);
    }
  }

  /** Stopped nodes cannot say which plan a new site has to fit, but a copy that stays can. */
  private static Optional<Setup> setupOnCopies(TopologyEdit edit) {
    if (edit.addedSites().isEmpty()) {
      return Optional.empty();
    }
    for (Copy copy : edit.after().copies()) {
      try (Scope scope = new Scope()) {
        Optional<Setup> setup =
            Setup.on(
                new Installation(Database.replica(copy.uri()).open(scope, "check")).ofAnyFormat());
        if (setup.isPresent()) {
          return setup;
        }
      } catch (SQLException e) {
        // The next copy may answer.
      }
    }
    return Optional.empty();
  }

  /** The answers of the running nodes that stay or join. Nothing is touched. */
  Map<String, TopologyRecords.Answer> askNodes(TopologyEdit edit, List<String> joining)
      throws Exception {
    TopologyRecords stored = records.orElseThrow();
    TopologyRecords.Proposal proposal = new TopologyRecords.Proposal(topologyAfter(edit), joining);
    stored.propose(proposal);
    try {
      return awaitAnswers(
          node -> edit.after().hasMember(node) || !edit.before().hasMember(node),
          answer -> answer.proposal() == proposal.version(),
          "Nothing was changed. Repeat the command.");
    } finally {
      stored.withdraw();
    }
  }

  /**
   * Returns the running nodes, once each has taken the change up. The others do when they return.
   */
  public Set<String> commit(TopologyEdit edit) throws Exception {
    Topology next = topologyAfter(edit);
    if (records.isEmpty()) {
      for (Path folder : folders) {
        DataDir.recordTopology(folder, next);
      }
      return Set.of();
    }

    // An earlier site of that name has left its records if it could not be closed.
    for (Site site : edit.addedSites()) {
      if (current.topology().retired().stream().anyMatch(it -> it.name().equals(site.name()))) {
        forget(site);
      }
    }
    if (!records.get().replace(current.topology().version(), next)) {
      throw new ProblemException(
          "another command has changed the sites or nodes meanwhile", "", "Repeat this one.");
    }
    return awaitAnswers(
            node -> true,
            answer -> answer.version() >= next.version(),
            "The change is in force, and that node takes it up when it can. See its log.")
        .keySet();
  }

  /** Waits for a gate that no longer feeds the site. */
  void awaitGateWithout(Site site, String hint) throws Exception {
    for (long began = System.nanoTime();
        StatusClient.ask(current)
            .filter(now -> !now.sites().isEmpty() && now.site(site.name()).isEmpty())
            .isEmpty();
        Thread.sleep(POLL_MILLIS)) {
      if (System.nanoTime() - began > ANSWER_TIMEOUT.toNanos()) {
        throw new ProblemException("no gate has taken the change up", "", hint);
      }
    }
  }

  /** Removes what the gates have recorded of a site that none of them feeds. */
  void forget(Site site) throws Exception {
    records.orElseThrow().forgetSite(site);
  }

  private Topology topologyAfter(TopologyEdit edit) {
    // A run has other ports after each start.
    Config next = LocalNodes.isRun(current) ? edit.after().withMembers(List.of()) : edit.after();
    return current.topology().followedBy(current, next, System.currentTimeMillis());
  }

  private Map<String, TopologyRecords.Answer> awaitAnswers(
      Predicate<String> asked, Predicate<TopologyRecords.Answer> awaited, String hint)
      throws Exception {
    TopologyRecords stored = records.orElseThrow();
    for (long began = System.nanoTime(); ; Thread.sleep(POLL_MILLIS)) {
      Map<String, TopologyRecords.Answer> answers = new TreeMap<>();
      Set<String> running = new HashSet<>();
      List<NodeConfig> servers =
          current.isAlone() ? current.members() : current.membersWith(NodeConfig.Role.COORDINATION);
      if (servers.size() == 1) {
        running.add(servers.get(0).name()); // A node that started alone has not announced itself.
      }
      try {
        running.addAll(LiveNodes.read(stored.zooKeeper()));
        running.removeIf(asked.negate());
        for (String node : running) {
          answers.put(node, stored.answerOf(node));
        }
      } catch (KeeperException e) {
        if (System.nanoTime() - began > ANSWER_TIMEOUT.toNanos()) {
          throw new ProblemException("ZooKeeper does not answer", Retry.reason(e), hint);
        }
        continue; // Its servers restart when their list changes.
      }
      List<String> silent =
          answers.keySet().stream().filter(node -> !awaited.test(answers.get(node))).toList();
      if (silent.isEmpty()) {
        return answers;
      } else if (System.nanoTime() - began > ANSWER_TIMEOUT.toNanos()) {
        throw new ProblemException(
            "node %s has not answered".formatted(String.join(", ", silent)), "", hint);
      }
    }
  }

  static void refuse(List<Problem> problems) {
    if (!problems.isEmpty()) {
      throw new ConfigException(problems);
    }
  }
}
