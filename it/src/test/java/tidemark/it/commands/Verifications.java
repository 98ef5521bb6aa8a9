package tidemark.it.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Copies.currentTable;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import tidemark.it.fixture.Replication;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Database;
import tidemark.node.Json;

/** Runs {@code verify}, and tampers with rows so that it has differences to find. */
final class Verifications {

  private Verifications() {}

  static JsonNode verify(Replication replication, int exitCode, String... options) {
    List<String> arguments = new ArrayList<>(List.of("verify", "--json"));
    arguments.addAll(List.of(options));
    ChildProcess command = replication.cluster().command(arguments.toArray(String[]::new));
    return Json.read(outcome(command, exitCode), JsonNode.class);
  }

  static String outcome(ChildProcess command, int exitCode) {
    String said = finish(command, exitCode);
    assertThat(said).doesNotContain("\tat ");
    return said;
  }

  static List<String> differences(JsonNode report) {
    List<String> lines = new ArrayList<>();
    for (JsonNode table : report.path("tables")) {
      for (JsonNode row : table.path("differences")) {
        lines.add(
            String.join(
                " ",
                table.path("table").asText(),
                row.path("kind").asText(),
                row.path("copy").asText(),
                row.path("key").toString(),
                row.path("columns").toString(),
                row.path("count").asText()));
      }
    }
    return lines;
  }

  static void tamper(Database copy, String table, String statement) {
    copy.execute(statement.formatted(currentTable(copy, table)));
  }
}
