package tidemark.it.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.it.fixture.Logins;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.OwnRoles;
import tidemark.it.fixture.Replication;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres.Version;

/** No change of the source's roles leaves a role on the replica more than its namesake has. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ChangedRolesTest {
  private static final String DENIED = "42501";

  /** Shows its second row only to roles that pass its policy. */
  private static final String LIMITED =
      """
      CREATE TABLE %1$s (id int PRIMARY KEY); INSERT INTO %1$s VALUES (1), (2); GRANT SELECT ON %1$s TO PUBLIC;
      ALTER TABLE %1$s ENABLE ROW LEVEL SECURITY;
      CREATE POLICY own ON %1$s USING (id::text IN ('1', current_setting('app.desk', true)))
      """;

  private static final String GRANTED =
      "CREATE TABLE %1$s (id int PRIMARY KEY); INSERT INTO %1$s VALUES (1); GRANT SELECT ON %1$s TO %2$s";

  private OwnRoles bank;

  OwnRoles servers() {
    return OwnRoles.start(Version.NEWEST, Version.NEWEST, 0);
  }

  @BeforeAll
  void start() {
    bank = servers();
  }

  @AfterAll
  void stop() {
    bank.close();
  }

  @Test
  void aDroppedRoleIsRefusedUntilItIsDroppedHereToo() {
    createRole("desk", "");
    createRole("alice", "IN ROLE desk");
    bank.migrate(GRANTED.formatted("trades", "desk"));
    bank.await("alice", "TABLE trades", "1");

    bank.source().execute("REVOKE desk FROM alice; DROP ROLE alice");
    awaitAdvice("DROP ROLE alice");
    assertThat(bank.as("alice", "TABLE trades")).isEqualTo(DENIED);

    bank.await("app", "SELECT count(holder) FROM tidemark.source_roles WHERE name = 'alice'", "1");
    bank.replica()
        .execute("DROP OWNED BY alice; DROP ROLE alice; CREATE ROLE alice LOGIN IN ROLE desk");
    bank.await("alice", "TABLE trades", "1");
  }

  @Test
  void aRoleThatOnlyTheSourceRenamesIsRefusedUntilItIsRenamedHereToo() {
    createRole("bob", "");
    bank.migrate(GRANTED.formatted("rates", "PUBLIC"));
    bank.source().execute("ALTER ROLE bob RENAME TO robert");
    bank.await("bob", "TABLE rates", DENIED);

    awaitAdvice("ALTER ROLE bob RENAME TO robert");
    bank.replica().execute("ALTER ROLE bob RENAME TO robert");
    assertThat(bank.as("robert", "TABLE rates")).isEqualTo("1");
  }

  @Test
  void aRevokeReachesARoleThatHasJustBeenRenamed() {
    createRole("frank", "");
    bank.migrate(GRANTED.formatted("sales", "frank"));
    bank.await("frank", "TABLE sales", "1");

    bank.onBoth("ALTER ROLE frank RENAME TO frank_sales");
    bank.migrate("REVOKE SELECT ON sales FROM frank_sales");

    assertThat(bank.as("frank_sales", "TABLE sales")).isEqualTo(DENIED);
  }

  /** Roles belong to the whole server, so a session of any database can change them. */
  @Test
  void aMembershipChangesBeforeAnyLaterCommitIsShown() {
    createRole("clerks", "");
    createRole("ida", "IN ROLE clerks");
    bank.migrate(GRANTED.formatted("salaries", "clerks") + ";" + LIMITED.formatted("bonuses"));
    bank.migrate("CREATE POLICY clerks ON bonuses TO clerks USING (true)");
    Database other = bank.from().createDatabase("other");

    for (int id = 3; id < 9; id++) {
      Database administered = id % 2 == 0 ? other : bank.source();
      administered.execute("REVOKE clerks FROM ida");
      bank.migrate("INSERT INTO bonuses VALUES (%d)".formatted(id));
      assertThat(bank.as("ida", "TABLE salaries")).isEqualTo(DENIED);
      assertThat(bank.as("ida", "TABLE bonuses")).isEqualTo("1");

      administered.execute("GRANT clerks TO ida");
      bank.migrate("INSERT INTO salaries VALUES (%d)".formatted(id));
      assertThat(bank.as("ida", "SELECT max(id) FROM salaries NATURAL JOIN bonuses"))
          .isEqualTo(Integer.toString(id));
    }
  }

  /**
   * A transaction that has all its locks and plans does not learn that its cached privileges are
   * stale. Any statement is in that state for a moment, as a REVOKE is published.
   */
  @Test
  void aStatementThatHasMissedARevokeReadsNoLaterCommit() throws SQLException {
    createRole("temp_worker", "");
    bank.migrate(GRANTED.formatted("payroll", "temp_worker"));
    bank.migrate(GRANTED.formatted("canteen", "temp_worker"));
    bank.await("temp_worker", "TABLE payroll UNION TABLE canteen", "1");
    try (Connection revoked = Logins.connect("temp_worker", bank.replica());
        Connection bystander = Logins.connect("temp_worker", bank.replica())) {
      String warmUp =
          "BEGIN ISOLATION LEVEL READ COMMITTED; PREPARE latest AS SELECT max(id) FROM %s"
              + "; EXECUTE latest".repeat(8);
      assertThat(Logins.answer(revoked, warmUp.formatted("payroll"))).startsWith("1,");
      assertThat(Logins.answer(bystander, warmUp.formatted("canteen"))).startsWith("1,");

      bank.migrate("REVOKE SELECT ON payroll FROM temp_worker");
      bank.migrate("INSERT INTO payroll VALUES (2); INSERT INTO canteen VALUES (2)");

      assertThat(Logins.answer(revoked, "EXECUTE latest")).isIn(DENIED, "40001");
      if (bank.site().heads().isEmpty()) {
        // A head keeps its snapshots on the shards, and so refuses every such transaction.
        assertThat(Logins.answer(bystander, "EXECUTE latest")).isEqualTo("2");
      }
    }
  }

  @Test
  void aFormerOwnerReadsNoLaterCommit() throws SQLException {
    createRole("olga", "");
    createRole("deputy", "IN ROLE olga");
    createRole("successor", "");
    bank.migrate(LIMITED.formatted("mortgages") + ";" + LIMITED.formatted("drafts"));
    bank.migrate(
        "RESET ROLE; ALTER TABLE drafts OWNER TO olga; ALTER TABLE mortgages OWNER TO olga");
    assertThat(bank.as("deputy", "SELECT max(id) FROM mortgages")).isEqualTo("2");

    try (OpenTransaction late = keepReadingsAway()) {
      bank.migrate(
          "RESET ROLE; DO 'BEGIN REASSIGN OWNED BY olga TO successor; EXCEPTION WHEN undefined_object THEN END';"
              + " ALTER TABLE drafts OWNER TO olga");
      bank.migrate("RESET ROLE; INSERT INTO mortgages VALUES (3)");

      assertThat(atOnce("olga", "SELECT max(id) FROM mortgages")).isIn("1", "40001");
      assertThat(atOnce("deputy", "SELECT max(id) FROM mortgages")).isIn("1", "40001");
      assertThat(bank.as("app", "SELECT max(id) FROM mortgages")).isEqualTo("1");
      late.execute("ROLLBACK");
    }

    bank.await("olga", "SELECT max(l.id) || ' ' || max(d.id) FROM mortgages l, drafts d", "1 2");
    assertThat(bank.as("successor", "SELECT max(id) FROM mortgages")).isEqualTo("3");
  }

  /** Each role owns that one object. The policy shows the former all rows, and the heir one. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          north | NOSUPERUSER | VIEW north_report     | AS TABLE north_loans
          south | NOSUPERUSER | FUNCTION south_report() | RETURNS SETOF south_loans LANGUAGE sql SECURITY DEFINER AS 'TABLE south_loans'
          west  | SUPERUSER   | FUNCTION west_report()  | RETURNS SETOF west_loans LANGUAGE sql SECURITY DEFINER AS 'TABLE west_loans'
          """)
  void whatHasChangedHandsShowsOthersNoLaterCommitWithItsFormerOwnersRights(
      String former, String attribute, String object, String definition) throws SQLException {
    String loans = former + "_loans";
    String report = "SELECT max(id) FROM " + object.split(" ")[1];
    createRole(former, attribute);
    createRole(former + "_heir", "");
    createRole(former + "_analyst", "");
    bank.migrate(
        LIMITED.formatted(loans)
            + "; CREATE POLICY whole ON %s TO %s USING (true)".formatted(loans, former)
            + "; RESET ROLE; CREATE %1$s %2$s; ALTER %1$s OWNER TO %3$s"
                .formatted(object, definition, former)
            + "; GRANT ALL ON %s TO PUBLIC".formatted(object.replace("VIEW", "TABLE")));
    bank.await(former + "_analyst", report, "2");

    try (OpenTransaction late = keepReadingsAway()) {
      bank.source().execute("REASSIGN OWNED BY %1$s TO %1$s_heir".formatted(former));
      bank.migrate("INSERT INTO %s VALUES (3)".formatted(loans));

      assertThat(atOnce(former + "_analyst", report)).isIn("1", "40001");
      assertThat(atOnce(former + "_analyst", "SELECT max(id) FROM " + loans)).isEqualTo("1");
      late.execute("ROLLBACK");
    }

    bank.await(former + "_analyst", report, "1");
  }

  @Test
  void aRoleThatHandsOverInTheTransactionThatCreatesReadsNothingAsTheOwner() throws SQLException {
    createRole("migrator", "IN ROLE app");
    try (OpenTransaction late = keepReadingsAway()) {
      bank.migrate(
          "SET ROLE migrator; %s; RESET ROLE; REASSIGN OWNED BY migrator TO postgres"
              .formatted(LIMITED.formatted("claims")));

      assertThat(atOnce("migrator", "SELECT max(id) FROM claims")).isIn("1", "40001");
      late.execute("ROLLBACK");
    }

    bank.await("migrator", "SELECT max(id) FROM claims", "1");
  }

  @Test
  void aRoleThatGetsAnOwnersNameDoesNotGetItsRows() throws SQLException {
    createRole("eve", "");
    createRole("paula", "");
    bank.migrate(LIMITED.formatted("notes") + ";" + LIMITED.formatted("fees"));
    bank.migrate("RESET ROLE; ALTER TABLE notes OWNER TO eve");
    bank.migrate("RESET ROLE; ALTER TABLE fees OWNER TO paula");

    try (OpenTransaction late = keepReadingsAway()) {
      bank.onBoth("ALTER ROLE paula RENAME TO pauline; ALTER ROLE eve RENAME TO paula");
      bank.migrate("RESET ROLE; INSERT INTO fees VALUES (3)");

      assertThat(atOnce("paula", "SELECT max(id) FROM fees")).isIn("1", "40001");
      late.execute("ROLLBACK");
    }

    bank.await("paula", "SELECT max(f.id) || ' ' || max(n.id) FROM fees f, notes n", "1 2");
  }

  @Test
  void anOwnerThatDropsOrGivesAwayOneTableStillReadsAPausedSite() {
    createRole("quinn", "");
    createRole("taker", "");
    bank.migrate(
        """
        RESET ROLE; CREATE TABLE earlier (); CREATE TABLE midway (); CREATE TABLE afterwards ();
        ALTER TABLE earlier OWNER TO taker; ALTER TABLE midway OWNER TO quinn; ALTER TABLE afterwards OWNER TO taker;
        CREATE SCHEMA upstream; CREATE SCHEMA midstream AUTHORIZATION quinn; CREATE SCHEMA downstream
        """);
    for (String table : new String[] {"first", "second", "third"}) {
      bank.migrate(
          LIMITED.formatted(table) + "; RESET ROLE; ALTER TABLE " + table + " OWNER TO quinn");
    }

    finish(bank.replication().cluster().command("pause"), 0);
    try {
      bank.source()
          .execute(
              "DROP TABLE first, midway; DROP SCHEMA midstream",
              "ALTER TABLE third OWNER TO taker");
      createRole("latecomer", "");

      assertThat(bank.as("quinn", "SELECT max(id) FROM first NATURAL JOIN second")).isEqualTo("2");
    } finally {
      finish(bank.replication().cluster().command("resume"), 0);
    }
  }

  private String atOnce(String role, String query) throws SQLException {
    try (Connection reader = Logins.connect(role, bank.replica())) {
      return Logins.answer(reader, query);
    }
  }

  /** Readings of the definitions are what brings the changes that fire no event trigger. */
  private OpenTransaction keepReadingsAway() throws SQLException {
    return OpenTransaction.on(
        bank.site().servers().get(bank.site().servers().size() - 1).database(),
        "BEGIN READ WRITE; LOCK tidemark.definitions IN SHARE MODE");
  }

  @Test
  void anOpenAnalyzeDoesNotHoldBackAChangeOfRoles() throws SQLException {
    bank.migrate(GRANTED.formatted("arrivals", "app"));
    try (OpenTransaction job =
        OpenTransaction.on(
            bank.replica(), "BEGIN; ANALYZE tidemark_data.role_set, tidemark.source_roles")) {
      createRole("recruit", "");
      bank.migrate("INSERT INTO arrivals VALUES (2)");

      assertThat(bank.as("app", "SELECT max(id) FROM arrivals")).isEqualTo("2");
      job.execute("ROLLBACK");
    }
  }

  @Test
  void aRoleThatIsMadeAgainGetsItsGrants() {
    createRole("carol", "");
    bank.migrate(GRANTED.formatted("cards", "carol"));
    bank.await("carol", "TABLE cards", "1");

    bank.replica().execute("DROP OWNED BY carol; DROP ROLE carol; CREATE ROLE carol LOGIN");

    bank.await("carol", "TABLE cards", "1");
  }

  @Test
  void theLossOfTheSetOptionLeavesWhatIsInherited() {
    createRole("bonds", "");
    createRole("dave", "IN ROLE bonds");
    bank.migrate(GRANTED.formatted("coupons", "bonds"));
    bank.await("dave", "SET ROLE bonds; TABLE coupons", "1");

    bank.source().execute("REVOKE SET OPTION FOR bonds FROM dave");

    bank.await("dave", "SET ROLE bonds; TABLE coupons", DENIED);
    assertThat(bank.as("dave", "TABLE coupons")).isEqualTo("1");

    createRole("inspectors", "IN ROLE pg_read_all_data ROLE dave");
    bank.await("dave", "SET ROLE inspectors; TABLE coupons", "1");
    bank.source().execute("REVOKE inspectors FROM dave");
    bank.await("dave", "SET ROLE inspectors; TABLE coupons", DENIED);
  }

  @Test
  void aRevokedMemberSetsNoRoleThatNeedsNoGrantOfItsOwn() {
    createRole("examiners", "BYPASSRLS");
    createRole("edgar", "NOINHERIT IN ROLE examiners, pg_read_all_data");
    bank.migrate(LIMITED.formatted("pledges"));
    bank.migrate(GRANTED.formatted("fines", "app"));
    String pastPolicy = "SET ROLE examiners; SELECT count(*) FROM pledges";
    String pastGrants = "SET ROLE pg_read_all_data; TABLE fines";
    bank.await("edgar", pastPolicy, "2");
    bank.await("edgar", pastGrants, "1");

    bank.source().execute("REVOKE examiners, pg_read_all_data FROM edgar");

    bank.await("edgar", pastPolicy, DENIED);
    bank.await("edgar", pastGrants, DENIED);
    assertThat(bank.as("edgar", "TABLE pledges")).isEqualTo("1");
  }

  @Test
  void aRevokedMemberSetsNoRoleThatAViewAsksFor() {
    createRole("wealth", "");
    createRole("wanda", "IN ROLE wealth");
    bank.migrate(
        GRANTED.formatted("estates", "app")
            + "; CREATE VIEW own_estates AS SELECT id FROM estates WHERE pg_has_role('wealth', 'MEMBER'); GRANT SELECT ON own_estates TO PUBLIC");
    String asWealth = "SET ROLE wealth; TABLE own_estates";
    bank.await("wanda", asWealth, "1");

    bank.source().execute("REVOKE wealth FROM wanda");
    bank.migrate("INSERT INTO estates VALUES (2)");

    assertThat(bank.as("wanda", asWealth)).isEqualTo(DENIED);
    assertThat(bank.as("wanda", "SELECT count(*) FROM own_estates")).isEqualTo("0");
  }

  @Test
  void aSettingForAllDatabasesDoesNotComeBack() {
    createRole("erin", "; ALTER ROLE erin SET app.desk = 2");
    bank.migrate(LIMITED.formatted("swaps"));
    bank.source().execute("ALTER ROLE erin IN DATABASE bank SET app.desk = 3");
    bank.await("erin", "SHOW app.desk", "3");

    bank.source().execute("ALTER ROLE erin RESET ALL; ALTER ROLE erin IN DATABASE bank RESET ALL");

    bank.await("erin", "SELECT current_setting('app.desk', true)", "null");
    assertThat(bank.as("erin", "TABLE swaps")).isEqualTo("1");
  }

  @Test
  void aRoleThatKeepsALostAttributeIsRefused() {
    createRole("ann", "BYPASSRLS");
    createRole("boss", "SUPERUSER");
    createRole("auditor", "IN ROLE pg_read_all_data");
    createRole("trusted", "");
    bank.replica().execute("ALTER ROLE trusted BYPASSRLS");
    bank.migrate(LIMITED.formatted("loans"));
    String[] losses = {
      "ALTER ROLE ann NOBYPASSRLS",
      "ALTER ROLE boss NOSUPERUSER",
      "REVOKE pg_read_all_data FROM auditor"
    };
    String[] roles = {"ann", "boss", "auditor"};

    bank.source().execute(losses);
    awaitAdvice(losses);
    assertThat(roles).extracting(role -> bank.as(role, "TABLE loans")).containsOnly(DENIED);

    bank.replica().execute(losses);
    assertThat(roles).extracting(role -> bank.as(role, "TABLE loans")).containsOnly("1");
    assertThat(bank.as("trusted", "TABLE loans")).isEqualTo("1,2");
  }

  @Test
  void aNewRoleUnderARenamedOwnersNameObeysThePolicies() throws InterruptedException {
    createRole("keeper", "");
    bank.migrate(LIMITED.formatted("vault"));
    bank.source().execute("ALTER TABLE vault OWNER TO keeper");
    bank.await("keeper", "TABLE vault", "1,2");
    Thread.sleep(4000); // Places the rename after capture's next comparison of the catalogs.

    bank.onBoth("ALTER ROLE keeper RENAME TO former_keeper; CREATE ROLE keeper LOGIN");

    bank.await("keeper", "TABLE vault", "1");
    bank.await("former_keeper", "TABLE vault", "1,2");
  }

  @Test
  void theViewOfARoleThatReadsAllDataAnswers() {
    createRole("reporting", "IN ROLE pg_read_all_data");
    bank.migrate(GRANTED.formatted("deposits", "app"));
    bank.source()
        .execute(
            "CREATE VIEW total AS SELECT count(*) FROM deposits; ALTER VIEW total OWNER TO reporting; GRANT SELECT ON total TO app");

    bank.await("app", "TABLE total", "1");
  }

  @Test
  void aRevokeOnAnExtensionsFunctionIsCarried() {
    createRole("teller", "");
    String call = "SELECT length(digest('pin', 'md5'))";
    bank.source()
        .execute(
            """
            CREATE EXTENSION pgcrypto; REVOKE EXECUTE ON FUNCTION digest(text, text) FROM PUBLIC;
            GRANT EXECUTE ON FUNCTION digest(text, text) TO app
            """);
    bank.await("teller", call, DENIED);
    bank.await("app", call, "16");
    bank.source()
        .execute("CREATE FUNCTION wrapper() RETURNS int SECURITY DEFINER RETURN (" + call + ")");
    bank.await("teller", "SELECT wrapper()", "16");

    bank.source().execute("GRANT EXECUTE ON FUNCTION digest(text, text) TO PUBLIC");
    bank.await("teller", call, "16");
  }

  @Test
  void theOwnerOfTheDatabaseIsTheSources() {
    createRole("heir", "");
    bank.migrate("RESET ROLE; " + GRANTED.formatted("audits", "pg_database_owner"));
    bank.await("app", "TABLE audits", "1");
    try {
      bank.source().execute("ALTER DATABASE bank OWNER TO heir");

      bank.await("app", "TABLE audits", DENIED);
      bank.await("heir", "TABLE audits", "1");
    } finally {
      bank.source().execute("ALTER DATABASE bank OWNER TO app");
    }
  }

  @Test
  void rowSecurityOffRefusesOnlyThoseWhoHaveToObeyAPolicy() {
    createRole("grace", "");
    bank.migrate(LIMITED.formatted("ledger"));
    String query = "SET row_security = off; TABLE ledger";

    assertThat(bank.as("app", query)).isEqualTo("1,2");
    assertThat(bank.as("grace", query)).isEqualTo(DENIED);
    assertThat(
            bank.as(
                "postgres",
                "PREPARE kept AS SELECT max(id) FROM ledger; EXECUTE kept; SET ROLE grace; EXECUTE kept"))
        .isEqualTo("1,2");
  }

  /** A reading of the definitions is stored some time after it was taken. */
  @Test
  void noReadingBringsBackTheRolesOfItsTime() {
    createRole("henry", "");
    Database copy = bank.site().copies().get(0).database();
    String stored =
        "SELECT coalesce(settings -> 'app.step' ->> 'value', '0') FROM tidemark.source_roles WHERE name = 'henry'";
    Set<String> readings = new HashSet<>();
    List<Integer> steps = new ArrayList<>();
    await()
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(20))
        .atMost(Replication.TIMEOUT)
        .until(
            () -> {
              bank.source()
                  .execute(
                      "ALTER ROLE henry SET app.step = %1$d; CREATE OR REPLACE VIEW step AS SELECT %1$d"
                          .formatted(steps.size()));
              steps.add(Integer.parseInt(copy.value(stored)));
              readings.add(copy.value("SELECT max(lsn) FROM tidemark.definitions"));
              return readings.size() > 4;
            });
    assertThat(steps).isSorted();
  }

  @Test
  void theDefaultIsolationLevelIsCarried() {
    createRole("closer", "");
    bank.source()
        .execute(
            "ALTER DATABASE bank SET default_transaction_isolation = 'repeatable read'",
            "ALTER ROLE closer SET default_transaction_isolation = serializable");

    bank.await("closer", "SHOW transaction_isolation", "serializable");
    bank.await("app", "SHOW transaction_isolation", "repeatable read");
  }

  @Test
  void theOwnerOfASchemaCannotPutItsRowsUnderATablesName() {
    bank.onBoth("CREATE SCHEMA risk AUTHORIZATION pg_database_owner");
    bank.migrate(GRANTED.formatted("risk.limits", "app"));
    for (String attempt :
        new String[] {"DROP VIEW risk.limits", "ALTER SCHEMA risk RENAME TO aside"}) {
      assertThat(bank.as("app", "BEGIN READ WRITE; " + attempt)).as(attempt).isEqualTo(DENIED);
    }
    assertThat(
            bank.as(
                "app",
                "BEGIN READ WRITE; CREATE VIEW risk.own AS TABLE risk.limits; DROP VIEW risk.own"))
        .isEmpty();
  }

  /** On both servers. Waits until the replica knows that the source has it. */
  private void createRole(String name, String options) {
    bank.onBoth("CREATE ROLE %s LOGIN %s".formatted(name, options));
    bank.await(
        "app", "SELECT name FROM tidemark.source_roles WHERE name = '%s'".formatted(name), name);
  }

  private void awaitAdvice(String... statements) {
    eventually(
        () ->
            assertThat(bank.as("app", "SELECT reason FROM tidemark.not_carried"))
                .contains(statements));
  }
}
