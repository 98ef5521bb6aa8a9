package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.refusal;
import static tidemark.it.promotion.Promotions.assertSameSchema;
import static tidemark.it.promotion.Promotions.awaitDefinitions;
import static tidemark.it.promotion.Promotions.promote;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Schemas;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;
import tidemark.node.base.config.TableSelection;
import tidemark.node.command.promote.PromotionReport;
import tidemark.node.io.source.objects.DelegatedInstall;

/** Whoever owns a table on the source does not get Tidemark's rights, there or on the replica. */
class HostileOwnerTest {
  private static final String[] SCHEMA = Schemas.script("hostile-owner.sql").split("(?=-- then )");

  private static final String FOREIGN_KEYS =
      """
      CREATE TABLE hers (k int PRIMARY KEY REFERENCES t); ALTER TABLE hers OWNER TO mallory;
      CREATE TABLE ours (k int PRIMARY KEY REFERENCES t); INSERT INTO hers VALUES (1); INSERT INTO ours VALUES (1)
      """;

  private static final String UNREFRESHED = "the rows of given.trusting_rows";

  private static final String MISUSED_LOANS =
      "SELECT to_regclass('given.taken_name') IS NOT NULL, has_table_privilege('public', 'keyed_high', 'DELETE')";

  @SideBySide
  @ParameterizedTest
  @CsvSource({"V15, 1", "V18, 2"})
  void herFunctionsRunWithHerRightsOnly(Postgres.Version version, int shards) {
    try (Postgres server = Servers.small(version);
        Site site = Site.start(new Site.Layout(shards, 1, shards - 1, false), Site::smallServer)) {
      Database source = server.createDatabase("source");
      source.execute(SCHEMA[0], SCHEMA[1], "CREATE TABLE untouched (k int PRIMARY KEY)");
      source.execute(FOREIGN_KEYS);
      try (Replication replication = Replication.between(source, site, same -> same)) {
        Database replica = site.copies().get(0).database();
        replication.assertSame();
        source.execute("SET ROLE mallory; ALTER TABLE t ADD r float8 DEFAULT random()");
        replication.awaitOpen();
        replication.assertSame();
        source.execute("ALTER TABLE literals ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY");
        assertThat(finish(replication.cluster().command("verify"), 0)).contains("No difference");
        assertThat(replication.run().log()).doesNotContain("sprung");
        source.execute(SCHEMA[2], "CREATE MATERIALIZED VIEW given.trusting_rows AS SELECT trap()");

        PromotionReport report = promote(replication.cluster());

        assertThat(replica.rows("TABLE filled")).containsExactly("f");
        assertThat(replica.rows("TABLE keyed")).containsExactlyInAnyOrder("1", "11");
        assertThat(
                replica.value("SELECT has_schema_privilege('mallory', 'given', 'USAGE, CREATE')"))
            .isEqualTo("f");
        assertThat(replica.value(MISUSED_LOANS)).isEqualTo("f|f");
        replica.execute("REFRESH MATERIALIZED VIEW given.trusting_rows");
        assertThat(report.leftOut().stream().map(PromotionReport.LeftOut::what))
            .as(report::text)
            .containsExactly("validating constraint ours_k_fkey on public.ours", UNREFRESHED);
        replica.execute("ALTER TABLE ours VALIDATE CONSTRAINT ours_k_fkey");
        assertSameSchema(replica, source);
      }
    }
  }

  @SideBySide
  @Test
  void plainRolesLeaveHerCodeOutUntilTheyMayActAsHer() {
    try (Postgres server = Servers.small(Postgres.Version.V18)) {
      Database source = server.createDatabase("source");
      Database replica = server.createDatabase("replica");
      source.execute(SCHEMA[0]);
      source.execute(
          "CREATE ROLE reading LOGIN; CREATE ROLE writing LOGIN; ALTER DATABASE replica OWNER TO writing",
          DelegatedInstall.script("reading", new TableSelection(List.of(), List.of())));
      LocalCluster cluster =
          Replication.usual(LocalCluster.between(as("reading", source), replica))
              .set("replica", as("writing", replica))
              .accept("plain-role")
              .start();
      try (Replication replication = new Replication(source, replica, cluster)) {
        replication.assertSame();
        assertThat(finish(cluster.command("verify"), 0)).contains("No difference");
        assertThat(replication.run().log()).doesNotContain("sprung");

        source.execute(SCHEMA[2]);
        awaitDefinitions(replication, replica);
        replication.catchUp();
        assertThat(finish(cluster.command("promote", "--yes", "--source-lost"), 0))
            .contains("cannot act as mallory", "GRANT mallory TO writing", "function public.trap()")
            .doesNotContain("sprung");
        assertThat(replica.rows("SELECT FROM pg_proc WHERE proname IN ('trap', 'spring')"))
            .isEmpty();
        assertThat(refusal(replica, "TABLE shown")).isEqualTo("42P01");
        replica.execute("INSERT INTO t VALUES (51, 'a', true)", "GRANT mallory TO writing");

        PromotionReport report = promote(cluster, "--source-lost");

        assertThat(report.leftOut()).isEmpty();
        assertSameSchema(replica, source);
      }
    }
  }

  private static String as(String role, Database database) {
    return database.uri().replace("//postgres@", "//" + role + "@");
  }
}
