package tidemark.it.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Copies.awaitFollowing;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.recovery.Rebuilds.cluster;
import static tidemark.it.recovery.Rebuilds.replicate;

import java.util.Map;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.ReplicaLock;
import tidemark.lab.rig.Site;

/** The skew bounds the channels of every copy, and not only of those that the head reads. */
class InStepTest {
  private static final long SKEW_BYTES = 64 << 10;

  @Test
  void aSpareCopyStaysInStepWhileOneOfItsTablesIsLocked() {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE locked (k int PRIMARY KEY); CREATE TABLE busy (k int PRIMARY KEY, v text)");
    try (Site site = Site.start(new Site.Layout(1, 2, 1, false), Site::smallServer);
        Replication replication =
            replicate(
                source,
                site,
                cluster(source.uri(), site)
                    .plan(Map.of("public.locked", "0", "public.busy", "1"))
                    .set("apply.skew", SKEW_BYTES + "B"))) {
      replication.catchUp();
      awaitFollowing(replication.cluster());
      Database spare = site.copies().get(1).database();
      try (ReplicaLock lock = ReplicaLock.onTable(spare, "locked")) {
        source.execute("INSERT INTO locked VALUES (1)");
        eventually(() -> assertThat(lock.blocksAWorker()).isTrue());
        // The head goes on, by many times the skew, and each round gives the spare time to follow.
        for (int round = 0; round < 10; round++) {
          source.execute(
              "INSERT INTO busy SELECT %d * 500 + k, repeat('x', 200) FROM generate_series(1, 500) k"
                  .formatted(round));
          replication.catchUp();
          String spread =
              spare.value("SELECT max(applied_lsn) - min(resolved_lsn) FROM tidemark.progress");
          assertThat(Long.parseLong(spread)).isLessThanOrEqualTo(SKEW_BYTES);
        }
      }
      String reached =
          "SELECT min(resolved_lsn) >= '%s' FROM tidemark.progress"
              .formatted(replication.sourceLsn());
      eventually(() -> assertThat(spare.value(reached)).isEqualTo("t"));
      replication.assertSame();
    }
  }
}
