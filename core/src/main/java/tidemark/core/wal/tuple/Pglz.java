package tidemark.core.wal.tuple;

/**
 * PostgreSQL's own compression. Each bit of a control byte, from the lowest, announces a literal
 * byte or a repetition of earlier output: a 4-bit length, a 12-bit distance, and one more byte of
 * length if those four bits are all set.
 */
public final class Pglz {
  private Pglz() {}

  /** Returns the number of bytes written to {@code target}, or -1 if the input is malformed. */
  public static int decompress(byte[] input, byte[] target) {
    return decompress(DatumReader.ofContent(input), target);
  }

  static int decompress(DatumReader in, byte[] target) {
    int written = 0;
    int control = 1; // The highest set bit marks the end of the control byte.
    while (in.remaining() > 0 && written < target.length) {
      if (control == 1) {
        control = in.uint8() | 0x100;
      }
      if ((control & 1) == 0) {
        target[written++] = (byte) in.uint8();
      } else {
        int first = in.uint8();
        int distance = (first & 0xF0) << 4 | in.uint8();
        int length = 3 + (first & 15) + ((first & 15) == 15 ? in.uint8() : 0);
        if (distance == 0 || distance > written || length > target.length - written) {
          return -1;
        }
        for (int end = written + length; written < end; written++) {
          target[written] = target[written - distance];
        }
      }
      control >>>= 1;
    }
    return in.remaining() == 0 ? written : -1;
  }
}
