package tidemark.node.command.verify;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The answer to {@code tidemark verify}. It is written as JSON, so what is absent is null.
 *
 * @param copies those that were asked for, by name
 * @param unread why a site's spare heads are not known to be like its active one
 */
public record VerifyReport(
    Verdict verdict, List<String> copies, List<Outcome> tables, List<String> unread, long millis) {
  /** In order of increasing severity. */
  public enum Verdict {
    SAME,
    /** Only of a table: it refuses readers, so there is nothing to compare. */
    CLOSED,
    INCOMPLETE,
    DIFFERENT;

    @JsonValue
    String word() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * One table or parent.
   *
   * @param rows on the source; null for a parent without rows of its own
   * @param mismatches what differs other than single rows: its presence, name, columns or members,
   *     or what its readers get
   * @param more whether more rows may differ than are named
   * @param unchecked why it was not compared, or not on all copies
   * @param unread its indexes and columns that may have damage which {@code verify} has no means to
   *     find
   */
  public record Outcome(
      String table,
      Verdict verdict,
      String lsn,
      Long rows,
      List<Difference> differences,
      List<String> mismatches,
      boolean more,
      List<String> unchecked,
      List<String> unread) {
    static Outcome notCompared(String table, Verdict verdict, String reason) {
      return new Outcome(
          table, verdict, null, null, List.of(), List.of(), false, List.of(reason), List.of());
    }

    /** The same, with these mismatches. */
    Outcome with(List<String> found) {
      Verdict worst = found.isEmpty() ? verdict : Verdict.DIFFERENT;
      return new Outcome(table, worst, lsn, rows, differences, found, more, unchecked, unread);
    }
  }

  /**
   * A row that a copy lacks, has though the source does not, or has with other values.
   *
   * @param key the whole row if the table has none. Long values are cut short.
   * @param columns those that differ, if it is changed
   * @param count how many such rows; more than one only among duplicates
   */
  public record Difference(
      Kind kind, String copy, Map<String, String> key, List<String> columns, long count) {}

  public enum Kind {
    MISSING,
    EXTRA,
    CHANGED;

    @JsonValue
    String word() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  static VerifyReport of(
      List<String> copies, List<Outcome> tables, List<String> unread, long millis) {
    Verdict worst =
        tables.stream().map(Outcome::verdict).max(Comparator.naturalOrder()).orElse(Verdict.SAME);
    boolean isAllRead =
        unread.isEmpty() && tables.stream().allMatch(table -> table.unread().isEmpty());
    boolean incomplete = worst == Verdict.CLOSED || (worst == Verdict.SAME && !isAllRead);
    return new VerifyReport(
        incomplete ? Verdict.INCOMPLETE : worst, copies, tables, unread, millis);
  }
}
