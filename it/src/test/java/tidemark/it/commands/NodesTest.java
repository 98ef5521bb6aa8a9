package tidemark.it.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;

/**
 * What {@code tidemark nodes add} and a node's start refuse. The scenario {@code failover} has the
 * changes.
 */
class NodesTest {
  @SideBySide
  @Test
  void aNodeJoinsOnlyWithAKnownSiteAndLoginsThatWork() {
    Database source = Servers.newDatabase();
    source.execute("CREATE TABLE items (k int PRIMARY KEY)");
    Database replica = Servers.newDatabase();
    try (Replication replication =
        Replication.between(
            source,
            replica,
            cluster ->
                cluster.shape(ClusterShape.parse("coordination+queue+capture+gate,apply")))) {
      LocalCluster cluster = replication.cluster();
      replication.assertSame();

      cluster.set("replica", replica.uri().replaceFirst("//[^@]*@", "//nobody_there@"));
      cluster.add(new ClusterShape.Node("apply2", List.of("apply")));
      assertThat(finish(cluster.command("nodes", "add", "apply2"), 2))
          .contains("node apply2", "cannot connect to", "nobody_there")
          .doesNotContain("changing the list");

      cluster.set("replica", replica.uri());
      cluster.set("sites.next.replica", Servers.newDatabase().uri());
      cluster.set("nodes.apply2.site", "next");
      assertThat(finish(cluster.command("nodes", "add", "apply2"), 2))
          .contains("site next, which the cluster does not have")
          .doesNotContain("changing the list");

      cluster.unset("sites.next");
      cluster.set("nodes.apply2.site", "replica");
      assertThat(finish(cluster.command("nodes", "add", "apply2"), 0)).contains("apply1, apply2");
      cluster.node("apply1").kill();
      source.execute("INSERT INTO items VALUES (1)");
      replication.awaitRows(replica, "TABLE items", "1");

      aRestartRefusesOnlyAnEditThatNoCommandHasTakenUp(replication);
    }
  }

  /** It begins with apply1 down. */
  private static void aRestartRefusesOnlyAnEditThatNoCommandHasTakenUp(Replication replication) {
    LocalCluster cluster = replication.cluster();
    Database east = Servers.newDatabase();
    cluster.set("sites.east.replica", east.uri());
    cluster.node("apply1").restart();
    assertThat(finish(cluster.node("apply1"), 2)).contains("add site east", "tidemark reload");

    // The node is down during the reload, and so has an older record than its file.
    finish(cluster.command("reload"), 0);
    cluster.node("apply1").restart();
    replication.awaitRows(east, "TABLE items", "1");

    // Now the record is the newer one.
    finish(cluster.command("nodes", "remove", "apply2"), 0);
    cluster.node("apply1").kill();
    cluster.node("apply1").restart();
    replication.source().execute("UPDATE items SET k = 2");
    replication.awaitRows(east, "TABLE items", "2");
  }
}
