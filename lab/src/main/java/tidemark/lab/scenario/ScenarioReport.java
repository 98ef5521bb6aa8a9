package tidemark.lab.scenario;

import java.util.List;
import java.util.Locale;
import tidemark.lab.checker.CheckReport;
import tidemark.lab.checker.LagReport;

/** All that one variant's run has found. A switchover has no {@code checks} or {@code lag}. */
record ScenarioReport(
    String name,
    boolean passed,
    List<Finding> findings,
    List<LagDisplay.Event> events,
    List<MemoryPeaks.Peak> memory,
    CheckReport checks,
    LagReport lag) {

  String text() {
    StringBuilder text = new StringBuilder("\n");
    findings.forEach(finding -> text.append(finding.text()).append('\n'));
    if (lag == null) {
      return text.toString();
    }
    text.append(
        String.format(
            Locale.ROOT,
            "%n%10s  p50 %,.0f ms, p99 %,.0f ms, worst %,.0f ms, %.1f s above 1 s%n",
            "lag",
            lag.p50Ms(),
            lag.p99Ms(),
            lag.maxMs(),
            lag.secondsAbove1s()));
    for (MemoryPeaks.Peak peak : memory) {
      text.append(
          "%10s  at most %d MB resident, %d MB of heap after a collection%n"
              .formatted(peak.node(), peak.residentMb(), peak.heapMb()));
    }
    return text.toString();
  }

  String verdict() {
    long missed =
        findings.stream().filter(each -> each.kind() == Finding.Kind.GOAL && !each.ok()).count();
    return "%s: %s; goals missed: %d".formatted(name, passed ? "promises kept" : "FAILED", missed);
  }
}
