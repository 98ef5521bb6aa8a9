package tidemark.node.bootstrap.setup;

import java.sql.SQLException;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.AdvisoryLocks;

/**
 * An advisory lock on the replica, by which a second {@code run} detects the first. Safety does not
 * depend on it: without it the two would fence each other, and neither would finish its initial
 * sync.
 */
public final class ReplicaAdvisoryLock {
  /** "tidemark" in ASCII. */
  private static final long LOCK = 0x746964656d61726bL;

  private ReplicaAdvisoryLock() {}

  /**
   * Holds the lock until the scope ends.
   *
   * @param resuming the holder may be our own last run, whose end the server has not noticed yet
   */
  public static void take(Scope scope, DatabaseUri replica, boolean resuming) {
    try {
      Session session = Database.replica(replica).open(scope, "run");
      if (!session.queryBoolean("SELECT pg_try_advisory_lock(?)", LOCK)
          && !resuming
          && session.queryBoolean("SELECT " + AdvisoryLocks.heldByInstaller("?"), LOCK)) {
        throw refusal(replica);
      }
    } catch (SQLException e) {
      // A replica that is down is reported, and waited for, by the roles that need it.
    }
  }

  static ConfigException refusal(DatabaseUri replica) {
    return new ConfigException(
        "another Tidemark is replicating to this replica",
        "That Tidemark is connected to " + replica + ", with queues of its own.",
        "Stop that one first, or use its data directory.");
  }
}
