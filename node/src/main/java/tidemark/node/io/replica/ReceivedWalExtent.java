package tidemark.node.io.replica;

import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.node.base.postgres.Session;

/**
 * How much of the source's WAL a copy has received, whether published or not.
 *
 * @param lastCommit the latest commit that any channel has applied; zero if the copy has only been
 *     loaded
 */
public record ReceivedWalExtent(TimedLsn lastCommit, Lsn furthest) {
  private static final String QUERY =
      """
      SELECT coalesce(last.applied_lsn, 0), coalesce(last.applied_micros, 0),
             greatest(collected, (SELECT greatest(lsn, durable_lsn) FROM tidemark.consistent),
                      (SELECT max(greatest(applied_lsn, resolved_lsn)) FROM tidemark_data.channel))
      FROM tidemark_data.setup CROSS JOIN tidemark_data.shard LEFT JOIN (
        SELECT * FROM tidemark_data.channel WHERE applied_micros > 0 ORDER BY applied_lsn DESC LIMIT 1) last ON true
      WHERE id = ? AND setup IS NOT NULL
      """;

  /** Empty unless the database is a completely loaded copy of this replicator. */
  public static Optional<ReceivedWalExtent> read(Session session, String replicator)
      throws SQLException {
    return !Installation.exists(session.withNetworkTimeout(Duration.ofSeconds(10)))
        ? Optional.empty()
        : session.first(
            QUERY,
            row -> new ReceivedWalExtent(Session.timedLsn(row), new Lsn(row.getLong(3))),
            replicator);
  }
}
