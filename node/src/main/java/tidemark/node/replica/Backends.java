package tidemark.node.replica;

import java.sql.SQLException;
import java.util.List;
import tidemark.node.postgres.Session;
import tidemark.node.task.Scope;

/** Looks at, and ends, the replica's server processes. */
public final class Backends {
  private final Session session;

  public Backends(Scope scope, Replica replica) throws SQLException, UnbuiltException {
    session = replica.openForKeys(scope, "watch");
    session.execute("RESET enable_seqscan; RESET enable_hashjoin");
  }

  /** Ends the connections of earlier placements: a paused worker may be holding locks. */
  public void endZombies(long epoch) throws SQLException {
    session.call(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = current_database()"
            // Anyone can take our name, and trying to end another role's process would fail.
            + " AND pg_has_role(usesysid, 'USAGE')"
            + " AND substring(application_name FROM '^tidemark apply (\\d{1,18})$')::int8 < ?",
        epoch);
  }

  /** The processes whose locks this one is waiting for, but for other lanes, which soon let go. */
  public List<String> blockers(int pid) throws SQLException {
    return session.texts(
        "SELECT pid::text FROM unnest(pg_blocking_pids(?)) pid LEFT JOIN pg_stat_activity USING (pid) WHERE application_name IS DISTINCT FROM (SELECT application_name FROM pg_stat_activity WHERE pid = ?)",
        pid,
        pid);
  }

  /** Fails if the server has restarted, which may have taken back the latest commits. */
  public void ping() throws SQLException {
    session.call("SELECT");
  }
}
