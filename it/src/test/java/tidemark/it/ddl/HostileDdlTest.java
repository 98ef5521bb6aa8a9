package tidemark.it.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static tidemark.it.fixture.Replication.TIMEOUT;

import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Properties;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tidemark.core.ddl.SourceMessage;
import tidemark.core.log.Lsn;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.WatchedSource;
import tidemark.lab.rig.Postgres;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.source.objects.SourceObjects;

/** The event trigger believes no setting, name or lock that an ordinary role can make (rule 17). */
class HostileDdlTest {
  private static final String PARTITIONED =
      """
      CREATE TABLE p (id int NOT NULL, amount int) PARTITION BY RANGE (id); CREATE TABLE p1 PARTITION OF p DEFAULT;
      INSERT INTO p VALUES (1, 1); CREATE TABLE other (id int PRIMARY KEY); ALTER TABLE other OWNER TO mallory
      """;

  private static final String REWRITE = "ALTER TABLE p ALTER amount TYPE int USING amount * 100";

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

  @Test
  void aStrangersAdvisoryLockKeepsNoTableUnpublished() throws SQLException {
    try (WatchedSource source = WatchedSource.on(server, PARTITIONED)) {
      source.execute("CREATE TABLE late AS SELECT 1 AS id");
      Properties mallory = new Properties();
      mallory.setProperty("user", "mallory");
      try (OpenTransaction stranger =
          new OpenTransaction(
              DriverManager.getConnection(
                  "jdbc:postgresql://127.0.0.1:%d/%s"
                      .formatted(server.port(), source.database().name()),
                  mallory))) {
        stranger.execute(
            "SELECT pg_advisory_lock_shared(x'746d'::int4, %d)".formatted(source.oid("late")));
        source.prepare("late", true);
      }
      assertThat(source.database().rows("SELECT tablename FROM pg_publication_tables"))
          .contains("late");
    }
  }
}
