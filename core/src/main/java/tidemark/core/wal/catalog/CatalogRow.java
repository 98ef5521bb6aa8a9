package tidemark.core.wal.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Optional;
import tidemark.core.wal.catalog.CatalogColumns.Column;

/**
 * The bytes of one version of a catalog's row, after the tuple's header.
 *
 * <p>The WAL logs an update of a catalog as the difference from the old bytes. SQL does not show
 * those for every column, such as for a list of privileges. So of a row that was read by SQL, and
 * of its later versions, only a beginning may be known.
 *
 * @param present has the bit of each column that is not null
 * @param known the first bytes, or all
 * @param length how many bytes there are
 * @param printedDefault null unless SQL has shown an {@code attmissingval} for this row or an
 *     earlier version
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record CatalogRow(
    CatalogColumns columns, long present, byte[] known, int length, PrintedDefault printedDefault) {

  /**
   * An {@code attmissingval} as the server printed it.
   *
   * @param type the column's type at that time
   * @param label the value's OID in {@code pg_enum}, or zero unless the type is an enum
   */
  public record PrintedDefault(int type, String text, int label) {}

  private static final int UNKNOWN = -1;
  private static final int NAME_BYTES = 64;
  private static final int TOAST_POINTER_BYTES = 18;

  /** The size of an array's header, up to the elements of its one dimension. */
  private static final int VECTOR_HEADER_BYTES = 24;

  /** What the heap holds for a row beside its bytes, with its entries in the indexes. */
  private static final int OVERHEAD_BYTES = 190;

  public long heapBytes() {
    return OVERHEAD_BYTES + (long) known.length;
  }

  /**
   * The version that an update makes of this one.
   *
   * @param middle the new row without its first {@code prefix} and last {@code suffix} bytes, which
   *     are those of this row
   */
  CatalogRow updated(int prefix, CatalogRow middle, int suffix) {
    if (prefix + suffix > length) {
      throw FollowedCatalogs.lost("a row of " + columns.catalog() + " is shorter than expected");
    }
    byte[] bytes = known;
    if (prefix <= known.length) {
      int suffixStart = Math.min(length - suffix, known.length);
      int knownSuffix = known.length - suffixStart;
      bytes = Arrays.copyOf(known, prefix + middle.length + knownSuffix);
      System.arraycopy(middle.known, 0, bytes, prefix, middle.length);
      System.arraycopy(known, suffixStart, bytes, prefix + middle.length, knownSuffix);
    }
    return new CatalogRow(
        columns, middle.present, bytes, prefix + middle.length + suffix, printedDefault);
  }

  boolean isNull(String column) {
    return !isPresent(columns.position(column));
  }

  int int32(String column) {
    return number(offsetOf(column, 4), 4);
  }

  int int16(String column) {
    return (short) number(offsetOf(column, 2), 2);
  }

  char character(String column) {
    return (char) number(offsetOf(column, 1), 1);
  }

  boolean flag(String column) {
    return character(column) != 0;
  }

  String name(String column) {
    int start = offsetOf(column, NAME_BYTES);
    int count = 0;
    while (count < NAME_BYTES && known[start + count] != 0) {
      count++;
    }
    return new String(known, start, count, UTF_8);
  }

  /** For a column of a fixed length. */
  boolean hasSame(String column, CatalogRow other) {
    int bytes = columns.all().get(columns.position(column)).length();
    int ours = offsetOf(column, bytes);
    int theirs = other.offsetOf(column, bytes);
    return Arrays.equals(known, ours, ours + bytes, other.known, theirs, theirs + bytes);
  }

  /** One element of an {@code int2vector}. */
  int element(String column, int index) {
    int within = VECTOR_HEADER_BYTES + 2 * index;
    return (short) number(offsetOf(column, within + 2) + within, 2);
  }

  /** Empty if the text is null, not known, or longer than 126 bytes. */
  Optional<String> shortText(String column) {
    return varlena(column)
        .filter(bytes -> (bytes[0] & 1) == 1 && bytes[0] != 1)
        .map(bytes -> new String(bytes, 1, bytes.length - 1, UTF_8));
  }

  /** A value with its header. Empty if it is null or not known. */
  Optional<byte[]> varlena(String column) {
    int position = columns.position(column);
    int start = isPresent(position) ? start(position) : UNKNOWN;
    int end = start == UNKNOWN ? UNKNOWN : end(position, start);
    return end == UNKNOWN || end > known.length
        ? Optional.empty()
        : Optional.of(Arrays.copyOfRange(known, start, end));
  }

  private int offsetOf(String column, int bytes) {
    int position = columns.position(column);
    int start = isPresent(position) ? start(position) : UNKNOWN;
    if (start == UNKNOWN || start + bytes > known.length) {
      throw FollowedCatalogs.lost("a value of " + columns.catalog() + "." + column + " is unknown");
    }
    return start;
  }

  private int start(int position) {
    int at = 0;
    for (int i = 0; i <= position; i++) {
      if (isPresent(i)) {
        if (at == UNKNOWN || at >= known.length) {
          return UNKNOWN;
        }
        Column column = columns.all().get(i);
        // A varlena with a one-byte header has no padding before it.
        at += column.length() > 0 || known[at] == 0 ? -at & (column.alignment() - 1) : 0;
        at = i == position ? at : end(i, at);
      }
    }
    return at;
  }

  private int end(int position, int start) {
    int fixed = columns.all().get(position).length();
    if (fixed > 0) {
      return start + fixed;
    } else if (start < known.length && (known[start] & 1) == 1) {
      return start + (known[start] == 1 ? TOAST_POINTER_BYTES : number(start, 1) >> 1);
    }
    return start + 4 > known.length ? UNKNOWN : start + Math.max(4, number(start, 4) >>> 2);
  }

  private boolean isPresent(int position) {
    return (present >> position & 1) == 1;
  }

  private int number(int start, int bytes) {
    int value = 0;
    for (int i = bytes - 1; i >= 0; i--) {
      value = value << 8 | (known[start + i] & 0xFF);
    }
    return value;
  }
}
