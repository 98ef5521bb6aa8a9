package tidemark.core.apply;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tidemark.core.log.ByteReader;
import tidemark.core.log.ByteWriter;
import tidemark.core.log.Change;
import tidemark.core.log.FrameItem;
import tidemark.core.log.Lsn;
import tidemark.core.log.Tuple;
import tidemark.core.schema.Table;

/**
 * The part of a closed table's {@linkplain StagedChanges#missedStream missed changes} from one of
 * its schema changes until the next.
 *
 * @param commit the LSN of that schema change
 * @param table as it is in this stretch
 * @param fills by column number, the value that earlier rows have in a new column
 * @param truncated whether the table began this stretch without rows
 * @param after by channel, the number of the last chunk before it
 */
public record MissedStretch(
    long commit,
    Table table,
    Map<Integer, String> fills,
    boolean truncated,
    Map<Integer, Long> after) {

  /** A change, with its transaction's LSN. */
  public record Committed(Change change, Lsn commit) {}

  public long lastChunkBefore(int channel) {
    return after.getOrDefault(channel, 0L);
  }

  /** Which of the stretches a chunk belongs to. */
  public static int indexOf(List<MissedStretch> stretches, int channel, long chunk) {
    int index = stretches.size() - 1;
    while (index > 0 && stretches.get(index).lastChunkBefore(channel) >= chunk) {
      index--;
    }
    return index;
  }

  /** The value of a column that one of these later stretches has added. */
  public static Optional<String> fill(Table.Column column, List<MissedStretch> later) {
    return later.stream()
        .filter(stretch -> stretch.table.column(column.number()).isPresent())
        .findFirst()
        .map(stretch -> stretch.fills.get(column.number()));
  }

  /** The changes of a chunk of this stretch up to an LSN, with the columns of the last stretch. */
  public List<Committed> read(byte[] chunk, Lsn upTo, List<MissedStretch> later) {
    ByteReader in = new ByteReader("a chunk of missed changes", chunk);
    List<Committed> changes = new ArrayList<>();
    for (Committed each : changes(in, upTo)) {
      Change change = each.change();
      boolean asItIs = later.isEmpty() || change.kind() == Change.Kind.FRAGMENT;
      if (!asItIs && change.row().columns() != table.columns().size()) {
        throw in.corrupt("a change does not fit the columns of " + table.qualifiedName());
      }
      changes.add(asItIs ? each : new Committed(reshape(change, later), each.commit()));
    }
    return changes;
  }

  /** Those in the rest of a chunk, up to an LSN. */
  private static List<Committed> changes(ByteReader in, Lsn upTo) {
    List<Committed> changes = new ArrayList<>();
    while (in.remaining() > 0) {
      if (FrameItem.read(in) instanceof FrameItem.Part part && upTo.covers(part.commit().lsn())) {
        part.changes().forEach(change -> changes.add(new Committed(change, part.commit().lsn())));
      }
    }
    return changes;
  }

  private Change reshape(Change change, List<MissedStretch> later) {
    Table last = later.get(later.size() - 1).table;
    ByteWriter out = new ByteWriter(change.row().sizeBytes()).int16(last.columns().size());
    for (Table.Column column : last.columns()) {
      Optional<Table.Column> earlier = table.column(column.number());
      if (earlier.isPresent()) {
        change.row().writeColumn(table.columns().indexOf(earlier.get()), out);
      } else {
        Tuple.of(List.of(fill(column, later))).writeColumn(0, out);
      }
    }
    Tuple row = Tuple.read(new ByteReader("a row", out.toArray()));
    return new Change(change.kind(), change.table(), change.savepoint(), change.operand(), row);
  }
}
