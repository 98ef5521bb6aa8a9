package tidemark.node.io.replica;

import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import tidemark.core.log.CommitDigest;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.node.base.postgres.Session;

/**
 * How much of the source's WAL a copy has received, whether published or not.
 *
 * @param lastCommit the latest commit that any channel has applied; zero if the copy has only been
 *     loaded
 * @param loaded the furthest commit or snapshot whose rows any channel has
 * @param resolved the highest LSN below which any channel expects nothing more, with the latest
 *     time that the copy knows
 * @param unnoted the furthest that any channel has
 */
public record ReceivedWalExtent(
    TimedLsn lastCommit, Lsn furthest, Lsn loaded, TimedLsn resolved, CommitDigest unnoted) {
  private static final String QUERY =
      """
      SELECT coalesce(last.applied_lsn, 0), coalesce(last.applied_micros, 0),
             greatest(collected, c.lsn, c.durable_lsn, channels.applied, channels.resolved), channels.applied,
             greatest(c.lsn, c.durable_lsn, channels.resolved), greatest(c.micros, c.durable_micros, channels.micros),
             digest.*
      FROM tidemark_data.setup CROSS JOIN tidemark_data.shard CROSS JOIN tidemark.consistent c CROSS JOIN (
        SELECT max(applied_lsn), max(resolved_lsn), max(greatest(applied_micros, resolved_micros))
        FROM tidemark_data.channel) channels(applied, resolved, micros) LEFT JOIN (
        SELECT * FROM tidemark_data.channel WHERE applied_micros > 0 ORDER BY applied_lsn DESC LIMIT 1) last ON true LEFT JOIN (
        SELECT unnoted_after, unnoted_up_to, unnoted_sum FROM tidemark_data.channel
        ORDER BY 2 DESC NULLS LAST, 1 DESC LIMIT 1) digest ON true
      WHERE id = ? AND setup IS NOT NULL
      """;

  /** Empty unless the database is a completely loaded copy of this replicator. */
  public static Optional<ReceivedWalExtent> read(Session session, String replicator)
      throws SQLException {
    return !Installation.exists(session.withNetworkTimeout(Duration.ofSeconds(10)))
        ? Optional.empty()
        : session.first(
            QUERY,
            row ->
                new ReceivedWalExtent(
                    Session.timedLsn(row),
                    new Lsn(row.getLong(3)),
                    new Lsn(row.getLong(4)),
                    new TimedLsn(new Lsn(row.getLong(5)), row.getLong(6)),
                    ChannelPosition.unnoted(row)),
            replicator);
  }
}
