package tidemark.node.io.definitions;

import java.sql.SQLException;
import java.util.List;
import tidemark.core.ddl.TransactionSnapshot;
import tidemark.core.log.Lsn;
import tidemark.node.Json;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;

/** The readings of the source's definitions that one copy keeps. */
public final class StoredDefinitions {
  /**
   * A copy can be promoted at any LSN for which it has not yet removed old row versions. While it
   * lags, it keeps the first few readings from that point on, and the last few.
   */
  private static final String PRUNE =
      """
      WITH needed AS (
        SELECT lsn FROM tidemark.definitions WHERE lsn >= (
          SELECT coalesce(max(lsn), 0) FROM tidemark.definitions, tidemark_data.shard WHERE lsn <= collected))
      DELETE FROM tidemark.definitions
      WHERE lsn NOT IN ((TABLE needed ORDER BY lsn LIMIT 8) UNION (TABLE needed ORDER BY lsn DESC LIMIT 8))
      """;

  private final Session copy;

  public StoredDefinitions(Session copy) {
    this.copy = copy;
  }

  /** The statement that adds a reading to a copy that is being built. */
  public static String insertion(DefinitionReading reading) {
    return "INSERT INTO tidemark.definitions VALUES (%d, %d, %d, %s, %d, %s) ON CONFLICT DO NOTHING"
        .formatted(
            reading.lsn().bits(),
            reading.unchangedUntil().bits(),
            reading.seenMicros(),
            Sql.literal(reading.body()),
            reading.missedDdl().bits(),
            Sql.literal(Json.write(reading.snapshot())));
  }

  /** Sends the body only if the copy lacks it. Changes nothing once these queues are fenced off. */
  void store(DefinitionReading reading, long queues) throws SQLException {
    long lsn = reading.lsn().bits();
    long until = reading.unchangedUntil().bits();
    if (copy.queryBoolean("SELECT true FROM tidemark.definitions WHERE lsn = ?", lsn)) {
      copy.call(
          """
          UPDATE tidemark.definitions SET unchanged_until = greatest(unchanged_until, ?), seen_micros = ?, missed_ddl = ?,
            snapshot = ?
          FROM tidemark_data.setup WHERE queues = ? AND lsn = ?
          """,
          until,
          reading.seenMicros(),
          reading.missedDdl().bits(),
          Json.write(reading.snapshot()),
          queues,
          lsn);
    } else if (copy.queryBoolean("SELECT queues = ? FROM tidemark_data.setup", queues)) {
      copy.execute(insertion(reading) + "; " + PRUNE);
    }
  }

  /** The last reading at or below the LSN and the first above it, if there are any, in order. */
  public List<DefinitionReading> around(Lsn lsn) throws SQLException {
    return copy.list(
        """
        SELECT lsn, unchanged_until, seen_micros, body, missed_ddl, snapshot FROM tidemark.definitions
        WHERE lsn IN (SELECT max(lsn) FROM tidemark.definitions WHERE lsn <= ?
                      UNION SELECT min(lsn) FROM tidemark.definitions WHERE lsn > ?) ORDER BY lsn
        """,
        row ->
            new DefinitionReading(
                new Lsn(row.getLong(1)),
                new Lsn(row.getLong(2)),
                row.getLong(3),
                row.getString(4),
                new Lsn(row.getLong(5)),
                Json.read(row.getString(6), TransactionSnapshot.class)),
        lsn.bits(),
        lsn.bits());
  }
}
