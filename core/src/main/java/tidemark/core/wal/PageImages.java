package tidemark.core.wal;

import java.util.Arrays;
import tidemark.core.wal.tuple.Lz4Decompressor;
import tidemark.core.wal.tuple.Pglz;

/** Restores the pages that records carry, with every setting of {@code wal_compression}. */
public record PageImages(Lz4Decompressor lz4, ZstdDecompressor zstd) {
  static final int PAGE_BYTES = 8192;

  // The flags of an image that name its compression.
  private static final int PGLZ = 0x04;
  private static final int LZ4 = 0x08;
  private static final int ZSTD = 0x10;

  /** The others say that it has a hole, and that recovery applies it. */
  private static final int OTHER_FLAGS = 0x03;

  byte[] restore(WalRecord record, WalRecord.Image image) {
    byte[] logged = image.bytes();
    int size = PAGE_BYTES - image.holeLength();
    if (image.holeLength() < 0 || image.holeOffset() > size) {
      throw record.malformed("has a page image with an impossible hole");
    }
    int compression = image.flags() & ~OTHER_FLAGS;
    byte[] plain = compression == 0 ? logged : new byte[size];
    int restored =
        switch (compression) {
          case 0 -> logged.length;
          case PGLZ -> Pglz.decompress(logged, plain);
          case LZ4 -> lz4.decompress(logged, 0, logged.length, plain);
          case ZSTD -> zstd.decompress(logged, 0, logged.length, plain);
          default -> throw record.unsupported("has a page image with an unknown flag");
        };
    if (restored != size) {
      throw record.malformed("has a page image of the wrong size");
    }
    byte[] page = Arrays.copyOf(plain, PAGE_BYTES);
    int holeEnd = image.holeOffset() + image.holeLength();
    System.arraycopy(plain, image.holeOffset(), page, holeEnd, PAGE_BYTES - holeEnd);
    Arrays.fill(page, image.holeOffset(), holeEnd, (byte) 0);
    return page;
  }
}
