package tidemark.node.role.gate.diagnosis;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tidemark.core.capture.Capture;
import tidemark.core.controller.ChannelProblem;
import tidemark.core.controller.ClusterSnapshot;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.node.io.cluster.CaptureWarnings;

/**
 * One observation of everything upstream of the gate, which every site depends on.
 *
 * @param reports of the captures that have reported recently
 * @param heard the report of the capture that the others wait for, unless any is missing
 * @param throttle why reading has stopped, if it has recently
 */
record UpstreamState(
    long nowNanos,
    TimedLsn gate,
    List<ClusterSnapshot.CaptureReport> reports,
    Optional<ClusterSnapshot.CaptureReport> heard,
    Optional<Capture.Throttle> throttle,
    CaptureWarnings.Messages notes,
    Optional<UpstreamPoller.SourceReading> sourceReading,
    Optional<String> sourceSilence) {
  private static final long OVERDUE_NANOS = Duration.ofMillis(800).toNanos();

  /** The source is asked once a second. */
  private static final long RECENT_NANOS = Duration.ofSeconds(2).toNanos();

  static UpstreamState look(ClusterSnapshot cluster, UpstreamPoller poller) {
    ClusterSnapshot.Watermarks watermarks = cluster.watermarks();
    long now = cluster.nanos();
    List<ClusterSnapshot.CaptureReport> reports =
        watermarks.reports().stream().filter(heard -> now - heard.nanos() < OVERDUE_NANOS).toList();
    return new UpstreamState(
        now,
        watermarks.gate(),
        reports,
        watermarks.laggardsReport().filter(unused -> reports.size() == watermarks.captures()),
        watermarks
            .lastThrottled()
            .filter(heard -> now - heard.nanos() < OVERDUE_NANOS)
            .flatMap(heard -> heard.report().throttle()),
        poller.notes(),
        poller.sourceReading(),
        poller.sourceSilence());
  }

  /** How far capture has read. */
  TimedLsn read() {
    return heard.map(latest -> latest.report().read()).orElse(gate).max(gate);
  }

  /** Where the source's WAL ends, as far as is known. */
  Lsn sourceLsn() {
    return sourceReading.map(seen -> seen.reading().flushed()).orElse(Lsn.ZERO).max(read().lsn());
  }

  /** Whether the source had WAL, when it was last asked, that capture has not read since. */
  boolean hasUnread() {
    return !read().lsn().covers(sendable());
  }

  /** How far the source could have sent its WAL when it was last asked; zero if it has not said. */
  Lsn sendable() {
    return sourceReading.map(seen -> seen.reading().sendable()).orElse(Lsn.ZERO);
  }

  /**
   * The LSN that a site must reach to have everything. Capture's report is more recent, but capture
   * cannot tell an idle source from one that is not sending, so its report counts only while the
   * source itself has just confirmed it.
   */
  Optional<LagEstimator.End> end() {
    return sourceReading
        .filter(unused -> notes.obstacle().isEmpty()) // It may be another server's log.
        .filter(seen -> !seen.reading().isEndUnknown())
        .map(
            seen ->
                confirmsCapture(seen)
                    ? new LagEstimator.End(nowNanos, read().lsn())
                    : new LagEstimator.End(seen.askedNanos(), seen.reading().sendable()));
  }

  private boolean confirmsCapture(UpstreamPoller.SourceReading seen) {
    return nowNanos - seen.askedNanos() < RECENT_NANOS
        && heard.isPresent()
        && throttle.isEmpty()
        && !hasUnread();
  }

  /** Why each channel's queue takes no frames, if it does not. */
  Map<Integer, String> queueProblems() {
    Map<Integer, String> problems = new HashMap<>();
    for (ClusterSnapshot.CaptureReport latest : reports) {
      for (ChannelProblem problem : latest.report().problems()) {
        problems.put(problem.channel(), problem.reason());
      }
    }
    return problems;
  }

  List<String> captureNodes() {
    return reports.stream().map(each -> each.report().node()).toList();
  }
}
