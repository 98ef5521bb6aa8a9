package tidemark.core.wal.tuple;

/** Prints the built-in geometric types, all of which consist of {@code double precision} values. */
final class GeometryPrinters {
  private static final int POINT_BYTES = 16;

  private GeometryPrinters() {}

  static void point(DatumReader value, TextBuffer out) {
    FloatPrinters.float8(value, out.put('('));
    FloatPrinters.float8(value, out.put(','));
    out.put(')');
  }

  static void segment(DatumReader value, TextBuffer out) {
    points(value, 2, out.put('['));
    out.put(']');
  }

  static void box(DatumReader value, TextBuffer out) {
    points(value, 2, out);
  }

  static void line(DatumReader value, TextBuffer out) {
    FloatPrinters.float8(value, out.put('{'));
    FloatPrinters.float8(value, out.put(','));
    FloatPrinters.float8(value, out.put(','));
    out.put('}');
  }

  static void circle(DatumReader value, TextBuffer out) {
    point(value, out.put('<'));
    FloatPrinters.float8(value, out.put(','));
    out.put('>');
  }

  static void path(DatumReader value, TextBuffer out) {
    long count = value.uint32();
    boolean closed = value.int32() != 0;
    value.align(8);
    points(value, count, out.put(closed ? '(' : '['));
    out.put(closed ? ')' : ']');
  }

  static void polygon(DatumReader value, TextBuffer out) {
    long count = value.uint32();
    value.skip(2 * POINT_BYTES); // The bounding box.
    points(value, count, out.put('('));
    out.put(')');
  }

  private static void points(DatumReader value, long count, TextBuffer out) {
    for (long i = 0; i < count; i++) {
      point(value, out.put(i == 0 ? "" : ","));
    }
  }
}
