package tidemark.node.io.source;

import java.sql.SQLException;
import tidemark.core.log.Lsn;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;

/**
 * Keeps the slot's {@code restart_lsn} close to the end of the WAL. A new walsender reads all the
 * WAL from there before it sends anything, so that distance is what a failover of capture costs.
 *
 * <p>Logical decoding can restart only at a record that lists the running transactions. PostgreSQL
 * writes one every 15 s, and the slot trails by up to two of them. So we ask for more.
 */
final class StandbySnapshotRequester {
  /** A walsender skips over this much in under 0.1 s. Each point costs it a few fsyncs. */
  private static final long SPACING_BYTES = 8 << 20;

  /** The function exists from PostgreSQL 16 on, and needs a grant. */
  private static final String IS_ALLOWED =
      "SELECT has_function_privilege(to_regprocedure('pg_log_standby_snapshot()'), 'EXECUTE')";

  private Lsn lastTried = Lsn.ZERO;

  /** Has the source write such a record, if its WAL has grown enough since the last. */
  void addIfDue(Session session, Lsn walEnd) throws SQLException {
    if (walEnd.bits() - lastTried.bits() < SPACING_BYTES) {
      return;
    }
    lastTried = walEnd;
    try {
      if (session.queryBoolean(IS_ALLOWED)) {
        session.call("SELECT pg_log_standby_snapshot()");
      }
    } catch (SQLException e) {
      if (Database.isUnavailable(e)) {
        throw e;
      }
      // PostgreSQL's own records will do; a failover only takes longer.
    }
  }
}
