package tidemark.it.reading;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;

/** On a single server a column keeps its name until its drop or rename is published. */
class FreedColumnsTest {
  private static final String NOTES =
      """
      CREATE TYPE mood AS ENUM ('up');
      CREATE TABLE notes (id int PRIMARY KEY, mood mood, note text, size int);
      CREATE TABLE memos (id int PRIMARY KEY, memo text);
      CREATE TABLE parts (id int, gone int) PARTITION BY LIST (id); CREATE TABLE part PARTITION OF parts DEFAULT;
      INSERT INTO notes VALUES (1, 'up', 'a', 2)
      """;

  /** Nothing is published while this row is locked. */
  private static final String HOLD = "BEGIN; SELECT FROM tidemark.consistent FOR UPDATE";

  private static final String RETRY = "40001";

  @SideBySide
  @Test
  void throughSeveralChangesAndPastAReadersLock() throws SQLException {
    try (Replication replication = Replication.of(NOTES)) {
      Database replica = replication.replica();
      replication.catchUp();
      replica.execute(
          "GRANT SELECT ON notes TO pg_checkpoint; CREATE VIEW mine AS SELECT id FROM notes");
      OpenTransaction reader;
      try (OpenTransaction holder = OpenTransaction.on(replica, HOLD)) {
        change(replication, "ALTER TABLE notes DROP note; ALTER TABLE parts DROP gone");
        change(replication, "ALTER TABLE notes RENAME size TO length");
        change(replication, "ALTER TABLE memos DROP memo");
        change(replication, "DROP TABLE memos");
        for (String query :
            List.of(
                "SELECT note, size + 1, length FROM notes WHERE mood > 'up'::mood",
                "SELECT gone FROM parts",
                "SELECT memo FROM memos",
                "TABLE mine",
                "SET ROLE pg_checkpoint; TABLE notes")) {
          assertThat(refusal(replica, query)).as(query).isEqualTo(RETRY);
        }
        reader = OpenTransaction.on(replica, "BEGIN; LOCK notes IN ACCESS SHARE MODE");
        holder.connection().createStatement().execute("ROLLBACK");
      }
      try (reader) {
        replication.catchUp();
        assertThat(replica.rows("SELECT to_json(notes) FROM notes"))
            .containsExactly("{\"id\":1,\"mood\":\"up\",\"length\":2}");
      }
      assertThat(refusal(replica, "SELECT note FROM notes")).isEqualTo("42703");
      assertThat(refusal(replica, "TABLE memos")).isEqualTo("42P01");
      assertThat(refusal(replica, "SELECT NULL::notes[] FROM mine, parts")).isEmpty();
      assertThat(refusal(replica, "SET ROLE pg_checkpoint; TABLE notes")).isEmpty();
      assertThat(refusal(replica, "SET ROLE pg_monitor; TABLE notes")).isEqualTo("42501");

      replication.assertSameAfter("INSERT INTO notes VALUES (2)");
      assertThat(replica.rows("SELECT viewname FROM pg_views WHERE schemaname = 'public'"))
          .containsExactlyInAnyOrder("notes", "parts", "part", "mine");
    }
  }

  @SideBySide
  @Test
  void nothingIsMadeOnAPlaceholder() throws SQLException {
    try (Replication replication = Replication.of(NOTES)) {
      Database replica = replication.replica();
      replication.catchUp();
      try (OpenTransaction holder = OpenTransaction.on(replica, HOLD);
          OpenTransaction old =
              OpenTransaction.on(replica, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT")) {
        change(replication, "ALTER TABLE notes DROP note; ALTER TABLE memos RENAME TO letters");
        for (String table : List.of("notes", "memos")) {
          for (String command :
              List.of(
                  "CREATE VIEW mine AS TABLE %s",
                  "CREATE MATERIALIZED VIEW mine AS TABLE %s WITH NO DATA",
                  "CREATE FUNCTION mine() RETURNS int8 RETURN (SELECT count(*) FROM %s)",
                  "CREATE FUNCTION mine(%s[]) RETURNS int RETURN 1",
                  "CREATE TABLE mine (LIKE %s)",
                  "CREATE TABLE mine (whole %s)",
                  "REVOKE SELECT ON %s FROM pg_checkpoint")) {
            assertThat(refusal(replica, command.formatted(table))).as(command).isEqualTo(RETRY);
          }
        }
        assertThat(
                Sharded.refusalWithin(
                    old.connection().createStatement(), "CREATE VIEW mine AS TABLE notes"))
            .isEqualTo(RETRY);
        assertThat(refusal(replica, "CREATE VIEW others AS SELECT FROM letters, parts")).isEmpty();
        holder.connection().createStatement().execute("ROLLBACK");
      }
      replication.catchUp();
      assertThat(refusal(replica, "CREATE VIEW mine AS TABLE notes; TABLE mine")).isEmpty();
    }
  }

  /** Returns once the replica has made the views of this transaction. */
  private static void change(Replication replication, String ddl) {
    String marker = "after_" + Integer.toHexString(ddl.hashCode());
    replication.source().execute(ddl + "; CREATE SCHEMA %1$s; CREATE TABLE %1$s.t ()".formatted(marker));
    eventually(
        () -> assertThat(refusal(replication.replica(), "TABLE " + marker + ".t")).isEqualTo(RETRY));
  }
}
