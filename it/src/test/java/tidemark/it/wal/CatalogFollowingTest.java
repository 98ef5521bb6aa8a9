package tidemark.it.wal;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import tidemark.core.wal.tuple.UndecodableWalException;
import tidemark.core.wal.tuple.UndecodableWalException.Reason;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.task.Scope;

/**
 * No DDL makes the physical decoder give up or differ from {@code pgoutput}, wherever it starts.
 */
class CatalogFollowingTest {
  private static final Map<Postgres.Version, Postgres> SERVERS = new TreeMap<>();
  private static final AtomicInteger DATABASES = new AtomicInteger();

  /** The first has the server connect to others. After the other two, pgoutput itself fails. */
  private static final List<String> LEFT_OUT =
      List.of("subscription", "attribute_version", "rowtypes_alter");

  private final Scope scope = new Scope();
  private final Map<Character, Connection> sessions = new HashMap<>();
  private Postgres server;
  private Database database;

  static Stream<Arguments> cases() {
    String all = Sql.load(CatalogFollowingTest.class, "catalog-cases.txt");
    return WalDecoderTest.versions()
        .flatMap(
            version ->
                Pattern.compile("\n== ")
                    .splitAsStream(all)
                    .skip(1)
                    .map(each -> each.lines().toList())
                    .filter(lines -> lines.get(0).matches(".*([^)]|" + version.major() + "\\))"))
                    .map(
                        lines ->
                            Arguments.of(version, lines.get(0), lines.subList(1, lines.size()))));
  }

  private void create(Postgres.Version version) {
    server = SERVERS.computeIfAbsent(version, WalDecoderTest::startServer);
    database = server.createDatabase("catalogs_" + DATABASES.incrementAndGet());
    database.execute(Sql.load(CatalogFollowingTest.class, "publish-new-tables.sql"));
  }

  @AfterEach
  void dropDatabase() {
    scope.close();
    WalDecoderTest.rollBackPrepared(database);
    server.database("postgres").execute("DROP DATABASE " + database.name() + " WITH (FORCE)");
  }

  @AfterAll
  static void stopServers() {
    SERVERS.values().forEach(Postgres::close);
    SERVERS.clear();
  }

  @ParameterizedTest(name = "{0}: {1}")
  @MethodSource("cases")
  void aCaseIsDecodedAsByPgOutput(Postgres.Version version, String title, List<String> lines)
      throws Exception {
    create(version);
    DecoderComparison backlog = scope.own(new DecoderComparison(server, database));
    DecoderComparison stored = scope.own(new DecoderComparison(server, database));
    DecoderComparison reread = scope.own(new DecoderComparison(server, database));
    backlog.catchUp();
    List<Future<Boolean>> statements = new ArrayList<>();
    for (String line : lines) {
      statements.add(run(line));
      if (line.charAt(1) == ' ') {
        stored.restartFromStoredCatalogs();
        reread.catchUp();
        reread.restartDecoder();
      }
    }
    for (Future<Boolean> statement : statements) {
      statement.get();
    }
    backlog.resumeDecoder();

    assertThat(backlog.assertSameAsPgOutput()).as(title).isPositive();
    assertThat(backlog.doubts()).isEmpty();
    assertThat(stored.assertSameAsPgOutput()).isPositive();
    assertThat(stored.doubts()).isEmpty();
    reread.assertSameAsPgOutput();
    assertThat(reread.doubts())
        .allSatisfy(doubt -> assertThat(doubt).hasMessageContaining("rewritten just before"));
    stored.assertCatalogsAsOnTheServer();
  }

  @Test
  void storedCatalogsThatAreCutOrDamagedAreNotUsed() throws Exception {
    create(Postgres.Version.NEWEST);
    DecoderComparison comparison = scope.own(new DecoderComparison(server, database));
    database.execute("CREATE TABLE t (id int PRIMARY KEY)");
    comparison.restartFromStoredCatalogs(); // The log now ends with the record at restart_lsn.
    Path log = comparison.storedCatalogsFolder().toFile().listFiles()[0].toPath();
    byte[] whole = Files.readAllBytes(log);

    for (int at : List.of(0, whole.length / 2, whole.length - 500, whole.length - 1)) {
      Files.write(log, Arrays.copyOf(whole, at));
      assertThat(comparison.tryToResumeDecoder()).as("cut at %d", at).isFalse();
      byte[] damaged = whole.clone();
      damaged[at]++;
      Files.write(log, damaged);
      assertThat(comparison.tryToResumeDecoder()).as("damaged at %d", at).isFalse();
    }
    Files.write(log, whole);
    comparison.resumeDecoder();
    database.execute("INSERT INTO t VALUES (1)");
    assertThat(comparison.assertSameAsPgOutput()).isOne();
  }

  /** The folder is PostgreSQL's {@code src/test/regress}; see {@code docs/internals/testing.md}. */
  @Test
  @EnabledIfSystemProperty(named = "wal.regress", matches = ".+")
  void theRegressionScriptsAreDecodedAsByPgOutput() throws Exception {
    create(Postgres.Version.DEFAULT);
    Path folder = Path.of(System.getProperty("wal.regress"));
    DecoderComparison comparison = scope.own(new DecoderComparison(server, database));
    DecoderComparison backlog = scope.own(new DecoderComparison(server, database));
    backlog.keepItsReading();
    for (String script : scheduledIn(folder)) {
      ProcessBuilder psql =
          new ProcessBuilder("psql", "-Xq", "-f", "sql/" + script + ".sql", database.uri())
              .directory(folder.toFile())
              .redirectErrorStream(true)
              .redirectOutput(new File(folder.toFile(), "results/" + script + ".out"));
      psql.environment().put("PG_ABS_SRCDIR", folder.toString());
      psql.environment().put("PG_ABS_BUILDDIR", folder.toString());
      for (Process running = psql.start(); !running.waitFor(20, TimeUnit.MILLISECONDS); ) {
        comparison.catchUp();
      }
      while (!database
          .rows("SELECT pid FROM pg_stat_activity WHERE application_name = 'psql'")
          .isEmpty()) {
        comparison.catchUp(); // Its backend is still dropping temporary tables.
      }
      comparison.assertCatalogsAsOnTheServer();
      comparison.restartFromStoredCatalogs();
    }

    assertOnlyWhatItCannotPrintIsLeftOut(comparison);
    assertOnlyWhatItCannotPrintIsLeftOut(backlog);
    backlog.assertCatalogsAsOnTheServer();
  }

  @SuppressWarnings("SystemOut")
  private static void assertOnlyWhatItCannotPrintIsLeftOut(DecoderComparison comparison)
      throws Exception {
    System.out.printf(
        "%d commits with %d changes agree; it gave up for: %s%n",
        comparison.assertSameAsPgOutput(),
        comparison.decoded().byCommit().values().stream().mapToInt(all -> all.size() - 1).sum(),
        comparison.doubts().stream().map(UndecodableWalException::detail).toList());
    assertThat(comparison.doubts())
        .extracting(UndecodableWalException::reason)
        .isSubsetOf(Reason.UNSUPPORTED_TYPE, Reason.UNSUPPORTED_TABLE, Reason.TOO_LARGE);
  }

  private static List<String> scheduledIn(Path folder) throws Exception {
    Files.createDirectories(folder.resolve("results"));
    return Files.readAllLines(folder.resolve("parallel_schedule")).stream()
        .filter(line -> line.startsWith("test: "))
        .flatMap(line -> Pattern.compile(" +").splitAsStream(line).skip(1))
        .filter(script -> !LEFT_OUT.contains(script))
        .toList();
  }

  private Future<Boolean> run(String line) throws Exception {
    if (!sessions.containsKey(line.charAt(0))) {
      Properties properties = new Properties();
      properties.setProperty("preferQueryMode", "simple"); // A line is then one transaction.
      sessions.put(line.charAt(0), scope.own(database.connect(properties)));
    }
    Statement statement = scope.own(sessions.get(line.charAt(0)).createStatement());
    FutureTask<Boolean> running = new FutureTask<>(() -> statement.execute(line.substring(2)));
    new Thread(running).start();
    if (line.charAt(1) != '&') {
      running.get();
    }
    while (!running.isDone()
        && database
            .rows("SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
            .isEmpty()) {
      Thread.sleep(10);
    }
    return running;
  }
}
