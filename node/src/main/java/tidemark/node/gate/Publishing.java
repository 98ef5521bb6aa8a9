package tidemark.node.gate;

import java.sql.SQLException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.node.cluster.Leadership;
import tidemark.node.config.Member;
import tidemark.node.replica.PublishSession;
import tidemark.node.replica.Replica;
import tidemark.node.task.Retry;
import tidemark.node.task.Scope;

/** Moves the consistent LSN, for as long as one connection to the replica lasts. */
final class Publishing {
  private static final Logger LOG = LoggerFactory.getLogger(Publishing.class);
  private static final long CHECKPOINT_NANOS = Duration.ofMillis(50).toNanos();
  private static final long PING_NANOS = Duration.ofMillis(250).toNanos();
  private static final long UNKNOWN = Long.MAX_VALUE;

  private final Hub hub;
  private final Leadership leadership;
  private volatile long latestAttempt = UNKNOWN;

  Publishing(Hub hub, Leadership leadership) {
    this.hub = hub;
    this.leadership = leadership;
  }

  void run(Scope scope, Replica replica) throws SQLException, InterruptedException {
    PublishSession session = new PublishSession(scope, replica);
    hub.replicaConnected();
    hub.checkpointed(session.checkpoint());
    // Asked after connecting, and apart: publishing itself does not need ZooKeeper.
    scope.keep(
        new Retry("confirming the gate"),
        unused -> latestAttempt = leadership.latestEpoch(Member.Role.CAPTURE));
    boolean serving = false;
    long checkpointNanos = System.nanoTime();
    for (long spokeNanos = checkpointNanos; ; hub.publishDue().await(CHECKPOINT_NANOS)) {
      long now = System.nanoTime();
      if (now - checkpointNanos >= CHECKPOINT_NANOS && hub.takeCursorsMoved()) {
        hub.checkpointed(session.checkpoint());
        checkpointNanos = now;
        spokeNanos = now;
      } else if (hub.isPublishDue()) {
        hub.published(session.publish());
        spokeNanos = now;
      } else if (now - spokeNanos >= PING_NANOS) {
        session.ping();
        spokeNanos = now;
      }
      if (!serving && hub.mayServe(latestAttempt)) {
        session.serve();
        serving = true;
        LOG.info("the replica is consistent and open for reading");
      }
    }
  }
}
