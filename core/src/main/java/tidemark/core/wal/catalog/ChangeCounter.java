package tidemark.core.wal.catalog;

import tidemark.core.wal.catalog.CatalogFile.Lookup;

/**
 * Counts the changes to the catalogs, and tells when the rows of a key last changed. Keys share a
 * fixed number of slots, so a key may seem to have changed when it has not.
 */
final class ChangeCounter {
  private static final int SLOT_BITS = 16;

  private final long[] lastChange = new long[1 << SLOT_BITS];
  private long count;

  static int slot(Lookup key) {
    int hash = (key.catalog().oid() * 1_000_003 + key.oid()) * 0x9E3779B9;
    return hash >>> (Integer.SIZE - SLOT_BITS);
  }

  long count() {
    return count;
  }

  void changed(int slot) {
    lastChange[slot] = ++count;
  }

  boolean anyChangedAfter(long earlierCount, int[] slots) {
    for (int slot : slots) {
      if (lastChange[slot] > earlierCount) {
        return true;
      }
    }
    return false;
  }
}
