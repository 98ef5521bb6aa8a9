package tidemark.it.source;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.refusal;

import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.WatchedSource;
import tidemark.lab.rig.Postgres;

/** Tidemark undoes only a replica identity that is surely its own, and takes no lock for less. */
class UsersIdentityTest {
  private static Postgres server;

  @BeforeAll
  static void start() {
    server = Servers.small(Postgres.Version.DEFAULT);
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  /** This is the order of {@code pg_restore}. */
  @Test
  void aPrimaryKeyDoesNotUndoTheUsersFull() throws SQLException {
    try (WatchedSource source = WatchedSource.on(server)) {
      source.execute(
          "CREATE TABLE a (id int NOT NULL); CREATE TABLE b (id int NOT NULL)",
          "ALTER TABLE b ADD v int; ALTER TABLE ONLY a REPLICA IDENTITY FULL",
          "ALTER TABLE a ADD PRIMARY KEY (id); ALTER TABLE b ADD PRIMARY KEY (id)");
      assertThat(source.identity("a")).isEqualTo("f");
      assertThat(source.identity("b")).isEqualTo("d");

      source.execute(
          "CREATE TABLE c (id int NOT NULL)",
          "CREATE FUNCTION f() RETURNS void LANGUAGE sql AS 'ALTER TABLE c REPLICA /* all */ IDENTITY FULL'",
          "SELECT f()",
          "ALTER TABLE c ADD PRIMARY KEY (id)");
      assertThat(source.identity("c")).isEqualTo("f");
    }
  }

  @Test
  void destroyLeavesTheIdentityThatTheUserChoseLast() throws SQLException {
    try (WatchedSource source = WatchedSource.on(server)) {
      source.execute(
          "CREATE TABLE a (id int NOT NULL); CREATE UNIQUE INDEX k ON a (id); CREATE TABLE b (id int)",
          "ALTER TABLE a REPLICA IDENTITY USING INDEX k",
          "ALTER TABLE b REPLICA IDENTITY NOTHING");
      source.remove();
      assertThat(source.identity("a")).isEqualTo("i");
      assertThat(source.identity("b")).isEqualTo("n");
    }
  }

  @Test
  void ddlInAnOldSnapshotDoesNotTakeTheUsersFullForTidemarks() throws SQLException {
    try (WatchedSource source =
        WatchedSource.on(
            server,
            "CREATE TABLE a (id int PRIMARY KEY, v int); ALTER TABLE a REPLICA IDENTITY FULL")) {
      source.execute(
          "BEGIN ISOLATION LEVEL SERIALIZABLE; CREATE INDEX ON a (v); COMMIT",
          "BEGIN ISOLATION LEVEL SERIALIZABLE; ALTER TABLE a ALTER v SET DEFAULT 1; COMMIT");
      source.prepare("a", false);
      assertThat(source.identity("a")).isEqualTo("f");
    }
  }

  @Test
  void lightDdlInAnOldSnapshotLocksOutNoWriter() throws SQLException {
    try (WatchedSource source =
            WatchedSource.on(
                server,
                "CREATE TABLE a (n int); ALTER TABLE a ADD CONSTRAINT positive CHECK (n > 0) NOT VALID");
        OpenTransaction migration =
            OpenTransaction.on(
                source.database(),
                "BEGIN ISOLATION LEVEL REPEATABLE READ; ALTER TABLE a VALIDATE CONSTRAINT positive")) {
      assertThat(refusal(source.database(), "BEGIN; LOCK a IN ROW EXCLUSIVE MODE NOWAIT"))
          .isEmpty();
    }
  }
}
