package tidemark.node.io.source;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Optional;
import tidemark.core.Problem;
import tidemark.core.log.Lsn;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;

/** Reads the WAL position of a PostgreSQL source. */
final class PostgresWalPositionProbe implements WalPositionProbe {
  private static final String QUESTION = Sql.load(PostgresWalPositionProbe.class, "retention.sql");
  private static final String WALSENDER_WAIT =
      Sql.load(PostgresWalPositionProbe.class, "walsender-wait.sql");
  private static final long PAGE_BYTES = 8 << 10;
  private static final long TORN_RECORD_BYTES = 1 << 20;

  private final Session session;
  private final String slots;

  PostgresWalPositionProbe(Session session, String replicator) {
    this.session = session;
    slots = "tidemark_" + replicator;
  }

  @Override
  public Reading read() throws SQLException {
    Optional<Problem> wait = session.problems(WALSENDER_WAIT, slots).stream().findFirst();
    return session.first(QUESTION, row -> reading(row, wait), slots).orElseThrow();
  }

  private static Reading reading(ResultSet row, Optional<Problem> walsenderWait)
      throws SQLException {
    Lsn flushed = Lsn.parse(row.getString(1));
    return new Reading(
        flushed,
        sendable(flushed),
        Optional.ofNullable(row.getObject(2, Long.class)),
        Optional.ofNullable(row.getObject(3, Long.class)),
        walsenderWait);
  }

  /**
   * The WAL writer flushes whole pages, and can leave half a record on the last page for many
   * seconds.
   */
  private static Lsn sendable(Lsn flushed) {
    return flushed.bits() % PAGE_BYTES == 0
        ? new Lsn(Math.max(0, flushed.bits() - TORN_RECORD_BYTES))
        : flushed;
  }
}
