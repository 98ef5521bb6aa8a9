package tidemark.it.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tidemark.it.fixture.Copies.awaitFollowing;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;
import static tidemark.it.recovery.Rebuilds.lose;

import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Commands;
import tidemark.it.fixture.Copies;
import tidemark.it.fixture.Heads;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;

/** One server that freezes, or is full, at the worst moment does not stop its site. */
class OneMachineTest {
  /** Holds the database's next DDL, and leaves it looking empty. */
  private static final String HOLD_DDL =
      """
      CREATE FUNCTION pg_catalog.hold() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(3600); END';
      CREATE EVENT TRIGGER hold ON ddl_command_start WHEN TAG IN ('CREATE SCHEMA', 'CREATE FOREIGN TABLE')
        EXECUTE FUNCTION pg_catalog.hold()
      """;

  /** A prepared transaction stands for a backend that cancels a statement on a frozen copy. */
  private static final String HOLD_LOCK =
      "BEGIN; LOCK %s IN ACCESS SHARE MODE; PREPARE TRANSACTION 'reader'";

  @SideBySide
  @Test
  void aCopyThatFreezesInItsRebuildIsGivenUp() {
    try (Site site = Site.start(new Site.Layout(1, 2, 1, false), Site::smallServer)) {
      Site.Server frozen = site.copies().get(1);
      frozen.database().execute(HOLD_DDL);
      try (Replication replication = replicate(site, each -> each.set("apply.give-up", "2s"))) {
        replication.assertSame();
        eventually(() -> assertThat(Copies.states(replication.cluster())).contains("building"));
        awaitHeld(frozen);

        frozen.postgres().pause();
        try {
          replication.assertSameAfter("UPDATE items SET v = 1");
          eventually(() -> assertThat(Copies.states(replication.cluster())).contains("given up"));
        } finally {
          frozen.postgres().resume();
        }
      }
    }
  }

  @SideBySide
  @Test
  void aSpareCopyWhoseRebuildHangsDoesNotKeepTheQueuesAtTheirCap() {
    try (Site site = Site.start(new Site.Layout(1, 2, 1, false), Site::smallServer)) {
      Site.Server hung = site.copies().get(1);
      hung.database().execute(HOLD_DDL);
      try (Replication replication =
          replicate(site, each -> each.set("apply.give-up", "2s").set("queue.cap", "1MB"))) {
        replication.assertSameAfter("CREATE TABLE notes (k serial PRIMARY KEY, v text)");
        awaitHeld(hung);

        for (int i = 0; i < 6; i++) {
          replication
              .source()
              .execute(
                  "INSERT INTO notes (v) SELECT repeat('x', 5000) FROM generate_series(1, 100)");
        }

        replication.assertSame();
        assertThat(replication.run().log()).contains("the server has made no progress");
      }
    }
  }

  @SideBySide
  @Test
  void aCopyRemembersItsRebuildUntilTheSiteHasPublishedIt() throws SQLException {
    String rebuiltAt = "SELECT rebuilt_at > 0 FROM tidemark_data.shard";
    try (Site site = Site.start(new Site.Layout(2, 1, 1, false), Site::smallServer);
        Replication replication = replicate(site, each -> each.set("apply.retention", "1s"))) {
      replication.assertSame();
      Database intact = site.copiesOf(0).get(0).database();
      Database rebuilt = site.copiesOf(1).get(0).database();
      String lock = "BEGIN; LOCK %s IN SHARE MODE".formatted(Copies.currentTable(intact, "items"));
      try (OpenTransaction holder = OpenTransaction.on(intact, lock)) {
        replication.source().execute("INSERT INTO items SELECT generate_series(2, 100)");
        int seen = replication.run().log().length();
        lose(site.copiesOf(1));
        eventually(
            () ->
                assertThat(replication.run().log().substring(seen))
                    .contains("copy main/1/0 is built"));

        assertThat(rebuilt.rows(rebuiltAt)).containsExactly("t");
        assertThat(intact.rows(rebuiltAt)).containsExactly("f");
        holder.execute("COMMIT");
      }

      replication.assertSame();
      eventually(() -> assertThat(rebuilt.rows(rebuiltAt)).containsExactly("f"));
    }
  }

  @SideBySide
  @Test
  void aRebuildOfAllShardsThatWasCutShortIsBegunAgainWithAll() throws SQLException {
    try (Site site = Site.start(new Site.Layout(2, 1, 1, false), Site::smallServer);
        Replication replication = replicate(site, each -> each)) {
      replication.assertSame();
      replication.run().kill();
      lose(site.copiesOf(0));
      lose(site.copiesOf(1));
      replication.run().restart();
      replication.assertSame();
      replication.run().kill();
      // As if the gate had died between attaching one copy and the other.
      site.copiesOf(1)
          .get(0)
          .database()
          .execute("UPDATE tidemark_data.setup SET queues = NULL, setup = NULL");
      int seen = replication.run().log().length();

      replication.run().restart();

      replication.assertSame();
      assertThat(replication.run().log().substring(seen))
          .contains("building [main/1/0, main/0/0] from the source")
          .doesNotContain("building [main/1/0] from");
    }
  }

  /** A lock keeps shard 0 from the key update until shard 1 has been rebuilt past it. */
  @SideBySide
  @Test
  void aShardThatLacksAMovedRowIsRebuiltWithTheOtherWhileASpareCopyIsBuilt() throws SQLException {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE docs (k int PRIMARY KEY, n int, v text); ALTER TABLE docs ALTER v SET STORAGE EXTERNAL",
        "INSERT INTO docs SELECT k, 0, repeat('x', 2500) FROM generate_series(1, 50) k");
    try (Site site = Site.start(new Site.Layout(2, 2, 1, false), Site::smallServer)) {
      site.copiesOf(0).get(1).postgres().halt();
      Site.Server spare = site.copiesOf(1).get(1);
      spare.database().execute(HOLD_DDL);
      try (Replication replication = Replication.between(source, site, each -> each)) {
        replication.catchUp();
        awaitHeld(spare);
        site.copiesOf(1).forEach(copy -> copy.postgres().halt());
        Database behind = site.copiesOf(0).get(0).database();
        String lock = "BEGIN; LOCK %s IN SHARE MODE".formatted(Copies.currentTable(behind, "docs"));
        try (OpenTransaction holder = OpenTransaction.on(behind, lock)) {
          source.execute("UPDATE docs SET n = 1", "UPDATE docs SET k = -k");
          int seen = replication.run().log().length();
          lose(site.copiesOf(1).subList(0, 1));
          eventually(
              () ->
                  assertThat(replication.run().log().substring(seen))
                      .contains("copy main/1/0 is built"));
          spare.postgres().restart();
          awaitHeld(spare);
          holder.execute("COMMIT");
        }

        replication.assertSame();
        assertThat(replication.run().log())
            .contains("building [main/0/0, main/1/0] from the source")
            .doesNotContain("missing from its former channel");
      }
    }
  }

  /** A channel leaves such a row to the gate for a minute, and this rebuild takes longer. */
  @SideBySide
  @Test
  void aCopyThatLacksAMovedRowClosesNoTableWhileItsPeerIsRebuilt() throws Exception {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE docs (k int PRIMARY KEY, n int, v text); ALTER TABLE docs ALTER v SET STORAGE EXTERNAL",
        "INSERT INTO docs SELECT k, 0, repeat('x', 2500) FROM generate_series(1, 50) k");
    try (Site site = Site.start(new Site.Layout(2, 2, 1, false), Site::smallServer);
        Replication replication =
            Replication.between(source, site, each -> each.set("apply.give-up", "600s"))) {
      replication.catchUp();
      awaitFollowing(replication.cluster());
      List<Database> behind = site.copiesOf(0).stream().map(Site.Server::database).toList();
      site.copiesOf(1).forEach(copy -> copy.postgres().halt());
      String lock =
          "BEGIN; LOCK %s IN SHARE MODE".formatted(Copies.currentTable(behind.get(0), "docs"));
      try (OpenTransaction one = OpenTransaction.on(behind.get(0), lock);
          OpenTransaction other = OpenTransaction.on(behind.get(1), lock)) {
        source.execute("UPDATE docs SET n = 1", "UPDATE docs SET k = -k");
        int seen = replication.run().log().length();
        lose(site.copiesOf(1));
        eventually(
            () ->
                assertThat(replication.run().log().substring(seen))
                    .contains("copy main/1/0 is built", "copy main/1/1 is built"));
        // The next snapshot waits for this transaction.
        try (OpenTransaction open =
            OpenTransaction.on(source, "BEGIN; SELECT pg_current_xact_id()")) {
          one.execute("COMMIT");
          other.execute("COMMIT");
          String waits = "SELECT FROM tidemark_data.awaited_row";
          eventually(() -> assertThat(behind).anyMatch(copy -> !copy.rows(waits).isEmpty()));
          Thread.sleep(65_000);
          open.execute("COMMIT");
        }
      }

      replication.assertSame();
      assertThat(replication.run().log()).doesNotContain("missing from its former channel");
    }
  }

  @SideBySide
  @Test
  void aHeadThatFreezesInASchemaChangeIsNoticedByItsSilence() {
    try (Site site = Site.start(new Site.Layout(1, 1, 2, false), Site::smallServer);
        Replication replication = replicate(site, Replication::leavingSilentHeads)) {
      replication.catchUp();
      int active = Heads.awaitActive(site);
      Site.Server frozen = site.heads().get(active);
      Database spare = site.heads().get(1 - active).database();
      frozen.database().execute("SET default_transaction_read_only = off", HOLD_DDL);
      replication.source().execute("ALTER TABLE items ADD later int");
      awaitHeld(frozen);

      frozen.postgres().pause();
      try {
        eventually(() -> assertThat(refusal(spare, "SELECT later FROM items")).isEmpty());
        eventually(() -> assertThat(replication.run().log()).contains("has not answered for 3 s"));
      } finally {
        frozen.postgres().resume();
      }
    }
  }

  @SideBySide
  @Test
  void theHeadsReadersLeaveTheWorkersTheirConnections() throws SQLException {
    Map<String, String> settings = Map.of("shared_buffers", "32MB", "max_connections", "50");
    try (Site site = Site.start(new Site.Layout(1, 1, 1, false), () -> Postgres.start(settings));
        Replication replication = replicate(site, each -> each);
        Scope pool = new Scope()) {
      replication.assertSame();
      replication.replica().execute("CREATE ROLE reader LOGIN IN ROLE pg_read_all_data");
      replication.run().kill();
      String url =
          "jdbc:postgresql://127.0.0.1:%d/bank?user=reader"
              .formatted(site.heads().get(0).postgres().port());
      List<Session> readers = new ArrayList<>();
      try {
        while (true) {
          Session reader = new Session(pool.own(DriverManager.getConnection(url)));
          reader.execute("TABLE items");
          readers.add(reader);
        }
      } catch (SQLException full) {
        assertThat(full.getSQLState()).isEqualTo("53300");
      }
      assertThat(readers).hasSizeBetween(10, 23);

      replication.run().restart();

      // The head is full, so only a session from before can read.
      Database source = replication.source();
      source.execute("UPDATE items SET v = 1");
      String rows = "SELECT items::text FROM items ORDER BY 1";
      Commands.finish(replication.cluster().command("wait"), 0);
      assertThat(readers.get(0).texts(rows)).isEqualTo(source.rows(rows));
      awaitFollowing(replication.cluster());
    }
  }

  @SideBySide
  @Test
  void aReaderThatCannotBeTerminatedClosesOnlyTheTablesThatChange() {
    Map<String, String> settings =
        Map.of("shared_buffers", "32MB", "max_prepared_transactions", "1");
    try (Site site = Site.start(new Site.Layout(1, 1, 1, false), () -> Postgres.start(settings));
        Replication replication =
            replicate(site, each -> Replication.continuing(each).set("apply.evict-after", "1s"))) {
      Database head = replication.replica();
      replication.assertSame();
      replication.assertSameAfter("CREATE TABLE others (k int PRIMARY KEY)");
      head.execute(
          "GRANT SELECT ON items TO pg_monitor; CREATE VIEW own AS SELECT k FROM items",
          HOLD_LOCK.formatted("items"));

      replication.source().execute("ALTER TABLE items RENAME v TO w; CREATE TABLE fresh (k int)");
      for (int round = 1; round <= 2; round++) {
        replication.source().execute("INSERT INTO others VALUES (" + round + ")");
        replication.catchUp();
        assertThat(head.rows("TABLE others")).hasSize(round);
        assertThat(List.of("SELECT w FROM items", "TABLE fresh", "TABLE own"))
            .allSatisfy(query -> assertThat(refusal(head, query)).isEqualTo("40001"));
        eventually(
            () ->
                assertThat(replication.cluster().status().toString())
                    .contains("cannot be terminated"));
        if (round == 1) {
          replication.run().kill();
          replication.run().restart();
        }
      }

      head.execute("ROLLBACK PREPARED 'reader'");
      replication.awaitOpen();
      replication.assertSameAfter("UPDATE items SET w = 1");
      assertThat(head.rows("TABLE own")).containsExactly("1");
      assertThat(head.value("SELECT has_table_privilege('pg_monitor', 'items', 'SELECT')"))
          .isEqualTo("t");
    }
  }

  /** The last change gives a table the form that the head still has. */
  @SideBySide
  @Test
  void aHeadThatPassesAReaderDeniesNoNameOrValueAndLosesNoRevoke() {
    try (Site site = siteWithSmallLockTables();
        Replication replication =
            replicate(site, each -> Replication.continuing(each).set("apply.evict-after", "1s"))) {
      Database head = replication.replica();
      replication.assertSameAfter(
          "CREATE TYPE state AS ENUM ('open'); CREATE TABLE holds (k int PRIMARY KEY, s state[]);"
              + " CREATE TABLE base (k int PRIMARY KEY); CREATE TABLE heir () INHERITS (base)");
      head.execute(
          "GRANT SELECT ON items TO pg_monitor; CREATE TABLE fresh AS SELECT 1 AS k",
          "CREATE TABLE _tm_hidden_%s ()".formatted(head.value("SELECT 'items'::regclass::oid")),
          HOLD_LOCK.formatted("items"));

      publish(replication, "ALTER TABLE items RENAME v TO w");
      publish(replication, "ALTER TYPE state ADD VALUE 'paid'; CREATE TABLE fresh (k int)");
      publish(replication, "INSERT INTO holds VALUES (1, '{paid}')");
      assertThat(
              List.of(
                  "TABLE holds",
                  "TABLE fresh",
                  "REVOKE SELECT ON items FROM pg_monitor",
                  "REVOKE SELECT (k) ON items FROM pg_monitor"))
          .map(statement -> refusal(head, statement))
          .containsOnly("40001");
      assertThat(refusal(head, "GRANT SELECT ON heir TO pg_monitor")).isEmpty();
      publish(replication, "ALTER TABLE base ADD later int");
      assertThat(refusal(head, "SELECT later FROM base")).isEqualTo("40001");
      publish(replication, "ALTER TABLE items RENAME w TO v");
      assertThat(refusal(head, "TABLE items")).isIn("", "40001");

      head.execute("ROLLBACK PREPARED 'reader'");
      replication.awaitOpen();
      replication.assertSameAfter("UPDATE items SET v = 1");
      assertThat(refusal(head, "REVOKE SELECT ON items FROM pg_monitor")).isEmpty();
    }
  }

  /** The administrator's session has run a GRANT, and so knows the head's event triggers. */
  @SideBySide
  @Test
  void aRevokeIsNotLostOnAPlaceholderThatIsNewerThanItsSnapshot() throws SQLException {
    try (Site site = siteWithSmallLockTables();
        Replication replication =
            replicate(site, each -> Replication.continuing(each).set("apply.evict-after", "1s"))) {
      Database head = replication.replica();
      replication.assertSameAfter("CREATE TABLE others (k int PRIMARY KEY)");
      head.execute(HOLD_LOCK.formatted("items"));
      try (OpenTransaction admin =
          OpenTransaction.on(head, "GRANT SELECT ON items TO pg_monitor")) {
        admin.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT; SAVEPOINT before");
        publish(replication, "ALTER TABLE items RENAME v TO w");

        for (String privilege : List.of("SELECT", "SELECT (k)")) {
          assertThatThrownBy(
                  () -> admin.execute("REVOKE " + privilege + " ON items FROM pg_monitor"))
              .hasMessageContaining("cannot be changed");
          admin.execute("ROLLBACK TO before");
        }
        admin.execute("GRANT SELECT, SELECT (k) ON others TO pg_monitor; COMMIT");
      }
    }
  }

  /** A head that lags tries for its locks again and again, and holds up nothing meanwhile. */
  @SideBySide
  @Test
  void aLaggingHeadGivesANewReaderTheWholeLimit() {
    try (Site site = siteWithSmallLockTables();
        Replication replication = replicate(site, Replication::continuing)) {
      Database head = replication.replica();
      replication.catchUp();
      head.execute(HOLD_LOCK.formatted("items"));
      publish(replication, "ALTER TABLE items RENAME TO last");

      long began = System.nanoTime();
      assertThat(refusal(head, "BEGIN; LOCK last IN ACCESS SHARE MODE; SELECT pg_sleep(170)"))
          .isEqualTo("57P01");
      assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThan(Duration.ofSeconds(5));
    }
  }

  /** The head changes 21 tables in one step, and keeps the names of 64. */
  @SideBySide
  @Test
  void aHeadPassesAReaderOnlyAsFarAsItCanKeepEveryName() {
    String each =
        "DO $$ BEGIN FOR i IN %s LOOP EXECUTE replace('%s', '#', i::text); END LOOP; END $$";
    try (Site site = siteWithSmallLockTables();
        Replication replication =
            replicate(site, it -> Replication.continuing(it).set("apply.evict-after", "1s"))) {
      Database head = replication.replica();
      replication.assertSameAfter(each.formatted("1..25", "CREATE TABLE t# (k int PRIMARY KEY)"));
      head.execute(HOLD_LOCK.formatted("t25"));
      publish(replication, "ALTER TABLE t25 RENAME TO last");

      publish(replication, each.formatted("1..24", "ALTER TABLE t# ADD later int"));
      eventually(() -> assertThat(refusal(head, "SELECT later FROM t1")).isEmpty());
      assertThat(refusal(head, "TABLE last")).isEqualTo("40001");
      // A step does this if it is made before its LSN is published.
      head.execute(
          "SET default_transaction_isolation = 'read committed'",
          "SELECT FROM tidemark_data.head FOR UPDATE; SELECT tidemark_data.hide_views(ARRAY['\"public\".\"t1\"'])");
      eventually(() -> assertThat(refusal(head, "SELECT later FROM t1")).isEmpty());

      replication.source().execute(each.formatted("26..115", "CREATE TABLE t# (k int)"));
      String passed = "SELECT tidemark.consistent_lsn() >= '%s'".formatted(replication.sourceLsn());
      eventually(
          () ->
              assertThat(
                      head.value(passed).equals("t")
                          || replication.run().log().contains("too many tables have changed"))
                  .isTrue());
      assertThat(head.value(passed + " AND to_regclass('t99') IS NULL")).isEqualTo("f");

      head.execute("ROLLBACK PREPARED 'reader'");
      replication.catchUp();
      eventually(() -> assertThat(refusal(head, "SELECT later FROM t24, last, t99")).isEmpty());
    }
  }

  private static Site siteWithSmallLockTables() {
    Map<String, String> settings =
        Map.of(
            "shared_buffers", "32MB",
            "max_prepared_transactions", "1",
            "max_connections", "60",
            "max_locks_per_transaction", "32");
    return Site.start(new Site.Layout(1, 1, 1, false), () -> Postgres.start(settings));
  }

  private static void publish(Replication replication, String statement) {
    replication.source().execute(statement);
    replication.catchUp();
  }

  private static void awaitHeld(Site.Server server) {
    String held =
        "SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND application_name <> 'tidemark probe'";
    eventually(() -> assertThat(server.database().rows(held)).isNotEmpty());
  }

  private static Replication replicate(Site site, UnaryOperator<LocalCluster.Builder> choices) {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE items (k int PRIMARY KEY, v int); INSERT INTO items VALUES (1, 0)");
    return Replication.between(source, site, choices);
  }
}
