package tidemark.node.source;

import java.sql.SQLException;
import java.util.Map;
import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.node.config.DatabaseUri;
import tidemark.node.postgres.Database;
import tidemark.node.postgres.Session;
import tidemark.node.postgres.Sql;
import tidemark.node.task.Scope;

/** Asks a PostgreSQL source where its log ends, and how much of it is kept for our sake. */
public final class LogGauge {
  private static final String QUESTION = Sql.template(LogGauge.class, "retention.sql", Map.of());
  private static final long PAGE_BYTES = 8 << 10;
  private static final long TORN_RECORD_BYTES = 1 << 20;

  /**
   * One answer.
   *
   * @param retainedBytes absent without a slot, or once the source has given it up
   * @param limitBytes {@code max_slot_wal_keep_size}, if it is set
   */
  public record Reading(Lsn flushed, Optional<Long> retainedBytes, Optional<Long> limitBytes) {
    /**
     * What a reader that keeps up is sure to be sent. The log writer flushes whole pages, and can
     * leave half a record on the last for many seconds.
     */
    public Lsn sendable() {
      return flushed.bits() % PAGE_BYTES == 0
          ? new Lsn(Math.max(0, flushed.bits() - TORN_RECORD_BYTES))
          : flushed;
    }
  }

  private final Session session;
  private final String slots;

  /** An empty {@code replicator} stands for any Tidemark that reads this database. */
  public LogGauge(Scope scope, DatabaseUri source, String replicator) throws SQLException {
    session = new Database("source", source).open(scope, "gauge").impatient(PostgresSource.SILENCE);
    slots = "tidemark_" + replicator;
  }

  public Reading read() throws SQLException {
    return session
        .first(
            QUESTION,
            row ->
                new Reading(
                    Lsn.parse(row.getString(1)),
                    Optional.ofNullable(row.getObject(2, Long.class)),
                    Optional.ofNullable(row.getObject(3, Long.class))),
            slots)
        .orElseThrow();
  }
}
