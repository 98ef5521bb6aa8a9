package tidemark.it.security;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.refusal;

import java.sql.SQLException;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;

/** {@code ALTER DEFAULT PRIVILEGES} on a copy or head opens nothing of Tidemark's own. */
class DefaultPrivilegesTest {
  private static final String GRANT_EVERYTHING =
      """
      ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO pg_checkpoint WITH GRANT OPTION;
      ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO PUBLIC;
      ALTER DEFAULT PRIVILEGES GRANT ALL ON SEQUENCES TO pg_checkpoint, PUBLIC;
      ALTER DEFAULT PRIVILEGES GRANT ALL ON SCHEMAS TO pg_checkpoint, PUBLIC;
      ALTER DEFAULT PRIVILEGES GRANT ALL ON FUNCTIONS TO pg_checkpoint
      """;

  /**
   * A function that runs with its caller's rights gives the caller none. Former views keep the
   * grants that they had as readers' views.
   */
  private static final String GRANTS =
      """
      SELECT format('%s on %s to %s', privilege_type, name, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
      FROM (SELECT oid, nspname::text, nspowner, nspacl FROM pg_namespace
            UNION ALL SELECT relnamespace, oid::regclass::text, relowner, relacl FROM pg_class
              WHERE relnamespace::regnamespace::text <> 'tidemark_retired_views'
            UNION ALL SELECT pronamespace, oid::regproc::text, proowner, coalesce(proacl, acldefault('f', proowner))
              FROM pg_proc WHERE prosecdef AND prorettype <> 'event_trigger'::regtype) o(schema, name, owner, acl),
        aclexplode(acl)
      WHERE schema::regnamespace::text ^@ 'tidemark' AND grantee <> owner
      """;

  private static final String INTENDED =
      String.join(
          "|",
          "SELECT on tidemark_data.as_owner_of_plans to PUBLIC",
          "USAGE on tidemark(_portions)? to PUBLIC",
          "SELECT on tidemark.(consistent|serving|progress|tags|quarantined|fenced|lease|lease_end) to PUBLIC",
          "SELECT on tidemark.(source_roles|extra_memberships|not_carried|replaced_views|filter_versions|carried_views|cutoffs|pins|lsn_offset|unfollowed) to PUBLIC",
          "SELECT on tidemark.(namesakes|doubtful_role|displaced|contested_names|former_owners|unlike_text_search) to PUBLIC",
          "SELECT on tidemark_data.(plan_for_each_role|cursor_start) to PUBLIC",
          "SELECT on tidemark_portions.\\w+ to PUBLIC",
          "SELECT on tidemark.(promotion|promotion_step|ddl_depth) to pg_database_owner",
          "SELECT on tidemark.(status|closed_tables|channels|nodes|sites|copies) to pg_monitor",
          "EXECUTE on tidemark.guard_table to PUBLIC",
          "EXECUTE on tidemark_data.(departed_rows|members_planning) to \\w+",
          "EXECUTE on"
              + " tidemark.(uptime|is_vouched_for|is_wait_confirmed|uses_view_of|require_labels_of|find_cutoff|oldest_cutoff|require_direct_policies|require_chosen_state|require_unasked_reader|require_room|routines_planning|require_planned_routines|require_no_unguarded_change|pin)"
              + " to \\w+");

  @SideBySide
  @Test
  void onOneServer() {
    Database replica = Servers.newDatabase();
    replica.execute(GRANT_EVERYTHING);
    try (Replication replication = Replication.between(source(), replica)) {
      changeAndPromote(replication, List.of(replica));
    }
  }

  @SideBySide
  @Test
  void onShardsAndTheirHead() {
    try (Site site =
        Site.start(new Site.Layout(2, 1, 1, false), () -> Servers.small(Postgres.Version.V15))) {
      List<Database> databases = site.servers().stream().map(Site.Server::database).toList();
      databases.forEach(each -> each.execute(GRANT_EVERYTHING));
      try (Replication replication =
          Replication.between(source(), site, UnaryOperator.identity())) {
        changeAndPromote(replication, databases);
      }
    }
  }

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "NEW_TO_OLD_SHARDS"})
  void aViewThatIsMadeAnewGetsNoMoreAndNoLessThanItHad(Pairing pairing) {
    Database source = Servers.newDatabase(pairing.from);
    source.execute(
        "CREATE SCHEMA a; CREATE TYPE a.state AS ENUM ('open'); CREATE SCHEMA plain",
        "CREATE TABLE a.cards (id int PRIMARY KEY, pin text, note varchar(10), s a.state)",
        "CREATE TABLE plain.t (id int)");
    try (Pairing.Running running = pairing.start(source)) {
      Replication replication = running.replication();
      Database replica = replication.replica();
      replication.catchUp();
      replica.execute(
          "GRANT USAGE ON SCHEMA a, plain TO pg_checkpoint; GRANT SELECT (id) ON a.cards TO pg_checkpoint",
          "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO pg_checkpoint, PUBLIC");
      for (String change :
          List.of(
              "ALTER TABLE a.cards ALTER note TYPE varchar(20)",
              "ALTER TYPE a.state RENAME VALUE 'open' TO 'shut'",
              "ALTER SCHEMA a RENAME TO b")) {
        source.execute(change);
        replication.awaitOpen();
        assertReadsOnlyId(replica, change.endsWith(" b") ? "b.cards" : "a.cards");
      }

      replica.execute("ALTER DEFAULT PRIVILEGES GRANT USAGE ON SCHEMAS TO pg_signal_backend");
      replication.assertSameAfter("ALTER SCHEMA plain RENAME TO other");
      assertThat(refusal(replica, "SET ROLE pg_checkpoint; SELECT 'other.t'::regclass")).isEmpty();
      assertThat(refusal(replica, "SET ROLE pg_signal_backend; SELECT 'other.t'::regclass"))
          .isEqualTo("42501");
    }
  }

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "NEW_TO_OLD_SHARDS"})
  void usageDoesNotPassAlongAChainOfRenames(Pairing pairing) throws SQLException {
    Database source = Servers.newDatabase(pairing.from);
    source.execute(
        "CREATE SCHEMA open; CREATE TABLE open.t (id int)",
        "CREATE SCHEMA secret; CREATE TABLE secret.t (id int)",
        "ALTER SCHEMA public RENAME TO common; CREATE TABLE common.t (id int)");
    try (Pairing.Running running = pairing.start(source)) {
      Replication replication = running.replication();
      Database replica = replication.replica();
      replication.catchUp();
      replica.execute("GRANT USAGE ON SCHEMA open TO pg_checkpoint");
      replication.assertSameAfter(
          "ALTER SCHEMA secret RENAME TO vault; ALTER SCHEMA open RENAME TO secret");
      assertThat(refusal(replica, "SET ROLE pg_checkpoint; SELECT 'secret.t'::regclass")).isEmpty();
      assertThat(refusal(replica, "SET ROLE pg_checkpoint; SELECT 'vault.t'::regclass"))
          .isEqualTo("42501");

      // The replica's "public" is open to all, though the source has had none of that name.
      replication.assertSameAfter("ALTER SCHEMA vault RENAME TO public");
      String everyones =
          "SELECT nspname FROM pg_namespace WHERE nspname !~ '^(pg_|tidemark|information)'"
              + " AND has_schema_privilege('public', oid, 'USAGE')";
      assertThat(replica.rows(everyones)).containsExactly("common");

      // A single server makes a new name ahead of the grants, which wait here for their LSN.
      try (OpenTransaction late =
          OpenTransaction.on(replica, "BEGIN READ WRITE; LOCK tidemark.unfollowed IN SHARE MODE")) {
        source.execute(
            "ALTER SCHEMA common RENAME TO aside", "ALTER SCHEMA aside RENAME TO shared");
        Replication.eventually(
            () ->
                assertThat(
                        replica.value(
                            "SELECT to_regnamespace('shared') IS NOT NULL OR to_regclass('tidemark_data.head') IS NOT NULL"))
                    .isEqualTo("t"));
        late.execute("ROLLBACK");
      }
      source.execute("ALTER SCHEMA public RENAME TO aside");
      replication.assertSame();
      assertThat(replica.rows(everyones)).containsExactly("shared");
    }
  }

  private static void assertReadsOnlyId(Database replica, String table) {
    assertThat(refusal(replica, "SET ROLE pg_checkpoint; SELECT pin FROM " + table))
        .isEqualTo("42501");
    assertThat(refusal(replica, "SET ROLE pg_checkpoint; SELECT id FROM " + table)).isEmpty();
  }

  private static Database source() {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE early (k int PRIMARY KEY, v int); INSERT INTO early VALUES (1, 1)",
        "CREATE TYPE mood AS ENUM ('calm'); CREATE TABLE moods (m mood)");
    return source;
  }

  private static void changeAndPromote(Replication replication, List<Database> databases) {
    replication.catchUp();
    databases.forEach(DefaultPrivilegesTest::assertOnlyIntendedGrants);

    // The schema to which a dropped type moves stays for as long as a user's table has that type.
    replication.replica().execute("CREATE TABLE mine (m mood)");
    replication.assertSameAfter(
        "CREATE TABLE later (k int PRIMARY KEY); INSERT INTO later VALUES (1)",
        "ALTER TABLE early DROP v",
        "DROP TABLE moods; DROP TYPE mood");
    databases.forEach(DefaultPrivilegesTest::assertOnlyIntendedGrants);
    assertThat(
            refusal(
                replication.replica(),
                "SET ROLE pg_checkpoint; SELECT tidemark.consistent_lsn() FROM later"))
        .as("they do apply to the readers' views")
        .isEmpty();

    // A role that can read every table gets the promotion's tables too, so that it can dump.
    replication.replica().execute("REVOKE ALL ON mine FROM pg_checkpoint, PUBLIC");
    finish(replication.cluster().command("promote", "--yes"), 0);
    databases.forEach(DefaultPrivilegesTest::assertOnlyIntendedGrants);
  }

  private static void assertOnlyIntendedGrants(Database database) {
    assertThat(database.rows(GRANTS))
        .contains("USAGE on tidemark to PUBLIC")
        .filteredOn(grant -> !grant.matches(INTENDED))
        .isEmpty();
  }
}
