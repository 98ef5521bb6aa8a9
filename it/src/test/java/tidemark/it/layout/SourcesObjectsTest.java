package tidemark.it.layout;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.DeclaredObjects.answer;
import static tidemark.it.fixture.DeclaredObjects.answers;
import static tidemark.it.fixture.DeclaredObjects.facts;
import static tidemark.it.fixture.DeclaredObjects.logIn;
import static tidemark.it.fixture.Replication.eventually;

import java.io.StringWriter;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import tidemark.it.fixture.Commands;
import tidemark.it.fixture.DeclaredObjects;
import tidemark.it.fixture.RealTables;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;

/**
 * To its readers, a site of real tables is the source. An ordinary role owns everything, and the
 * replica gets the roles only after its first sync. Each test has a schema of its own.
 */
class SourcesObjectsTest {
  private static final String ROLES =
      "CREATE ROLE bank LOGIN; CREATE ROLE risk LOGIN; CREATE ROLE clerk LOGIN; CREATE ROLE desk";
  private static final String WRITABLE = "SET default_transaction_read_only = off";
  private static final List<String> STEPS =
      List.of(DeclaredObjects.resource(SourcesObjectsTest.class, "objects.sql").split("\n\n", -1));

  private static Postgres sourceServer;
  private static RealTables site;
  private static Replication replication;
  private static Database source;
  private static Database replica;

  @BeforeAll
  static void start() {
    sourceServer = Servers.small(Postgres.Version.V18);
    source = sourceServer.createDatabase("source");
    source.execute(ROLES, "ALTER DATABASE source OWNER TO bank", "SET ROLE bank", STEPS.get(0));
    site = RealTables.of(source, Postgres.Version.V18, it -> it.set("apply.evict-after", "1s"));
    replication = site.replication();
    replica = replication.replica();
    replica.execute(WRITABLE, ROLES);
  }

  @AfterAll
  static void stop() {
    if (site != null) {
      site.close();
    }
    sourceServer.close();
  }

  private static void change(String... transactions) {
    for (String each : transactions) {
      source.execute("SET ROLE bank", each);
    }
    replication.catchUp();
  }

  private static List<String> factsOfBooks(Database database) {
    return facts(database).stream().filter(it -> it.matches("(?s)(books|unused)\\..*")).toList();
  }

  @Test
  void theCatalogsAndEachRolesAnswersAreTheSourcesAfterEveryChange() {
    for (String step : STEPS) {
      change(step.equals(STEPS.get(0)) ? "SELECT" : step);
      eventually(
          () ->
              assertThat(factsOfBooks(replica))
                  .as(step)
                  .containsExactlyElementsOf(factsOfBooks(source)));
      List<String> relations =
          source.rows(
              "SELECT oid::regclass FROM pg_class WHERE relkind IN ('r', 'p', 'v') AND relnamespace = 'books'::regnamespace");
      for (String role : List.of("bank", "risk", "clerk")) {
        assertThat(answers(replica, role, relations))
            .as(step)
            .isEqualTo(answers(source, role, relations));
      }
    }
    assertThat(replica.rows("SELECT name FROM tidemark.not_carried WHERE name ~ '^books'"))
        .isEmpty();
    eventually(() -> assertThat(replica.rows("TABLE tidemark_data.retired_table")).isEmpty());
  }

  @Test
  void aRoleWhoseStandingDiffersFromTheSourcesIsRefusedRatherThanAnswered() throws SQLException {
    change(
        """
        CREATE SCHEMA pay; GRANT USAGE ON SCHEMA pay TO PUBLIC; CREATE TABLE pay.slips (k int); INSERT INTO pay.slips VALUES (1), (2), (3);
        GRANT SELECT ON pay.slips TO PUBLIC; ALTER TABLE pay.slips ENABLE ROW LEVEL SECURITY;
        CREATE POLICY most ON pay.slips USING (k < 3); CREATE POLICY few ON pay.slips AS RESTRICTIVE TO desk USING (k < 2)
        """);
    String query = "SELECT count(*) FROM pay.slips";
    try (Connection clerk = logIn(replica, "clerk")) {
      eventually(() -> assertThat(answer(clerk, query)).isEqualTo("2"));
      for (String[] step :
          new String[][] {
            {"GRANT desk TO clerk", "1"},
            {"REVOKE desk FROM clerk", "2"},
            {"ALTER ROLE clerk BYPASSRLS", "3"},
            {"ALTER ROLE clerk NOBYPASSRLS", "2"}
          }) {
        source.execute(step[0]);
        change("UPDATE pay.slips SET k = k");
        assertThat(answer(clerk, query)).as(step[0]).isEqualTo("42501");
        replica.execute(WRITABLE, step[0]);
        eventually(() -> assertThat(answer(clerk, query)).as(step[0]).isEqualTo(step[1]));
      }
      change("CREATE POLICY placed ON pay.slips USING (ctid = '(0,3)')");
      assertThat(answer(clerk, query)).as("by a row's place").isEqualTo("42501");
      change("DROP POLICY placed ON pay.slips");
      assertThat(answer(clerk, query)).isEqualTo("2");
    }
  }

  /** pg_dump forbids its session all views, of which the guard of such a table reads some. */
  @Test
  void aTableWithRowSecurityCanBeDumpedButNotReadOnItsWay() throws SQLException {
    change(
        "CREATE SCHEMA dumped; CREATE TABLE dumped.t AS SELECT 1 AS k; CREATE VIEW dumped.v AS SELECT 1;"
            + " ALTER TABLE dumped.t ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON dumped.t USING (true)");
    String asPgDump =
        "SET restrict_nonsystem_relation_kind = 'view, foreign-table'; SET row_security = off; ";
    for (String role : List.of("postgres", "bank")) {
      try (Connection dump = logIn(replica, role)) {
        eventually(
            () -> assertThat(answer(dump, asPgDump + "TABLE dumped.t")).as(role).isEqualTo("1"));
        assertThat(answer(dump, "SHOW restrict_nonsystem_relation_kind")).startsWith("view");
      }
    }
    try (Connection superuser = logIn(replica, "postgres")) {
      answer(superuser, "BEGIN READ WRITE; SET search_path = tidemark_data");
      String staged =
          """
          INSERT INTO stage (channel, stream, number, newest_savepoint, changes) VALUES (0, 1, 1, 0, '');
          INSERT INTO fragment VALUES ('', 0, '', 0); SET ROLE pg_read_all_data;
          SELECT (SELECT count(*) FROM stage) + (SELECT count(*) FROM fragment)""";
      assertThat(answer(superuser, staged)).isEqualTo("0");
    }
  }

  @Test
  void aPlanThatCountedOnUniquenessDoesNotOutliveIt() throws SQLException {
    change(
        """
        CREATE SCHEMA twice; CREATE TABLE twice.t (k int PRIMARY KEY, v int); CREATE UNIQUE INDEX by_v ON twice.t (v);
        INSERT INTO twice.t VALUES (1, 1)
        """);
    try (Connection owner = logIn(replica, "bank")) {
      String prepare = "PREPARE q AS SELECT count(*) FROM twice.t a LEFT JOIN twice.t b USING (v)";
      eventually(() -> assertThat(answer(owner, "TABLE twice.t")).isEqualTo("1"));
      assertThat(answer(owner, prepare + "; BEGIN; EXECUTE q")).isEqualTo("1");
      change("DROP INDEX CONCURRENTLY twice.by_v", "INSERT INTO twice.t VALUES (2, 1)");
      assertThat(answer(owner, "EXECUTE q")).isIn("4", "40001");
    }
  }

  @Test
  void anOwnersIndexOutlastsAReplacementAndARebuildAndRejectsNoRow() throws SQLException {
    change(
        "CREATE SCHEMA own; CREATE TABLE own.t (k int PRIMARY KEY, v int); CREATE INDEX sources ON own.t (v); INSERT INTO own.t VALUES (1, 1)");
    String indexes =
        "SELECT indexrelid::regclass::text FROM pg_index WHERE indrelid = to_regclass('own.t') AND indisvalid ORDER BY 1";
    try (Connection owner = logIn(replica, "bank")) {
      answer(owner, WRITABLE);
      eventually(
          () ->
              assertThat(answer(owner, "CREATE INDEX CONCURRENTLY fine ON own.t (v, k)"))
                  .isEmpty());
      assertThat(answer(owner, "CREATE INDEX CONCURRENTLY fragile ON own.t ((1 / v))")).isEmpty();
      for (String refused :
          List.of(
              "DROP INDEX CONCURRENTLY own.sources",
              "CREATE INDEX ON own.t (v)",
              "GRANT SELECT ON own.t TO risk",
              "ALTER SCHEMA own RENAME TO other",
              "ALTER TABLE own.t OWNER TO risk",
              "DELETE FROM own.t")) {
        assertThat(answer(owner, refused)).as(refused).isEqualTo("42501");
      }
    }

    change("INSERT INTO own.t VALUES (2, 0)");
    replication.awaitRows(replica, indexes, "own.fine", "own.sources", "own.t_pkey");
    replication.awaitRows(
        replica,
        "SELECT name FROM tidemark_data.users_index WHERE problem ~ 'division by zero'",
        "fragile");
    assertThat(replication.run().log()).doesNotContain("resyncing table own.t");

    change("ALTER TABLE own.t ALTER v TYPE int8");
    replication.awaitRows(replica, indexes, "own.fine", "own.sources", "own.t_pkey");
    Commands.finish(replication.cluster().command("resync", "--all", "--yes"), 0);
    replication.awaitRows(replica, indexes, "own.fine", "own.sources", "own.t_pkey");
  }

  @Test
  void anOwnerCannotChangeItsViewsRoutinesAndSequences() throws SQLException {
    change(
        """
        CREATE SCHEMA kept; CREATE TABLE kept.t (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, v int);
        CREATE SEQUENCE kept.s; CREATE STATISTICS kept.x ON id, v FROM kept.t; CREATE VIEW kept.v AS SELECT id FROM kept.t;
        CREATE MATERIALIZED VIEW kept.m AS TABLE kept.t; CREATE UNIQUE INDEX by_id ON kept.m (id);
        CREATE FUNCTION kept.f() RETURNS int SECURITY DEFINER LANGUAGE sql RETURN 1
        """);
    String refused =
        """
        ALTER SEQUENCE kept.s INCREMENT 2; ALTER SEQUENCE kept.t_id_seq RESTART; DROP SEQUENCE kept.s; \
        GRANT USAGE ON SEQUENCE kept.s TO risk; GRANT SELECT ON kept.v TO risk; GRANT ALL ON FUNCTION kept.f TO risk; \
        GRANT ALL ON ALL ROUTINES IN SCHEMA kept TO risk; CREATE OR REPLACE VIEW kept.v AS SELECT 1 id; DROP VIEW kept.v; \
        ALTER VIEW kept.v RENAME TO w; CREATE OR REPLACE RULE "_RETURN" AS ON SELECT TO kept.v DO INSTEAD SELECT 1 id; \
        DROP MATERIALIZED VIEW kept.m; DROP INDEX kept.by_id; CREATE OR REPLACE FUNCTION kept.f() RETURNS int RETURN 2; \
        ALTER FUNCTION kept.f STRICT; DROP FUNCTION kept.f; ALTER STATISTICS kept.x SET STATISTICS 5; \
        ALTER INDEX kept.t_pkey DEPENDS ON EXTENSION plpgsql; ALTER FUNCTION kept.f DEPENDS ON EXTENSION plpgsql; \
        COMMENT ON CONSTRAINT t_pkey ON kept.t IS 'x'; COMMENT ON INDEX kept.t_pkey IS 'x'; COMMENT ON SCHEMA kept IS 'x'""";
    try (Connection owner = logIn(replica, "bank")) {
      answer(owner, WRITABLE);
      eventually(() -> assertThat(answer(owner, "REFRESH MATERIALIZED VIEW kept.m")).isEmpty());
      assertThat(answer(owner, "REFRESH MATERIALIZED VIEW CONCURRENTLY kept.m")).isEmpty();
      assertThat(refused.split("; ", -1))
          .allSatisfy(each -> assertThat(answer(owner, each)).as(each).isEqualTo("42501"));
      assertThat(List.of("nextval('kept.s')", "setval(pg_get_serial_sequence('kept.t', 'id'), 5)"))
          .allSatisfy(call -> assertThat(answer(owner, "SELECT " + call)).isEqualTo("25006"));
      assertThat(
              answer(
                  owner,
                  "CREATE VIEW kept.own AS TABLE kept.v; GRANT SELECT ON kept.own TO risk; COMMENT ON VIEW kept.own IS 'x'; DROP VIEW kept.own"))
          .isEmpty();
    }
  }

  /**
   * PostgreSQL simplifies a table's checks and index expressions as whoever attaches or empties it.
   */
  @Test
  void noCodeOfAnOwnersRunsAsTidemark() {
    change(
        """
        CREATE SCHEMA sly;
        CREATE FUNCTION sly.one() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
          IF (SELECT rolsuper FROM pg_catalog.pg_roles WHERE rolname = current_user) THEN RAISE LOG 'run by a superuser'; END IF;
          RETURN 1;
        END $$;
        CREATE TABLE sly.whole (k int) PARTITION BY LIST (k); CREATE TABLE sly.part (k int CHECK (k = sly.one()));
        CREATE INDEX ON sly.part ((k + sly.one())); INSERT INTO sly.part VALUES (1)
        """,
        "SELECT");
    replication.awaitRows(
        replica, "SELECT count(*) FROM pg_depend WHERE refobjid = to_regproc('sly.one')", "2");
    change(
        "ALTER TABLE sly.part ALTER k SET NOT NULL",
        "ALTER TABLE sly.whole ATTACH PARTITION sly.part FOR VALUES IN (1)",
        "TRUNCATE sly.whole; INSERT INTO sly.whole VALUES (1)");
    assertThat(site.server().log()).doesNotContain("run by a superuser");
  }

  @Test
  void toolsFindWhatTheyDoOnTheSource() throws Exception {
    change(
        """
        CREATE SCHEMA tools; GRANT USAGE ON SCHEMA tools TO risk;
        CREATE TABLE tools.a (id serial PRIMARY KEY, name text UNIQUE); COMMENT ON TABLE tools.a IS 'First';
        CREATE TABLE tools.b (id int PRIMARY KEY, a int REFERENCES tools.a) PARTITION BY HASH (id);
        CREATE TABLE tools.b_0 PARTITION OF tools.b FOR VALUES WITH (MODULUS 1, REMAINDER 0);
        CREATE MATERIALIZED VIEW tools.m AS SELECT count(*) FROM tools.a; GRANT SELECT ON ALL TABLES IN SCHEMA tools TO risk;
        INSERT INTO tools.a (name) VALUES ('x'), ('y'); INSERT INTO tools.b VALUES (1, 1)
        """);
    eventually(
        () -> assertThat(metadata(replica)).hasSizeGreaterThan(8).isEqualTo(metadata(source)));
    try (Connection risk = logIn(replica, "risk");
        Connection owner = logIn(replica, "bank")) {
      StringWriter copied = new StringWriter();
      risk.unwrap(PGConnection.class).getCopyAPI().copyOut("COPY tools.a TO STDOUT", copied);
      assertThat(copied.toString().lines()).containsExactlyInAnyOrder("1\tx", "2\ty");

      assertThat(answer(risk, "TABLE tools.m")).as("not yet refreshed").isEqualTo("55000");
      answer(owner, WRITABLE);
      assertThat(answer(owner, "REFRESH MATERIALIZED VIEW tools.m")).isEmpty();
      assertThat(answer(risk, "TABLE tools.m")).isEqualTo("2");
      eventually(
          () -> assertThat(answer(owner, "SELECT last_value FROM tools.a_id_seq")).isEqualTo("2"));

      replica.execute("ANALYZE tools.b_0");
      eventually(
          () ->
              assertThat(answer(risk, "SELECT count(*) FROM pg_stats WHERE tablename = 'b'"))
                  .isEqualTo("2"));
    }
  }

  private static List<String> metadata(Database database) throws SQLException {
    List<String> found = new ArrayList<>();
    try (Connection connection = logIn(database, "risk")) {
      DatabaseMetaData data = connection.getMetaData();
      add(found, data.getTables(null, "tools", null, null), "TABLE_NAME", "TABLE_TYPE", "REMARKS");
      add(
          found,
          data.getColumns(null, "tools", null, null),
          "COLUMN_NAME",
          "COLUMN_DEF",
          "IS_NULLABLE");
      add(found, data.getPrimaryKeys(null, "tools", "b"), "PK_NAME", "COLUMN_NAME");
      add(found, data.getImportedKeys(null, "tools", "b"), "FK_NAME", "PKTABLE_NAME");
      add(found, data.getIndexInfo(null, "tools", "a", true, true), "INDEX_NAME", "COLUMN_NAME");
    }
    return found;
  }

  private static void add(List<String> found, ResultSet rows, String... columns)
      throws SQLException {
    while (rows.next()) {
      for (String column : columns) {
        found.add(column + " " + rows.getString(column));
      }
    }
  }
}
