package tidemark.node.status;

import java.util.List;
import java.util.Locale;
import tidemark.node.base.config.Quantity;

/**
 * The status in one line, the same wherever it is shown. It accepts the nulls of {@link Status}.
 */
public final class StatusSummary {
  private static final int NAMED = 3;

  private StatusSummary() {}

  static String of(String consistentLsn, Long lagMs, Status.Wait wait, ClosedTables closed) {
    return position(consistentLsn, lagMs, wait)
        + (wait == null ? "" : " " + reason(wait))
        + (closed == null ? "" : " " + closed.sentence());
  }

  static String position(String consistentLsn, Long lagMs, Status.Wait wait) {
    Status.State state = Status.State.of(wait, null);
    if (consistentLsn == null) {
      return state == Status.State.COPYING ? "No consistent state yet." : "Consistent LSN unknown.";
    } else if (lagMs == null) {
      return "Consistent at " + consistentLsn + ".";
    }
    return "Consistent at %s, %s%s behind."
        .formatted(
            consistentLsn, state == Status.State.DOWN ? "up to " : "", Quantity.showMillis(lagMs));
  }

  /** Only the reason's first line: a detail and a hint may follow it. */
  public static String reason(Status.Wait wait) {
    String why = wait.reason().lines().findFirst().orElse("?").replaceAll("\\.$", "") + ".";
    String verb = wait.moving() ? "Slowed by " : "Waiting for ";
    if (wait.channel() != null) {
      String tables = wait.tables().isEmpty() ? "" : " (" + few(wait.tables()) + ")";
      return verb + "channel " + wait.channel() + tables + ": " + why;
    }
    return switch (wait.cause()) {
      case SOURCE, REPLICA -> verb + "the " + wait.cause() + ": " + why;
      case QUEUE -> verb + "the queues: " + why;
      case CLOSED_TABLE -> verb + "closed tables: " + why;
      case CAPTURE, APPLY -> verb + wait.cause() + ": " + why;
      case SYNC, PAUSE, PROMOTED, DOWN ->
          why.substring(0, 1).toUpperCase(Locale.ROOT) + why.substring(1);
    };
  }

  static String few(List<String> names) {
    return few(names, names.size());
  }

  /** Lists a few names. {@code names} are the first of {@code count}. */
  static String few(List<String> names, int count) {
    return count <= NAMED + 1
        ? String.join(", ", names)
        : String.join(", ", names.subList(0, NAMED)) + " and " + (count - NAMED) + " more";
  }
}
