package tidemark.lab.bench;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import tidemark.lab.checker.LoadedSource;
import tidemark.lab.driver.DrivenSource;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.GeneratorProcess;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.ResourceUsage;
import tidemark.lab.rig.Site;
import tidemark.lab.rig.SiteLayouts;
import tidemark.lab.workload.Workload;
import tidemark.node.base.config.Layout;

/** A fresh source and an empty replica, set up in the same way for every replicator. */
final class BenchServers implements AutoCloseable {
  private final Postgres.Version version;
  private final List<Postgres> servers = new ArrayList<>();
  private final Deque<Runnable> closers = new ArrayDeque<>();
  private Site site;
  private Database replica;
  private Supplier<ResourceUsage> replicaUsage;
  private DrivenSource bank;
  private Postgres bankServer;
  private LoadedSource source;
  private Supplier<ResourceUsage> sourceUsage;

  /** For a replica that is made from the source, and so comes after it. */
  BenchServers(Postgres.Version version) {
    this.version = version;
  }

  /** A source must be added before these servers can be used. */
  BenchServers(Postgres.Version version, Site.Layout shape, Layout layout) {
    this(version);
    Map<String, String> settings =
        SiteLayouts.serverSettings(
            layout, version, serverSettings(shape.shards() * shape.copies()));
    site = Site.start(shape, () -> Postgres.start(version, settings));
    closers.push(site::close);
    site.servers().forEach(server -> servers.add(server.postgres()));
    replica = site.heads().get(0).database();
    replicaUsage = site::usage;
  }

  void configureReplica(Map<String, String> settings) {
    for (Site.Server server : settings.isEmpty() ? List.<Site.Server>of() : site.servers()) {
      server.postgres().configure(settings);
      server.postgres().stop();
      server.postgres().restart();
    }
  }

  void adoptReplica(Postgres server, String database) {
    closers.push(server::close);
    servers.add(server);
    replica = server.database(database);
    replicaUsage = server::usage;
  }

  /**
   * {@code walBytes} is how much WAL each server should be able to write without creating files.
   */
  DrivenSource openBank(
      Function<Database, DrivenSource> workload,
      Postgres.Network network,
      Map<String, String> settings,
      long walBytes) {
    Postgres server = Postgres.start(version, network, serverSettings(1));
    server.configure(settings);
    server.stop();
    server.restart();
    closers.push(server::close);
    servers.add(server);
    bank = workload.apply(server.createDatabase("bank"));
    closers.push(bank::close);
    servers.forEach(each -> each.preallocateWal(walBytes));
    bankServer = server;
    source = bank;
    sourceUsage = server::usage;
    return bank;
  }

  void startGenerator(Workload workload) {
    GeneratorProcess generator = GeneratorProcess.start(workload);
    closers.push(generator::close);
    source = generator.source();
    sourceUsage = generator.process()::usage;
  }

  /** The servers of a site share the memory that one would have. */
  static Postgres startServer(Postgres.Version version, int sharers) {
    return Postgres.start(version, serverSettings(sharers));
  }

  private static Map<String, String> serverSettings(int sharers) {
    return Map.of(
        "shared_buffers", Math.max(32, Math.min(2048, memoryMb() / 16) / sharers) + "MB",
        "max_wal_size", "8GB",
        // Otherwise an enabled subscription waits up to 5 s for its worker.
        "wal_retrieve_retry_interval", "100ms");
  }

  static long memoryMb() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
        >> 20;
  }

  LoadedSource source() {
    return source;
  }

  DrivenSource bank() {
    return bank;
  }

  Postgres bankServer() {
    return bankServer;
  }

  Site site() {
    return site;
  }

  /** For a peer, whose site is one server. */
  Database replica() {
    return replica;
  }

  ResourceUsage sourceUsage() {
    return sourceUsage.get();
  }

  ResourceUsage replicaUsage() {
    return replicaUsage.get();
  }

  /** So that a phase does not pay for writing out what came before it. */
  void checkpoint() {
    servers.forEach(server -> server.database("postgres").execute("CHECKPOINT"));
  }

  @Override
  public void close() {
    closers.forEach(Runnable::run);
  }
}
