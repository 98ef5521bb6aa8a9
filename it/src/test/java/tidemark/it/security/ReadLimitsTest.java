package tidemark.it.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.onceOpen;
import static tidemark.it.fixture.Replication.refusal;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;

/**
 * A table with row security or grants on columns goes by the source's grants alone, whatever the
 * replica has granted. Predefined roles stand for users', since every server has them.
 */
class ReadLimitsTest {
  private static final String CLERK = "pg_checkpoint";
  private static final String OWNER = "pg_signal_backend";
  private static final String DENIED = "42501";

  private static final String BANK =
      """
      CREATE TABLE rates (id int PRIMARY KEY); CREATE TABLE later (id int PRIMARY KEY, pin text);
      CREATE TABLE staff (id int PRIMARY KEY, pin text);
      GRANT SELECT (id) ON staff TO pg_checkpoint; GRANT SELECT ON staff TO pg_signal_backend;
      CREATE TABLE loans (id int PRIMARY KEY) PARTITION BY RANGE (id);
      CREATE TABLE loans_1 PARTITION OF loans FOR VALUES FROM (0) TO (10);
      ALTER TABLE loans OWNER TO pg_signal_backend, ENABLE ROW LEVEL SECURITY;
      CREATE POLICY own ON loans USING (id = 1);
      CREATE TABLE notes (id int); CREATE TABLE secret_notes () INHERITS (notes);
      CREATE TABLE open_notes () INHERITS (notes); ALTER TABLE secret_notes ENABLE ROW LEVEL SECURITY;
      INSERT INTO rates VALUES (1); INSERT INTO later VALUES (1, 'x'); INSERT INTO staff VALUES (1, 'x');
      INSERT INTO loans VALUES (1), (2); INSERT INTO secret_notes VALUES (1)
      """;

  private static final String RECIPE =
      """
      CREATE VIEW report AS SELECT count(*) FROM loans;
      GRANT SELECT ON ALL TABLES IN SCHEMA public TO pg_checkpoint, pg_signal_backend;
      ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT SELECT ON TABLES TO pg_checkpoint
      """;

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "NEW_TO_OLD_SHARDS"})
  void fromTheFirstSyncUntilAfterAPromotion(Pairing pairing) throws SQLException {
    Database source = Servers.newDatabase(pairing.from);
    source.execute(BANK);
    try (Pairing.Running running = pairing.start(source)) {
      Replication replication = running.replication();
      Database replica = replication.replica();
      replication.catchUp();
      replica.execute(RECIPE);

      deniesEveryWayToTheRows(replica);
      assertThat(finish(replication.cluster().command("check"), 0))
          .contains("row security or grants on columns", "public.loans, public.secret_notes");
      hidesWhatIsStaged(running.copies().get(0));
      deniesFromTheCommitThatLimits(replication);
      replication.source().execute("ALTER TABLE rates ENABLE ROW LEVEL SECURITY");
      replication.catchUp();
      readingAllData(running, "loans|secret_notes|rates", DENIED);
      replication.source().execute("ALTER TABLE rates DISABLE ROW LEVEL SECURITY");
      replication.catchUp();
      readingAllData(running, "open_notes|rates", "");

      replication.awaitOpen();
      finish(replication.cluster().command("promote", "--yes"), 0);
      Database promoted = running.copies().get(0);
      assertThat(as(CLERK, promoted, "SELECT pin FROM staff")).isEqualTo(DENIED);
      assertThat(as(CLERK, promoted, "SELECT id FROM staff")).isEmpty();
      if (running.site().isEmpty()) {
        assertThat(as(CLERK, promoted, "TABLE loans_1")).isEqualTo(DENIED);
        assertThat(as(CLERK, promoted, "TABLE notes")).isEqualTo(DENIED);
        assertThat(as(CLERK, promoted, "TABLE rates")).isEmpty();
        assertThat(promoted.rows("SELECT polname FROM pg_policy")).containsExactly("own");
        assertThat(promoted.rows("SELECT relname FROM pg_class WHERE relrowsecurity"))
            .containsExactlyInAnyOrder("loans", "secret_notes");
      }
    }
  }

  private static void deniesEveryWayToTheRows(Database replica) throws SQLException {
    for (String query :
        List.of(
            "TABLE loans",
            "TABLE loans_1",
            "TABLE notes",
            "TABLE secret_notes",
            "TABLE report",
            "SELECT id FROM staff WHERE pin = 'x'",
            "SELECT pin FROM staff WHERE false",
            "EXPLAIN TABLE staff",
            "SELECT staff FROM staff",
            "SELECT max(pin) FROM staff",
            "SELECT pin FROM rates LEFT JOIN staff USING (id)",
            "SELECT * FROM tidemark.fan_out('loans', 'SELECT id FROM shard') AS (id int)")) {
      assertThat(as(CLERK, replica, query)).as(query).isEqualTo(DENIED);
    }
    for (String portion :
        replica.rows(
            "SELECT oid::regclass FROM pg_class WHERE relnamespace = to_regnamespace('tidemark_portions') AND relname ~ 'staff|loans'")) {
      assertThat(as(CLERK, replica, "TABLE " + portion)).as(portion).isEqualTo(DENIED);
    }
    try (Connection connection = replica.connect();
        Statement statement = connection.createStatement()) {
      statement.execute("PREPARE kept AS TABLE loans; EXECUTE kept; SET ROLE " + CLERK);
      assertThatThrownBy(() -> statement.execute("EXECUTE kept"))
          .hasMessageContaining("only the source's grants count");
    }
    assertThat(as(CLERK, replica, "SELECT FROM rates, later, open_notes")).isEmpty();
    assertThat(as(OWNER, replica, "SELECT FROM loans, loans_1, staff, report")).isEmpty();
  }

  private static void hidesWhatIsStaged(Database copy) throws SQLException {
    try (Connection connection = copy.connect();
        Statement statement = connection.createStatement()) {
      statement.execute(
          """
          BEGIN; SET search_path = tidemark_data;
          INSERT INTO stage (channel, stream, number, newest_savepoint, changes) VALUES (0, 1, 1, 0, '');
          INSERT INTO fragment VALUES ('', 0, '', 0); INSERT INTO handover VALUES (0, 0, '{}');
          INSERT INTO inserted VALUES (0, ''); INSERT INTO former_row VALUES ('', ''); SET ROLE pg_read_all_data
          """);
      for (String table : List.of("stage", "fragment", "handover", "inserted", "former_row")) {
        assertThat(statement.executeQuery("TABLE " + table).next()).as(table).isFalse();
      }
    }
  }

  /** That role needs no grant to read the storage of these tables, or their views on a shard. */
  private static void readingAllData(Pairing.Running running, String tables, String outcome) {
    for (Database copy : running.copies()) {
      List<String> relations =
          copy.rows(
              """
              SELECT oid::regclass FROM pg_class
              WHERE relnamespace = 'tidemark_data'::regnamespace AND relkind IN ('r', 'v')
                AND concat(relname, pg_get_viewdef(oid)) ~ '(versions|current|undo)_(%s)_'
              """
                  .formatted(tables));
      assertThat(relations).isNotEmpty();
      for (String relation : relations) {
        String state = as("pg_read_all_data", copy, "SELECT count(*) FROM " + relation);
        if (copy.rows("SELECT 1 FROM " + relation).isEmpty()) {
          assertThat(state).as(relation).isIn(outcome, "");
        } else {
          assertThat(state).as(relation).isEqualTo(outcome);
        }
      }
    }
  }

  private static void deniesFromTheCommitThatLimits(Replication replication) {
    Database replica = replication.replica();
    limit(replication, "GRANT SELECT (id) ON later TO pg_checkpoint", CLERK, "later");
    limit(replication, "REVOKE SELECT ON staff FROM pg_signal_backend", OWNER, "staff");
    limit(replication, "ALTER TABLE loans FORCE ROW LEVEL SECURITY", OWNER, "loans_1");
    limit(
        replication,
        "CREATE TABLE loans_2 PARTITION OF loans FOR VALUES FROM (10) TO (20)",
        CLERK,
        "loans_2");

    replication.source().execute("REVOKE SELECT (id) ON later FROM pg_checkpoint");
    eventually(() -> assertThat(as(CLERK, replica, "TABLE later")).isEmpty());
  }

  /** No comparison of the catalogs is waited for. One that overlaps may make the view again. */
  private static void limit(Replication replication, String ddl, String role, String table) {
    replication.source().execute(ddl);
    replication.catchUp();
    assertThat(onceOpen(() -> as(role, replication.replica(), "TABLE " + table)))
        .as(ddl)
        .isEqualTo(DENIED);
  }

  private static String as(String role, Database database, String query) {
    return refusal(database, "SET ROLE " + role + "; " + query);
  }
}
