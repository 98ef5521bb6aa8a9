package tidemark.node.io.replica.versions.head;

import java.sql.SQLException;
import java.util.Collection;
import java.util.Optional;
import tidemark.core.log.QueuesId;
import tidemark.core.log.TimedLsn;
import tidemark.node.base.config.Copy;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.PromotedPeers;
import tidemark.node.io.replica.ReadOnlyDefault;

/** Which gate may change a head, and whether that head is the site's active one. */
public final class HeadLease {
  /** {@code serves} is false if the head was refusing its readers. */
  record Resumed(TimedLsn consistent, boolean serves) {}

  private final Session session;
  private final HeadLayout layout;

  /** The fencing token by which the head knows this gate, once it has begun or resumed a lease. */
  private volatile long gateToken;

  HeadLease(Session session, HeadLayout layout) {
    this.session = session;
    this.layout = layout;
  }

  long gateToken() {
    return gateToken;
  }

  void adoptQueues() throws SQLException {
    // Rebuilt queues restart the fencing tokens of leases, as on the shards. A lease must end
    // with that, since its epoch would equal their fence again. A replan keeps both.
    session.call(
        "WITH changed AS (UPDATE tidemark_data.head SET queues = ? WHERE queues <> ? RETURNING 1),"
            + " rebuilt AS (SELECT FROM changed, tidemark_data.head earlier WHERE earlier.queues & ? <> ?),"
            + " ended AS (DELETE FROM tidemark.serving USING rebuilt)"
            + " UPDATE tidemark.consistent SET epoch = 0, gate_token = 0 FROM rebuilt",
        layout.queues(),
        layout.queues(),
        QueuesId.LINEAGE_BITS,
        QueuesId.lineage(layout.queues()));
  }

  /**
   * Begins a lease as the active head, not yet serving readers. This fences the gates of earlier
   * leases.
   */
  public TimedLsn activate(long epoch) throws SQLException {
    gateToken = epoch;
    beginForOwnQueues();
    TimedLsn consistent =
        update(
            "UPDATE tidemark.consistent SET epoch = ?, gate_token = ? WHERE gate_token < ?",
            epoch,
            epoch,
            epoch);
    session.execute(
        "DELETE FROM tidemark.serving; UPDATE tidemark_data.head SET shut_down = NULL WHERE shut_down IS NOT NULL");
    commitAsActive();
    return consistent;
  }

  /** Among several heads, clients find the active one as the one that is writable. */
  private void commitAsActive() throws SQLException {
    session.execute((layout.site().heads().size() > 1 ? ReadOnlyDefault.RESET : "") + "; COMMIT");
  }

  /**
   * Takes over a lease from earlier gates without interrupting readers. That is possible if the
   * head has served under that lease, and has not been restarted since. Either way their sessions
   * are ended: a gate that froze in a schema change would keep its locks.
   */
  Optional<Resumed> resume(long turn, long epoch) throws SQLException {
    gateToken = epoch;
    session.call(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = current_database()"
            + " AND application_name = 'tidemark head' AND usename = current_user AND pid <>"
            + " pg_backend_pid() AND (SELECT gate_token FROM tidemark.consistent) < ?",
        epoch);
    session.execute("BEGIN");
    Optional<TimedLsn> resumed =
        session.first(
            "UPDATE tidemark.consistent SET gate_token = ? WHERE gate_token < ? AND epoch = ? AND"
                + " epoch > 0 AND EXISTS (SELECT FROM tidemark.serving WHERE"
                + " tidemark.holds_here(since, made_in)) RETURNING lsn, micros",
            Session::timedLsn,
            epoch,
            epoch,
            turn);
    if (resumed.isEmpty()) {
      session.execute("ROLLBACK");
      return Optional.empty();
    }
    boolean serves = session.queryBoolean("SELECT until > '-Infinity' FROM tidemark.serving");
    commitAsActive();
    return Optional.of(new Resumed(resumed.get(), serves));
  }

  /** Continues the work of the gate that has this token, until another gate takes the head over. */
  public void actFor(long token, long epoch) throws SQLException {
    gateToken = token;
    update("UPDATE tidemark.consistent SET epoch = ? WHERE gate_token = ?", epoch, token);
  }

  void standBy(long activeEpoch) throws SQLException {
    beginForOwnQueues();
    session.call("SELECT tidemark_data.stand_by(?); COMMIT", activeEpoch);
  }

  /**
   * Ends any lease, and makes the head read-only. One that a promotion has fenced meanwhile belongs
   * to no queues, and is left alone.
   */
  public void retire(Collection<String> promoted) throws SQLException {
    beginForOwnQueues();
    PromotedPeers.close(session, promoted);
    if (!session.queryBoolean(
        "SELECT true FROM pg_db_role_setting JOIN pg_database d ON d.oid = setdatabase WHERE"
            + " datname = current_database() AND setrole = 0 AND 'default_transaction_read_only=on'"
            + " = ANY (setconfig)")) {
      session.execute(
          "ALTER DATABASE %s SET default_transaction_read_only = on"
              .formatted(Sql.name(session.text("SELECT current_database()"))));
    }
    session.execute("COMMIT");
  }

  /** The epochs of other queues cannot be compared with ours. */
  private void beginForOwnQueues() throws SQLException {
    session.execute("BEGIN");
    if (!session.queryBoolean(
        "SELECT queues = ? FROM tidemark_data.head FOR SHARE", layout.queues())) {
      session.execute("ROLLBACK");
      throw new SQLException("the head now belongs to other queues", "40001");
    }
  }

  /**
   * Sends new reads of the copy's shard to it. Any copy is safe: one that is behind refuses.
   *
   * @param marker what the copy must have from now on; if empty, the same as before
   */
  public void readFrom(Copy copy, Optional<SchemaMarker> marker) throws SQLException {
    session.execute("BEGIN");
    update(
        "UPDATE tidemark.consistent SET gate_token = gate_token WHERE gate_token = ?", gateToken);
    server(copy).pointAt(copy);
    if (marker.isPresent()) {
      server(copy).require(marker.get().name());
    }
    session.execute("COMMIT");
  }

  /** Refuses new snapshots until told to serve again. This head remains the active one. */
  public void refuseReaders() throws SQLException {
    session.call("SELECT tidemark_data.serve(?, '-Infinity')", gateToken);
  }

  private ForeignServer server(Copy copy) {
    return new ForeignServer(session, ForeignServer.nameOf(copy.shard().number()));
  }

  TimedLsn update(String statement, Object... parameters) throws SQLException {
    return session
        .first(statement + " RETURNING lsn, micros", Session::timedLsn, parameters)
        .orElseThrow(HeadLease::takenOver);
  }

  static SQLException takenOver() {
    return new SQLException("another gate has taken this head over", "40001");
  }
}
