package tidemark.node.command.cli;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.config.ReloadedSelection;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Task;
import tidemark.node.bootstrap.setup.Preflight;
import tidemark.node.bootstrap.setup.ReplicaAdvisoryLock;
import tidemark.node.role.DataDir;
import tidemark.node.role.KnownDirection;
import tidemark.node.role.KnownTopology;
import tidemark.node.role.Node;
import tidemark.node.role.SameReplicatorCheck;

@Command(
    name = "run",
    description = "Replicate a database, on this machine. After a stop, run it again to resume.",
    footer = {
      "%nExamples:",
      "  tidemark run --source postgresql://postgres@db1/ledger \\",
      "               --replica postgresql://postgres@db2/ledger",
      "  tidemark run --source 'host=db1 dbname=ledger' --replica service=replica \\",
      "               --exclude 'public.tmp_*' --listen 127.0.0.1:8080",
      "  tidemark run --config tidemark.toml",
      "%nWhile Tidemark is stopped the source retains its WAL, so end with \"tidemark destroy\"."
    })
final class RunCommand implements Callable<Integer> {
  @Mixin private DatabaseOptions databases;
  @Mixin private LocationOptions location;
  @Mixin private ListenOptions listen;

  /** By location; it has at most one. */
  private final Map<String, Scope> replicaLock = new HashMap<>();

  @Override
  public Integer call() throws Exception {
    WarmUp.schemaChanges();
    Config given = databases.read(location);
    Path dataDir = location.dataDir();
    listen.orAsIn(location.file());
    if (!given.members().isEmpty()) {
      throw new ConfigException(
          "the configuration describes a cluster",
          "The file has a [nodes] section.",
          "Start each node with \"tidemark node\".");
    }
    Optional<InetSocketAddress> address = listen.address();
    listen.secure(given, DataDir.member(dataDir, 0));
    boolean resuming = DataDir.wasUsed(dataDir);
    KnownDirection direction = new KnownDirection(dataDir, given);
    KnownTopology topology = new KnownTopology(dataDir, () -> databases.read(location));
    if (resuming) {
      topology.takeUpEdits(given, direction);
    } else {
      topology.leaveOutFormerSites(given);
      // Nothing is written meanwhile, so an address that was mistyped can simply be corrected.
      awaitUnlessStopped(() -> direction.passing(topology.applyTo(given), Preflight::awaitPassing));
    }

    try (Scope scope = new Scope()) {
      lockReplica(scope, direction.applyTo(topology.applyTo(given)), resuming);
      run(scope, given, direction, topology, resuming, address);
    }
    return 0;
  }

  /** Gives up any earlier lock, whose database may have been retired. */
  private synchronized void lockReplica(Scope scope, Config config, boolean resuming) {
    String location = config.replica().location();
    if (!replicaLock.containsKey(location)) {
      replicaLock.values().forEach(scope::release);
      replicaLock.clear();
      replicaLock.put(location, scope.own(new Scope()));
      ReplicaAdvisoryLock.take(replicaLock.get(location), config.replica(), resuming);
    }
  }

  private static void awaitUnlessStopped(Task wait) throws Exception {
    Thread onSignal = new Thread(() -> Runtime.getRuntime().halt(0));
    Runtime.getRuntime().addShutdownHook(onSignal);
    try {
      wait.run();
    } finally {
      Runtime.getRuntime().removeShutdownHook(onSignal);
    }
  }

  private void run(
      Scope scope,
      Config given,
      KnownDirection direction,
      KnownTopology topology,
      boolean resuming,
      Optional<InetSocketAddress> address)
      throws Exception {
    Path dataDir = location.dataDir();
    try (DataDir folder = new DataDir(dataDir)) {
      if (resuming) {
        direction.passing(topology.applyTo(given), now -> checkResuming(dataDir, now));
      }
      awaitUnlessStopped(folder::awaitRoom);
      folder.saveOverridden(databases.overridden(location));
      Config config = folder.assignPorts(scope, direction.applyTo(given));
      NodeConfig self = config.members().get(0);
      listen.secure(config, self);
      ReloadedSelection selection =
          new ReloadedSelection(
              given,
              () -> databases.read(location),
              now -> folder.saveRun(topology.applyTo(config).withSelection(now)));
      topology.onChange(
          () -> {
            Config now = direction.applyTo(topology.applyTo(config));
            folder.saveRun(now.withSelection(selection.get()));
            lockReplica(scope, now, true);
          });
      Node.run(config, self, direction, topology, address, selection);
    }
  }

  /** Comes before the directory learns of the databases, which the other commands then use. */
  private static void checkResuming(Path dataDir, Config given) {
    NodeConfig self = DataDir.member(dataDir, 0);
    Preflight.checkMove(
        DataDir.readLastRun(dataDir), given, DataDir.owner(dataDir).map(DataDir.Owner::id));
    SameReplicatorCheck.ofNode(given, self).andSource();
    // A database that is down is waited for: there may be a replica to serve meanwhile.
    Preflight.checkResuming(given)
        .forEach(outage -> LoggerFactory.getLogger(RunCommand.class).warn("{}", outage));
  }
}
