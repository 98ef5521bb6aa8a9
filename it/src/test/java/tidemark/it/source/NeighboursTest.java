package tidemark.it.source;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.WatchedSource;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.task.Scope;
import tidemark.node.io.source.TableResyncSource;
import tidemark.node.io.source.objects.SourceObjects;

/** An installation and the source's other users do not get in each other's way. */
class NeighboursTest {
  private static final String WAITING =
      "SELECT FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock'";

  private static Postgres server;

  @BeforeAll
  static void start() {
    server = Servers.small(Postgres.Version.OLDEST);
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  @Test
  void onlyItsOwnTypesChangeATablesStamp() throws SQLException {
    try (WatchedSource source =
            WatchedSource.on(
                server,
                "CREATE TYPE state AS ENUM ('open'); CREATE TYPE span AS RANGE (subtype = state)",
                "CREATE TYPE pair AS (s span_multirange[]); CREATE DOMAIN nested AS pair",
                "CREATE TABLE t (id int PRIMARY KEY, v nested)");
        Scope scope = new Scope()) {
      TableResyncSource resync =
          source.asSource().tableResyncSource(scope, source.slot()).orElseThrow();
      String stamp = stamp(resync, source.oid("t"));
      source.execute("CREATE TYPE unrelated AS ENUM ('x'); CREATE TYPE other AS (x int)");
      assertThat(stamp(resync, source.oid("t"))).isEqualTo(stamp);
      for (String change :
          List.of("state RENAME VALUE 'open' TO 'new'", "pair ADD ATTRIBUTE n int")) {
        source.execute("ALTER TYPE " + change);
        assertThat(stamp(resync, source.oid("t"))).as(change).isNotEqualTo(stamp);
        stamp = stamp(resync, source.oid("t"));
      }
    }
  }

  @Test
  void aStrangersSchemaAndPublicationMakeWay() throws SQLException {
    try (WatchedSource source = WatchedSource.on(server)) {
      source.execute(
          "CREATE ROLE mallory; GRANT CREATE ON DATABASE %s TO mallory"
              .formatted(source.database().name()),
          "SET LOCAL ROLE mallory; CREATE SCHEMA @000; CREATE PUBLICATION @000_7; CREATE VIEW @000.mine AS SELECT 1");
      String next = source.name() + "000";
      SourceObjects.install(
          tidemark.node.base.postgres.Database.source(DatabaseUri.parse(source.database().uri())),
          source.session(),
          next,
          WatchedSource.SELECTION,
          DatabaseUri.parse("postgresql://nowhere"));
      assertThat(SourceObjects.isIntact(source.session(), next)).isTrue();
      assertThat(source.database().value("SELECT schemaname FROM pg_views WHERE viewname = 'mine'"))
          .startsWith("not_" + next);
    }
  }

  @Test
  void aLongStatementOutlivesTheRemoval() throws Exception {
    try (WatchedSource source = WatchedSource.on(server);
        OpenTransaction brake =
            OpenTransaction.on(source.database(), "BEGIN; SELECT pg_advisory_xact_lock(1)")) {
      Database database = source.database();
      Future<String> report =
          inBackground(
              () -> refusal(database, "CREATE TEMP TABLE r AS SELECT 1 FROM pg_advisory_lock(1)"));
      eventually(() -> assertThat(database.rows(WAITING)).isNotEmpty());
      String pausing =
          "SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND pid = "
              + source.session().backendPid();
      Future<String> removal =
          inBackground(
              () -> {
                source.remove();
                return "";
              });
      eventually(() -> assertThat(removal.isDone() || !database.rows(pausing).isEmpty()).isTrue());
      brake.execute("COMMIT");
      assertThat(report.get()).isEmpty();
      removal.get();
      assertThat(SourceObjects.find(source.session())).isEmpty();
    }
  }

  @Test
  void aGrantPassesBesideADroppedKey() throws Exception {
    try (WatchedSource source = WatchedSource.on(server, "CREATE TABLE t (id int PRIMARY KEY)");
        OpenTransaction drop =
            OpenTransaction.on(source.database(), "BEGIN; ALTER TABLE t DROP CONSTRAINT t_pkey")) {
      Future<String> grant =
          inBackground(() -> refusal(source.database(), "GRANT SELECT ON t TO PUBLIC"));
      eventually(
          () -> assertThat(grant.isDone() || !source.database().rows(WAITING).isEmpty()).isTrue());
      drop.execute("UPDATE t SET id = 1; COMMIT");
      assertThat(grant.get()).isEmpty();
    }
  }

  @Test
  void anIdentityIndexIsNotDroppedConcurrentlyWhileNobodyAnswers() throws SQLException {
    try (WatchedSource source =
        WatchedSource.on(
            server,
            "CREATE TABLE t (k int NOT NULL); CREATE UNIQUE INDEX k ON t (k)",
            "ALTER TABLE t REPLICA IDENTITY USING INDEX k")) {
      assertThat(refusal(source.database(), "DROP INDEX CONCURRENTLY k")).isEqualTo("55000");
      source.execute("UPDATE t SET k = 1", "DROP INDEX k", "UPDATE t SET k = 2");
    }
  }

  @Test
  void aCompositeKeyCountsBesideAPublicationWithAColumnList() throws SQLException {
    try (WatchedSource source =
        WatchedSource.on(
            server,
            "CREATE TYPE iban AS (bank int, number int)",
            "CREATE TABLE a (id iban PRIMARY KEY, balance int, pin text); CREATE TABLE b (LIKE a INCLUDING ALL)",
            "CREATE PUBLICATION earlier FOR TABLE a (id, balance)")) {
      assertThat(source.identity("b")).isEqualTo("f");
      source.execute("CREATE PUBLICATION later FOR TABLE b (id, balance)");
      assertThat(refusal(source.database(), "UPDATE a SET balance = 1")).isEmpty();
      assertThat(refusal(source.database(), "UPDATE b SET balance = 1")).isEmpty();
    }
  }

  private static String stamp(TableResyncSource resync, int table) throws SQLException {
    return resync.storageOf(table).orElseThrow().stamp();
  }

  private static Future<String> inBackground(Callable<String> work) {
    FutureTask<String> task = new FutureTask<>(work);
    new Thread(task).start();
    return task;
  }
}
