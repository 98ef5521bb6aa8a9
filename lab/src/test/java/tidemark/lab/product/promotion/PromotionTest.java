package tidemark.lab.product.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tidemark.lab.product.fixture.Commands.finish;
import static tidemark.lab.product.fixture.Copies.awaitFollowing;
import static tidemark.lab.product.fixture.Copies.currentTable;
import static tidemark.lab.product.fixture.Replication.PATIENCE;
import static tidemark.lab.product.fixture.Replication.contents;
import static tidemark.lab.product.fixture.Replication.eventually;
import static tidemark.lab.product.fixture.Replication.refusal;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.log.Lsn;
import tidemark.lab.product.fixture.Pairing;
import tidemark.lab.product.fixture.Replication;
import tidemark.lab.product.fixture.Schemas;
import tidemark.lab.product.fixture.Servers;
import tidemark.lab.product.fixture.SideBySide;
import tidemark.lab.rig.Child;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Shape;
import tidemark.lab.rig.Site;
import tidemark.node.Json;
import tidemark.node.config.DatabaseUri;
import tidemark.node.postgres.Sql;
import tidemark.node.promote.Basis;
import tidemark.node.promote.Progress;
import tidemark.node.promote.Promotion;
import tidemark.node.promote.Report;
import tidemark.node.task.Scope;

/** A promoted replica is the source as of the final LSN, and can take its place. */
class PromotionTest {
  private static final String SCHEMA = Schemas.script("schema-of.sql");
  private static final String SEQUENCES =
      "SELECT sequencename, last_value FROM pg_sequences WHERE schemaname = 'public' ORDER BY 1";
  private static final String BIG =
      """
      CREATE TABLE big (id serial PRIMARY KEY, ticket serial, v int NOT NULL CHECK (v > 0), w positive, pad text) PARTITION BY HASH (id);
      CREATE TABLE big_all PARTITION OF big FOR VALUES WITH (MODULUS 1, REMAINDER 0);
      INSERT INTO big (v, pad) SELECT 1, repeat('x', 200) FROM generate_series(1, 50000)
      """;

  private static final class Crash extends RuntimeException {}

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "NEW_TO_OLD"})
  void aPlannedPromotionUnderLoadLosesNothing(Pairing pairing) {
    Database source = Trading.shop(Servers.newDatabase(pairing.from));
    try (Pairing.Running running = pairing.start(source);
        Trading trading = trade(running.replication())) {
      Replication replication = running.replication();
      Database replica = replication.replica();
      replica.execute(
          "CREATE VIEW dashboard AS SELECT days FROM counter; GRANT SELECT ON seats TO pg_checkpoint");
      source.execute(
          "CREATE INDEX later ON orders (amount); GRANT SELECT ON seats TO pg_checkpoint");

      Report report = promote(replication.cluster());

      assertThat(trading.assertStateAt(Lsn.parse(report.finalLsn()), replica))
          .isGreaterThanOrEqualTo(trading.acknowledged());
      assertThat(contents(replica, source)).isEqualTo(contents(source, source));
      assertThat(report.leftOut()).isEmpty();
      assertThat(replica.rows(SEQUENCES)).isEqualTo(source.rows(SEQUENCES));
      assertThat(replica.rows("TABLE dashboard"))
          .isEqualTo(source.rows("SELECT days FROM counter"));
      replica.execute("DROP VIEW dashboard");
      assertSameSchema(replica, source);
      assertThat(refusal(source, "CALL buy(10)")).isEqualTo("25006");
      finish(replication.run(), 2);
      assertWritable(replica);
      assertThat(refusal(replica, "INSERT INTO orders (customer, amount) VALUES (1, 1)"))
          .isEqualTo("23503");

      assertThat(promote(replication.cluster()).finalLsn()).isEqualTo(report.finalLsn());
      replication.run().restart();
      assertThat(finish(replication.run(), 2)).contains("has been promoted");
    }
  }

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "NEW_TO_OLD"})
  void theReplicaAloneIsTakenBackWithoutAScanAndStaysSafeFromOldProcesses(Pairing pairing)
      throws SQLException {
    Database source = Trading.shop(Servers.newDatabase(pairing.from));
    source.execute(BIG);
    try (Pairing.Running running = pairing.start(source, PromotionTest::counterApart);
        Trading trading = trade(running.replication());
        Connection blocker = holdCounter(running.replication().replica());
        Connection reader = running.replication().replica().connect();
        Statement oldSnapshot = reader.createStatement()) {
      Replication replication = running.replication();
      Database replica = replication.replica();
      source.execute("UPDATE big SET v = 2 WHERE id < 9; INSERT INTO big (v) VALUES (3)");
      runAhead(trading, replica);
      awaitStored(replica, "big_all", "v = 3");
      replication.run().pause();
      trading.stopWriting();
      oldSnapshot.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      String footprint = footprintOfBig(replica);
      replica.execute(
          "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE datname = current_database() AND application_name = 'tidemark collect'");
      String before = replica.value(footprint);

      Report report = promote(replication.cluster(), "--source-lost", "--replica=" + replica.uri());
      eventually(() -> assertThat(sessions(replica, "tidemark promote")).isZero());
      assertThat(replica.value(footprint)).isEqualTo(before);
      replication.run().resume();

      assertThat(finish(replication.run(), 2)).contains("has been promoted");
      assertThat(blocker.isValid(0) || reader.isValid(0)).isFalse();
      assertThat(trading.assertStateAt(Lsn.parse(report.finalLsn()), replica))
          .isLessThan(trading.acknowledged());
      assertThat(report.undone().toString()).contains("public.orders", "public.visits");
      assertThat(replica.value("SELECT count(*), max(v) FROM big")).isEqualTo("50000|1");
      assertSameSchema(replica, source);
      assertThat(
              replica.value("INSERT INTO big (v) VALUES (1) RETURNING id > 50000, ticket > 50000"))
          .isEqualTo("t|t");
      assertWritable(replica);
    }
  }

  /** A query whose answer changes if the table is rewritten or scanned. */
  private static String footprintOfBig(Database replica) {
    String big =
        replica.value(
            "SELECT " + Sql.literal(currentTable(replica, "big_all")) + "::regclass::oid");
    return "SELECT pg_relation_filenode(%1$s), pg_stat_get_tuples_returned(%1$s)".formatted(big);
  }

  @SideBySide
  @ParameterizedTest
  @ValueSource(strings = {"run", "full"})
  void withSourceAndProcessesGoneTheQueuesAreStillApplied(String shape) throws SQLException {
    try (Postgres server = Postgres.start(Postgres.Version.V15, Map.of())) {
      Database source = Trading.shop(server.createDatabase("shop"));
      source.execute("CREATE TABLE secret (id int PRIMARY KEY); CREATE VIEW leak AS TABLE secret");
      try (Replication replication =
              Replication.between(
                  source,
                  Servers.newDatabase(),
                  cluster ->
                      cluster
                          .shape(Shape.parse(shape))
                          .set("tls.dir", "certs")
                          .set("exclude", "[\"public.secret\"]"));
          Trading trading = trade(replication)) {
        LocalCluster cluster = replication.cluster();
        int queued = killAllWithDaysInTheQueues(server, replication, trading);
        Child planned = cluster.command("promote", "--yes");
        assertThat(finish(planned, 1)).contains("add --source-lost");

        Report report = promote(cluster, "--source-lost");

        assertThat(report.finalLsn()).isEqualTo(report.gateLsn());
        assertThat(trading.assertStateAt(Lsn.parse(report.finalLsn()), replication.replica()))
            .isGreaterThanOrEqualTo(queued);
        assertThat(report.leftOut().stream().map(Report.LeftOut::what))
            .contains("table public.secret", "view public.leak");
        assertWritable(replication.replica());
      }
    }
  }

  /** Returns how many days are certain to be in the queues. */
  private static int killAllWithDaysInTheQueues(
      Postgres server, Replication replication, Trading trading) throws SQLException {
    LocalCluster cluster = replication.cluster();
    int queued;
    try (Connection blocker = holdCounter(replication.replica())) {
      trading.awaitCommitted(50);
      queued = trading.acknowledged();
      Lsn end = replication.sourceLsn();
      eventually(
          () ->
              assertThat(Lsn.parse(cluster.status().path("gate_lsn").asText())).isGreaterThan(end));
      server.kill();
      cluster.nodes().forEach(Child::kill);
    }
    return queued;
  }

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"NEW_TO_OLD", "OLD_TO_NEW_SHARDS"})
  void aPromotionThatIsCutOffBeforeEachOfItsStepsStillEndsRight(Pairing pairing) throws Exception {
    Database source = Trading.shop(Servers.newDatabase(pairing.from));
    try (Pairing.Running running = pairing.start(source, PromotionTest::counterApart);
        Trading trading = trade(running.replication())) {
      Database front = running.replication().replica();
      Database first = running.site().map(site -> site.copies().get(0).database()).orElse(front);
      try (Connection blocker = holdCounter(first)) {
        runAhead(trading, first);
        running.replication().run().kill();
        first.execute(
            "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE datname = current_database() AND application_name ~ '^tidemark apply'");
      }
      trading.stopWriting();

      Set<String> reached = ConcurrentHashMap.newKeySet();
      Optional<Report> report = Optional.empty();
      while (report.isEmpty()) {
        report = promoteUntilANewStep(front, reached);
        if (reached.stream()
            .noneMatch(step -> step.startsWith("constraint public.customers_email_key"))) {
          assertThat(refusal(front, "UPDATE customers SET email = email WHERE id = 10"))
              .as("a write before the unique index is there")
              .matches("40001|55000");
        }
      }

      assertThat(reached).hasSizeGreaterThan(100);
      assertThat(report.get().undone()).isNotEmpty();
      trading.assertStateAt(Lsn.parse(report.get().finalLsn()), front);
      if (running.site().isEmpty()) {
        assertSameSchema(front, source);
      }
      assertWritable(front);
    }
  }

  @SideBySide
  @Test
  void shardsEndAtOneLsnAndAreWritableThroughTheHead() throws SQLException {
    Database source = Trading.shop(Servers.newDatabase());
    source.execute(
        "CREATE TABLE doubled (a int, k int GENERATED ALWAYS AS (a * 2) STORED PRIMARY KEY)");
    try (Site site = Site.start(Site.Layout.of(2, 2), () -> Servers.small(Postgres.Version.V15));
        LocalCluster cluster =
            LocalCluster.between(source.uri(), site)
                .shape(Shape.RUN)
                .channels(8)
                .set("apply.connections", "4")
                .start()) {
      cluster.awaitReadable(PATIENCE);
      awaitFollowing(cluster);
      List<Database> heads = site.heads().stream().map(Site.Server::database).toList();
      try (Trading trading = new Trading(source, heads)) {
        trading.awaitSeen();
        site.copiesOf(1).get(0).postgres().kill();
        trading.awaitCommitted(20);
        trading.awaitSeen();
        assertRefusedWithOnlyTheStaleCopy(site, cluster);

        Report report = promote(cluster);

        Database head =
            heads.stream()
                .filter(each -> each.uri().equals(report.writeTo()))
                .findAny()
                .orElseThrow();
        assertThat(trading.assertStateAt(Lsn.parse(report.finalLsn()), head))
            .isGreaterThanOrEqualTo(trading.acknowledged());
        assertReportsTheShards(report, site);
        assertThat(refusal(heads.get(1 - heads.indexOf(head)), "TABLE counter")).isEqualTo("40001");
        assertWritable(head);
        assertKeysAndRightsHoldThroughTheHead(head);
      }
    }
  }

  private static void assertReportsTheShards(Report report, Site site) {
    assertThat(report.shards()).hasSize(2).contains(site.copiesOf(1).get(1).database().uri());
    assertThat(report.retired()).hasSize(2);
    // A head has no primary keys, and the view "spending" groups by one.
    assertThat(report.leftOut().stream().map(Report.LeftOut::what))
        .allMatch(what -> what.matches("constraint .*_fkey.*|.* public.(spending|top)"));
  }

  private static void assertKeysAndRightsHoldThroughTheHead(Database head) {
    assertThat(head.rows("INSERT INTO doubled VALUES (1, 2) RETURNING k")).containsExactly("2");
    assertThat(refusal(head, "UPDATE orders SET id = id + 1000000")).isEqualTo("23514");
    assertThat(
            refusal(
                head,
                "SET ROLE pg_monitor; DO $$ BEGIN ASSERT (SELECT max(amount) FROM orders) = 9; END $$"))
        .isEmpty();
  }

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"NEW_TO_OLD", "OLD_TO_NEW_SHARDS"})
  void theSchemaIsThatOfTheFinalLsn(Pairing pairing) throws SQLException {
    List<String> story = List.of(Schemas.script("taken-back.sql").split("(?=-- then )"));
    Database source = Servers.newDatabase(pairing.from);
    Database expected = Servers.newDatabase(pairing.from);
    source.execute(story.get(0));
    expected.execute(story.subList(0, 4).toArray(String[]::new));
    try (Pairing.Running running =
        pairing.start(source, cluster -> cluster.plan(Map.of("public.counter", "0")))) {
      Replication replication = running.replication();
      Database front = replication.replica();
      Database first = running.site().map(site -> site.copies().get(0).database()).orElse(front);
      replication.assertSameAfter(story.get(1));
      try (Connection overlapping = source.connect();
          Statement statement = overlapping.createStatement()) {
        statement.execute("BEGIN;\n" + story.get(2));
        source.execute(story.get(3));
        statement.execute("COMMIT");
      }
      replication.catchUp();
      try (Connection blocker = holdCounter(first)) {
        source.execute(story.get(4));
        eventually(
            () ->
                assertThat(storedTables(first))
                    .as(replication.cluster()::logTails)
                    .anyMatch(name -> name.contains("newcomer")));
        awaitStored(first, "renamed", "extra = 'last'");

        Report report = promote(replication.cluster(), "--source-lost", "--replica=" + front.uri());

        assertThat(report.leftOut()).isEmpty();
        assertThat(report.notes()).anyMatch(note -> note.contains("widened_low.v keeps the type"));
      }
      assertTakenBack(front, expected);
      if (running.site().isEmpty()) {
        expected.execute("ALTER TABLE widened ALTER v TYPE int8");
        assertSameSchema(front, expected);
      }
    }
  }

  private static void assertTakenBack(Database front, Database expected) {
    assertThat(contents(front, expected)).isEqualTo(contents(expected, expected));
    assertThat(front.rows("TABLE late")).isEqualTo(expected.rows("TABLE late"));
    assertThat(refusal(front, "TABLE newcomer")).isEqualTo("42P01");
    front.execute(
        "INSERT INTO plain (id, v) VALUES (-1, NULL); INSERT INTO widened VALUES (-1, 1)");
    assertThat(refusal(front, "INSERT INTO plain (id, v) VALUES (-2, 'forbidden')"))
        .isEqualTo("23514");
  }

  @SideBySide
  @Test
  void aTableThatIsBeingCopiedAgainIsWaitedForOrLeftOutAndOtherSitesGoOn() throws SQLException {
    try (Postgres server = Site.smallServer()) {
      Database source = server.createDatabase("source");
      source.execute(
          "CREATE TABLE a (id int PRIMARY KEY, v int); CREATE TABLE b (id int PRIMARY KEY)",
          "INSERT INTO a VALUES (1, 1)");
      Database spare = Servers.newDatabase();
      try (Replication replication =
              Replication.between(
                  source,
                  Servers.newDatabase(),
                  cluster -> cluster.set("sites.spare.replica", spare.uri()));
          Connection open = source.connect();
          Statement statement = open.createStatement()) {
        LocalCluster cluster = replication.cluster();
        replication.assertSame();
        eventually(() -> assertThat(refusal(spare, "TABLE a")).isEmpty());
        // The snapshot for the new copy has to wait for this transaction.
        statement.execute("BEGIN; INSERT INTO b VALUES (1)");
        source.execute("ALTER TABLE a ALTER v TYPE int USING v + 1");
        eventually(() -> assertThat(refusal(spare, "TABLE a")).isEqualTo("40001"));
        finish(cluster.command("promote", "--yes"), 2);

        Report report = promote(cluster, "--source-lost", "--site=spare");

        assertThat(report.leftOut().toString()).contains("public.a", "copied again");
        assertThat(refusal(spare, "TABLE a")).isEqualTo("42P01");
        spare.execute("INSERT INTO b VALUES (2)");
        Child planned = cluster.command("promote", "--yes", "--site=replica");
        eventually(() -> assertThat(planned.log()).contains("waiting for [public.a]"));
        statement.execute("COMMIT");
        finish(planned, 0);
        assertThat(replication.replica().rows("SELECT v, b.id FROM a, b")).containsExactly("2|1");
        assertThat(spare.rows("TABLE b")).containsExactly("2");
      }
    }
  }

  private static void assertRefusedWithOnlyTheStaleCopy(Site site, LocalCluster cluster) {
    Site.Server stale = site.copiesOf(1).get(0);
    List<DatabaseUri> left =
        site.servers().stream()
            .filter(server -> !server.equals(site.copiesOf(1).get(1)))
            .map(server -> DatabaseUri.parse(server.database().uri()))
            .toList();
    cluster.node("run").kill();
    stale.postgres().restart();
    try (Scope scope = new Scope()) {
      assertThatThrownBy(() -> new Promotion(scope, left, news -> {}).run(Basis.withoutQueues()))
          .hasMessageContaining("the copies that answer reach only");
    }
    stale.postgres().kill();
  }

  private static List<String> storedTables(Database copy) {
    return copy.rows("SELECT relname FROM pg_class WHERE relname ~ '^current_'");
  }

  private static Trading trade(Replication replication) {
    replication.cluster().awaitReadable(PATIENCE);
    Trading trading = new Trading(replication.source(), List.of(replication.replica()));
    trading.awaitSeen();
    return trading;
  }

  /** Gives the counter a channel of its own, on the first shard. */
  private static LocalCluster.Builder counterApart(LocalCluster.Builder cluster) {
    return cluster.plan(
        Map.of(
            "public.counter",
            "0",
            "public.orders",
            "2-5",
            "public.visits",
            "6",
            "public.seats",
            "6"));
  }

  /** Holds up the counter's channel, and with it the consistent LSN. */
  private static Connection holdCounter(Database copy) throws SQLException {
    Connection connection = copy.connect();
    try (Statement statement = connection.createStatement()) {
      statement.execute("BEGIN; LOCK " + currentTable(copy, "counter") + " IN SHARE MODE");
    }
    return connection;
  }

  private static void runAhead(Trading trading, Database copy) {
    trading.awaitCommitted(40);
    awaitStored(copy, "seats", "holder > " + trading.acknowledged());
    awaitStored(copy, "orders", "amount > " + trading.acknowledged());
  }

  private static void awaitStored(Database copy, String table, String condition) {
    String query = "SELECT 1 FROM " + currentTable(copy, table) + " WHERE " + condition;
    eventually(() -> assertThat(copy.rows(query)).isNotEmpty());
  }

  private static int sessions(Database database, String name) {
    return Integer.parseInt(
        database.value(
            "SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND application_name = '%s'"
                .formatted(name)));
  }

  private static Report promote(LocalCluster cluster, String... options) {
    List<String> arguments = new ArrayList<>(List.of("promote", "--yes", "--json"));
    arguments.addAll(List.of(options));
    Child command = cluster.command(arguments.toArray(String[]::new));
    finish(command, 0);
    return Json.read(
        command.log().lines().filter(line -> line.startsWith("{")).findFirst().orElseThrow(),
        Report.class);
  }

  /** Its connections are dropped as a killed process's are. */
  private static Optional<Report> promoteUntilANewStep(Database front, Set<String> reached)
      throws Exception {
    Progress crashing =
        new Progress() {
          @Override
          public void say(String news) {}

          @Override
          public void begin(String step) {
            if (reached.add(step)) {
              throw new Crash();
            }
          }
        };
    try (Scope scope = new Scope()) {
      Promotion promotion =
          new Promotion(scope, Promotion.serversBehind(DatabaseUri.parse(front.uri())), crashing);
      return Optional.of(promotion.run(promotion.begun().orElse(Basis.withoutQueues())));
    } catch (Crash expected) {
      return Optional.empty();
    }
  }

  private static void assertSameSchema(Database promoted, Database source) {
    assertThat(promoted.rows(SCHEMA)).containsExactlyInAnyOrderElementsOf(source.rows(SCHEMA));
    assertThat(promoted.rows("SELECT nspname FROM pg_namespace WHERE nspname ~ '^tidemark_'"))
        .isEmpty();
  }

  /** The application goes on, and the rules that it relies on hold. */
  private static void assertWritable(Database promoted) {
    int days = Integer.parseInt(promoted.value("SELECT days FROM counter"));
    assertThat(Long.parseLong(promoted.value("SELECT nextval('tickets')")))
        .isGreaterThan(5000 + days);
    promoted.execute(
        "INSERT INTO customers (email) VALUES ('new@shop'); CALL buy(10)",
        "INSERT INTO \"Odd Schema\".\"Room \"\"Use\"\"\" (room) VALUES (99); INSERT INTO scratch VALUES (1)");
    assertThat(
            promoted.value(
                "INSERT INTO events (day, kind) VALUES (12, 'x') RETURNING twice, tableoid::regclass::text ~ 'late'"))
        .isEqualTo("24|t");
    assertThat(
            promoted.value(
                "UPDATE customers SET mood = 'cross' WHERE email = 'new@shop' RETURNING changes, visits"))
        .isEqualTo("1|1");
    assertThat(promoted.value("SELECT count(DISTINCT id) = count(*) FROM orders")).isEqualTo("t");
    assertThat(promoted.value("SELECT sum(count) FROM moods")).isEqualTo("100");
    assertThat(
            Stream.of(
                    "UPDATE customers SET email = '1@shop' WHERE email <> '1@shop'",
                    "UPDATE customers SET email = 'nowhere'",
                    "UPDATE customers SET visits = 0",
                    "UPDATE customers SET mood = NULL",
                    "INSERT INTO counter VALUES (1, 1)")
                .map(statement -> refusal(promoted, statement)))
        .containsExactly("23505", "23514", "23514", "23502", "23505");
  }
}
