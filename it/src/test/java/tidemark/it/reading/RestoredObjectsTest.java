package tidemark.it.reading;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.reading.RestoredDatabaseTest.run;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.it.fixture.OwnRoles;
import tidemark.it.fixture.Tools;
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
    }
  }
}
