package tidemark.core.capture;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import tidemark.core.log.ByteWriter;
import tidemark.core.log.SplitChanges;
import tidemark.core.routing.Router;
import tidemark.core.source.WalEvent;

/**
 * Splits and hashes consecutive rows ahead of capture, and makes one event of them. Capture's own
 * thread then does little more than copy their bytes into frames. For one thread.
 */
public final class RowRun {
  /** No chunk can end within a run's changes, so these keep chunks near their size. */
  private static final int MOST_ROWS = 512;

  private static final int MOST_BYTES = 64 << 10;

  /** The transaction, the savepoint, the size and the hash. */
  private static final int HEADER_BYTES = 20;

  private final SplitChanges.Builder changes = new SplitChanges.Builder();
  private final RowSplitter.Output output = changes::add;
  private final CRC32C checksum = new CRC32C();
  private int xid;
  private int savepoint;
  private int rows;
  private int sizeBytes;
  private long hash;

  public int rows() {
    return rows;
  }

  /**
   * Returns false, and stays as it was, if the row cannot join the others. If there are none, that
   * is because the row is large, or would have to be dropped. All rows of a run need one router.
   */
  public boolean add(WalEvent.Row row, Router router) {
    if (rows == 0) {
      xid = row.context().xid();
      savepoint = row.context().savepoint();
    }
    long size = row.sizeBytes();
    if (row.context().xid() != xid
        || row.context().savepoint() != savepoint
        || rows == MOST_ROWS
        || sizeBytes + size > MOST_BYTES) {
      return false;
    }
    int before = changes.count();
    if (RowSplitter.split(row, row, router, output).isPresent()) {
      changes.truncate(before);
      return false;
    }
    rows++;
    sizeBytes += (int) size;
    hash += CommitHasher.hash(row, checksum);
    return true;
  }

  /** Makes the event of the rows that were added, and leaves the run empty. */
  public WalEvent.Rows finish(List<WalEvent.Row> added, Router router) {
    ByteWriter out = new ByteWriter(0);
    writeTo(out);
    List<WalEvent.Row> kept = List.copyOf(added);
    return read(ByteBuffer.wrap(out.array()), 0, router, () -> kept);
  }

  /** Leaves it empty. */
  void writeTo(ByteWriter out) {
    changes.writeTo(out.int32(xid).int32(savepoint).int32(sizeBytes).int64(hash));
    rows = 0;
    sizeBytes = 0;
    hash = 0;
  }

  /** A view of what {@link #writeTo} wrote there. It ends where its changes end. */
  static WalEvent.Rows read(ByteBuffer in, int at, Router router, WalEvent.Rows.Origin origin) {
    WalEvent.Context context = new WalEvent.Context(in.getInt(at), in.getInt(at + 4));
    SplitChanges changes = new SplitChanges(in, at + HEADER_BYTES, context.savepoint());
    return new WalEvent.Rows(
        context, router, changes, in.getInt(at + 8), in.getLong(at + 12), origin);
  }
}
