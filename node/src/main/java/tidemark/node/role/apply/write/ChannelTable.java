package tidemark.node.role.apply.write;

import java.sql.SQLException;
import java.util.List;
import tidemark.node.base.postgres.Pipeline;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.ChannelPosition;
import tidemark.node.io.replica.storage.RowArray;

/** The compare-and-set on the channels' positions (rule 5 in ARCHITECTURE.md). */
public final class ChannelTable {
  private static final String CLAIM = Sql.load(ChannelTable.class, "claim.sql");

  private ChannelTable() {}

  /** Takes the channels from any earlier worker, whose next commit will fail. */
  public static List<ChannelPosition> claim(
      Session session, List<Integer> channels, long epoch, long queues, String lockWait)
      throws SQLException {
    List<ChannelPosition> claimed =
        session.list(
            CLAIM,
            ChannelPosition::read,
            epoch,
            channels.stream().mapToInt(Integer::intValue).toArray(),
            epoch,
            queues,
            lockWait);
    if (claimed.size() < channels.size()) {
      throw new SQLException("another node has taken over these channels", "57P01");
    }
    return claimed;
  }

  /**
   * Queues the statement that stores the positions. It fails unless each follows the stored one.
   */
  public static void advance(
      Pipeline pipeline, List<ChannelPosition> positions, long epoch, String lockWait)
      throws SQLException {
    if (!positions.isEmpty()) {
      RowArray rows = new RowArray(positions.size());
      positions.forEach(position -> position.addTo(rows, epoch));
      long[] before = positions.stream().mapToLong(each -> each.appliedBefore().bits()).toArray();
      pipeline.add("SELECT tidemark_data.advance(?, ?, ?)", rows, before, lockWait);
    }
  }
}
