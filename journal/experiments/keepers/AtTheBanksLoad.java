import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import org.HdrHistogram.Histogram;
import tidemark.core.log.Lsn;
import tidemark.lab.bank.Bank;
import tidemark.lab.bank.BankLoad;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Scratch;
import tidemark.lab.rig.SiteLayouts;
import tidemark.lab.rig.Wait;
import tidemark.node.base.config.Layout;
import tidemark.node.status.PauseClient;
import tidemark.node.status.Status;
import tidemark.node.status.StatusClient;

/**
 * What keepers cost a commit at the bank's load, and the longest commit at some faults. As root:
 *
 * <pre>java -cp '.build/lib/*' AtTheBanksLoad.java PG_RECEIVEWAL RATE WAY...</pre>
 *
 * <p>The ways are {@code keepers}, {@code receivers} and {@code faults}, which follows keepers; or
 * {@code standby} by itself, which runs no Tidemark; or {@code turns}, in which the first two take
 * turns and are traced; or {@code tail}, which times a promotion. A commit's time counts from when it was due.
 */
public class AtTheBanksLoad {
  static final Postgres.Version VERSION = Postgres.Version.V18;
  static final Duration TIMEOUT = Duration.ofSeconds(60);
  static final Map<String, String> SETTINGS = Map.of("shared_buffers", "2GB", "max_wal_size", "16GB", "checkpoint_timeout", "1h");
  static final String BOOKS = "SELECT count(*), sum(amount), (SELECT sum(abs(balance)) FROM accounts) FROM postings";
  static final String RECEIVERS = "ANY 2 (a, b, c)";
  static final int ROUNDS = Integer.getInteger("rounds", 3);

  /** A keeper cannot stream while its slot's name is taken. */
  static final String TAKE_SLOT =
      "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE slot_name = '%1$s';"
          + " DO $$ BEGIN LOOP BEGIN PERFORM pg_create_physical_replication_slot('%1$s'); EXIT; EXCEPTION WHEN duplicate_object THEN"
          + " PERFORM pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE slot_name = '%1$s'; END; END LOOP; END $$";

  static double rate;
  static Database source;
  static Bank bank;
  static LocalCluster cluster;

  public static void main(String[] arguments) throws Exception {
    rate = Double.parseDouble(arguments[1]);
    List<String> ways = List.of(arguments).subList(2, arguments.length);
    long seed = ThreadLocalRandom.current().nextInt(1 << 30);
    System.out.println("seed " + seed);
    try (Postgres server = Postgres.start(VERSION, Postgres.Network.NAMESPACE, SETTINGS)) {
      source = server.createDatabase("bank");
      source.execute("CREATE EXTENSION isn"); // The physical decoder cannot print its types.
      bank = Bank.open(source, BankLoad.of(seed, (int) (40 * rate), BankLoad.Keys.SKEWED, rate).withTellers(16, 32));
      if (ways.equals(List.of("standby"))) {
        besideAStandby(server);
      } else {
        besideTidemark(server, arguments[0], ways);
      }
      bank.close();
    }
    System.exit(0);
  }

  static void besideAStandby(Postgres server) {
    source.execute("SELECT pg_create_physical_replication_slot('s', true)");
    server.preallocateWal((long) (40_000 * rate));
    server.stop();
    Map<String, String> settings = new HashMap<>(SETTINGS);
    settings.putAll(Map.of("primary_conninfo", source.uri() + "?application_name=s", "primary_slot_name", "s"));
    try (Postgres unused = server.startStandby(settings)) {
      server.restart();
      waitFor("s", 1);
      measure("standby");
    }
  }

  static void besideTidemark(Postgres server, String receiver, List<String> ways) throws Exception {
    try (Postgres target = Postgres.start(VERSION, SiteLayouts.serverSettings(Layout.TABLES, VERSION, SETTINGS))) {
      Database replica = target.createDatabase("bank");
      List.of(server, target).parallelStream().forEach(each -> each.preallocateWal((long) (100_000 * rate)));
      cluster =
          LocalCluster.between(source.uri(), replica)
              .shape(ClusterShape.parse("3xcoordination+queue,capture,gate,apply"))
              .plan(bank.plan(40))
              .set("layout", "tables")
              .set("queue.cap", "64MB")
              .set("keep-wal", Boolean.toString(!ways.get(0).equals("receivers")))
              .start();
      try (LocalCluster unused = cluster) {
        cluster.awaitReadable(TIMEOUT);
        if (ways.equals(List.of("tail"))) {
          promoteATail(server, replica);
          return;
        }
        for (String way : ways) {
          if (way.equals("faults")) {
            faults();
            continue;
          } else if (way.equals("turns")) {
            takeTurns(receiver);
            continue;
          } else if (!way.equals(ways.get(0))) {
            waitFor("", 0);
            cluster.set("keep-wal", Boolean.toString(way.equals("keepers")));
            cluster.nodes().parallelStream().forEach(ChildProcess::kill);
            cluster.nodes().forEach(ChildProcess::restart);
          }
          cluster.awaitLsn(bank.buildBacklog(1), TIMEOUT);
          if (way.equals("keepers")) {
            waitFor(status().protection().synchronousStandbyNames(), 3);
            measure(way);
          } else {
            besideReceivers(receiver);
          }
        }
        SiteLayouts.require(Layout.TABLES, replica);
        System.out.println("same books: " + source.value(BOOKS).equals(replica.value(BOOKS)));
      }
    }
  }

  static void besideReceivers(String program) throws Exception {
    try (Scratch scratch = Scratch.create("receivers")) {
      startReceivers(scratch, program);
      waitFor(RECEIVERS, 3);
      measure("receivers");
      waitFor("", 0);
    }
  }

  /** Returns the first. */
  static ChildProcess startReceivers(Scratch scratch, String program) throws Exception {
    List<ChildProcess> all = new ArrayList<>();
    for (String name : List.of("a", "b", "c")) {
      Path folder = Files.createDirectory(scratch.folder().resolve(name));
      all.add(ChildProcess.start(scratch, name, List.of(program, "--synchronous", "-D", folder.toString(), "-d", source.uri() + "?application_name=" + name)));
    }
    return all.get(0);
  }

  /** On the same warm nodes. With both kinds streaming, the disk and the source have the same to do whichever is waited for. */
  static void takeTurns(String program) throws Exception {
    String keepers = status().protection().synchronousStandbyNames();
    long keeper = cluster.node("queue1").pid();
    waitFor(keepers, 3);
    bank.startLoad();
    Wait.sleep(Duration.ofSeconds(15));
    catchUp();
    Map<String, String> lines = new LinkedHashMap<>();
    for (int round = 0; round < ROUNDS; round++) {
      waitFor(keepers, 3);
      turn(lines, "keepers", round == 1 ? keeper : 0);
      try (Scratch scratch = Scratch.create("receivers")) {
        long receiver = startReceivers(scratch, program).pid();
        for (int i = 0; i < 2; i++) {
          boolean forKeepers = (i + round) % 2 == 0;
          waitFor("", 0);
          waitFor(forKeepers ? keepers : RECEIVERS, 3);
          turn(lines, forKeepers ? "keepers beside receivers" : "receivers beside keepers", 0);
        }
        waitFor(RECEIVERS, 3);
        for (String name : source.rows("SELECT slot_name FROM pg_replication_slots WHERE slot_name ^@ 'tidemark_keeper'")) {
          source.execute(TAKE_SLOT.formatted(name));
        }
        turn(lines, "receivers", round == 1 ? receiver : 0);
        waitFor("", 0);
      }
      source.execute("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name ^@ 'tidemark_keeper'");
    }
    lines.forEach((way, line) -> System.out.println(way + ":" + line));
  }

  static void turn(Map<String, String> lines, String way, long traced) throws Exception {
    bank.startLoad();
    Wait.sleep(Duration.ofSeconds(2));
    bank.takeCommitMicros();
    Wait.sleep(Duration.ofSeconds(4));
    lines.merge(way, " %.2f".formatted(bank.takeCommitMicros().getValueAtPercentile(50) / 1e3), String::concat);
    if (traced != 0) {
      Process trace = new ProcessBuilder("python3", "journal/experiments/keepers/trace.py", Long.toString(traced)).redirectErrorStream(true).start();
      lines.put(way + " traced", " " + new String(trace.getInputStream().readAllBytes()).strip());
    }
    catchUp();
  }

  static void promoteATail(Postgres server, Database replica) {
    waitFor(status().protection().synchronousStandbyNames(), 3);
    cluster.awaitLsn(bank.buildBacklog(1000), TIMEOUT);
    await("protection", () -> status().protection().isProtected());
    cluster.node("capture1").kill();
    long began = bank.buildBacklog(1).bits();
    long written = 0;
    while (written < 50_000_000) {
      written = bank.buildBacklog(1000).bits() - began;
    }
    String books = source.value(BOOKS);
    server.kill();
    cluster.node("capture1").restart();
    Wait.sleep(Duration.ofSeconds(6));
    long started = System.nanoTime();
    int code = cluster.command("promote", "--source-lost", "--yes").awaitExit(TIMEOUT);
    System.out.printf(
        "a tail of %.1f MB: promote exits with %d after %.2f s; %s; same books: %s%n",
        written / 1e6, code, (System.nanoTime() - started) / 1e9,
        cluster.node("capture1").log().lines().filter(line -> line.contains("queued the tail")).toList(), books.equals(replica.value(BOOKS)));
  }

  static void waitFor(String names, int standbys) {
    source.execute("ALTER SYSTEM SET synchronous_standby_names = '%s'".formatted(names), "SELECT pg_reload_conf()");
    awaitStandbys(standbys);
  }

  static void awaitStandbys(int count) {
    String streaming = "SELECT count(flush_lsn) FROM pg_stat_replication WHERE sync_state <> 'async' AND state = 'streaming'";
    await(count + " standbys", () -> source.value(streaming).equals(Integer.toString(count)));
  }

  static void measure(String way) {
    bank.startLoad();
    Wait.sleep(Duration.ofSeconds(9));
    bank.takeCommitMicros();
    Wait.sleep(Duration.ofSeconds(10));
    Histogram took = bank.takeCommitMicros();
    catchUp();
    double most = bank.commitAtFullSpeed((int) (8 * rate));
    System.out.printf(
        "%s: %d/s, p50 %.2f p99 %.1f max %.0f ms; flat out %.0f/s%n",
        way, took.getTotalCount() / 10, took.getValueAtPercentile(50) / 1e3, took.getValueAtPercentile(99) / 1e3, took.getMaxValue() / 1e3, most);
    catchUp();
  }

  static void catchUp() {
    Lsn end = bank.stopLoad();
    if (cluster != null) {
      cluster.awaitLsn(end, TIMEOUT);
    }
  }

  static void faults() throws Exception {
    bank.startLoad();
    Wait.sleep(Duration.ofSeconds(1));
    ChildProcess node = cluster.node("queue1");
    longest("a keeper's node frozen", node::pause);
    longest("killed", node::kill);
    longest("back", () -> { node.restart(); awaitStandbys(3); });
    longest("a handover", () -> {
      source.execute("CREATE TABLE searches (id int PRIMARY KEY, q isbn13)", "INSERT INTO searches VALUES (1, '978-0-393-04002-9')");
      Wait.sleep(Duration.ofSeconds(1));
      source.execute("DROP TABLE searches");
    });
    System.out.println(cluster.node("capture1").log().lines().filter(line -> line.contains("isbn13")).map(line -> line.substring(0, Math.min(150, line.length()))).findFirst().orElse("NO HANDOVER"));
    PauseClient.pause(cluster.config());
    longest("full queues", () -> await("full queues", () -> String.valueOf(status().throttled()).contains("cap")));
    PauseClient.resume(cluster.config());
    catchUp();
  }

  static void longest(String what, Runnable fault) {
    bank.takeCommitMicros();
    fault.run();
    Wait.sleep(Duration.ofSeconds(3));
    System.out.printf("%s: longest %.0f ms, %d ms overdue%n", what, bank.takeCommitMicros().getMaxValue() / 1e3, bank.overdue().toMillis());
  }

  static Status status() {
    try {
      return StatusClient.report(cluster.config()).status();
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  static void await(String what, BooleanSupplier done) {
    for (long began = System.nanoTime(); !done.getAsBoolean(); Wait.sleep(Duration.ofMillis(200))) {
      if (System.nanoTime() - began > TIMEOUT.toNanos()) {
        throw new IllegalStateException("no " + what);
      }
    }
  }
}
