package tidemark.core.simulation;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import tidemark.core.log.QueueOffset;
import tidemark.core.log.TimedLsn;

/**
 * Rule 3: a frame is trimmed only when every copy has durably applied or staged it. A copy may be
 * left behind only if it has stood still for the give-up time, if it has waited for seconds for a
 * moved row, or if its disk was replaced. Such a copy may then be rebuilt, and lose that work again
 * to a change of gate, so it stays excused.
 */
final class NoNeededFrameTrimmed implements Promise {
  private record Standstill(TimedLsn consistent, long since) {}

  private final Set<Server> excused = new HashSet<>();
  private final Map<CopyServer, Standstill> standstills = new HashMap<>();

  void diskReplaced(Server server) {
    excused.add(server);
  }

  /** All shards of its site may have to be filled from one snapshot. */
  void awaitedRow(CopyServer copy) {
    excused.addAll(copy.site.copies);
  }

  /** The bytes that capture is told are finished no longer count against the queues' cap. */
  void checkFinishedBytes(Cluster cluster, long bytes) {
    Map<Integer, Long> finished = new HashMap<>();
    for (CopyServer copy : cluster.copies()) {
      for (int channel : copy.channels) {
        if (excused.contains(copy) || copy.durableCursor(channel).isEmpty()) {
          return;
        }
        finished.merge(channel, copy.durableCursor(channel).orElseThrow().bytes(), Math::min);
      }
    }
    long bound = finished.values().stream().mapToLong(Long::longValue).sum();
    Violation.unless(
        bytes <= bound,
        Throttles.class,
        () ->
            "capture is told that %d bytes are finished, and only %d are".formatted(bytes, bound));
  }

  @Override
  public void check(Cluster cluster) {
    long now = cluster.world().now();
    for (CopyServer copy : cluster.copies()) {
      Standstill last = standstills.getOrDefault(copy, new Standstill(copy.durable(), 0));
      // The gate may hear of a copy's progress much later than it is made, or never.
      boolean stalled = now - last.since() > cluster.scenario().giveUp().toMillis() / 2;
      if (stalled) {
        excused.add(copy);
      }
      standstills.put(
          copy,
          last.consistent().equals(copy.durable()) ? last : new Standstill(copy.durable(), now));
      for (int channel : copy.channels) {
        long first = cluster.queues().of(channel).begin().frames();
        long needed = copy.durableCursor(channel).map(QueueOffset::frames).orElse(first);
        cluster.world().reachIf(needed < first && stalled && copy.isOriginal(), Rare.COPY_GIVEN_UP);
        Violation.unless(
            needed >= first || excused.contains(copy),
            NoNeededFrameTrimmed.class,
            () ->
                "%s needs frame %d of channel %d, whose queue begins at %d"
                    .formatted(copy, needed, channel, first));
      }
    }
  }
}
