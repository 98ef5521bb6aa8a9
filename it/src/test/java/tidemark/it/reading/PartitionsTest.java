package tidemark.it.reading;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Logins;
import tidemark.it.fixture.Replication;
import tidemark.lab.rig.Database;

/**
 * A query of a parent reads only the partitions that it needs, and outlives their coming and going.
 */
class PartitionsTest {
  private static final String TOTAL = "SELECT sum(amount) FROM postings";

  private static final String AS_OF =
      "SET LOCAL tidemark.as_of = whole; SELECT tidemark.consistent_lsn(); ";

  private static final String LEDGER =
      """
      CREATE TABLE postings (day date, "the kind" text, amount int) PARTITION BY RANGE (day);
      CREATE TABLE old PARTITION OF postings FOR VALUES FROM (MINVALUE) TO ('2027-01-01');
      CREATE TABLE jan PARTITION OF postings FOR VALUES FROM ('2027-01-01') TO ('2027-02-01') PARTITION BY LIST ("the kind");
      CREATE TABLE fees PARTITION OF jan FOR VALUES IN ('a, ''fee'')', NULL);
      CREATE TABLE moves PARTITION OF jan FOR VALUES IN ('in', 'out');
      CREATE TABLE feb (LIKE postings); INSERT INTO feb VALUES ('2027-02-01', 'in', 16);
      INSERT INTO postings VALUES ('2026-12-31', 'in', 1), ('2027-01-01', NULL, 2), ('2027-01-31', 'a, ''fee'')', 4), ('2027-01-01', 'out', 8);
      CREATE EXTENSION pg_trgm; CREATE INDEX ON postings USING gin ("the kind" gin_trgm_ops);
      CREATE VIEW total AS SELECT sum(amount) FROM postings
      """;

  @Test
  void areExcludedAttachedAndDetachedBesideTheirReaders() throws SQLException {
    try (Replication replication = Replication.of(LEDGER)) {
      replication.catchUp();
      Database replica = replication.replica();
      assertThat(scanned(replication, "true")).containsExactly("fees", "moves", "old");
      assertThat(scanned(replication, "day < '2027-01-01'")).containsExactly("old");
      assertThat(scanned(replication, "day = '2027-01-01'")).containsExactly("fees", "moves");
      assertThat(scanned(replication, "\"the kind\" = 'out'")).containsExactly("moves", "old");
      assertThat(scanned(replication, "day > '2028-01-01'")).isEmpty();
      assertThat(
              refusal(
                  replica,
                  "BEGIN; DELETE FROM tidemark.serving; " + TOTAL + " WHERE day > '2028-01-01'"))
          .isEqualTo("40001");

      assertThat(refusal(replica, "SELECT tidemark.create_index('postings', 'btree (none_such)')"))
          .isEqualTo("42703");
      replica.execute("GRANT SELECT ON postings TO pg_monitor");
      try (Connection first = replica.connect();
          Statement report = first.createStatement();
          Connection second = replica.connect();
          Statement latest = second.createStatement()) {
        report.execute(
            "BEGIN ISOLATION LEVEL REPEATABLE READ; DECLARE running CURSOR FOR TABLE total");
        latest.execute("BEGIN; " + TOTAL);
        change(
            replication,
            "ALTER TABLE postings ATTACH PARTITION feb FOR VALUES FROM ('2027-02-01') TO ('2027-03-01')",
            "31");
        assertThat(answer(latest, TOTAL)).isIn("31", "40001");
        change(
            replication,
            "CREATE TABLE rest PARTITION OF postings DEFAULT; INSERT INTO rest VALUES (NULL, '', 32)",
            "63");
        assertThat(answer(report, "SELECT sum(amount) FROM feb")).isEqualTo("16");
        assertThat(answer(report, TOTAL)).isEqualTo("15");
        change(replication, "SELECT tidemark_cutoff.create('whole')", "63");
        change(replication, "ALTER TABLE postings DETACH PARTITION old", "62");
        latest.execute("ROLLBACK; BEGIN; " + AS_OF);
        assertThat(answer(latest, TOTAL)).isEqualTo("63");
        assertThat(answer(report, TOTAL)).isEqualTo("15");
        latest.execute("ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; " + TOTAL);
        change(
            replication,
            "DROP TABLE rest; CREATE TABLE rest PARTITION OF postings DEFAULT; INSERT INTO rest VALUES (NULL, '', 0)",
            "30");
        assertThat(answer(latest, TOTAL)).isEqualTo("62");
        assertThat(answer(latest, "TABLE total")).isEqualTo("62");
        assertThat(refusal(replica, AS_OF + TOTAL)).isEqualTo("55000");
        change(
            replication, "UPDATE rest SET amount = 32; SELECT tidemark_cutoff.drop('whole')", "62");
        assertThat(answer(report, TOTAL)).isEqualTo("15");
        assertThat(answer(report, "FETCH running")).isEqualTo("15");
      }
      showsADetachedPartitionAsItWasOrRefuses(replication);
      change(
          replication,
          "ALTER TABLE postings DETACH PARTITION feb; UPDATE feb SET day = '2029-01-01';"
              + " ALTER TABLE postings ATTACH PARTITION feb FOR VALUES FROM ('2029-01-01') TO (MAXVALUE)",
          "62");
      assertThat(scanned(replication, "day > '2028-01-01'")).containsExactly("feb", "rest");
      refusesAnOlderSnapshotOnlyANewColumn(replication);
      getTheSourcesIndexesAndDeclaredOnes(replication);
    }
  }

  private static void showsADetachedPartitionAsItWasOrRefuses(Replication replication)
      throws SQLException {
    change(
        replication,
        "CREATE TABLE mar PARTITION OF postings FOR VALUES FROM ('2027-03-01') TO ('2027-04-01'); INSERT INTO mar VALUES ('2027-03-01', '', 64)",
        "126");
    try (Connection connection = replication.replica().connect();
        Statement report = connection.createStatement()) {
      report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT; SAVEPOINT unlocked");
      change(replication, "ALTER TABLE postings DETACH PARTITION mar", "62");
      change(
          replication,
          "ALTER TABLE mar RENAME amount TO was; ALTER TABLE mar ADD amount int",
          "62");
      assertThat(answer(report, TOTAL)).isEqualTo("126");
      report.execute("ROLLBACK TO unlocked");
      change(replication, "DROP TABLE mar", "62");
      replication.awaitRows(
          replication.replica(),
          "SELECT count(*) FROM pg_class WHERE relname ~ '^versions_(mar|rest)_'",
          "1");
      assertThat(answer(report, TOTAL + " WHERE day < '2027-03-01'")).isEqualTo("30");
      assertThat(answer(report, TOTAL)).isEqualTo("40001");
    }
  }

  private static void refusesAnOlderSnapshotOnlyANewColumn(Replication replication)
      throws SQLException {
    try (Connection connection = replication.replica().connect();
        Statement report = connection.createStatement()) {
      report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT; SAVEPOINT before");
      change(
          replication,
          "ALTER TABLE postings ADD memo varchar(9) DEFAULT 'x'; UPDATE feb SET amount = 17",
          "63");
      for (String query : List.of("TABLE feb", "SELECT 1 FROM postings WHERE memo = 'none'")) {
        assertThat(answer(report, TOTAL)).isEqualTo("62");
        assertThat(answer(report, "SELECT amount FROM feb")).isEqualTo("16");
        assertThat(answer(report, query)).as(query).isEqualTo("40001");
        report.execute("ROLLBACK TO before");
      }
    }
    change(replication, "UPDATE feb SET amount = 16", "62");
    assertThat(scanned(replication, "memo = 'x' AND day > '2028-01-01'"))
        .containsExactly("feb", "rest");
  }

  private static void getTheSourcesIndexesAndDeclaredOnes(Replication replication) {
    Database replica = replication.replica();
    String indexes =
        "SELECT count(*) FILTER (WHERE indexdef ~ 'trgm'), count(*) FILTER (WHERE indexdef LIKE '%(amount)')"
            + " FROM pg_indexes WHERE tablename ^@ 'current_'";
    declareAsTheManualSays(replica);
    replication.awaitRows(replica, indexes, "5|4");
    change(replication, "CREATE TABLE other PARTITION OF jan DEFAULT", "62");
    replication.awaitRows(replica, indexes, "6|5");
    finish(replication.cluster().command("resync", "--all", "--yes"), 0);
    replication.awaitRows(replica, indexes, "6|5");
    replica.execute("SELECT tidemark.drop_index('postings', 'btree (amount)')");
    replication.awaitRows(replica, indexes, "6|0");
  }

  /** In a session with the replica's defaults, which the fixture's own sessions override. */
  private static void declareAsTheManualSays(Database replica) {
    try (Connection operator = Logins.connect("postgres", replica);
        Statement statement = operator.createStatement()) {
      String call = "SELECT tidemark.%s_index('postings', '%s');";
      String create = call.formatted("create", "hash (amount)");
      String drop = call.formatted("drop", "hash (amount)");
      Map.of(
              call.formatted("create", "btree (none_such DESC)"),
              "none_such",
              call.formatted("create", "none_such (amount)"),
              "none_such",
              call.formatted("create", "btree amount"),
              "syntax error",
              "BEGIN READ ONLY; " + create,
              "BEGIN READ WRITE",
              create + drop + drop,
              "has been declared")
          .forEach(
              (wrong, error) -> {
                assertThatThrownBy(() -> statement.execute(wrong)).hasMessageContaining(error);
                assertThatCode(() -> statement.execute("ROLLBACK")).doesNotThrowAnyException();
              });
      statement.execute(create);
      statement.execute("BEGIN READ WRITE; " + drop + "COMMIT");
      Matcher example =
          Pattern.compile("```sql\n([^`]*tidemark.create_index[^`]*)```")
              .matcher(Files.readString(Path.of("..", "docs", "reading", "own-objects.md")));
      assertThat(example.find()).isTrue();
      statement.execute(example.group(1).replaceFirst("'btree [^']*'", "'btree (amount)'"));
      eventually(
          () ->
              assertThat(replica.rows("SELECT definition FROM tidemark_data.declared_indexes"))
                  .containsExactly("btree (amount)"));
    } catch (IOException | SQLException e) {
      throw new AssertionError(e);
    }
  }

  @Test
  void aLargeParentLocksFewPartitionsAndGivesTheSameRowsEitherWay() throws SQLException {
    try (Replication replication =
        Replication.of(
            """
            CREATE TABLE days (day int PRIMARY KEY, v varchar(9)) PARTITION BY RANGE (day);
            CREATE TABLE rest PARTITION OF days DEFAULT;
            DO $$ BEGIN FOR i IN 0..59 LOOP
              EXECUTE format('CREATE TABLE d%s PARTITION OF days FOR VALUES FROM (%s) TO (%s)', i, 2 * i - 20, 2 * i - 18);
            END LOOP; END $$;
            INSERT INTO days SELECT i, i FROM generate_series(-22, 99) i; GRANT SELECT ON days TO pg_monitor
            """)) {
      assertSameOnEachDay(replication);
      try (Connection connection = replication.replica().connect();
          Statement reader = connection.createStatement()) {
        reader.execute("BEGIN; SET ROLE pg_monitor");
        assertThat(answer(reader, "SELECT v FROM days WHERE day = 9")).isEqualTo("9");
        assertThat(
                answer(
                    reader,
                    "SELECT count(*) < 40 FROM pg_locks WHERE pid = pg_backend_pid() AND relation::regclass::text ~ '[.]current_'"))
            .isEqualTo("t");
      }
      assertNoGroupLeadsPastAGrant(replication);
      assertSameOnEachDay(
          replication,
          "DROP TABLE d0; ALTER TABLE days DETACH PARTITION d20; INSERT INTO d20 VALUES (9, 'gone')",
          "CREATE TABLE d60 PARTITION OF days FOR VALUES FROM (100) TO (102); INSERT INTO days VALUES (100, 'new')",
          "TRUNCATE d30; ALTER TABLE days ALTER v TYPE text, ADD w int DEFAULT 1");
      replication.assertSameAfter("ALTER TABLE d5 ENABLE ROW LEVEL SECURITY");
      replication.awaitRows(
          replication.replica(),
          "SELECT FROM pg_views WHERE viewname ^@ 'group_' AND definition ~ 'versions_d5_'");
    }
  }

  /** A group's view and function are granted to everyone, and only their schema keeps roles out. */
  private static void assertNoGroupLeadsPastAGrant(Replication replication) throws SQLException {
    Database replica = replication.replica();
    String clerk = "clerk_of_" + replica.name();
    String byTheTree = "SELECT v FROM days WHERE day = 9";
    replication.assertSameAfter(
        "CREATE ROLE %1$s LOGIN; GRANT SELECT ON d14 TO %1$s".formatted(clerk));
    eventually(() -> assertThat(Logins.as(clerk, replica, "SELECT v FROM d14")).isEqualTo("8,9"));
    List<String> sideDoors =
        replica.rows(
            """
            SELECT unnest(ARRAY['TABLE ' || oid::regclass, format('SELECT table_to_xml(%s, true, true, %L)', oid, '')])
            FROM pg_class WHERE relname ^@ 'group_'
            UNION ALL SELECT format('SELECT %s(true)', oid::regproc) FROM pg_proc
            WHERE proname ~ '^group_[0-9]' AND pronamespace = 'tidemark_data'::regnamespace""");
    assertThat(sideDoors).hasSizeGreaterThan(10);
    try (Connection session = Logins.connect(clerk, replica)) {
      assertThat(Logins.answer(session, byTheTree)).isEqualTo("42501");
      assertThat(sideDoors).allMatch(query -> Logins.answer(session, query).equals("42501"));

      replication.assertSameAfter("GRANT SELECT ON days TO " + clerk);
      assertThat(
              Logins.answer(session, "PREPARE report AS %s; EXECUTE report".formatted(byTheTree)))
          .isEqualTo("9");
      assertThat(Logins.answer(session, "TABLE d15")).isEqualTo("42501");

      replication.assertSameAfter("REVOKE SELECT ON days FROM " + clerk);
      assertThat(Logins.answer(session, "EXECUTE report")).isEqualTo("42501");
    }
  }

  /** A query that compares the key goes by the tree, and one for all rows by the flat union. */
  private static void assertSameOnEachDay(Replication replication, String... changes)
      throws SQLException {
    replication.source().execute(changes);
    replication.awaitOpen();
    try (Connection source = replication.source().connect();
        Statement onSource = source.createStatement();
        Connection replica = replication.replica().connect();
        Statement onReplica = replica.createStatement()) {
      for (int day = -23; day <= 102; day++) {
        String query =
            "SELECT array_agg(days ORDER BY day) FROM days"
                + (day == -23 ? "" : " WHERE day = " + day);
        assertThat(answer(onReplica, query)).as(query).isEqualTo(answer(onSource, query));
      }
    }
  }

  private static void change(Replication replication, String ddl, String total) {
    replication.source().execute(ddl);
    replication.catchUp();
    assertThat(replication.replica().value("TABLE total")).isEqualTo(total);
    assertThat(refusal(replication.replica(), "SET ROLE pg_monitor; " + TOTAL)).isEmpty();
  }

  /** The partitions whose current rows are in the plan. The answer has to be the source's. */
  private static List<String> scanned(Replication replication, String condition) {
    String query = TOTAL + " WHERE " + condition;
    assertThat(replication.replica().rows(query)).isEqualTo(replication.source().rows(query));
    return Pattern.compile(" on current_([a-z]+)_")
        .matcher(String.join("\n", replication.replica().rows("EXPLAIN " + query)))
        .results()
        .map(found -> found.group(1))
        .sorted()
        .toList();
  }

  /** Its one value, or its SQLSTATE. */
  static String answer(Statement statement, String query) {
    try (ResultSet row = statement.executeQuery(query)) {
      row.next();
      return row.getString(1);
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }
}
