package tidemark.lab.bench;

import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Prints {@link WhereReport}s for people. */
final class WhereTable {
  private final StringBuilder text = new StringBuilder();

  private WhereTable() {}

  static String of(Map<String, BenchReport.Result> results) {
    WhereTable table = new WhereTable();
    results.forEach(
        (replicator, result) ->
            result.where().forEach((phase, where) -> table.add(replicator + ", " + phase, where)));
    return table.text.toString();
  }

  private void add(String title, WhereReport where) {
    text.append("\nWhere the time went: ").append(title).append('\n');
    line("age p50/p99, ms", where.ages(), age -> format("%.1f/%.1f", age.p50Ms(), age.p99Ms()));
    line(
        "half/90%/last, s",
        where.finishes(),
        finish -> format("%.1f/%.1f/%.1f", finish.half(), finish.most(), finish.last()));
    WhereReport.Machine machine = where.machine();
    line(
        "cores",
        format(
            "computing %.1f, kernel %.1f, sending %.1f, on disk %.1f, idle %.1f, stolen %.1f",
            machine.computing(),
            machine.kernel(),
            machine.sending(),
            machine.onDisk(),
            machine.idle(),
            machine.stolen()));
    line(
        "disk",
        format("%.0f MB/s, busy %s", machine.diskMbPerSecond(), percent(machine.diskBusy())));
    WhereReport.Writers writers = where.writers();
    line(writers.processes() + " writers", writers.waits(), count -> format("%.2f", count));
    line(
        "most/median/least",
        writers.busy().stream().map(WhereTable::percent).collect(Collectors.joining("/")));
    line("busiest threads", where.threads(), WhereTable::percent);
  }

  private <T> void line(String label, Map<String, T> figures, Function<T, String> print) {
    line(
        label,
        figures.entrySet().stream()
            .map(each -> each.getKey() + " " + print.apply(each.getValue()))
            .collect(Collectors.joining(", ")));
  }

  private void line(String label, String figures) {
    if (!figures.isEmpty()) {
      text.append(format("  %-19s%s\n", label, figures));
    }
  }

  private static String percent(double share) {
    return Math.round(100 * share) + "%";
  }

  @SuppressWarnings("AnnotateFormatMethod") // That annotation is in a library that lab lacks.
  private static String format(String pattern, Object... figures) {
    return String.format(Locale.ROOT, pattern, figures);
  }
}
