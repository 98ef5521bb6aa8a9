package tidemark.lab.generator;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.stream.IntStream;
import tidemark.core.log.ByteWriter;
import tidemark.core.schema.Table;
import tidemark.lab.workload.TableSpec;
import tidemark.lab.workload.TableSpec.Column;
import tidemark.lab.workload.TableSpec.ColumnType;

/** The values of one table's rows, from key and stamp, written just as PostgreSQL prints them. */
final class RowValues {
  static final int FIRST_TABLE_ID = 16_384;

  private static final int TEXT_STARTS = 1 << 16;
  private static final byte[] LETTERS = letters(TEXT_STARTS + 1_000_000);

  private final TableSpec spec;
  private final int id;
  private final long seed;
  private final int keyColumns;
  private final Column[] columns;
  private final int summed;

  RowValues(TableSpec spec, int index, long seed) {
    this.spec = spec;
    this.id = FIRST_TABLE_ID + index;
    this.seed = SeededRandom.hash(seed, id);
    this.keyColumns = spec.key().size();
    this.columns = spec.columns().toArray(Column[]::new);
    this.summed = spec.columns().stream().map(Column::type).toList().indexOf(ColumnType.BIGINT);
  }

  TableSpec spec() {
    return spec;
  }

  int id() {
    return id;
  }

  int keyColumns() {
    return keyColumns;
  }

  int width() {
    return keyColumns + columns.length;
  }

  /** How many keys have the same value in the key's first column: a second column has two. */
  int keysPerId() {
    return keyColumns;
  }

  /** The column that {@link #checksum} is made from, with the key's first. */
  String summedColumn() {
    return columns[summed].name();
  }

  /** A row's term in its table's checksum, cheap both here and in SQL. */
  long checksum(long key, int stamp) {
    return (key / keysPerId()) ^ summed(key, stamp);
  }

  long summed(long key, int stamp) {
    return number(bits(key, stamp, summed));
  }

  /** The whole row, with a separator between the values. */
  void writeRow(ByteWriter out, long key, int stamp, char separator) {
    for (int column = 0; column < width(); column++) {
      if (column > 0) {
        out.int8(separator);
      }
      writeValue(out, key, stamp, column);
    }
  }

  void writeValue(ByteWriter out, long key, int stamp, int position) {
    if (position < keyColumns) {
      out.decimal(position == 0 ? key / keysPerId() : key % keysPerId());
      return;
    }
    Column column = columns[position - keyColumns];
    long bits = bits(key, column.constant() ? 0 : stamp, position - keyColumns);
    switch (column.type()) {
      case BIGINT, INTEGER -> out.decimal(number(bits));
      case TIMESTAMPTZ -> writeTimestamp(out, bits);
      case NUMERIC -> out.decimal(number(bits) / 100).int8('.').digits(number(bits) % 100, 2);
      case UUID -> writeUuid(out, bits);
      case JSONB -> {
        ascii(out, "{\"score\": ").decimal(number(bits) % 997);
        ascii(out, ", \"channel\": \"mobile\", \"session\": ").decimal(number(bits)).int8('}');
      }
      case DATE -> writeDate(out, bits);
      case BOOLEAN -> out.int8(number(bits) % 13 == 0 ? 't' : 'f');
      case TEXT_ARRAY -> ascii(out, "{retail,tier-").decimal(number(bits) % 7).int8('}');
      case INTEGER_ARRAY -> ascii(out, "{500,2000,").decimal(number(bits) % 9973).int8('}');
      case DOCUMENT -> out.bytes(LETTERS, (int) bits & (TEXT_STARTS - 1), key % 31 == 0 ? 4096 : 0);
      case TEXT -> {
        int least = (int) column.width().min();
        int length = least + (int) (bits >>> 33) % ((int) column.width().max() - least + 1);
        out.bytes(LETTERS, (int) bits & (TEXT_STARTS - 1), length);
      }
    }
  }

  double averageBytes() {
    double bytes = 8.0 * keyColumns;
    for (Column column : columns) {
      bytes +=
          column.type() == ColumnType.TEXT ? (column.width().min() + column.width().max()) / 2 : 8;
    }
    return bytes;
  }

  Table definition() {
    List<Table.Column> all = new ArrayList<>();
    all.add(
        new Table.Column(all.size() + 1, spec.key().get(0), oid(ColumnType.BIGINT), -1, "bigint"));
    if (keyColumns == 2) {
      all.add(new Table.Column(all.size() + 1, spec.key().get(1), 21, -1, "smallint"));
    }
    for (Column column : columns) {
      String type =
          column.type() == ColumnType.DOCUMENT
              ? "text"
              : column.type().name().toLowerCase(Locale.ROOT).replace("_array", "[]");
      all.add(new Table.Column(all.size() + 1, column.name(), oid(column.type()), -1, type));
    }
    List<Table.KeyColumn> key =
        IntStream.range(0, keyColumns).mapToObj(i -> Table.KeyColumn.at(i)).toList();
    long writes = Math.round(spec.weight() * 1e6);
    return new Table(id, "public", spec.name(), all, key, List.of(), spec.indexes(), writes);
  }

  private long bits(long key, int stamp, int column) {
    return SeededRandom.hash(seed + column + ((long) stamp << 16), key);
  }

  private static long number(long bits) {
    return bits >>> 37;
  }

  /** The fraction never ends in a zero, which PostgreSQL would leave out. */
  private static void writeTimestamp(ByteWriter out, long bits) {

    int second = (int) (bits >>> 24 & 0xFF_FFFF) % 86_400;
    int micros = ((int) bits & 0xFF_FFFF) % 1_000_000 | 1;
    writeDate(out, bits);
    out.int8(' ').digits(second / 3600, 2).int8(':').digits(second / 60 % 60, 2);
    out.int8(':').digits(second % 60, 2).int8('.').digits(micros, 6).int8('+').digits(0, 2);
  }

  private static void writeDate(ByteWriter out, long bits) {
    int day = (int) (bits >>> 48) % (12 * 28);
    out.digits(2026, 4).int8('-').digits(1 + day / 28, 2).int8('-').digits(1 + day % 28, 2);
  }

  private static void writeUuid(ByteWriter out, long bits) {
    ascii(out, new UUID(bits, SeededRandom.hash(bits, 1)).toString());
  }

  private static ByteWriter ascii(ByteWriter out, String text) {
    return out.bytes(text.getBytes(StandardCharsets.ISO_8859_1), 0, text.length());
  }

  private static int oid(ColumnType type) {
    return switch (type) {
      case BIGINT -> 20;
      case INTEGER -> 23;
      case TEXT, DOCUMENT -> 25;
      case NUMERIC -> 1700;
      case UUID -> 2950;
      case JSONB -> 3802;
      case DATE -> 1082;
      case BOOLEAN -> 16;
      case TEXT_ARRAY -> 1009;
      case INTEGER_ARRAY -> 1007;
      case TIMESTAMPTZ -> 1184;
    };
  }

  private static byte[] letters(int count) {
    byte[] letters = new byte[count];
    SeededRandom random = new SeededRandom(0, 0);
    for (int i = 0; i < count; i++) {
      letters[i] = (byte) ('a' + random.below(26));
    }
    return letters;
  }
}
