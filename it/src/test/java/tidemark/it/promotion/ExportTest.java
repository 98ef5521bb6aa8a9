package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Exports.restore;
import static tidemark.it.fixture.Replication.contents;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.it.fixture.Copies;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Scratch;

/** An export restores into an ordinary database, with what a promotion would have. */
class ExportTest {
  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "NEW_TO_OLD_SHARDS"})
  void itHasTheSourcesSchemaAndRowsAtOneLsn(Pairing pairing) {
    Database source = Servers.newDatabase(pairing.from);
    ShopWorkload.shop(source);
    try (Pairing.Running running = pairing.start(source);
        Scratch scratch = Scratch.create("export")) {
      Replication replication = running.replication();
      LocalCluster cluster = replication.cluster();
      Path file = scratch.folder().resolve("export.sql");
      replication.catchUp();
      source.execute("SELECT tidemark_cutoff.create('eod')");
      Map<String, String> then = contents(source, source);
      source.execute(
          "DELETE FROM counter",
          "CREATE TABLE later (id int)",
          "CREATE VIEW of_later AS TABLE later",
          "CREATE FUNCTION twice(int) RETURNS int RETURN 2 * $1; CREATE OPERATOR ## (RIGHTARG = int, FUNCTION = twice)",
          "CREATE TYPE side AS ENUM ('debit'); CREATE CAST (side AS name) WITH INOUT; CREATE VIEW doubled AS SELECT ## 2");
      replication.catchUp();

      finish(cluster.command("export", "--as-of=never", "--file=" + file), 1);
      assertThat(file).doesNotExist();
      finish(cluster.command("export", "--as-of=eod", "--privileges", "--file=" + file), 0);
      Database atCutoff = restore(scratch, file, Servers.newDatabase(pairing.from));
      assertThat(finish(cluster.command("export", "--exclude=public.later", "--file=" + file), 0))
          .contains("Left out: view public.of_later");
      Database present = restore(scratch, file, Servers.newDatabase(pairing.to));

      assertThat(present.value("TABLE doubled")).isEqualTo("4");
      source.execute(
          "DROP TABLE later CASCADE; DROP FUNCTION twice CASCADE; DROP TYPE side CASCADE");
      assertThat(contents(atCutoff, source)).isEqualTo(then);
      assertThat(contents(present, source)).isEqualTo(contents(source, source)).isNotEqualTo(then);
      Promotions.assertSameSchema(atCutoff, source);
    }
  }

  @SideBySide
  @Test
  void anOrdinaryOwnerRestoresItAndGetsTheSourcesAnswers() {
    Database source = Servers.newDatabase();
    source.execute(
        """
        CREATE TYPE amount AS (value numeric, currency text);
        CREATE FUNCTION amount(numeric, text) RETURNS amount LANGUAGE sql AS 'SELECT $1, $2';
        CREATE FUNCTION fee(a numeric, rate numeric) RETURNS numeric RETURN a * rate;
        CREATE FUNCTION fee(a numeric) RETURNS numeric RETURN fee(a, 0.01); CREATE FUNCTION fee() RETURNS numeric RETURN fee(100);
        CREATE TEXT SEARCH CONFIGURATION plain (COPY = english);
        CREATE TABLE loans (id int PRIMARY KEY, memo text, sum amount); INSERT INTO loans VALUES (1, 'rent');
        CREATE INDEX ON loans USING gin (to_tsvector('plain', memo));
        CREATE FUNCTION amount(int) RETURNS amount RETURN (SELECT sum FROM loans WHERE id = $1);
        ALTER TABLE loans ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY whole ON loans USING (true);
        CREATE VIEW open_loans AS SELECT id FROM loans; CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM open_loans;
        CREATE MATERIALIZED VIEW cached AS SELECT id FROM loans; CREATE OR REPLACE VIEW open_loans AS TABLE cached;
        CREATE MATERIALIZED VIEW day AS SELECT (timestamptz '2026-01-01 23:30+00')::date::text;
        CREATE EXTENSION citext; CREATE TABLE mails AS SELECT 'A'::citext AS mail;
        CREATE VIEW banned AS SELECT count(*) FROM mails JOIN (SELECT 'a'::citext AS mail) list USING (mail);
        CREATE TYPE desk AS ENUM ('a', 'b', 'c', 'd', 'e', 'f', 'g', 'h', 'i', 'j', 'k', 'l');
        CREATE TABLE limits (desk desk PRIMARY KEY) PARTITION BY HASH (desk);
        CREATE TABLE limits_0 PARTITION OF limits FOR VALUES WITH (MODULUS 2, REMAINDER 0);
        CREATE TABLE limits_1 PARTITION OF limits FOR VALUES WITH (MODULUS 2, REMAINDER 1);
        INSERT INTO limits SELECT unnest(enum_range(NULL::desk));
        CREATE FUNCTION desk_of(int) RETURNS desk RETURN 'b'::desk; CREATE FUNCTION desk_of(date) RETURNS desk RETURN 'c'::desk;
        CREATE CAST (int AS desk) WITH FUNCTION desk_of(int)
        """);
    source.execute("ALTER DATABASE %s SET timezone = 'Europe/Berlin'".formatted(source.name()));
    try (Replication replication = Replication.between(source, Servers.newDatabase());
        Scratch scratch = Scratch.create("export")) {
      Path file = scratch.folder().resolve("export.sql");
      replication.catchUp();
      assertThat(finish(replication.cluster().command("export", "--file=" + file), 0))
          .contains("Left out: index public.loans_to_tsvector");

      Database archive = Servers.newDatabase();
      archive.execute("ALTER DATABASE %s OWNER TO pg_checkpoint".formatted(archive.name()));
      restore(scratch, file, archive, "SET ROLE pg_checkpoint");

      String answers =
          "SELECT 1::desk, fee(), amount(1, 'EUR'), (TABLE total), (TABLE banned), (SELECT count(*)"
              + " FROM limits)";
      assertThat(archive.rows(answers)).isEqualTo(source.rows(answers));
      assertThat(archive.value("TABLE day")).isEqualTo("2026-01-02");
    }
  }

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"NEW_TO_OLD", "OLD_TO_NEW_SHARDS"})
  void itHasTheTablesOfTheCutoffAfterAnyMigration(Pairing pairing) throws SQLException {
    try (Postgres server = Servers.small(pairing.from);
        Scratch scratch = Scratch.create("export")) {
      Database source = server.createDatabase("source");
      for (String table : List.of("retyped", "replaced", "reshaped")) {
        source.execute(
            "CREATE TABLE %1$s (id serial PRIMARY KEY, n int, note text); INSERT INTO %1$s (n, note) SELECT -id, repeat('%1$s', 30) FROM generate_series(1, %2$d) id"
                .formatted(table, table.equals("retyped") ? 40_000 : 9));
      }
      source.execute(
          "CREATE TABLE restarted (id serial PRIMARY KEY); INSERT INTO restarted SELECT FROM"
              + " generate_series(1, 50000)");
      source.execute(
          "CREATE TABLE widened (id int PRIMARY KEY, n int, wide int8, a text, b text, naive"
              + " timestamp, zoned timestamptz)",
          "INSERT INTO widened VALUES (1, 2, 3, 'a ', 'b', '2026-01-01 23:30', '2026-01-01"
              + " 23:30+02')");
      source.execute(
          """
          CREATE TYPE kind AS ENUM ('a', 'b'); CREATE TYPE grade AS ENUM ('low', 'high'); CREATE TYPE pair AS (a int, g grade);
          CREATE DOMAIN cents AS numeric(10, 2); CREATE TYPE mood AS ENUM ('glad'); CREATE TYPE span AS RANGE (subtype = int);
          CREATE TABLE typed (id int PRIMARY KEY, k kind, g grade[], p pair, s span);
          INSERT INTO typed VALUES (1, 'a', '{low}', '(1,high)', '[1,2)');
          CREATE TABLE untyped (id int PRIMARY KEY, m mood, c cents, n int); INSERT INTO untyped VALUES (1, 'glad', 1.5, 2)
          """);
      try (Pairing.Running running = pairing.start(source, cluster -> cluster.channels(4))) {
        Replication replication = running.replication();
        Path file = scratch.folder().resolve("export.sql");
        replication.catchUp();
        source.execute("SELECT tidemark_cutoff.create('eod')");
        Map<String, String> then = contents(source, source);
        try (OpenTransaction batch =
            OpenTransaction.on(source, "BEGIN; UPDATE retyped SET n = 0")) {
          running.copies().forEach(copy -> Copies.awaitWrittenEarly(copy, "retyped"));
          batch.execute("COMMIT");
        }
        replication.assertSameAfter(
            "ALTER TABLE retyped ALTER n TYPE bigint",
            "ALTER TABLE reshaped DROP n; ALTER TABLE reshaped RENAME note TO memo; ALTER TABLE reshaped ADD n int DEFAULT 7",
            "UPDATE reshaped SET memo = ''; ALTER TABLE reshaped RENAME TO other",
            "TRUNCATE restarted RESTART IDENTITY; INSERT INTO restarted DEFAULT VALUES",
            "ALTER TABLE widened DROP n; ALTER TABLE widened RENAME wide TO n",
            "ALTER TABLE widened RENAME a TO c; ALTER TABLE widened RENAME b TO a; ALTER TABLE"
                + " widened RENAME c TO b",
            "SET timezone = UTC; ALTER TABLE widened ALTER naive TYPE timestamptz, ALTER zoned TYPE"
                + " timestamp, ALTER b TYPE varchar",
            "ALTER TYPE kind RENAME TO sort; CREATE TYPE kind AS ENUM ('b'); ALTER TYPE span RENAME TO gap",
            "ALTER TYPE grade RENAME VALUE 'low' TO 'x'; ALTER TYPE grade RENAME VALUE 'high' TO 'low'",
            "ALTER TYPE pair DROP ATTRIBUTE a, ADD ATTRIBUTE b text",
            "DROP TYPE mood CASCADE; DROP DOMAIN cents CASCADE",
            "DROP TABLE replaced; CREATE VIEW replaced AS SELECT 1 AS id, 2 AS n, 'a view' AS note");
        running
            .copies()
            .forEach(
                copy ->
                    replication.awaitRows(
                        copy, "SELECT lsn FROM tidemark_data.catalog WHERE revert <> ''"));

        finish(replication.cluster().command("export", "--as-of=eod", "--file=" + file), 0);
        Database archive = restore(scratch, file, server.createDatabase("archive"));
        assertThat(contents(archive, archive)).isEqualTo(then);
        assertThat(archive.value("SELECT nextval('restarted_id_seq') > 50000")).isEqualTo("t");
        assertThat(finish(replication.cluster().command("cutoff", "list"), 0))
            .contains("public.retyped");

        source.execute("SELECT tidemark_cutoff.drop('eod')");
        running
            .copies()
            .forEach(
                copy ->
                    replication.awaitRows(
                        copy, "SELECT count(*) FROM pg_class WHERE relname ^@ 'versions_'", "6"));
      }
    }
  }

  /** A lock holds the export between its tables. */
  @SideBySide
  @Test
  void itStaysAtItsLsnWhenTheNameMoves() throws SQLException {
    try (Postgres server = Servers.small(Postgres.Version.DEFAULT);
        Scratch scratch = Scratch.create("export")) {
      Database source = Servers.newDatabase();
      source.execute(
          "CREATE TABLE debits AS SELECT 1 AS n; CREATE TABLE held (); CREATE TABLE postings AS TABLE debits");
      try (Replication replication =
          Replication.between(source, server.createDatabase("replica"))) {
        Path file = scratch.folder().resolve("export.sql");
        replication.catchUp();
        replication.assertSameAfter("SELECT tidemark_cutoff.create('eod')");
        Map<String, String> then = contents(source, source);
        ChildProcess export;
        try (OpenTransaction holder =
            OpenTransaction.on(
                replication.replica(), "BEGIN; ALTER VIEW held RESET (check_option)")) {
          export = replication.cluster().command("export", "--as-of=eod", "--file=" + file);
          replication.awaitRows(
              replication.replica(),
              "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'relation' AND application_name = 'tidemark reader'",
              "t");
          source.execute(
              "UPDATE debits SET n = 2; UPDATE postings SET n = 2; SELECT tidemark_cutoff.create('eod')");
          replication.awaitRows(replication.replica(), "TABLE postings", "2");
          holder.execute("ROLLBACK");
        }

        finish(export, 0);
        assertThat(contents(restore(scratch, file, server.createDatabase("archive")), source))
            .isEqualTo(then);
      }
    }
  }
}
