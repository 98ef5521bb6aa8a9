package tidemark.it.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Commands.json;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Copies;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Disk;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.ReplicaLock;
import tidemark.node.Json;
import tidemark.node.command.topology.OwnSettings;
import tidemark.node.io.cluster.Znodes;
import tidemark.node.io.cluster.ZooKeeperSession;

/** {@code tidemark reload} and {@code retire}. */
class ReloadTest {
  private static final String[] ITEMS = {
    "CREATE TABLE items (k int PRIMARY KEY, v int)",
    "INSERT INTO items SELECT k, 1 FROM generate_series(1, 100) k"
  };
  private static final String SUM = "SELECT sum(v) FROM items";

  @SideBySide
  @Test
  void aSiteTakesThePlaceOfTheFirstAndNoOldFileBringsThatBack() throws Exception {
    try (Replication old = Replication.of(ITEMS)) {
      LocalCluster cluster = old.cluster();
      String file = "--config=" + cluster.configFile();
      String firstFile = Files.readString(cluster.configFile());
      old.assertSame();
      String reader = "reader_of_" + old.replica().name();
      eventually(
          () ->
              assertThat(
                      refusal(old.replica(), "SELECT tidemark.create_index('items', 'btree (v)')"))
                  .isEmpty());
      old.replica().execute("CREATE ROLE " + reader, "GRANT SELECT (v) ON items TO " + reader);

      assertThat(finish(cluster.command("retire", "replica", "--yes"), 2))
          .contains("No other site");

      // A role is the same under another name, and so is the grant that the source has given it.
      String clerk = "clerk_of_" + old.replica().name();
      old.source().execute("CREATE ROLE " + clerk, "GRANT SELECT ON items TO " + clerk);
      String mayRead =
          "SELECT has_table_privilege(oid, 'items', 'SELECT') FROM pg_roles WHERE rolname = '%s'";
      old.awaitRows(old.replica(), mayRead.formatted(clerk), "t");
      try (ReplicaLock unused =
          new ReplicaLock(old.replica(), "LOCK tidemark_data.followed IN SHARE MODE")) {
        old.replica().execute("ALTER ROLE %1$s RENAME TO renamed_%1$s".formatted(clerk));
        assertThat(OwnSettings.of(cluster.config().site("replica")).toString())
            .contains(reader)
            .doesNotContain(clerk);
      }

      Database next = Servers.newDatabase();
      next.execute("CREATE TABLE mine ()");
      cluster.set("sites.next.replica", next.uri());
      assertThat(finish(cluster.command("reload", file), 2)).contains("not empty");
      next.execute("DROP TABLE mine");
      finish(cluster.command("reload", file, "--like=next=replica"), 0);

      assertThat(
              next.value(
                  "SELECT has_column_privilege('%1$s', 'items', 'v', 'SELECT'), has_column_privilege('%1$s', 'items', 'k', 'SELECT')"
                      .formatted(reader)))
          .isEqualTo("t|f");
      old.awaitRows(
          next, "SELECT count(*) > 0 FROM pg_indexes WHERE indexdef LIKE '%btree (v)'", "t");

      finish(cluster.command("retire", "replica", "--yes"), 0);

      assertThat(refusal(old.replica(), SUM)).isEqualTo("40001");

      old.source().execute("UPDATE items SET v = 2", "CREATE VIEW total AS " + SUM);
      old.awaitRows(next, "TABLE total", "200");
      assertThat(json(finish(cluster.command("reload", file, "--json"), 0)).get("changes"))
          .isEmpty();

      old.awaitRows(
          old.replica(),
          "SELECT application_name FROM pg_stat_activity WHERE datname = current_database() AND application_name ^@ 'tidemark'");

      String lastFile = Files.readString(cluster.configFile());
      old.run().kill();
      Files.writeString(cluster.configFile(), firstFile);
      old.run().restart();
      assertThat(finish(old.run(), 2)).contains("no site would be left", "tidemark reload");
      Files.writeString(cluster.configFile(), lastFile);
      old.run().restart();
      old.source().execute("UPDATE items SET v = 3");
      old.awaitRows(next, SUM, "300");

      old.run().kill();
      Replication.awaitUnreadSlot(old.source());
      Files.writeString(cluster.configFile(), lastFile);
      new Disk(cluster.dataFolder("run")).erase();
      old.awaitRows(
          next,
          "SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND application_name ^@ 'tidemark'",
          "0");
      old.run().restart();
      old.source().execute("UPDATE items SET v = 4");
      old.awaitRows(next, SUM, "400");
      assertThat(refusal(old.replica(), SUM)).isEqualTo("40001");

      old.run().kill();
      new Disk(cluster.dataFolder("run")).erase();
      Files.writeString(cluster.configFile(), firstFile);
      assertThat(finish(cluster.command("destroy", file, "--yes"), 2)).contains("has been retired");
    }
  }

  @SideBySide
  @Test
  void sitesOfOtherShardsAndApplyNodesComeAndGo() throws IOException {
    Database source = Servers.newDatabase();
    source.execute(ITEMS);
    Database four = Servers.newDatabase();
    try (Replication replication =
        Replication.between(
            source,
            Servers.newDatabase(),
            cluster ->
                cluster
                    .shape(ClusterShape.parse("coordination+queue+capture+gate,apply"))
                    .set("sites.four.heads", Json.write(List.of(four.uri())))
                    .set("sites.four.shards", shards(4)))) {
      LocalCluster cluster = replication.cluster();
      replication.awaitRows(four, SUM, "100");
      finish(cluster.command("cutoff", "create", "books"), 0);
      replication.awaitRows(
          four,
          "SELECT kind FROM tidemark_data.followed WHERE relation = 'items'::regclass",
          "TABLE");
      eventually(() -> assertThat(refusal(four, "GRANT SELECT ON items TO pg_monitor")).isEmpty());
      Database two = Servers.newDatabase();
      cluster.set("sites.two.heads", Json.write(List.of(two.uri())));
      cluster.set("sites.two.shards", shards(3));
      assertThat(finish(cluster.command("reload"), 2)).contains("tidemark replan --buckets 12");

      cluster.set("sites.two.shards", shards(2));
      cluster.add(new ClusterShape.Node("apply2", List.of("apply")));
      cluster.unset("nodes.apply1");
      assertThat(
              json(finish(cluster.command("reload", "--like=two=four", "--json"), 0))
                  .get("changes"))
          .map(JsonNode::asText)
          .containsExactly(
              "add site two, with 2 shards", "remove node apply1", "add node apply2, as [apply]");
      finish(cluster.node("apply1"), 0);
      replication.awaitRows(two, SUM, "100");
      finish(cluster.command("retire", "replica", "--yes"), 0);
      replication.awaitRows(two, SUM, "100");
      replication.awaitRows(four, "SELECT name, state FROM tidemark.cutoffs", "books|kept");
      assertThat(finish(cluster.command("retire", "four", "--yes"), 2))
          .contains("cut-offs [books]");
      finish(cluster.command("cutoff", "drop", "books"), 0);
      replication.awaitRows(four, "SELECT name FROM tidemark.cutoffs WHERE state = 'kept'");
      finish(cluster.command("retire", "four", "--yes"), 0);
      assertThat(two.value("SELECT has_table_privilege('pg_monitor', 'items', 'SELECT')"))
          .isEqualTo("t");

      source.execute(
          "UPDATE items SET k = k + 1000, v = 2", "ALTER TABLE items ADD note text DEFAULT 'new'");
      replication.awaitRows(two, "SELECT sum(v), min(note) FROM items", "200|new");
      for (int key = 1001; key <= 1008; key++) {
        replication.awaitRows(two, "SELECT v FROM items WHERE k = " + key, "2");
      }
      assertThat(refusal(four, SUM)).isEqualTo("40001");
      URI page = cluster.page("queue1");
      eventually(() -> assertThat(answerOf(page, "site=two&head=0&lag=1h")).isEqualTo(200));
      assertThat(answerOf(page, "site=two&head=1")).isEqualTo(400);
      assertThat(answerOf(page, "site=four&head=")).isEqualTo(503);
      eventually(
          () -> assertThat(Copies.states(cluster)).containsExactly("following", "following"));
    }
  }

  @SideBySide
  @Test
  void copiesAndHeadsComeGoAndMove() {
    Database source = Servers.newDatabase();
    source.execute(ITEMS);
    Database oldHead = Servers.newDatabase();
    Database oldCopy = Servers.newDatabase();
    Database head = Servers.newDatabase();
    Database copy = Servers.newDatabase();
    try (Replication replication =
        Replication.between(
            source,
            Servers.newDatabase(),
            cluster ->
                cluster
                    .set("sites.main.heads", uris(oldHead))
                    .set("sites.main.shards", "[%s]".formatted(uris(oldCopy))))) {
      LocalCluster cluster = replication.cluster();
      String file = "--config=" + cluster.configFile();
      replication.awaitRows(oldHead, SUM, "100");
      cluster.set("sites.main.heads", uris(oldHead, head));
      cluster.set("sites.main.shards", "[%s]".formatted(uris(oldCopy, copy)));
      finish(cluster.command("reload", file), 0);
      eventually(
          () ->
              assertThat(Copies.states(cluster))
                  .containsExactly("following", "following", "following"));

      cluster.set("sites.main.heads", uris(head));
      cluster.set("sites.main.shards", "[%s]".formatted(uris(copy)));
      finish(cluster.command("reload", file, "--yes"), 0);
      source.execute("UPDATE items SET v = 2");
      replication.awaitRows(head, SUM, "200");
      assertThat(refusal(oldHead, SUM)).as("two heads answer").isEqualTo("40001");

      replication.run().kill();
      Database moved = new Database(copy.port(), copy.name() + "_moved");
      String move = "ALTER DATABASE %s RENAME TO %s".formatted(copy.name(), moved.name());
      eventually(() -> assertThat(refusal(source, move)).isEmpty());
      cluster.set("sites.main.shards", "[%s]".formatted(uris(moved)));
      finish(cluster.command("reload", file, "--stopped", "--yes"), 0);
      replication.run().restart();
      source.execute("UPDATE items SET v = 3");
      replication.awaitRows(head, SUM, "300");
    }
  }

  @SideBySide
  @Test
  void aRestartOfRunTakesUpAnEditedFileAfterAReloadToo() {
    try (Replication replication = Replication.of(ITEMS)) {
      LocalCluster cluster = replication.cluster();
      replication.assertSame();
      Database east = Servers.newDatabase();
      cluster.set("sites.east.replica", east.uri());
      finish(cluster.command("reload", "--config=" + cluster.configFile()), 0);
      replication.awaitRows(east, SUM, "100");

      replication.run().kill();
      Database west = Servers.newDatabase();
      cluster.unset("sites.east");
      cluster.set("sites.west.replica", west.uri());
      replication.run().restart();
      replication.source().execute("UPDATE items SET v = 2");
      replication.awaitRows(west, SUM, "200");
      assertThat(east.value(SUM)).isEqualTo("100");

      replication.run().kill();
      cluster.set("sites.east.replica", east.uri());
      replication.run().restart();
      replication.awaitRows(east, SUM, "200");

      finish(cluster.command("retire", "west", "--yes"), 0);
      replication.run().kill();
      cluster.unset("sites.west");
      replication.run().restart();
      replication.assertSameAfter("UPDATE items SET v = 3");
      replication.run().kill();
      cluster.set("sites.west.replica", west.uri());
      replication.run().restart();
      assertThat(finish(replication.run(), 2)).contains("site west has been retired");
    }
  }

  @SideBySide
  @Test
  void aSiteThatIsDownIsNotClosedAndAnotherReplicatorAtItsAddressIsLeftAlone() throws Exception {
    Database source = Servers.newDatabase();
    source.execute(ITEMS);
    try (Postgres server = Postgres.start(Map.of());
        Replication first =
            Replication.between(
                source,
                Servers.newDatabase(),
                cluster ->
                    cluster
                        .shape(ClusterShape.parse("coordination+queue+capture+gate+apply"))
                        .set("sites.west.replica", server.createDatabase("west").uri()))) {
      Database west = server.database("west");
      first.awaitRows(first.replica(), SUM, "100");
      first.awaitRows(west, SUM, "100");
      finish(first.cluster().command("cutoff", "create", "books"), 0);
      eventually(() -> assertThat(recordsOf("west", first)).contains("server", "cutoffs"));

      // Only the site that is down has shown the update.
      try (ReplicaLock unused =
          new ReplicaLock(first.replica(), "LOCK tidemark.consistent IN SHARE MODE")) {
        source.execute("UPDATE items SET v = 2");
        first.awaitRows(west, SUM, "200");
        server.stop();
        assertThat(finish(first.cluster().command("retire", "west", "--yes", "--timeout=2s"), 1))
            .contains("site replica has not reached", "Nothing was changed");
      }
      assertThat(finish(first.cluster().command("retire", "west", "--yes"), 1))
          .contains("could not close");
      assertThat(recordsOf("west", first)).contains("server");

      server.restart();
      server.database("postgres").execute("DROP DATABASE west WITH (FORCE)");
      finish(first.cluster().command("retire", "west", "--yes"), 0);
      assertThat(recordsOf("west", first)).isEmpty();

      server.createDatabase("west");
      Database otherSource = Servers.newDatabase();
      otherSource.execute(ITEMS);
      try (Replication second = Replication.between(otherSource, west, cluster -> cluster)) {
        second.awaitRows(west, SUM, "100");
        finish(first.cluster().command("retire", "west", "--yes"), 0);
        assertThat(refusal(west, SUM)).isEmpty();
      }
    }
  }

  @SideBySide
  @Test
  void aStaleCopyAndShardsThatDoNotFitAreRefused() {
    Database source = Servers.newDatabase();
    source.execute(ITEMS);
    Database head = Servers.newDatabase();
    Database copy = Servers.newDatabase();
    Database stale = Servers.newDatabase();
    try (Replication replication =
        Replication.between(
            source,
            Servers.newDatabase(),
            cluster ->
                cluster
                    .set("sites.west.heads", uris(head))
                    .set("sites.west.shards", "[%s]".formatted(uris(copy, stale))))) {
      LocalCluster cluster = replication.cluster();
      String file = "--config=" + cluster.configFile();
      replication.awaitRows(head, SUM, "100");
      eventually(
          () ->
              assertThat(Copies.states(cluster))
                  .containsExactly("following", "following", "following"));
      cluster.set("sites.west.shards", "[%s]".formatted(uris(copy)));
      finish(cluster.command("reload", file, "--yes"), 0);
      eventually(
          () -> assertThat(Copies.states(cluster)).containsExactly("following", "following"));
      source.execute("UPDATE items SET v = 2");
      replication.awaitRows(head, SUM, "200");

      cluster.set("sites.west.shards", "[%s]".formatted(uris(stale)));
      assertThat(finish(cluster.command("reload", file, "--yes"), 2))
          .contains("cannot be removed yet");

      replication.run().kill();
      cluster.set("sites.west.shards", "[%s]".formatted(uris(copy)));
      cluster.set("sites.two.heads", uris(Servers.newDatabase()));
      cluster.set("sites.two.shards", shards(2));
      assertThat(finish(cluster.command("reload", file, "--stopped"), 2))
          .contains("tidemark replan --buckets 2");
    }
  }

  @SideBySide
  @Test
  void aPromotedSiteIsRetiredWhileTheSourceIsClosed() {
    Database source = Servers.newDatabase();
    source.execute(ITEMS);
    Database west = Servers.newDatabase();
    try (Replication replication =
        Replication.between(
            source,
            Servers.newDatabase(),
            cluster -> cluster.set("sites.west.replica", west.uri()))) {
      LocalCluster cluster = replication.cluster();
      replication.awaitRows(west, SUM, "100");
      replication.awaitRows(replication.replica(), SUM, "100");
      finish(cluster.command("promote", "--site=replica", "--yes"), 0);

      finish(cluster.command("retire", "replica", "--yes"), 0);

      replication.replica().execute("UPDATE items SET v = 2");
      assertThat(replication.replica().value(SUM)).isEqualTo("200");
      replication.awaitRows(west, SUM, "100");
    }
  }

  /** The kinds of the znodes at the top that are about a site of one server. */
  private static List<String> recordsOf(String site, Replication replication) throws Exception {
    String suffix = Znodes.ofSite("-", site);
    try (ZooKeeperSession zooKeeper = new ZooKeeperSession(replication.cluster().config())) {
      zooKeeper.awaitConnection();
      return zooKeeper.children("").stream()
          .filter(name -> name.endsWith(suffix))
          .map(name -> name.replace(suffix, ""))
          .toList();
    }
  }

  private static int answerOf(URI page, String query) throws IOException {
    return ((HttpURLConnection) page.resolve("readyz?" + query).toURL().openConnection())
        .getResponseCode();
  }

  private static String uris(Database... servers) {
    return Json.write(Stream.of(servers).map(Database::uri).toList());
  }

  private static String shards(int count) {
    return Json.write(
        Stream.generate(() -> List.of(Servers.newDatabase().uri())).limit(count).toList());
  }
}
