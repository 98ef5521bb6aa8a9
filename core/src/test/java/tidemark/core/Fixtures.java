package tidemark.core;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import tidemark.core.capture.Capture;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.ddl.SourceMessage;
import tidemark.core.log.ByteReader;
import tidemark.core.log.ByteWriter;
import tidemark.core.log.CorruptException;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.log.Tuple;
import tidemark.core.routing.RoutingPlan;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;

/** Tables and rows for tests. Every table has a key, a small column and a large one. */
public final class Fixtures {
  /** Stands for a column that an update left unchanged and the source did not send. */
  public static final String KEPT = "(kept)";

  public static final String NULL = "(null)";

  /** Knows a TRUNCATE, as the ids of its tables, and its transaction's end, as nothing. */
  public static final SourceMessage.Codec TRUNCATES =
      new SourceMessage.Codec() {
        @Override
        public SourceMessage read(String text) {
          if (text.isEmpty()) {
            return new SchemaChange.End(TimedLsn.ZERO, 0);
          }
          if (!text.matches("\\d{1,9}( \\d{1,9})*")) {
            throw new CorruptException("a notice", "It names no tables.");
          }
          return new SchemaChange.Truncate(
              Arrays.stream(text.split(" ")).map(Integer::valueOf).toList());
        }

        @Override
        public String write(SourceMessage message) {
          return !(message instanceof SchemaChange.Truncate truncate)
              ? ""
              : truncate.tables().stream().map(String::valueOf).collect(Collectors.joining(" "));
        }
      };

  private Fixtures() {}

  public static Table table(int id) {
    return new Table(
        id,
        "public",
        "t" + id,
        List.of(
            new Table.Column(1, "id", 20, -1, "bigint"),
            new Table.Column(2, "small", 25, -1, "text"),
            new Table.Column(3, "large", 25, -1, "text")),
        List.of(Table.KeyColumn.at(0)),
        List.of(),
        List.of(),
        0);
  }

  /** {@code slices} gives the channels of each table, by its id. */
  public static Capture.Input subject(int channels, Map<Integer, List<Integer>> slices) {
    List<Table> tables = slices.keySet().stream().sorted().map(Fixtures::table).toList();
    return new Capture.Input(
        Catalog.of(tables),
        new RoutingPlan(Lsn.ZERO, channels, 1, slices),
        TRUNCATES,
        (commit, catalog, schemaChanges) -> {},
        open -> true,
        change -> {},
        new TextsInMemory());
  }

  public static Tuple row(String... columns) {
    ByteWriter out = new ByteWriter(64).int16(columns.length);
    for (String column : columns) {
      if (column.equals(KEPT) || column.equals(NULL)) {
        out.int8(column.equals(KEPT) ? 'u' : 'n');
      } else {
        Tuple value = Tuple.of(List.of(Optional.of(column)));
        out.bytes(value.array(), 2, value.sizeBytes());
      }
    }
    return Tuple.read(new ByteReader("a test row", out.toArray()));
  }

  /** The reverse of {@link #row}. */
  public static List<String> columns(Tuple row) {
    String[] columns = new String[row.columns()];
    Arrays.setAll(
        columns, i -> row.hasValue(i) ? row.text(i) : row.isUnchangedToast(i) ? KEPT : NULL);
    return List.of(columns);
  }

  public static TimedLsn at(long lsn) {
    return new TimedLsn(new Lsn(lsn), 0);
  }
}
