package tidemark.it.layout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Commands.json;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Commands;
import tidemark.it.fixture.RealTables;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Disk;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Scratch;
import tidemark.lab.rig.SiteLayouts;
import tidemark.lab.rig.Wait;
import tidemark.node.Json;
import tidemark.node.base.config.Layout;

/** Which layout a site gets if the configuration names none, and that it then keeps it. */
class DefaultLayoutTest {
  private static final String ITEMS =
      "CREATE TABLE items (k int PRIMARY KEY, v int); INSERT INTO items SELECT k, 1 FROM generate_series(1, 100) k";
  private static final String SUM = "SELECT sum(v) FROM items";

  private static Database newSource() {
    Database source = Servers.newDatabase();
    source.execute(ITEMS);
    return source;
  }

  private static void preload(Postgres server, String libraries) {
    server.stop();
    server.configure(Map.of("shared_preload_libraries", libraries));
    server.restart();
  }

  /** What "check" and "plan" both say of the sites of a file. */
  private static List<String> foretold(Scratch scratch, String file) throws IOException {
    Path path = Files.writeString(scratch.folder().resolve("tidemark.toml"), file);
    List<JsonNode> answers =
        Stream.of("check", "plan")
            .map(name -> Commands.start(scratch, name, List.of(name, "--config=" + path, "--json")))
            .toList()
            .stream()
            .map(command -> json(finish(command, 0)).get("layouts"))
            .toList();
    assertThat(answers.get(1)).isEqualTo(answers.get(0));
    return StreamSupport.stream(answers.get(0).spliterator(), false)
        .map(it -> Stream.of("layout", "reason", "other").map(part -> it.get(part).asText()))
        .map(parts -> parts.collect(Collectors.joining(" ")))
        .toList();
  }

  @SideBySide
  @Test
  void checkAndPlanSayWhatEachNewSiteGetsAndWhy() throws IOException {
    try (Scratch scratch = Scratch.create("layouts");
        Postgres server = RealTables.startServer(Postgres.Version.V18)) {
      server
          .database("postgres")
          .execute("CREATE ROLE plain LOGIN", "CREATE DATABASE its OWNER plain");
      String file =
          """
          source = "%s"
          replica = "%s"
          sites.a.replica = "%s"
          sites.b.replica = "%s"
          sites.c.replica = "%s"
          apply.cutoff-cap = "1GB"
          accept = ["plain-role"]
          """
              .formatted(
                  newSource().uri(),
                  server.createDatabase("books").uri(),
                  server.createDatabase("real").uri(),
                  Servers.newDatabase().uri(),
                  server.database("its").uri().replace("postgres@", "plain@"));

      assertThat(foretold(scratch, file))
          .satisfiesExactly(
              it ->
                  assertThat(it)
                      .startsWith("versions apply.cutoff-cap")
                      .contains("layout = \"tables\""),
              it -> assertThat(it).startsWith("tables").contains("layout = \"versions\""),
              it ->
                  assertThat(it)
                      .startsWith("versions")
                      .contains("not loaded", "shared_preload_libraries"),
              it -> assertThat(it).startsWith("versions").contains("as a superuser"));
    }
  }

  private static JsonNode checkedLayouts(LocalCluster cluster) {
    return json(finish(cluster.command("check", "--config=" + cluster.configFile(), "--json"), 0))
        .get("layouts");
  }

  @SideBySide
  @Test
  void aSiteWithRowVersionsKeepsThemUntilANewOneTakesItsPlace() throws Exception {
    try (Postgres first = RealTables.startServer(Postgres.Version.V18);
        Postgres second = RealTables.startServer(Postgres.Version.V18)) {
      preload(first, "");
      try (Replication old = Replication.between(newSource(), first.createDatabase("replica"))) {
        LocalCluster cluster = old.cluster();
        String file = "--config=" + cluster.configFile();
        old.assertSame();
        assertThat(SiteLayouts.of(old.replica())).isEqualTo(Layout.VERSIONS);
        assertThat(old.run().log())
            .contains("gets the layout \"versions\"", "shared_preload_libraries");

        preload(first, "tidemark");
        finish(cluster.command("resync", "--all", "--yes"), 0);
        old.assertSameAfter("UPDATE items SET v = 2");
        assertThat(SiteLayouts.of(old.replica())).isEqualTo(Layout.VERSIONS);

        old.run().kill();
        first.kill();
        first.wipe("replica");
        first.restart();
        old.run().restart();
        old.assertSameAfter("UPDATE items SET v = 3");
        assertThat(SiteLayouts.of(old.replica())).isEqualTo(Layout.VERSIONS);

        Database next = second.createDatabase("next");
        cluster.set("sites.next.replica", next.uri());
        AtomicBoolean isRetired = new AtomicBoolean();
        CompletableFuture<Integer> reading =
            inBackground(() -> readEither(old.replica(), next, isRetired));
        try {
          finish(cluster.command("reload", file, "--like=next=replica"), 0);
          assertThat(SiteLayouts.of(next)).isEqualTo(Layout.TABLES);
          assertThat(checkedLayouts(cluster).findValuesAsText("layout"))
              .containsExactly("versions", "tables");
          old.source().execute("UPDATE items SET v = 4");
          finish(cluster.command("retire", "replica", "--yes"), 0);
          old.awaitRows(next, SUM, "400");
        } finally {
          isRetired.set(true);
        }
        assertThat(reading.get()).isEqualTo(400);
        assertThat(finish(cluster.command("cutoff", "list"), 2)).contains("layout = \"versions\"");
      }
    }
  }

  /** Sites that differ in their shards are filled from one reading of the source. */
  @SideBySide
  @Test
  void oneFirstSyncFillsSitesOfBothLayouts() {
    try (Postgres server = RealTables.startServer(Postgres.Version.V18)) {
      Database head = Servers.newDatabase();
      List<List<String>> shards =
          Stream.generate(() -> List.of(Servers.newDatabase().uri())).limit(2).toList();
      try (Replication both =
          Replication.between(
              newSource(),
              server.createDatabase("replica"),
              cluster ->
                  cluster
                      .set("sites.wide.heads", Json.write(List.of(head.uri())))
                      .set("sites.wide.shards", Json.write(shards)))) {
        both.assertSame();
        both.awaitRows(head, SUM, "100");
        assertThat(SiteLayouts.of(both.replica())).isEqualTo(Layout.TABLES);
        assertThat(both.run().log()).doesNotContain("closed public.items");
      }
    }
  }

  private static <T> CompletableFuture<T> inBackground(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, task -> new Thread(task).start());
  }

  /** As a client that goes to the new site once the old one sends it away. Returns the last sum. */
  private static int readEither(Database old, Database next, AtomicBoolean isRetired) {
    Database current = old;
    int last = 0;
    for (boolean goesOn = true; goesOn; Wait.sleep(Duration.ofMillis(20))) {
      goesOn = !isRetired.get();
      String sum;
      try {
        sum = current.value(SUM);
      } catch (RuntimeException e) {
        assertThat(current).as(e.toString()).isSameAs(old);
        // A read that overlaps the retirement's commit is refused with another message.
        assertThat(((SQLException) e.getCause()).getSQLState()).isEqualTo("40001");
        assertThatThrownBy(() -> old.value(SUM)).hasMessageContaining("retired");
        current = next;
        sum = current.value(SUM);
      }
      assertThat(Integer.parseInt(sum)).isIn(300, 400).isGreaterThanOrEqualTo(last);
      last = Integer.parseInt(sum);
    }
    assertThat(current).isSameAs(next);
    return last;
  }

  /** The apply node's empty disk leaves it only what the others have recorded. */
  @SideBySide
  @Test
  void theNodesOfAClusterKeepRealTablesThroughAServerThatHasLostTheLibrary() {
    try (Postgres server = RealTables.startServer(Postgres.Version.V18);
        Replication replication =
            Replication.between(
                newSource(),
                server.createDatabase("replica"),
                it -> it.shape(ClusterShape.parse("coordination+queue+capture+gate,apply")))) {
      LocalCluster cluster = replication.cluster();
      replication.assertSame();
      assertThat(SiteLayouts.of(replication.replica())).isEqualTo(Layout.TABLES);
      eventually(
          () ->
              assertThat(cluster.status().at("/sites/0/layout/layout").asText())
                  .isEqualTo("tables"));
      eventually(() -> assertThat(cluster.dataFolder("apply1").resolve("layouts.json")).exists());

      cluster.node("apply1").kill();
      new Disk(cluster.dataFolder("apply1")).erase();
      server.kill();
      server.wipe("replica");
      server.configure(Map.of("shared_preload_libraries", ""));
      server.restart();
      cluster.node("apply1").restart();
      eventually(() -> assertThat(cluster.status().toString()).contains("has not loaded"));
      assertThat(refusal(replication.replica(), "TABLE tidemark_data.setup")).isEqualTo("42P01");

      preload(server, "tidemark");
      replication.assertSameAfter("UPDATE items SET v = 2");
      assertThat(SiteLayouts.of(replication.replica())).isEqualTo(Layout.TABLES);
    }
  }
}
