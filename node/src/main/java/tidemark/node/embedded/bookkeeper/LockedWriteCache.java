package tidemark.node.embedded.bookkeeper;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.concurrent.locks.StampedLock;
import org.apache.bookkeeper.bookie.storage.ldb.WriteCache;

/**
 * BookKeeper's write cache, except that it is not cleared while an entry is added or read.
 *
 * <p>The storage adds an entry without a lock, and adds it again if a checkpoint came in between.
 * But a thread that gets no CPU for that whole checkpoint finishes its first try in a cache that
 * has been cleared. It leaves an index entry that points at a cache buffer which later entries
 * overwrite. A later checkpoint then stores those bytes in place of the good entry.
 */
final class LockedWriteCache extends WriteCache {
  private final StampedLock lock = new StampedLock();

  LockedWriteCache(ByteBufAllocator allocator, long bytes) {
    super(allocator, bytes);
  }

  @Override
  public boolean put(long ledger, long entry, ByteBuf bytes) {
    long stamp = lock.readLock();
    try {
      return super.put(ledger, entry, bytes);
    } finally {
      lock.unlockRead(stamp);
    }
  }

  @Override
  public ByteBuf get(long ledger, long entry) {
    long stamp = lock.readLock();
    try {
      return super.get(ledger, entry);
    } finally {
      lock.unlockRead(stamp);
    }
  }

  @Override
  public void clear() {
    long stamp = lock.writeLock();
    try {
      super.clear();
    } finally {
      lock.unlockWrite(stamp);
    }
  }
}
