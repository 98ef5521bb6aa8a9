package tidemark.node.io.source.physical;

import io.airlift.compress.MalformedInputException;
import tidemark.core.wal.ZstdDecompressor;

/** Decompresses the page images of a source that has {@code wal_compression = zstd}. */
public final class ZstdFrames implements ZstdDecompressor {
  private final io.airlift.compress.zstd.ZstdDecompressor library =
      new io.airlift.compress.zstd.ZstdDecompressor();

  @Override
  public int decompress(byte[] frame, int offset, int length, byte[] target) {
    try {
      return library.decompress(frame, offset, length, target, 0, target.length);
    } catch (MalformedInputException malformed) {
      return -1;
    }
  }
}
