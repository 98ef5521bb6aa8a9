package tidemark.node.io.replica;

import java.sql.ResultSet;
import java.sql.SQLException;
import tidemark.core.apply.ChannelProgress;
import tidemark.core.log.CommitDigest;
import tidemark.core.log.Lsn;
import tidemark.core.log.QueueOffset;
import tidemark.core.log.TimedLsn;
import tidemark.node.io.replica.storage.RowArray;

/**
 * A channel's row on the replica.
 *
 * @param commits counts the changes to the row, for compare-and-set
 * @param appliedBefore helps to find the row that this one replaces
 */
public record ChannelPosition(
    int channel, long commits, ChannelProgress progress, Lsn appliedBefore) {
  public ChannelPosition(int channel, long commits, ChannelProgress progress) {
    this(channel, commits, progress, Lsn.ZERO);
  }

  public ChannelPosition next(ChannelProgress further) {
    return new ChannelPosition(channel, commits + 1, further, progress.applied().lsn());
  }

  public static ChannelPosition read(ResultSet row) throws SQLException {
    QueueOffset frame =
        new QueueOffset(row.getLong("frames"), row.getLong("bytes"), timedLsn(row, "watermark"));
    ChannelProgress.Cursor cursor =
        new ChannelProgress.Cursor(
            frame,
            row.getInt("item"),
            row.getLong("passed"),
            row.getLong("passed_digest"),
            row.getLong("attempt"));
    return new ChannelPosition(
        row.getInt("channel"),
        row.getLong("commits"),
        new ChannelProgress(
            timedLsn(row, "applied"),
            row.getLong("ordinal"),
            row.getLong("digest"),
            timedLsn(row, "resolved"),
            cursor,
            unnoted(row)));
  }

  public void addTo(RowArray rows, long epoch) {
    rows.add(columns(epoch));
  }

  /** In the order of the table's columns. */
  public long[] columns(long epoch) {
    ChannelProgress.Cursor cursor = progress.cursor();
    return new long[] {
      channel,
      epoch,
      commits,
      progress.applied().lsn().bits(),
      progress.applied().micros(),
      progress.ordinal(),
      progress.resolved().lsn().bits(),
      progress.resolved().micros(),
      cursor.frame().frames(),
      cursor.frame().bytes(),
      cursor.frame().watermark().lsn().bits(),
      cursor.frame().watermark().micros(),
      cursor.item(),
      cursor.passed(),
      cursor.attempt(),
      progress.digest(),
      cursor.passedDigest(),
      progress.unnoted().after().bits(),
      progress.unnoted().upTo().bits(),
      progress.unnoted().sum()
    };
  }

  static CommitDigest unnoted(ResultSet row) throws SQLException {
    return new CommitDigest(
        new Lsn(row.getLong("unnoted_after")),
        new Lsn(row.getLong("unnoted_up_to")),
        row.getLong("unnoted_sum"));
  }

  private static TimedLsn timedLsn(ResultSet row, String name) throws SQLException {
    return new TimedLsn(new Lsn(row.getLong(name + "_lsn")), row.getLong(name + "_micros"));
  }
}
