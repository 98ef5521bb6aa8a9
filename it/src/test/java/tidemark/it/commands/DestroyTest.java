package tidemark.it.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Commands;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.OrdinaryReader;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Scratch;
import tidemark.lab.rig.Site;
import tidemark.node.Json;

/** After {@code destroy} the source's catalogs are as before, whatever else is gone. */
class DestroyTest {
  private static final String TABLES =
      "CREATE TABLE t (k int PRIMARY KEY); CREATE TABLE keyless (v int)";

  /** Everything that was made after initdb, by kind and name. */
  private static final String OBJECTS =
      """
      SELECT 'replication slot ' || slot_name FROM pg_replication_slots WHERE database = current_database()
      UNION SELECT 'publication ' || pubname FROM pg_publication
      UNION SELECT 'event trigger ' || evtname FROM pg_event_trigger
      UNION SELECT 'trigger ' || tgname FROM pg_trigger
      UNION SELECT 'function ' || oid::regproc FROM pg_proc WHERE oid >= 16384
      UNION SELECT 'schema ' || nspname FROM pg_namespace WHERE oid >= 16384
      UNION SELECT 'sequence ' || oid::regclass FROM pg_class WHERE relkind = 'S'
      UNION SELECT 'foreign-data wrapper ' || fdwname FROM pg_foreign_data_wrapper
      UNION SELECT 'type ' || typname FROM pg_type WHERE oid >= 16384
      UNION SELECT concat_ws(' ', 'relation', relname, relreplident, relacl) FROM pg_class WHERE oid >= 16384
      ORDER BY 1
      """;

  @SideBySide
  @Test
  void itListsAllThatItRemovesAndAsksFirstThoughTheReplicaIsGone() {
    Database source = Servers.newDatabase(Pairing.OLD_TO_NEW_SHARDS.from);
    source.execute(TABLES);
    OrdinaryReader.grantOn(source);
    List<String> before = source.rows(OBJECTS);
    try (Pairing.Running running = Pairing.OLD_TO_NEW_SHARDS.start(source)) {
      Replication replication = running.replication();
      replication.catchUp();
      replication.run().kill();
      running.site().map(Site::servers).orElseThrow().forEach(each -> each.postgres().stop());
      List<String> during = source.rows(OBJECTS);
      List<String> added =
          during.stream().filter(object -> !object.matches("(type|relation) .*")).toList();
      added = added.stream().filter(object -> !before.contains(object)).toList();

      assertThat(finish(replication.cluster().command("destroy"), 1))
          .contains(added)
          .contains("public.keyless", "nothing was removed");
      assertThat(source.rows(OBJECTS)).isEqualTo(during);

      String said = finish(replication.cluster().command("destroy", "--yes", "--json"), 0);
      JsonNode removed = Json.read(said.substring(said.indexOf('{')), JsonNode.class);
      assertThat(removed.path("from_source")).map(JsonNode::asText).containsAll(added);
      assertThat(source.rows(OBJECTS)).isEqualTo(before);
      assertThat(replication.cluster().dataFolder("run")).isEmptyDirectory();
    }
  }

  @SideBySide
  @Test
  void withoutItsDataDirectoryItRemovesOnlyTheReplicatorThatIsMeant() throws IOException {
    Database source = Servers.newDatabase();
    source.execute(TABLES);
    OrdinaryReader.grantOn(source);
    List<String> before = source.rows(OBJECTS);
    String bySource = "--source=" + source.uri();
    try (Replication first = Pairing.NEW_TO_OLD.start(source).replication();
        Replication second = Pairing.NEW_TO_OLD.start(source).replication()) {
      first.catchUp();
      second.assertSameAfter("INSERT INTO keyless VALUES (1)");
      assertThat(destroy(2, bySource)).contains("several replicators", "--slot");
      String byFile = "--config=" + first.cluster().configFile();
      assertThat(destroy(1, byFile)).contains("Stop it first");

      first.run().kill();
      PathUtils.delete(first.cluster().dataFolder("run"));
      assertThat(destroy(0, byFile)).contains("Not removed", second.replica().name());
      second.assertSameAfter("UPDATE keyless SET v = 2");

      second.run().kill();
      String slot =
          source.value(
              "SELECT slot_name FROM pg_replication_slots WHERE database = current_database() AND NOT temporary");
      source.execute(
          "DROP SCHEMA " + slot + " CASCADE", "ALTER TABLE keyless REPLICA IDENTITY DEFAULT");
      assertThat(destroy(0, bySource, "--slot=tidemark_other")).contains("Nothing to remove");
      assertThat(destroy(0, bySource)).contains("replication slot " + slot);
      assertThat(source.rows(OBJECTS)).isEqualTo(before);
    }
  }

  @SideBySide
  @Test
  void inACloneOfTheSourceItLeavesTheSlotOfTheOriginal() {
    try (Postgres server = Site.smallServer()) {
      Database source = server.createDatabase("source");
      source.execute(TABLES);
      OrdinaryReader.grantOn(source);
      List<String> before = source.rows(OBJECTS);
      try (Replication replication = Replication.between(source, Servers.newDatabase())) {
        replication.catchUp();
        replication.run().kill();
        server
            .database("postgres")
            .execute(
                "CREATE DATABASE first TEMPLATE source", "CREATE DATABASE second TEMPLATE source");

        assertThat(destroy(0, "--source=" + server.database("first").uri()))
            .doesNotContain("replication slot");
        assertThat(server.database("first").rows(OBJECTS)).isEqualTo(before);
        assertThat(source.rows("SELECT database FROM pg_replication_slots"))
            .containsExactly("source");

        replication.run().restart();
        replication.assertSameAfter("INSERT INTO keyless VALUES (1)");
        destroy(0, "--source=" + server.database("second").uri());
        assertThat(server.database("second").rows(OBJECTS)).isEqualTo(before);
        replication.assertSameAfter("UPDATE keyless SET v = 2");
      }
    }
  }

  /** Runs it in a folder without a data directory. */
  private static String destroy(int exitCode, String... options) {
    List<String> arguments =
        Stream.concat(Stream.of("destroy", "--yes"), Stream.of(options)).toList();
    try (Scratch scratch = Scratch.create("destroy")) {
      return finish(Commands.start(scratch, "destroy", arguments), exitCode);
    }
  }
}
