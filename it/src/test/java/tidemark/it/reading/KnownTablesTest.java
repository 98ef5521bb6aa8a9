package tidemark.it.reading;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.OpenTransaction.HOLD_PUBLISHING;
import static tidemark.it.fixture.Replication.TIMEOUT;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.it.fixture.Heads;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;

/** A server that is not serving refuses with 40001. It does not deny that a table exists. */
class KnownTablesTest {
  private static final String SCHEMA =
      "CREATE TYPE mood AS ENUM ('up'); CREATE TABLE t (k int PRIMARY KEY, m mood)";

  private static final String STORAGE_OF_T =
      "SELECT string_agg(oid::regclass::text, ', ') FROM pg_class JOIN pg_attribute ON attrelid = oid WHERE attname = 'm' AND relkind IN ('r', 'p')";

  @SideBySide
  @Test
  void aSpareHeadKnowsWhatIsPublishedAndOneThatIsFrozenHoldsNothingBack() throws SQLException {
    try (Site site = Site.start(new Site.Layout(1, 1, 2, false), Site::smallServer);
        Replication replication = replicate(site)) {
      replication.catchUp();
      int serving = Heads.awaitActive(site);
      Database active = site.heads().get(serving).database();
      Site.Server spare = site.heads().get(1 - serving);
      eventually(() -> assertThat(refusal(spare.database(), "TABLE t")).isEqualTo("40001"));
      try (Connection onSpare = spare.database().connect()) {
        for (int i = 0; i < 4; i++) {
          replication
              .source()
              .execute(
                  "CREATE TABLE new%1$d (k int PRIMARY KEY); ALTER TABLE t ADD c%1$d int"
                      .formatted(i));
          String query = "SELECT c%1$d FROM t, new%1$d".formatted(i);
          statesUntilAnswered(active, query);
          assertThat(state(onSpare, query)).isEqualTo("40001");
        }
      }

      // A reader holds up the drop on the active head. Until it is published, the table exists.
      try (Connection reader = active.connect()) {
        assertThat(state(reader, "BEGIN; LOCK new3 IN ACCESS SHARE MODE")).isEmpty();
        replication.source().execute("DROP TABLE new3; CREATE TABLE heir (k int PRIMARY KEY)");
        eventually(() -> assertThat(refusal(spare.database(), "TABLE heir")).isEqualTo("40001"));
        String denial = refusal(spare.database(), "TABLE new3");
        if (state(reader, "SELECT").isEmpty()) {
          assertThat(denial).as("the reader has not been ended yet").isEqualTo("40001");
        }
      }
      eventually(() -> assertThat(refusal(spare.database(), "TABLE new3")).isEqualTo("42P01"));

      // A reader holds up a rename on the spare. The active head keeps the old name meanwhile.
      try (Connection reader = spare.database().connect()) {
        assertThat(state(reader, "BEGIN; LOCK heir IN ACCESS SHARE MODE")).isEmpty();
        replication.source().execute("ALTER TABLE heir RENAME TO renamed");
        eventually(() -> assertThat(refusal(active, "TABLE heir")).isEqualTo("42P01"));
        assertThat(refusal(active, "TABLE renamed")).isEmpty();
      }

      assertASpareKeepsAnOldNameUntilTheRenameIsPublished(replication, active, spare.database());

      spare.postgres().halt();
      spare.wipe();
      spare.postgres().restart();
      eventually(() -> assertThat(refusal(spare.database(), "TABLE new0")).isEqualTo("40001"));
      assertThatThrownBy(() -> spare.database().rows("TABLE new0"))
          .hasStackTraceContaining("this head is not serving");

      spare.postgres().pause();
      try {
        replication.source().execute("CREATE TABLE last (k int PRIMARY KEY)");
        eventually(() -> assertThat(refusal(active, "TABLE last")).isEmpty());
      } finally {
        spare.postgres().resume();
      }

      assertAFullHeadServesNothingBeyondATableThatItLacks(replication, active, spare.database());
    }
  }

  private static void assertASpareKeepsAnOldNameUntilTheRenameIsPublished(
      Replication replication, Database active, Database spare) throws SQLException {
    spare.execute("BEGIN READ WRITE; CREATE ROLE reader; COMMIT");
    String oldName = "SET ROLE reader; SELECT k + 1 FROM renamed WHERE k = 1";
    try (Connection reader = active.connect()) {
      // It holds up the rename on the active head, until Tidemark ends it.
      assertThat(state(reader, "BEGIN; LOCK renamed IN ACCESS SHARE MODE")).isEmpty();
      replication.source().execute("ALTER TABLE renamed RENAME TO again");
      eventually(() -> assertThat(refusal(spare, "TABLE again")).isEqualTo("40001"));
      String denial = refusal(spare, oldName);
      if (state(reader, "SELECT").isEmpty()) {
        assertThat(denial).as("the reader has not been ended yet").isEqualTo("40001");
      }
      // The spare cannot let go of the name at its first try.
      try (Connection onSpare = spare.connect()) {
        state(onSpare, "BEGIN; LOCK renamed IN ACCESS SHARE MODE");
        state(reader, "ROLLBACK");
        statesUntilAnswered(active, "TABLE again");
        state(onSpare, "SELECT pg_sleep(1)");
      }
    }
    eventually(() -> assertThat(refusal(spare, oldName)).isEqualTo("42P01"));
  }

  /** It cannot help denying the name, but then it gives no LSN at which that would be wrong. */
  private static void assertAFullHeadServesNothingBeyondATableThatItLacks(
      Replication replication, Database full, Database other) {
    eventually(() -> assertThat(refusal(other, "TABLE last")).isEqualTo("40001"));
    full.execute(
        "CREATE FUNCTION no_space() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN RAISE disk_full; END $$",
        "CREATE EVENT TRIGGER no_space ON ddl_command_start WHEN TAG IN ('CREATE FOREIGN TABLE') EXECUTE FUNCTION no_space()");
    replication.source().execute("CREATE TABLE unknown (k int PRIMARY KEY)");
    eventually(() -> assertThat(refusal(other, "TABLE unknown")).isEmpty());
    assertThat(refusal(full, "SELECT tidemark.consistent_lsn()")).isEqualTo("40001");
    assertThat(refusal(full, "TABLE last")).isEqualTo("40001");
    assertThat(refusal(full, "TABLE unknown")).isEqualTo("42P01");
  }

  @SideBySide
  @Test
  void anEmptiedServerThatHasLearntOfATableNeverForgetsIt() throws SQLException {
    try (Site site = Site.start(Site.Layout.ONE_SERVER, Site::smallServer);
        Replication replication = replicate(site);
        Connection writer = replication.source().connect()) {
      replication.catchUp();
      // The initial sync has to wait for this transaction.
      state(writer, "BEGIN; INSERT INTO t VALUES (1, 'up')");
      Site.Server server = site.servers().get(0);
      server.postgres().halt();
      server.wipe();
      server.postgres().restart();
      eventually(() -> assertThat(refusal(server.database(), "TABLE t")).isEqualTo("40001"));

      // As if the gate had failed after it installed its own schemas, and before it made the view.
      replication.run().kill();
      server.database().execute("DROP VIEW t");
      replication.run().restart();
      eventually(
          () ->
              assertThat(refusal(server.database(), "SELECT k + 1 FROM t WHERE m = 'up'"))
                  .isEqualTo("40001"));

      state(writer, "COMMIT");
      // The initial sync begins by ending the sessions that hold a snapshot.
      assertThat(statesUntilAnswered(server.database(), "TABLE t"))
          .allMatch(state -> state.matches("|40001|57P01|08..."));
      replication.assertSame();
    }
  }

  @SideBySide
  @Test
  void anEmptiedServerKnowsItsTablesWhileItWaitsForItsPeer() throws SQLException {
    Database source = Servers.newDatabase();
    source.execute(SCHEMA);
    try (Site first = Site.start(Site.Layout.ONE_SERVER, Site::smallServer);
        Site second = Site.start("second", Site.Layout.ONE_SERVER, Site::smallServer);
        Replication replication = Replication.between(source, first, it -> it.site(second));
        Connection onPeer = replication.replica().connect()) {
      replication.catchUp();
      Site.Server server = second.servers().get(0);
      eventually(() -> assertThat(refusal(server.database(), "TABLE t")).isEmpty());
      // The rebuild has to wait for this lock before it creates any table.
      String storage = replication.replica().value(STORAGE_OF_T);
      assertThat(state(onPeer, "BEGIN READ WRITE; LOCK " + storage)).isEmpty();
      server.postgres().halt();
      server.wipe();
      server.postgres().restart();
      eventually(() -> assertThat(refusal(server.database(), "TABLE t")).isEqualTo("40001"));

      state(onPeer, "COMMIT");
      assertThat(statesUntilAnswered(server.database(), "TABLE t"))
          .allMatch(state -> state.matches("|40001|57P01|08..."));
    }
  }

  @SideBySide
  @Test
  void anEmptiedHeadKnowsItsTablesWhileAllAreCopiedAgain() throws SQLException {
    try (Postgres sourceServer = Site.smallServer();
        Site site = Site.start(new Site.Layout(1, 1, 1, false), Site::smallServer)) {
      Database source = sourceServer.createDatabase("source");
      source.execute(SCHEMA, "CREATE SCHEMA books; CREATE TABLE books.ledger (n int)");
      try (Replication replication = Replication.between(source, site, UnaryOperator.identity());
          Connection writer = source.connect()) {
        replication.catchUp();
        // The new slot has to wait for this transaction.
        state(writer, "BEGIN; SELECT pg_current_xact_id()");
        finish(replication.cluster().command("resync", "--all", "--yes", "--no-wait"), 0);
        String waiting = "SELECT 1 FROM pg_locks WHERE locktype = 'transactionid' AND NOT granted";
        eventually(() -> assertThat(source.rows(waiting)).isNotEmpty());

        Site.Server head = site.heads().get(0);
        head.postgres().halt();
        head.wipe();
        head.postgres().restart();
        eventually(() -> assertThat(refusal(head.database(), "TABLE t")).isEqualTo("40001"));
        assertThat(refusal(head.database(), "SET ROLE pg_checkpoint; TABLE books.ledger"))
            .isEqualTo("40001");

        state(writer, "COMMIT");
        replication.assertSameAfter("INSERT INTO t VALUES (1, 'up')");
        assertThat(
                refusal(head.database(), "SET ROLE pg_checkpoint; SELECT 'books.ledger'::regclass"))
            .isEqualTo("42501");
      }
    }
  }

  /** The row lock holds up publishing, and nothing else. */
  @SideBySide
  @Test
  void aSingleServerKeepsANameUntilItsLossIsPublished() throws SQLException {
    try (Site site = Site.start(Site.Layout.ONE_SERVER, Site::smallServer);
        Replication replication = replicate(site);
        Connection holder = replication.replica().connect()) {
      Database source = replication.source();
      Database replica = replication.replica();
      replication.assertSameAfter(
          "CREATE TABLE doomed (k int); CREATE TABLE reused (k int); CREATE TABLE typed (k int)");
      assertThat(state(holder, HOLD_PUBLISHING)).isEmpty();

      source.execute("DROP TABLE doomed, reused, typed; ALTER TABLE t RENAME TO u");
      eventually(() -> assertThat(refusal(replica, "TABLE u")).isEqualTo("40001"));
      for (String name : List.of("doomed", "t")) {
        assertThat(refusal(replica, "SELECT k FROM " + name)).as(name).isEqualTo("40001");
      }

      source.execute(
          "CREATE TABLE reused AS SELECT 'new' AS v; CREATE TYPE typed AS ENUM ('a'); CREATE TABLE last (k typed)");
      eventually(() -> assertThat(refusal(replica, "TABLE last")).isEqualTo("40001"));
      state(holder, "ROLLBACK");
      replication.catchUp();
      assertThat(replica.value("SELECT to_regclass('doomed') IS NULL")).isEqualTo("t");
      assertThat(refusal(replica, "TABLE last")).isEmpty();
      replication.awaitOpen();
      replication.assertSame();
      assertThat(replica.rows("SELECT viewname FROM pg_views WHERE schemaname = 'public'"))
          .containsExactlyInAnyOrder("u", "reused", "last");
    }
  }

  /** The rename is made and not yet published, so the statement goes to a placeholder. */
  @SideBySide
  @Test
  void aRevokeIsNotLostOnTheOldNameOfARenamedTable() throws SQLException {
    try (Site site = Site.start(Site.Layout.ONE_SERVER, Site::smallServer);
        Replication replication = replicate(site);
        Connection holder = replication.replica().connect()) {
      Database replica = replication.replica();
      replication.assertSameAfter("CREATE TABLE cards (k int); CREATE TABLE other (k int)");
      replica.execute("CREATE ROLE clerk; GRANT SELECT, SELECT (k) ON cards, other TO clerk");
      assertThat(state(holder, HOLD_PUBLISHING)).isEmpty();
      replication.source().execute("ALTER TABLE cards RENAME TO passes");
      eventually(() -> assertThat(replica.rows("TABLE tidemark_data.freed_names")).isNotEmpty());

      assertThat(refusal(replica, "REVOKE SELECT ON cards FROM clerk")).isEqualTo("40001");
      assertThat(refusal(replica, "REVOKE SELECT (k) ON cards FROM clerk")).isEqualTo("40001");
      assertThat(refusal(replica, "REVOKE SELECT ON other, passes FROM clerk")).isEmpty();

      state(holder, "ROLLBACK");
      replication.catchUp();
      assertThat(refusal(replica, "SET ROLE clerk; TABLE passes")).isEqualTo("42501");
    }
  }

  @SideBySide
  @Test
  void aGrantIsNotRefusedForANewerPlaceholderOfAnotherTable() throws SQLException {
    try (Site site = Site.start(Site.Layout.ONE_SERVER, Site::smallServer);
        Replication replication = replicate(site);
        Connection holder = replication.replica().connect();
        Connection user = replication.replica().connect()) {
      Database replica = replication.replica();
      replication.catchUp();
      assertThat(state(user, "BEGIN; CREATE TABLE mine (k int)")).isEmpty();
      assertThat(state(holder, HOLD_PUBLISHING)).isEmpty();
      replication.source().execute("ALTER TABLE t RENAME TO u");
      eventually(() -> assertThat(replica.rows("TABLE tidemark_data.freed_names")).isNotEmpty());

      assertThat(state(user, "GRANT SELECT ON mine TO pg_monitor")).isEmpty();
      for (String columns : List.of("", "(k)")) {
        String revoke = "SAVEPOINT s; REVOKE SELECT %s ON t FROM pg_monitor".formatted(columns);
        assertThat(state(user, revoke)).isEqualTo("40001");
        assertThat(state(user, "ROLLBACK TO s")).isEmpty();
      }
    }
  }

  /**
   * Anyone may select from the view that keeps a name. A user's own view makes it stay, which only
   * a plain role's replica allows; the setting stands for that.
   */
  @SideBySide
  @Test
  void aKeptNameThatReturnsInAFullResyncIsNotPublic() throws SQLException {
    try (Site site = Site.start(Site.Layout.ONE_SERVER, Site::smallServer);
        Replication replication = replicate(site);
        Connection holder = replication.replica().connect()) {
      Database replica = replication.replica();
      replication.assertSameAfter("CREATE TABLE secret (k int)");
      assertThat(state(holder, HOLD_PUBLISHING)).isEmpty();
      replication.source().execute("DROP TABLE secret");
      eventually(() -> assertThat(replica.rows("TABLE tidemark_data.freed_names")).isNotEmpty());
      replica.execute(
          "CREATE ROLE stranger; SET tidemark.own_session = on; CREATE VIEW mine AS TABLE secret");
      state(holder, "ROLLBACK");
      replication.catchUp();

      replication.run().kill();
      replication.source().execute("CREATE TABLE secret AS SELECT 1 AS k");
      finish(replication.cluster().command("resync", "--all", "--yes", "--no-wait"), 0);
      replication.run().restart();
      eventually(() -> assertThat(refusal(replica, "TABLE secret")).isEmpty());

      assertThat(refusal(replica, "SET ROLE stranger; TABLE secret")).isEqualTo("42501");
    }
  }

  /** A view depends on any function whose OID it names, whatever its owner may use. */
  @SideBySide
  @ParameterizedTest
  @CsvSource({"0, exists_until", "1, refusal"})
  void aReadersViewIsNotTakenForAPlaceholder(int heads, String function) throws SQLException {
    try (Site site = Site.start(new Site.Layout(1, 1, heads, false), Site::smallServer);
        Replication replication = replicate(site);
        Connection stranger = replication.replica().connect()) {
      replication.catchUp();
      String forgery =
          """
          CREATE ROLE stranger; SET ROLE stranger; CREATE TEMP VIEW forged AS SELECT '%s'::regproc;
          COMMENT ON VIEW forged IS 'The table lost this name at 99999999999999999999'
          """
              .formatted(
                  replication
                      .replica()
                      .value("SELECT 'tidemark_data.%s'::regproc::oid".formatted(function)));
      assertThat(state(stranger, forgery)).isEmpty();

      replication.source().execute("CREATE TABLE next (k int); INSERT INTO next VALUES (1)");
      replication.catchUp();
      assertThat(replication.replica().rows("TABLE next")).containsExactly("1");
    }
  }

  private static Replication replicate(Site site) {
    Database source = Servers.newDatabase();
    source.execute(SCHEMA);
    return Replication.between(source, site, Replication::leavingSilentHeads);
  }

  /** Asks without a pause, since the moments that matter last a few milliseconds. */
  private static Set<String> statesUntilAnswered(Database database, String query)
      throws SQLException {
    Set<String> states = new HashSet<>();
    for (long began = System.nanoTime(); !states.contains(""); ) {
      try (Connection connection = database.connect()) {
        while (!states.contains("") && !connection.isClosed()) {
          assertThat(System.nanoTime() - began).as("%s", states).isLessThan(TIMEOUT.toNanos());
          states.add(state(connection, query));
        }
      }
    }
    return states;
  }

  private static String state(Connection connection, String sql) {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
      return "";
    } catch (SQLException refused) {
      return refused.getSQLState();
    }
  }
}
