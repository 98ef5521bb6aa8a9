package tidemark.it.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;

/** The replica does not wait for what will never come, or not for hours. */
class EndlessWaitsTest {
  private static final String FORGET_MOVED_ROWS =
      """
      CREATE FUNCTION public.forget() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
      CREATE TRIGGER forget BEFORE INSERT ON tidemark_data.handover FOR EACH ROW EXECUTE FUNCTION public.forget()
      """;

  @SideBySide
  @Test
  void aMovedRowThatIsLostClosesItsTableUntilItIsResynced() {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE docs (id int PRIMARY KEY, body text); ALTER TABLE docs ALTER body SET STORAGE EXTERNAL",
        "INSERT INTO docs SELECT i, repeat('x', 2500) FROM generate_series(1, 20) i");
    try (Site site = Site.start(new Site.Layout(2, 1, 1, false), Site::smallServer);
        Replication replication = Replication.between(source, site, cluster -> cluster)) {
      replication.catchUp();
      site.copies().get(0).database().execute(FORGET_MOVED_ROWS);

      source.execute("UPDATE docs SET id = -id");

      replication.catchUp();
      // A count needs both shards, and only one of them may have closed the table.
      eventually(
          () -> assertThat(refusal(replication.replica(), "SELECT count(*) FROM docs")).isEmpty());
      replication.assertSame();
      assertThat(replication.run().log()).contains("missing from its former channel");
    }
  }

  /** The sender waits at the schema change for the channel that waits for its row. */
  @SideBySide
  @Test
  void soDoesOneThatIsLostBeforeASchemaChangeOfItsTransaction() {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE docs (id int PRIMARY KEY, body text); ALTER TABLE docs ALTER body SET STORAGE EXTERNAL",
        "INSERT INTO docs VALUES (1, repeat('x', 2500))");
    try (Replication replication =
        Replication.between(
            source,
            Servers.newDatabase(),
            cluster -> cluster.channels(2).plan(Map.of("public.docs", "0-1")))) {
      replication.catchUp();
      replication.replica().execute(FORGET_MOVED_ROWS);

      source.execute(
          "UPDATE docs SET id = 3; ALTER TABLE docs ADD note text; INSERT INTO docs SELECT generate_series(11, 30)");

      replication.catchUp();
      replication.awaitOpen();
      replication.assertSame();
      assertThat(replication.run().log()).contains("missing from its former channel");
    }
  }

  @SideBySide
  @Test
  void aSchemaChangeEndsAVacuumThatPreventsWraparound() {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE docs (id int PRIMARY KEY, body text)",
        "INSERT INTO docs SELECT i, repeat('x', 1000) FROM generate_series(1, 20000) i");
    try (Postgres server =
            Postgres.start(Map.of("shared_buffers", "32MB", "autovacuum_naptime", "1"));
        Replication replication =
            Replication.between(
                source,
                server.createDatabase("replica"),
                cluster -> cluster.set("apply.evict-after", "\"1s\""))) {
      replication.catchUp();
      Database replica = replication.replica();
      // These settings stand for a large table, on a server that has used 200 million ids.
      replica.execute(
          """
          ALTER TABLE %1$s SET (autovacuum_enabled = off, autovacuum_freeze_max_age = 100000,
            autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1);
          UPDATE %1$s SET body = body
          """
              .formatted(storage(replica, "current")),
          "SET synchronous_commit = off",
          "DO $$ BEGIN FOR i IN 1..110000 LOOP PERFORM pg_current_xact_id(); COMMIT; END LOOP; END $$");
      eventually(
          () ->
              assertThat(
                      replica.rows(
                          "SELECT FROM pg_stat_activity WHERE query ~ '^autovacuum.*current_docs.*wraparound'"))
                  .isNotEmpty());

      replication.assertSameAfter("ALTER TABLE docs ADD note text");
    }
  }

  @SideBySide
  @Test
  void aReaderThatMayNotBeEndedClosesOnlyWhatItHasLocked() throws SQLException {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE docs (id int PRIMARY KEY, v int) PARTITION BY LIST (id)",
        "CREATE TABLE one PARTITION OF docs FOR VALUES IN (1); CREATE TABLE rest PARTITION OF docs DEFAULT",
        "CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO docs VALUES (1, 1), (2, 2)");
    try (Postgres server = Servers.small(Postgres.Version.DEFAULT)) {
      Database replica = server.createDatabase("replica");
      replica.execute(
          "CREATE ROLE plain LOGIN IN ROLE pg_signal_backend; ALTER DATABASE replica OWNER TO plain");
      try (Replication replication =
          Replication.between(
              source,
              replica,
              cluster ->
                  Replication.continuing(
                      cluster
                          .set("replica", replica.uri().replace("postgres@", "plain@"))
                          .accept("plain-role")
                          .set("apply.evict-after", "\"300ms\"")))) {
        replication.catchUp();
        try (OpenTransaction reader = OpenTransaction.on(replica, "BEGIN; TABLE one")) {
          source.execute("ALTER TABLE docs RENAME v TO w; UPDATE docs SET w = 5");
          replication.catchUp();
          assertThat(refusal(replica, "TABLE one")).isEqualTo("40001");
          assertThat(refusal(replica, "TABLE docs")).isEqualTo("40001");
          assertThat(replica.rows("SELECT w FROM rest")).containsExactly("5");
          reader.execute("COMMIT");
        }
        replication.awaitOpen();
        replication.assertSame();

        try (OpenTransaction reader = OpenTransaction.on(replica, "BEGIN; TABLE docs")) {
          source.execute(
              "ALTER TABLE docs ADD x int DEFAULT 3",
              "TRUNCATE docs; INSERT INTO docs VALUES (7, 7); INSERT INTO notes VALUES (1)");
          replication.catchUp();
          assertThat(refusal(replica, "TABLE docs")).isEqualTo("40001");
          assertThat(replica.rows("TABLE notes")).containsExactly("1");
          reader.execute("COMMIT");
        }
        replication.awaitOpen();
        replication.assertSame();
      }
    }
  }

  @SideBySide
  @Test
  void oldVersionsAreRemovedThoughTheServerStopsCountingRows() {
    Database source = Servers.newDatabase();
    source.execute("CREATE TABLE docs (id int PRIMARY KEY, v int); INSERT INTO docs VALUES (1, 0)");
    try (Postgres server = Servers.small(Postgres.Version.DEFAULT);
        Replication replication = Replication.between(source, server.createDatabase("replica"))) {
      replication.catchUp();
      Database replica = replication.replica();
      replica.execute("ALTER SYSTEM SET track_counts = off", "SELECT pg_reload_conf()");
      String undo = "TABLE " + storage(replica, "undo");

      for (int i = 0; i < 3; i++) {
        replication.assertSameAfter("UPDATE docs SET v = v + 1");
        eventually(() -> assertThat(replica.rows(undo)).isEmpty());
      }
      assertThat(finish(replication.cluster().command("check"), 2)).contains("track_counts");
    }
  }

  private static String storage(Database replica, String kind) {
    return replica.value(
        "SELECT oid::regclass FROM pg_class WHERE relname ~ '^%s_docs_\\d+$'".formatted(kind));
  }
}
