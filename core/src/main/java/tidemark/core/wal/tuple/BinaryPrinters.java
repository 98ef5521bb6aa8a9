package tidemark.core.wal.tuple;

import static tidemark.core.wal.tuple.UndecodableWalException.malformed;

import java.util.Locale;

/** Prints byte and bit strings, and identifiers. */
final class BinaryPrinters {
  private BinaryPrinters() {}

  static void bytea(DatumReader value, TextBuffer out) {
    out.put("\\x");
    while (value.remaining() >= Integer.BYTES) {
      out.hex(value.int32(), Integer.BYTES);
    }
    while (value.remaining() > 0) {
      out.hex(value.uint8());
    }
  }

  static void uuid(DatumReader value, TextBuffer out) {
    out.hex(value.int32(), 4);
    for (int group = 0; group < 3; group++) {
      out.put('-').hex(value.uint16(), 2);
    }
    out.put('-').hex(value.uint16(), 2).hex(value.int32(), 4);
  }

  static void bits(DatumReader value, TextBuffer out) {
    int count = value.int32();
    if (count < 0) {
      throw malformed("a bit string has a negative length");
    }
    DatumReader bytes = value.take((count + 7L) / 8);
    for (int i = 0; i < count; i++) {
      out.put('0' + (bytes.peek(i >> 3) >> (7 - (i & 7)) & 1));
    }
  }

  /** The lower half has eight digits. */
  static void lsn(DatumReader value, TextBuffer out) {
    String low = upperHex(value.int32());
    out.put(upperHex(value.int32())).put('/').put("0".repeat(8 - low.length())).put(low);
  }

  /** For the releases that print no leading zeros. */
  static void unpaddedLsn(DatumReader value, TextBuffer out) {
    String low = upperHex(value.int32());
    out.put(upperHex(value.int32())).put('/').put(low);
  }

  private static String upperHex(int number) {
    return Integer.toHexString(number).toUpperCase(Locale.ROOT);
  }

  static void tid(DatumReader value, TextBuffer out) {
    long block = (long) value.uint16() << 16 | value.uint16();
    out.put('(').decimal(block).put(',').decimal(value.uint16()).put(')');
  }
}
