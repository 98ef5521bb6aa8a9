package tidemark.it.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Copies.awaitFollowing;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.CuttableProxy;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Site;
import tidemark.node.Json;

/** The file's list of a site's servers is changed during an outage. */
class ChangedSiteTest {
  private static final String ITEMS = "CREATE TABLE items AS SELECT 1 AS k, 0 AS v";

  @SideBySide
  @Test
  void aCopyThatIsBehindDoesNotVouchForOneThatWasTakenOutOfTheFile() throws SQLException {
    Database source = Servers.newDatabase();
    source.execute(ITEMS);
    try (Site site = Site.start(new Site.Layout(1, 2, 2, true), Site::smallServer);
        Replication replication = Replication.between(source, site, cluster -> cluster)) {
      replication.assertSame();
      awaitFollowing(replication.cluster());
      Site.Server behind = site.copies().get(1);
      Database spare = site.heads().get(1).database();
      eventually(
          () ->
              assertThat(behind.database().rows("TABLE tidemark_data.shard_is_current"))
                  .isNotEmpty());
      try (Connection client = behind.database().connect();
          Statement lock = client.createStatement()) {
        lock.execute("BEGIN; LOCK tidemark_data.channel IN SHARE MODE");
        replication.assertSameAfter("UPDATE items SET v = 1");
        replication.run().kill();
        site.heads().get(0).postgres().halt();
        site.copies().get(0).postgres().halt();

        replication.cluster().set("sites.main.shards", Json.write(List.of(uris(behind))));
        replication.run().restart();

        eventually(
            () ->
                assertThat(spare.value("SELECT lsn > 0 FROM tidemark.consistent")).isEqualTo("t"));
        assertThat(refusal(spare, "TABLE items")).isEqualTo("40001");
        assertThat(behind.database().rows("TABLE tidemark_data.shard_is_current")).isEmpty();
      }

      eventually(() -> assertThat(refusal(spare, "TABLE items")).isEmpty());
      assertThat(spare.value("SELECT v FROM items")).isEqualTo("1");
    }
  }

  @SideBySide
  @Test
  void aSecondHeadWaitsUntilTheOnlyOneHasBeenFencedOnEveryCopy() {
    Database source = Servers.newDatabase();
    source.execute(ITEMS);
    try (Site site = Site.start(new Site.Layout(1, 2, 2, true), Site::smallServer)) {
      Site.Server first = site.heads().get(0);
      Site.Server second = site.heads().get(1);
      try (Replication replication =
          Replication.between(
              source, site, cluster -> cluster.set("sites.main.heads", Json.write(uris(first))))) {
        replication.assertSame();
        awaitFollowing(replication.cluster());
        replication.run().kill();
        String options =
            first
                .database()
                .value("SELECT srvoptions FROM pg_foreign_server WHERE srvname = 'tidemark_0'");
        CuttableProxy read =
            site.copies().stream()
                .map(copy -> copy.proxy().orElseThrow())
                .filter(proxy -> options.contains("port=" + proxy.port()))
                .findAny()
                .orElseThrow();
        first.proxy().orElseThrow().set(CuttableProxy.Cut.NODES);
        read.set(CuttableProxy.Cut.NODES);

        replication.cluster().set("sites.main.heads", Json.write(uris(first, second)));
        replication.run().restart();

        eventually(
            () ->
                assertThat(
                        refusal(second.database(), "TABLE items").isEmpty()
                            || replication.cluster().status().toString().contains("earlier head"))
                    .isTrue());
        assertThat(refusal(first.database(), "TABLE items")).isEmpty();
        eventually(
            () -> assertThat(refusal(second.database(), "TABLE items")).isNotEqualTo("42P01"));
        assertThat(refusal(second.database(), "TABLE items")).isEqualTo("40001");

        read.set(CuttableProxy.Cut.NONE);
        eventually(() -> assertThat(refusal(second.database(), "TABLE items")).isEmpty());
        assertThat(refusal(first.database(), "TABLE items")).isEqualTo("40001");
      }
    }
  }

  private static List<String> uris(Site.Server... servers) {
    return Stream.of(servers)
        .map(server -> new Database(server.proxy().orElseThrow().port(), server.database().name()))
        .map(Database::uri)
        .toList();
  }
}
