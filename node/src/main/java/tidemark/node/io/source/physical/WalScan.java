package tidemark.node.io.source.physical;

import tidemark.core.Invariant;
import tidemark.core.log.Lsn;
import tidemark.core.wal.CatalogFollower;
import tidemark.core.wal.WalDecoder;

/** Shows a follower the WAL between two LSNs, and decodes no row. */
final class WalScan {
  private final WalDecoder decoder;
  private final long end;
  private long position;

  WalScan(CatalogFollower follower, Lsn from, Lsn until) {
    decoder =
        WalDecoder.forScan(
            follower, new Lz4Blocks(), from, until, PhysicalReader.LARGEST_ROW_BYTES);
    position = from.bits();
    end = until.bits();
  }

  /** Takes the WAL from {@code lsn} on, and passes over what lies beyond the end. */
  void take(long lsn, byte[] bytes, int from, int to) {
    position = Math.min(end, lsn + to - from);
    decoder.feed(lsn, bytes, from, from + (int) (position - lsn));
    Invariant.check(decoder.poll() == null, "a scan has no output");
  }

  boolean hasEnded() {
    return position == end;
  }
}
