package tidemark.it.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Disk;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;

/** Such a shard would answer 42P01, so no reader may get as far as its parser. */
class ShardThatLacksAViewTest {
  private static final Site.Layout ONE_COPY = new Site.Layout(1, 1, 1, false);

  @SideBySide
  @Test
  void aNewGateKeepsTheHeadOutOfAnOldDisk() {
    try (Site site = Site.start(ONE_COPY, Site::smallServer);
        Replication replication =
            Replication.between(
                source(),
                site,
                it -> it.shape(ClusterShape.parse("coordination+queue+capture+gate,apply")))) {
      Database head = replication.replica();
      Postgres copy = site.copies().get(0).postgres();
      Disk disk = new Disk(copy.dataFolder());
      replication.assertSame();
      copy.stop();
      disk.keepImage();
      copy.restart();
      replication.assertSameAfter("ALTER TABLE items ADD note text");
      replication.cluster().node("apply1").kill();
      replication.cluster().node("queue1").kill();
      copy.stop();
      disk.restoreImage();
      copy.restart();
      Database shard = site.copies().get(0).database();
      String term = "SELECT gate_term FROM tidemark.consistent";
      String earlier = shard.value(term);

      replication.cluster().node("queue1").restart();

      eventually(() -> assertThat(shard.rows(term)).doesNotContain(earlier));
      for (int renewals = 0; renewals < 4; renewals++) {
        String lease = "SELECT xmin FROM tidemark.serving";
        List<String> last = head.rows(lease);
        eventually(() -> assertThat(head.rows(lease)).isNotEqualTo(last));
        assertThat(refusal(head, "TABLE items")).doesNotStartWith("42");
      }
      replication.cluster().node("apply1").restart();
      replication.assertSameAfter("UPDATE items SET note = 'back'");
    }
  }

  @SideBySide
  @Test
  void aRebuildEndsTheSessionOfAReaderWhoHasGivenItAnotherName() throws SQLException {
    try (Site site = Site.start(ONE_COPY, Site::smallServer);
        Replication replication = Replication.between(source(), site, it -> it)) {
      replication.assertSame();
      Database copy = site.copies().get(0).database();
      String named = "SELECT FROM pg_stat_activity WHERE application_name = 'report'";
      try (OpenTransaction idle =
          OpenTransaction.on(
              replication.replica(), "SET postgres_fdw.application_name = report; TABLE items")) {
        assertThat(copy.rows(named)).hasSize(1);

        finish(replication.cluster().command("resync", "--all", "--yes"), 0);
        replication.assertSameAfter("INSERT INTO items VALUES (2)");

        assertThat(copy.rows(named)).isEmpty();
        idle.execute("TABLE items");
      }
    }
  }

  private static Database source() {
    Database source = Servers.newDatabase();
    source.execute("CREATE TABLE items (k int PRIMARY KEY); INSERT INTO items VALUES (1)");
    return source;
  }
}
