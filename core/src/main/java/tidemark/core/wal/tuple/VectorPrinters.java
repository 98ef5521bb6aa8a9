package tidemark.core.wal.tuple;

/** Prints the types of the extension pgvector. Each element prints as a {@code real} does. */
final class VectorPrinters {
  private VectorPrinters() {}

  static void vector(DatumReader value, TextBuffer out) {
    dense(value, out, FloatPrinters::float4);
  }

  static void halfVector(DatumReader value, TextBuffer out) {
    dense(value, out, (half, to) -> FloatPrinters.float4(widened(half.uint16()), to));
  }

  /** The dimensions, the number of elements that are not zero, their indexes, and their values. */
  static void sparseVector(DatumReader value, TextBuffer out) {
    int dimensions = value.int32();
    long count = value.uint32();
    value.skip(4);
    DatumReader indexes = value.take(4 * count);
    out.put('{');
    for (long i = 0; i < count; i++) {
      out.put(i == 0 ? "" : ",").decimal(indexes.int32() + 1L).put(':');
      FloatPrinters.float4(value, out);
    }
    out.put("}/").decimal(dimensions);
  }

  private static void dense(DatumReader value, TextBuffer out, ValuePrinter element) {
    int dimensions = value.uint16();
    value.skip(2);
    out.put('[');
    for (int i = 0; i < dimensions; i++) {
      element.print(value, i == 0 ? out : out.put(','));
    }
    out.put(']');
  }

  /** The bits of the {@code real} that equals a finite number of half precision. */
  private static int widened(int half) {
    int exponent = half >> 10 & 0x1F;
    int significand = (half & 0x3FF) | (exponent == 0 ? 0 : 0x400);
    float magnitude = Math.scalb((float) significand, Math.max(exponent, 1) - 25);
    return (half & 0x8000) << 16 | Float.floatToIntBits(magnitude);
  }
}
