package tidemark.node.embedded.bookkeeper;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.util.zip.CRC32C;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.bookie.CheckpointSource.Checkpoint;
import org.apache.bookkeeper.bookie.DefaultEntryLogger;
import org.apache.bookkeeper.bookie.LedgerDirsManager;
import org.apache.bookkeeper.bookie.storage.EntryLogger;
import org.apache.bookkeeper.bookie.storage.ldb.DbLedgerStorage;
import org.apache.bookkeeper.bookie.storage.ldb.SingleDirectoryDbLedgerStorage;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.apache.bookkeeper.stats.StatsLogger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.node.embedded.WriteFailureLatch;

/**
 * BookKeeper's storage, patched where it would lose an acknowledged entry: see {@code
 * journal/full-disks.md}.
 *
 * <p>An entry is acknowledged once it is in the bookie's journal. It waits in a cache until a
 * checkpoint has moved it to the entry log and released that part of the journal. After one failed
 * write, the {@link WriteFailureLatch} allows no other, so the journal keeps everything that may be
 * missing, and the next start replays it.
 */
final class PatchedLedgerStorage extends DbLedgerStorage {
  private static final Logger LOG = LoggerFactory.getLogger(PatchedLedgerStorage.class);

  /** An entry is this header, a checksum of all the rest, and the payload. */
  private static final int HEADER_BYTES = 32;

  private static final int PAYLOAD_OFFSET = HEADER_BYTES + Integer.BYTES;

  private final WriteFailureLatch failureLatch = new WriteFailureLatch();

  /** Keeps the indexes from being closed under the garbage collector. */
  private final Object indexUse = new Object();

  private volatile LedgerDeletionCheck deletionCheck;
  private volatile boolean replaying = true;
  private volatile boolean closing;

  /** Throws if a write has failed. The storage must then be closed, and opened again. */
  void check() throws IOException {
    failureLatch.check();
  }

  /** Opens the files. If that fails, it can be tried again with another storage. */
  void open(
      ServerConfiguration settings,
      LedgerManager records,
      LedgerDeletionCheck deletionCheck,
      LedgerDirsManager folders,
      ByteBufAllocator buffers)
      throws IOException {
    this.deletionCheck = deletionCheck;
    IndexOpener.allOrNone(
        () -> initialize(settings, records, folders, folders, NullStatsLogger.INSTANCE, buffers));
  }

  @Override
  public void start() {
    replaying = false;
    super.start();
  }

  /**
   * The journal has no checksums, and its last record may end in zeros where the disk gave out.
   * That entry was never acknowledged, but once stored it would fail each recovery of its ledger.
   */
  @Override
  public long addEntry(ByteBuf entry) throws IOException, BookieException {
    return replaying && isTorn(entry) ? -1 : super.addEntry(entry);
  }

  private static boolean isTorn(ByteBuf entry) {
    ByteBuf bytes = entry.slice();
    if (bytes.readableBytes() < PAYLOAD_OFFSET) {
      return true;
    }
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.nioBuffer(0, HEADER_BYTES));
    checksum.update(bytes.nioBuffer(PAYLOAD_OFFSET, bytes.readableBytes() - PAYLOAD_OFFSET));
    return (int) checksum.getValue() != bytes.getInt(HEADER_BYTES);
  }

  /**
   * For an entry that a ledger in limbo lacks, BookKeeper answers "unknown". This sends a failed
   * read instead, because a client of the version 2 protocol does not know that code and would
   * disconnect.
   */
  @Override
  public ByteBuf getEntry(long ledger, long entry) throws IOException, BookieException {
    try {
      return super.getEntry(ledger, entry);
    } catch (BookieException.DataUnknownException e) {
      throw new IOException("this node has not caught up on ledger " + ledger, e);
    }
  }

  /**
   * A ledger in limbo takes entries: {@code LedgerRepair} has fenced it again if it ever was
   * fenced.
   */
  @Override
  public boolean isFenced(long ledger) throws IOException, BookieException {
    try {
      return super.isFenced(ledger);
    } catch (BookieException.DataUnknownException e) {
      return false;
    }
  }

  /**
   * Does nothing. A failing bookie calls this while requests are still running, and a read of a
   * closed index would crash the process. The owner calls {@link #close} when they have ended.
   */
  @Override
  public void shutdown() {}

  synchronized void close() throws InterruptedException {
    if (!closing) {
      synchronized (indexUse) {
        closing = true;
      }
      super.shutdown();
    }
  }

  @Override
  protected SingleDirectoryDbLedgerStorage newSingleDirectoryDbLedgerStorage(
      ServerConfiguration settings,
      LedgerManager records,
      LedgerDirsManager folders,
      LedgerDirsManager indexFolders,
      EntryLogger stockLog,
      StatsLogger statistics,
      long writeCacheBytes,
      long readCacheBytes,
      int readAheadEntries,
      long readAheadBytes)
      throws IOException {
    stockLog.close();
    return new SingleDirectoryDbLedgerStorage(
        settings,
        records,
        folders,
        indexFolders,
        new FailStopEntryLogger(settings, folders, allocator),
        statistics,
        allocator,
        0,
        readCacheBytes,
        readAheadEntries,
        readAheadBytes) {
      {
        writeCache = new LockedWriteCache(allocator, writeCacheBytes / 2);
        writeCacheBeingFlushed = new LockedWriteCache(allocator, writeCacheBytes / 2);
      }

      /**
       * Unpatched, a checkpoint reports success after a failure, as long as no new entry has come
       * in.
       */
      @Override
      public synchronized void checkpoint(Checkpoint checkpoint) throws IOException {
        if (closing) {
          throw new IOException("the storage is closed, and the journal may be its successor's");
        }
        failureLatch.guard(() -> super.checkpoint(checkpoint));
      }

      /** Called by the garbage collector, which tries again in its next pass if this throws. */
      @Override
      public void deleteLedger(long ledger) throws IOException {
        if (!deletionCheck.isDeleted(ledger)) {
          throw new IOException(
              "ledger " + ledger + " still exists, so ZooKeeper's listing was stale");
        }
        super.deleteLedger(ledger);
      }

      /** A flush that failed while closing would leave the indexes open, and locked. */
      @Override
      public void flush() throws IOException {
        if (!closing) {
          super.flush();
        }
      }
    };
  }

  /**
   * After a failed write, the entry log has lost track of its position, and would give later
   * entries wrong offsets. Compaction also writes here, outside any checkpoint.
   */
  private final class FailStopEntryLogger extends DefaultEntryLogger {
    FailStopEntryLogger(
        ServerConfiguration settings, LedgerDirsManager folders, ByteBufAllocator allocator)
        throws IOException {
      super(settings, folders, null, NullStatsLogger.INSTANCE, allocator);
    }

    @Override
    public synchronized long addEntry(long ledger, ByteBuf entry) throws IOException {
      long[] location = new long[1];
      failureLatch.guard(() -> location[0] = super.addEntry(ledger, entry));
      return location[0];
    }

    @Override
    public synchronized void flush() throws IOException {
      failureLatch.guard(super::flush);
    }

    /**
     * Unpatched, the index forgets deleted ledgers only after the next checkpoint. After a kill
     * before that, it would point into a file that is gone, and reads would fail and not be denied.
     */
    @Override
    public boolean removeEntryLog(long id) {
      synchronized (indexUse) {
        if (closing) {
          return false;
        }
        try {
          for (SingleDirectoryDbLedgerStorage each : getLedgerStorageList()) {
            each.getEntryLocationIndex().removeOffsetFromDeletedLedgers();
          }
        } catch (IOException e) {
          // On a full disk, only the removal makes room.
          LOG.warn("cannot remove deleted ledgers from the index: {}", e.getMessage());
        }
      }
      return super.removeEntryLog(id);
    }
  }
}
