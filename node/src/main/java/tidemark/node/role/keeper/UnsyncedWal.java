package tidemark.node.role.keeper;

import java.nio.ByteBuffer;
import java.util.Optional;
import tidemark.node.io.keeper.WalFiles;

/** Two buffers: one thread fills one while another syncs the other. */
final class UnsyncedWal {
  /** As {@link KeeperDisk#append} takes it. It is valid until the next is taken. */
  record Entry(long lsn, ByteBuffer bytes) {}

  private ByteBuffer filling = ByteBuffer.allocate(WalFiles.LARGEST_ENTRY_BYTES);
  private ByteBuffer syncing = ByteBuffer.allocate(WalFiles.LARGEST_ENTRY_BYTES);
  private long lsn;
  private boolean isClaimed;

  /** The first WAL that is added begins at this LSN. */
  UnsyncedWal(long lsn) {
    this.lsn = lsn;
    filling.position(WalFiles.HEADER_BYTES);
  }

  /** Waits for room. */
  synchronized void add(byte[] bytes, int offset, int length) throws InterruptedException {
    while (filling.remaining() < length) {
      wait();
    }
    filling.put(bytes, offset, length);
  }

  /** True if there is WAL that nobody syncs. The caller then has to take all that comes. */
  synchronized boolean claim() {
    boolean isDue = !isClaimed && !isEmpty();
    isClaimed |= isDue;
    return isDue;
  }

  private boolean isEmpty() {
    return filling.position() == WalFiles.HEADER_BYTES;
  }

  /** Empty if there is nothing more, which ends the claim. */
  synchronized Optional<Entry> take() {
    if (isEmpty()) {
      isClaimed = false;
      return Optional.empty();
    }
    Entry entry = new Entry(lsn, filling.flip());
    filling = syncing.clear().position(WalFiles.HEADER_BYTES);
    syncing = entry.bytes();
    lsn += syncing.limit() - WalFiles.HEADER_BYTES;
    notifyAll();
    return Optional.of(entry);
  }
}
