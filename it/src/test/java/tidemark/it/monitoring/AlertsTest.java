package tidemark.it.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.monitoring.Prometheus.with;
import static tidemark.it.monitoring.StatusPage.STATE;
import static tidemark.it.monitoring.StatusPage.TABLE;
import static tidemark.it.monitoring.StatusPage.awaitAllWell;
import static tidemark.it.monitoring.StatusPage.awaitWait;
import static tidemark.it.monitoring.StatusPage.get;
import static tidemark.it.monitoring.StatusPage.serve;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.SideBySide;
import tidemark.it.fixture.Tools;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.ReplicaLock;
import tidemark.node.status.MetricDefinition;
import tidemark.node.status.Status;

/** The shipped alerts, dashboard and documents fit the metrics that are served. */
class AlertsTest {

  @SideBySide
  @Test
  void theAlertsAndTheDashboardFitWhatIsServed() throws Exception {
    Tools.require("promtool");
    try (Postgres server = Postgres.start(Map.of("max_slot_wal_keep_size", "100GB"))) {
      Database source = server.createDatabase("source");
      source.execute(TABLE);
      try (Replication replication =
          Replication.between(source, server.createDatabase("replica"))) {
        awaitAllWell(replication);
        URI page = serve(replication.cluster());
        String well =
            awaitMetrics(page, "tidemark_source_retained_bytes ", "state=\"following\"} 1");
        String stalled;
        try (ReplicaLock lock = ReplicaLock.onRow(replication.replica(), "holds", 7)) {
          source.execute("UPDATE holds SET v = 1");
          awaitWait(page, Status.Cause.APPLY, "pid " + lock.pid());
          stalled = awaitMetrics(page, "tidemark_waiting_for_channel{");
        }
        String published = "(?m)^tidemark_commit_age_seconds_count.*stage=\"published\"} [1-9]";
        eventually(
            () -> {
              source.execute("UPDATE holds SET v = v + 1");
              assertThat(get(page, "metrics").body()).containsPattern(published);
            });
        finish(replication.cluster().command("pause"), 0);
        String paused = awaitMetrics(page, "tidemark_paused 1");
        eventually(() -> assertThat(replication.replica().value(STATE)).isEqualTo("paused"));
        replication.run().kill();
        check(well, stalled, paused, awaitMetrics(page, "tidemark_gate_up 0"));
      }
    }
  }

  /** What cannot be brought about quickly is a real scrape with one value changed. */
  private static void check(String well, String stalled, String paused, String down)
      throws IOException {
    String lag = "tidemark_lag_seconds";
    Prometheus prometheus = new Prometheus();
    prometheus.expectAlerts(well + "up 1\n");
    prometheus.expectAlerts("up 0\n", "Unreachable");
    prometheus.expectAlerts(with(down, lag, 99), "Down", "Lagging");
    prometheus.expectAlerts(with(stalled, lag, 99), "Waiting", "Lagging", "ChannelProblem");
    prometheus.expectAlerts(with(paused, lag, 99), "PausedLong");
    prometheus.expectAlerts(with(well, "tidemark_readable", 0), "Unreadable");
    prometheus.expectAlerts(with(well, "tidemark_closed_tables", 1), "TableClosed");
    prometheus.expectAlerts(with(well, "tidemark_unreplicated_tables", 1), "TableNotReplicated");
    prometheus.expectAlerts(with(well, "tidemark_source_retained_bytes", 3e10), "RetainsMuchWal");
    prometheus.expectAlerts(
        with(well, "tidemark_source_retained_bytes", 6e10), "RetainsMuchWal", "SlotAtRisk");
    prometheus.expectAlerts(with(well, "tidemark_queue_bytes", 16e9), "QueuesFilling");
    prometheus.expectAlerts(with(well, "tidemark_throttled", 1), "Throttled");
    prometheus.expectAlerts(with(well, "tidemark_decoder_mismatch", 1), "DecoderMismatch");
    prometheus.expectAlerts(with(well, "tidemark_decoder_fell_back", 1), "DecoderFallback");
    prometheus.expectAlerts(with(well, "tidemark_node_up", 0), "NodeDown");
    prometheus.expectAlerts(with(well, "tidemark_node_has_problem", 1), "NodeDown");
    prometheus.expectAlerts(well + "tidemark_copy_following{copy=\"far\"} 0\n", "CopyBehind");
    prometheus.expectAlerts(with(well, "tidemark_warnings", 1), "Warning");
    prometheus.expectAnswers(with(stalled, "tidemark_throttled", 1), Prometheus.dashboardQueries());
    prometheus.run();

    String shipped = Files.readString(Prometheus.RULES) + Prometheus.dashboardQueries();
    Pattern.compile("\\b(tidemark|jvm|process)_\\w+")
        .matcher(shipped)
        .results()
        .forEach(name -> assertThat(stalled).containsPattern("(?m)^" + name.group() + "[ {]"));
  }

  @Test
  void everyAlertAndMetricIsDocumented() throws IOException {
    assertThat(
            Files.readString(Path.of("..", "docs", "operating", "runbook.md"))
                .lines()
                .filter(line -> line.startsWith("## Tidemark")))
        .containsExactlyElementsOf(Prometheus.alerts().stream().map(name -> "## " + name).toList());
    String guide = Files.readString(Path.of("..", "docs", "operating", "monitoring.md"));
    assertThat(MetricDefinition.values()).allMatch(metric -> guide.contains("`" + metric + "`"));
  }

  private static String awaitMetrics(URI page, String... parts) {
    String[] last = new String[1];
    eventually(
        () -> {
          last[0] = get(page, "metrics").body();
          assertThat(last[0]).contains(parts);
        });
    return last[0];
  }
}
