package tidemark.it.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.ddl.SourceMessage;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ClosureReason;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.WatchedSource;
import tidemark.lab.rig.Postgres;
import tidemark.node.base.config.TableSelection;
import tidemark.node.io.source.objects.SourceCatalog;
import tidemark.node.io.source.objects.SourceObjects;

/** What the event trigger reports is enough by itself, before any comparison of the catalogs. */
class TriggerReportsTest {
  private static final String OLD_SNAPSHOT = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1";

  private static final String PARENTS =
      """
      CREATE TABLE p (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1);
      CREATE TABLE q (id int PRIMARY KEY) PARTITION BY LIST (id); INSERT INTO p VALUES (1)
      """;

  private static Postgres server;

  /** Virtual columns need 18. */
  @BeforeAll
  static void start() {
    server = Servers.small(Postgres.Version.V18);
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  @Test
  void aRewriteInAnOldSnapshotAfterAColumnGrantClosesTheTable() throws SQLException {
    try (WatchedSource source =
            WatchedSource.on(
                server,
                "CREATE TABLE a (id int PRIMARY KEY, n int8); INSERT INTO a VALUES (1, 5)");
        OpenTransaction old = OpenTransaction.on(source.database(), OLD_SNAPSHOT)) {
      source.execute("GRANT SELECT (n) ON a TO PUBLIC");
      old.execute("ALTER TABLE a ALTER n TYPE int8 USING n * 100; COMMIT");
      assertThat(source.isClosed("a")).isTrue();
    }
  }

  @Test
  void identityFullInAnOldSnapshotAfterAGrantLeavesTheTableUpdatable() throws SQLException {
    try (WatchedSource source =
            WatchedSource.on(
                server,
                "CREATE TABLE a (id int PRIMARY KEY, n int, v int GENERATED ALWAYS AS (n + 1) VIRTUAL)",
                "INSERT INTO a VALUES (1, 1)");
        OpenTransaction old = OpenTransaction.on(source.database(), OLD_SNAPSHOT)) {
      source.execute("GRANT SELECT ON a TO PUBLIC");
      old.execute("ALTER TABLE a REPLICA IDENTITY FULL; UPDATE a SET n = 2; COMMIT");
      assertThat(source.isClosed("a")).isTrue();
    }
  }

  /** Printing the column's default needs a lock that is taken, so the description fails. */
  @ParameterizedTest
  @ValueSource(strings = {"BEGIN", OLD_SNAPSHOT})
  void aTableThatCannotBeDescribedIsClosedUnderItsNewName(String begin) throws SQLException {
    try (WatchedSource source =
            WatchedSource.on(
                server,
                "CREATE SCHEMA other; CREATE TABLE pair (n int); CREATE TABLE a (id int PRIMARY KEY)",
                "INSERT INTO a VALUES (1); ALTER TABLE a ADD p pair DEFAULT '(1)'");
        OpenTransaction locker = OpenTransaction.on(source.database(), "BEGIN; LOCK pair");
        OpenTransaction renamer = OpenTransaction.on(source.database(), begin)) {
      renamer.execute("ALTER TABLE a RENAME TO b; ALTER TABLE b SET SCHEMA other; COMMIT");
      locker.execute("ROLLBACK");
      assertThat(source.isClosed("other.b")).isTrue();
      assertThat(source.catalog().nameOf(source.oid("other.b"))).isEqualTo("other.b");
    }
  }

  /** On the replica, an excluded name may be that of a user's own table. */
  @Test
  void aTableThatCannotBeDescribedTakesNoExcludedName() throws SQLException {
    try (WatchedSource source =
            WatchedSource.on(
                server,
                "CREATE TABLE pair (n int); CREATE TABLE a (id int PRIMARY KEY)",
                "INSERT INTO a VALUES (1); ALTER TABLE a ADD p pair DEFAULT '(1)'",
                "CREATE TABLE b (id int PRIMARY KEY)");
        OpenTransaction locker = OpenTransaction.on(source.database(), "BEGIN; LOCK pair");
        OpenTransaction renamer = OpenTransaction.on(source.database(), OLD_SNAPSHOT)) {
      renamer.execute("LOCK a; ALTER TABLE b RENAME TO left_out; COMMIT");
      locker.execute("ROLLBACK");
      assertThat(source.isClosed("a")).isTrue();
      assertThat(source.catalog().tables()).noneMatch(table -> table.name().equals("left_out"));
    }
  }

  /** The second command writes no row of the table's but one in pg_inherits. */
  @Test
  void inheritingFromATableWithoutColumnsIsReportedAfterOtherDdl() throws SQLException {
    try (WatchedSource source =
        WatchedSource.on(
            server,
            "CREATE TABLE bare (); CREATE TABLE heir (id int PRIMARY KEY)",
            "CREATE TABLE below () INHERITS (heir)")) {
      // Otherwise all below the parent are described in any case.
      SourceObjects.select(
          source.session(), source.name(), new TableSelection(List.of(), List.of()));
      source.execute("BEGIN; ALTER TABLE heir ADD v int; ALTER TABLE heir INHERIT bare; COMMIT");
      assertThat(source.catalog().source().relations().get(source.oid("heir")).parents())
          .containsExactly(source.oid("bare"));
    }
  }

  /** Otherwise each look would close the table again, and end its resync. */
  @Test
  void aColumnKeepsItsBasisWhateverItsTextSearchIsCalled() throws SQLException {
    try (WatchedSource source = WatchedSource.on(server)) {
      source.execute(
          "CREATE TEXT SEARCH CONFIGURATION français (COPY = french)",
          "CREATE TABLE own (id int PRIMARY KEY, t text, w tsvector GENERATED ALWAYS AS (to_tsvector('français', t)))",
          "CREATE TABLE plain (id int PRIMARY KEY, é text, w tsvector GENERATED ALWAYS AS (to_tsvector('french', é)))");
      SourceCatalog catalog = new SourceCatalog(source.name());
      assertThat(catalog.withOtherBasis(source.session(), source.catalog().tables())).isEmpty();

      source.execute("ALTER TEXT SEARCH CONFIGURATION french ALTER MAPPING FOR word WITH simple");
      assertThat(catalog.withOtherBasis(source.session(), source.catalog().tables()))
          .containsExactly(source.oid("plain"));
    }
  }

  @Test
  void aColumnThatWasAddedUnseenComesWithItsDefault() throws SQLException {
    try (WatchedSource source =
        WatchedSource.on(server, "CREATE TABLE a (id int PRIMARY KEY); INSERT INTO a VALUES (1)")) {
      source.execute("SET event_triggers = off; ALTER TABLE a ADD fee int NOT NULL DEFAULT 7");
      source.execute("ALTER TABLE a ADD note text");
      List<SourceMessage> messages = source.messages();
      assertThat(messages)
          .hasExactlyElementsOfTypes(SchemaChange.Redefined.class, SchemaChange.Ddl.class);
      assertThat(((SchemaChange) messages.get(1)).fills().get(source.oid("a")))
          .containsEntry(2, "7");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPartitionThatBelongsToAnExtensionClosesItsParent(boolean fromTheStart) throws SQLException {
    String joining = "ALTER EXTENSION plpgsql ADD TABLE p1";
    try (WatchedSource source =
        WatchedSource.on(server, PARENTS, fromTheStart ? joining : "SELECT")) {
      source.execute(fromTheStart ? "SELECT" : joining);
      assertThat(source.isClosed("p")).isTrue();
      assertThat(source.isClosed("q")).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE U&\"p\" DETACH PARTITION p1 CONCURRENTLY",
        "ALTER TABLE\"p\"DETACH PARTITION p1 CONCURRENTLY",
        "ALTER TABLE p /* a /* nested */ comment; */ DETACH PARTITION p1 CONCURRENTLY",
        "/*/* */ ALTER TABLE q */ ALTER TABLE p DETACH PARTITION p1 CONCURRENTLY",
        "-- q\rALTER TABLE p DETACH PARTITION p1 CONCURRENTLY\n"
      })
  void aConcurrentDetachClosesTheParentHoweverItIsSpelled(String command) throws Exception {
    try (WatchedSource source = WatchedSource.on(server, PARENTS)) {
      whileDetaching(source, command, () -> assertThat(source.isClosed("p")).isTrue());
    }
  }

  @Test
  void aPlainConcurrentDetachClosesNoOtherParent() throws Exception {
    try (WatchedSource source = WatchedSource.on(server, PARENTS)) {
      whileDetaching(
          source,
          "-- Monthly.\n/* job */ alter table only public.\"p\" detach partition p1 concurrently;",
          () -> assertThat(source.catalog().closed()).containsOnlyKeys(source.oid("p")));
    }
  }

  @Test
  void aConcurrentDetachClosesTheParentThatHasTheNameOnceItsLockIsFree() throws Exception {
    try (WatchedSource source =
            WatchedSource.on(
                server, PARENTS, "ALTER TABLE p RENAME TO next; ALTER TABLE q RENAME TO p");
        OpenTransaction renaming =
            OpenTransaction.on(
                source.database(),
                "BEGIN; ALTER TABLE p RENAME TO q; ALTER TABLE next RENAME TO p")) {
      CompletableFuture<String> detaching =
          CompletableFuture.supplyAsync(
              () -> refusal(source.database(), "ALTER TABLE p DETACH PARTITION p1 CONCURRENTLY"),
              task -> new Thread(task).start());
      eventually(
          () ->
              assertThat(source.database().rows("SELECT FROM pg_locks WHERE NOT granted"))
                  .isNotEmpty());
      renaming.execute("COMMIT");
      assertThat(detaching.get()).isEmpty();
      assertThat(source.messages())
          .contains(
              new SchemaChange.Close(List.of(source.oid("p")), ClosureReason.Cause.DETACHING, ""));
    }
  }

  /** As on a hosted service, where no superuser installs. */
  @Test
  void aConcurrentDetachWorksOnATableThatTheInstallerMayNotLock() throws SQLException {
    try (WatchedSource source =
        WatchedSource.as(
            "hosted",
            server,
            "CREATE ROLE hosted LOGIN SUPERUSER REPLICATION",
            "CREATE TABLE left_out (id int) PARTITION BY LIST (id)",
            "CREATE TABLE part PARTITION OF left_out FOR VALUES IN (1)")) {
      source.execute("ALTER ROLE hosted NOSUPERUSER");
      assertThat(
              refusal(source.database(), "ALTER TABLE left_out DETACH PARTITION part CONCURRENTLY"))
          .isEmpty();
    }
  }

  @Test
  void aPartitionThatAnotherHasLockedJoinsAndLeavesTheSelectionWithItsParent() throws SQLException {
    try (WatchedSource source =
        WatchedSource.on(
            server,
            PARENTS,
            "CREATE TABLE left_out (id int PRIMARY KEY, v int, w int GENERATED ALWAYS AS (v + 1) STORED) PARTITION BY LIST (id)",
            "CREATE TABLE joiner PARTITION OF left_out DEFAULT; CREATE INDEX ON joiner (v)",
            "CREATE TABLE stayer PARTITION OF q DEFAULT")) {
      try (OpenTransaction other =
          OpenTransaction.on(source.database(), "BEGIN; LOCK joiner, p1, stayer")) {
        source.execute(
            "ALTER TABLE left_out RENAME TO joined; ALTER TABLE p RENAME TO left_out; ALTER TABLE q RENAME TO r");
      }
      Catalog catalog = source.catalog();
      assertThat(catalog.table(source.oid("joiner")).orElseThrow().allColumns()).hasSize(3);
      assertThat(catalog.isClosed(source.oid("joiner"))).isTrue();
      assertThat(catalog.table(source.oid("p1"))).isEmpty();
      assertThat(catalog.isClosed(source.oid("stayer"))).isFalse();
    }
  }

  /** Capture could not otherwise take it back, if it was streamed before its rollback. */
  @Test
  void everyMessageNamesItsSavepoint() throws SQLException {
    try (WatchedSource source = WatchedSource.on(server, "CREATE TABLE a (id int PRIMARY KEY)")) {
      source.execute("BEGIN; SAVEPOINT step; DROP TABLE a; COMMIT");
      assertThat(source.contents())
          .anyMatch(content -> content.contains("NamesChanged"))
          .noneMatch(content -> content.startsWith("0 "));
    }
  }

  @FunctionalInterface
  private interface Check {
    void run() throws SQLException;
  }

  /** Checks between the command's two transactions. */
  private static void whileDetaching(WatchedSource source, String command, Check check)
      throws Exception {
    CompletableFuture<String> detaching;
    try (OpenTransaction reader = OpenTransaction.on(source.database(), "BEGIN; TABLE p")) {
      detaching =
          CompletableFuture.supplyAsync(
              () -> refusal(source.database(), command), task -> new Thread(task).start());
      eventually(
          () ->
              assertThat(source.database().rows("SELECT FROM pg_inherits WHERE inhdetachpending"))
                  .isNotEmpty());
      check.run();
    }
    assertThat(detaching.get()).isEmpty();
  }
}
