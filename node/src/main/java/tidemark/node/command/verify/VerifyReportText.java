package tidemark.node.command.verify;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** A report for a person: what is wrong, and then the verdict. */
public final class VerifyReportText {
  private VerifyReportText() {}

  public static String of(VerifyReport report) {
    StringBuilder text = new StringBuilder();
    Map<String, List<String>> unchecked = new LinkedHashMap<>();
    for (VerifyReport.Outcome table : report.tables()) {
      if (table.verdict() == VerifyReport.Verdict.DIFFERENT) {
        text.append("%s differs at %s:%n".formatted(table.table(), table.lsn()));
        table.mismatches().forEach(found -> text.append("  ").append(found).append('\n'));
        table.differences().forEach(row -> text.append("  ").append(line(row)).append('\n'));
        text.append(table.more() ? "  and there may be more\n" : "");
      }
      for (String reason : table.unchecked()) {
        unchecked.computeIfAbsent(reason, same -> new ArrayList<>()).add(table.table());
      }
    }
    unchecked.forEach(
        (reason, tables) ->
            text.append("Not checked: %s%n  %s%n".formatted(String.join(", ", tables), reason)));
    List<String> unread = new ArrayList<>(report.unread());
    report.tables().forEach(table -> unread.addAll(table.unread()));
    if (!unread.isEmpty()) {
      text.append("Not checked in full (--rows leaves these out):\n");
      unread.forEach(what -> text.append("  ").append(what).append('\n'));
    }
    return text.append(verdict(report)).toString();
  }

  private static String line(VerifyReport.Difference row) {
    String key =
        "(%s)=(%s)"
            .formatted(
                String.join(", ", row.key().keySet()),
                row.key().values().stream()
                    .map(value -> Objects.toString(value, "null"))
                    .collect(Collectors.joining(", ")));
    String times = row.count() == 1 ? "" : ", " + row.count() + " times";
    return switch (row.kind()) {
      case MISSING -> "missing from %s: %s%s".formatted(row.copy(), key, times);
      case EXTRA -> "extra on %s: %s%s".formatted(row.copy(), key, times);
      case CHANGED ->
          "changed on %s: %s, in %s".formatted(row.copy(), key, String.join(", ", row.columns()));
    };
  }

  private static String verdict(VerifyReport report) {
    List<VerifyReport.Outcome> compared =
        report.tables().stream().filter(table -> table.lsn() != null).toList();
    String lsns =
        compared.stream()
            .map(VerifyReport.Outcome::lsn)
            .distinct()
            .collect(Collectors.joining(" and "));
    String verdict =
        switch (report.verdict()) {
          case SAME -> "No difference.";
          case CLOSED, INCOMPLETE -> "No difference was found, but not all could be checked.";
          case DIFFERENT -> "The replica differs from the source.";
        };
    return compared.isEmpty()
        ? "Nothing was compared.\n"
        : "%s Compared %,d rows in %d tables at %s with %s, in %.1f s.%n"
            .formatted(
                verdict,
                compared.stream()
                    .mapToLong(table -> Objects.requireNonNullElse(table.rows(), 0L))
                    .sum(),
                compared.size(),
                lsns,
                String.join(", ", report.copies()),
                report.millis() / 1e3);
  }
}
