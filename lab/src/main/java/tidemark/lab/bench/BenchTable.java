package tidemark.lab.bench;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import tidemark.lab.bench.BenchReport.Cost;
import tidemark.lab.bench.BenchReport.Decode;
import tidemark.lab.bench.BenchReport.Drain;
import tidemark.lab.bench.BenchReport.Result;
import tidemark.lab.bench.BenchReport.Throughput;
import tidemark.lab.bench.BenchReport.Torn;
import tidemark.lab.checker.Timings;

/** The report for people: a row for each figure and a column for each replicator. */
final class BenchTable {
  private final StringBuilder text = new StringBuilder();
  private final Collection<Result> results;

  private BenchTable(Collection<Result> results) {
    this.results = results;
  }

  static String of(BenchReport report) {
    BenchTable table = new BenchTable(report.results().values());
    table.heading(report);
    if (table.results.stream().allMatch(result -> result.lag() != null)) {
      table.lag();
    }
    table.drain("Drain", Result::drain);
    table.decode();
    table.capture();
    table.drain("Drain of what was received", Result::queued);
    table.source();
    if (table.results.stream().allMatch(result -> result.copy() != null)) {
      table.copy();
    }
    table.checks(report.results());
    return table.text.toString();
  }

  private void heading(BenchReport report) {
    BenchReport.Setup setup = report.setup();
    BenchReport.Machine machine = report.machine();
    text.append(
        "Source %s (%s), workload %s, keys %s, size %s, seed %d%n"
            .formatted(
                setup.source(),
                setup.sourceNetwork(),
                setup.workload()
                    + (setup.tables() == null ? "" : " on %d tables".formatted(setup.tables())),
                setup.keys(),
                setup.size(),
                setup.seed()));
    text.append(
        "Cluster %s, layout %s, %d channels%s%n"
            .formatted(
                setup.cluster(),
                setup.layout(),
                setup.channels(),
                setup.settings().isEmpty() ? "" : ", " + setup.settings()));
    text.append(
        "%d cores, Java %s, PostgreSQL %d, fsync on %s%n%n"
            .formatted(machine.cores(), machine.java(), setup.postgres(), machine.fileSystem()));
    line("", report.results().keySet());
  }

  private void lag() {
    text.append("Lag\n");
    row("offered, tx/s", "%,.0f", result -> result.lag().offeredTxPerSecond());
    row("achieved, tx/s", "%,.0f", result -> result.lag().achievedTxPerSecond());
    row("achieved, rows/s", "%,.0f", result -> result.lag().achievedRowsPerSecond());
    row("p50, ms", "%,.1f", result -> result.lag().p50Ms());
    row("p99, ms", "%,.1f", result -> result.lag().p99Ms());
    row("p99.9, ms", "%,.1f", result -> result.lag().p999Ms());
    row("worst, ms", "%,.1f", result -> result.lag().maxMs());
    if (results.stream().allMatch(result -> result.lag().commitP99Ms() != null)) {
      row("p99 of the commit, ms", "%,.1f", result -> result.lag().commitP99Ms());
    }
    row("seconds above 1 s", "%,.1f", result -> result.lag().secondsAbove1s());
    if (results.stream().anyMatch(result -> result.lag().neverSeen() > 0)) {
      row("transactions never seen", "%,d", result -> result.lag().neverSeen());
    }
    row("grows", "%s", result -> result.lag().grows() ? "YES" : "no");
    if (results.stream().allMatch(result -> result.lag().batch() != null)) {
      row("batch open, seconds", "%,.1f", result -> result.lag().batch().openSeconds());
      row("p99 meanwhile, ms", "%,.1f", result -> result.lag().batch().p99WhileOpenMs());
      row("queued after, ms", "%,.1f", result -> result.lag().batch().queuedMs(), ms -> ms);
    }
    if (results.stream().anyMatch(result -> result.lag().followingAgainSeconds() != null)) {
      row(
          "back after the kill, s",
          "%,.1f",
          result -> result.lag().followingAgainSeconds(),
          s -> s);
    }
    if (results.stream().allMatch(result -> result.lag().reports() != null)) {
      row("reports' scans", "%,d", result -> result.lag().reports().scans());
      row("mean scan, ms", "%,.0f", result -> result.lag().reports().scanMeanMs());
      row("reports cancelled", "%,d", result -> result.lag().reports().cancelled());
      row("source's bloat, MB", "%,d", result -> result.lag().reports().sourceGrowthMb());
    }
    costs(result -> result.lag().roles());
    results.stream()
        .flatMap(result -> Stream.ofNullable(result.lag().company()))
        .forEach(this::company);
  }

  private void company(BackgroundActivity.Report report) {
    LongSummaryStatistics undo =
        report.samples().stream().mapToLong(BackgroundActivity.Sample::undoMb).summaryStatistics();
    line("  undo MB, least / most", List.of(undo.getMin() + " / " + undo.getMax()));
    if (!report.readers().isEmpty()) {
      line("Readers, mean / p99 ms", List.of("view", "plain", "ratio"));
    }
    report.readers().forEach(this::readers);
  }

  private void readers(String kind, Timings.Pair pair) {
    String ratio = String.format(Locale.ROOT, "%.2f", pair.ratio());
    line("  " + kind, List.of(times(pair.view()), times(pair.plain()), ratio));
    if (!pair.view().join().isEmpty()) {
      text.append("    %s; plain: %s%n".formatted(pair.view().join(), pair.plain().join()));
    }
  }

  private static String times(Timings.Side side) {
    return String.format(
        Locale.ROOT,
        side.meanMs() < 10 ? "%.2f / %.2f" : "%.0f / %.0f",
        side.meanMs(),
        side.p99Ms());
  }

  private void drain(String title, Function<Result, Drain> phase) {
    if (section(title, phase)) {
      row("backlog, rows", "%,d", phase, Drain::rows);
      row("seconds", "%,.1f", phase, Drain::seconds);
      row("of which to start", "%,.1f", phase, Drain::startSeconds);
      row("tx/s", "%,.0f", phase, Drain::txPerSecond);
      row("rows/s", "%,.0f", phase, Drain::rowsPerSecond);
      costs(result -> Optional.ofNullable(phase.apply(result)).map(Drain::roles).orElse(Map.of()));
    }
  }

  private void capture() {
    if (section("From the WAL into the queues", Result::capture)) {
      row("rows/s", "%,.0f", Result::capture, CapturePhase.Report::rowsPerSecond);
      row("after a start of, s", "%,.1f", Result::capture, CapturePhase.Report::startSeconds);
      row("cores of all nodes", "%,.2f", Result::capture, CapturePhase.Report::cores);
      row("GC pauses, ms in all", "%,.0f", Result::capture, CapturePhase.Report::gcPausedMs);
      row("the longest, ms", "%,.1f", Result::capture, CapturePhase.Report::gcLongestMs);
    }
  }

  private void decode() {
    if (section("Decoding it into nothing", Result::decode)) {
      row("a walsender, rows/s", "%,.0f", Result::decode, Decode::walsenderRowsPerSecond);
      row("in SQL, rows/s", "%,.0f", Result::decode, Decode::sqlRowsPerSecond);
    }
  }

  private void source() {
    if (section("The source at its limit", Result::source)) {
      row("alone, tx/s", "%,.0f", Result::source, Throughput::aloneTxPerSecond);
      row("attached, tx/s", "%,.0f", Result::source, Throughput::attachedTxPerSecond);
      row("share", "%.2f", Result::source, Throughput::share);
    }
  }

  /** Begins a section, if any replicator ran that phase. */
  private boolean section(String title, Function<Result, ?> phase) {
    boolean any = results.stream().anyMatch(result -> phase.apply(result) != null);
    text.append(any ? title + "\n" : "");
    return any;
  }

  private <T> void row(
      String label, String format, Function<Result, T> phase, Function<T, Object> figure) {
    row(
        label,
        "%s",
        result ->
            Optional.ofNullable(phase.apply(result))
                .map(ran -> String.format(Locale.ROOT, format, figure.apply(ran)))
                .orElse("-"));
  }

  private void copy() {
    text.append("Copy\n");
    row("rows", "%,d", result -> result.copy().rows());
    row("seconds until readable", "%,.1f", result -> result.copy().seconds());
    row("rows/s", "%,.0f", result -> result.copy().rowsPerSecond());
    costs(result -> result.copy().roles());
  }

  private void checks(Map<String, Result> byName) {
    text.append("Reads\n");
    row("checked", "%,d", Result::readsChecked);
    row("refused", "%,d", Result::readsRefused);
    row("violations", "%,d", Result::violations);
    if (results.stream().anyMatch(result -> result.torn() != null)) {
      torn("look-ups torn", torn -> share(torn.lookUpsTorn(), torn.lookUps()));
      torn("audits torn", torn -> share(torn.auditsTorn(), torn.audits()));
    }
    byName.forEach(
        (name, result) ->
            result
                .violationDetails()
                .forEach(
                    each ->
                        text.append("%s: %s: %s%n".formatted(name, each.kind(), each.detail()))));
  }

  private void torn(String label, Function<Torn, String> share) {
    row(label, "%s", result -> Optional.ofNullable(result.torn()).map(share).orElse("-"));
  }

  private static String share(long part, long whole) {
    return part + " of " + whole;
  }

  private void costs(Function<Result, Map<String, Cost>> phase) {
    text.append("  cores / peak MB\n");
    Set<String> roles = new LinkedHashSet<>();
    results.forEach(result -> roles.addAll(phase.apply(result).keySet()));
    for (String role : roles) {
      row(
          "  " + role,
          "%s",
          result ->
              Optional.ofNullable(phase.apply(result).get(role))
                  .map(
                      cost -> String.format(Locale.ROOT, "%.2f / %5d", cost.cores(), cost.peakMb()))
                  .orElse("-"));
    }
  }

  private void row(String label, String format, Function<Result, Object> figure) {
    line(
        "  " + label,
        results.stream()
            .map(each -> String.format(Locale.ROOT, format, figure.apply(each)))
            .toList());
  }

  private void line(String label, Collection<String> cells) {
    text.append("%-26s".formatted(label));
    cells.forEach(cell -> text.append("%16s".formatted(cell)));
    text.append('\n');
  }
}
