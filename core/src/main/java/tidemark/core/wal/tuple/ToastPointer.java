package tidemark.core.wal.tuple;

import static tidemark.core.wal.tuple.UndecodableWalException.malformed;

/**
 * What a row has in place of a value that is stored in its TOAST table.
 *
 * @param contentBytes the value's size when it is not compressed
 * @param storedBytes the size of all its chunks together
 */
record ToastPointer(int contentBytes, int storedBytes, int valueId) {
  private static final int ON_DISK_TAG = 18;

  static ToastPointer read(DatumReader in) {
    in.skip(1);
    if (in.uint8() != ON_DISK_TAG) {
      throw malformed("a TOAST pointer is of an unknown kind");
    }
    int contentBytes = in.int32() - DatumReader.VARLENA_HEADER;
    int storedBytes = in.int32() & 0x3FFF_FFFF; // The compression method is in the chunks as well.
    int valueId = in.int32();
    in.skip(4); // The TOAST table's OID.
    return new ToastPointer(contentBytes, storedBytes, valueId);
  }

  /** The value that the joined chunks stand for. */
  DatumReader content(DatumReader chunks, Decompressor decompressor) {
    if (chunks.remaining() != storedBytes) {
      throw malformed("the chunks of a TOAST value do not add up to its size");
    }
    DatumReader content = storedBytes < contentBytes ? decompressor.decompress(chunks) : chunks;
    if (content.remaining() != contentBytes) {
      throw malformed("a TOAST value does not have the size that its pointer gives");
    }
    return content;
  }
}
