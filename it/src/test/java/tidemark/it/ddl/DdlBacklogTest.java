package tidemark.it.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.OpenTransaction.HOLD_PUBLISHING;
import static tidemark.it.fixture.Replication.eventually;

import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.node.base.postgres.Session;
import tidemark.node.command.promote.RewindToLsn;

/** A copy that is behind makes many schema changes in one transaction, and each keeps its LSN. */
class DdlBacklogTest {
  private static final String SCHEMA =
      """
      CREATE TYPE mood AS ENUM ('calm');
      CREATE TABLE early (id int PRIMARY KEY, m mood); INSERT INTO early VALUES (1, 'calm');
      CREATE TABLE t (id int PRIMARY KEY, a text, b varchar(5)); INSERT INTO t VALUES (1, 'a', 'b');
      CREATE TABLE emptied (id int PRIMARY KEY); INSERT INTO emptied VALUES (1);
      CREATE TABLE pair (id int PRIMARY KEY, a text, b text); INSERT INTO pair VALUES (1, 'a', 'b');
      CREATE TABLE blue (id int PRIMARY KEY); INSERT INTO blue VALUES (1);
      CREATE TABLE green (id int PRIMARY KEY); INSERT INTO green VALUES (2);
      CREATE TABLE parent (id int PRIMARY KEY) PARTITION BY LIST (id);
      CREATE TABLE large (id int PRIMARY KEY, v int, pad text);
      INSERT INTO large SELECT i, i, repeat('x', 1000) FROM generate_series(1, 9000) i
      """;

  private static final String SWAP_COLUMNS =
      "ALTER TABLE pair RENAME a TO c; ALTER TABLE pair RENAME b TO a; ALTER TABLE pair RENAME c TO b";

  private static final String SWAP_TABLES =
      "ALTER TABLE blue RENAME TO cyan; ALTER TABLE green RENAME TO blue; ALTER TABLE cyan RENAME TO green";

  private static final List<String> BACKLOG =
      List.of(
          "ALTER TABLE early ADD first int DEFAULT 1",
          "CREATE TABLE fresh (id int NOT NULL, v text)",
          "ALTER TABLE fresh ADD PRIMARY KEY (id)",
          "ALTER TABLE fresh ADD w int",
          "CREATE INDEX ON fresh (w)",
          "ALTER TABLE t ADD c int DEFAULT 7",
          "ALTER TABLE t ALTER c SET DEFAULT 8",
          "ALTER TABLE t RENAME a TO swapping",
          "ALTER TABLE t RENAME b TO a",
          "ALTER TABLE t RENAME swapping TO b",
          "ALTER TABLE t DROP c",
          "ALTER TABLE t ADD c text DEFAULT 'again'",
          SWAP_COLUMNS,
          SWAP_COLUMNS,
          "ALTER TABLE parent ATTACH PARTITION blue FOR VALUES IN (1)",
          "ALTER TABLE parent DETACH PARTITION blue",
          "TRUNCATE emptied",
          SWAP_TABLES,
          SWAP_TABLES,
          "CREATE TABLE brief (id int PRIMARY KEY)",
          "ALTER TABLE brief RENAME TO briefer",
          "DROP TABLE briefer",
          "ALTER TABLE t RENAME TO former",
          "CREATE TABLE t (other date PRIMARY KEY)",
          "UPDATE former SET c = 'written'; INSERT INTO fresh VALUES (1, 'v', 2)",
          "ALTER TABLE fresh DROP v",
          "ALTER TYPE mood ADD VALUE 'new'",
          "ALTER TABLE former ADD m mood DEFAULT 'new'",
          "DROP TABLE emptied");

  @Test
  void aBacklogIsMadeInGroupsAndCanBeTakenBackToAnyOfItsCommits() throws SQLException {
    try (Postgres server = Servers.small(Postgres.Version.V18)) {
      Database source = Servers.newDatabase();
      source.execute(SCHEMA);
      try (Replication replication = Replication.between(source, server.createDatabase("copy"))) {
        replication.assertSame();
        overtakeTheIndexBuilder(replication);
        takeBackToEachCommit(replication);
      }
    }
  }

  /** While it waits in one table's index, the other tables that it was about to look at change. */
  private static void overtakeTheIndexBuilder(Replication replication) throws SQLException {
    Database replica = replication.replica();
    try (OpenTransaction reader =
        OpenTransaction.on(replica, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE early")) {
      replication.assertSameAfter(
          "CREATE INDEX ON large (v); CREATE TABLE later (id int PRIMARY KEY, v int); CREATE INDEX ON later (v)");
      eventually(() -> assertThat(replica.rows("TABLE pg_stat_progress_create_index")).hasSize(1));
      replication.assertSameAfter("ALTER TABLE later RENAME v TO w");
      reader.execute("COMMIT");
    }
    replication.assertSameAfter("DROP TABLE later; DROP INDEX large_v_idx");
    eventually(
        () ->
            assertThat(replica.rows("SELECT FROM pg_class WHERE relname ~ '^index_.*[0-9]$'"))
                .isEmpty());
    assertThat(replication.run().log()).doesNotContain("left out the index");
    replication.assertSameAfter("DROP TABLE large");
  }

  private static void takeBackToEachCommit(Replication replication) throws SQLException {
    Database replica = replication.replica();
    finish(replication.cluster().command("pause"), 0);
    Map<Lsn, Map<String, List<String>>> states = new LinkedHashMap<>();
    try (OpenTransaction source = OpenTransaction.on(replication.source(), "SELECT")) {
      Session session = new Session(source.connection());
      for (String statement : BACKLOG) {
        session.execute(statement);
        states.put(replication.sourceLsn(), contents(session));
      }
    }
    // Nothing is published while this row is locked, so all can still be reverted.
    try (OpenTransaction holder = OpenTransaction.on(replica, HOLD_PUBLISHING)) {
      finish(replication.cluster().command("resume"), 0);
      eventually(
          () ->
              assertThat(replica.rows("SELECT relname FROM tidemark_data.freed_names"))
                  .contains("emptied"));
      replication.run().kill();
      assertThat(replica.rows("SELECT FROM tidemark_data.quarantine")).isEmpty();
      assertThat(
              replica.rows(
                  "SELECT FROM tidemark_data.catalog GROUP BY xmin::text HAVING count(DISTINCT lsn) > 1"))
          .as("transactions that made the changes of several commits")
          .isNotEmpty();

      Session session = new Session(holder.connection());
      session.execute("SET tidemark.own_session = on"); // As in a promotion, whose work this is.
      publishEachCommit(session, states);
      for (Map.Entry<Lsn, Map<String, List<String>>> state : states.entrySet()) {
        session.execute("SAVEPOINT ahead");
        new RewindToLsn(session, state.getKey()).run(false, false, Map.of());
        assertThat(contents(session)).as("at %s", state.getKey()).isEqualTo(state.getValue());
        session.execute("ROLLBACK TO ahead");
      }
      for (Lsn commit : Stream.of(0, 9, 18).map(List.copyOf(states.keySet())::get).toList()) {
        RewindToLsn inSteps = new RewindToLsn(session, commit);
        for (int step = 0; inSteps.takeBackSomeChanges(false, 1); step++) {
          assertThat(step).as("steps to %s", commit).isLessThan(1000);
        }
        inSteps.run(false, false, Map.of());
        assertThat(contents(session)).as("in steps to %s", commit).isEqualTo(states.get(commit));
        session.execute("ROLLBACK TO ahead");
      }
    }
  }

  /**
   * With the schema of the backlog's end, a name gives the table that had it at the published LSN,
   * or is refused. A table is readable from its own last change on, and not only from its group's.
   */
  private static void publishEachCommit(Session session, Map<Lsn, Map<String, List<String>>> states)
      throws SQLException {
    for (Map.Entry<Lsn, Map<String, List<String>>> state : states.entrySet()) {
      for (String name : List.of("early", "t", "pair", "blue", "green", "parent")) {
        session.execute("SAVEPOINT published");
        session.call("UPDATE tidemark.consistent SET lsn = ?", state.getKey().bits());
        try {
          assertThat(session.texts("SELECT to_jsonb(p)::text FROM %s p ORDER BY 1".formatted(name)))
              .as("%s at %s", name, state.getKey())
              .isEqualTo(state.getValue().get(name));
        } catch (SQLException refused) {
          assertThat(refused.getSQLState()).isEqualTo("40001");
          assertThat(name).as("refused at %s", state.getKey()).isNotEqualTo("early");
        }
        session.execute("ROLLBACK TO published");
      }
    }
  }

  /** For each table or view, its rows and the names of its columns. */
  private static Map<String, List<String>> contents(Session session) throws SQLException {
    Map<String, List<String>> contents = new TreeMap<>();
    for (String name :
        session.texts(
            "SELECT relname FROM pg_class WHERE relnamespace = 'public'::regnamespace AND relkind IN ('r', 'p', 'v')")) {
      contents.put(
          name, session.texts("SELECT to_jsonb(r)::text FROM %s r ORDER BY 1".formatted(name)));
      contents.put(
          name + " columns",
          session.texts(
              "SELECT attname FROM pg_attribute WHERE attrelid = ?::regclass AND attnum > 0 AND NOT attisdropped ORDER BY attnum",
              name));
    }
    return contents;
  }
}
