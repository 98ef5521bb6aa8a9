package tidemark.it.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static tidemark.it.security.PrivilegeAssertions.assertDenied;
import static tidemark.it.security.PrivilegeAssertions.checkReader;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tidemark.core.source.WalEvent;
import tidemark.lab.StartsEarly;
import tidemark.lab.bank.Bank;
import tidemark.lab.bank.BankLoad;
import tidemark.lab.checker.CheckReport;
import tidemark.lab.checker.Checker;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Scratch;
import tidemark.lab.workload.Workload;
import tidemark.node.base.config.ConfigFile;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.TableSelection;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.security.CertificateAuthority;
import tidemark.node.base.security.CertificateFolder;
import tidemark.node.base.task.Scope;
import tidemark.node.io.source.Source;
import tidemark.node.io.source.objects.DelegatedInstall;

/**
 * The roles of {@code docs/operating/security.md}, on a server that asks them for TLS and SCRAM.
 */
@StartsEarly
class DatabaseAccessTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String SECRET = "xyzzy-s3cret";
  private static final List<String> WITH_PASSWORD = List.of("PGPASSWORD=" + SECRET);

  /** Whether each {@code sslmode} gives TLS, on a server that allows both. */
  private static final Map<String, String> ENCRYPTED =
      Map.of(
          "disable",
          "f",
          "allow",
          "f",
          "prefer",
          "t",
          "require",
          "t",
          "verify-ca",
          "t",
          "verify-full",
          "t");

  private static TlsServer tls;
  private static Scratch scratch;
  private static Postgres server;
  private static CertificateFolder certs;
  private static String verified;

  @BeforeAll
  static void startServer() throws Exception {
    tls = TlsServer.start();
    scratch = tls.scratch();
    certs = tls.certs();
    server = tls.postgres();
    verified = "sslmode=verify-full&channel_binding=require&sslrootcert=" + certs.trusted();
    tls.turnOn(
        """
        host all postgres all trust
        hostssl all all all scram-sha-256
        hostnossl either all all scram-sha-256
        """,
        Map.of("listen_addresses", "127.0.0.1,127.0.0.2"));
    runDocumented(0, server.database("postgres"));
    runDocumented(2, server.database("postgres"));
  }

  @AfterAll
  static void stopServer() {
    tls.close();
  }

  @Test
  void theDocumentedRolesAreEnoughAndNoPasswordShows() throws Exception {
    Launcher tidemark = new Launcher(scratch);
    Database ledger = server.createDatabase("ledger");
    ledger.execute("CREATE TABLE keyless (v int)");
    String source = uri("tidemark_source", "ledger", verified).replace(":" + SECRET, "");
    String replica = uri("tidemark_replica", "replica", verified);
    try (Bank bank = Bank.open(ledger, BankLoad.of(5, 200, BankLoad.Keys.SKEWED, 200));
        Scope scope = new Scope()) {
      grantWhatARefusalAsksFor(tidemark, ledger, source, replica);

      bank.startLoad();
      ChildProcess run =
          tidemark.startWith(
              WITH_PASSWORD,
              "run",
              "--source",
              source,
              fileWith(replica),
              "--channels=4",
              "--accept=plain-role");
      awaitReadable(run);
      runDocumented(1, server.database("replica"));
      Session reader = open(scope, uri("reader", "replica", verified));
      assertThat(Files.readString(Path.of("/proc/" + run.pid() + "/cmdline")))
          .contains("tidemark.lab.Lab")
          .doesNotContain(SECRET);

      // A restart has to end the connections of its predecessor, and this one poses as one.
      reader.execute("SET application_name = 'tidemark apply 0'");
      run.restart();
      checkEveryRead(bank, run);
      checkReader(reader, server.database("replica"));
      assertThat(finish(tidemark.start("verify"), 0)).contains("No difference");
      checkSourceRole(open(scope, uri("tidemark_source", "ledger", verified)));

      checkSchemaChanges(tidemark, ledger);
      checkThatResyncSaysWhyTheRoleMayNotRead(tidemark, ledger);
      checkThatARebuildReadsANewerTable(tidemark, ledger, run);
      run.stop();
      checkDestroy(tidemark, ledger);
      assertThat(tidemark.output()).doesNotContain(SECRET, "command line");
    }
  }

  private static void grantWhatARefusalAsksFor(
      Launcher tidemark, Database ledger, String source, String replica) throws IOException {
    for (String argument :
        List.of(
            "--source=" + uri("tidemark_source", "ledger", verified),
            "--source=" + source + "&password=" + SECRET,
            "--source=dbname=ledger password = " + SECRET,
            "--source=sslpassword=" + SECRET)) {
      assertThat(finish(tidemark.start("grants", argument), 2))
          .contains("an argument has a password");
    }
    String wrong = fileWith(replica + "&password=" + SECRET + "x");
    ChildProcess early = tidemark.startWith(WITH_PASSWORD, "run", "--source", source, wrong);
    assertThat(finish(early, 2)).contains("tidemark grants", "right password");
    ledger.execute(finish(tidemark.startWith(WITH_PASSWORD, "grants", "--source", source), 0));
  }

  /** The option for a new configuration file, where a URI may have a password. */
  private static String fileWith(String replica) throws IOException {
    Path file = Files.createTempFile(scratch.folder(), "tidemark", ".toml");
    return "--config=" + Files.writeString(file, "replica = \"%s\"\n".formatted(replica));
  }

  private static void checkDestroy(Launcher tidemark, Database ledger) {
    finish(tidemark.start("destroy", "--yes"), 0);
    assertThat(ledger.rows("TABLE pg_event_trigger")).isEmpty();
    assertThat(ledger.rows("SELECT FROM pg_namespace WHERE nspname ~ '^tidemark'")).isEmpty();
    assertThat(ledger.rows("SELECT FROM pg_class WHERE relreplident = 'f'")).isEmpty();
  }

  private static void checkEveryRead(Bank bank, ChildProcess run) {
    try (Checker checker =
        Checker.start(
            uri("reader", "replica", verified), bank.oracle(), Workload.load("bank").readers())) {
      bank.stopLoad();
      CheckReport report = checker.finish(bank.buildBacklog(100), TIMEOUT);
      assertThat(report.details()).as(run::log).isEmpty();
      assertThat(report.readsChecked()).isPositive();
    }
  }

  private static void checkThatResyncSaysWhyTheRoleMayNotRead(Launcher tidemark, Database ledger) {
    ledger.execute(
        "CREATE ROLE clerk; ALTER TABLE later OWNER TO clerk",
        "REVOKE tidemark_source_sandbox FROM tidemark_source");
    assertThat(finish(tidemark.start("resync", "later"), 1))
        .contains("public.later", "could run code of clerk", "tidemark grants");
    ledger.execute("GRANT tidemark_source_sandbox TO tidemark_source");
    finish(tidemark.start("resync", "later"), 0);
    assertThat(server.database("replica").rows("TABLE later")).containsExactly("1");
  }

  private static void checkThatARebuildReadsANewerTable(
      Launcher tidemark, Database ledger, ChildProcess run) {
    ledger.execute("CREATE TABLE newer (k int PRIMARY KEY)", "INSERT INTO newer VALUES (1)");
    finish(tidemark.start("wait"), 0);
    // As if its build had been interrupted.
    server
        .database("replica")
        .execute(
            "UPDATE tidemark_data.setup SET setup = NULL, queues = NULL",
            "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'tidemark_replica'");
    await().atMost(TIMEOUT).untilAsserted(() -> assertThat(run.log()).contains("is built, as of"));
    assertThat(run.log()).doesNotContain("public.newer");
    awaitReadable(run);
    assertThat(server.database("replica").rows("TABLE newer")).containsExactly("1");
  }

  private static void checkSchemaChanges(Launcher tidemark, Database ledger) {
    ledger.execute(
        "ALTER TABLE accounts ADD note text DEFAULT 'new'", "CREATE TABLE later AS SELECT 1 AS v");
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(
            () ->
                server
                    .database("replica")
                    .rows("SELECT note, v FROM accounts, later")
                    .contains("new|1"));
    assertThat(finish(tidemark.start("verify"), 0))
        .contains("comparing public.later", "No difference");
    finish(tidemark.start("status", "--json"), 0);
  }

  private static void awaitReadable(ChildProcess run) {
    await()
        .atMost(TIMEOUT)
        .failFast(() -> run.requireAlive())
        .ignoreExceptions()
        .until(
            () -> !server.database("replica").rows("SELECT tidemark.consistent_lsn()").isEmpty());
  }

  private static void checkSourceRole(Session role) throws SQLException {
    String schema =
        role.text("SELECT nspname FROM pg_namespace WHERE nspname ~ '^tidemark_grants'");
    assertDenied(role, "DELETE FROM public.accounts");
    assertDenied(role, "SELECT " + schema + ".remove('public')");
    assertDenied(role, "SELECT " + schema + ".install('tidemark_0123456789ab_1; SELECT', '')");
    try (Scope scope = new Scope()) {
      Session other = open(scope, uri("reader", "ledger", verified));
      assertDenied(other, "SELECT " + schema + ".install('tidemark_0123456789ab_1', '')");
    }
  }

  @Test
  void theReplicationConnectionHonoursEverySslMode() throws Exception {
    Database either = server.createDatabase("either");
    either.execute(
        "CREATE TABLE t (id int PRIMARY KEY)",
        DelegatedInstall.script("tidemark_source", new TableSelection(List.of(), List.of())));
    int attempt = 0;
    for (String mode : ENCRYPTED.keySet()) {
      Source source =
          source(
              uri(
                  "tidemark_source",
                  "either",
                  "sslmode=" + mode + "&sslrootcert=" + certs.trusted()));
      try (Scope scope = new Scope()) {
        Source.Snapshot snapshot = source.snapshot(scope, "0123456789ab", ++attempt);
        Source.Stream stream = source.wal(scope, snapshot.slot()).from(snapshot.lsn());
        either.execute("INSERT INTO t VALUES (" + attempt + ")");
        await().atMost(TIMEOUT).until(() -> stream.next().event() instanceof WalEvent.Insert);
        assertThat(
                either.rows(
                    "SELECT ssl FROM pg_stat_ssl JOIN pg_replication_slots ON pid = active_pid"
                        + " WHERE database = 'either' AND slot_name !~ '_second_'"))
            .as(mode)
            .containsExactly(ENCRYPTED.get(mode));
      }
    }
  }

  @Test
  void aServerThatCannotProveItselfIsRefused() throws Exception {
    CertificateFolder other = new CertificateFolder(scratch.folder().resolve("other"));
    CertificateAuthority.complete(other, List.of());
    String right = uri("tidemark_source", "postgres", verified);
    String otherHost = right.replace("127.0.0.1", "127.0.0.2");
    try (Scope scope = new Scope()) {
      open(scope, otherHost + "&sslmode=verify-ca");
      for (String wrong :
          List.of(otherHost, right + "&sslmode=verify-ca&sslrootcert=" + other.trusted())) {
        Source source = source(wrong);
        assertThatThrownBy(() -> source.inspect(scope, true))
            .isInstanceOfSatisfying(
                SQLException.class,
                e -> assertThat(source.cannotUse(e).toString()).contains("sslrootcert"));
      }
    }
  }

  @Test
  void aTlsConnectionCanBeGivenUpWhileItsWriteIsBlocked() throws Exception {
    Scope scope = new Scope();
    Session session = open(scope, uri("tidemark_replica", "postgres", verified));
    server.pause();
    try {
      FutureTask<?> failing =
          new FutureTask<>(
              () ->
                  assertThatThrownBy(() -> session.call("SELECT ?", (Object) new byte[64 << 20])));
      Thread writer = new Thread(failing);
      writer.start();
      await()
          .during(Duration.ofMillis(500))
          .atMost(TIMEOUT)
          .until(() -> Arrays.toString(writer.getStackTrace()).contains("implWrite"));
      assertTimeoutPreemptively(Duration.ofSeconds(20), scope::close);
      failing.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    } finally {
      server.resume();
    }
  }

  private static void runDocumented(int block, Database database) throws IOException {
    String script =
        Pattern.compile("(?s)```sql\n(.*?)\n```")
            .matcher(Files.readString(Launcher.PROJECT.resolve("docs/operating/security.md")))
            .results()
            .toList()
            .get(block)
            .group(1);
    database.execute(script.replace("change me", SECRET).lines().toArray(String[]::new));
  }

  private static String uri(String user, String database, String query) {
    return "postgresql://%s:%s@127.0.0.1:%d/%s?%s"
        .formatted(user, SECRET, server.port(), database, query);
  }

  private static Source source(String uri) {
    return Source.of(
        ConfigFile.defaults(DatabaseUri.parse(uri), DatabaseUri.parse("postgresql://nowhere")));
  }

  private static Session open(Scope scope, String uri) throws SQLException {
    return new tidemark.node.base.postgres.Database("test", DatabaseUri.parse(uri))
        .open(scope, "test");
  }

  private static String finish(ChildProcess command, int exitCode) {
    assertThat(command.awaitExit(TIMEOUT)).as(command::log).isEqualTo(exitCode);
    return command.log();
  }
}
