package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.core.routing.RoutingPlan;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Site;
import tidemark.node.Json;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.versions.head.HeadLayout;
import tidemark.node.io.replica.versions.head.HeadSession;

/** A head asks one shard for a table that is not split, and would take it for empty on another. */
class HeadOfAnotherPlanTest {
  private static final String PLAN = "SELECT plan FROM tidemark_data.head";
  private static final String REFUSAL = "was made for another routing plan";

  @SideBySide
  @Test
  void isNotOpenedUnlessItsTablesStayOnTheirShards() throws SQLException {
    Database source = Servers.newDatabase();
    source.execute("CREATE TABLE journal AS SELECT 1 AS id");
    try (Site site = Site.start(new Site.Layout(2, 1, 1, false), Site::smallServer);
        Replication replication =
            new Replication(
                source,
                site.heads().get(0).database(),
                Replication.usual(LocalCluster.between(source.uri(), site))
                    .channels(4)
                    .plan(Map.of("public.journal", "0"))
                    .start())) {
      replication.assertSame();
      Database head = replication.replica();
      RoutingPlan own = Json.read(head.value(PLAN), RoutingPlan.class);

      assertThatThrownBy(() -> connect(replication, onChannel(own, 1)))
          .hasMessageContaining(REFUSAL);
      connect(replication, onChannel(own, 2));
      assertThat(head.value(PLAN)).isEqualTo(Json.write(onChannel(own, 2)));
    }
  }

  private static RoutingPlan onChannel(RoutingPlan plan, int channel) {
    int journal = plan.slices().keySet().iterator().next();
    return new RoutingPlan(
        Lsn.ZERO, plan.channels(), plan.shards(), Map.of(journal, List.of(channel)));
  }

  /** As a gate that has this plan does. */
  private static void connect(Replication replication, RoutingPlan plan) throws SQLException {
    Database head = replication.replica();
    String id = head.value("SELECT replicator FROM tidemark_data.head");
    long queues = Long.parseLong(head.value("SELECT queues FROM tidemark_data.head"));
    var main = replication.cluster().config().sites().get(0);
    try (Scope scope = new Scope()) {
      new HeadSession(
          scope, main.heads().get(0), new HeadLayout(main, plan, id, queues, Duration.ZERO));
    }
  }
}
