package tidemark.core.apply;

import java.util.Comparator;
import java.util.List;
import tidemark.core.apply.TableWrites.Version;
import tidemark.core.log.Tuple;
import tidemark.core.schema.Table;
import tidemark.core.schema.TypeOid;

/**
 * Puts many writes roughly into the order of their table's key, so that each finds the pages of the
 * last one in the processor's cache. Any order would be right.
 */
final class KeyOrder {
  /** Fewer rows than this seldom share a page. */
  private static final int WORTHWHILE_ROWS = 64;

  private record Ranked(long rank, Version version) {}

  private KeyOrder() {}

  static List<Version> sorted(Table table, List<Version> versions) {
    if (versions.size() < WORTHWHILE_ROWS) {
      return versions;
    }
    int column = table.identity(0);
    int type = table.columns().get(column).typeOid();
    boolean isInteger = type == TypeOid.INT2 || type == TypeOid.INT4 || type == TypeOid.INT8;
    return versions.stream()
        .map(
            each ->
                new Ranked(
                    isInteger ? integer(each.row(), column) : firstBytes(each.row(), column), each))
        .sorted(Comparator.comparingLong(Ranked::rank))
        .map(Ranked::version)
        .toList();
  }

  private static long integer(Tuple row, int column) {
    long magnitude = 0;
    int sign = 1;
    for (int i = row.from(column); i < row.to(column); i++) {
      if (row.array()[i] == '-') {
        sign = -1;
      } else {
        magnitude = magnitude * 10 + (row.array()[i] - '0');
      }
    }
    return sign * magnitude;
  }

  /** As many as leave the sign alone. */
  private static long firstBytes(Tuple row, int column) {
    long bytes = 0;
    for (int i = row.from(column); i < row.from(column) + Long.BYTES - 1; i++) {
      bytes = (bytes << Byte.SIZE) | (i < row.to(column) ? Byte.toUnsignedInt(row.array()[i]) : 0);
    }
    return bytes;
  }
}
