package tidemark.lab.bench;

import java.util.Map;
import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.lab.rig.ResourceUsage;
import tidemark.node.status.StatusReport;

/** Something that is running and keeps a replica of the source. */
interface Replicator extends AutoCloseable {
  /** Stops reading the source's WAL, so that a backlog builds up there. */
  void stopCapture();

  /** Reads the WAL again. Returns at once: the time it takes to get going is part of the drain. */
  void startCapture();

  /** As {@code kill -9} and a supervisor would, where that is possible. Returns at once. */
  default void crashCapture() {
    stopCapture();
    startCapture();
  }

  /** The replicator's apply side, if that can be stopped while it goes on receiving. */
  default Optional<Applying> applying() {
    return Optional.empty();
  }

  /** The part that moves changes from a replicator's own disk into the replica. */
  interface Applying {
    void stop();

    boolean hasReceived(Lsn lsn);

    /** Returns at once. */
    void start();
  }

  /** Fails if a part of it has died, which would otherwise show only as a long wait. */
  void requireHealthy();

  /** Returns once all that its LSN claims is visible. The load has stopped. */
  default void settle() {}

  /** The last lines of the replicator's logs, to explain a failure. */
  default String logTails() {
    return "";
  }

  /** Tidemark's own account of how it is doing, if its gate answers. */
  default Optional<StatusReport> report() {
    return Optional.empty();
  }

  /** The ids of its own processes, by name. */
  default Map<String, Long> processes() {
    return Map.of();
  }

  /** The cost of its own processes, outside the two databases. */
  Map<String, ResourceUsage> usageByRole();

  @Override
  void close();
}
