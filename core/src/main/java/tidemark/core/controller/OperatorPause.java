package tidemark.core.controller;

import java.time.Duration;
import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;

/**
 * Stops the gate for {@code tidemark pause}. Capture goes on filling the queues, and to the workers
 * it is as if a channel had stalled.
 *
 * <p>The gate stops only once the latest captures have reported, so that a server which restarts
 * meanwhile can reach its {@link RecoveryTarget}. It stops before the pause is stored, so a stored
 * pause is never below an apply limit that has been sent.
 */
final class OperatorPause {
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  private record Request(long ticket, long wallClockMillis, long nanos) {}

  private final ClusterState cluster;
  private Optional<Request> waiting = Optional.empty();

  OperatorPause(ClusterState cluster) {
    this.cluster = cluster;
  }

  void requested(long wallClockMillis, Step step) {
    waiting =
        Optional.of(new Request(cluster.leadership().takeTicket(), wallClockMillis, step.now()));
  }

  void review(Step step) {
    if (waiting.isEmpty()) {
      return;
    }
    Request request = waiting.get();
    WatermarkTracker watermarks = cluster.watermarks();
    if (cluster.leadership().isGateCurrent(request.ticket())) {
      boolean covers = watermarks.pause().isEmpty() && !watermarks.floor().equals(Lsn.MAX);
      Pause pause =
          watermarks.pause().orElse(new Pause(stop(watermarks), request.wallClockMillis()));
      watermarks.setPause(Optional.of(pause));
      step.add(new Action.StorePause(request.wallClockMillis(), pause, covers));
      waiting = Optional.empty();
    } else if (step.since(request.nanos()) > TIMEOUT_NANOS) {
      step.add(new Action.RefusePause(request.wallClockMillis()));
      waiting = Optional.empty();
    }
  }

  /** Queues that are being filled again can be behind the replica. */
  private static TimedLsn stop(WatermarkTracker watermarks) {
    TimedLsn gate = watermarks.gate();
    Lsn floor = watermarks.floor();
    return floor.equals(Lsn.MAX) ? gate : new TimedLsn(gate.lsn().max(floor), gate.micros());
  }
}
