package tidemark.lab.bench;

import java.util.Map;
import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.lab.rig.ResourceUsage;

/** Something that is running and keeps a replica of the source. */
interface Replicator extends AutoCloseable {
  /** Stops reading the source's log, so that a backlog builds up there. */
  void stopCapture();

  /** Reads the log again. Returns at once: the time it takes to get going is part of the drain. */
  void startCapture();

  /** Its half that applies, if it can stop that and go on receiving. */
  default Optional<Applying> applying() {
    return Optional.empty();
  }

  /** What takes the log from a replicator's own disk into the replica. */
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

  /** The end of its logs, to explain a failure. */
  default String logTails() {
    return "";
  }

  /** The cost of its own processes, outside the two databases. */
  Map<String, ResourceUsage> usageByRole();

  @Override
  void close();
}
