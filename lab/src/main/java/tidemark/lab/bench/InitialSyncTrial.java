package tidemark.lab.bench;

import static tidemark.lab.bench.PhaseMeter.rounded;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tidemark.core.ProblemException;
import tidemark.lab.bank.Bank;
import tidemark.lab.bench.BenchReport.Result;
import tidemark.lab.checker.CheckReport;
import tidemark.lab.checker.CheckReport.Violation;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.ResourceUsage;
import tidemark.lab.rig.Wait;

/**
 * Times the initial sync: each replicator in turn copies a bank with a history and no load to a
 * fresh replica.
 */
final class InitialSyncTrial implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofHours(2);
  private static final List<String> TABLES = List.of("accounts", "postings", "holds");

  /** In key order, which is the easiest for an index that is filled row by row. */
  private static final List<String> HISTORY =
      List.of(
          "INSERT INTO accounts (id) SELECT generate_series(1, %1$d)",
          "INSERT INTO postings SELECT n / 2, n %% 2, 1 + n * 7919 %% %1$d, n * 31 %% 100000, 'transfer out',"
              + " timestamptz '2020-01-01 00:00+00' + n * interval '1 ms' FROM (SELECT generate_series(1, %2$d::int8)) g (n)",
          "INSERT INTO holds SELECT n, 1 + n * 7919 %% %1$d, n * 31 %% 100000,"
              + " timestamptz '2020-01-04 00:00+00' + n * interval '1 ms' FROM (SELECT generate_series(1, %3$d::int8)) g (n)");

  /** Settings for writing the history only, so that it is not WAL-logged. */
  private static final Map<String, String> UNSAFE =
      Map.of("wal_level", "minimal", "max_wal_senders", "0", "full_page_writes", "off");

  private static final Map<String, String> USUAL =
      Map.of("wal_level", "logical", "max_wal_senders", "32", "full_page_writes", "on");

  private final Postgres server;
  private final Database source;
  private final long rows;
  private List<String> digests = List.of();

  InitialSyncTrial(Postgres.Version version, long rows) {
    this.rows = rows;
    server = BenchServers.startServer(version, 1);
    source = server.createDatabase("bank");
  }

  /** The tables have about the proportions that the bank's load gives them. */
  void writeHistory() {
    System.err.printf("writing %,d rows%n", rows);
    long accounts = rows / 50;
    long postings = rows * 7 / 10;
    restart(UNSAFE);
    Bank.createTables(source, 0);
    HISTORY.parallelStream()
        .forEach(
            sql ->
                source.execute(
                    "BEGIN; TRUNCATE %s; %s; COMMIT"
                        .formatted(
                            sql.split(" ", -1)[2],
                            sql.formatted(accounts, postings, rows - accounts - postings))));
    TABLES.parallelStream().forEach(table -> source.execute("VACUUM (FREEZE, ANALYZE) " + table));
    digests = digests(source);
    restart(USUAL);
  }

  private void restart(Map<String, String> settings) {
    server.stop();
    server.configure(settings);
    server.restart();
  }

  String sourceUri() {
    return source.uri();
  }

  /** Starting its processes is part of the time. */
  Result tidemark(BenchServers servers, LocalCluster.Builder builder) {
    Map<String, ResourceUsage> roles = new LinkedHashMap<>();
    PhaseMeter meter = start("tidemark", servers, roles);
    try (LocalCluster cluster = builder.start()) {
      // Uses a new connection for each poll, as the subscription's poll does.
      if (!Wait.until(TIMEOUT, () -> isReadable(cluster))) {
        throw new ProblemException("the initial sync is stuck", cluster.logTails(), "");
      }
      roles.putAll(cluster.usageByRole());
      Result result = finish(meter, servers);
      cluster.nodesWith("capture").stream()
          .flatMap(node -> node.log().lines())
          .filter(line -> line.contains(" took ") || line.contains("copied "))
          .forEach(System.err::println);
      return result;
    }
  }

  private static boolean isReadable(LocalCluster cluster) {
    cluster.nodes().forEach(ChildProcess::requireAlive);
    return cluster.consistentLsn().isPresent();
  }

  /** Set up for speed: all tables at once, and in binary where the version can. */
  Result subscription(BenchServers servers) {
    Database replica = servers.replica();
    Bank.createTables(replica, 0);
    replica.execute(
        "ALTER SYSTEM SET max_sync_workers_per_subscription = 3", "SELECT pg_reload_conf()");
    source.execute("CREATE PUBLICATION native FOR TABLE " + String.join(", ", TABLES));
    PhaseMeter meter = start("native", servers, Map.of());
    replica.execute(
        "CREATE SUBSCRIPTION native CONNECTION '%s' PUBLICATION native".formatted(source.uri())
            + " WITH (binary = true, synchronous_commit = off)");
    // From the state "f" of {@code pg_subscription_rel} on, a table's rows are committed and can be
    // read.
    String copied = "SELECT bool_and(srsubstate IN ('f', 's', 'r')) FROM pg_subscription_rel";
    if (!Wait.until(TIMEOUT, () -> replica.value(copied).equals("t"))) {
      throw new ProblemException("the native subscription is stuck", "Never true: " + copied, "");
    }
    return finish(meter, servers);
  }

  private PhaseMeter start(String name, BenchServers servers, Map<String, ResourceUsage> roles) {
    server.database("postgres").execute("CHECKPOINT");
    servers.checkpoint();
    System.err.println(name + ": copying");
    return new PhaseMeter(
        () -> {
          Map<String, ResourceUsage> usage = new LinkedHashMap<>(Map.of("source", server.usage()));
          usage.putAll(roles);
          usage.put("replica", servers.replicaUsage());
          return usage;
        });
  }

  private Result finish(PhaseMeter meter, BenchServers servers) {
    double seconds = meter.seconds();
    BenchReport.Copy copy =
        new BenchReport.Copy(
            rows, rounded(seconds), Math.rint((double) rows / seconds), meter.costs());
    List<String> found = digests(servers.replica());
    List<Violation> wrong =
        found.equals(digests)
            ? List.of()
            : List.of(new Violation(CheckReport.Kind.WRONG_ANSWER, found + " is not " + digests));
    return new Result(
        null,
        null,
        null,
        null,
        null,
        null,
        copy,
        TABLES.size(),
        0,
        wrong.size(),
        wrong,
        null,
        Map.of());
  }

  private static List<String> digests(Database database) {
    return TABLES.parallelStream()
        .map(table -> database.value("SELECT count(*), sum(hash_record(t)) FROM " + table + " t"))
        .toList();
  }

  @Override
  public void close() {
    server.close();
  }
}
