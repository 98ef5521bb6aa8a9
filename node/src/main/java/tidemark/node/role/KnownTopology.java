package tidemark.node.role;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.config.Site;
import tidemark.node.base.config.Topology;
import tidemark.node.base.config.TopologyEdit;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Task;
import tidemark.node.io.cluster.LiveConfig;
import tidemark.node.io.cluster.TopologyRecords;
import tidemark.node.io.cluster.TopologyRecords.Proposal;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.io.replica.RetiredCheck;

/**
 * The {@link Topology} that a node goes by. ZooKeeper has the record; the data directory remembers
 * it, since a start needs it before there is a ZooKeeper, and ZooKeeper may lose it.
 */
public final class KnownTopology {
  private static final Logger LOG = LoggerFactory.getLogger(KnownTopology.class);
  private static final long POLL_MILLIS = 200;
  private static final Map<String, String> BRIEFLY = Map.of("loginTimeout", "10");

  private final Path dataDir;
  private final Supplier<Config> reader;
  private final CountDownLatch heard = new CountDownLatch(1);
  private volatile Task onChange = () -> {};
  private volatile Topology known;

  /** The last reading of the file since the start. */
  private volatile Optional<Config> file = Optional.empty();

  /** {@code reader} reads the node's file again, for the logins of new databases. */
  public KnownTopology(Path dataDir, Supplier<Config> reader) {
    this.dataDir = dataDir;
    this.reader = reader;
    known = DataDir.topology(dataDir);
  }

  /**
   * A file's configuration with the sites and nodes that the data directories on this machine know.
   * A file that names none of their databases is another replicator's, and stays as it is.
   */
  public static Config forCommand(Config file, Supplier<Path> dataDirOfRun) {
    return (file.members().isEmpty()
            ? Stream.of(dataDirOfRun.get())
            : file.members().stream().map(NodeConfig::dataDir))
        .map(DataDir::topology)
        .filter(found -> file.servers().stream().anyMatch(found::knows))
        .max(Comparator.comparingLong(Topology::version))
        .orElse(Topology.AS_CONFIGURED)
        .applyTo(file);
  }

  public Config applyTo(Config config) {
    return known.applyTo(config, file.orElse(config));
  }

  /** For a {@code run} whose data directory is new, and whose file may still have former sites. */
  public void leaveOutFormerSites(Config given) {
    List<Site> inUse = new ArrayList<>(given.sites());
    if (inUse.size() > 1
        && inUse.removeAll(RetiredCheck.outOfUse(given.sites()))
        && !inUse.isEmpty()) {
      known = known.followedBy(given, given.withSites(inUse), System.currentTimeMillis());
      LOG.info(
          "the other sites are retired or promoted, so only {} will be fed",
          inUse.stream().map(Site::name).toList());
    }
  }

  /** The task runs before the node says that it has taken a change up. */
  public void onChange(Task task) {
    onChange = task;
  }

  /** Returns once ZooKeeper has been asked, since the node may have missed a change. */
  void awaitHeard() throws InterruptedException {
    heard.await();
  }

  /** Keeps {@code live} up to date, and answers the commands that change it. */
  void follow(Scope scope, Config given, String self, ZooKeeperSession zooKeeper, LiveConfig live) {
    scope.spawnWithRetry(
        new Retry("watching the sites and nodes"),
        unused -> {
          TopologyRecords records = new TopologyRecords(zooKeeper);
          for (TopologyRecords.Answer said = TopologyRecords.Answer.NONE;
              ;
              Thread.sleep(POLL_MILLIS)) {
            zooKeeper.awaitConnection();
            exchange(records, given, live);
            heard.countDown();
            if (said.version() != known.version()) {
              // Afterwards, so that a full disk holds up only the answer.
              DataDir.recordTopology(dataDir, known);
              onChange.run();
            }
            long answered = said.proposal();
            Optional<Proposal> proposal =
                records
                    .proposal()
                    .filter(it -> it.version() != answered && it.topology().isLaterThan(known));
            TopologyRecords.Answer answer =
                new TopologyRecords.Answer(
                    known.version(),
                    proposal.map(Proposal::version).orElse(answered),
                    proposal
                        .map(it -> problemsWith(it, given, self, live))
                        .orElse(said.problems()));
            if (!answer.equals(said)) {
              records.answer(self, answer);
              said = answer;
            }
          }
        });
  }

  private void exchange(TopologyRecords records, Config given, LiveConfig live) throws Exception {
    Topology stored = records.glance();
    if (known.isLaterThan(stored)) {
      boolean unused = records.replace(stored.version(), known);
    } else if (stored.isLaterThan(known)) {
      try {
        file = Optional.of(reader.get());
      } catch (ConfigException e) {
        LOG.warn(
            "the configuration has an error now, so its last reading counts: {}",
            e.problems().get(0).message());
      }
      known = stored;
      live.set(applyTo(given));
      LOG.info(
          "took up a changed configuration, with the sites {}",
          stored.sites().stream().map(Site::name).toList());
    }
  }

  /** Says so if the file has sites or nodes that do not count. */
  void compare(Config asWritten, Config inForce) {
    List<String> unseen = TopologyEdit.toFile(inForce, asWritten, site -> false).lines();
    if (known.version() > 0 && !unseen.isEmpty()) {
      LOG.warn(
          "the sites and nodes are those of the last \"tidemark reload\" or \"retire\", and this file differs. A reload with it would: {}",
          String.join("; ", unseen));
    }
  }

  /** Tries the logins that this node would need. */
  private List<Problem> problemsWith(
      Proposal proposal, Config given, String self, LiveConfig live) {
    Config next;
    try {
      next = proposal.topology().applyTo(given, reader.get());
    } catch (ConfigException e) {
      return List.of(
          new Problem("its file has an error", "", "Run \"tidemark check\" on its machine."));
    }
    if (!next.hasMember(self)) {
      return List.of();
    }
    NodeConfig own = next.member(self);
    Stream<Database> needed =
        proposal.joining().isEmpty()
            ? serversOf(own, next)
                .filter(Predicate.not(applyTo(given).servers()::contains))
                .map(Database::replica)
            : databasesOf(
                own, proposal.joining().contains(self) ? live.directed(next) : live.get());
    return needed.toList().parallelStream().flatMap(it -> refusalOf(it).stream()).toList();
  }

  private static Stream<Database> databasesOf(NodeConfig node, Config config) {
    boolean hasWitnessedDisk =
        node.roles().contains(NodeConfig.Role.COORDINATION)
            || node.roles().contains(NodeConfig.Role.QUEUE);
    Stream<DatabaseUri> witnesses =
        config.copies().stream()
            .filter(copy -> hasWitnessedDisk && copy.shard().number() == 0)
            .map(Copy::uri);
    Stream<Database> servers =
        Stream.concat(serversOf(node, config), witnesses).distinct().map(Database::replica);
    return config.source() instanceof DatabaseUri source
            && (node.roles().contains(NodeConfig.Role.CAPTURE)
                || node.roles().contains(NodeConfig.Role.GATE))
        ? Stream.concat(Stream.of(Database.source(source)), servers)
        : servers;
  }

  private static Stream<DatabaseUri> serversOf(NodeConfig node, Config config) {
    return config.sites().stream().filter(node::worksFor).flatMap(site -> site.servers().stream());
  }

  private static Optional<Problem> refusalOf(Database database) {
    try (Scope scope = new Scope()) {
      database.open(scope, "check", BRIEFLY).ping();
      return Optional.empty();
    } catch (SQLException | ProblemException e) {
      return Optional.of(
          new Problem(
              "cannot connect to " + database.uri(),
              Retry.reason(e),
              "No password is passed on to a node. Put the database into the node's own file, or its password into the node's ~/.pgpass."));
    }
  }
}
