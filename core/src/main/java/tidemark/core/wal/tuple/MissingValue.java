package tidemark.core.wal.tuple;

import static java.nio.charset.StandardCharsets.UTF_8;

import tidemark.core.wal.tuple.StoredType.Storage;
import tidemark.core.wal.tuple.UndecodableWalException.Reason;

/** A column's {@code attmissingval}: its value in the rows that are older than the column. */
public final class MissingValue {
  /** One that SQL has shown only as a text which may no longer be right. */
  public static final MissingValue UNKNOWN =
      new MissingValue(
          (type, decompressor, out) -> {
            throw new UndecodableWalException(
                Reason.UNSUPPORTED_TYPE,
                "a row is older than a column of type %s, whose default cannot be printed"
                    .formatted(type.name()));
          });

  private static final StoredType ANY_ARRAY =
      StoredType.unsupported(new Storage(0, "anyarray", StoredType.VARLENA, 8));

  /** Of an array with one dimension and no null, after its length. */
  private static final int ARRAY_HEADER_BYTES = 20;

  @FunctionalInterface
  private interface Printer {
    void print(StoredType type, Decompressor decompressor, TextBuffer out);
  }

  private final Printer printer;

  private MissingValue(Printer printer) {
    this.printer = printer;
  }

  /** As {@code pg_attribute} stores it: an array of one element, with its varlena header. */
  public static MissingValue inArray(byte[] stored) {
    return new MissingValue(
        (type, decompressor, out) -> {
          DatumReader array =
              ANY_ARRAY.takeNext(new DatumReader(stored, 0, stored.length, 0), decompressor);
          array.skip(ARRAY_HEADER_BYTES);
          type.printNext(array, decompressor, out);
        });
  }

  /** An enum's value, by its OID in {@code pg_enum}. */
  public static MissingValue ofLabel(int oid) {
    byte[] stored = {(byte) oid, (byte) (oid >> 8), (byte) (oid >> 16), (byte) (oid >> 24)};
    return new MissingValue(
        (type, decompressor, out) -> type.print(DatumReader.ofContent(stored), decompressor, out));
  }

  public static MissingValue ofText(String text) {
    byte[] encoded = text.getBytes(UTF_8);
    return new MissingValue((type, decompressor, out) -> out.put(encoded, 0, encoded.length));
  }

  void print(StoredType type, Decompressor decompressor, TextBuffer out) {
    printer.print(type, decompressor, out);
  }
}
