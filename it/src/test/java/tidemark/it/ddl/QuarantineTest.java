package tidemark.it.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Copies.currentTable;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Commands;
import tidemark.it.fixture.Copies;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.it.fixture.SteadyWriter;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;
import tidemark.lab.rig.Wait;

/** A failure on the replica closes one table and its ancestors, and they reopen automatically. */
class QuarantineTest {
  /** Such a row just fits a page on the source, and not with the replica's two extra columns. */
  private static final String FULL_ROW =
      IntStream.range(0, 1017)
          .mapToObj(i -> "c" + i + " int8 DEFAULT 1")
          .collect(Collectors.joining(", "));

  /**
   * A reader's session is ended (57P01, or 08006 at the client) when a column's type is replaced.
   */
  private static final String ENDED = "57P01|08006";

  private static final String RETRYABLE = "40001|40P01|" + ENDED;

  private static final String SCHEMA =
      """
      CREATE TABLE witness (k serial PRIMARY KEY);
      CREATE TABLE ledger (k int PRIMARY KEY, v int NOT NULL, note text) PARTITION BY RANGE (k);
      CREATE TABLE postings PARTITION OF ledger FOR VALUES FROM (0) TO (MAXVALUE);
      ALTER TABLE postings ALTER note SET STORAGE EXTERNAL;
      INSERT INTO ledger SELECT k, 0, repeat('x', 3000) FROM generate_series(1, 40) k;
      CREATE TABLE early (k int PRIMARY KEY, d int GENERATED ALWAYS AS (2 * k) STORED);
      INSERT INTO early SELECT generate_series(1, 10);
      CREATE TYPE mood AS ENUM ('calm'); CREATE TABLE moods (k int PRIMARY KEY, m mood);
      CREATE TABLE shapes (k int PRIMARY KEY, c circle);
      CREATE TABLE indexed (k int PRIMARY KEY, v int);
      CREATE TABLE orders (k int PRIMARY KEY);
      CREATE TABLE names (t regclass PRIMARY KEY); INSERT INTO names VALUES ('orders')
      """;

  private static final String FORBID_GENERATED_COLUMNS =
      """
      CREATE FUNCTION forbid() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
        IF EXISTS (SELECT FROM pg_event_trigger_ddl_commands() JOIN pg_attribute ON attrelid = objid WHERE attgenerated <> '') THEN
          RAISE 'no generated columns here';
        END IF;
      END $$;
      CREATE EVENT TRIGGER forbid ON ddl_command_end WHEN TAG IN ('CREATE TABLE') EXECUTE FUNCTION forbid()
      """;

  private static final String FORBID_VIEW =
      """
      CREATE FUNCTION forbid_view() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
        IF EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE object_identity = 'public.taken') THEN
          RAISE 'no such view here';
        END IF;
      END $$;
      CREATE EVENT TRIGGER forbid_view ON ddl_command_end EXECUTE FUNCTION forbid_view()
      """;

  /** Each transaction keeps the sum of the ledger equal to the number of witnesses. */
  private static final String POSTING =
      "WITH posted AS (UPDATE ledger SET v = v + 1 WHERE k = %d) INSERT INTO witness DEFAULT VALUES";

  @SideBySide
  @Test
  void onOneServer() {
    Database source = source();
    source.execute(
        "CREATE TABLE full_page (" + FULL_ROW + "); INSERT INTO full_page DEFAULT VALUES");
    Database replica = Servers.newDatabase();
    replica.execute(FORBID_GENERATED_COLUMNS);
    try (Replication replication =
        Replication.between(
            source, replica, cluster -> Replication.continuing(cluster).accept("type:regclass"))) {
      Scenario scenario = new Scenario(replication, List.of(replication.replica()));
      scenario.aRowThatDoesNotFit();
      scenario.run();
    }
  }

  @SideBySide
  @Test
  void onShards() {
    try (Site site = Site.start(new Site.Layout(2, 2, 1, false), Site::smallServer);
        Replication replication =
            Replication.between(
                source(),
                forbidding(site),
                cluster -> Replication.continuing(cluster).accept("type:regclass"))) {
      replication.catchUp();
      Copies.awaitFollowing(replication.cluster());
      List<Database> copies = site.copies().stream().map(Site.Server::database).toList();
      assertThat(copies)
          .as("also those that were built from a peer")
          .allMatch(copy -> copy.rows("TABLE tidemark.quarantined").size() == 1);
      new Scenario(replication, copies).run();
    }
  }

  @SideBySide
  @Test
  void oneSiteWaitsAndAnotherIsPromotedWithoutTheTable() {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TYPE mood AS ENUM ('calm'); CREATE TABLE moods (k int PRIMARY KEY, m mood)",
        "CREATE TABLE witness (k serial PRIMARY KEY)");
    Database waiting = Servers.newDatabase();
    Database promoted = Servers.newDatabase();
    try (Replication replication =
        Replication.between(
            source,
            Servers.newDatabase(),
            cluster ->
                Replication.continuing(
                    cluster
                        .set("sites.waiting.replica", waiting.uri())
                        .set("sites.waiting.on-closed-table", "wait")
                        .set("sites.promoted.replica", promoted.uri())))) {
      replication.assertSameAfter("INSERT INTO witness DEFAULT VALUES");
      for (Database site : List.of(waiting, promoted)) {
        awaitWitnesses(site, 1);
        site.execute("ALTER TYPE mood RENAME VALUE 'calm' TO 'other'");
      }
      source.execute(
          "INSERT INTO moods VALUES (1, 'calm'); INSERT INTO witness DEFAULT VALUES",
          "INSERT INTO witness DEFAULT VALUES");
      awaitWitnesses(promoted, 3);
      eventually(
          () ->
              assertThat(replication.run().log().split("resynced 1 rows of public.moods", -1))
                  .hasSizeGreaterThan(2));
      assertThat(waiting.rows("TABLE witness")).as("through two new copies").hasSize(1);

      ChildProcess promotion =
          replication
              .cluster()
              .command(
                  "promote",
                  "--yes",
                  "--source-lost",
                  "--site=promoted",
                  "--without-table=public.moods");
      Commands.finish(promotion, 0);
      assertThat(promotion.log()).contains("public.moods");
      assertThat(refusal(promoted, "TABLE moods")).isEqualTo("42P01");
      assertThat(promoted.rows("TABLE witness")).hasSize(3);

      waiting.execute("ALTER TYPE mood RENAME VALUE 'other' TO 'calm'");
      awaitWitnesses(waiting, 3);
      assertThat(waiting.rows("TABLE moods")).containsExactly("1|calm");
      replication.awaitOpen();

      aFailureThatNoClosingGetsAroundIsNotBlamedOnAChannel(replication);
    }
  }

  private static void aFailureThatNoClosingGetsAroundIsNotBlamedOnAChannel(
      Replication replication) {
    replication
        .replica()
        .execute(
            "CREATE FUNCTION no_space() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN RAISE disk_full; END $$",
            "CREATE EVENT TRIGGER no_space ON ddl_command_start EXECUTE FUNCTION no_space()",
            "ALTER EVENT TRIGGER no_space ENABLE ALWAYS");
    replication.source().execute("ALTER TABLE moods ADD extra int");
    replication.assertStoppedBecause("public.moods) fails on the replica", "disk_full");
    for (int look = 0; look < 3; look++) {
      assertThat(replication.cluster().status().path("summary").asText())
          .contains("fails on the replica")
          .doesNotContain("channel", "being made");
    }
    assertThat(replication.replica().rows("TABLE tidemark.quarantined")).isEmpty();
    replication.replica().execute("DROP EVENT TRIGGER no_space");
    replication.assertSame();
  }

  private static void awaitWitnesses(Database site, int count) {
    eventually(() -> assertThat(refusal(site, "TABLE witness")).isEmpty());
    eventually(() -> assertThat(site.rows("TABLE witness")).hasSize(count));
  }

  private static Site forbidding(Site site) {
    site.copies().forEach(copy -> copy.database().execute(FORBID_GENERATED_COLUMNS));
    return site;
  }

  /** The oldest release leaves generated columns to the replica. */
  private static Database source() {
    Database source = Servers.newDatabase(Postgres.Version.V15);
    source.execute(SCHEMA);
    return source;
  }

  /** {@code copies} hold the rows; the replication's replica is the server that readers use. */
  private record Scenario(Replication replication, List<Database> copies) {
    void run() {
      assertClosed("no generated columns here", "early");
      AtomicBoolean done = new AtomicBoolean();
      CompletableFuture<Void> auditor =
          CompletableFuture.runAsync(() -> audit(done), task -> new Thread(task).start());
      try (SteadyWriter writer =
          new SteadyWriter(
              replication.source(),
              Duration.ofMillis(20),
              random -> POSTING.formatted(1 + random.nextInt(20)))) {
        missingRows();
        rejectedValues();
        aValueThatPostgresCannotReadIn();
        anIndexThatFails();
        whatCannotBeCreated();
        storageThatSomeoneDropped();
        writer.requireAlive();
      } finally {
        done.set(true);
      }
      auditor.join();
      replication.awaitOpen();
      replication.assertSame();
    }

    /** During the initial sync, and again later. */
    void aRowThatDoesNotFit() {
      assertClosed("row is too big", "full_page");
      replication.source().execute("TRUNCATE full_page");
      awaitOpen("full_page");
      replication.source().execute("INSERT INTO full_page DEFAULT VALUES");
      assertClosed("row is too big", "full_page");
      replication.source().execute("DROP TABLE full_page");
    }

    private void missingRows() {
      replication.source().execute("DROP TABLE orders; DELETE FROM names");
      awaitOpen("names");

      // The key changes, so the long note has to be handed over by a channel that has lost it.
      onCopies(copy -> "DELETE FROM " + currentTable(copy, "postings") + " WHERE k = 21");
      replication.source().execute("UPDATE ledger SET k = k + 1000 WHERE k > 20");
      awaitLogged("closed public.postings", "missing from");
      awaitOpen("ledger");
      assertThat(firstAnswer("SELECT count(note) FROM ledger WHERE k > 1000")).isEqualTo("20");
    }

    private void rejectedValues() {
      onCopies(copy -> "ALTER TYPE mood RENAME VALUE 'calm' TO 'other'");
      replication.source().execute("INSERT INTO moods SELECT generate_series(1, 500), 'calm'");
      assertClosed("invalid input value for enum", "moods");
      onCopies(copy -> "ALTER TYPE mood RENAME VALUE 'other' TO 'calm'");
      awaitOpen("moods");
    }

    private void aValueThatPostgresCannotReadIn() {
      replication.source().execute("INSERT INTO shapes VALUES (1, circle(point(0, 0), -1))");
      assertClosed("invalid input syntax for type circle", "shapes");
      String fix = "SELECT fix FROM tidemark.closed_tables WHERE name = 'public.shapes'";
      eventually(
          () ->
              assertThat(replication.replica().rows(fix))
                  .anyMatch(it -> it.contains("change or delete that row on the source")));
      replication.source().execute("UPDATE shapes SET c = circle(point(0, 0), 1)");
      awaitOpen("shapes");
    }

    private void anIndexThatFails() {
      String function = "CREATE FUNCTION f(v int) RETURNS int IMMUTABLE LANGUAGE sql RETURN ";
      onCopies(copy -> function + "1 / v");
      replication
          .source()
          .execute(
              function + "v",
              "CREATE INDEX ON indexed (f(v)); CREATE INDEX ON indexed (v)",
              "INSERT INTO indexed SELECT generate_series(1, 20), 0");
      awaitOpen("indexed");
      awaitLogged("left out the index", "division by zero");
      for (Database copy : copies) {
        // A copy that the head does not read may be behind it.
        eventually(
            () ->
                assertThat(
                        copy.rows(
                            "SELECT indexdef FROM pg_indexes WHERE tablename ~ '^current_indexed'"))
                    .anyMatch(index -> index.endsWith("(v)")));
      }
      assertThat(replication.run().log()).doesNotContain("closed public.indexed");
    }

    private void whatCannotBeCreated() {
      Database readerEndpoint = replication.replica();
      // On shards the view fails on the head, and the type's name is taken on the copies.
      readerEndpoint.execute(FORBID_VIEW);
      onCopies(copy -> "CREATE TYPE colour AS ENUM ('red', 'blue')");
      replication
          .source()
          .execute(
              """
              CREATE TABLE innocent (k int PRIMARY KEY); INSERT INTO innocent VALUES (1);
              CREATE TABLE generated (k int PRIMARY KEY, d int GENERATED ALWAYS AS (2 * k) STORED);
              CREATE TABLE taken (k int PRIMARY KEY);
              CREATE TYPE colour AS ENUM ('blue', 'red');
              CREATE TABLE colours (k int PRIMARY KEY, c colour) PARTITION BY HASH (k);
              CREATE TABLE all_colours PARTITION OF colours FOR VALUES WITH (MODULUS 1, REMAINDER 0);
              INSERT INTO generated VALUES (1), (2), (3); INSERT INTO taken VALUES (1);
              INSERT INTO colours VALUES (1, 'red'), (2, 'blue')
              """);
      assertClosed("no generated columns here", "generated");
      assertClosed("\"colour\" already exists", "all_colours", "colours WHERE k = 1");
      awaitLogged("closed public.taken");
      assertThat(readerEndpoint.rows("TABLE innocent")).hasSize(1);

      replication
          .source()
          .execute("ALTER TABLE generated ADD extra int", "UPDATE generated SET extra = k");
      assertClosed("no generated columns here", "generated WHERE extra = 1");
      assertThat(replication.run().log())
          .as("no copy is made while the table cannot be created")
          .doesNotContain("resyncing table public.generated");

      readerEndpoint.execute("DROP EVENT TRIGGER forbid_view");
      onCopies(copy -> "DROP EVENT TRIGGER forbid");
      onCopies(copy -> "DROP TYPE IF EXISTS colour");
      awaitViewOf("taken");
      awaitOpen("early", "generated", "taken WHERE k = 1", "colours");
    }

    private void storageThatSomeoneDropped() {
      onCopies(copy -> "DROP TABLE " + currentTable(copy, "innocent"));
      replication.replica().execute("DROP VIEW moods");
      replication
          .source()
          .execute("INSERT INTO innocent VALUES (2); ALTER TABLE moods RENAME m TO n");
      awaitViewOf("moods");
      awaitOpen("innocent", "moods");
    }

    private void onCopies(Function<Database, String> statement) {
      copies.forEach(copy -> copy.execute(statement.apply(copy)));
    }

    /** The consistent LSN has passed the failure, and only these tables refuse. */
    private void assertClosed(String error, String... tables) {
      replication.catchUp();
      for (String table : tables) {
        assertThat(firstRefusal("SELECT FROM " + table)).as(table).isEqualTo("40001");
      }
      assertThat(firstRefusal("TABLE witness")).isEmpty();
      String reason =
          "SELECT reason FROM tidemark.closed_tables WHERE name = 'public.%s'"
              .formatted(tables[0].split(" ", -1)[0]);
      eventually(
          () -> assertThat(replication.replica().rows(reason)).anyMatch(r -> r.contains(error)));
    }

    /** The SQLSTATE of the first try whose session is not ended; empty if the query is answered. */
    private String firstRefusal(String query) {
      AtomicReference<String> state = new AtomicReference<>();
      eventually(
          () -> {
            state.set(refusal(replication.replica(), query));
            assertThat(state.get()).doesNotMatch(ENDED);
          });
      return state.get();
    }

    private void awaitLogged(String... words) {
      eventually(() -> assertThat(replication.run().log()).contains(words));
    }

    private void awaitOpen(String... tables) {
      replication.catchUp();
      for (String table : tables) {
        String count = "SELECT count(*) FROM " + table;
        assertThat(firstAnswer(count)).isEqualTo(replication.source().value(count));
      }
    }

    /** For a view that this test has dropped: until Tidemark has made it again, it is unknown. */
    private void awaitViewOf(String table) {
      eventually(
          () ->
              assertThat(refusal(replication.replica(), "SELECT FROM " + table))
                  .as(replication.cluster()::logTails)
                  .isNotEqualTo("42P01"));
    }

    /**
     * A table can close once more for a resync that was requested before it reopened. Only an error
     * that tells a reader to try again is tried again.
     */
    private String firstAnswer(String query) {
      AtomicReference<String> answer = new AtomicReference<>();
      eventually(
          () -> {
            try (Connection connection = replication.replica().connect();
                Statement statement = connection.createStatement();
                ResultSet row = statement.executeQuery(query)) {
              row.next();
              answer.set(row.getString(1));
            } catch (SQLException e) {
              if (!String.valueOf(e.getSQLState()).matches(RETRYABLE)) {
                throw e;
              }
              throw new AssertionError(query + "\n" + replication.cluster().logTails(), e);
            }
          });
      return answer.get();
    }

    /** Whatever is read of the ledger, through its parent, agrees with the table that goes on. */
    private void audit(AtomicBoolean done) {
      while (!done.get()) {
        try (Connection connection = replication.replica().connect();
            Statement statement = connection.createStatement();
            ResultSet row =
                statement.executeQuery(
                    "SELECT (SELECT sum(v) FROM ledger), (SELECT count(*) FROM witness)")) {
          row.next();
          assertThat(row.getLong(1)).as("the sum of the ledger").isEqualTo(row.getLong(2));
        } catch (SQLException e) {
          assertThat(e.getSQLState()).as("a read failed: %s", e).matches(RETRYABLE);
        }
        Wait.sleep(Duration.ofMillis(50));
      }
    }
  }
}
