package tidemark.it.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.commands.Tables.withTables;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Commands.json;
import static tidemark.it.fixture.Replication.eventually;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Commands;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Scratch;

/** {@code check} and {@code plan} change nothing, and predict what the first start will do. */
class CheckAndPlanTest {

  /** What a database holds, with the numbers that differ from one start to the next taken out. */
  private static final String OBJECTS =
      """
      SELECT regexp_replace(name, '_[0-9a-f]{12}_\\d+|(?<=index_)\\w+|\\d+', '', 'g') FROM (
        SELECT concat_ws(' ', oid::regclass, relkind, relreplident) FROM pg_class WHERE oid >= 16384 AND relnamespace <> 99
        UNION ALL SELECT oid::regproc::text FROM pg_proc WHERE oid >= 16384
        UNION ALL SELECT evtname FROM pg_event_trigger
        UNION ALL SELECT pubname || ' ' || tablename FROM pg_publication_tables
        UNION ALL SELECT slot_name FROM pg_replication_slots WHERE database = current_database()) found(name)
      ORDER BY 1
      """;

  @SideBySide
  @Test
  void checkAndPlanChangeNothingAndForetellTheFirstStart() throws IOException {
    try (Scratch scratch = Scratch.create("plan")) {
      Database source = withTables(Servers.newDatabase());
      Database replica = Servers.newDatabase();
      List<String> before = source.rows(OBJECTS);
      List<String> both = List.of("--source", source.uri(), "--replica", replica.uri());

      assertThat(run(scratch, 0, both, "check"))
          .contains("PostgreSQL 18", "max_slot_wal_keep_size", "public.keyless", "public.fleeting")
          .contains("Ready.");
      JsonNode plan = json(run(scratch, 0, both, "plan", "--channels=8", "--json"));
      Path file = scratch.folder().resolve("plan.toml");
      Files.writeString(file, run(scratch, 0, both, "plan", "--channels=8"));
      assertThat(json(run(scratch, 0, both, "plan", "--config=" + file, "--json")).get("tables"))
          .as("the printed split is a configuration file")
          .hasSize(2)
          .isEqualTo(plan.get("tables"));
      assertThat(source.rows(OBJECTS)).isEqualTo(before);
      assertThat(replica.rows(OBJECTS)).isEmpty();

      try (Replication replication = Replication.between(source, replica)) {
        replication.catchUp();
        assertPredicted(plan.at("/sql/0"), withTables(Servers.newDatabase()), source);
        assertPredicted(plan.at("/sql/1"), Servers.newDatabase(), replica);
        JsonNode inForce = json(finish(replication.cluster().command("plan", "--json"), 0));
        assertThat(inForce.get("in_force").asBoolean()).isTrue();
        assertThat(inForce.get("tables")).isEqualTo(plan.get("tables"));
        assertThat(finish(replication.cluster().command("check"), 0)).contains("is set up");
      }
    }
  }

  @SideBySide
  @Test
  void checkAndPlanCoverEveryHeadAndCopy() throws IOException {
    try (Scratch scratch = Scratch.create("check")) {
      Database head = withTables(Servers.newDatabase());
      Path file = scratch.folder().resolve("cluster.toml");
      Files.writeString(
          file,
          """
          source = "%s"
          sites.main.heads = ["%s"]
          sites.main.shards = [["%s", "postgresql://127.0.0.1:1/gone"]]
          """
              .formatted(
                  withTables(Servers.newDatabase()).uri(),
                  head.uri(),
                  Servers.newDatabase().uri()));

      JsonNode found = json(run(scratch, 2, List.of("--config=" + file), "check", "--json"));

      assertThat(found.get("servers")).hasSize(4);
      assertThat(found.get("errors").findValuesAsText("message"))
          .satisfiesExactly(
              first -> assertThat(first).contains(head.name(), "not empty"),
              second -> assertThat(second).contains("cannot use the copy main/0/1"));
      JsonNode scripts =
          json(run(scratch, 0, List.of("--config=" + file), "plan", "--json")).get("sql");
      for (int ofSite : List.of(1, 2)) {
        Database trial = Servers.newDatabase();
        trial.execute(scripts.get(ofSite).get("sql").asText());
        assertThat(trial.rows(OBJECTS)).anyMatch(object -> object.contains("versions_t_"));
      }
    }
  }

  @SideBySide
  @Test
  void checkSeesRedundancyThatIsNone() throws IOException {
    try (Scratch scratch = Scratch.create("check")) {
      String replica = Servers.newDatabase().uri();
      Path file = scratch.folder().resolve("cluster.toml");
      Files.writeString(
          file,
          """
          source = "%s"
          sites.main.replica = "%s"
          sites.spare.replica = "%s"
          nodes.one = {roles = ["coordination", "queue", "capture", "gate", "apply"], port = 7100}
          nodes.two = {roles = ["queue"], port = 7110}
          """
              .formatted(
                  withTables(Servers.newDatabase()).uri(),
                  replica,
                  replica.replace("127.0.0.1", "localhost")));

      JsonNode found = json(run(scratch, 2, List.of("--config=" + file), "check", "--json"));

      assertThat(found.get("errors").findValuesAsText("message"))
          .singleElement()
          .asString()
          .contains("are the same database");
      assertThat(found.get("warnings").findValuesAsText("message"))
          .contains("each frame is stored on only one of the 2 queue nodes");
    }
  }

  /** A slot has to be made in a transaction of its own. */
  @SideBySide
  @Test
  void planNamesAnExclusionThatMissesByAnOddSpace() throws IOException {
    try (Scratch scratch = Scratch.create("plan")) {
      List<String> both =
          List.of(
              "--source",
              withTables(Servers.newDatabase()).uri(),
              "--replica",
              Servers.newDatabase().uri());
      Path file = scratch.folder().resolve("odd.toml");
      Files.writeString(file, "exclude = [\"public.key*\u00a0\"]");

      assertThat(run(scratch, 0, both, "plan", "--config=" + file))
          .contains("seems to mean public.keyless");
    }
  }

  private static void assertPredicted(JsonNode script, Database trial, Database real) {
    trial.execute(script.get("sql").asText().split("(?=SELECT pg_create_logical)"));
    // On a busy server a first start has a backlog, whose decoders hold temporary slots for a
    // while. The slot's spare copy is temporary too, but stays.
    eventually(
        () ->
            assertThat(trial.rows(OBJECTS))
                .isNotEmpty()
                .isEqualTo(
                    real.rows(OBJECTS).stream()
                        .filter(name -> !name.endsWith("_second_spare_"))
                        .toList()));
    trial.execute(
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots"
            + " WHERE database = current_database()");
  }

  private static String run(Scratch scratch, int exitCode, List<String> options, String... words) {
    List<String> arguments = new ArrayList<>(Stream.of(words).toList());
    arguments.addAll(options);
    String name = words[0] + arguments.hashCode();
    return finish(Commands.start(scratch, name, arguments), exitCode);
  }
}
