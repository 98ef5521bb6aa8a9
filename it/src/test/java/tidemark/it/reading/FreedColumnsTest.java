package tidemark.it.reading;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.OpenTransaction.HOLD_PUBLISHING;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Heads;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;

/** A column keeps its name until its drop or rename is published. */
class FreedColumnsTest {
  private static final String NOTES =
      """
      CREATE TYPE mood AS ENUM ('up');
      CREATE TABLE notes (id int PRIMARY KEY, mood mood, note text, size int);
      CREATE TABLE memos (id int PRIMARY KEY, memo text);
      CREATE TABLE parts (id int, gone int) PARTITION BY LIST (id); CREATE TABLE part PARTITION OF parts DEFAULT;
      INSERT INTO notes VALUES (1, 'up', 'a', 2)
      """;

  private static final String TYPES_OF_THOSE_NAMES =
      "CREATE TYPE notes AS ENUM ('a'); CREATE TYPE memos AS (n int); CREATE TABLE heir (a notes, b memos)";

  /** Nothing is published while this row is locked. */
  private static final int TABLES = 30;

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
      try (OpenTransaction holder = OpenTransaction.on(replica, HOLD_PUBLISHING)) {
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

  /** The pause stands for an idle source: no later LSN is published. */
  @SideBySide
  @Test
  void aCoverThatWasLockedIsLiftedWithoutAnotherCommit() throws SQLException {
    try (Replication replication = Replication.of(NOTES)) {
      Database replica = replication.replica();
      replication.catchUp();
      try (OpenTransaction holder = OpenTransaction.on(replica, HOLD_PUBLISHING)) {
        change(replication, "ALTER TABLE notes DROP note");
        try (OpenTransaction locker =
            OpenTransaction.on(replica, "BEGIN; LOCK notes IN SHARE UPDATE EXCLUSIVE MODE")) {
          holder.execute("ROLLBACK");
          replication.catchUp();
          finish(replication.cluster().command("pause"), 0);
          assertThat(refusal(replica, "TABLE notes")).isEqualTo(RETRY);
          locker.execute("ROLLBACK");
        }
      }
      eventually(() -> assertThat(refusal(replica, "TABLE notes")).isEmpty());
    }
  }

  @SideBySide
  @Test
  void aTableKeepsItsNameBesideANewTypeOfThatName() throws SQLException {
    try (Replication replication = Replication.of(NOTES)) {
      Database replica = replication.replica();
      replication.catchUp();
      try (OpenTransaction holder = OpenTransaction.on(replica, HOLD_PUBLISHING)) {
        change(replication, "DROP TABLE notes");
        change(replication, "DROP TABLE memos; " + TYPES_OF_THOSE_NAMES);
        assertThat(refusal(replica, "SELECT note, memo FROM notes, memos")).isEqualTo(RETRY);
        holder.execute("ROLLBACK");
      }
      replication.assertSameAfter("INSERT INTO heir VALUES ('a', ROW(1))");
      assertThat(refusal(replica, "TABLE notes")).isEqualTo("42P01");
      assertThat(replica.rows("SELECT relkind FROM pg_class WHERE relname ~ '^(memos$|_tm_)'"))
          .containsExactly("c");
      assertThat(replica.value("SELECT 'memos'::regclass")).isEqualTo("memos");
    }
  }

  @SideBySide
  @Test
  void nothingIsMadeOnAPlaceholder() throws SQLException {
    try (Replication replication = Replication.of(NOTES)) {
      Database replica = replication.replica();
      replication.catchUp();
      try (OpenTransaction holder = OpenTransaction.on(replica, HOLD_PUBLISHING);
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

  /**
   * The change is too large for one transaction of a head. A reader of the last table holds it up
   * on the active head, and the spare has made all of it by then.
   */
  @SideBySide
  @Test
  void norDoesAHeadDenyANameAmidALargeChange() throws SQLException {
    Database source = Servers.newDatabase();
    List<Integer> numbers = IntStream.range(0, TABLES).boxed().toList();
    source.execute(
        each(
            numbers,
            "CREATE TABLE kept_%1$d (k int, gone int); CREATE TABLE dropped_%1$d (k int)"));
    source.execute(NOTES);
    try (Site site = Site.start(new Site.Layout(1, 1, 2, false), FreedColumnsTest::withFewLocks);
        Replication replication =
            Replication.between(source, site, cluster -> cluster.set("apply.evict-after", "1h"))) {
      replication.catchUp();
      int serving = Heads.awaitActive(site);
      Database active = site.heads().get(serving).database();
      Database spare = site.heads().get(1 - serving).database();
      eventually(
          () -> assertThat(refusal(spare, "TABLE dropped_" + (TABLES - 1))).isEqualTo(RETRY));
      String oldNames = each(numbers, "PREPARE p%1$d AS SELECT gone FROM kept_%1$d, dropped_%1$d");
      try (OpenTransaction reader =
          OpenTransaction.on(
              active, "BEGIN; LOCK dropped_%d IN ACCESS SHARE MODE".formatted(TABLES - 1))) {
        source.execute(each(numbers, "ALTER TABLE kept_%1$d DROP gone; DROP TABLE dropped_%1$d"));
        eventually(() -> assertThat(count(spare, "tidemark_data.covers")).isEqualTo(TABLES));
        eventually(() -> assertThat(count(active, "tidemark_data.freed_names")).isPositive());
        assertThat(refusal(spare, oldNames)).isEmpty();
        assertThat(refusal(active, oldNames)).isEmpty();
        reader.connection().createStatement().execute("ROLLBACK");
      }
      replication.catchUp();
      assertThat(refusal(active, each(numbers, "TABLE kept_%d"))).isEmpty();
      assertThat(refusal(active, "TABLE dropped_0")).isEqualTo("42P01");
      for (Database head : List.of(active, spare)) {
        eventually(() -> assertThat(refusal(head, "SELECT gone FROM kept_0")).isEqualTo("42703"));
      }

      try (OpenTransaction reader =
          OpenTransaction.on(active, "BEGIN; LOCK memos IN ACCESS SHARE MODE")) {
        source.execute("DROP TABLE notes, memos; " + TYPES_OF_THOSE_NAMES);
        eventually(() -> assertThat(refusal(spare, "TABLE heir")).isEqualTo(RETRY));
        assertThat(refusal(spare, "SELECT note, memo FROM notes, memos")).isEqualTo(RETRY);
        reader.execute("ROLLBACK");
      }
      for (Database head : List.of(active, spare)) {
        eventually(() -> assertThat(refusal(head, "TABLE notes")).isEqualTo("42P01"));
      }
      assertThat(refusal(active, "TABLE heir")).isEmpty();
    }
  }

  private static Postgres withFewLocks() {
    return Postgres.start(
        Postgres.Version.NEWEST,
        Map.of("max_locks_per_transaction", "20", "max_connections", "60"));
  }

  private static String each(List<Integer> numbers, String statements) {
    return numbers.stream().map(statements::formatted).collect(Collectors.joining("; "));
  }

  private static int count(Database database, String view) {
    return database.rows("TABLE " + view).size();
  }

  /** Returns once the replica has made the views of this transaction. */
  private static void change(Replication replication, String ddl) {
    String marker = "after_" + Integer.toHexString(ddl.hashCode());
    replication
        .source()
        .execute(ddl + "; CREATE SCHEMA %1$s; CREATE TABLE %1$s.t ()".formatted(marker));
    eventually(
        () ->
            assertThat(refusal(replication.replica(), "TABLE " + marker + ".t")).isEqualTo(RETRY));
  }
}
