package tidemark.core.apply;

import java.util.List;
import tidemark.core.log.Lsn;
import tidemark.core.log.Tuple;
import tidemark.core.schema.Table;

/**
 * A batch's writes to one table, with at most one for each key outside {@code passing}. They are
 * made in the order of the fields. Kept columns take their value from the stored row. A keyless
 * table has no updates, and a write for each of several rows that are alike.
 *
 * @param passing versions that the batch both made and replaced: straight to the undo table
 * @param deleted stored rows that go to the undo table, ending at {@code to}
 * @param updated the same, and the new version takes their place, beginning at {@code from}
 * @param inserted new current rows, beginning at {@code from}
 */
public record TableWrites(
    Table table,
    List<Version> passing,
    List<Version> deleted,
    List<Version> updated,
    List<Version> inserted) {

  /** A reader at LSN c sees the version with {@code from <= c < to}. */
  public record Version(Tuple row, Lsn from, Lsn to) {
    public Version {
      to = TagRange.asEnd(to);
    }
  }
}
