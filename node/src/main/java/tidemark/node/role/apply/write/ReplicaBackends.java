package tidemark.node.role.apply.write;

import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import tidemark.core.apply.LockPool;
import tidemark.core.controller.ChannelProblem;
import tidemark.core.log.TimedLsn;
import tidemark.node.base.postgres.ReturnWatch;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.CopyNotBuiltException;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.replica.LockHolders;
import tidemark.node.io.replica.Replica;
import tidemark.node.io.replica.ddl.LockBudget;
import tidemark.node.io.replica.reader.DemotedRole;

/** Looks at, and ends, the replica's server processes. */
public final class ReplicaBackends {
  /** Why a batch is slow. It is {@code blocked} if it waits for a lock. */
  public record Delay(ChannelProblem.Kind kind, String reason, boolean blocked) {}

  /** How often a role that is no superuser looks for views that have been given away. */
  private static final long OWNERS_NANOS = Duration.ofSeconds(5).toNanos();

  private final Session session;
  private final ReturnWatch returnWatch;
  private boolean ownsViews;
  private long ownedNanos = System.nanoTime();

  public ReplicaBackends(Scope scope, Replica replica) throws SQLException, CopyNotBuiltException {
    session = replica.openForKeys(scope, "watch");
    session.execute("RESET enable_seqscan; RESET enable_hashjoin");
    ownsViews = new DemotedRole(session).takeViewsBack();
    returnWatch = replica.watchForReturn(scope, "applying to", session);
  }

  public Session session() {
    return session;
  }

  public Installation installation() {
    return new Installation(session);
  }

  /** For a node that applies so many of the copy's channels. */
  public LockPool newLockPool(int channels) throws SQLException {
    long all = session.number("SELECT count(*) FROM tidemark_data.channel");
    return new LockPool(LockBudget.locksOfBatches(session) * channels / Math.max(1, all));
  }

  /** Ends the connections of earlier assignments: a paused worker may be holding locks. */
  public void endZombies(long epoch) throws SQLException {
    session.call(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = current_database()"
            // Anyone can use our application_name, and trying to end another role's process would
            // fail.
            + " AND pg_has_role(usesysid, 'USAGE')"
            + " AND substring(application_name FROM '^tidemark apply (\\d{1,18})$')::int8 < ?",
        epoch);
  }

  /** False if this server process of ours is gone, or waits for its client. */
  public boolean isWorking(int pid) throws SQLException {
    return session.queryBoolean(
        "SELECT wait_event_type IS DISTINCT FROM 'Client' FROM pg_stat_get_activity(?)", pid);
  }

  /** Why one of our server processes is slow, if a lock or a schema change is the cause. */
  public Optional<Delay> explain(int pid, Optional<String> currentChange) throws SQLException {
    Optional<String> holders = LockHolders.of(session, pid);
    Optional<String> change = currentChange.map(what -> "a schema change (" + what + ") is ");
    ChannelProblem.Kind kind =
        change.isPresent() ? ChannelProblem.Kind.SCHEMA_CHANGE : ChannelProblem.Kind.OTHER;
    if (holders.isEmpty()) {
      return change.map(subject -> new Delay(kind, subject + "being made", false));
    }
    return Optional.of(new Delay(kind, change.orElse("") + holders.get(), true));
  }

  /** How far the server has durably applied all its channels. */
  public TimedLsn consistent() throws SQLException {
    return session
        .first(
            "SELECT greatest(lsn, durable_lsn), greatest(micros, durable_micros) FROM tidemark.consistent",
            Session::timedLsn)
        .orElse(TimedLsn.ZERO);
  }

  /**
   * Fails if the server has restarted, which may have taken back the latest commits, or if our role
   * has been demoted. It is due several times a second.
   */
  public void ping() throws SQLException {
    returnWatch.expect();
    DemotedRole role = new DemotedRole(session);
    role.requireNewerSession();
    if (!ownsViews || System.nanoTime() - ownedNanos > OWNERS_NANOS) {
      ownsViews = role.takeViewsBack();
      ownedNanos = System.nanoTime();
    }
  }
}
