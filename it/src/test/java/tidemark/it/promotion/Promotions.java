package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Copies.currentTable;
import static tidemark.it.fixture.Replication.TIMEOUT;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tidemark.it.fixture.OldSources;
import tidemark.it.fixture.PlannedPromotions;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Schemas;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.node.Json;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.command.promote.PromotionReport;

/** The steps and checks that the tests of promotion share. */
final class Promotions {
  private static final String SCHEMA = Schemas.script("schema-of.sql");

  private Promotions() {}

  static ShopWorkload trade(Replication replication) {
    replication.cluster().awaitReadable(TIMEOUT);
    ShopWorkload trading = new ShopWorkload(replication.source(), List.of(replication.replica()));
    trading.awaitSeen();
    return trading;
  }

  /** Gives the counter a channel of its own, on the first shard. */
  static LocalCluster.Builder counterApart(LocalCluster.Builder cluster) {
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
  static Connection holdCounter(Database copy) throws SQLException {
    Connection connection = copy.connect();
    try (Statement statement = connection.createStatement()) {
      statement.execute("BEGIN; LOCK " + currentTable(copy, "counter") + " IN SHARE MODE");
    }
    return connection;
  }

  static void runAhead(ShopWorkload trading, Database copy) {
    trading.awaitCommitted(40);
    awaitStored(copy, "seats", "holder > " + trading.acknowledged());
    awaitStored(copy, "orders", "amount > " + trading.acknowledged());
  }

  static void awaitStored(Database copy, String table, String condition) {
    String query = "SELECT 1 FROM " + currentTable(copy, table) + " WHERE " + condition;
    eventually(() -> assertThat(copy.rows(query)).isNotEmpty());
  }

  /** Waits until the copy has a reading of the definitions that is proven for the present LSN. */
  static void awaitDefinitions(Replication replication, Database copy) {
    String query =
        "SELECT lsn FROM tidemark.definitions WHERE unchanged_until >= %d"
            .formatted(replication.sourceLsn().bits());
    eventually(() -> assertThat(copy.rows(query)).isNotEmpty());
  }

  /** Opens the old source again, so that the test can compare with it. */
  static PromotionReport promote(LocalCluster cluster, String... options) {
    PromotionReport report = promoteLeavingTheSource(cluster, options);
    if (!report.sourceLost() && cluster.config().source() instanceof DatabaseUri uri) {
      String[] address = uri.address().split(":", -1);
      Database source = new Database(address[0], Integer.parseInt(address[1]), uri.database());
      if (OldSources.isClosed(source)) {
        OldSources.reopen(source);
      }
    }
    return report;
  }

  /**
   * Accepts what a planned promotion refuses for beforehand. It must then end with 1 if, and only
   * if, it has left out more, or withholds the grants after a loss.
   */
  static PromotionReport promoteLeavingTheSource(LocalCluster cluster, String... options) {
    List<String> arguments = new ArrayList<>(List.of("promote", "--yes", "--json"));
    arguments.addAll(List.of(options));
    ChildProcess command = PlannedPromotions.accepting(cluster, arguments);
    int code = command.awaitExit(TIMEOUT);
    String log = command.log();
    PromotionReport report =
        Json.read(
            log.lines()
                .filter(line -> line.startsWith("{"))
                .findFirst()
                .orElseThrow(() -> new AssertionError(log)),
            PromotionReport.class);
    boolean equal =
        !report.sourceLost()
            && whatIsLeftOut(report).stream()
                .allMatch(what -> arguments.contains("--accept=without:" + what));
    boolean hasAllDdl =
        arguments.contains("--source-lost")
            && (arguments.contains("--accept-old-grants")
                || !report.text().contains("--accept-old-grants"));
    assertThat(code).as(log).isEqualTo(equal || hasAllDdl ? 0 : 1);
    return report;
  }

  static List<String> whatIsLeftOut(PromotionReport report) {
    return report.leftOut().stream().map(PromotionReport.LeftOut::what).toList();
  }

  /** Replicates the schema within a server of its own, so that both databases have its roles. */
  static void onOneServer(String schema, Consumer<Replication> test) {
    onOneServer(Postgres.Version.DEFAULT, schema, test);
  }

  static void onOneServer(Postgres.Version version, String schema, Consumer<Replication> test) {
    try (Postgres server = Servers.small(version)) {
      Database source = server.createDatabase("source");
      source.execute(schema);
      try (Replication replication =
          Replication.between(source, server.createDatabase("replica"))) {
        replication.catchUp();
        test.accept(replication);
      }
    }
  }

  static void assertSameSchema(Database promoted, Database source) {
    assertThat(promoted.rows(SCHEMA)).containsExactlyInAnyOrderElementsOf(source.rows(SCHEMA));
    assertThat(promoted.startsReadOnly()).isFalse();
    assertThat(promoted.rows("SELECT nspname FROM pg_namespace WHERE nspname ~ '^tidemark_'"))
        .isEmpty();
  }

  /** The application goes on, and the rules that it relies on hold. */
  static void assertWritable(Database promoted) {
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
    promoted.execute("CALL tidemark.wait_for_lsn('0/1')");
    assertThat(
            promoted.value(
                "SELECT sum(n) = (SELECT count(*) FROM orders) FROM tidemark.fan_out('orders', 'SELECT count(*) FROM shard') f(n int8)"))
        .isEqualTo("t");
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
