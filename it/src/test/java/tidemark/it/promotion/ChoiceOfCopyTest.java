package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Copies.awaitFollowing;
import static tidemark.it.promotion.Promotions.awaitStored;
import static tidemark.it.promotion.Promotions.promote;

import java.io.IOException;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;
import tidemark.node.command.promote.PromotionReport;

/** Of a shard's copies, the one that has a table whole is promoted, and not the furthest. */
class ChoiceOfCopyTest {
  private static final String FURTHER = "UPDATE tidemark.consistent SET lsn = lsn + 1000000";

  @SideBySide
  @ParameterizedTest
  @ValueSource(strings = {"an unpublished commit", "a published LSN without a commit"})
  void theOtherCopyIsAheadBy(String lead) throws IOException {
    try (Postgres server = Site.smallServer();
        Site site = Site.start(new Site.Layout(1, 2, 1, false), Site::smallServer)) {
      Database source = server.createDatabase("source");
      source.execute("CREATE TABLE t (k int PRIMARY KEY)");
      try (Replication replication = Replication.between(source, site, same -> same)) {
        Database damaged = site.copies().get(0).database();
        Database whole = site.copies().get(1).database();
        replication.catchUp();
        awaitFollowing(replication.cluster());
        replication.assertSameAfter("INSERT INTO t VALUES (1)");
        awaitStored(damaged, "t", "k = 1");
        awaitStored(whole, "t", "k = 1");
        String published = replication.replica().value("SELECT lsn FROM tidemark.consistent");
        String reached = "SELECT lsn >= %s FROM tidemark.consistent".formatted(published);
        Replication.eventually(() -> assertThat(whole.value(reached)).isEqualTo("t"));
        replication.run().kill();
        PathUtils.delete(replication.cluster().dataFolder("run"));
        damaged.execute(
            "INSERT INTO tidemark_data.quarantine (relation, _tm_from, form, error) VALUES (%s, 1, 'FULL', 'damaged')"
                .formatted(source.value("SELECT 't'::regclass::oid")),
            FURTHER);
        if (lead.contains("unpublished")) {
          replication.replica().execute("UPDATE tidemark.consistent SET lsn = " + published);
          damaged.execute(
              "UPDATE tidemark_data.channel SET applied_lsn = (SELECT lsn FROM tidemark.consistent)");
        } else {
          replication
              .replica()
              .execute(
                  "UPDATE tidemark.consistent SET lsn = "
                      + damaged.value("SELECT lsn FROM tidemark.consistent"));
        }

        PromotionReport report =
            promote(
                replication.cluster(),
                "--source-lost",
                "--config=" + replication.cluster().configFile());

        assertThat(report.writeTo()).isEqualTo(whole.uri());
        assertThat(whole.rows("TABLE t")).containsExactly("1");
      }
    }
  }
}
