package tidemark.core.wal;

/** Decompresses a Zstandard frame. The JDK cannot, so this comes from outside the module. */
@FunctionalInterface
public interface ZstdDecompressor {
  /** Returns the number of bytes written to {@code target}, or -1 if the frame is malformed. */
  int decompress(byte[] frame, int offset, int length, byte[] target);
}
