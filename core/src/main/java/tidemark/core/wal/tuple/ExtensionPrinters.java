package tidemark.core.wal.tuple;

import static tidemark.core.wal.tuple.UndecodableWalException.malformed;

/** Prints the common types of the extensions that come with PostgreSQL. */
final class ExtensionPrinters {
  private static final int HSTORE_COUNT_MASK = 0x0FFF_FFFF;
  private static final int HSTORE_OFFSET_MASK = 0x3FFF_FFFF;
  private static final int HSTORE_NULL = 0x4000_0000;

  private ExtensionPrinters() {}

  /** An {@code hstore} is a count, the end offset of each key and value, and then their text. */
  static void hstore(DatumReader value, TextBuffer out) {
    int header = value.int32();
    if (header >= 0) {
      throw malformed("an hstore is in the format of PostgreSQL 8");
    }
    DatumReader entries = value.take(8L * (header & HSTORE_COUNT_MASK));
    for (int i = 0, offset = 0; entries.remaining() > 0; i++) {
      out.put(i == 0 ? "" : i % 2 == 0 ? ", " : "=>");
      int entry = entries.int32();
      int length = (entry & HSTORE_OFFSET_MASK) - offset;
      offset += length;
      if ((entry & HSTORE_NULL) != 0 && length == 0) {
        out.put("NULL");
      } else {
        int start = out.size();
        value.copyText(length, out);
        out.quote(start, false);
      }
    }
  }

  /** An {@code ltree} is a count, and each label with its length, all padded to eight bytes. */
  static void ltree(DatumReader value, TextBuffer out) {
    int count = value.uint16();
    value.align(8);
    for (int i = 0; i < count; i++) {
      value.copyText(value.uint16(), out.put(i == 0 ? "" : "."));
      value.align(8);
    }
  }
}
