package tidemark.node.diagnosis;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.core.log.Moment;
import tidemark.node.cluster.Message;
import tidemark.node.cluster.Notes;
import tidemark.node.gate.Intake;

/**
 * One look at all that comes before the gate, which every site depends on.
 *
 * @param reports of the captures that have been heard lately
 * @param heard that of the one that the others wait for, unless any is missing
 * @param throttle why reading has stopped, if it has lately
 */
record Upstream(
    long nowNanos,
    Moment gate,
    List<Intake.Heard> reports,
    Optional<Intake.Heard> heard,
    Optional<String> throttle,
    Notes.Page notes,
    Optional<Lookout.Sighting> sighting,
    Optional<String> sourceSilence) {
  private static final long OVERDUE_NANOS = Duration.ofMillis(800).toNanos();

  /** The source is asked once a second. */
  private static final long RECENT_NANOS = Duration.ofSeconds(2).toNanos();

  static Upstream look(Intake intake, Lookout lookout) {
    long now = System.nanoTime();
    List<Intake.Heard> reports =
        intake.allHeard().stream().filter(heard -> now - heard.atNanos() < OVERDUE_NANOS).toList();
    return new Upstream(
        now,
        intake.gate(),
        reports,
        intake.heard().filter(unused -> reports.size() == intake.captures()),
        intake
            .lastThrottled()
            .filter(heard -> now - heard.atNanos() < OVERDUE_NANOS)
            .map(heard -> heard.marks().throttle()),
        lookout.notes(),
        lookout.sighting(),
        lookout.sourceSilence());
  }

  /** How far capture has read. */
  Moment read() {
    return heard.map(report -> report.marks().read()).orElse(gate).max(gate);
  }

  /** Where the source's log ends, as far as is known. */
  Lsn sourceLsn() {
    return sighting.map(seen -> seen.reading().flushed()).orElse(Lsn.ZERO).max(read().lsn());
  }

  /** Whether the source had log, when it was last asked, that capture has not read since. */
  boolean hasUnread() {
    return !read().lsn().covers(sendable());
  }

  /** How far the source could have sent its WAL when it was last asked; zero if it has not said. */
  Lsn sendable() {
    return sighting.map(seen -> seen.reading().sendable()).orElse(Lsn.ZERO);
  }

  /**
   * What a site must reach to have had everything. Capture's word is the fresher, but it cannot
   * tell a quiet source from one that is not sending, so it counts only while the source's own has
   * just borne it out.
   */
  Optional<Lag.End> end() {
    return sighting
        .filter(unused -> notes.obstacle().isEmpty()) // It may be another server's log.
        .map(
            seen ->
                bearsOutCapture(seen)
                    ? new Lag.End(nowNanos, read().lsn())
                    : new Lag.End(seen.askedNanos(), seen.reading().sendable()));
  }

  private boolean bearsOutCapture(Lookout.Sighting seen) {
    return nowNanos - seen.askedNanos() < RECENT_NANOS
        && heard.isPresent()
        && throttle.isEmpty()
        && !hasUnread();
  }

  /** Why each channel's queue takes no frames, if it does not. */
  Map<Integer, String> queueTroubles() {
    Map<Integer, String> troubles = new HashMap<>();
    for (Intake.Heard report : reports) {
      for (Message.Trouble trouble : report.marks().troubles()) {
        troubles.put(trouble.channel(), trouble.reason());
      }
    }
    return troubles;
  }

  List<String> captureNodes() {
    return reports.stream().map(Intake.Heard::node).toList();
  }
}
