package tidemark.node.replica;

import java.sql.ResultSet;
import java.sql.SQLException;
import tidemark.core.apply.Progress;
import tidemark.core.log.Lsn;
import tidemark.core.log.Moment;
import tidemark.core.log.Offset;
import tidemark.node.replica.layout.RowArray;

/**
 * A channel's row on the replica.
 *
 * @param commits counts the changes to the row, for compare-and-set
 * @param appliedBefore helps to find the row that this one replaces
 */
public record Position(int channel, long commits, Progress progress, Lsn appliedBefore) {
  public Position(int channel, long commits, Progress progress) {
    this(channel, commits, progress, Lsn.ZERO);
  }

  public Position next(Progress further) {
    return new Position(channel, commits + 1, further, progress.applied().lsn());
  }

  public static Position read(ResultSet row) throws SQLException {
    Offset frame = new Offset(row.getLong("frames"), row.getLong("bytes"), moment(row, "mark"));
    Progress.Cursor cursor =
        new Progress.Cursor(
            frame, row.getInt("item"), row.getLong("passed"), row.getLong("attempt"));
    return new Position(
        row.getInt("channel"),
        row.getLong("commits"),
        new Progress(moment(row, "applied"), row.getLong("ordinal"), moment(row, "reach"), cursor));
  }

  /** In the order of the table's columns. */
  public void addTo(RowArray rows, long epoch) {
    Progress.Cursor cursor = progress.cursor();
    rows.add(
        channel,
        epoch,
        commits,
        progress.applied().lsn().bits(),
        progress.applied().micros(),
        progress.ordinal(),
        progress.reach().lsn().bits(),
        progress.reach().micros(),
        cursor.frame().frames(),
        cursor.frame().bytes(),
        cursor.frame().mark().lsn().bits(),
        cursor.frame().mark().micros(),
        cursor.item(),
        cursor.passed(),
        cursor.attempt());
  }

  private static Moment moment(ResultSet row, String name) throws SQLException {
    return new Moment(new Lsn(row.getLong(name + "_lsn")), row.getLong(name + "_micros"));
  }
}
