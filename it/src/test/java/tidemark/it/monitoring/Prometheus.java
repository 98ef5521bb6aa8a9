package tidemark.it.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import tidemark.it.fixture.Tools;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Scratch;
import tidemark.node.Json;

/**
 * Has Prometheus's own engine run the shipped rules and queries over real scrapes, each as if it
 * had stayed the same for over an hour. JSON is YAML too, so the cases are written in that.
 */
final class Prometheus {
  static final Path RULES = Path.of("..", "deploy", "prometheus-alerts.yml").toAbsolutePath();
  private static final Path DASHBOARD = RULES.resolveSibling("grafana-dashboard.json");
  private static final Pattern SAMPLE = Pattern.compile("(?m)^(\\w+)(?:\\{(.*)})? (\\S+)$");
  private static final int MINUTES = 70;

  private final List<Map<String, Object>> cases = new ArrayList<>();

  static List<String> alerts() throws IOException {
    return Pattern.compile("alert: (\\w+)")
        .matcher(Files.readString(RULES))
        .results()
        .map(found -> found.group(1))
        .toList();
  }

  static List<String> dashboardQueries() throws IOException {
    return Json.read(Files.readString(DASHBOARD), JsonNode.class).findValuesAsText("expr").stream()
        .map(query -> query.replace("$job", "tidemark").replace("$__rate_interval", "5m"))
        .toList();
  }

  /** The scrape with another value in the first series that begins like this, which must exist. */
  static String with(String scrape, String series, double value) {
    String changed =
        scrape.replaceFirst("(?m)^(" + Pattern.quote(series) + "\\S*) \\S+$", "$1 " + value);
    assertThat(changed).as("a change to " + series).isNotEqualTo(scrape);
    return changed;
  }

  /** Expects these alerts to fire on the scrape, and no others. */
  void expectAlerts(String scrape, String... names) {
    List<Map<String, Object>> firing = new ArrayList<>();
    for (String name : names) {
      firing.add(Map.of("labels", "{alertname=\"Tidemark" + name + "\"}", "value", 1));
    }
    add(scrape, List.of(check("group by (alertname) (ALERTS{alertstate='firing'})", firing)));
  }

  /** Expects each query to find something in the scrape. */
  void expectAnswers(String scrape, List<String> queries) {
    List<Map<String, Object>> one = List.of(Map.of("labels", "{}", "value", 1));
    add(scrape, queries.stream().map(query -> check("group(" + query + ")", one)).toList());
  }

  private static Map<String, Object> check(String query, List<Map<String, Object>> expected) {
    return Map.of("expr", query, "eval_time", MINUTES + "m", "exp_samples", expected);
  }

  private void add(String scrape, List<Map<String, Object>> checks) {
    List<Map<String, String>> series =
        SAMPLE
            .matcher(scrape)
            .results()
            .map(
                sample ->
                    Map.of(
                        "series",
                        "%s{job='tidemark',instance='a',%s}"
                            .formatted(
                                sample.group(1), sample.group(2) == null ? "" : sample.group(2)),
                        "values",
                        sample.group(3) + "+0x" + MINUTES))
            .toList();
    cases.add(Map.of("interval", "1m", "input_series", series, "promql_expr_test", checks));
  }

  void run() throws IOException {
    String promtool = Tools.require("promtool").toString();
    try (Scratch scratch = Scratch.create("promtool")) {
      Path file = scratch.folder().resolve("cases.yml");
      Files.writeString(
          file, Json.write(Map.of("rule_files", List.of(RULES.toString()), "tests", cases)));
      ChildProcess tool =
          ChildProcess.start(
              scratch, "promtool", List.of(promtool, "test", "rules", file.toString()));
      finish(tool, 0);
    }
  }
}
