package tidemark.it.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static tidemark.it.fixture.Replication.refusal;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.RealTables;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Scratch;

/** A view's columns have the source's collations, and a parent's never has another value. */
class VirtualColumnsTest {
  private static final String CLIENTS =
      """
      CREATE TABLE clients (id int PRIMARY KEY, plain text, sorted text COLLATE "und-x-icu", coded text COLLATE "C", called name COLLATE "und-x-icu",
        short text GENERATED ALWAYS AS (left(sorted, 3)) VIRTUAL,
        marked varchar(9) GENERATED ALWAYS AS (plain COLLATE "und-x-icu") VIRTUAL,
        padded bpchar GENERATED ALWAYS AS (sorted || ' ') VIRTUAL,
        named name GENERATED ALWAYS AS (called) VIRTUAL,
        listed text[] GENERATED ALWAYS AS (ARRAY[sorted, NULL]) VIRTUAL,
        own text COLLATE "und-x-icu" GENERATED ALWAYS AS (plain) VIRTUAL);
      INSERT INTO clients SELECT i, w, w, 'b', w FROM unnest('{abel,Zorn,ärger,NULL}'::text[]) WITH ORDINALITY words(w, i)
      """;

  private static final List<String> COLUMNS =
      List.of("short", "marked", "padded", "named", "listed", "own");

  private static final String LOANS =
      """
      CREATE TABLE loans (id int PRIMARY KEY, amount int, fee int GENERATED ALWAYS AS (amount * 2) VIRTUAL) PARTITION BY RANGE (id);
      CREATE TABLE old_loans PARTITION OF loans FOR VALUES FROM (0) TO (10);
      CREATE TABLE new_loans PARTITION OF loans (fee GENERATED ALWAYS AS (amount * 3) VIRTUAL) FOR VALUES FROM (10) TO (20);
      INSERT INTO loans VALUES (1, 100), (11, 100);
      CREATE TABLE top (id int PRIMARY KEY, fee text GENERATED ALWAYS AS (id + 1) VIRTUAL);
      CREATE TABLE below (id int PRIMARY KEY, fee text GENERATED ALWAYS AS (id + 2) VIRTUAL) INHERITS (top);
      INSERT INTO below VALUES (1)
      """;

  private static final String FANNED_OUT =
      "SELECT sum(s) FROM tidemark.fan_out('loans', 'SELECT sum(fee) FROM shard') AS (s int8)";

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"NEW_TO_OLD", "NEW_TO_OLD_SHARDS"})
  void aVirtualColumnHasItsDeclaredCollation(Pairing pairing) {
    Database source = Servers.newDatabase(pairing.from);
    source.execute(CLIENTS);
    try (Pairing.Running running = pairing.start(source)) {
      running.replication().awaitOpen();
      Database replica = running.replication().replica();
      for (String column : COLUMNS) {
        assertSameAnswers(
            running.replication(),
            "SELECT concat(id, %1$s, '.') FROM clients ORDER BY %1$s, id".formatted(column),
            "SELECT attcollation::regcollation::text ~ 'icu' FROM pg_attribute WHERE attrelid = 'clients'::regclass AND attname = '%s'"
                .formatted(column));
      }
      assertSameAnswers(
          running.replication(),
          "SELECT count(*) FROM clients WHERE short < 'b'",
          "SELECT count(*) FROM clients WHERE short < coded",
          "SELECT count(*) FROM clients WHERE marked < coded",
          "SELECT count(*) FROM clients WHERE listed < ARRAY[coded]",
          "SELECT count(*) FROM clients WHERE short < own");
      assertThat(refusal(replica, "SET array_nulls = off; SELECT listed FROM clients"))
          .isNotEmpty();
    }
  }

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"NEW_TO_OLD", "NEW_TO_OLD_SHARDS"})
  void aParentRefusesOnlyTheColumnThatAMemberComputesOtherwise(Pairing pairing) {
    Database source = Servers.newDatabase(pairing.from);
    source.execute(LOANS);
    try (Pairing.Running running = pairing.start(source)) {
      Replication replication = running.replication();
      replication.awaitOpen();
      assertThat(List.of("SELECT sum(fee) FROM loans", FANNED_OUT, "SELECT fee FROM top"))
          .map(query -> refusal(replication.replica(), query))
          .containsOnly("0A000");
      assertSameAnswers(
          replication,
          "SELECT sum(amount) FROM loans",
          "SELECT fee FROM new_loans",
          "SELECT id FROM top");

      source.execute("ALTER TABLE new_loans ALTER fee SET EXPRESSION AS (amount * 2)");
      replication.awaitOpen();
      assertSameAnswers(replication, "SELECT sum(fee) FROM loans");
      assertThat(replication.replica().rows(FANNED_OUT)).containsExactly("400");

      source.execute(
          "ALTER TABLE loans RENAME amount TO lent",
          "ALTER TABLE loans ALTER fee SET EXPRESSION AS (lent * 5)");
      replication.awaitOpen();
      assertSameAnswers(replication, "SELECT sum(fee) FROM loans");

      source.execute("ALTER TABLE ONLY loans ALTER fee SET EXPRESSION AS (lent * 7)");
      replication.awaitOpen();
      assertThat(refusal(replication.replica(), "SELECT sum(fee) FROM loans")).isEqualTo("0A000");
    }
  }

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"NEW_TO_OLD", "NEW_TO_OLD_SHARDS"})
  void aParentHasTheSameCollationsWithAndWithoutMembers(Pairing pairing) {
    Database source = Servers.newDatabase(pairing.from);
    source.execute(
        "CREATE DOMAIN label AS name COLLATE \"default\"",
        "CREATE TABLE labels (id int, f label, t text, c text COLLATE \"C\") PARTITION BY LIST (id)");
    try (Pairing.Running running = pairing.start(source)) {
      Replication replication = running.replication();
      replication.awaitOpen();
      replication.assertSameAfter(
          "CREATE TABLE rest PARTITION OF labels DEFAULT",
          "INSERT INTO labels VALUES (1, 'a', 'b', 'c')");
      assertThat(refusal(replication.replica(), "TABLE labels")).isEmpty();
      replication.assertSameAfter("DROP TABLE rest");
      assertThat(replication.replica().rows("SELECT count(*) FROM labels")).containsExactly("0");
    }
  }

  private static void assertSameAnswers(Replication replication, String... queries) {
    assertSoftly(
        softly -> {
          for (String query : queries) {
            softly
                .assertThat(replication.replica().rows(query))
                .as(query)
                .isEqualTo(replication.source().rows(query));
          }
        });
  }

  /** The servers share their files, so this source is made to name a folder of its own. */
  @SideBySide
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneIsClosedWhenTheSourcesStopWordsAreEdited(boolean onRealTables)
      throws IOException, SQLException {
    Database source = Servers.newDatabase(Postgres.Version.V18);
    source.execute(
        "CREATE TABLE notes (k int PRIMARY KEY, t text, words tsvector GENERATED ALWAYS AS (to_tsvector('english', t)) VIRTUAL)",
        "INSERT INTO notes VALUES (1, 'rivers')");
    try (Scratch scratch = Scratch.create("share")) {
      String file = "tsearch_data/english.stop";
      Path own = scratch.folder().resolve(file);
      Files.createDirectories(own.getParent());
      Files.copy(
          Path.of(source.value("SELECT setting FROM pg_config WHERE name = 'SHAREDIR'"), file),
          own);
      FileTime installed = FileTime.from(Instant.now().minus(Duration.ofDays(1)));
      Files.setLastModifiedTime(own, installed);
      Files.setLastModifiedTime(
          Files.createFile(scratch.folder().resolve("postgres.bki")), installed);
      for (Path each : List.of(scratch.folder(), own.getParent(), own)) {
        Files.setPosixFilePermissions(each, PosixFilePermissions.fromString("rwxr-xr-x"));
      }
      source.execute(
          "ALTER FUNCTION pg_config RENAME TO hidden",
          "CREATE FUNCTION pg_catalog.pg_config(OUT name text, OUT setting text) RETURNS SETOF"
              + " record"
              + " LANGUAGE sql AS $$ SELECT 'SHAREDIR', '%s' $$".formatted(scratch.folder()));
      try (RealTables real =
              onRealTables
                  ? RealTables.of(source, Postgres.Version.V18, Replication::continuing)
                  : null;
          Replication versions =
              onRealTables
                  ? null
                  : Replication.between(
                      source, Servers.newDatabase(Postgres.Version.V18), Replication::continuing)) {
        Replication replication = onRealTables ? real.replication() : versions;
        replication.assertSameAfter("ALTER TABLE notes ADD v int");
        assertThat(replication.run().log()).doesNotContain("resyncing table");

        // An edit that is undone, beside a session that may have read it.
        try (OpenTransaction unused = OpenTransaction.on(source, "SELECT 1")) {
          Files.write(own, Files.readAllBytes(own));
          Replication.eventually(
              () -> {
                assertThat(replication.run().log()).contains("may still have former stop words");
                assertThat(refusal(replication.replica(), "TABLE notes")).isEqualTo("40001");
              });
        }
        Replication.eventually(
            () -> assertThat(refusal(replication.replica(), "TABLE notes")).isEmpty());

        Files.writeString(own, "rivers\n", StandardOpenOption.APPEND);

        Replication.eventually(
            () -> {
              assertThat(replication.run().log()).contains("stop words differ");
              assertThat(refusal(replication.replica(), "TABLE notes")).isEqualTo("40001");
            });
      }
    }
  }

  /** Altering text search on the replica stands in for an upgrade of one of its libraries. */
  @SideBySide
  @Test
  void oneThatTheReplicaHasComeToComputeOtherwiseIsClosedBeforeItReopens() {
    Database source = Servers.newDatabase(Postgres.Version.V18);
    source.execute(
        "CREATE TABLE notes (k int PRIMARY KEY, t text, words tsvector GENERATED ALWAYS AS (to_tsvector('english', t)) VIRTUAL)",
        "CREATE TABLE sums (k int PRIMARY KEY, twice int GENERATED ALWAYS AS (k * 2) VIRTUAL)",
        "INSERT INTO notes VALUES (1, 'running'); INSERT INTO sums VALUES (1)");
    try (Postgres server = Servers.small(Postgres.Version.V18);
        Replication replication =
            Replication.between(
                source,
                server.createDatabase("replica"),
                cluster -> cluster.set("on-closed-table", "continue"))) {
      replication.assertSame();
      Database replica = replication.replica();

      replica.execute(
          "ALTER TEXT SEARCH CONFIGURATION english ALTER MAPPING FOR asciiword WITH simple");
      server.restart();

      replication.awaitRows(replica, "TABLE sums", "1|2");
      assertThat(Replication.refusal(replica, "TABLE notes")).isEqualTo("40001");
    }
  }
}
