package tidemark.it.reading;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Site;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.ddl.RestoredCopy;

/**
 * A copy whose owners or privileges were lost, as in a restore, opens with no row locks allowed.
 */
class RowLocksTest {
  private static final String TABLES =
      """
      CREATE TABLE items (k int PRIMARY KEY, v int); INSERT INTO items VALUES (1, 0);
      CREATE TABLE days (day int PRIMARY KEY) PARTITION BY LIST (day);
      CREATE TABLE today PARTITION OF days FOR VALUES IN (1); INSERT INTO days VALUES (1)
      """;

  /** What "pg_dump --no-owner" leaves in another server. */
  private static final String LOSE_ROLE =
      "REASSIGN OWNED BY tidemark_views TO CURRENT_USER; DROP ROLE tidemark_views";

  @SideBySide
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aSuperusersViewsGetTheirOwnerBack(int heads) {
    try (Site site = Site.start(new Site.Layout(1, 1, heads, false), Site::smallServer);
        Replication replication = stopped(site)) {
      Database copy = site.copies().get(0).database();
      copy.execute(LOSE_ROLE, "CREATE VIEW own AS SELECT lsn FROM tidemark.consistent");

      replication.run().restart();
      replication.assertSameAfter("UPDATE items SET v = 1");
      assertRefusesRowLocks(replication, "items", "days", "today");
      assertThat(copy.value("SELECT viewowner = current_user FROM pg_views WHERE viewname = 'own'"))
          .isEqualTo("t");

      replication.assertSameAfter("CREATE TABLE later (k int PRIMARY KEY)");
      assertRefusesRowLocks(replication, "later");
    }
  }

  @SideBySide
  @Test
  void aCopyStaysClosedWhileAnotherRoleHasTheName() {
    try (Site site = Site.start(Site.Layout.ONE_SERVER, Site::smallServer);
        Replication replication = stopped(site)) {
      Database replica = replication.replica();
      replica.execute(LOSE_ROLE, "CREATE ROLE tidemark_views", "DELETE FROM tidemark.serving");

      replication.run().restart();
      eventually(
          () ->
              assertThat(
                      replication.run().log().contains("is not Tidemark's; rename or drop it")
                          || refusal(replica, "TABLE items").isEmpty())
                  .isTrue());
      assertThat(refusal(replica, "TABLE items")).isEqualTo("40001");

      replica.execute("DROP ROLE tidemark_views");
      replication.awaitOpen();
      assertRefusesRowLocks(replication, "items");
    }
  }

  /** The schemas are swapped after the repairs have been listed, and before they are made. */
  @SideBySide
  @Test
  void aUsersViewDoesNotGetThatOwner() {
    try (Replication replication = Replication.of("CREATE SCHEMA a; CREATE TABLE a.t (k int)")) {
      Database replica = replication.replica();
      replication.assertSame();
      replication.run().kill();
      replica.execute(
          "ALTER VIEW a.t OWNER TO CURRENT_USER; CREATE SCHEMA b; CREATE VIEW b.t AS SELECT 1");
      List<String> repairs = replica.rows(Sql.load(RestoredCopy.class, "forbid-row-locks.sql"));
      replica.execute("ALTER SCHEMA a RENAME TO c; ALTER SCHEMA b RENAME TO a");

      assertThat(repairs).map(repair -> refusal(replica, repair)).containsExactly("40001");
      assertThat(replica.value("SELECT viewowner FROM pg_views WHERE schemaname = 'a'"))
          .isNotEqualTo("tidemark_views");
    }
  }

  /** After "pg_dump --no-privileges", an owner has them all. */
  @SideBySide
  @Test
  void aPlainRoleGivesUpItsPrivilegeAgain() {
    try (Replication replication = Replication.withoutSuperuser(TABLES)) {
      Database replica = replication.replica();
      replication.assertSame();
      replication.run().kill();
      replica.execute(
          "GRANT UPDATE ON ALL TABLES IN SCHEMA tidemark_data TO "
              + replica.value("SELECT viewowner FROM pg_views WHERE viewname = 'items'"));

      replication.run().restart();
      replication.assertSameAfter("UPDATE items SET v = 1");
      assertRefusesRowLocks(replication, "items", "days", "today");
    }
  }

  @SideBySide
  @Test
  void aPlainRoleMakesAViewAgainThatWasGivenToASuperuser() {
    try (Replication replication =
        Replication.withoutSuperuser(TABLES, "GRANT SELECT ON items, days TO pg_checkpoint")) {
      Database replica = replication.replica();
      replication.assertSame();
      replica.execute(
          "GRANT SELECT (k) ON items TO pg_monitor",
          "ALTER VIEW items OWNER TO postgres; ALTER VIEW days OWNER TO postgres");

      replication.assertSameAfter("REVOKE SELECT ON items FROM pg_checkpoint");
      assertThat(replica.rows("TABLE tidemark.not_carried")).isEmpty();
      assertThat(refusal(replica, "SET ROLE pg_checkpoint; TABLE items")).isEqualTo("42501");
      assertThat(refusal(replica, "SET ROLE pg_monitor; SELECT k FROM items")).isEmpty();
      assertThat(refusal(replica, "SET ROLE pg_monitor; SELECT v FROM items")).isEqualTo("42501");

      replication.assertSameAfter("ALTER TABLE days ADD note text", "UPDATE days SET note = 'a'");
      assertThat(refusal(replica, "SET ROLE pg_checkpoint; SELECT note FROM days")).isEmpty();
      assertRefusesRowLocks(replication, "items", "days", "today");

      // One that something is built on cannot be dropped, so a revocation holds the site.
      String role = replica.value("SELECT viewowner FROM pg_views WHERE viewname = 'days'");
      replica.execute("ALTER VIEW days OWNER TO postgres; CREATE VIEW own AS TABLE days");
      replication.source().execute("REVOKE SELECT ON days FROM pg_checkpoint");
      replication.source().execute("UPDATE days SET note = 'b'");
      String remedy = "ALTER VIEW public.days OWNER TO " + role;
      eventually(() -> assertThat(replication.cluster().status().toString()).contains(remedy));
      replication.awaitRows(replica, "SELECT note FROM days", "a");
      replica.execute(remedy);
      replication.assertSame();
      assertThat(refusal(replica, "SET ROLE pg_checkpoint; TABLE days")).isEqualTo("42501");
    }
  }

  @SideBySide
  @Test
  void aPlainRoleThatCannotGiveItUpIsRefused() {
    try (Replication replication = Replication.withoutSuperuser(TABLES)) {
      Database replica = replication.replica();
      replication.assertSame();
      replica.execute(
          "GRANT pg_write_all_data TO "
              + replica.value("SELECT viewowner FROM pg_views WHERE viewname = 'items'"));

      assertThat(refusal(replica, "SELECT * FROM items FOR SHARE")).isEmpty();
      assertThat(finish(replication.cluster().command("check"), 2)).contains("pg_write_all_data");
    }
  }

  @SideBySide
  @ParameterizedTest
  @ValueSource(strings = {"restart", "running", "resync", "promote"})
  void aRoleThatIsNoLongerASuperuserTakesItsViewsBack(String next) {
    try (Replication replication = Replication.withoutSuperuser(TABLES)) {
      Database replica = replication.replica();
      String owner = "SELECT DISTINCT viewowner FROM pg_views WHERE schemaname = 'public'";
      replication.assertSame();
      String role = replica.value(owner);
      replication.run().kill();
      replica.execute("ALTER ROLE " + role + " SUPERUSER");
      replication.run().restart();
      eventually(() -> assertThat(replica.rows(owner)).containsExactly("tidemark_views"));
      replication.assertSameAfter("CREATE TABLE later (k int PRIMARY KEY)");
      if (!next.equals("running")) {
        replication.run().kill();
      }
      replica.execute("ALTER ROLE " + role + " NOSUPERUSER");

      if (next.equals("promote")) {
        String uri = replica.uri().replace("postgres@", role + "@");
        finish(
            replication.cluster().command("promote", "--source-lost", "--yes", "--replica=" + uri),
            0);
        assertThat(refusal(replica, "UPDATE items SET v = 1")).isEmpty();
        return;
      } else if (next.equals("resync")) {
        finish(replication.cluster().command("resync", "--all", "--yes", "--no-wait"), 0);
      }
      replication.source().execute("ALTER TABLE items ADD z int; ALTER TABLE later ADD z int");
      if (!next.equals("running")) {
        replication.run().restart();
      }
      replication.awaitOpen();
      replication.assertSameAfter("UPDATE items SET z = 1");
      assertThat(replica.rows(owner)).containsExactly(role);
      assertRefusesRowLocks(replication, "items", "days", "today", "later");

      replica.execute("CREATE VIEW others AS SELECT 1");
      String theft = "SET SESSION AUTHORIZATION %s; SELECT tidemark_data.take_view_back('others')";
      assertThat(refusal(replica, theft.formatted(role))).isEqualTo("42501");
    }
  }

  private static void assertRefusesRowLocks(Replication replication, String... tables) {
    assertThat(List.of(tables))
        .map(table -> refusal(replication.replica(), "SELECT * FROM " + table + " FOR SHARE"))
        .containsOnly("42501");
  }

  private static Replication stopped(Site site) {
    Database source = Servers.newDatabase();
    source.execute(TABLES);
    Replication replication = Replication.between(source, site, cluster -> cluster);
    replication.assertSame();
    replication.run().kill();
    return replication;
  }
}
