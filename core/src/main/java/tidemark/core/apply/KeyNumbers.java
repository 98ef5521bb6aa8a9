package tidemark.core.apply;

import java.util.function.IntFunction;
import tidemark.core.schema.RowKey;

/**
 * Numbers keys from 0, in the order in which they first come. It is a hash table that keeps no
 * object for a key; see {@link PackedVersions}.
 */
final class KeyNumbers {
  /** A multiplier that spreads bits: 2^32 over the golden ratio. */
  private static final int ODD = 0x9E3779B9;

  private final IntFunction<RowKey> keyOfNumber;

  /** A key's hash in the high half, and its number plus one in the low. A free slot is 0. */
  private long[] slots = new long[8];

  private int size;

  KeyNumbers(IntFunction<RowKey> keyOfNumber) {
    this.keyOfNumber = keyOfNumber;
  }

  boolean has(RowKey key) {
    return slots[slotOf(key, key.hashCode())] != 0;
  }

  int findOrAdd(RowKey key) {
    if (2 * size >= slots.length) {
      grow();
    }
    int hash = key.hashCode();
    int slot = slotOf(key, hash);
    if (slots[slot] == 0) {
      slots[slot] = (long) hash << Integer.SIZE | ++size;
    }
    return (int) slots[slot] - 1;
  }

  /** The slot that has the key, or the free one that would. */
  private int slotOf(RowKey key, int hash) {
    int slot = home(hash);
    while (slots[slot] != 0
        && (hashOf(slots[slot]) != hash || !keyOfNumber.apply((int) slots[slot] - 1).equals(key))) {
      slot = next(slot);
    }
    return slot;
  }

  private void grow() {
    long[] old = slots;
    slots = new long[2 * old.length];
    for (long entry : old) {
      if (entry != 0) {
        int slot = home(hashOf(entry));
        while (slots[slot] != 0) {
          slot = next(slot);
        }
        slots[slot] = entry;
      }
    }
  }

  private int home(int hash) {
    return (hash * ODD) >>> Integer.numberOfLeadingZeros(slots.length - 1);
  }

  private int next(int slot) {
    return (slot + 1) & (slots.length - 1);
  }

  private static int hashOf(long entry) {
    return (int) (entry >> Integer.SIZE);
  }
}
