package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tidemark.it.fixture.Copies.awaitFollowing;
import static tidemark.it.fixture.Replication.TIMEOUT;
import static tidemark.it.fixture.Replication.refusal;
import static tidemark.it.promotion.Promotions.assertWritable;
import static tidemark.it.promotion.Promotions.promote;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.task.Scope;
import tidemark.node.command.promote.Promotion;
import tidemark.node.command.promote.PromotionInputs;
import tidemark.node.command.promote.PromotionReport;

/** Shards are promoted at one LSN, and are then written to through their head. */
class ShardedPromotionTest {

  @SideBySide
  @Test
  void shardsEndAtOneLsnAndAreWritableThroughTheHead() throws SQLException {
    Database source = ShopWorkload.shop(Servers.newDatabase());
    source.execute(
        "CREATE TABLE doubled (a int, k int GENERATED ALWAYS AS (a * 2) STORED PRIMARY KEY)");
    try (Site site = Site.start(Site.Layout.of(2, 2), () -> Servers.small(Postgres.Version.V15));
        LocalCluster cluster =
            LocalCluster.between(source.uri(), site)
                .shape(ClusterShape.RUN)
                .channels(8)
                .set("apply.connections", "4")
                .start()) {
      cluster.awaitReadable(TIMEOUT);
      awaitFollowing(cluster);
      List<Database> heads = site.heads().stream().map(Site.Server::database).toList();
      try (ShopWorkload trading = new ShopWorkload(source, heads)) {
        trading.awaitSeen();
        site.copiesOf(1).get(0).postgres().kill();
        trading.awaitCommitted(20);
        trading.awaitSeen();
        assertRefusedWithOnlyTheStaleCopy(site, cluster);

        PromotionReport report = promote(cluster);

        Database head =
            heads.stream()
                .filter(each -> each.uri().equals(report.writeTo()))
                .findAny()
                .orElseThrow();
        assertThat(trading.assertStateAt(Lsn.parse(report.finalLsn()), head))
            .isGreaterThanOrEqualTo(trading.acknowledged());
        assertReportsTheShards(report, site);
        assertThat(refusal(heads.get(1 - heads.indexOf(head)), "TABLE counter")).isEqualTo("40001");
        assertWritable(head);
        assertKeysAndRightsHoldThroughTheHead(head);
      }
    }
  }

  private static void assertReportsTheShards(PromotionReport report, Site site) {
    assertThat(report.shards()).hasSize(2).contains(site.copiesOf(1).get(1).database().uri());
    assertThat(report.retired()).hasSize(2);
    // A head has no primary keys, and the view "spending" groups by one.
    assertThat(report.leftOut().stream().map(PromotionReport.LeftOut::what))
        .allMatch(what -> what.matches("constraint .*_fkey.*|.* public.(spending|top)"));
  }

  private static void assertKeysAndRightsHoldThroughTheHead(Database head) {
    assertThat(head.rows("INSERT INTO doubled VALUES (1, 2) RETURNING k")).containsExactly("2");
    assertThat(refusal(head, "UPDATE orders SET id = id + 1000000")).isEqualTo("23514");
    assertThat(
            refusal(
                head,
                "SET ROLE pg_monitor; DO $$ BEGIN ASSERT (SELECT max(amount) FROM orders) = 9; END $$"))
        .isEmpty();
  }

  private static void assertRefusedWithOnlyTheStaleCopy(Site site, LocalCluster cluster) {
    Site.Server stale = site.copiesOf(1).get(0);
    List<DatabaseUri> left =
        site.servers().stream()
            .filter(server -> !server.equals(site.copiesOf(1).get(1)))
            .map(server -> DatabaseUri.parse(server.database().uri()))
            .toList();
    cluster.node("run").kill();
    stale.postgres().restart();
    try (Scope scope = new Scope()) {
      assertThatThrownBy(
              () -> new Promotion(scope, left, news -> {}).run(PromotionInputs.withoutQueues()))
          .hasMessageContaining("the copies that answer reach only");
    }
    stale.postgres().kill();
  }
}
