package tidemark.lab.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tidemark.node.Json;
import tidemark.node.base.config.ConfigException;

/** Draws one figure of several runs of the bench. */
@Command(
    name = "plot",
    description = "Draws a figure of the bench's JSON as SVG, with a bar for each replicator.",
    footer = {
      "%nExample:",
      "  tidemark plot --title 'Lag p99, ms' --log lag/p99_ms runs.jsonl > lag.svg"
    })
public final class PlotCommand implements Callable<Integer> {
  @Option(names = "--title", required = true, paramLabel = "TEXT", description = "With the unit.")
  private String title;

  @Option(names = "--log", description = "Use a logarithmic scale.")
  private boolean logarithmic;

  @Parameters(index = "0", paramLabel = "FIGURE", description = "Such as drain/rows_per_second.")
  private String figure;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "FILE",
      description =
          "The output of any number of runs. In a file whose name begins with \"baseline\", Tidemark is called that.")
  private List<Path> files;

  @Override
  public Integer call() {
    Map<String, List<Double>> runs = new LinkedHashMap<>();
    for (Path file : files) {
      boolean baseline = file.getFileName().toString().startsWith("baseline");
      for (JsonNode report : reports(file)) {
        for (Map.Entry<String, JsonNode> result : report.path("results").properties()) {
          JsonNode value = result.getValue().at("/" + figure);
          if (value.isNumber()) {
            String name =
                baseline && result.getKey().equals("tidemark") ? "baseline" : result.getKey();
            runs.computeIfAbsent(name, unused -> new ArrayList<>()).add(value.asDouble());
          }
        }
      }
    }
    if (runs.isEmpty()) {
      throw new ConfigException(
          "no run has the figure " + figure, "", "docs/internals/bench.md lists the figures.");
    }
    System.out.print(new BarChart(title, runs, logarithmic).svg());
    return 0;
  }

  private static List<JsonNode> reports(Path file) {
    try {
      return Files.readAllLines(file).stream()
          .filter(line -> line.startsWith("{"))
          .map(line -> Json.read(line, JsonNode.class))
          .toList();
    } catch (IOException e) {
      throw new ConfigException("cannot read " + file, e.toString(), "Check the path.");
    }
  }
}
