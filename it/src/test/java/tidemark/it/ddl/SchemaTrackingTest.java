package tidemark.it.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.TableAccess;

/**
 * DDL that hides what it does, or overlaps with other DDL, never gives a wrong answer (rule 12).
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SchemaTrackingTest {
  private static final String OLD_SNAPSHOT = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1";

  private Postgres server;
  private Database source;
  private Replication replication;

  @BeforeAll
  void start() {
    server = Servers.small(Postgres.Version.OLDEST);
    source = server.createDatabase("source");
    replication =
        Replication.between(
            source,
            Servers.newDatabase(),
            cluster ->
                Replication.continuing(cluster)
                    .accept(
                        "type:xml", "type:regclass", "type:public.relation", "type:public.target"));
    replication.catchUp();
  }

  @AfterAll
  void stop() {
    replication.close();
    server.close();
  }

  @Test
  void aNewPartitionIsReadableAtOnceBesideOpenTransactionsThatCreateTables() throws SQLException {
    source.execute(
        "CREATE TABLE postings (id int, day int, PRIMARY KEY (id, day)) PARTITION BY RANGE (day)",
        "CREATE TABLE rest PARTITION OF postings DEFAULT; CREATE TABLE holds (id int PRIMARY KEY)");
    try (OpenTransaction job = OpenTransaction.on(source, "BEGIN; CREATE TABLE report (x int)")) {
      source.execute(
          "SET lock_timeout = '1s'; CREATE TABLE postings_2 PARTITION OF postings FOR VALUES FROM (2) TO (3)",
          "CREATE TABLE postings_3 (LIKE postings INCLUDING ALL); ALTER TABLE postings ATTACH PARTITION postings_3 FOR VALUES FROM (3) TO (4)",
          "INSERT INTO postings VALUES (1, 2), (2, 3); INSERT INTO holds VALUES (1), (2)");
      assertFollowed("SELECT (SELECT count(*) FROM postings), (SELECT count(*) FROM holds)");
      job.execute("INSERT INTO report VALUES (1); COMMIT");
    }
    assertFollowed("TABLE report");
    assertThat(copiesOf("postings_2") + copiesOf("postings_3") + copiesOf("report")).isZero();
  }

  /** In the decoded WAL, a message ties with the row after it, and savepoints are merged by LSN. */
  @Test
  void aRowDoesNotOvertakeTheMessageOfAnEarlierSavepoint() {
    source.execute(
        "BEGIN; SAVEPOINT s; CREATE TABLE tied (k int); RELEASE s; SAVEPOINT s; INSERT INTO tied VALUES (1), (2); RELEASE s;"
            + " SAVEPOINT s; ALTER TABLE tied ADD v int; RELEASE s; SAVEPOINT s; INSERT INTO tied VALUES (3, 3); COMMIT");
    assertFollowed("TABLE tied ORDER BY k");
    assertThat(copiesOf("tied")).isZero();
  }

  @Test
  void grandchildrenComeAndGoWithTheirParent() {
    source.execute(
        "CREATE TABLE ledger (id int PRIMARY KEY); CREATE TABLE y2026 (id int PRIMARY KEY)",
        "CREATE TABLE january (PRIMARY KEY (id)) INHERITS (y2026); INSERT INTO january VALUES (2)");
    for (String verb : List.of("INHERIT", "NO INHERIT")) {
      source.execute("ALTER TABLE y2026 " + verb + " ledger");
      assertFollowed("TABLE ledger");
    }
  }

  @Test
  void aRewriteIsNoticedWhateverDdlRunsInsideIt() {
    source.execute(
        "CREATE TABLE money (id int PRIMARY KEY, balance int); INSERT INTO money VALUES (1, 5)",
        """
        CREATE FUNCTION cents(x int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
          CREATE TEMP TABLE IF NOT EXISTS rates (r int);
          CREATE TABLE scratch (k int); CREATE INDEX by_k ON scratch (k); DROP INDEX by_k; DROP TABLE scratch;
          RETURN x * 100;
        END $$""");
    for (String type : List.of("int", "bigint")) {
      source.execute(
          "ALTER TABLE money ALTER balance TYPE %s USING cents(balance)".formatted(type));
      assertNeverWrong("TABLE money");
    }
  }

  @Test
  void aChangeOfTypeWithoutARewriteCanRespellTheValues() {
    source.execute(
        "CREATE TABLE docs (id int PRIMARY KEY, d xml, o oid)",
        "INSERT INTO docs VALUES (1, '<?xml version=\"1.0\"?><a/>', 'pg_class'::regclass)",
        "ALTER TABLE docs ALTER d TYPE text, ALTER o TYPE regclass");
    assertNeverWrong("TABLE docs");
  }

  @Test
  void aCommentThatLooksLikeACommandLosesNoRow() {
    source.execute(
        "CREATE TABLE noted (id int PRIMARY KEY); INSERT INTO noted VALUES (1); CREATE TABLE log (id serial PRIMARY KEY)",
        "CREATE FUNCTION logged() RETURNS int LANGUAGE sql AS 'INSERT INTO public.log DEFAULT VALUES RETURNING id'",
        "ALTER TABLE noted ADD c int DEFAULT logged() /* some day: alter table log set unlogged */");
    assertFollowed("TABLE log");
    source.execute(
        "ALTER TABLE noted ADD d int DEFAULT logged() + length('alter table log set unlogged')");
    assertNeverWrong("TABLE log");
  }

  @Test
  void anOldSnapshotNeedNotKnowWhatOthersDidMeanwhile() throws SQLException {
    source.execute(
        "CREATE TABLE root (k int) PARTITION BY LIST (k); CREATE TABLE middle (k int) PARTITION BY LIST (k)",
        "CREATE TABLE shaped (id int PRIMARY KEY); INSERT INTO shaped VALUES (1)");
    try (OpenTransaction old = OpenTransaction.on(source, OLD_SNAPSHOT)) {
      source.execute(
          "ALTER TABLE root ATTACH PARTITION middle FOR VALUES IN (1, 2); CREATE SCHEMA later",
          "CREATE TYPE state AS ENUM ('open'); CREATE TABLE states (id int PRIMARY KEY, s state); INSERT INTO states VALUES (1, 'open')",
          "ALTER TABLE shaped ADD a int DEFAULT 1",
          "CREATE UNLOGGED TABLE lasting (k int)",
          "CREATE TABLE unseen (k int PRIMARY KEY); INSERT INTO unseen VALUES (1)");
      old.execute(
          "CREATE TABLE later.leaf PARTITION OF middle FOR VALUES IN (2); ALTER TYPE state RENAME VALUE 'open' TO 'closed';"
              + " ALTER TABLE shaped ADD b int DEFAULT 2; ALTER TABLE shaped RENAME TO reshaped;"
              + " ALTER TABLE lasting SET LOGGED; ALTER TABLE unseen DROP CONSTRAINT unseen_pkey; COMMIT");
    }
    source.execute(
        "INSERT INTO root VALUES (2); UPDATE unseen SET k = 2; INSERT INTO lasting VALUES (1)");
    assertNeverWrong("TABLE root");
    assertNeverWrong("TABLE states");
    assertNeverWrong("SELECT id FROM reshaped");
    assertNeverWrong("TABLE reshaped");
    assertNeverWrong("TABLE unseen");
    assertNeverWrong("SELECT count(*), json_agg(l) FROM lasting l");
  }

  @Test
  void aRenamedSchemaTakesItsTypesFromOtherSchemasTablesToo() {
    source.execute(
        "CREATE SCHEMA core; CREATE TYPE core.currency AS ENUM ('EUR')",
        "CREATE TABLE core.a (id int PRIMARY KEY, c core.currency); CREATE TABLE prices (id int PRIMARY KEY, c core.currency)",
        "ALTER SCHEMA core RENAME TO banking; INSERT INTO prices VALUES (1, 'EUR')");
    assertNeverWrong("TABLE prices");
  }

  @Test
  void anotherEventTriggerMayRunDdlAndWriteToTheAlteredTable() {
    source.execute(
        "CREATE TABLE ddl_log (id serial PRIMARY KEY, tag text); CREATE TABLE numbered (id int PRIMARY KEY); INSERT INTO numbered VALUES (1)",
        """
        CREATE FUNCTION audit() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
          CREATE TABLE IF NOT EXISTS ddl_log (tag text); INSERT INTO ddl_log (tag) VALUES (tg_tag);
        END $$""",
        "CREATE EVENT TRIGGER audit ON ddl_command_end WHEN TAG IN ('ALTER TABLE') EXECUTE FUNCTION audit()",
        "ALTER TABLE numbered ADD number bigserial",
        "ALTER TABLE ddl_log ADD who text",
        "DROP EVENT TRIGGER audit");
    assertNeverWrong("TABLE numbered");
    assertNeverWrong("TABLE ddl_log ORDER BY id");
  }

  @Test
  void tablesWithoutColumnsAreFollowed() {
    source.execute(
        "CREATE TABLE p ()", "CREATE TABLE c () INHERITS (p)", "INSERT INTO c DEFAULT VALUES");
    assertFollowed("SELECT count(*) FROM p");
    source.execute("ALTER TABLE p ADD i int", "INSERT INTO c VALUES (1)");
    assertFollowed("TABLE p ORDER BY i");
  }

  @Test
  void aTableThatIsCreatedUnfitIsClosedAndNotMissing() {
    source.execute("CREATE TABLE unfit (k int, _tm_from int); INSERT INTO unfit VALUES (1, 2)");
    replication.catchUp();
    assertThat(refusal(replication.replica(), "SELECT k FROM unfit")).isEqualTo("40001");
    source.execute("ALTER TABLE unfit RENAME _tm_from TO since");
    assertNeverWrong("TABLE unfit");
  }

  @Test
  void aGeneratedColumnThatItsParentCanAssignIsNeverComputedWrongly() {
    source.execute(
        "CREATE TABLE plain (k int, g int); CREATE TABLE heir (k int PRIMARY KEY, g int GENERATED ALWAYS AS (k) STORED)");
    // Releases after 15 refuse this.
    if (refusal(source, "ALTER TABLE heir INHERIT plain").isEmpty()) {
      source.execute("INSERT INTO heir VALUES (1); UPDATE plain SET g = 7");
      replication.catchUp();
      assertThat(refusal(replication.replica(), "TABLE heir")).isEqualTo("40001");
      source.execute("ALTER TABLE heir NO INHERIT plain; UPDATE heir SET k = k");
    }
    assertNeverWrong("TABLE heir");
  }

  @Test
  void aStoredValueThatDiffersFromItsExpressionClosesItsTable() {
    source.execute(
        "CREATE TABLE thirds (k int PRIMARY KEY, g numeric(8, 1) GENERATED ALWAYS AS (k / 3.0) STORED); INSERT INTO thirds VALUES (1)");
    assertFollowed("TABLE thirds");

    source.execute("ALTER TABLE thirds ALTER g TYPE numeric(8, 3)");
    if (!hasGeneratedValuesInWal()) {
      assertClosedBecause("thirds", "gives another value than is stored");
      assertClosedBecause("thirds", "UPDATE t SET a = a");
      source.execute("UPDATE thirds SET k = k");
    }
    assertNeverWrong("TABLE thirds");
  }

  @Test
  void aUsersFunctionInAGeneratedColumnClosesItsTableUnlessTheWalHasTheValues() {
    Map<String, String> bodies =
        Map.of(
            "joined", "sql AS $$ SELECT array_to_string($2, '; ') $$",
            "atomic", "sql BEGIN ATOMIC SELECT k + 1; END",
            "zoned", "sql RETURN to_timestamp(k)",
            "drawn", "plpgsql AS 'BEGIN RETURN random(); END'",
            "counted", "sql AS 'SELECT relname FROM pg_class LIMIT 1'");
    bodies.forEach(this::createTableThatCalls);
    for (String table : bodies.keySet()) {
      if (!hasGeneratedValuesInWal()) {
        assertClosedBecause(table, "which is not proven");
        source.execute("ALTER TABLE " + table + " ALTER g DROP EXPRESSION");
      }
      assertNeverWrong("SELECT g FROM " + table);
    }
    source.execute("DROP TABLE " + String.join(", ", bodies.keySet()));
  }

  /** A sync computes the column on the source, before any replica has checked its function. */
  @Test
  void aSyncDoesNotRunAGeneratedColumnsFunctionWithTidemarksRights() throws SQLException {
    source.execute(
        "CREATE ROLE author; CREATE FUNCTION hers(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1'",
        "ALTER FUNCTION hers OWNER TO author");
    try (Connection connection = source.connect()) {
      Session session = new Session(connection);
      session.execute(
          "BEGIN; CREATE TABLE ours (k int PRIMARY KEY, g int GENERATED ALWAYS AS (hers(k)) STORED)");
      assertThat(TableAccess.of(session, "ours").trusted()).isEqualTo(hasGeneratedValuesInWal());
    }
  }

  private void createTableThatCalls(String table, String body) {
    String function =
        "CREATE FUNCTION %s_of(k int, tags text[]) RETURNS text IMMUTABLE LANGUAGE %s"
            .formatted(table, body);
    replication.replica().execute(function);
    source.execute(
        function,
        "CREATE TABLE %1$s (k int PRIMARY KEY, tags text[], g text GENERATED ALWAYS AS (%1$s_of(k, tags)) STORED); INSERT INTO %1$s VALUES (1, '{a,b}')"
            .formatted(table));
  }

  private boolean hasGeneratedValuesInWal() {
    return Integer.parseInt(source.value("SHOW server_version_num")) >= 180000;
  }

  @Test
  void anInitialSyncClosesOnlyTheTableWithSuchAValue() {
    Database old = Servers.newDatabase(Postgres.Version.V15);
    old.execute(
        "CREATE TABLE thirds (k int PRIMARY KEY, g numeric(8, 1) GENERATED ALWAYS AS (k / 3.0) STORED); INSERT INTO thirds VALUES (1)",
        "ALTER TABLE thirds ALTER g TYPE numeric(8, 3); CREATE TABLE witness AS SELECT 1");
    try (Replication first = Replication.between(old, Servers.newDatabase())) {
      first.catchUp();
      assertThat(first.replica().rows("TABLE witness")).hasSize(1);
      assertThat(refusal(first.replica(), "TABLE thirds")).isEqualTo("40001");
      old.execute("UPDATE thirds SET k = k");
      first.awaitOpen();
      first.assertSame();
    }
  }

  @Test
  void aNameInAValueFollowsItsObject() {
    source.execute(
        "CREATE TABLE north (k int); CREATE TABLE south (k int); CREATE SCHEMA west; CREATE VIEW west.seen AS SELECT",
        "CREATE DOMAIN relation AS regclass; CREATE TYPE job AS (targets relation[])",
        "CREATE TABLE settings (t regclass PRIMARY KEY, v int); INSERT INTO settings VALUES ('north', 1), ('south', 2)",
        "CREATE TABLE jobs (j job); INSERT INTO jobs VALUES (ROW('{west.seen}'))");
    String settings = "SELECT replace(t::text, 'public.', ''), v FROM settings ORDER BY v";
    source.execute(
        "CREATE TABLE east (k serial); ALTER TABLE north ADD v serial, ADD PRIMARY KEY (k); CREATE INDEX ON south (k)",
        "CREATE TEMP TABLE scrap (k int); DROP TABLE scrap; CREATE FUNCTION idle() RETURNS int RETURN 1; DROP FUNCTION idle");
    assertFollowed(settings);
    assertThat(copiesOf("settings") + copiesOf("jobs")).isZero();

    source.execute(
        "ALTER TABLE north RENAME TO up; ALTER TABLE south RENAME TO north; ALTER TABLE up RENAME TO south",
        "UPDATE settings SET v = 3 WHERE v = 1");
    assertNeverWrong(settings);
    for (String ddl :
        List.of(
            "ALTER VIEW west.seen RENAME TO shown",
            "ALTER SCHEMA west RENAME TO far",
            "DROP VIEW far.shown")) {
      source.execute(ddl);
      assertNeverWrong("TABLE jobs");
    }

    // The index gets another OID, of which no event trigger is told.
    source.execute("INSERT INTO jobs VALUES (ROW('{north_pkey}')); DROP TABLE east");
    assertNeverWrong("SELECT count(*) FROM jobs");
    source.execute("REINDEX INDEX CONCURRENTLY north_pkey");
    String sorted = "SELECT j::text COLLATE \"C\" FROM jobs ORDER BY 1";
    eventually(() -> assertThat(answer(sorted)).isEqualTo(source.rows(sorted)));
    source.execute("DROP TABLE settings, jobs");
  }

  /** No event trigger fires for a role. */
  @Test
  void aColumnThatNamesARoleIsUnsupported() {
    source.execute(
        "CREATE ROLE ann; CREATE TABLE owners (r regrole); INSERT INTO owners VALUES ('ann')",
        "CREATE TYPE rights AS (a aclitem[]); CREATE TABLE granted (r rights[]); CREATE TABLE spaces (n pg_namespace)",
        "CREATE TYPE note AS (t text); CREATE TABLE notes (n note); ALTER TYPE note ADD ATTRIBUTE r regrole",
        "CREATE TABLE listed AS SELECT table_name FROM information_schema.tables",
        "ALTER ROLE ann RENAME TO bea");
    for (String table : List.of("owners", "granted", "spaces", "notes")) {
      assertClosedBecause(table, "can name a role");
    }
    assertNeverWrong("SELECT count(*) FROM listed");
    source.execute("ALTER TABLE owners ALTER r TYPE text");
    assertNeverWrong("TABLE owners");
    source.execute("DROP TABLE owners, granted, spaces, notes, listed");
  }

  /** A session drops its temporary tables without an event trigger. */
  @Test
  void aValueThatNamesATemporaryTableClosesItsTableUntilThatIsGone() throws SQLException {
    source.execute(
        "CREATE TYPE target AS (t regclass); CREATE TABLE audit (k int PRIMARY KEY, t regclass)",
        "CREATE TABLE audits (k int PRIMARY KEY, t target[])");
    List<String> tables = List.of("audit", "audits");
    tables.forEach(table -> assertNeverWrong("TABLE " + table));
    try (Connection connection = source.connect()) {
      new Session(connection)
          .execute(
              "CREATE TEMP TABLE staging (); INSERT INTO audit VALUES (1, 'staging'); INSERT INTO audits VALUES (1, '{(staging)}')");
      replication.catchUp();
      for (String table : tables) {
        assertThat(answer("TABLE " + table)).containsExactly("40001");
        assertClosedBecause(table, "See the values of t");
      }
    }
    tables.forEach(table -> assertNeverWrong("TABLE " + table));
    source.execute("DROP TABLE audit, audits");
  }

  @Test
  void anAttributeThatIsDroppedAndAddedByOneCommandLosesItsValues() {
    source.execute(
        "CREATE TYPE pair AS (a int, b int); CREATE TABLE pairs (k int PRIMARY KEY, p pair); INSERT INTO pairs VALUES (1, '(1,2)')",
        "ALTER TYPE pair DROP ATTRIBUTE b, ADD ATTRIBUTE b int");
    assertNeverWrong("TABLE pairs");
  }

  /** The source's index is not rebuilt, so its rows can become equal, or impossible to compare. */
  @Test
  void aKeyOfACompositeTypeIsNotReliedOn() {
    source.execute(
        "CREATE TYPE code AS (a int, b int); CREATE DOMAIN codes AS code[]",
        "CREATE TABLE coded (k code PRIMARY KEY, v int); INSERT INTO coded VALUES ('(1,1)', 1), ('(1,2)', 2), ('(1,3)', 3)",
        "CREATE TABLE nested (k int PRIMARY KEY, v int); INSERT INTO nested VALUES (1, 1), (2, 2), (3, 3)",
        "ALTER TABLE nested ALTER k TYPE codes USING ARRAY[ROW(1, k)::code]");
    for (String change : List.of("DROP ATTRIBUTE b", "ADD ATTRIBUTE j json")) {
      source.execute("ALTER TYPE code " + change);
      for (String table : List.of("coded", "nested")) {
        assertNeverWrong("TABLE " + table + " ORDER BY v");
        source.execute("DELETE FROM %1$s WHERE v = (SELECT min(v) FROM %1$s)".formatted(table));
        assertNeverWrong("TABLE " + table + " ORDER BY v");
      }
    }
  }

  @Test
  void aKeyThatTellsApartWhatItsColumnDoesNotIsNotReliedOn() {
    source.execute(
        "CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false)",
        "CREATE EXTENSION IF NOT EXISTS citext",
        "CREATE TABLE collated (name text COLLATE caseless NOT NULL, v int)",
        "CREATE UNIQUE INDEX collated_key ON collated (name COLLATE \"C\")",
        "CREATE TABLE classed (name citext NOT NULL, v int)",
        "CREATE UNIQUE INDEX classed_key ON classed (name text_pattern_ops)",
        "CREATE TABLE alike (name citext NOT NULL, code text NOT NULL)",
        "CREATE UNIQUE INDEX alike_key ON alike (name citext_pattern_ops, code COLLATE \"C\" text_pattern_ops)",
        "ALTER TABLE alike REPLICA IDENTITY USING INDEX alike_key");
    for (String table : List.of("collated", "classed")) {
      source.execute(
          "ALTER TABLE %1$s REPLICA IDENTITY USING INDEX %1$s_key".formatted(table),
          "INSERT INTO %s VALUES ('a', 1), ('A', 2), ('b', 3), ('B', 4)".formatted(table),
          "UPDATE %s SET v = 5 WHERE v = 2".formatted(table),
          "DELETE FROM %s WHERE v = 3".formatted(table));
      assertNeverWrong("TABLE " + table + " ORDER BY v");
    }
    assertThat(source.value("SELECT relreplident FROM pg_class WHERE relname = 'alike'"))
        .isEqualTo("i");
  }

  @Test
  void theComparisonFindsWhatNoTriggerReported() {
    String triggers =
        "DO $$ DECLARE t name; BEGIN FOR t IN SELECT evtname FROM pg_event_trigger LOOP EXECUTE format('ALTER EVENT TRIGGER %%I %s', t); END LOOP; END $$";
    source.execute(
        "CREATE TYPE tone AS ENUM ('a'); CREATE TABLE hidden (id int PRIMARY KEY, v int); CREATE TABLE toned (t tone)",
        "CREATE TABLE packed (id int PRIMARY KEY); CREATE TABLE doomed (id int PRIMARY KEY)",
        "INSERT INTO hidden VALUES (1, 1); INSERT INTO toned VALUES ('a'); INSERT INTO packed VALUES (1)",
        "ALTER TABLE packed ADD filled int DEFAULT 7",
        "VACUUM FULL packed",
        "EXPLAIN ANALYZE CREATE TABLE year_end AS SELECT 1 AS id",
        "UPDATE year_end SET id = 2");
    // What changes between the last look and the disabling cannot be told from what follows it.
    replication.catchUp();
    source.execute(
        triggers.formatted("DISABLE"),
        "ALTER TABLE hidden ALTER v TYPE int USING v * 2; ALTER TYPE tone RENAME VALUE 'a' TO 'b'; DROP TABLE doomed");
    try {
      eventually(
          () ->
              assertThat(replication.cluster().status().path("warnings").toString())
                  .contains("trigger is disabled"));
    } finally {
      source.execute(triggers.formatted("ENABLE ALWAYS"));
    }
    for (String query : List.of("TABLE year_end", "TABLE hidden", "TABLE toned", "TABLE packed")) {
      eventually(() -> assertThat(answer(query)).isEqualTo(source.rows(query)));
    }
    eventually(() -> assertThat(refusal(replication.replica(), "TABLE doomed")).isEqualTo("42P01"));
    assertThat(copiesOf("packed")).as("VACUUM FULL changes no value").isZero();
  }

  @Test
  void aTableTakenOutOfThePublicationIsResynced() {
    source.execute(
        "CREATE TABLE strayed (id int PRIMARY KEY)",
        """
        DO $$ BEGIN EXECUTE (SELECT format('ALTER PUBLICATION %I DROP TABLE strayed', pubname)
                             FROM pg_publication_tables WHERE tablename = 'strayed'); END $$;
        INSERT INTO strayed VALUES (1)""");
    assertNeverWrong("TABLE strayed");
  }

  /** The replica answers as the source does as soon as it has caught up. */
  private void assertFollowed(String query) {
    replication.catchUp();
    assertThat(answer(query)).as(query).isEqualTo(source.rows(query));
  }

  /** Once caught up, the replica's first answer other than 40001 is the source's. */
  private void assertNeverWrong(String query) {
    replication.catchUp();
    List<List<String>> answers = new ArrayList<>();
    eventually(
        () -> {
          answers.add(0, answer(query));
          assertThat(answers.get(0))
              .as(replication.cluster()::logTails)
              .isNotIn(List.of("40001"), List.of("57P01")); // A replaced type ends the sessions.
        });
    assertThat(answers.get(0)).as(query).isEqualTo(source.rows(query));
  }

  private void assertClosedBecause(String table, String reason) {
    replication.catchUp();
    assertThat(answer("TABLE " + table)).containsExactly("40001");
    eventually(
        () ->
            assertThat(replication.replica().rows("TABLE tidemark.closed_tables"))
                .anyMatch(row -> row.contains(table) && row.contains(reason)));
  }

  /** The replica's rows, or the SQLSTATE of its refusal. */
  private List<String> answer(String query) {
    try {
      return replication.replica().rows(query);
    } catch (RuntimeException e) {
      return List.of(
          String.valueOf(e.getMessage()).replaceFirst("(?s).*SQLSTATE (\\w{5}).*", "$1"));
    }
  }

  private long copiesOf(String table) {
    return replication
        .run()
        .log()
        .lines()
        .filter(line -> line.contains("resyncing table public." + table + ","))
        .count();
  }
}
