package tidemark.core.wal.tuple;

/**
 * Decompresses LZ4 blocks. The JDK cannot, so the implementation comes from outside this module.
 */
@FunctionalInterface
public interface Lz4Decompressor {
  /** Returns the number of bytes written to {@code target}, or -1 if the block is malformed. */
  int decompress(byte[] block, int offset, int length, byte[] target);
}
