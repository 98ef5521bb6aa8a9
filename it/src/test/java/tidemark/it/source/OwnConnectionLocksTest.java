package tidemark.it.source;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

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
