package tidemark.core.wal.tuple;

import static tidemark.core.wal.tuple.UndecodableWalException.malformed;

/** The counterpart of {@code range_out} or {@code multirange_out}, for the type with this OID. */
record RangePrinter(int typeOid, StoredType subtype) {
  private static final int EMPTY = 0x01;
  private static final int LOWER_INCLUSIVE = 0x02;
  private static final int UPPER_INCLUSIVE = 0x04;
  private static final int LOWER_INFINITE = 0x08;
  private static final int UPPER_INFINITE = 0x10;
  private static final int KNOWN_FLAGS = 0x1F;

  /** A range is its type's OID, its finite bounds, and a byte of flags. */
  void printRange(DatumReader value, Decompressor decompressor, TextBuffer out) {
    requireType(value);
    DatumReader bounds = value.take(value.remaining() - 1L);
    print(value.uint8(), bounds, decompressor, out);
    bounds.expectEnd();
  }

  /**
   * A multirange is its type's OID, the number of ranges, an index for random access, the flags of
   * all ranges, and then their bounds.
   */
  void printMultirange(DatumReader value, Decompressor decompressor, TextBuffer out) {
    requireType(value);
    long count = value.uint32();
    value.skip(4 * Math.max(0, count - 1));
    DatumReader flags = value.take(count);
    value.align(subtype.alignment());
    out.put('{');
    for (long i = 0; i < count; i++) {
      if (i > 0) {
        out.put(',');
      }
      print(flags.uint8(), value, decompressor, out);
      value.align(subtype.alignment());
    }
    out.put('}');
  }

  private void print(int flags, DatumReader bounds, Decompressor decompressor, TextBuffer out) {
    if ((flags & ~KNOWN_FLAGS) != 0) {
      throw malformed("a range has an unknown flag");
    } else if ((flags & EMPTY) != 0) {
      out.put("empty");
      return;
    }
    out.put((flags & LOWER_INCLUSIVE) != 0 ? '[' : '(');
    if ((flags & LOWER_INFINITE) == 0) {
      printBound(bounds, decompressor, out);
    }
    out.put(',');
    if ((flags & UPPER_INFINITE) == 0) {
      printBound(bounds, decompressor, out);
    }
    out.put((flags & UPPER_INCLUSIVE) != 0 ? ']' : ')');
  }

  private void printBound(DatumReader bounds, Decompressor decompressor, TextBuffer out) {
    int start = out.size();
    bounds.alignFor(subtype);
    subtype.printNext(bounds, decompressor, out);
    QuotingRule.RANGE_BOUND.apply(out, start);
  }

  private void requireType(DatumReader value) {
    if (value.int32() != typeOid) {
      throw malformed("a range is not of its column's type");
    }
  }
}
