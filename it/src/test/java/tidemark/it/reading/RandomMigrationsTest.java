package tidemark.it.reading;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.reading.Answers.answer;
import static tidemark.it.reading.Answers.asOf;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.it.fixture.Copies;
import tidemark.it.fixture.Exports;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Scratch;
import tidemark.lab.rig.Site;

/**
 * Records the source's answers at each cut-off and pin, and asks again after random migrations,
 * kills, moves of the name and the loss of a head. Each answer is the same or a refusal. An
 * ordinary owner restores each export, and gets the same. {@code -Dbooks.seed} and {@code
 * -Dbooks.rounds} make a wider search, and {@code -Dbooks.thorough} repeats all exports in each
 * round, and everything after the rebuild of a copy.
 */
class RandomMigrationsTest {
  private static final long SEED = Long.getLong("books.seed", 1);
  private static final int ROUNDS = Integer.getInteger("books.rounds", 4);
  private static final boolean IS_THOROUGH = Boolean.getBoolean("books.thorough");
  private static final int STATEMENTS_IN_A_ROW = 12;

  /** The errors for a changed object, and for one that is gone. */
  private static final Set<String> REFUSALS = Set.of("55000", "42P01", "42883", "42703");

  /** It has no right in a database but as its owner, and every shared server has it. */
  private static final String OWNER = "pg_signal_backend";

  private static final String AS_READER = "SET SESSION AUTHORIZATION pg_checkpoint; ";
  private static final String UNCHANGED = "TABLE public.total";
  private static final List<String> SCHEMAS = List.of("a", "b");

  private static final List<String> CREATIONS =
      List.of(
          "CREATE TABLE {s}.t (id int PRIMARY KEY, n int); INSERT INTO {s}.t SELECT generate_series(1, 9), {n}",
          "CREATE OR REPLACE FUNCTION {s}.f(int8) RETURNS int8 LANGUAGE sql IMMUTABLE AS 'SELECT $1 + {n}'",
          "CREATE TYPE {s}.kind AS ENUM ('{n}'); CREATE VIEW {s}.kinds AS SELECT"
              + " unnest(enum_range(NULL::{s}.kind))",
          "CREATE OR REPLACE VIEW {s}.rate AS SELECT {n} AS n",
          "CREATE OR REPLACE VIEW {s}.v AS SELECT {s}.f(id) + {n} AS n FROM {s}.t",
          "CREATE OR REPLACE FUNCTION {s}.g() RETURNS int8 LANGUAGE plpgsql STABLE AS 'BEGIN RETURN {n} + (SELECT sum(n) FROM {s}.rate); END'");

  private static final List<String> CHANGES =
      List.of(
          "UPDATE {s}.t SET n = n + {n} WHERE id > {n} % 9; UPDATE public.ledger SET n = {n}",
          "DELETE FROM {s}.t WHERE id = {n} % 9",
          "INSERT INTO {s}.t (id, n) VALUES ({n}, {n})",
          "ALTER TABLE {s}.t DROP n, ADD n int DEFAULT {n}",
          "ALTER TABLE {s}.t ADD c{n} int",
          "DROP TABLE {s}.t CASCADE",
          "ALTER TYPE {s}.kind ADD VALUE '{n}'",
          "DROP VIEW {s}.rate",
          "DROP VIEW {s}.v",
          "DROP FUNCTION {s}.f(int8) CASCADE",
          "CREATE OR REPLACE FUNCTION {s}.f(int) RETURNS int8 RETURN {n}",
          "ALTER VIEW {s}.v RENAME TO x; ALTER VIEW {s}.rate RENAME TO v; ALTER VIEW {s}.x RENAME TO rate",
          "ALTER SCHEMA a RENAME TO x; ALTER SCHEMA b RENAME TO a; ALTER SCHEMA x RENAME TO b");

  private static final List<String> QUERIES =
      Stream.of("a.", "b.", "")
          .flatMap(
              schema ->
                  Stream.of(
                          "sum(n) FROM %st",
                          "sum(n) FROM %sv",
                          "sum(n) FROM %srate",
                          "count(*) FROM %skinds",
                          "%sf(1)",
                          "%sg()")
                      .map(query -> "SELECT '=' || " + query.formatted(schema)))
          .toList();

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "NEW_TO_OLD_SHARDS"})
  void noAnswerChanges(Pairing pairing) throws SQLException {
    Random random = new Random(SEED + pairing.name().hashCode());
    Database source = Servers.newDatabase(pairing.from);
    source.execute(
        "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC; ALTER DEFAULT PRIVILEGES GRANT"
            + " USAGE ON SCHEMAS TO PUBLIC",
        "CREATE TABLE ledger AS SELECT 0 AS n; CREATE VIEW total AS TABLE ledger");
    for (String schema : SCHEMAS) {
      source.execute("CREATE SCHEMA " + schema);
      CREATIONS.forEach(each -> source.execute(fill(each, schema, random)));
    }
    try (Pairing.Running running = pairing.start(source, IS_THOROUGH ? 2 : 1, cluster -> cluster);
        Connection pinning = running.replication().replica().connect()) {
      Replication replication = running.replication();
      Database replica = replication.replica();
      replication.catchUp();
      Map<String, Map<String, String>> cutoffs = new LinkedHashMap<>();
      for (int round = 0; round < ROUNDS; round++) {
        String pin = answer(pinning, "SELECT tidemark.pin()");
        Map<String, String> pinned = answers(source, "");
        boolean isStopped = round % 3 == 1;
        if (isStopped) {
          replication.run().kill();
        }
        migrate(source, random);
        source.execute("SELECT tidemark_cutoff.create('eod')");
        Map<String, String> closed = answers(source, "");
        // Not before the cut-off: a table that is closed there has no rows to keep.
        answer(
            source,
            fill(
                "ALTER TABLE {s}.t ALTER n TYPE int8 USING n + {n}",
                SCHEMAS.get(round % 2),
                random));
        migrate(source, random);
        if (isStopped) {
          replication.run().restart();
        }
        replication.catchUp();

        cutoffs.put(answer(replica, asOf("eod")), closed);
        assertSameOrRefused(replica, pin, pinned);
        for (Map.Entry<String, Map<String, String>> each : cutoffs.entrySet()) {
          assertSameOrRefused(replica, each.getKey(), each.getValue());
          if (IS_THOROUGH || round == ROUNDS - 1) {
            assertExport(replication, pairing, each.getKey(), each.getValue(), false);
          }
        }
      }

      // A pin, and a copy that is rebuilt, have only the tables that have not changed since.
      replication.awaitOpen();
      source.execute("SELECT tidemark_cutoff.create('eod')");
      replication.catchUp();
      String last = answer(replica, asOf("eod"));
      cutoffs.put(last, answers(source, ""));
      String pin = answer(pinning, "SELECT tidemark.pin()");
      for (String each : List.of(CHANGES.get(0), CREATIONS.get(1), "UPDATE ledger SET n = -1")) {
        answer(source, fill(each, "a", random));
      }
      replication.catchUp();
      assertExport(replication, pairing, pin, cutoffs.get(last), false);

      if (running.site().isPresent()) {
        returnEmpty(replication, running.site().get().heads().get(0), -2);
        for (Map.Entry<String, Map<String, String>> each : cutoffs.entrySet()) {
          assertSameOrRefused(replica, each.getKey(), each.getValue());
        }
      }
      if (IS_THOROUGH && running.site().isPresent()) {
        rebuild(replication, running.site().get());
        for (Map.Entry<String, Map<String, String>> each : cutoffs.entrySet()) {
          assertSameOrRefused(replica, each.getKey(), each.getValue());
          boolean isLast = each.getKey().equals(last);
          assertExport(replication, pairing, each.getKey(), each.getValue(), !isLast);
        }
      }
    }
  }

  /** The first copy returns with an empty disk. */
  private static void rebuild(Replication replication, Site site) {
    Copies.awaitFollowing(replication.cluster());
    Site.Server lost = site.copies().get(0);
    returnEmpty(replication, lost, -3);
    eventually(
        () ->
            assertThat(
                    Replication.refusal(
                        lost.database(), "SELECT 1 / count(*) FROM tidemark_data.cutoff"))
                .isEmpty());
    Copies.awaitFollowing(replication.cluster());
  }

  private static void returnEmpty(Replication replication, Site.Server lost, int mark) {
    lost.postgres().halt();
    lost.wipe();
    lost.postgres().restart();
    replication.source().execute("UPDATE ledger SET n = " + mark);
    eventually(
        () ->
            assertThat(answer(replication.replica(), AS_READER + UNCHANGED))
                .isEqualTo(Integer.toString(mark)));
  }

  private static void assertExport(
      Replication replication,
      Pairing pairing,
      String lsn,
      Map<String, String> recorded,
      boolean mayRefuse)
      throws SQLException {
    try (Scratch scratch = Scratch.create("export")) {
      Path file = scratch.folder().resolve("export.sql");
      ChildProcess export =
          replication.cluster().command("export", "--as-of=" + lsn, "--file=" + file);
      int code = export.awaitExit(Replication.TIMEOUT);
      if (mayRefuse && code != 0) {
        assertThat(export.log()).contains("--exclude");
        assertThat(file).doesNotExist();
        return;
      }
      assertThat(code).as(export::log).isZero();
      Database archive = Servers.newDatabase(pairing.from);
      archive.execute("ALTER DATABASE %s OWNER TO %s".formatted(archive.name(), OWNER));
      Exports.restore(scratch, file, archive, "SET SESSION AUTHORIZATION " + OWNER);
      assertThat(answers(archive, "SET ROLE %s; ".formatted(OWNER)))
          .as("the export at %s", lsn)
          .isEqualTo(recorded);
    }
  }

  /** A statement that does not fit the schema fails, and changes nothing. */
  private static void migrate(Database source, Random random) {
    for (int i = 0; i < STATEMENTS_IN_A_ROW; i++) {
      List<String> kind = random.nextBoolean() ? CREATIONS : CHANGES;
      answer(
          source,
          fill(kind.get(random.nextInt(kind.size())), SCHEMAS.get(random.nextInt(2)), random));
    }
  }

  private static String fill(String template, String schema, Random random) {
    return template.replace("{s}", schema).replace("{n}", Integer.toString(random.nextInt(1000)));
  }

  private static void assertSameOrRefused(
      Database replica, String lsn, Map<String, String> recorded) throws SQLException {
    Map<String, String> now = answers(replica, AS_READER + asOf(lsn));
    assertThat(now.get(UNCHANGED))
        .as("what is unchanged, at %s", lsn)
        .isEqualTo(recorded.get(UNCHANGED));
    for (String query : QUERIES) {
      if (!REFUSALS.contains(now.get(query))) {
        assertThat(now.get(query)).as("%s at %s", query, lsn).isEqualTo(recorded.get(query));
      }
    }
  }

  private static Map<String, String> answers(Database database, String first) throws SQLException {
    Map<String, String> answers = new TreeMap<>();
    try (Connection reader = database.connect()) {
      answers.put(UNCHANGED, answer(reader, first + "SET search_path = a, b; " + UNCHANGED));
      QUERIES.forEach(query -> answers.put(query, answer(reader, query)));
    }
    return answers;
  }
}
