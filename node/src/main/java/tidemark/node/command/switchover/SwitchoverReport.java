package tidemark.node.command.switchover;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import tidemark.core.log.Lsn;
import tidemark.node.command.promote.PromotionReport;
import tidemark.node.command.verify.VerifyReport;

/**
 * The record of a drill. It is written as JSON, so what is absent is null.
 *
 * @param primary the database that takes writes now
 * @param replicas the others, by site
 * @param lastCommit the old source's last commit that changed a replicated table
 * @param firstLsn where the new primary's stream begins
 * @param lsnOffset what {@code tidemark.consistent_lsn()} adds to a position in that stream
 * @param secondsWithoutWrites from closing the old source until the new primary's tables were open
 * @param resynced the tables whose rows only the new primary had
 * @param verify the verdict of {@code tidemark verify --rows}
 * @param seconds how long each step took in this attempt
 */
public record SwitchoverReport(
    String primary,
    Map<String, String> replicas,
    Commit lastCommit,
    String firstLsn,
    String lsnOffset,
    String writesStoppedAt,
    String writesOpenedAt,
    double secondsWithoutWrites,
    int tablesKept,
    List<String> resynced,
    List<PromotionReport.LeftOut> leftOut,
    VerifyReport.Verdict verify,
    Map<String, Double> seconds) {
  /** Its time is by the old source's clock. */
  public record Commit(String lsn, String time) {}

  public String text() {
    List<String> lines = new ArrayList<>();
    lines.add("Switched over. Write to " + primary + ".");
    replicas.forEach((site, uri) -> lines.add("Site %s follows it at %s.".formatted(site, uri)));
    lines.add(
        "The old source's last commit was at LSN %s%s. The new stream begins at %s."
            .formatted(
                lastCommit.lsn, lastCommit.time == null ? "" : ", " + lastCommit.time, firstLsn));
    if (!Lsn.parse(lsnOffset).equals(Lsn.ZERO)) {
      lines.add(
          "So that it does not go back, tidemark.consistent_lsn() is %s above the primary's WAL position. tidemark.wait_for_lsn() takes either."
              .formatted(lsnOffset));
    }
    lines.add(
        "Writes were stopped for %.1f s, from %s to %s."
            .formatted(secondsWithoutWrites, writesStoppedAt, writesOpenedAt));
    lines.add("Tables that were kept in place: %,d.".formatted(tablesKept));
    if (!resynced.isEmpty()) {
      lines.add(
          "Closed until they are copied from the new primary: "
              + String.join(", ", resynced)
              + ".");
    }
    leftOut.forEach(each -> lines.add("Left out (%s): %s.".formatted(each.why(), each.what())));
    lines.add(
        verify == null
            ? "The databases were not compared."
            : "The verdict of \"tidemark verify --rows\": "
                + verify.name().toLowerCase(Locale.ROOT)
                + ".");
    lines.add(
        seconds.entrySet().stream()
            .map(step -> "%s %.1f".formatted(step.getKey().replace('_', ' '), step.getValue()))
            .collect(Collectors.joining(", ", "Seconds: ", ".")));
    return String.join("\n", lines);
  }
}
