package tidemark.lab.product;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import tidemark.core.log.Lsn;
import tidemark.lab.rig.Child;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Shape;

/** A source, a replica, and Tidemark between them. */
record Replication(Database source, Database replica, LocalCluster cluster)
    implements AutoCloseable {
  /** Only a test that is failing waits this long. */
  static final Duration PATIENCE = Duration.ofSeconds(Long.getLong("patience", 180));

  private static final String ONE_SPELLING =
      """
      SET search_path = pg_catalog; SET DateStyle = 'ISO, MDY'; SET TimeZone = UTC;
      SET IntervalStyle = postgres; SET extra_float_digits = 3; SET bytea_output = hex;
      SET quote_all_identifiers = off
      """;

  /** Starts {@code tidemark run} on a new source, which the statements prepare. */
  static Replication of(String... statements) {
    Database source = Servers.newDatabase();
    source.execute(statements);
    return between(source, Servers.newDatabase());
  }

  static Replication between(Database source, Database replica) {
    return between(source, replica, UnaryOperator.identity());
  }

  static Replication between(
      Database source, Database replica, UnaryOperator<LocalCluster.Builder> choices) {
    LocalCluster.Builder usual = usual(LocalCluster.between(source.uri(), replica));
    return new Replication(source, replica, choices.apply(usual).start());
  }

  static LocalCluster.Builder usual(LocalCluster.Builder cluster) {
    return cluster
        .shape(Shape.RUN)
        .channels(8)
        .set("apply.connections", "4")
        .jvmOption("-XX:TieredStopAtLevel=1");
  }

  /** Repeats the assertions until they hold. */
  static void eventually(org.awaitility.core.ThrowingRunnable assertions) {
    org.awaitility.Awaitility.await()
        .pollInSameThread()
        .dontCatchUncaughtExceptions()
        .atMost(PATIENCE)
        .untilAsserted(assertions);
  }

  Child run() {
    return cluster.node("run");
  }

  /** An LSN above everything that the source has committed so far. */
  Lsn sourceLsn() {
    return Lsn.parse(source.value("SELECT pg_logical_emit_message(true, 'test', '')"));
  }

  void catchUp() {
    cluster.awaitLsn(sourceLsn(), PATIENCE);
  }

  /** Waits until every table of the source can be read: none is being copied again. */
  void awaitOpen() {
    catchUp();
    List<String> tables =
        source.rows("SELECT format('%I.%I', schemaname, relname) FROM pg_stat_user_tables");
    eventually(
        () ->
            assertThat(tables)
                .as(cluster::logTails)
                .allMatch(
                    table -> refusal(replica, "SELECT FROM " + table + " LIMIT 1").isEmpty()));
  }

  /** Runs the statements on the source, and checks that the replica comes to hold the same rows. */
  void assertSameAfter(String... statements) {
    source.execute(statements);
    assertSame();
  }

  void assertSame() {
    catchUp();
    assertThat(contents(replica, source)).isEqualTo(contents(source, source));
  }

  /** The number and a digest of the rows in {@code database}, for each table of the source. */
  static Map<String, String> contents(Database database, Database source) {
    return contents(database, source, "%");
  }

  /** The same for the schemas that are {@code LIKE} the pattern. */
  static Map<String, String> contents(Database database, Database source, String schemas) {
    Map<String, String> contents = new TreeMap<>();
    try (Connection connection = database.connect();
        Statement statement = connection.createStatement()) {
      statement.execute(ONE_SPELLING);
      for (String table :
          source.rows(
              "SELECT format('%I.%I', schemaname, relname) FROM pg_stat_user_tables WHERE schemaname LIKE '"
                  + schemas
                  + "'")) {
        try (ResultSet digest =
            statement.executeQuery(
                "SELECT count(*) || ' rows, ' || coalesce(md5(string_agg(hash, '' ORDER BY hash)), '')"
                    + " FROM (SELECT md5(ROW(_row.*)::text) AS hash FROM "
                    + table
                    + " _row) hashes")) {
          digest.next();
          contents.put(table, digest.getString(1));
        }
      }
      return contents;
    } catch (SQLException e) {
      throw new AssertionError("cannot read " + database, e);
    }
  }

  /** The SQLSTATE with which the statement fails; empty if it succeeds. */
  static String refusal(Database database, String sql) {
    try (Connection connection = database.connect();
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
      return "";
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }

  /** Waits until both the log and the status give the reason. */
  void assertStoppedBecause(String... reason) {
    eventually(() -> assertThat(run().log()).contains(reason));
    eventually(
        () ->
            assertThat(cluster.status().path("waiting_for").path("reason").asText())
                .contains(reason));
  }

  @Override
  public void close() {
    cluster.close();
  }
}
