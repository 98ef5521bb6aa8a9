package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;
import static tidemark.it.promotion.Promotions.onOneServer;
import static tidemark.it.promotion.Promotions.promote;
import static tidemark.it.promotion.Promotions.whatIsLeftOut;

import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;
import tidemark.node.command.promote.PromotionReport;

/** A promotion takes no object of the replica's for the source's, and widens nobody's rights. */
class NamesakesTest {
  private static final String MALLORY =
      "CREATE ROLE mallory; GRANT CREATE ON SCHEMA public TO mallory;";

  @SideBySide
  @Test
  void theKeyOfADisplacedTableIsRefusedBeforeTheFence() {
    String table = "CREATE TABLE limits (id int PRIMARY KEY)";
    onOneServer(
        MALLORY,
        replication -> {
          Database replica = replication.replica();
          replica.execute("GRANT CREATE ON SCHEMA public TO mallory; SET ROLE mallory; " + table);
          replication.assertSameAfter(table);

          assertThat(finish(replication.cluster().command("promote", "--dry-run"), 1))
              .contains("index public.limits_pkey on the replica");

          replica.execute("ALTER INDEX limits_pkey RENAME TO hers");
          assertThat(promote(replication.cluster()).leftOut()).isEmpty();
        });
  }

  @SideBySide
  @Test
  void soIsAChildsPlainColumnWithTheNameOfItsParentsGeneratedOne() {
    onOneServer(
        """
        CREATE TABLE loans (id int); CREATE TABLE past (fee int) INHERITS (loans);
        ALTER TABLE loans ADD fee int GENERATED ALWAYS AS (id + 1) STORED
        """,
        replication -> {
          assertThat(finish(replication.cluster().command("promote", "--dry-run"), 1))
              .contains("public.past cannot inherit from public.loans");

          replication.assertSameAfter("ALTER TABLE past NO INHERIT loans");
          assertThat(promote(replication.cluster()).leftOut()).isEmpty();
        });
  }

  @SideBySide
  @Test
  void aStrangersNamesakeIsRefusedBeforeTheFenceAndNeverUsedBehindIt() {
    String schema =
        """
        CREATE TABLE accounts (id int PRIMARY KEY); CREATE VIEW open_accounts AS TABLE accounts;
        CREATE FUNCTION fee(int) RETURNS int RETURN 1;
        CREATE OPERATOR === (FUNCTION = int4eq, LEFTARG = int, RIGHTARG = int);
        CREATE VIEW never AS SELECT 1 === 1 AS same; CREATE VIEW above AS TABLE never
        """;
    onOneServer(
        schema,
        replication -> {
          Database replica = replication.replica();
          replica.execute(
              MALLORY
                  + """
                  DROP VIEW open_accounts; DROP FUNCTION fee;
                  SET ROLE mallory; CREATE VIEW open_accounts AS SELECT rolname FROM pg_authid;
                  CREATE FUNCTION fee(int) RETURNS int RETURN 0
                  """);

          assertThat(finish(replication.cluster().command("promote", "--yes"), 1))
              .contains("view public.open_accounts on the replica", "function public.fee(integer)");
          assertThat(finish(replication.cluster().command("promote", "--yes", "--source-lost"), 1))
              .contains("view public.open_accounts on the replica");
          assertThat(replica.value("SELECT to_regclass('tidemark.promotion') IS NULL"))
              .isEqualTo("t");
          replication.assertSameAfter("INSERT INTO accounts VALUES (1)");

          replica.execute("DROP VIEW open_accounts; DROP FUNCTION fee");
          promote(replication.cluster());
          replica.execute(
              """
              SET ROLE mallory; CREATE VIEW never AS SELECT false AS same;
              CREATE OPERATOR === (FUNCTION = int4ne, LEFTARG = int, RIGHTARG = int)
              """);
          PromotionReport again = promote(replication.cluster());

          assertThat(whatIsLeftOut(again)).contains("view public.never", "view public.above");
          assertThat(replica.value("SELECT viewowner FROM pg_views WHERE viewname = 'never'"))
              .isEqualTo("mallory");
          assertThat(refusal(replica, "TABLE above")).isEqualTo("42P01");
        });
  }

  @SideBySide
  @Test
  void swappedSchemasGiveNoTableAnothersReaders() {
    String swap =
        "ALTER SCHEMA a RENAME TO c; ALTER SCHEMA b RENAME TO a; ALTER SCHEMA c RENAME TO b";
    onOneServer(
        """
        CREATE SCHEMA a AUTHORIZATION pg_checkpoint; CREATE SCHEMA b AUTHORIZATION pg_checkpoint;
        CREATE TABLE a.t (id int PRIMARY KEY); CREATE TABLE b.t AS SELECT 42 AS id
        """,
        replication -> {
          Database replica = replication.replica();
          replica.execute(
              "ALTER SCHEMA a OWNER TO pg_checkpoint; ALTER SCHEMA b OWNER TO pg_checkpoint",
              "GRANT SELECT ON a.t TO pg_checkpoint",
              swap);

          PromotionReport report = promote(replication.cluster());
          assertThat(refusal(replica, "SET ROLE pg_checkpoint; SELECT 1 / (id - 42) FROM b.t"))
              .isNotEqualTo("22012");
          assertThat(report.toString()).contains("give it that name again");

          replica.execute(swap);
          promote(replication.cluster());
          assertThat(replica.value("TABLE b.t")).isEqualTo("42");
          assertThat(refusal(replica, "SET ROLE pg_checkpoint; TABLE b.t")).isEqualTo("42501");
          assertThat(refusal(replica, "SET ROLE pg_checkpoint; TABLE a.t")).isEmpty();
        });
  }

  @SideBySide
  @Test
  void theReplicasOwnObjectsKeepTheirOwnersGrantsAndValues() {
    String schema =
        MALLORY
            + """
            CREATE TABLE accounts (id int PRIMARY KEY, v int); SET ROLE mallory;
            CREATE VIEW salaries AS SELECT 0 AS amount; GRANT SELECT ON salaries TO PUBLIC;
            CREATE DOMAIN grade AS int; CREATE SEQUENCE tickets; SELECT setval('tickets', 500); RESET ROLE;
            CREATE VIEW shown AS TABLE salaries; GRANT SELECT ON shown TO PUBLIC;
            CREATE FUNCTION twice(int) RETURNS int IMMUTABLE RETURN 2 * $1; CREATE INDEX by_v ON accounts (twice(v))
            """;
    onOneServer(
        schema,
        replication -> {
          Database replica = replication.replica();
          replica.execute(
              """
              DROP VIEW shown, salaries; DROP DOMAIN grade;
              CREATE TABLE salaries AS SELECT 42 AS amount; CREATE INDEX by_v ON salaries (amount);
              CREATE DOMAIN grade AS int; CREATE SEQUENCE tickets
              """);
          String grade = replica.value("SELECT 'replica_' || 'grade'::regtype::oid || '_grade'");
          String tickets = replica.value("SELECT 'tickets'::regclass::oid");

          PromotionReport report = promote(replication.cluster());

          SoftAssertions.assertSoftly(
              all -> {
                all.assertThat(refusal(replica, "SET ROLE mallory; TABLE salaries"))
                    .isEqualTo("42501");
                all.assertThat(refusal(replica, "TABLE shown")).isEqualTo("42P01");
                all.assertThat(refusal(replica, "SET ROLE mallory; DROP DOMAIN " + grade))
                    .isEqualTo("42501");
                all.assertThat(replica.value("SELECT nextval(%s)".formatted(tickets)))
                    .isEqualTo("1");
                all.assertThat(replica.value("SELECT nextval('tickets')")).isEqualTo("501");
                all.assertThat(
                        replica.rows("SELECT tablename FROM pg_indexes WHERE indexname = 'by_v'"))
                    .containsExactly("salaries");
                all.assertThat(whatIsLeftOut(report))
                    .contains(
                        "view public.salaries", "a grant on public.salaries", "index public.by_v");
              });
        });
  }

  @SideBySide
  @Test
  void theReplicasOwnFunctionMakesWayUnlessItIsACopyOfTheSources() {
    String copied =
        """
        CREATE FUNCTION twice(int) RETURNS int IMMUTABLE SECURITY DEFINER RETURN 2 * $1;
        CREATE FUNCTION half(int) RETURNS int LANGUAGE sql AS 'SELECT $1 / 2';
        """;
    onOneServer(
        MALLORY
            + copied
            + """
            CREATE FUNCTION "Rate"() RETURNS int RETURN 1; CREATE TABLE loans (id int PRIMARY KEY, rate int DEFAULT "Rate"());
            CREATE FUNCTION fee(int) RETURNS int RETURN 1; ALTER FUNCTION fee OWNER TO mallory
            """,
        replication -> {
          Database replica = replication.replica();
          replica.execute(
              "DROP FUNCTION twice, half, \"Rate\", fee;"
                  + copied
                  + """
                  CREATE FUNCTION "Rate"() RETURNS int RETURN 2; CREATE FUNCTION fee(int) RETURNS text RETURN 'mine';
                  CREATE VIEW mine AS SELECT "Rate"(), fee(0), twice(2), half(2)
                  """);

          PromotionReport report = promote(replication.cluster());

          assertThat(replica.value("TABLE mine")).isEqualTo("2|mine|4|1");
          assertThat(replica.value("INSERT INTO loans VALUES (1) RETURNING rate, fee(0)"))
              .isEqualTo("1|1");
          assertThat(report.leftOut()).isEmpty();
          assertThat(report.text())
              .contains("public.\"Rate\"()", "public.fee(integer)")
              .doesNotContain("twice", "half");
        });
  }

  @SideBySide
  @Test
  void anIndexOfTheSourcesDoesNotFollowTheFunctionThatMakesWay() {
    String bucket = "CREATE FUNCTION bucket(int) RETURNS int IMMUTABLE RETURN $1 / ";
    String indexes =
        "SELECT pg_get_indexdef(indexrelid) FROM pg_index WHERE pg_get_indexdef(indexrelid) ~ 'bucket'";
    onOneServer(
        bucket + "10; CREATE TABLE loans (id int PRIMARY KEY, v int)",
        replication -> {
          Database replica = replication.replica();
          replica.execute("DROP FUNCTION bucket; " + bucket + "7");
          replication.source().execute("CREATE INDEX ON loans (bucket(v))");
          replication.catchUp();
          eventually(() -> assertThat(replica.rows(indexes)).hasSize(2));

          assertThat(promote(replication.cluster()).leftOut()).isEmpty();

          assertThat(replica.rows(indexes)).isEqualTo(replication.source().rows(indexes));
        });
  }

  @SideBySide
  @Test
  void nothingOfTheSourcesCallsAFunctionThatCannotMakeWay() {
    try (Postgres server = Site.smallServer()) {
      Database source = server.createDatabase("source");
      source.execute(
          """
          CREATE ROLE plain LOGIN; CREATE FUNCTION rate() RETURNS int RETURN 1; CREATE FUNCTION fee() RETURNS int RETURN 1;
          CREATE TABLE loans (id int PRIMARY KEY, rate int DEFAULT rate(), fee int DEFAULT fee())
          """);
      Database replica = server.createDatabase("replica");
      replica.execute(
          """
          ALTER DATABASE replica OWNER TO plain; CREATE FUNCTION rate() RETURNS int RETURN 2;
          CREATE FUNCTION fee() RETURNS int RETURN 2; ALTER FUNCTION fee OWNER TO plain
          """);
      String plain = replica.uri().replace("postgres@", "plain@");
      try (Replication replication =
          Replication.between(
              source, replica, cluster -> cluster.set("replica", plain).accept("plain-role"))) {
        replication.catchUp();

        PromotionReport report = promote(replication.cluster());

        assertThat(replica.value("INSERT INTO loans VALUES (1) RETURNING rate IS NULL, fee"))
            .isEqualTo("t|1");
        assertThat(report.text()).doesNotContain("own function public.rate()");
        assertThat(whatIsLeftOut(report)).anyMatch(each -> each.contains("default"));
        replica.execute("ALTER FUNCTION rate RENAME TO my_rate");
        promote(replication.cluster());
        assertThat(replica.value("INSERT INTO loans VALUES (2) RETURNING rate")).isEqualTo("1");
      }
    }
  }

  @SideBySide
  @Test
  void aForeignKeyThatTheSourceDoesNotEnforceIsListed() {
    onOneServer(
        """
        CREATE TABLE accounts (id int PRIMARY KEY); CREATE TABLE cards (id int PRIMARY KEY REFERENCES accounts);
        CREATE TABLE loans (id int PRIMARY KEY REFERENCES accounts); ALTER TABLE loans DISABLE TRIGGER ALL
        """,
        replication ->
            assertThat(whatIsLeftOut(promote(replication.cluster())))
                .containsExactly(
                    "the disabling of the triggers of constraint loans_id_fkey on table public.loans"));
  }

  @SideBySide
  @Test
  void noGrantComesWithoutItsProtection() {
    String schema =
        """
        CREATE ROLE clerk; CREATE ROLE bank; CREATE SCHEMA tidemark_step AUTHORIZATION clerk;
        CREATE TABLE accounts (id int PRIMARY KEY, branch text); INSERT INTO accounts VALUES (1, 'other');
        ALTER TABLE accounts OWNER TO bank, ENABLE ROW LEVEL SECURITY; GRANT SELECT ON accounts TO clerk;
        CREATE POLICY own ON accounts USING (branch = current_user);
        CREATE OPERATOR === (FUNCTION = int4eq, LEFTARG = int, RIGHTARG = int);
        CREATE FUNCTION forbid() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''no''; END';
        CREATE TABLE journal (id int PRIMARY KEY); GRANT INSERT ON journal TO clerk;
        CREATE TRIGGER no_zero BEFORE INSERT ON journal FOR EACH ROW WHEN (new.id === 0) EXECUTE FUNCTION forbid()
        """;
    onOneServer(
        schema,
        replication -> {
          Database replica = replication.replica();
          String insert = "SET ROLE clerk; INSERT INTO journal VALUES (0)";

          PromotionReport report = promote(replication.cluster());

          assertThat(seenBy("clerk", replica, "accounts")).isZero();
          assertThat(refusal(replica, insert)).isEqualTo("42501");
          assertThat(report.text()).contains("it needs trigger no_zero on public.journal");
          replica.execute("CREATE OPERATOR === (FUNCTION = int4eq, LEFTARG = int, RIGHTARG = int)");
          promote(replication.cluster());
          assertThat(refusal(replica, insert)).isEqualTo("P0001");
        });
  }

  @SideBySide
  @Test
  void aFormerViewObeysTheTablesRowSecurityAndGrants() {
    String schema =
        """
        CREATE ROLE clerk; CREATE TABLE accounts (id int PRIMARY KEY, branch text);
        INSERT INTO accounts VALUES (1, 'other'), (2, 'clerk');
        ALTER TABLE accounts ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON accounts USING (branch = current_user);
        GRANT SELECT ON accounts TO clerk
        """;
    onOneServer(
        schema,
        replication -> {
          Database replica = replication.replica();
          replica.execute(
              """
              GRANT ALL ON accounts TO clerk; GRANT CREATE ON SCHEMA public TO clerk;
              SET ROLE clerk; CREATE VIEW mine AS TABLE accounts
              """);

          promote(replication.cluster());

          assertThat(seenBy("clerk", replica, "mine")).isOne();
          assertThat(refusal(replica, "SET ROLE clerk; UPDATE mine SET branch = 'clerk'"))
              .isEqualTo("42501");
        });
  }

  @SideBySide
  @Test
  void aResyncOfAllTakesOverNoViewOfAUsers() {
    onOneServer(
        "CREATE TABLE accounts (id int PRIMARY KEY)",
        replication -> {
          Database replica = replication.replica();
          replication
              .source()
              .execute(
                  "CREATE TABLE salaries AS SELECT 42 AS id; CREATE TABLE bonuses AS TABLE salaries");
          replication.awaitOpen();
          replica.execute(
              "DROP VIEW salaries, bonuses",
              MALLORY
                  + """
                  SET ROLE mallory; CREATE VIEW salaries AS SELECT 0 AS id;
                  CREATE VIEW bonuses AS SELECT 0 AS id WHERE tidemark.guard(); GRANT SELECT ON salaries, bonuses TO PUBLIC
                  """);

          finish(replication.cluster().command("resync", "--all", "--yes"), 0);
          replication.catchUp();

          for (String name : List.of("salaries", "bonuses")) {
            eventually(
                () ->
                    assertThat(refusal(replica, "SET ROLE mallory; TABLE " + name))
                        .isEqualTo("42501"));
            eventually(() -> assertThat(refusal(replica, "TABLE " + name)).isEmpty());
            assertThat(replica.rows("TABLE " + name)).containsExactly("42");
            String own =
                replica.value(
                    "SELECT viewname FROM pg_views WHERE viewowner = 'mallory' AND viewname ~ '_"
                        + name
                        + "$'");
            assertThat(replica.rows("TABLE " + own)).containsExactly("0");
          }
        });
  }

  @SideBySide
  @Test
  void whatIsMadeAsAnotherRoleGetsNoneOfItsDefaultPrivileges() {
    String schema =
        MALLORY
            + """
            SET ROLE mallory; CREATE FUNCTION masked(int) RETURNS int RETURN $1; RESET ROLE;
            CREATE TABLE salaries (amount int PRIMARY KEY); CREATE VIEW payroll AS SELECT masked(amount) FROM salaries
            """;
    onOneServer(
        schema,
        replication -> {
          Database replica = replication.replica();
          replica.execute(
              "SET ROLE mallory; ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO PUBLIC");

          assertThat(promote(replication.cluster()).leftOut()).isEmpty();

          assertThat(refusal(replica, "SET ROLE mallory; TABLE payroll")).isEqualTo("42501");
        });
  }

  @SideBySide
  @Test
  void aSchemaWithTheReplicasOwnObjectsIsNotHandedToAnOrdinaryRole() {
    String schema =
        MALLORY
            + """
            CREATE SCHEMA reports AUTHORIZATION mallory; CREATE SCHEMA hers AUTHORIZATION mallory;
            SET ROLE mallory; CREATE TABLE reports.t (id int PRIMARY KEY); CREATE TABLE hers.t (id int PRIMARY KEY)
            """;
    onOneServer(
        schema,
        replication -> {
          Database replica = replication.replica();
          replica.execute("CREATE TABLE reports.totals ()");

          assertThat(whatIsLeftOut(promote(replication.cluster())))
              .containsExactly("the owner of reports");

          assertThat(refusal(replica, "SET ROLE mallory; DROP TABLE reports.totals"))
              .isEqualTo("42501");
          replica.execute(
              "SET ROLE mallory; INSERT INTO reports.t VALUES (1); DROP SCHEMA hers CASCADE");
        });
  }

  @SideBySide
  @Test
  void neitherAnOverloadNorOwningTheDatabaseGivesAClaimToAFunction() {
    String schema =
        MALLORY
            + """
            CREATE TABLE accounts (id int PRIMARY KEY); CREATE FUNCTION fee(int) RETURNS int SECURITY DEFINER RETURN 1;
            CREATE FUNCTION rate() RETURNS int RETURN 1; SET ROLE mallory; CREATE FUNCTION fee(text) RETURNS int RETURN 0
            """;
    onOneServer(
        schema,
        replication -> {
          Database replica = replication.replica();
          replica.execute(
              """
              DROP FUNCTION fee(int), fee(text), rate; ALTER DATABASE replica OWNER TO mallory; SET ROLE mallory;
              CREATE FUNCTION fee(int) RETURNS int RETURN 0; CREATE FUNCTION fee(text) RETURNS int RETURN 0;
              CREATE FUNCTION rate() RETURNS int RETURN 0; ALTER FUNCTION rate OWNER TO pg_database_owner
              """);

          assertThat(finish(replication.cluster().command("promote", "--yes"), 1))
              .contains("function public.fee(integer) on", "function public.rate() on")
              .doesNotContain("fee(text)");
          replica.execute("DROP FUNCTION fee(int), rate");
          assertThat(promote(replication.cluster()).leftOut()).isEmpty();
        });
  }

  @SideBySide
  @Test
  void noGrantOnAParentOrAViewLeadsToATableWithoutItsTrigger() {
    String schema =
        """
        CREATE ROLE clerk; CREATE OPERATOR === (FUNCTION = int4eq, LEFTARG = int, RIGHTARG = int);
        CREATE FUNCTION forbid() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''no''; END';
        CREATE TABLE journal (id int PRIMARY KEY) PARTITION BY LIST (id);
        CREATE TABLE audited PARTITION OF journal FOR VALUES IN (0); CREATE TABLE others PARTITION OF journal DEFAULT;
        CREATE TRIGGER no_zero BEFORE INSERT ON audited FOR EACH ROW WHEN (new.id === 0) EXECUTE FUNCTION forbid();
        CREATE VIEW entries AS TABLE journal; CREATE VIEW above AS TABLE entries;
        CREATE VIEW inbox AS SELECT 0 AS id; CREATE RULE pass AS ON INSERT TO inbox DO INSTEAD INSERT INTO audited VALUES (new.id);
        GRANT INSERT ON journal, others, above, inbox TO clerk
        """;
    onOneServer(
        schema,
        replication -> {
          Database replica = replication.replica();

          promote(replication.cluster());

          assertThat(
                  Stream.of("journal", "above", "inbox")
                      .map(
                          name ->
                              refusal(
                                  replica,
                                  "SET ROLE clerk; INSERT INTO %s VALUES (0)".formatted(name))))
              .containsExactly("42501", "42501", "42501");
          replica.execute("SET ROLE clerk; INSERT INTO others VALUES (1)");
        });
  }

  private static int seenBy(String role, Database database, String relation) {
    database.execute(
        "SET ROLE %s; SELECT set_config('test.seen', count(*)::text, false) FROM %s; RESET ROLE;"
                .formatted(role, relation)
            + " CREATE TABLE seen AS SELECT current_setting('test.seen')");
    return Integer.parseInt(database.value("TABLE seen"));
  }
}
