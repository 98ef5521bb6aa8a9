package tidemark.node.io.replica.versions.storage;

import java.sql.SQLException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import tidemark.core.log.LargeValue;
import tidemark.core.log.Tuple;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.replica.storage.FragmentTable;

/** The table in which a row that a key update moves waits for the channel of its new key. */
public final class HandoverTable {
  private HandoverTable() {}

  /**
   * Also brings the row's large values to the copy that needs it, if that is another.
   *
   * @param commitMicros the time of the update's commit, which tells it from an update at the same
   *     LSN in a history that the source has lost; zero if it is not known
   */
  public static Optional<Tuple> read(long handover, long commitMicros, Session from, Session to)
      throws SQLException {
    Optional<Tuple> row =
        from.first(
            "SELECT columns FROM tidemark_data.handover WHERE handover = ? AND (commit_micros = 0 OR ? IN (0, commit_micros))",
            found -> parse((String[]) found.getArray(1).getArray()),
            handover,
            commitMicros);
    if (row.isPresent() && !from.equals(to)) {
      for (LargeValue value : row.get().largeValues()) {
        FragmentTable.copy(value, from, to);
      }
    }
    return row;
  }

  /** Takes the columns as {@code handover_value()} spells them. */
  private static Tuple parse(String[] columns) {
    Map<Integer, LargeValue> large = new HashMap<>();
    for (int i = 0; i < columns.length; i++) {
      if (columns[i] != null && columns[i].startsWith("@")) {
        String[] words = columns[i].substring(1).split(" ", 2);
        large.put(i, new LargeValue(words[1], Integer.parseInt(words[0])));
      }
    }
    return Tuple.of(
            Arrays.stream(columns)
                .map(column -> Optional.ofNullable(column).map(text -> text.substring(1)))
                .toList())
        .referringTo(large);
  }
}
