package tidemark.it.source;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;

/** With Tidemark installed, a statement on the source behaves as it would without (rule 11). */
class SourceInterferenceTest {
  /** A wait for an unrelated transaction would last for ever, so any limit makes it a failure. */
  private static final String LIMITED = "SET statement_timeout = '60s'; ";

  private static final String WAITING =
      "SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query ~ '%s'";

  @SideBySide
  @Test
  void noStatementWaitsFailsOrFloodsTheWal() throws Exception {
    try (Postgres server = Servers.small(Postgres.Version.OLDEST)) {
      Database source = server.createDatabase("source");
      source.execute(
          "CREATE TABLE jobs (id int PRIMARY KEY, runs int); INSERT INTO jobs VALUES (1, 0)",
          "CREATE TABLE indexed (id int NOT NULL, v int); INSERT INTO indexed VALUES (1, 1)",
          "CREATE UNIQUE INDEX by_id ON indexed (id); ALTER TABLE indexed REPLICA IDENTITY USING INDEX by_id",
          """
          DO $$ BEGIN FOR i IN 1..200 LOOP EXECUTE format('CREATE FUNCTION f%s() RETURNS void LANGUAGE plpgsql AS %L', i,
            'BEGIN ' || repeat('PERFORM count(*) FROM jobs;', 75) || 'END'); END LOOP; END $$""");
      try (Replication replication = Replication.between(source, Servers.newDatabase())) {
        replication.catchUp();
        assertLittleWal(source);
        createTablesCrosswise(source);
        createMoreTablesThanThereArePublications(source);
        dropTheIdentityIndexUnderAReader(source);
        dropKeysBesideAnOpenGrant(source);
        keylessTablesLeaveNothingBehind(source);
        setUnloggedBesideADrop(source);
        setUnloggedBehindAnotherCommand(source);
        replication.awaitOpen();
        replication.assertSame();
      }
    }
  }

  private static void assertLittleWal(Database source) {
    String before = source.value("SELECT pg_current_wal_insert_lsn()");
    for (int column = 0; column < 20; column++) {
      source.execute("ALTER TABLE jobs ADD c" + column + " int");
    }
    String each =
        source.value("SELECT ((pg_current_wal_insert_lsn() - '%s') / 20)::int".formatted(before));
    assertThat(Integer.parseInt(each)).as("bytes of WAL for each ADD COLUMN").isLessThan(20_000);
  }

  /** With one publication for all, these two would deadlock. */
  private static void createTablesCrosswise(Database source) throws Exception {
    try (OpenTransaction second = OpenTransaction.on(source, "BEGIN; UPDATE jobs SET runs = 1")) {
      CompletableFuture<String> first =
          CompletableFuture.supplyAsync(
              () ->
                  refusal(
                      source,
                      "BEGIN; CREATE TABLE report (x int PRIMARY KEY); UPDATE jobs SET runs = 2; COMMIT"),
              task -> new Thread(task).start());
      eventually(() -> assertThat(source.rows(WAITING.formatted("runs = 2"))).isNotEmpty());
      second.execute("CREATE TABLE other (id int PRIMARY KEY); COMMIT");
      assertThat(first.get()).isEmpty();
    }
  }

  private static void createMoreTablesThanThereArePublications(Database source)
      throws SQLException {
    source.execute("CREATE TABLE fleeting (k int); CREATE TABLE hidden (k int)");
    List<OpenTransaction> open = new ArrayList<>();
    try {
      for (int i = 0; i < 35; i++) {
        open.add(
            OpenTransaction.on(
                source,
                LIMITED
                    + "BEGIN; CREATE TABLE t%1$d (k int); INSERT INTO t%1$d VALUES (1); UPDATE t%1$d SET k = 2"
                        .formatted(i)));
      }
      source.execute(
          LIMITED + "ALTER TABLE public.fleeting SET /* for now */ UNLOGGED",
          "CREATE FUNCTION hide() RETURNS void LANGUAGE sql AS 'ALTER TABLE hidden SET UNLOGGED'",
          LIMITED + "SELECT hide()",
          "DROP TABLE fleeting, hidden");
      for (OpenTransaction each : open) {
        each.execute("COMMIT");
      }
    } finally {
      for (OpenTransaction each : open) {
        each.close();
      }
    }
  }

  private static void dropTheIdentityIndexUnderAReader(Database source) throws Exception {
    try (OpenTransaction reader = OpenTransaction.on(source, "BEGIN; TABLE indexed")) {
      CompletableFuture<String> dropping =
          CompletableFuture.supplyAsync(
              () -> refusal(source, "DROP INDEX CONCURRENTLY by_id"),
              task -> new Thread(task).start());
      eventually(() -> assertThat(source.rows(WAITING.formatted("^DROP INDEX"))).isNotEmpty());
      source.execute("UPDATE indexed SET v = 2");
      reader.execute("COMMIT");
      assertThat(dropping.get()).isEmpty();
    }
    source.execute("UPDATE indexed SET v = 3");
  }

  /** A GRANT locks no table, but holds the row in which a replica identity is set. */
  private static void dropKeysBesideAnOpenGrant(Database source) throws SQLException {
    String create = "CREATE TABLE %1$s (k int PRIMARY KEY); INSERT INTO %1$s VALUES (1)";
    String drop = LIMITED + "ALTER TABLE %1$s DROP CONSTRAINT %1$s_pkey; UPDATE %1$s SET k = 2";
    source.execute(create.formatted("granted"));
    try (OpenTransaction old =
        OpenTransaction.on(source, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")) {
      source.execute(create.formatted("unseen"));
      try (OpenTransaction grant =
          OpenTransaction.on(source, "BEGIN; GRANT SELECT ON granted, unseen TO PUBLIC")) {
        source.execute(drop.formatted("granted"));
        old.execute(drop.formatted("unseen") + "; COMMIT");
        grant.execute("COMMIT");
      }
    }
  }

  /** The command keeps its own lock timeout, and finds a table that its snapshot does not show. */
  private static void setUnloggedBesideADrop(Database source) throws SQLException {
    source.execute(
        "CREATE TABLE remade (k int PRIMARY KEY); CREATE TABLE moved (k int PRIMARY KEY); CREATE SCHEMA elsewhere");
    try (OpenTransaction old =
            OpenTransaction.on(source, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
        OpenTransaction dropping = OpenTransaction.on(source, "BEGIN; DROP TABLE remade")) {
      assertThat(refusal(source, "SET lock_timeout = '20ms'; ALTER TABLE remade SET UNLOGGED"))
          .isEqualTo("55P03");
      dropping.execute("CREATE TABLE remade (k int PRIMARY KEY); COMMIT");
      source.execute("ALTER TABLE moved SET SCHEMA elsewhere");
      old.execute("ALTER TABLE elsewhere.moved SET UNLOGGED; DROP TABLE elsewhere.moved");
      old.execute("ALTER TABLE remade SET UNLOGGED; DROP TABLE remade; COMMIT");
    }
  }

  private static void setUnloggedBehindAnotherCommand(Database source) throws Exception {
    source.execute(
        "CREATE TABLE contended (k int PRIMARY KEY); CREATE TABLE heir (k int PRIMARY KEY)");
    try (OpenTransaction first =
        OpenTransaction.on(
            source,
            "BEGIN; ALTER TABLE contended ADD c text DEFAULT 'alter table heir set unlogged' || $x$it's alter table heir set unlogged$x$")) {
      source.execute(LIMITED + "ALTER TABLE heir ADD c text");
      CompletableFuture<String> second =
          CompletableFuture.supplyAsync(
              () -> refusal(source, "ALTER TABLE contended SET UNLOGGED"),
              task -> new Thread(task).start());
      eventually(() -> assertThat(source.rows(WAITING.formatted("SET UNLOGGED"))).isNotEmpty());
      first.execute("DROP TABLE contended; ALTER TABLE heir RENAME TO contended; COMMIT");
      assertThat(second.get()).isEmpty();
    }
    source.execute("DROP TABLE contended");
  }

  private static void keylessTablesLeaveNothingBehind(Database source) {
    String objects =
        "SELECT (SELECT count(*) FROM pg_type), (SELECT count(*) FROM pg_description WHERE objoid NOT IN (SELECT typarray FROM pg_type))";
    List<String> before = source.rows(objects);
    source.execute("CREATE TABLE brief (k int)", "DROP TABLE brief");
    assertThat(source.rows(objects)).isEqualTo(before);
    source.execute(
        "CREATE TABLE keyed_later (k int)", "ALTER TABLE keyed_later ADD PRIMARY KEY (k)");
    assertThat(source.value("SELECT relreplident FROM pg_class WHERE relname = 'keyed_later'"))
        .isEqualTo("d");
  }

  /** The trigger is there before the first start, and works only under the user's search path. */
  @SideBySide
  @ParameterizedTest
  @ValueSource(strings = {"ENABLE", "ENABLE ALWAYS"})
  void aUsersEventTriggerSeesOnlyTheUsersCommandsInTheirTransactions(String mode) {
    Database source = Servers.newDatabase(Postgres.Version.OLDEST);
    source.execute(
        "CREATE TABLE a (id int PRIMARY KEY, v int); INSERT INTO a VALUES (1, 1); CREATE TABLE ddl_log (tag text, application text)",
        """
        CREATE FUNCTION audit() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO ddl_log VALUES (tg_tag, current_setting('application_name'));
        END $$""",
        "CREATE EVENT TRIGGER audit ON ddl_command_end EXECUTE FUNCTION audit(); ALTER EVENT TRIGGER audit "
            + mode);
    try (Replication replication = Replication.between(source, Servers.newDatabase())) {
      replication.catchUp();
      source.execute(
          "SET application_name = mine; ALTER TABLE a DROP CONSTRAINT a_pkey; UPDATE a SET v = 2;"
              + " CREATE TABLE b (id int); INSERT INTO b VALUES (1); UPDATE b SET id = 2; SHOW session_replication_role");
      assertThat(source.rows("SELECT tag FROM ddl_log WHERE application = 'mine'"))
          .containsExactly("ALTER TABLE", "CREATE TABLE");
      replication.awaitOpen();
      replication.assertSame();
      replication.run().stop();
      finish(replication.cluster().command("destroy", "--yes"), 0);
    }
    assertThat(source.rows("SELECT FROM pg_replication_slots WHERE database = current_database()"))
        .isEmpty();
    assertThat(source.rows("SELECT FROM pg_class WHERE relreplident = 'f'")).isEmpty();
    if (mode.equals("ENABLE")) {
      assertThat(source.rows("SELECT FROM ddl_log WHERE application ~ '^tidemark'")).isEmpty();
    }
  }

  @SideBySide
  @Test
  void oneCommandAddsAVirtualColumnAndChangesItsExpression() throws SQLException {
    Database source = Servers.newDatabase(Postgres.Version.NEWEST);
    source.execute("CREATE TABLE a (id int PRIMARY KEY); INSERT INTO a VALUES (1)");
    try (Replication replication = Replication.between(source, Servers.newDatabase())) {
      replication.catchUp();
      source.execute(
          "ALTER TABLE a ADD b int GENERATED ALWAYS AS (id * 2) VIRTUAL, ALTER b SET EXPRESSION AS (id * 3)");
      replication.awaitOpen();
      replication.assertSame();
      setExpressionWaitsOnlyForTheTablesThatItChanges(source);
    }
  }

  /** The fuzzer cannot judge this: it does not know which tables such a command goes on to. */
  private static void setExpressionWaitsOnlyForTheTablesThatItChanges(Database source)
      throws SQLException {
    source.execute(
        "CREATE TABLE child (PRIMARY KEY (id)) INHERITS (a); CREATE TABLE only_child (PRIMARY KEY (id)) INHERITS (a)");
    String change = LIMITED + "BEGIN; ALTER TABLE %s ALTER b SET EXPRESSION AS (id * 4); ROLLBACK";
    try (OpenTransaction reader = OpenTransaction.on(source, "BEGIN; TABLE child")) {
      assertThat(List.of("only_child", "ONLY a", "ONLY(a)"))
          .allSatisfy(table -> assertThat(refusal(source, change.formatted(table))).isEmpty());
    }
    source.execute(change.formatted("a"));
  }

  /** A database made from the source as a template has what a restored dump has, and no slot. */
  @SideBySide
  @Test
  void theTriggersAreInertInACopyOfTheSource() {
    try (Postgres server = Servers.small(Postgres.Version.OLDEST)) {
      Database source = server.createDatabase("source");
      source.execute("CREATE TABLE a (id int PRIMARY KEY); INSERT INTO a VALUES (1)");
      try (Replication replication = Replication.between(source, Servers.newDatabase())) {
        replication.catchUp();
        replication.run().stop();
      }
      eventually(
          () ->
              assertThat(
                      refusal(
                          server.database("postgres"), "CREATE DATABASE restored TEMPLATE source"))
                  .isEmpty());
      Database restored = server.database("restored");
      restored.execute(
          "SELECT pg_create_logical_replication_slot('spy', 'pgoutput')",
          "CREATE TABLE b (id int); ALTER TABLE a DROP CONSTRAINT a_pkey; UPDATE a SET id = 2");
      assertThat(restored.rows("SELECT tablename FROM pg_publication_tables")).containsExactly("a");
      assertThat(restored.value("SELECT relreplident FROM pg_class WHERE relname = 'b'"))
          .isEqualTo("d");
      assertThat(
              restored.rows(
                  "SELECT FROM pg_logical_slot_get_binary_changes('spy', NULL, NULL, 'proto_version', '1', 'messages', 'true',"
                      + " 'publication_names', (SELECT min(pubname) FROM pg_publication)) WHERE get_byte(data, 0) = ascii('M')"))
          .isEmpty();
    }
  }
}
