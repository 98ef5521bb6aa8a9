package tidemark.core.wal.tuple;

import static tidemark.core.wal.tuple.UndecodableWalException.malformed;

/** The counterpart of {@code array_out}. */
final class ArrayPrinter implements StoredType.Printer {
  private static final int MAX_DIMENSIONS = 6;

  private final int elementOid;
  private final StoredType element;
  private final char delimiter;
  private final QuotingRule quoting;

  ArrayPrinter(int elementOid, StoredType element, char delimiter) {
    this.elementOid = elementOid;
    this.element = element;
    this.delimiter = delimiter;
    quoting = QuotingRule.ofArrayElement(delimiter);
  }

  @Override
  public void print(DatumReader value, Decompressor decompressor, TextBuffer out) {
    int dimensions = value.int32();
    boolean hasNulls = value.int32() != 0;
    if (value.int32() != elementOid || dimensions < 0 || dimensions > MAX_DIMENSIONS) {
      throw malformed("an array has the wrong element type or number of dimensions");
    } else if (dimensions == 0) {
      out.put("{}");
      return;
    }
    // The number of elements in a subarray of each level; the first is the whole array.
    int[] spans = spans(value.duplicate(), dimensions);
    printBounds(value.take(4L * dimensions), value.take(4L * dimensions), out);
    DatumReader nullBitmap = value.take(hasNulls ? (spans[0] + 7L) / 8 : 0);
    value.align(8);

    for (int i = 0; i < spans[0]; i++) {
      if (i > 0) {
        out.put(delimiter);
      }
      printBraces('{', i, spans, out);
      if (hasNulls && (nullBitmap.peek(i >> 3) >> (i & 7) & 1) == 0) {
        out.put("NULL");
      } else {
        int start = out.size();
        element.printNext(value, decompressor, out);
        quoting.apply(out, start);
        // Some functions leave out the padding after the last element.
        if (value.remaining() > 0) {
          value.align(element.alignment());
        }
      }
      printBraces('}', i + 1, spans, out);
    }
  }

  private static int[] spans(DatumReader lengths, int dimensions) {
    int[] spans = new int[dimensions];
    for (int level = 0; level < dimensions; level++) {
      spans[level] = lengths.int32();
    }
    long span = 1;
    for (int level = dimensions - 1; level >= 0; level--) {
      span *= spans[level];
      if (span <= 0 || span > Integer.MAX_VALUE) {
        throw malformed("an array has an impossible number of elements");
      }
      spans[level] = (int) span;
    }
    return spans;
  }

  /** Prints a brace for each subarray that begins or ends before the element at {@code index}. */
  private static void printBraces(char brace, int index, int[] spans, TextBuffer out) {
    for (int level = spans.length - 1; level >= 0 && index % spans[level] == 0; level--) {
      out.put(brace);
    }
  }

  /** The bounds are printed only if some dimension does not start at 1. */
  private static void printBounds(DatumReader lengths, DatumReader lowerBounds, TextBuffer out) {
    boolean allStartAtOne = true;
    for (DatumReader bounds = lowerBounds.duplicate(); bounds.remaining() > 0; ) {
      allStartAtOne &= bounds.int32() == 1;
    }
    if (allStartAtOne) {
      return;
    }
    while (lengths.remaining() > 0) {
      int lower = lowerBounds.int32();
      out.put('[').decimal(lower).put(':').decimal(lower + lengths.int32() - 1L).put(']');
    }
    out.put('=');
  }
}
