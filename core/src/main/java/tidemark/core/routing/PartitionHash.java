package tidemark.core.routing;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import tidemark.core.log.Tuple;
import tidemark.core.schema.Table;
import tidemark.core.schema.TypeOid;

/**
 * The hash that {@code PARTITION BY HASH} would give a row's key, so that a PostgreSQL server can
 * tell by itself which slice holds a key.
 *
 * <p>Only key columns of a few types count. For those, equal values are spelled alike; {@code 1.0}
 * and {@code 1.00} are one numeric key, and must not end up on two channels.
 */
public final class PartitionHash {
  private static final Set<Integer> INTEGERS = Set.of(TypeOid.INT2, TypeOid.INT4, TypeOid.INT8);
  private static final Set<Integer> TEXTS = Set.of(TypeOid.TEXT, TypeOid.VARCHAR);

  private static final int DIGITS_THAT_FIT = 18;

  private final int[] positions;
  private final int[] types;

  public PartitionHash(Table table) {
    positions = hashedColumns(table);
    types = Arrays.stream(positions).map(i -> table.columns().get(i).typeOid()).toArray();
  }

  public static boolean supports(Table table) {
    return hashedColumns(table).length > 0;
  }

  /** The row's remainder for {@code modulus} slices. */
  public int slice(Tuple row, int modulus) {
    long hash = 0;
    for (int i = 0; i < positions.length; i++) {
      hash = combine(hash, column(row, positions[i], types[i]));
    }
    return (int) Long.remainderUnsigned(hash, modulus);
  }

  /** As {@link #slice}, for a key that is all integers, and at hand as numbers. */
  public static int slice(long[] key, int modulus) {
    long hash = 0;
    for (long value : key) {
      hash = combine(hash, integer(value));
    }
    return (int) Long.remainderUnsigned(hash, modulus);
  }

  /** What the hash depends on. Two shapes of a table that agree in this route each row alike. */
  public static List<?> basis(Table table) {
    return Arrays.stream(hashedColumns(table))
        .mapToObj(table.columns()::get)
        .map(column -> List.of(column.number(), INTEGERS.contains(column.typeOid())))
        .toList();
  }

  /** The positions of the columns that the hash is taken of, in its order. */
  public static int[] hashedColumns(Table table) {
    return table.key().stream()
        .mapToInt(Table.KeyColumn::position)
        .filter(
            position -> {
              Table.Column column = table.columns().get(position);
              int type = column.typeOid();
              // A collation of the column's own may hold "a" and "A" to be equal.
              boolean plainText = TEXTS.contains(type) && !column.type().contains(" COLLATE ");
              return INTEGERS.contains(type) || plainText || type == TypeOid.UUID;
            })
        .toArray();
  }

  private static long combine(long hash, long column) {
    return hash ^ (column + 0x49a0f4dd15e5a8e3L + (hash << 54) + (hash >>> 7));
  }

  /** Folded so that a value hashes alike in all three integer widths. */
  private static long integer(long value) {
    int high = (int) (value >> 32);
    return Lookup3.ofInt((int) value ^ (value >= 0 ? high : ~high));
  }

  private static long column(Tuple row, int position, int type) {
    if (TEXTS.contains(type)) {
      return Lookup3.ofBytes(row.array(), row.from(position), row.to(position));
    }
    try {
      if (type == TypeOid.UUID) {
        byte[] bytes = HexFormat.of().parseHex(row.text(position).replace("-", ""));
        return Lookup3.ofBytes(bytes, 0, bytes.length);
      }
      return integer(parseInteger(row, position));
    } catch (IllegalArgumentException e) {
      throw new MisfitKeyException();
    }
  }

  /** Most keys are a few digits, which need no string to be made. */
  private static long parseInteger(Tuple row, int position) {
    byte[] bytes = row.array();
    int from = row.from(position);
    int to = row.to(position);
    boolean isPlain = to > from && to - from <= DIGITS_THAT_FIT;
    long value = 0;
    for (int i = from; i < to && isPlain; i++) {
      isPlain = bytes[i] >= '0' && bytes[i] <= '9';
      value = 10 * value + bytes[i] - '0';
    }
    return isPlain ? value : Long.parseLong(row.text(position));
  }
}
