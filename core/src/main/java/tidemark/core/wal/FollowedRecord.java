package tidemark.core.wal;

import java.util.Arrays;

/**
 * A WAL record that a {@link CatalogFollower} has used, for another one to replay. None holds data
 * of another database.
 *
 * @param topXid the top-level transaction that wrote it, or zero
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record FollowedRecord(long start, long end, int topXid, byte[] bytes) {
  /**
   * Whether this is only the header of some record. One such is logged when it is certain that no
   * commit falls between the snapshot and the WAL. A log without it must not be replayed.
   */
  public boolean isProof() {
    return bytes.length == WalRecord.HEADER_BYTES;
  }

  int xid() {
    return LittleEndian.int32(bytes, 4);
  }

  byte[] header() {
    return Arrays.copyOf(bytes, WalRecord.HEADER_BYTES);
  }
}
