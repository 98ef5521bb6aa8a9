package tidemark.it.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.log.Lsn;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.Database;
import tidemark.node.base.config.Config;
import tidemark.node.base.task.Scope;
import tidemark.node.bootstrap.setup.Setup;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.source.SchemaProbe;
import tidemark.node.io.source.Source;

/** DDL that no trigger reports gives the source's answer or 40001, from its own LSN on. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class UnreportedDdlTest {
  private static final List<String> REFUSED = List.of("40001");

  private Database source;
  private Replication replication;

  @BeforeAll
  void start() {
    source = Servers.newDatabase();
    replication =
        Replication.between(
            source,
            Servers.newDatabase(),
            it -> Replication.logical(it).set("exclude", "[\"outside.*\"]"));
    replication.catchUp();
    source.execute(
        "DO $$ DECLARE t name; BEGIN FOR t IN SELECT evtname FROM pg_event_trigger LOOP"
            + " EXECUTE format('ALTER EVENT TRIGGER %I ENABLE', t); END LOOP; END $$");
    replication.catchUp();
  }

  @AfterAll
  void stop() {
    replication.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          created   | CREATE TABLE day2 PARTITION OF postings FOR VALUES IN (2); INSERT INTO postings VALUES (2, 2)
          attached  | ALTER TABLE postings ATTACH PARTITION spare FOR VALUES IN (3)
          detached  | ALTER TABLE postings DETACH PARTITION day1
          dropped   | DROP TABLE day1
          rewritten | ALTER TABLE postings ALTER amount TYPE int USING amount * 2
          swapped   | ALTER TABLE holds RENAME TO former; CREATE TABLE holds (id int PRIMARY KEY)
          narrowed  | ALTER TABLE postings DROP amount
          """)
  void aTransactionWithoutTriggersIsNeverShownInPart(String schema, String ddl) {
    createLedger(schema);
    source.execute(unreported(schema, ddl + "; INSERT INTO holds VALUES (1)"));
    assertNeverWrong(both(schema));
  }

  /** The comparison of the schemas can read a description just before such a transaction. */
  @Test
  void anOlderDescriptionDoesNotUndoIt() throws SQLException {
    createLedger("undone");
    try (Scope scope = new Scope()) {
      Config config = replication.cluster().config();
      Setup setup = Setup.on(Installation.open(scope, config.replica(), "check")).orElseThrow();
      SchemaProbe probe = Source.of(config).schemaProbe(scope, setup.slot()).orElseThrow();
      int day1 = Integer.parseInt(source.value("SELECT 'undone.day1'::regclass::oid"));
      SchemaChange.Ddl older = probe.describe(List.of(day1), List.of());
      source.execute(unreported("undone", "ALTER TABLE postings DETACH PARTITION day1"));
      assertNeverWrong(both("undone"));

      probe.announce(older);
      assertNeverWrong(both("undone"));
    }
  }

  @Test
  void soIsOneFromBeforeARestart() {
    createLedger("restarted");
    replication.run().kill();
    source.execute(
        unreported("restarted", "ALTER TABLE postings DETACH PARTITION day1"),
        "INSERT INTO restarted.holds VALUES (1); ALTER TABLE restarted.spare ADD note text");
    replication.run().restart();
    assertNeverWrong(both("restarted"));
    assertThat(replication.run().log()).doesNotContain("resyncing table restarted.spare");
  }

  /** The reported change is too far ahead for capture to hold all that comes before it. */
  @Test
  void soIsOneAtTheStartOfALongBacklog() {
    createLedger("behind");
    source.execute("CREATE TABLE behind.filler (id int PRIMARY KEY, body text)");
    replication.catchUp();
    replication.run().kill();
    source.execute(unreported("behind", "DROP TABLE day1; INSERT INTO holds VALUES (1)"));
    Lsn written = replication.sourceLsn();
    source.execute(
        "INSERT INTO behind.filler SELECT i, repeat('x', 50000) FROM generate_series(1, 500) i",
        "ALTER TABLE behind.spare ADD note text");
    replication.run().restart();
    assertNeverWrong(written, both("behind"));
    assertNeverWrong("TABLE behind.spare");
    assertThat(replication.run().log())
        .contains("WAL for reports of DDL")
        .doesNotContain("cannot scan", "resyncing table behind.spare");
  }

  /** The command's first transaction hides the partition, and ends without an event. */
  @Test
  void aPendingDetachIsNotShownAsAttached() throws SQLException {
    createLedger("pending");
    try (OpenTransaction reader = OpenTransaction.on(source, "BEGIN; TABLE pending.postings");
        OpenTransaction owner =
            OpenTransaction.on(
                source, "SET session_replication_role = replica; SET lock_timeout = '100ms'")) {
      assertThatThrownBy(
              () ->
                  owner.execute(
                      "ALTER TABLE pending.postings DETACH PARTITION pending.day1 CONCURRENTLY"))
          .hasMessageContaining("lock timeout");
      reader.execute("COMMIT");
    }
    assertNeverWrong(both("pending"));
  }

  @Test
  void aRenamedLabelIsNotShownUnderItsOldName() {
    source.execute(
        "CREATE TYPE state AS ENUM ('open'); CREATE TABLE cases (id int PRIMARY KEY, s state)",
        "INSERT INTO cases VALUES (1, 'open')");
    assertNeverWrong("TABLE cases");
    source.execute(unreported("public", "ALTER TYPE state RENAME VALUE 'open' TO 'pending'"));
    assertNeverWrong("TABLE cases");
  }

  @Test
  void aTableThatIsMadeUnderExplainExists() {
    source.execute("EXPLAIN ANALYZE CREATE TABLE year_end AS SELECT 1 AS id");
    assertNeverWrong("TABLE year_end");
  }

  @Test
  void aColumnGoesWithATemporaryFunction() throws SQLException {
    source.execute(
        "CREATE DOMAIN fleeting AS int; CREATE TABLE rests (id int PRIMARY KEY, v fleeting)",
        "INSERT INTO rests VALUES (1, 5)");
    try (OpenTransaction owner =
        OpenTransaction.on(
            source,
            "CREATE FUNCTION pg_temp.one() RETURNS int RETURN 1; ALTER DOMAIN fleeting SET DEFAULT pg_temp.one()")) {
      replication.catchUp();
      owner.execute("DISCARD TEMP");
    }
    assertNeverWrong("TABLE rests");
  }

  /** Later minor releases make the rename wait for the creator. */
  @Test
  void aTableThatIsMadeWhileItsSchemaJoinsExists() throws SQLException {
    source.execute("CREATE SCHEMA outside");
    try (OpenTransaction creator =
        OpenTransaction.on(source, "BEGIN; CREATE TABLE outside.t (id int PRIMARY KEY)")) {
      String rename = "ALTER SCHEMA outside RENAME TO joined";
      boolean waits = !Replication.refusal(source, "SET lock_timeout = '1s'; " + rename).isEmpty();
      replication.catchUp();
      creator.execute(waits ? "COMMIT; " + rename : "COMMIT");
    }
    assertNeverWrong("TABLE joined.t");
  }

  @Test
  void aTableJoinsWithItsSchema() {
    source.execute("CREATE SCHEMA outside; CREATE TABLE outside.t (id int PRIMARY KEY)");
    replication.catchUp();
    source.execute(unreported("public", "ALTER SCHEMA outside RENAME TO inside"));
    assertNeverWrong("TABLE inside.t");
  }

  private void createLedger(String schema) {
    source.execute(
        """
        CREATE SCHEMA %1$s; SET LOCAL search_path = %1$s;
        CREATE TABLE postings (id int, day int, amount int, PRIMARY KEY (id, day)) PARTITION BY LIST (day);
        CREATE TABLE day1 PARTITION OF postings FOR VALUES IN (1); CREATE TABLE spare (LIKE postings INCLUDING ALL);
        CREATE TABLE holds (id int PRIMARY KEY); INSERT INTO postings VALUES (1, 1, 5); INSERT INTO spare VALUES (3, 3, 5)"""
            .formatted(schema));
    assertNeverWrong(both(schema));
  }

  /** The triggers are not enabled ALWAYS here. To disable them would close all that has changed. */
  private static String unreported(String schema, String statements) {
    return "BEGIN; SET LOCAL search_path = %s; SET LOCAL session_replication_role = replica; %s; COMMIT"
        .formatted(schema, statements);
  }

  private static String both(String schema) {
    return "SELECT ARRAY(SELECT p::text FROM %1$s.postings p ORDER BY id), (SELECT count(*) FROM %1$s.holds)"
        .formatted(schema);
  }

  private void assertNeverWrong(String query) {
    assertNeverWrong(replication.sourceLsn(), query);
  }

  /** From this LSN on, the replica's first answer other than 40001 is the source's. */
  private void assertNeverWrong(Lsn from, String query) {
    replication.cluster().awaitLsn(from, Replication.TIMEOUT);
    List<String> expected = source.rows(query);
    List<String> first = answer(query);
    if (first.equals(REFUSED)) {
      first =
          await()
              .pollInSameThread()
              .atMost(Replication.TIMEOUT)
              .until(() -> answer(query), answer -> !answer.equals(REFUSED));
    }
    assertThat(first).as(query).isEqualTo(expected);
  }

  private List<String> answer(String query) {
    try {
      return replication.replica().rows(query);
    } catch (RuntimeException e) {
      return List.of(
          String.valueOf(e.getMessage()).replaceFirst("(?s).*SQLSTATE (\\w{5}).*", "$1"));
    }
  }
}
