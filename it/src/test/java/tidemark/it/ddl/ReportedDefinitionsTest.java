package tidemark.it.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Sets;
import java.sql.SQLException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.ddl.SourceMessage;
import tidemark.core.log.Lsn;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Schemas;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.WatchedSource;
import tidemark.lab.rig.Postgres;
import tidemark.node.Json;
import tidemark.node.io.definitions.DefinitionReader;
import tidemark.node.io.definitions.DefinitionReplay;

/** One reading of the definitions and the event trigger's reports add up to any later reading. */
class ReportedDefinitionsTest {
  private static final String TABLES =
      """
      CREATE TABLE t (k int PRIMARY KEY, a int CHECK (a > 0), b int); CREATE TABLE other (k int PRIMARY KEY);
      CREATE FUNCTION f() RETURNS int RETURN 1; CREATE VIEW both_ AS SELECT t.k FROM t, other
      """;

  private static Postgres server;

  /** The first reading of a source, with its reports so far. */
  private record Follower(WatchedSource source, DefinitionReplay replay) {
    Follower(WatchedSource source) throws SQLException {
      this(
          source,
          new DefinitionReplay(new DefinitionReader(source.session()).tryRead().orElseThrow()));
    }

    /** Returns how many objects the new reports name. */
    int takeReports() throws SQLException {
      int objects = 0;
      for (SourceMessage message : source.messages()) {
        if (message instanceof SchemaChange.Redefined report) {
          replay.apply(Lsn.MAX, report);
          objects += report.objects().size();
        }
      }
      source.execute("SELECT pg_replication_slot_advance('@', pg_current_wal_flush_lsn())");
      return objects;
    }

    void assertUpToDate(String after) throws SQLException {
      takeReports();
      Set<String> read =
          items(new DefinitionReader(source.session()).tryRead().orElseThrow().body());
      Set<String> replayed = items(replay.body());
      assertThat(Sets.difference(read, replayed)).as("missing after %s", after).isEmpty();
      // What can only make a promotion more careful stays: a role, its code, a sequence's column.
      assertThat(Sets.difference(replayed, read))
          .as("left over after %s", after)
          .allMatch(
              item -> item.matches("sequence_uses .*|.*(\"subject\":\"role |\"owns\":false).*"));
      assertThat(replay.hasAllDdl(List.of())).as("all is printed after %s", after).isTrue();
    }

    /** Tidemark gives a table without a key a replica identity after the report. */
    private static Set<String> items(String body) {
      Set<String> items = new LinkedHashSet<>();
      for (Map.Entry<String, JsonNode> list : Json.read(body, JsonNode.class).properties()) {
        list.getValue().forEach(item -> items.add(list.getKey() + " " + item));
      }
      items.removeIf(item -> item.contains("REPLICA IDENTITY"));
      return items;
    }
  }

  @BeforeAll
  static void start() {
    server = Servers.small(Postgres.Version.DEFAULT);
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"V15", "V19"})
  void everyKindOfDefinitionIsReportedWithItsCommand(Postgres.Version version) throws SQLException {
    List<String> steps = List.of(Schemas.script("definition-changes.sql").split("\n\n"));
    try (Postgres own = Servers.small(version);
        WatchedSource source = WatchedSource.on(own, steps.get(0))) {
      Follower follower = new Follower(source);
      for (String step : steps.subList(1, steps.size())) {
        source.execute("BEGIN; " + step + "; COMMIT");
        follower.assertUpToDate(step);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"schema-changes.sql", "rare-schema-changes.sql"})
  void soAreTheDefinitionsThatComeWithEachChangeToATable(String script) throws SQLException {
    List<String> steps =
        List.of(Schemas.script(script).split("(?m)^(?=-- (follow|follow alone|resync|either): )"));
    try (WatchedSource source = WatchedSource.on(server, steps.get(0))) {
      Follower follower = new Follower(source);
      for (String step : steps.subList(1, steps.size())) {
        source.execute(step.startsWith("-- follow alone") ? step : "BEGIN;\n" + step + ";\nCOMMIT");
        if (step.contains("ALTER EXTENSION")) {
          follower.takeReports();
          assertThat(follower.replay().hasAllDdl(List.of())).isFalse();
          follower = new Follower(source);
        }
        follower.assertUpToDate(step);
      }
    }
  }

  @Test
  void twoTransactionsThatChangeOneTableAtOnceAddUp() throws SQLException {
    try (WatchedSource source = WatchedSource.on(server, TABLES)) {
      Follower follower = new Follower(source);
      try (OpenTransaction first =
          OpenTransaction.on(source.database(), "BEGIN; CREATE UNIQUE INDEX ON t (a)")) {
        source.execute("CREATE UNIQUE INDEX ON t (b)");
        first.execute("COMMIT");
      }
      follower.assertUpToDate("both");
    }
  }

  @Test
  void aRenameBesideANewUseOfTheNameIsKnownToBeInDoubt() throws SQLException {
    try (WatchedSource source = WatchedSource.on(server, TABLES)) {
      Follower follower = new Follower(source);
      try (OpenTransaction first =
          OpenTransaction.on(source.database(), "BEGIN; ALTER TABLE t ALTER b SET DEFAULT f()")) {
        source.execute("ALTER FUNCTION f RENAME TO g");
        first.execute("COMMIT");
      }
      follower.takeReports();
      assertThat(follower.replay().hasAllDdl(List.of())).isFalse();
    }
  }

  /** Such a reading has the table's new names beside the view's old text. */
  @Test
  void renamesAreNotUndoneFromAReadingThatPassedOverTheView() throws SQLException {
    try (WatchedSource source = WatchedSource.on(server, TABLES)) {
      DefinitionReader reader = new DefinitionReader(source.session());
      assertThat(reader.tryRead()).isPresent();
      try (OpenTransaction unused = OpenTransaction.on(source.database(), "BEGIN; LOCK other")) {
        source.execute("ALTER TABLE t RENAME k TO former; ALTER TABLE t RENAME b TO k");
        Follower follower =
            new Follower(source, new DefinitionReplay(reader.tryRead().orElseThrow()));

        follower.takeReports();

        assertThat(follower.replay().hasAllDdl(List.of())).isFalse();
        assertThat(follower.replay().body()).doesNotContain("CREATE VIEW");
      }
    }
  }

  @Test
  void aRenameIsNotUndoneBesideAnOverloadThatCouldMatchBetter() throws SQLException {
    String schema =
        """
        ; CREATE FUNCTION fee(anyelement) RETURNS int LANGUAGE sql AS 'SELECT 2';
        CREATE VIEW fees AS SELECT fee(1) FROM other
        """;
    try (WatchedSource source = WatchedSource.on(server, TABLES + schema)) {
      Follower follower = new Follower(source);
      try (OpenTransaction unused = OpenTransaction.on(source.database(), "BEGIN; LOCK other")) {
        source.execute("ALTER FUNCTION fee RENAME TO former_fee");
        follower.takeReports();
        assertThat(follower.replay().hasAllDdl(List.of())).isTrue();

        source.execute("CREATE FUNCTION fee(int) RETURNS int RETURN 5");
        follower.takeReports();
        assertThat(follower.replay().hasAllDdl(List.of())).isFalse();
        assertThat(follower.replay().body()).doesNotContain("CREATE VIEW public.fees");
      }
    }
  }

  /** From 18 on, a grant on the locked table itself waits for the lock. */
  @Test
  void privilegesOnWhatIsLockedAreReported() throws SQLException {
    String schema =
        """
        ; CREATE FUNCTION others() RETURNS int8 RETURN (SELECT count(*) FROM other);
        GRANT SELECT, DELETE ON other, both_ TO pg_monitor; GRANT UPDATE (k) ON other TO pg_monitor
        """;
    try (Postgres own = Servers.small(Postgres.Version.V15);
        WatchedSource source = WatchedSource.on(own, TABLES + schema)) {
      Follower follower = new Follower(source);
      try (OpenTransaction locker = OpenTransaction.on(source.database(), "BEGIN; LOCK other")) {
        source.execute("REVOKE ALL ON FUNCTION others FROM PUBLIC");
        source.execute("REVOKE DELETE, UPDATE ON ALL TABLES IN SCHEMA public FROM pg_monitor");
        source.execute("GRANT INSERT (k) ON other, both_ TO pg_checkpoint WITH GRANT OPTION");
        locker.execute("ALTER TABLE other ADD note text; COMMIT");
      }
      follower.assertUpToDate("grants and revocations");

      try (OpenTransaction locker =
          OpenTransaction.on(
              source.database(), "BEGIN; LOCK other; COMMENT ON TABLE other IS 'x'")) {
        source.execute("REVOKE SELECT ON other FROM pg_monitor");
        locker.execute("COMMIT");
      }
      follower.assertUpToDate("a revocation that the lock's holder has missed");
    }
  }

  @Test
  void printingWaitsForNoLockAndKeepsNone() throws SQLException {
    try (WatchedSource source = WatchedSource.on(server, TABLES)) {
      Follower follower = new Follower(source);
      try (OpenTransaction locker = OpenTransaction.on(source.database(), "BEGIN; LOCK other")) {
        source.execute("ALTER TABLE t RENAME k TO id");
        locker.execute("COMMIT");
      }
      follower.takeReports();
      assertThat(follower.replay().hasAllDdl(List.of())).as("only a name has changed").isTrue();
      assertThat(follower.replay().body()).containsPattern("RENAME COLUMN.*CREATE VIEW");
      try (OpenTransaction locker = OpenTransaction.on(source.database(), "BEGIN; LOCK other")) {
        source.execute("ALTER VIEW both_ RENAME k TO number");
        locker.execute("COMMIT");
      }
      follower.takeReports();
      assertThat(follower.replay().hasAllDdl(List.of())).as("the view is out of date").isFalse();
      assertThat(follower.replay().body()).doesNotContain("CREATE VIEW");

      try (OpenTransaction renamer =
          OpenTransaction.on(source.database(), "BEGIN; ALTER TABLE t RENAME id TO key")) {
        source.execute("BEGIN; LOCK other NOWAIT; COMMIT");
        renamer.execute("COMMIT");
      }
      follower.assertUpToDate("the view was printed");
    }
  }

  /** Autovacuum locks a catalog for some milliseconds to truncate it, and a report can need any. */
  @Test
  void writingTheReportDoesNotFailTheCommandAtTheShortLockTimeout() throws SQLException {
    try (WatchedSource source =
        WatchedSource.on(server, TABLES, "CREATE UNLOGGED TABLE staging ()")) {
      source.execute(
          """
          CREATE OR REPLACE FUNCTION @.write_message(int8, text, json) RETURNS pg_lsn LANGUAGE plpgsql AS $$ BEGIN
            ASSERT current_setting('lock_timeout') = '200ms', $2; RETURN NULL; END $$""",
          "COMMENT ON TABLE t IS 'printed'",
          "DROP TABLE staging");
    }
  }

  @Test
  void aCommandReportsWhatItChangesAndNotAllThatItsTransactionHas() throws SQLException {
    String each = "DO $$ BEGIN FOR i IN 1..20 LOOP EXECUTE format('%s', i); END LOOP; END $$";
    try (WatchedSource source =
        WatchedSource.on(
            server,
            "CREATE TABLE days (day int PRIMARY KEY, id serial) PARTITION BY LIST (day)",
            each.formatted("CREATE TABLE day_%s (LIKE days INCLUDING ALL)"))) {
      Follower follower = new Follower(source);
      source.execute(
          "BEGIN; %s; %s; COMMIT"
              .formatted(
                  each.formatted("ALTER TABLE days ATTACH PARTITION day_%1$s FOR VALUES IN (%1$s)"),
                  each.formatted("GRANT SELECT ON day_%s TO PUBLIC")));

      assertThat(follower.takeReports()).isLessThan(4 * 20);
      follower.assertUpToDate("the migration");
    }
  }
}
