package tidemark.lab.checker;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tidemark.core.log.Lsn;
import tidemark.lab.checker.CheckReport.Kind;
import tidemark.lab.checker.CheckReport.Violation;

/** What all readers of one replica have found so far. */
final class Findings {
  private static final int DETAILS_KEPT = 20;

  private final List<Violation> details = new ArrayList<>();
  private final Set<String> headsThatAnswered = new HashSet<>();
  private final boolean trustsLsn;
  private Lsn highest = Lsn.ZERO;
  private boolean everAnswered;
  private long checked;
  private long refused;
  private long violations;
  private boolean timing = true;
  private boolean refusing;
  private long refusingSinceNanos;
  private long longestRefusalNanos;

  Findings() {
    this(true);
  }

  Findings(boolean trustsLsn) {
    this.trustsLsn = trustsLsn;
  }

  synchronized Lsn highest() {
    return highest;
  }

  synchronized boolean everAnswered() {
    return everAnswered;
  }

  /** A head that is restarted, or whose database is made anew, counts as another. */
  synchronized boolean hasAnswered(String head) {
    return headsThatAnswered.contains(head);
  }

  synchronized void answeredBy(String head) {
    headsThatAnswered.add(head);
  }

  /**
   * @param floor what {@link #highest} was before the read began
   */
  synchronized void answered(Lsn lsn, Lsn floor, long beganNanos) {
    if (trustsLsn && !lsn.covers(floor)) {
      violated(Kind.WENT_BACKWARD, "a read saw %s after another had seen %s".formatted(lsn, floor));
    }
    highest = highest.max(lsn);
    everAnswered = true;
    // A slow read that began before the refusals says nothing about their end.
    if (refusing && beganNanos - refusingSinceNanos >= 0) {
      longestRefusalNanos = longestRefusalNanos();
      refusing = false;
    }
  }

  /**
   * The comparison at the end reads whole tables, with no other reader beside it. It gives up on
   * each long read a few times before it waits long enough, and that is no outage.
   */
  synchronized void stopTiming() {
    longestRefusalNanos = longestRefusalNanos();
    refusing = false;
    timing = false;
  }

  /** The wait for the first consistent state is not an outage, and is not timed. */
  synchronized void refused() {
    refused++;
    if (timing && everAnswered && !refusing) {
      refusing = true;
      refusingSinceNanos = System.nanoTime();
    }
  }

  synchronized void checked() {
    checked++;
  }

  synchronized void violated(Kind kind, String detail) {
    violations++;
    if (details.size() < DETAILS_KEPT) {
      details.add(new Violation(kind, detail));
    }
  }

  synchronized CheckReport report() {
    return new CheckReport(
        checked, refused, longestRefusalNanos() / 1e6, violations, List.copyOf(details));
  }

  private long longestRefusalNanos() {
    return Math.max(longestRefusalNanos, refusing ? System.nanoTime() - refusingSinceNanos : 0);
  }
}
