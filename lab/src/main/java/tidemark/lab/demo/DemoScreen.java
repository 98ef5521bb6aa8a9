package tidemark.lab.demo;

import java.io.Console;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import tidemark.lab.bank.LedgerTotals;
import tidemark.lab.checker.CheckReport;
import tidemark.lab.checker.LagReport;
import tidemark.lab.rig.Scratch;
import tidemark.node.status.Status;
import tidemark.node.status.StatusSummary;

/** The demo's output: a panel that is redrawn on a terminal, and a line a second elsewhere. */
final class DemoScreen {
  private static final String ESCAPE = "\033[";
  private static final int CHART_SECONDS = 60;

  record Moment(
      int second,
      long transfers,
      LagReport lag,
      double waitingMs,
      CheckReport checks,
      Optional<BalanceChecker.Audit> audit,
      Optional<Status> status) {}

  private final boolean terminal;
  private final boolean colour;
  private int panelLines;

  private DemoScreen(boolean terminal) {
    this.terminal = terminal;
    colour = terminal && System.getenv().getOrDefault("NO_COLOR", "").isEmpty();
  }

  static DemoScreen ofStandardOutput() {
    return new DemoScreen(isTerminal() && !"dumb".equals(System.getenv("TERM")));
  }

  /** From Java 22 a console may exist without a terminal, and says so by a new method. */
  @SuppressWarnings("SystemConsoleNull")
  private static boolean isTerminal() {
    Console console = System.console();
    try {
      return console != null && (Boolean) Console.class.getMethod("isTerminal").invoke(console);
    } catch (ReflectiveOperationException olderJava) {
      return true;
    }
  }

  @SuppressWarnings("AnnotateFormatMethod")
  void say(String format, Object... values) {
    say(String.format(Locale.ROOT, format, values));
  }

  /** Silent after Ctrl-C, when all that is left to tell is that the servers have gone. */
  void say(String line) {
    if (!Scratch.exiting()) {
      System.out.println(line);
    }
  }

  void heading(String line) {
    say(styled("1", line));
  }

  void verdict(boolean good, String line) {
    say(judged(good, line));
  }

  /** A line that stays, above the panel. */
  void printAbovePanel(String line) {
    say((panelLines == 0 ? "" : ESCAPE + panelLines + "F" + ESCAPE + "J") + line);
    panelLines = 0;
  }

  void show(Moment now) {
    if (!terminal) {
      say(plainLine(now));
      waiting(now).ifPresent(why -> say("       " + why));
      return;
    }
    List<String> panel = panel(now);
    StringBuilder frame = new StringBuilder(panelLines == 0 ? "" : ESCAPE + panelLines + "F");
    // Wrapping is off while drawing, since a wrapped line would spoil the count of lines.
    panel.forEach(line -> frame.append(ESCAPE + "?7l" + ESCAPE + "2K" + line + ESCAPE + "?7h\n"));
    say(frame.substring(0, frame.length() - 1));
    panelLines = panel.size();
  }

  private static String plainLine(Moment now) {
    return String.format(
        Locale.ROOT,
        "%3d s  %,9d transfers  lag p99 %4.0f ms  %,7d reads checked  %d violations  %s",
        now.second(),
        now.transfers(),
        latest(now).p99Ms(),
        now.checks().readsChecked(),
        now.checks().violations(),
        now.audit()
            .map(
                seen ->
                    (seen.books().balance() ? "books balance at " : "BOOKS OFF at ") + seen.lsn())
            .orElse("read refused"));
  }

  private List<String> panel(Moment now) {
    LagReport.Second lag = latest(now);
    Optional<LedgerTotals> books = now.audit().map(BalanceChecker.Audit::books);
    long violations = now.checks().violations();
    return List.of(
        "  source    %,d transfers after %d s".formatted(now.transfers(), now.second()),
        "  replica   "
            + now.audit().map(seen -> "consistent at " + seen.lsn()).orElse("read refused"),
        "  status    " + waiting(now).map(why -> styled("1;33", why)).orElse("following"),
        "  lag       p50 %.0f ms, p99 %.0f ms".formatted(lag.p50Ms(), lag.p99Ms()),
        "            " + styled("36", chart(now.lag().timeline())),
        "  postings  " + books.map(b -> sides("out", b.debits(), "in", b.credits())).orElse(""),
        "  holds     " + books.map(b -> sides("placed", b.holds(), "held", b.held())).orElse(""),
        "  books     "
            + books.map(b -> judged(b.balance(), b.balance() ? "balance" : "OFF")).orElse(""),
        "  checker   %,d reads, %s"
            .formatted(
                now.checks().readsChecked(), judged(violations == 0, violations + " violations")));
  }

  private static Optional<String> waiting(Moment now) {
    return now.status().isEmpty()
        ? Optional.of("No gate answers.")
        : now.status().map(Status::waitingFor).map(StatusSummary::reason);
  }

  private static String sides(String left, long leftCents, String right, long rightCents) {
    return "$%,.2f %s %s $%,.2f %s"
        .formatted(
            (double) leftCents / 100,
            left,
            leftCents == rightCents ? "=" : "<>",
            (double) rightCents / 100,
            right);
  }

  /** The p99 of each recent second, against the highest of them. */
  private static String chart(List<LagReport.Second> timeline) {
    String bars = "UTF-8".equals(System.getProperty("native.encoding")) ? "▁▂▃▄▅▆▇█" : "_.-=+*#";
    List<LagReport.Second> recent =
        timeline.subList(Math.max(0, timeline.size() - CHART_SECONDS), timeline.size());
    double top = recent.stream().mapToDouble(LagReport.Second::p99Ms).reduce(1, Math::max);
    StringBuilder chart = new StringBuilder();
    recent.forEach(
        each -> chart.append(bars.charAt((int) (each.p99Ms() / top * (bars.length() - 1)))));
    return chart + " up to %.0f ms".formatted(top);
  }

  /** The last whole second, or in a stall the age of the oldest transfer that has yet to show. */
  private static LagReport.Second latest(Moment now) {
    List<LagReport.Second> timeline = now.lag().timeline();
    if (timeline.isEmpty() || now.waitingMs() > 1000) {
      double stalled = Math.max(now.waitingMs(), timeline.isEmpty() ? now.lag().maxMs() : 0);
      return new LagReport.Second(now.second(), 0, stalled, stalled, stalled);
    }
    return timeline.get(Math.max(0, timeline.size() - 2));
  }

  private String judged(boolean good, String text) {
    return styled(good ? "32" : "1;31", text);
  }

  private String styled(String style, String text) {
    return colour ? ESCAPE + style + "m" + text + ESCAPE + "0m" : text;
  }
}
