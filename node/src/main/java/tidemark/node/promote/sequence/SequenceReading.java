package tidemark.node.promote.sequence;

import com.google.common.collect.Lists;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tidemark.core.log.Lsn;
import tidemark.node.postgres.Session;

/**
 * Where the source's sequences stood, by their OIDs.
 *
 * @param lsn every value that a transaction up to here took is accounted for
 */
public record SequenceReading(Lsn lsn, Map<Integer, Value> values) {
  public static final SequenceReading NONE = new SequenceReading(Lsn.ZERO, Map.of());
  private static final int SEQUENCES_PER_QUERY = 200;

  /** {@code pace} is how far it had moved since the reading before. */
  public record Value(long last, boolean called, double pace) {}

  /**
   * Reads the sequences themselves: {@code pg_sequences} hides one that has just been restarted.
   */
  public SequenceReading next(Session source) throws SQLException {
    Lsn now = source.lsn("SELECT pg_current_wal_lsn()::text");
    List<String> queries =
        source.texts(
            """
            SELECT format('SELECT %s, last_value, is_called FROM %s', oid::int4, oid::regclass) FROM pg_class
            WHERE CASE WHEN relkind = 'S' AND relpersistence <> 't'
                       THEN has_sequence_privilege(oid, 'SELECT') AND has_schema_privilege(relnamespace, 'USAGE') END
            """);
    Map<Integer, Value> read = new TreeMap<>();
    for (List<String> some : Lists.partition(queries, SEQUENCES_PER_QUERY)) {
      source.list(
          String.join(" UNION ALL ", some),
          row -> {
            long last = row.getLong(2);
            double before = of(row.getInt(1)).map(Value::last).orElse(last);
            return read.put(
                row.getInt(1), new Value(last, row.getBoolean(3), Math.abs(last - before)));
          });
    }
    return new SequenceReading(now, read);
  }

  Optional<Value> of(int sequence) {
    return Optional.ofNullable(values.get(sequence));
  }
}
