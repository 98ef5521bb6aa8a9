package tidemark.core.controller;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tidemark.core.capture.Capture;
import tidemark.core.gate.CopyPhase;
import tidemark.core.gate.CopyReport;
import tidemark.core.gate.GateHistory;
import tidemark.core.gate.MaxSkew;
import tidemark.core.gate.RecoveryPolicy;
import tidemark.core.log.Lsn;
import tidemark.core.log.QueueEnd;
import tidemark.core.log.TimedLsn;
import tidemark.core.routing.CapturePartition;

/**
 * What the gate knows of the queues and of every site, and what follows from all of them together.
 */
final class ClusterState {
  private final ClusterSpec spec;
  private final WatermarkTracker watermarks;
  private final GateHistory gateHistory;
  private final LeadershipChecks leadership;
  private final Map<String, SiteState> sites = new LinkedHashMap<>();
  private final Map<String, CopyState> copies = new LinkedHashMap<>();

  ClusterState(ClusterSpec spec, long predecessorsLeaderAtNanos, long nowNanos) {
    this.spec = spec;
    watermarks = new WatermarkTracker(spec.channels(), spec.captures());
    gateHistory = new GateHistory(spec.skew());
    leadership = new LeadershipChecks(watermarks, predecessorsLeaderAtNanos);
    for (ClusterSpec.Site each : spec.sites()) {
      SiteState site = new SiteState(spec, each, nowNanos);
      sites.put(site.name(), site);
      site.copies().forEach(copy -> copies.put(copy.name(), copy));
    }
  }

  ClusterSpec spec() {
    return spec;
  }

  WatermarkTracker watermarks() {
    return watermarks;
  }

  LeadershipChecks leadership() {
    return leadership;
  }

  Collection<SiteState> sites() {
    return sites.values();
  }

  SiteState site(String name) {
    return sites.get(name);
  }

  Collection<CopyState> copies() {
    return copies.values();
  }

  CopyState copy(String name) {
    return copies.get(name);
  }

  void watermarksReported(Event.WatermarksReported report, Step step) {
    // A copy that has all that it may apply is not stalled, unless it is what throttles capture.
    if (report.throttle().isEmpty() || watermarks.pause().isPresent()) {
      for (SiteState site : sites.values()) {
        TimedLsn gate = watermarks.gateOf(site.spec());
        for (CopyState copy : site.copies()) {
          if (copy.phase() == CopyPhase.FOLLOWING && copy.consistent().covers(gate)) {
            copy.watchdog().recordProgress(step.now());
          }
        }
      }
    }
    if (report.throttle().equals(Optional.of(Capture.Throttle.QUEUES_FULL))) {
      RecoveryPolicy policy = recoveryPolicy(step.now());
      policy.copies().stream()
          .filter(policy::shouldAbandonAtCap)
          .forEach(copy -> copy(copy.name()).watchdog().abandon());
    }
    if (watermarks.add(report, step.now())) {
      gateHistory.record(watermarks.lowest(), step.now());
      step.applyLimitsChanged();
    }
  }

  AssignmentLimit limitOf(Assignment assignment) {
    CopyState copy = copy(assignment.copy());
    SiteState site = site(copy.site());
    List<QueueEnd> ends = assignment.channels().stream().map(watermarks::end).toList();
    if (site.spec().publishesByCommit()) {
      // Its channels are always in step.
      TimedLsn granted =
          copy.phase() == CopyPhase.FOLLOWING ? copy.commitLimit().granted() : TimedLsn.ZERO;
      return new AssignmentLimit(
          assignment,
          granted.min(watermarks.gateOf(site.spec())),
          TimedLsn.MAX,
          Lsn.MAX,
          ends,
          site.passesClosedTables());
    }
    Lsn base = site.inStepBase(copy);
    TimedLsn byArrival = new TimedLsn(gateHistory.limit(base), Long.MAX_VALUE);
    return new AssignmentLimit(
        assignment,
        watermarks.gateOf(site.spec()),
        site.applyLimit(copy).floor(byArrival),
        spec.skew().micros() == MaxSkew.UNLIMITED.micros() ? Lsn.MAX : base,
        ends);
  }

  RecoveryPolicy recoveryPolicy(long nowNanos) {
    List<CopyReport> reports = new ArrayList<>();
    sites.values().forEach(site -> reports.addAll(site.reports(nowNanos)));
    return new RecoveryPolicy(reports);
  }

  /** Of all channels together. */
  Retention retention(long nowNanos) {
    return retention(CapturePartition.whole(spec.channels()), nowNanos);
  }

  Retention retention(CapturePartition partition, long nowNanos) {
    return retention(partition, recoveryPolicy(nowNanos));
  }

  /** The lowest durable position of all copies that the queues keep frames for. */
  Retention retention(CapturePartition partition, RecoveryPolicy policy) {
    Long[] frames = new Long[partition.size()];
    long[] bytes = new long[partition.size()];
    Arrays.fill(frames, Long.MAX_VALUE);
    Arrays.fill(bytes, Long.MAX_VALUE);
    Lsn consistent = Lsn.MAX;
    for (CopyReport report : policy.copies()) {
      if (!policy.holdsQueues(report)) {
        continue;
      }
      CopyState copy = copy(report.name());
      if (copy.retained().isEmpty()) {
        return Retention.UNKNOWN;
      }
      QueueCursors cursors = copy.retained().get();
      consistent = consistent.min(copy.consistent().lsn());
      for (int i = 0; i < copy.channels().size(); i++) {
        int channel = copy.channels().get(i);
        if (partition.holds(channel)) {
          int index = partition.indexOf(channel);
          frames[index] = Math.min(frames[index], cursors.frames().get(i));
          bytes[index] = Math.min(bytes[index], cursors.bytes().get(i));
        }
      }
    }
    // A channel that no copy holds is kept as it is, until a rebuild chooses where to start.
    return Arrays.asList(frames).contains(Long.MAX_VALUE)
        ? Retention.UNKNOWN
        : new Retention(consistent, List.of(frames), Arrays.stream(bytes).sum());
  }
}
