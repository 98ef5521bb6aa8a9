package tidemark.it.reading;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.refusal;
import static tidemark.it.reading.RestoredDatabaseTest.run;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.it.fixture.OwnRoles;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.Tools;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Postgres.Version;

/** A replica that is restored from a dump gives each role what it gave it before. */
class RestoredObjectsTest {
  @Test
  void alsoWithoutOwnersAndPrivileges(@TempDir Path folder)
      throws IOException, InterruptedException {
    try (OwnRoles bank = OwnRoles.start(Version.OLDEST, Version.OLDEST, 0)) {
      bank.onBoth("CREATE ROLE ann LOGIN");
      bank.migrate(
          """
          CREATE TABLE loans (id int PRIMARY KEY); INSERT INTO loans VALUES (1); CREATE TYPE grade AS ENUM ('a');
          CREATE TYPE pair AS (low int, high int); CREATE FUNCTION secret() RETURNS int RETURN 1;
          CREATE FUNCTION twice(int) RETURNS int IMMUTABLE RETURN $1 * 2; REVOKE ALL ON FUNCTION secret FROM PUBLIC;
          CREATE VIEW grades AS SELECT id, 'a'::grade, (1, 2)::pair AS pair FROM loans; GRANT SELECT ON loans, grades TO ann
          """);
      bank.replica()
          .execute(
              """
              CREATE TABLE limits AS SELECT grade, pair, 5 AS amount FROM grades; CREATE INDEX ON limits (twice(amount));
              CREATE VIEW exposure AS SELECT twice(amount) FROM grades JOIN limits USING (grade, pair)
              """);

      String functions =
          "CREATE OR REPLACE FUNCTION cap(n int) RETURNS int RETURN n * %d; CREATE AGGREGATE %s(int) (SFUNC = int4pl, STYPE = int)";
      bank.migrate(functions.formatted(2, "total"));
      bank.replica()
          .execute(
              "CREATE TABLE capped (n int CHECK ((cap(n) = 2) IS TRUE)); INSERT INTO capped VALUES (1); CREATE VIEW caps AS SELECT total(cap(1))");
      bank.migrate("DROP AGGREGATE total(int); " + functions.formatted(3, "tally"));

      bank.replication().run().kill();
      String dump = folder.resolve("dump").toString();
      String uri = bank.replica().uri();
      run(folder, Tools.require("pg_dump").toString(), "--format=custom", "--file=" + dump, uri);
      bank.site()
          .servers()
          .get(0)
          .postgres()
          .database("postgres")
          .execute("DROP DATABASE bank WITH (FORCE)", "CREATE DATABASE bank");
      run(
          folder,
          Tools.require("pg_restore").toString(),
          "--no-owner",
          "--no-acl",
          "--dbname=" + uri,
          dump);
      bank.replication().run().restart();
      bank.replication().awaitOpen();

      assertThat(bank.as("postgres", "TABLE exposure")).isEqualTo("10");
      assertThat(bank.as("postgres", "TABLE capped")).isEqualTo("1");
      assertThat(bank.as("postgres", "TABLE caps")).isEqualTo("42883");
      assertThat(bank.as("ann", "TABLE loans; TABLE grades; SELECT twice(1)")).isEqualTo("1,1,2");
      assertThat(bank.as("ann", "SELECT secret()")).isEqualTo("42501");
      assertThat(bank.as("ann", "SELECT proowner::regrole FROM pg_proc WHERE proname = 'twice'"))
          .isEqualTo("app");

      restoresWithItsDatabase(bank, folder);
      restoresInOneTransactionOnANewServer(bank, folder);
    }
  }

  /** The script makes the database read-only, and then connects to it. */
  private static void restoresWithItsDatabase(OwnRoles bank, Path folder)
      throws IOException, InterruptedException {
    String isReadOnly = "SHOW default_transaction_read_only";
    bank.replica().execute("ALTER ROLE postgres IN DATABASE bank SET work_mem = '5MB'");
    assertThat(bank.as("postgres", isReadOnly + "; SHOW work_mem")).isEqualTo("5MB,on");
    bank.replication().run().kill();
    String dump = "--file=" + folder.resolve("script");
    run(folder, Tools.require("pg_dump").toString(), "--create", dump, bank.replica().uri());
    Database other = bank.site().servers().get(0).postgres().database("postgres");
    other.execute("DROP DATABASE bank WITH (FORCE)");

    run(
        folder,
        "env",
        "PGOPTIONS=",
        Tools.require("psql").toString(),
        "--no-psqlrc",
        "--set=ON_ERROR_STOP=1",
        dump,
        other.uri());

    bank.replication().run().restart();
    bank.replication().awaitOpen();
    assertThat(bank.as("postgres", "TABLE exposure")).isEqualTo("10");
    assertThat(bank.as("postgres", isReadOnly + "; SHOW work_mem")).isEqualTo("5MB,on");
  }

  /** That server has not come to the transaction that published last. */
  private static void restoresInOneTransactionOnANewServer(OwnRoles bank, Path folder)
      throws IOException, InterruptedException {
    bank.replica()
        .execute(
            """
            CREATE MATERIALIZED VIEW loan_count AS SELECT count(*) FROM loans; ALTER MATERIALIZED VIEW loan_count OWNER TO ann;
            DO 'BEGIN FOR i IN 1..3000 LOOP BEGIN UPDATE limits SET amount = amount; EXCEPTION WHEN no_data_found THEN END; END LOOP; END'
            """);
    bank.migrate("INSERT INTO loans VALUES (2)");
    String dump = "--file=" + folder.resolve("script");
    run(folder, Tools.require("pg_dump").toString(), dump, bank.replica().uri());
    try (Postgres server = Servers.small(Version.OLDEST)) {
      Database restored = server.createDatabase("bank");
      bank.replica()
          .rows("SELECT format('CREATE ROLE %I', rolname) FROM pg_roles WHERE oid >= 16384")
          .forEach(restored::execute);
      restored.execute("GRANT pg_read_all_data TO tidemark_views");

      run(
          folder,
          Tools.require("psql").toString(),
          "--no-psqlrc",
          "--set=ON_ERROR_STOP=1",
          "--single-transaction",
          dump,
          restored.uri());

      assertThat(restored.value("TABLE loan_count")).isEqualTo("2");
      assertThat(refusal(restored, "SET check_function_bodies = off; TABLE loans"))
          .isEqualTo("40001");
    }
  }
}
