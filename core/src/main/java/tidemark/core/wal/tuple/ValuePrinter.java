package tidemark.core.wal.tuple;

/** The counterpart of one of PostgreSQL's output functions, for a type that contains no others. */
@FunctionalInterface
interface ValuePrinter extends StoredType.Printer {
  /** Prints a value that is neither compressed nor out of line, and consumes all of its bytes. */
  void print(DatumReader value, TextBuffer out);

  @Override
  default void print(DatumReader value, Decompressor decompressor, TextBuffer out) {
    print(value, out);
  }
}
