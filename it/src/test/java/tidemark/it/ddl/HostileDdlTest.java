package tidemark.it.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static tidemark.it.fixture.Replication.TIMEOUT;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import com.fasterxml.jackson.databind.JsonNode;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.ddl.SchemaChange.Origin;
import tidemark.core.ddl.SourceMessage;
import tidemark.core.log.Lsn;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.WatchedSource;
import tidemark.lab.rig.Postgres;
import tidemark.node.Json;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.definitions.DefinitionReader;
import tidemark.node.io.source.objects.SourceCatalog;
import tidemark.node.io.source.objects.SourceObjects;
import tidemark.node.io.source.objects.WalReaders;

/** The event trigger believes no setting, name or lock that an ordinary role can make (rule 17). */
class HostileDdlTest {
  private static final String PARTITIONED =
      """
      CREATE TABLE p (id int NOT NULL, amount int) PARTITION BY RANGE (id); CREATE TABLE p1 PARTITION OF p DEFAULT;
      INSERT INTO p VALUES (1, 1); CREATE TABLE other (id int PRIMARY KEY); ALTER TABLE other OWNER TO mallory
      """;

  private static final String REWRITE = "ALTER TABLE p ALTER amount TYPE int USING amount * 100";

  private static final String LENGTHEN = "ALTER INDEX i RENAME TO i_" + "x".repeat(23);

  private static final String WAITING =
      "SELECT FROM pg_stat_activity WHERE datname = current_database() AND (wait_event_type = 'Lock' OR wait_event = 'PgSleep')";

  /** What the version of p1 is made of. */
  private static final String VERSION =
      """
      SELECT concat(xmin, ' ', cmin, ' ',
        ARRAY(SELECT concat(xmin, ' ', cmin) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 ORDER BY attnum), '{}',
        ARRAY(SELECT concat(xmin, ' ', cmin) FROM pg_inherits WHERE inhrelid = c.oid), '{}',
        ARRAY(SELECT oid FROM pg_publication_rel WHERE prrelid = c.oid))
      FROM pg_class c WHERE relname = 'p1'
      """;

  private static Postgres server;

  @BeforeAll
  static void start() {
    server = Servers.small(Postgres.Version.DEFAULT);
    server.database("postgres").execute("CREATE ROLE mallory LOGIN");
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  @Test
  void aVersionThatWasWorkedOutBeforehandHidesNoRewrite() throws SQLException {
    try (WatchedSource source = WatchedSource.on(server, PARTITIONED);
        OpenTransaction owner = OpenTransaction.on(source.database(), "BEGIN")) {
      Session session = new Session(owner.connection());
      String rehearsal = session.text("SELECT pg_current_xact_id()");
      owner.execute(REWRITE);
      String version = session.text(VERSION);
      owner.execute("ROLLBACK; BEGIN");
      session.call(
          "SELECT set_config(?, json_build_object('p1'::regclass::oid, hashtextextended(?, 0))::text, true)",
          source.name() + ".reported",
          version.replaceAll(
              "\\b" + rehearsal + " ", session.text("SELECT pg_current_xact_id()") + " "));
      owner.execute(REWRITE + "; COMMIT");
      assertThat(source.isClosed("p1")).isTrue();
    }
  }

  @Test
  void anEarlierValueOfTheSettingHidesNoDroppedKey() throws SQLException {
    try (WatchedSource source =
        WatchedSource.on(server, PARTITIONED, "TRUNCATE p; ALTER TABLE p1 REPLICA IDENTITY FULL")) {
      source.execute(
          """
          BEGIN; ALTER TABLE p ALTER amount SET STATISTICS 5; SELECT set_config('my.copy', current_setting('@.reported'), true);
          ALTER TABLE p ADD PRIMARY KEY (id); SELECT set_config('@.reported', current_setting('my.copy'), true);
          ALTER TABLE p DROP CONSTRAINT p_pkey; COMMIT""");
      assertThat(source.catalog().table(source.oid("p1")).orElseThrow().key()).isEmpty();
    }
  }

  @Test
  void garbageInTheSettingsChangesNothing() throws SQLException {
    try (WatchedSource source = WatchedSource.on(server, PARTITIONED)) {
      source.execute(
          "SET @.reported = 'no JSON'; SET @.suspended = '99999999999999 0 x,'; SET @.own_ddl = 'yes'",
          "ALTER TABLE p ADD note text",
          "ALTER TABLE other DROP CONSTRAINT other_pkey");
      assertThat(source.catalog().closed()).isEmpty();
      assertThat(source.identity("other")).isEqualTo("f");
    }
  }

  @Test
  void aForgedSuspensionClosesNothing() throws SQLException {
    try (WatchedSource source = WatchedSource.on(server, PARTITIONED)) {
      source.execute(
          "SET ROLE mallory; SET @.suspended = '%1$d 0 x,%1$d 0 x x,'".formatted(source.oid("p")),
          "CREATE TEMP TABLE t (); ALTER TABLE t SET (fillfactor = 50)");
      assertThat(source.catalog().closed()).isEmpty();
    }
  }

  @Test
  void aPublicationWithALikeNameIsNotTakenForTidemarks() throws SQLException {
    try (WatchedSource source = WatchedSource.on(server, PARTITIONED)) {
      source.execute(
          "GRANT CREATE ON DATABASE %s TO mallory".formatted(source.database().name()),
          "SET ROLE mallory; CREATE PUBLICATION @_99 FOR TABLE other");
      assertThat(source.messages()).noneMatch(SourceMessage.Obstacle.class::isInstance);
      assertThat(SourceObjects.isIntact(source.session(), source.name())).isTrue();
      assertTimeoutPreemptively(TIMEOUT, source::remove);
    }
  }

  /**
   * An interrupted initial sync keeps its rows only if the source was not restored to before it.
   */
  @Test
  void aSchemaWithTheNameOfALaterAttemptProvesNoHistory() throws SQLException {
    try (WatchedSource source = WatchedSource.on(server)) {
      String replicator = SourceObjects.find(source.session()).get(0).replicator();
      source.execute(
          "CREATE SCHEMA %s AUTHORIZATION mallory".formatted(SourceObjects.name(replicator, 9999)));
      assertThat(
              SourceObjects.hasSlotHistory(
                  source.session(), SourceObjects.name(replicator, 9998), Lsn.ZERO))
          .isFalse();
      assertThat(
              SourceObjects.hasSlotHistory(
                  source.session(), SourceObjects.name(replicator, 0), Lsn.ZERO))
          .isTrue();
    }
  }

  @Test
  void aNoteOnATemporaryTableDoesNotStopDestroy() throws SQLException {
    try (WatchedSource source = WatchedSource.on(server);
        OpenTransaction guest =
            OpenTransaction.on(
                source.database(),
                "SET ROLE mallory; CREATE TEMP TABLE t (k int);"
                    + " COMMENT ON TYPE t[] IS 'Before Tidemark, the replica identity of this table was DEFAULT'")) {
      source.remove();
      assertThat(SourceObjects.find(source.session())).isEmpty();
    }
  }

  /** Printing the predicate waits for the table "gate", after the index's name has been printed. */
  @Test
  void aRenameDuringADescriptionTurnsNoLiteralIntoSql() throws Exception {
    try (WatchedSource source = WatchedSource.on(server, "CREATE TABLE t (id int, s text)")) {
      source.execute(
          "CREATE TABLE gate (n int)",
          "CREATE INDEX i ON t (id) WHERE s = '; SQL; --' OR CASE WHEN id > 0 THEN '(1)'::gate END IS NULL");
      List<Integer> table = List.of(source.oid("t"));
      try (OpenTransaction renaming =
          OpenTransaction.on(source.database(), "BEGIN; LOCK gate; " + LENGTHEN)) {
        Future<SchemaChange.Ddl> described =
            untilItWaits(
                source,
                () ->
                    new SourceCatalog(source.name())
                        .describe(source.session(), Origin.COMPARISON, table, List.of()));
        renaming.execute("COMMIT");
        assertThat(described.get().relations().get(0).indexes())
            .singleElement(STRING)
            .startsWith("btree (id) WHERE");
      }
    }
  }

  @Test
  void aRenameDuringAReadingOfDefinitionsTurnsNoLiteralIntoSql() throws SQLException {
    try (WatchedSource source =
        WatchedSource.on(
            server,
            "CREATE TABLE \"t\"\" USING \" (id int); CREATE INDEX i ON \"t\"\" USING \" (id)")) {
      source.session().execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT");
      source.execute(LENGTHEN);
      String body = new DefinitionReader(source.session()).tryRead().orElseThrow().body();
      assertThat(Json.read(body, JsonNode.class).findValuesAsText("method"))
          .containsExactly("btree (id)");
    }
  }

  /** The trigger does not know that comments nest, so it locks the table that this one names. */
  @Test
  void aViewThatTakesATablesNameLocksNoOtherRolesTable() throws Exception {
    try (WatchedSource source =
            WatchedSource.on(
                server,
                PARTITIONED,
                "CREATE SCHEMA app AUTHORIZATION mallory CREATE TABLE bait (id int PRIMARY KEY)");
        OpenTransaction swapping = asMallory(source);
        OpenTransaction altering = asMallory(source)) {
      swapping.execute("BEGIN; LOCK app.bait");
      Future<Boolean> altered =
          untilItWaits(
              source,
              () -> {
                altering.execute(
                    "BEGIN; ALTER TABLE other ADD n int /* /* */; ALTER TABLE app.bait SET UNLOGGED */");
                return true;
              });
      swapping.execute(
          "DROP TABLE app.bait; CREATE VIEW app.bait WITH (security_invoker) AS TABLE p1; COMMIT");
      altered.get();
      assertThat(source.database().rows("SELECT FROM pg_locks WHERE relation = 'p1'::regclass"))
          .isEmpty();
    }
  }

  @Test
  void aStrangersAdvisoryLockKeepsNoTableUnpublished() throws SQLException {
    try (WatchedSource source = WatchedSource.on(server, PARTITIONED)) {
      source.execute("CREATE TABLE late AS SELECT 1 AS id");
      try (OpenTransaction stranger = asMallory(source)) {
        stranger.execute(
            "SELECT pg_advisory_lock_shared(x'746d'::int4, %d)".formatted(source.oid("late")));
        source.prepare("late", true);
      }
      assertThat(source.database().rows("SELECT tablename FROM pg_publication_tables"))
          .contains("late");
    }
  }

  @Test
  void aStrangersAdvisoryLockSilencesNoRequestToUnpublish() throws Exception {
    try (WatchedSource source =
            WatchedSource.on(
                server,
                "CREATE TABLE t (k int NOT NULL); CREATE UNIQUE INDEX k ON t (k)",
                "ALTER TABLE t REPLICA IDENTITY USING INDEX k");
        OpenTransaction stranger = asMallory(source);
        OpenTransaction delay =
            OpenTransaction.on(source.database(), "BEGIN; LOCK t IN SHARE UPDATE EXCLUSIVE MODE")) {
      stranger.execute("SELECT pg_advisory_lock(x'746d'::int4, %d)".formatted(source.oid("t")));
      Future<String> dropped =
          untilItWaits(source, () -> refusal(source.database(), "DROP INDEX CONCURRENTLY k"));
      new SourceCatalog(source.name()).unpublishRequested(source.session());
      assertThat(source.database().rows("TABLE pg_publication_tables")).isEmpty();
      delay.execute("COMMIT");
      assertThat(dropped.get()).isEmpty();
    }
  }

  @Test
  void aStrangersSchemaOrPublicationIsNoInstallation() throws SQLException {
    try (WatchedSource source = WatchedSource.on(server)) {
      source.execute(
          "GRANT CREATE ON DATABASE %s TO mallory".formatted(source.database().name()),
          "SET ROLE mallory; CREATE SCHEMA @000; CREATE PUBLICATION @0000; CREATE SCHEMA @99999999999");
      assertThat(SourceObjects.hasSlotHistory(source.session(), source.name(), Lsn.ZERO)).isFalse();
      assertThat(SourceObjects.find(source.session()))
          .extracting(SourceObjects.Found::name)
          .containsExactly(source.name());
    }
  }

  @Test
  void aStrangersApplicationNameIsNoReader() throws SQLException {
    try (WatchedSource source = WatchedSource.on(server);
        OpenTransaction stranger = asMallory(source)) {
      stranger.execute("SET application_name = 'tidemark physical %s'".formatted(source.name()));
      assertThat(WalReaders.isBeingRead(source.session(), source.name())).isFalse();
      DatabaseUri replica = DatabaseUri.parse("postgresql://nowhere");
      assertThat(SourceObjects.isIdleAndFor(source.session(), source.name(), replica)).isTrue();
    }
  }

  /** Changes to a temporary object are not reported, and its session drops it without an event. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TYPE pg_temp.shape AS (id int); CREATE TABLE t OF pg_temp.shape",
        "CREATE TEMP TABLE shape (id int); CREATE TABLE t (whole shape[])",
        "CREATE TABLE t (id int, v int GENERATED ALWAYS AS (pg_temp.one(id)) STORED)",
        "CREATE TABLE p (id int) PARTITION BY LIST (pg_temp.one(id)); CREATE TABLE t PARTITION OF p DEFAULT",
        "CREATE DOMAIN d AS int DEFAULT pg_temp.one(0); CREATE TYPE c AS (v d); CREATE TABLE t (v c)"
      })
  void aTableThatWouldGoWithATemporaryObjectIsClosed(String statements) throws SQLException {
    try (WatchedSource source = WatchedSource.on(server);
        OpenTransaction owner =
            OpenTransaction.on(
                source.database(),
                "CREATE FUNCTION pg_temp.one(int) RETURNS int IMMUTABLE RETURN sign($1) + 1")) {
      owner.execute(statements);
      owner.execute(
          "CREATE TABLE unharmed (id int DEFAULT pg_temp.one(0) CHECK (pg_temp.one(id) = 1));"
              + " CREATE TEMP TABLE heir () INHERITS (unharmed); ALTER TABLE unharmed ADD v int");
      assertThat(source.isClosed("t")).isTrue();
      assertThat(source.isClosed("unharmed")).isFalse();
      // A resync goes by this description.
      assertThat(new SourceCatalog(source.name()).read(source.session()).isClosed(source.oid("t")))
          .isTrue();
    }
  }

  private static OpenTransaction asMallory(WatchedSource source) throws SQLException {
    return new OpenTransaction(
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:%d/%s?user=mallory"
                .formatted(server.port(), source.database().name())));
  }

  private static <T> Future<T> untilItWaits(WatchedSource source, Callable<T> work) {
    FutureTask<T> task = new FutureTask<>(work);
    new Thread(task).start();
    eventually(() -> assertThat(source.database().rows(WAITING)).isNotEmpty());
    return task;
  }
}
