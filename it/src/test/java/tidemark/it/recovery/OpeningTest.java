package tidemark.it.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;
import tidemark.node.io.cluster.Znodes;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.io.definitions.RoleSet;

/** A server that answers has the definitions and roles of its LSN, whichever way it has opened. */
class OpeningTest {
  private static final String ROLES = "CREATE ROLE auditors; CREATE ROLE analyst IN ROLE auditors";
  private static final String AS_ANALYST = "SET ROLE analyst; ";
  private static final String SECRET =
      "CREATE TABLE secret (id int PRIMARY KEY); GRANT SELECT ON ALL TABLES IN SCHEMA public TO auditors";

  /** Several times as many as one transaction may make on a {@link #server}. */
  private static final int VIEWS = 400;

  @SideBySide
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aCommitOfManyViewsIsSeenWholeOrNotAtAll(int heads) throws SQLException {
    Database source = Servers.newDatabase();
    source.execute("CREATE TABLE release AS SELECT 1 AS n", views("SELECT 1 AS n"));
    try (Site site = Site.start(new Site.Layout(1, 1, heads, false), OpeningTest::server);
        Replication replication =
            new Replication(
                source,
                site.servers().get(0).database(),
                Replication.usual(LocalCluster.between(source.uri(), site)).start())) {
      String query = "SELECT concat(a.n, b.n) FROM release a, report%d b".formatted(VIEWS);
      replication.awaitRows(replication.replica(), query, "11");

      source.execute("BEGIN; UPDATE release SET n = 2; " + views("SELECT 2 AS n") + "COMMIT");

      assertThat(firstAnswer(replication.replica(), query, "11")).isEqualTo("22");
    }
  }

  @SideBySide
  @Test
  void aSyncDoesNotShowTheDefinitionsOfLaterCommits() throws SQLException {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE prices AS SELECT 5 AS n; CREATE VIEW cents AS SELECT n * 100 AS n FROM prices");
    try (Postgres server = Site.smallServer()) {
      Database replica = server.createDatabase("replica");
      replica.execute(InitialSyncBlocker.BLOCKER);
      InitialSyncBlocker.allow(replica, 0, 0);
      try (Replication replication = Replication.between(source, replica)) {
        replication.awaitRows(
            replica, "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'PgSleep'", "t");
        source.execute(
            "BEGIN; UPDATE prices SET n = 700; CREATE OR REPLACE VIEW cents AS TABLE prices; COMMIT");
        try (OpenTransaction stall =
            OpenTransaction.on(replica, "BEGIN; LOCK tidemark_data.redefinition IN SHARE MODE")) {
          InitialSyncBlocker.allow(replica, -100, 100);

          replication.awaitRows(replica, "SELECT count(*) FROM tidemark.serving", "1");
          assertThat(firstAnswerOrRefusal(replica, "TABLE cents")).isEqualTo("500");
          stall.execute("ROLLBACK");
        }
        assertThat(firstAnswer(replica, "TABLE cents", "500")).isEqualTo("700");
      }
    }
  }

  @SideBySide
  @Test
  void theSourcesReadersCanRetryDuringASyncAndBeforeANewTablesCommit() throws SQLException {
    String ledger =
        """
        CREATE SCHEMA %1$s; CREATE TABLE %1$s.ledger (n int); CREATE TABLE %1$s.secret (n int);
        INSERT INTO %1$s.ledger VALUES (1); INSERT INTO %1$s.secret VALUES (1);
        GRANT USAGE ON SCHEMA %1$s TO auditors; GRANT SELECT ON %1$s.ledger, %1$s.secret TO auditors;
        REVOKE SELECT ON %1$s.secret FROM auditors
        """;
    try (Postgres sourceServer = Site.smallServer();
        Site site = Site.start(new Site.Layout(1, 1, 0, false), Site::smallServer)) {
      Database source = sourceFor(site, sourceServer, ledger.formatted("synced"));
      Database replica = site.servers().get(0).database();
      Function<String, List<String>> refusals =
          schema ->
              Stream.of("ledger", "secret")
                  .map(table -> refusal(replica, AS_ANALYST + "TABLE " + schema + "." + table))
                  .toList();
      replica.execute(InitialSyncBlocker.BLOCKER);
      InitialSyncBlocker.allow(replica, 0, 0);
      try (Replication replication = Replication.between(source, replica)) {
        replication.awaitRows(
            replica, "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'PgSleep'", "t");
        assertThat(refusals.apply("synced")).containsExactly("40001", "42501");
        InitialSyncBlocker.allow(replica, -100, 100);
        replication.catchUp();
        assertThat(refusals.apply("synced")).containsExactly("", "42501");

        try (OpenTransaction stall =
            OpenTransaction.on(replica, "BEGIN; LOCK tidemark.consistent IN SHARE MODE")) {
          source.execute("BEGIN; " + ledger.formatted("later") + "; COMMIT");
          replication.awaitRows(replica, "SELECT count(to_regclass('later.ledger'))", "1");
          assertThat(refusals.apply("later")).containsExactly("40001", "42501");
          stall.execute("ROLLBACK");
        }
        replication.catchUp();
        assertThat(refusals.apply("later")).containsExactly("", "42501");

        // These need a resync, which the column keeps from ending, so the site waits before them.
        source.execute(
            """
            BEGIN; CREATE SCHEMA filled; GRANT USAGE ON SCHEMA filled TO auditors;
            CREATE TABLE filled.ledger AS SELECT 1 AS _tm_unfit; CREATE TABLE filled.secret AS SELECT 1 AS _tm_unfit;
            GRANT SELECT ON filled.ledger TO auditors; COMMIT""");
        replication.awaitRows(replica, "SELECT count(to_regclass('filled.secret'))", "1");
        assertThat(refusals.apply("filled")).containsExactly("40001", "42501");
      }
    }
  }

  @SideBySide
  @Test
  void theSourcesReadersCanRetryOnAnEmptiedServerAndNoOneKeepsMore() throws SQLException {
    String remade =
        "CREATE TABLE books.remade (n int); GRANT SELECT ON books.remade TO pg_checkpoint";
    Database source = Servers.newDatabase();
    source.execute(
        """
        CREATE SCHEMA books; CREATE TABLE books.ledger AS SELECT 1 AS n; CREATE TABLE books.secret AS SELECT 1 AS n;
        GRANT USAGE ON SCHEMA books TO pg_checkpoint; GRANT SELECT ON books.ledger TO pg_checkpoint;
        CREATE TABLE books.retyped (n int); CREATE SCHEMA doomed; CREATE TABLE doomed.t (n int);
        CREATE SCHEMA kinds; CREATE TYPE kinds.mood AS ENUM ('up'); GRANT USAGE ON SCHEMA kinds TO pg_checkpoint;
        CREATE TABLE books.moods (m kinds.mood); GRANT SELECT ON books.moods TO pg_checkpoint
        """,
        remade);
    try (Site site = Site.start(Site.Layout.ONE_SERVER, Site::smallServer);
        Replication replication = Replication.between(source, site, it -> it)) {
      Site.Server server = site.servers().get(0);
      Database replica = server.database();
      Function<String, String> reading =
          table -> refusal(replica, "SET ROLE pg_checkpoint; TABLE books." + table);
      replication.catchUp();

      // The rebuild's snapshot has to wait for this transaction.
      try (OpenTransaction writer =
          OpenTransaction.on(source, "BEGIN; SELECT pg_current_xact_id()")) {
        server.postgres().halt();
        server.wipe();
        server.postgres().restart();
        eventually(() -> assertThat(refusal(replica, "TABLE books.ledger")).isEqualTo("40001"));
        assertThat(reading.apply("ledger")).isEqualTo("40001");

        replica.execute("CREATE VIEW mine AS TABLE books.retyped", InitialSyncBlocker.BLOCKER);
        InitialSyncBlocker.allow(replica, 0, 0);
        source.execute("ALTER TABLE books.retyped ALTER n TYPE text; DROP SCHEMA doomed CASCADE");
        // This holds the rebuild between its snapshot and its first reading of the definitions.
        try (OpenTransaction stall =
            OpenTransaction.on(
                replica, "BEGIN READ WRITE; LOCK tidemark_data.stage IN SHARE MODE")) {
          writer.execute("COMMIT");
          replication.awaitRows(
              replica,
              "SELECT count(*) FROM pg_locks WHERE relation = 'tidemark_data.stage'::regclass AND NOT granted",
              "1");
          source.execute("DROP TABLE books.remade; " + remade);
          stall.execute("ROLLBACK");
        }
      }
      replication.awaitRows(
          replica, "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'PgSleep'", "t");
      assertThat(Stream.of("ledger", "remade", "moods", "secret").map(reading))
          .containsExactly("40001", "40001", "40001", "42501");
      assertThat(refusal(replica, "SET ROLE pg_checkpoint; SELECT 'up'::kinds.mood")).isEmpty();

      try (OpenTransaction stall =
          OpenTransaction.on(
              replica, "BEGIN READ WRITE; LOCK tidemark_data.redefinition IN SHARE MODE")) {
        InitialSyncBlocker.allow(replica, -100, 100);
        replication.awaitRows(replica, "SELECT count(*) FROM tidemark.unfollowed", "1");
        assertThat(reading.apply("remade")).as("before the drop is applied").isEqualTo("40001");
        stall.execute("ROLLBACK");
      }
      replication.catchUp();
      eventually(() -> assertThat(reading.apply("remade")).isEmpty());
      assertThat(Stream.of("ledger", "retyped", "secret").map(reading))
          .containsExactly("", "42501", "42501");
      assertThat(
              replica.rows(
                  "SELECT nspname FROM pg_namespace WHERE nspname IN ('books', 'doomed')"
                      + " AND has_schema_privilege('public', oid, 'USAGE')"))
          .isEmpty();
    }
  }

  @SideBySide
  @Test
  void aSpareHeadRefusesWith40001AndTakesOverWithTheSourcesMemberships() throws SQLException {
    try (Postgres sourceServer = Site.smallServer();
        Site site = Site.start(new Site.Layout(1, 1, 2, false), OpeningTest::server);
        Replication started =
            Replication.between(
                sourceFor(site, sourceServer, views("SELECT 1") + SECRET), site, it -> it)) {
      Replication replication = started.throughActiveHead(site);
      Site.Server second = replication.otherHead(site);
      Site.Server first = site.heads().get(1 - site.heads().indexOf(second));
      replication
          .source()
          .execute("CREATE VIEW later AS TABLE secret; GRANT SELECT ON later TO auditors");
      for (String name : List.of("secret", "later")) {
        eventually(
            () ->
                assertThat(refusal(second.database(), AS_ANALYST + "TABLE " + name))
                    .isEqualTo("40001"));
      }

      // A spare makes a new table before it follows that commit's definitions, which this stalls.
      second
          .database()
          .execute(
              "CREATE FUNCTION stall() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE lock_not_available; END'",
              "CREATE TRIGGER stall BEFORE DELETE ON tidemark.unfollowed EXECUTE FUNCTION stall()");
      replication
          .source()
          .execute(
              "CREATE SCHEMA kinds; CREATE TYPE kinds.mood AS ENUM ('up'); CREATE SCHEMA ahead; CREATE TABLE ahead.t (m kinds.mood);"
                  + " GRANT USAGE ON SCHEMA ahead, kinds TO auditors; GRANT SELECT ON ahead.t TO auditors");
      replication.awaitRows(second.database(), "SELECT count(to_regclass('ahead.t'))", "1");
      assertThat(
              refusal(second.database(), AS_ANALYST + "SELECT m = 'up'::kinds.mood FROM ahead.t"))
          .isEqualTo("40001");
      replication.catchUp();

      first.postgres().stop();
      revokeMembership(replication, site);
      second.postgres().stop();
      first.postgres().restart();

      assertThat(firstAnswer(first.database(), AS_ANALYST + "SELECT count(*) FROM later"))
          .isEqualTo("42501");
    }
  }

  @SideBySide
  @Test
  void aCopyThatWasDownHasTheMembershipsOfItsLsnThoughTheSourceIsGone() {
    try (Postgres sourceServer = Site.smallServer();
        Site site = Site.start(new Site.Layout(1, 2, 1, false), Site::smallServer);
        Replication replication =
            Replication.between(sourceFor(site, sourceServer, SECRET), site, it -> it)) {
      Site.Server peer = site.copies().get(0);
      Site.Server absent = site.copies().get(1);
      String hasLsn = "SELECT tidemark.lsn() >= ";
      replication.catchUp();
      replication.awaitRows(absent.database(), hasLsn + replication.sourceLsn().bits(), "t");

      absent.postgres().stop();
      revokeMembership(replication, site);
      replication.catchUp();
      sourceServer.stop();
      absent.postgres().restart();
      replication.awaitRows(
          absent.database(), hasLsn + peer.database().value("SELECT tidemark.lsn()"), "t");

      assertThat(
              absent
                  .database()
                  .value("SELECT member_of FROM tidemark.source_roles WHERE name = 'analyst'"))
          .as("what the head would take from this copy")
          .isEqualTo("{analyst}");
      sourceServer.restart();
    }
  }

  @SideBySide
  @Test
  void aHeadThatReopensWithoutAGateHasTheSourcesMembershipsAndSettings() throws SQLException {
    try (Postgres sourceServer = Site.smallServer();
        Site site = Site.start(new Site.Layout(1, 1, 1, false), Site::smallServer);
        Replication replication =
            Replication.between(
                sourceFor(site, sourceServer, SECRET),
                site,
                it ->
                    it.shape(ClusterShape.parse("coordination+queue+capture+gate,apply"))
                        .set("nodes.apply1.site", "main"))) {
      replication.assertSame();
      Site.Server head = site.heads().get(0);
      Database copy = site.copies().get(0).database();
      replication.awaitRows(copy, "SELECT count(*) FROM tidemark_data.shard_is_current", "1");
      head.postgres().stop();
      replication.source().execute("ALTER DATABASE source SET intervalstyle = iso_8601");
      revokeMembership(replication, site);
      replication.awaitRows(copy, "SHOW intervalstyle", "iso_8601");

      replication.cluster().node("queue1").kill();
      head.postgres().restart();

      assertThat(firstAnswer(head.database(), AS_ANALYST + "SELECT count(*) FROM secret"))
          .isEqualTo("42501");
      replication.awaitRows(head.database(), "TABLE secret", "7");
      assertThat(head.database().value("SHOW intervalstyle")).isEqualTo("iso_8601");
    }
  }

  /** The test writes what a capture would that still reports to the former gate. */
  @SideBySide
  @Test
  void aNewGateHasTheRolesOfAllThatWorkersAppliedForTheFormerOne() throws Exception {
    ClusterShape shape = ClusterShape.parse("coordination+queue+gate,capture,apply");
    try (Postgres sourceServer = Site.smallServer();
        Site site = Site.start(Site.Layout.ONE_SERVER, Site::smallServer);
        Replication replication =
            Replication.between(
                sourceFor(site, sourceServer, SECRET), site, it -> it.shape(shape))) {
      LocalCluster cluster = replication.cluster();
      Database replica = replication.replica();
      replication.catchUp();
      RoleSet read;
      try (ZooKeeperSession zooKeeper = new ZooKeeperSession(cluster.config())) {
        zooKeeper.awaitConnection();
        read = zooKeeper.await(Znodes.ROLES, RoleSet.class);
      }
      cluster.nodes().forEach(ChildProcess::kill);
      String term = replica.value("SELECT gate_term FROM tidemark.consistent");
      cluster.nodesWith("gate").get(0).restart();
      replication.awaitRows(
          replica, "SELECT gate_term > %s FROM tidemark.consistent".formatted(term), "t");

      try (ZooKeeperSession zooKeeper = new ZooKeeperSession(cluster.config())) {
        zooKeeper.awaitConnection();
        String renamed = read.json().replace("auditors", "inspectors");
        zooKeeper.write(Znodes.ROLES, new RoleSet(read.queues(), Long.MAX_VALUE, renamed));
      }
      cluster.nodesWith("apply").get(0).restart();

      replication.awaitRows(
          replica,
          "SELECT 'inspectors' = ANY (member_of) FROM tidemark.source_roles WHERE name = 'analyst'",
          "t");
    }
  }

  @SideBySide
  @Test
  void aServerOpensBeforeItTriesAgainWhatCouldNotBeCarried() {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE items AS SELECT 1 AS n; CREATE VIEW places AS SELECT ctid AS place FROM items");
    try (Postgres server = Site.smallServer();
        Replication replication = Replication.between(source, server.createDatabase("replica"))) {
      Database replica = replication.replica();
      replication.catchUp();
      replication.awaitRows(replica, "SELECT name FROM tidemark.not_carried", "public.places");
      replica.execute(
          """
          CREATE FUNCTION hang() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(600); END';
          CREATE EVENT TRIGGER hang ON ddl_command_start WHEN TAG IN ('CREATE VIEW') EXECUTE FUNCTION hang();
          ALTER EVENT TRIGGER hang ENABLE ALWAYS\
          """);

      server.stop();
      server.restart();

      replication.awaitRows(replica, "TABLE items", "1");
    }
  }

  private static Postgres server() {
    return Postgres.start(
        Map.of(
            "shared_buffers", "32MB", "max_locks_per_transaction", "16", "max_connections", "100"));
  }

  private static Database sourceFor(Site site, Postgres server, String schema) {
    site.servers().forEach(each -> each.database().execute(ROLES));
    Database source = server.createDatabase("source");
    source.execute(ROLES, schema);
    return source;
  }

  private static String views(String query) {
    return IntStream.rangeClosed(1, VIEWS)
        .mapToObj(i -> "CREATE OR REPLACE VIEW report%d AS %s; ".formatted(i, query))
        .collect(Collectors.joining());
  }

  /** Returns once the copy has that, and a later row. */
  private static void revokeMembership(Replication replication, Site site) {
    Database copy = site.copies().get(0).database();
    replication
        .source()
        .execute(
            "REVOKE auditors FROM analyst", "CREATE ROLE marker", "INSERT INTO secret VALUES (7)");
    replication.awaitRows(
        copy,
        "SELECT tidemark.lsn() >= %d FROM tidemark.source_roles WHERE name = 'marker'"
            .formatted(replication.sourceLsn().bits()),
        "t");
  }

  /**
   * The first value or SQLSTATE that is neither 40001 nor one of these. It polls without a pause.
   */
  private static String firstAnswer(Database server, String query, String... earlier)
      throws SQLException {
    long began = System.nanoTime();
    try (Connection reader = server.connect()) {
      String answer;
      do {
        answer = answer(reader, query);
      } while ((answer.equals("40001") || List.of(earlier).contains(answer))
          && System.nanoTime() - began < Replication.TIMEOUT.toNanos());
      return answer;
    }
  }

  private static String firstAnswerOrRefusal(Database server, String query) throws SQLException {
    try (Connection reader = server.connect()) {
      return answer(reader, query);
    }
  }

  private static String answer(Connection reader, String statements) {
    try (Statement statement = reader.createStatement()) {
      if (!statement.execute(statements)) {
        statement.getMoreResults();
      }
      ResultSet rows = statement.getResultSet();
      return rows.next() ? rows.getString(1) : "";
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }
}
