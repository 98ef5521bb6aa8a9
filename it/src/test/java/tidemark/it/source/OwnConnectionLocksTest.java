package tidemark.it.source;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tidemark.core.ddl.SchemaChange;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.WatchedSource;
import tidemark.lab.rig.Postgres;
import tidemark.node.io.source.objects.DelegatedInstall;
import tidemark.node.io.source.objects.SourceCatalog;
import tidemark.node.io.source.objects.SourceObjects;

/** What Tidemark does on its own connections makes no user's statement fail or wait for long. */
class OwnConnectionLocksTest {
  private static final String WAITING = "SELECT FROM pg_locks WHERE NOT granted";

  private static Postgres server;

  /** From 18 on, GRANT takes a lock by itself. */
  @BeforeAll
  static void start() {
    server = Servers.small(Postgres.Version.V15);
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  @Test
  void anIndexBuildDoesNotWaitForTheCheckOfAnotherTable() throws Exception {
    try (WatchedSource source =
            WatchedSource.on(
                server,
                "CREATE TABLE a (id int PRIMARY KEY, n int); CREATE INDEX ON a (n); CREATE TABLE b (id int)");
        OpenTransaction migration = OpenTransaction.on(source.database(), "BEGIN; LOCK a")) {
      FutureTask<SchemaChange.Ddl> checking =
          new FutureTask<>(
              () ->
                  new SourceCatalog(WatchedSource.SELECTION).describeAllSteadily(source.session()));
      new Thread(checking).start();
      eventually(() -> assertThat(source.database().rows(WAITING)).isNotEmpty());
      source.execute("SET statement_timeout = '30s'", "CREATE INDEX CONCURRENTLY ON b (id)");
      migration.execute("COMMIT");
      assertThat(checking.get().relations()).hasSize(2);
    }
  }

  /** DROP waits for its lock before it checks the owner, and all who come later wait behind it. */
  @Test
  void aReaderOfAllDataCannotQueueForTheLockThatKeepsTheSchema() throws Exception {
    try (WatchedSource source = WatchedSource.on(server);
        OpenTransaction holder =
            OpenTransaction.on(source.database(), "SET ROLE pg_read_all_data; BEGIN")) {
      List<String> types =
          source
              .database()
              .rows(
                  "SELECT oid::regtype FROM pg_type WHERE typelem = 0 AND typnamespace = '%s'::regnamespace"
                      .formatted(source.name()));
      for (String type : types) {
        holder.execute("SELECT pg_get_object_address('type', '{%s}', '{}')".formatted(type));
        new Thread(() -> refusal(source.database(), "SET ROLE pg_read_all_data; DROP TYPE " + type))
            .start();
      }
      eventually(() -> assertThat(source.database().rows(WAITING)).hasSameSizeAs(types));

      source.session().execute("SET lock_timeout = 1");
      assertThat(SourceObjects.guarded(source.session(), source.name()).number("SELECT 1")).isOne();
    }
    eventually(() -> assertThat(server.database("postgres").rows(WAITING)).isEmpty());
  }

  /** Otherwise it could deadlock with a function that reads the secret. */
  @Test
  void aDropOfTheSchemaWaitsForThatLockBeforeItTakesTheSecret() throws Exception {
    try (WatchedSource source = WatchedSource.on(server)) {
      source.session().execute("BEGIN");
      SourceObjects.guarded(source.session(), source.name()).call("SELECT");
      FutureTask<Void> dropping =
          new FutureTask<>(() -> source.execute("DROP SCHEMA @ CASCADE"), null);
      new Thread(dropping).start();
      eventually(() -> assertThat(source.database().rows(WAITING)).isNotEmpty());
      source.session().execute("SELECT %s.hold_secret(); COMMIT".formatted(source.name()));
      dropping.get();
    }
  }

  @Test
  void anAlterTableBesideTidemarksGrantSucceeds() throws Exception {
    String grants = DelegatedInstall.script("plain", WatchedSource.SELECTION);
    try (WatchedSource source =
        WatchedSource.as("plain", server, "CREATE ROLE plain LOGIN", grants)) {
      source.execute("CREATE TABLE t (id int PRIMARY KEY)");
      source
          .session()
          .execute("BEGIN; SELECT %s.grant_reading(%d)".formatted(source.name(), source.oid("t")));
      FutureTask<String> altering =
          new FutureTask<>(() -> refusal(source.database(), "ALTER TABLE t SET (fillfactor = 50)"));
      new Thread(altering).start();
      eventually(() -> assertThat(source.database().rows(WAITING)).isNotEmpty());
      source.session().execute("COMMIT");
      assertThat(altering.get()).isEmpty();
    }
  }
}
