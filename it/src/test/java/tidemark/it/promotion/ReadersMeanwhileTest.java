package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.TIMEOUT;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.promotion.Drill.answer;

import java.time.Instant;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;

/** Readers whose rights come from others, before a promotion has made the source's grants. */
class ReadersMeanwhileTest {
  private static final String SCHEMA =
      """
      CREATE TABLE cards AS SELECT 1 AS id, 2 AS "home branch", 1234 AS pin; CREATE TABLE loans AS SELECT 3 AS id, 4 AS rate;
      GRANT SELECT ON cards, loans TO analyst WITH GRANT OPTION; GRANT SELECT (id) ON cards, loans TO teller;
      CREATE FUNCTION pins() RETURNS int8 STABLE SECURITY DEFINER LANGUAGE sql AS 'SELECT count(pin) FROM public.cards';
      CREATE FUNCTION caller() RETURNS text STABLE SECURITY DEFINER RETURN current_user::text;
      CREATE FUNCTION doubled(int) RETURNS int IMMUTABLE SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN RETURN 2 * $1; END';
      CREATE FUNCTION code(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN public.doubled($1); END';
      CREATE UNIQUE INDEX ON loans (code(id)); COMMENT ON TABLE loans IS 'This comes between the routines and the grants';
      CREATE TYPE grade AS ENUM ('low', 'high'); CREATE DOMAIN percent AS int CHECK (VALUE <= 100); CREATE TYPE mark AS (grade grade, share percent);
      CREATE FUNCTION plus(int, int) RETURNS int IMMUTABLE STRICT RETURN $1 + $2; CREATE AGGREGATE total(int) (SFUNC = plus, STYPE = int);
      CREATE FUNCTION charge(loans) RETURNS int STABLE LANGUAGE sql AS 'SELECT $1.rate';
      CREATE FUNCTION all_loans() RETURNS SETOF loans STABLE LANGUAGE sql AS 'SELECT 3, 4';
      CREATE TYPE unused AS ENUM (); CREATE VIEW grades AS SELECT id, 'low'::grade AS grade FROM loans; GRANT SELECT ON grades TO teller;
      SET ROLE analyst; GRANT SELECT ("home branch") ON cards TO teller; GRANT SELECT ON loans TO teller
      """;

  private static final String OWN_OBJECTS =
      """
      BEGIN READ WRITE; CREATE VIEW mine.pins AS SELECT pins(); CREATE VIEW mine.code AS SELECT code(2);
      CREATE TABLE mine.notes (id int CHECK (code(id) > 0), who text DEFAULT caller()); CREATE INDEX ON mine.notes (code(id));
      CREATE TABLE mine.marks AS SELECT ('low', 5)::mark AS mark, 7::percent AS weight; CREATE VIEW mine.lows AS SELECT id FROM grades WHERE grade = 'low';
      CREATE VIEW mine.charges AS SELECT total(charge(l)) FROM all_loans() l; COMMIT
      """;

  private static final String LINGER =
      """
      CREATE FUNCTION public.linger() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
        PERFORM pg_sleep(2) FROM pg_event_trigger_ddl_commands() WHERE object_identity = 'public.loans';
      END $$;
      CREATE EVENT TRIGGER linger ON ddl_command_end WHEN TAG IN ('COMMENT') EXECUTE FUNCTION public.linger();
      ALTER EVENT TRIGGER linger ENABLE ALWAYS
      """;

  /** To be retried, or a routine that is yet to be made. */
  private static final String NO_ANSWER = "(08|40|57)...|42883";

  @SideBySide
  @Test
  void passedOnColumnsAndDefinersRoutinesAnswerRightlyOrNotAtAll() {
    try (Drill drill = new Drill(Postgres.Version.OLDEST, Postgres.Version.DEFAULT)) {
      drill.follow(SCHEMA);
      Database site = drill.second();
      site.execute(LINGER, "CREATE SCHEMA mine AUTHORIZATION teller");
      eventually(() -> assertThat(answer(site, "teller", OWN_OBJECTS)).isEmpty());
      Map<String, String> expected =
          Map.of(
              "SELECT id + \"home branch\" FROM cards", "3",
              "SELECT pin FROM cards", "42501",
              "SELECT id + rate FROM loans", "7",
              "SELECT pins()", "1",
              "SELECT caller()", "keeper");
      eventually(() -> assertThat(answer(site, "teller", "SELECT rate FROM loans")).isEqualTo("4"));

      ChildProcess command = drill.cluster().command("promote", "--yes");
      Set<String> wrong = new HashSet<>();
      Instant deadline = Instant.now().plus(TIMEOUT);
      while (command.isAlive() && Instant.now().isBefore(deadline)) {
        expected.forEach(
            (query, due) -> {
              String got = answer(site, "teller", query);
              if (!due.equals(got) && !String.valueOf(got).matches(NO_ANSWER)) {
                wrong.add(query + ": " + got);
              }
            });
      }
      assertThat(command.isAlive()).as(command::log).isFalse();
      finish(command, 0);

      assertThat(wrong).isEmpty();
      expected.forEach((query, due) -> assertThat(answer(site, "teller", query)).isEqualTo(due));
      assertThat(site.value("SELECT prosrc FROM pg_proc WHERE proname = 'pins'"))
          .isEqualTo("SELECT count(pin) FROM public.cards");
      assertThat(answer(site, "keeper", "REVOKE SELECT ON cards, loans FROM analyst CASCADE"))
          .isEmpty();
      assertThat(
              site.rows(
                  "SELECT table_name, column_name FROM information_schema.column_privileges"
                      + " WHERE grantee = 'teller' AND grantor = 'keeper' AND table_name <> 'grades'"))
          .containsOnly("cards|id", "loans|id");
      assertOwnObjectsCallTheSourcesRoutines(site);
      assertOwnObjectsHaveTheSourcesTypes(site);
    }
  }

  private static void assertOwnObjectsCallTheSourcesRoutines(Database site) {
    assertThat(answer(site, "teller", "TABLE mine.pins")).isEqualTo("1");
    assertThat(answer(site, "teller", "TABLE mine.charges")).isEqualTo("4");
    assertThat(answer(site, "teller", "INSERT INTO mine.notes VALUES (1) RETURNING who"))
        .isEqualTo("keeper");
    String release =
        "REVOKE ALL ON FUNCTION pins FROM PUBLIC; CREATE OR REPLACE FUNCTION code(int) RETURNS int IMMUTABLE RETURN 5 * $1";
    assertThat(answer(site, "keeper", release)).isEmpty();

    assertThat(answer(site, "teller", "TABLE mine.pins")).isEqualTo("42501");
    assertThat(answer(site, "teller", "TABLE mine.code")).isEqualTo("10");
  }

  private static void assertOwnObjectsHaveTheSourcesTypes(Database site) {
    assertThat(answer(site, "teller", "TABLE mine.lows")).isEqualTo("3");
    assertThat(
            answer(
                site, "teller", "SELECT weight FROM mine.marks, grades WHERE grade = (mark).grade"))
        .isEqualTo("7");
    assertThat(answer(site, "teller", "UPDATE mine.marks SET weight = 101")).isEqualTo("23514");
    assertThat(answer(site, "keeper", "ALTER TYPE grade ADD VALUE 'top'; DROP TYPE unused"))
        .isEmpty();
    assertThat(site.rows("SELECT typname FROM pg_type WHERE typname ~ '^(_tm_replaced|replica)_'"))
        .isEmpty();
  }
}
