package tidemark.core.wal.tuple;

import static tidemark.core.wal.tuple.UndecodableWalException.malformed;

/**
 * A heap tuple from {@code t_infomask2} on. That is how the WAL has a row, and also how the value
 * of a composite type ends.
 *
 * @param attributeCount may be lower than the table's, if columns have been added since
 * @param nullBitmap has a bit set for each attribute that is present; empty if all of them are
 */
record HeapTuple(int attributeCount, DatumReader nullBitmap, DatumReader data) {
  private static final int ATTRIBUTE_COUNT_MASK = 0x07FF;
  private static final int HAS_NULLS = 0x0001;

  /** The size of a tuple's header on a page, up to its null bitmap. */
  private static final int FIXED_HEADER_BYTES = 23;

  static HeapTuple read(byte[] bytes, int offset, int length) {
    return read(new DatumReader(bytes, offset, length, offset));
  }

  static HeapTuple read(DatumReader in) {
    int attributeCount = in.uint16() & ATTRIBUTE_COUNT_MASK;
    int bitmapBytes = (in.uint16() & HAS_NULLS) == 0 ? 0 : (attributeCount + 7) / 8;
    int headerBytes = in.uint8();
    if (headerBytes != ((FIXED_HEADER_BYTES + bitmapBytes + 7) & ~7)) {
      throw malformed("a row's header has an unexpected size");
    }
    DatumReader nullBitmap = in.take(bitmapBytes);
    in.skip(headerBytes - FIXED_HEADER_BYTES - bitmapBytes);
    return new HeapTuple(attributeCount, nullBitmap, in.takeRealigned());
  }

  /** Whether the tuple has bytes for this attribute, counted from zero. */
  boolean stores(int attribute) {
    return attribute < attributeCount
        && (nullBitmap.remaining() == 0
            || (nullBitmap.peek(attribute >> 3) >> (attribute & 7) & 1) == 1);
  }

  /** Whether this attribute was added after the tuple had been written. */
  boolean predates(int attribute) {
    return attribute >= attributeCount;
  }

  void requireAtMost(int attributes) {
    if (attributeCount > attributes) {
      throw malformed("a row has more columns than its layout");
    }
  }
}
