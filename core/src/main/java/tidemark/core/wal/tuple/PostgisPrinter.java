package tidemark.core.wal.tuple;

import static tidemark.core.wal.tuple.UndecodableWalException.malformed;

import tidemark.core.wal.tuple.UndecodableWalException.Reason;

/**
 * Prints a {@code geometry} or {@code geography} of PostGIS, whose text is the extended well-known
 * binary form in hexadecimal. The coordinates have the same bytes there as in storage.
 */
final class PostgisPrinter {
  // The flags of a stored value.
  private static final int HAS_Z = 0x01;
  private static final int HAS_M = 0x02;
  private static final int HAS_BOX = 0x04;
  private static final int GEODETIC = 0x08;
  private static final int HAS_MORE_FLAGS = 0x50; // With the bit of the second version.
  private static final int LATER_VERSION = 0x80;

  // The kinds of shapes, as they are stored. All others up to the last are collections.
  private static final int POINT = 1;
  private static final int LINE = 2;
  private static final int POLYGON = 3;
  private static final int CIRCULAR_STRING = 8;
  private static final int TRIANGLE = 14;

  /** By the stored number of a kind, the one that is printed. */
  private static final int[] PRINTED_KINDS = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 15, 17, 16};

  private static final int LITTLE_ENDIAN = 1;
  private static final int PRINTED_Z = 0x8000_0000;
  private static final int PRINTED_M = 0x4000_0000;
  private static final int PRINTED_SRID = 0x2000_0000;
  private static final String NOT_A_NUMBER = "000000000000F87F";
  private static final String DIGITS = "0123456789ABCDEF";
  private static final int MAX_DEPTH = 200;

  private final DatumReader value;
  private final TextBuffer out;
  private final int dimensions;
  private final int printedFlags;

  private PostgisPrinter(DatumReader value, TextBuffer out, int flags) {
    this.value = value;
    this.out = out;
    dimensions = 2 + Integer.bitCount(flags & (HAS_Z | HAS_M));
    printedFlags = ((flags & HAS_Z) == 0 ? 0 : PRINTED_Z) | ((flags & HAS_M) == 0 ? 0 : PRINTED_M);
  }

  static void print(DatumReader value, TextBuffer out) {
    int srid = (value.uint8() << 16 | value.uint8() << 8 | value.uint8()) & 0x1F_FFFF;
    int flags = value.uint8();
    if ((flags & LATER_VERSION) != 0) {
      throw new UndecodableWalException(
          Reason.UNSUPPORTED_TYPE, "a geometry is stored in an unknown version");
    }
    PostgisPrinter printer = new PostgisPrinter(value, out, flags);
    value.skip((flags & HAS_MORE_FLAGS) == HAS_MORE_FLAGS ? 8 : 0);
    if ((flags & HAS_BOX) != 0) {
      value.skip(8L * ((flags & GEODETIC) == 0 ? printer.dimensions : 3));
    }
    printer.shape(srid, 0);
  }

  /** Only the outermost shape has an SRID other than zero. */
  private void shape(int srid, int depth) {
    int kind = value.int32();
    if (kind < POINT || kind >= PRINTED_KINDS.length || depth > MAX_DEPTH) {
      throw malformed("a geometry is of an unknown kind, or nested too deeply");
    }
    hex(LITTLE_ENDIAN);
    number(PRINTED_KINDS[kind] | printedFlags | (srid == 0 ? 0 : PRINTED_SRID));
    if (srid != 0) {
      number(srid);
    }
    long count = value.uint32();
    switch (kind) {
      case POINT -> {
        out.put(count == 0 ? NOT_A_NUMBER.repeat(dimensions) : "");
        coordinates(Math.min(count, 1));
      }
      case LINE, CIRCULAR_STRING -> points(count);
      case TRIANGLE -> {
        if (count > 0) {
          number(1); // Its one ring.
        }
        points(count);
      }
      case POLYGON -> rings(count);
      default -> {
        number(count);
        for (long i = 0; i < count; i++) {
          shape(0, depth + 1);
        }
      }
    }
  }

  /** The sizes of all rings come first. A polygon whose outer ring is empty prints none. */
  private void rings(long count) {
    DatumReader sizes = value.take(4 * count);
    value.skip(4 * (count % 2));
    boolean empty = count == 0 || sizes.duplicate().int32() == 0;
    number(empty ? 0 : count);
    while (!empty && sizes.remaining() > 0) {
      points(sizes.uint32());
    }
  }

  private void points(long count) {
    number(count);
    coordinates(count);
  }

  private void coordinates(long points) {
    for (DatumReader bytes = value.take(8 * points * dimensions); bytes.remaining() > 0; ) {
      hex(bytes.uint8());
    }
  }

  private void number(long number) {
    for (int shift = 0; shift < Integer.SIZE; shift += 8) {
      hex((int) (number >> shift));
    }
  }

  private void hex(int lowestByte) {
    out.put(DIGITS.charAt(lowestByte >> 4 & 15)).put(DIGITS.charAt(lowestByte & 15));
  }
}
