package tidemark.node.io.source.physical;

import io.airlift.compress.MalformedInputException;
import tidemark.core.wal.tuple.Lz4Decompressor;

/** Decompresses the values that the source has compressed with LZ4. */
public final class Lz4Blocks implements Lz4Decompressor {
  private final io.airlift.compress.lz4.Lz4Decompressor library =
      new io.airlift.compress.lz4.Lz4Decompressor();

  @Override
  public int decompress(byte[] block, int offset, int length, byte[] target) {
    try {
      return library.decompress(block, offset, length, target, 0, target.length);
    } catch (MalformedInputException malformed) {
      return -1;
    }
  }
}
