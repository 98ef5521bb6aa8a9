package tidemark.core;

import java.util.ArrayList;
import java.util.List;

/**
 * A hash map for look-ups that are made for every row. A {@link java.util.HashMap} would cost two
 * more cache misses each time, for its node and its boxed key. Values are never null.
 */
public final class IntMap<V> {
  private static final int SMALLEST_CAPACITY = 8;
  private static final int LARGEST_EMPTY_CAPACITY = 4096;

  /** A multiplier that spreads bits: 2^32 over the golden ratio. */
  private static final int ODD = 0x9E3779B9;

  // A key is in the first free slot from its home on. At most half of the slots are used.
  private int[] keys = new int[SMALLEST_CAPACITY];
  private Object[] values = new Object[SMALLEST_CAPACITY];
  private int size;

  public int size() {
    return size;
  }

  /** Null if the key has no value. */
  public V get(int key) {
    return valueAt(slotOf(key));
  }

  public void put(int key, V value) {
    if (2 * (size + 1) > keys.length) {
      grow();
    }
    int slot = slotOf(key);
    size += values[slot] == null ? 1 : 0;
    keys[slot] = key;
    values[slot] = value;
  }

  public void remove(int key) {
    int free = slotOf(key);
    if (values[free] == null) {
      return;
    }
    size--;
    int mask = keys.length - 1;
    // A later key moves into the gap unless its home lies after the gap.
    for (int at = (free + 1) & mask; values[at] != null; at = (at + 1) & mask) {
      if (((at - home(keys[at])) & mask) >= ((at - free) & mask)) {
        keys[free] = keys[at];
        values[free] = values[at];
        free = at;
      }
    }
    values[free] = null;
    if (size == 0 && keys.length > LARGEST_EMPTY_CAPACITY) {
      clear();
    }
  }

  public void clear() {
    keys = new int[SMALLEST_CAPACITY];
    values = new Object[SMALLEST_CAPACITY];
    size = 0;
  }

  /** A copy, in no particular order. */
  public List<V> values() {
    List<V> all = new ArrayList<>(size);
    for (int slot = 0; slot < values.length; slot++) {
      if (values[slot] != null) {
        all.add(valueAt(slot));
      }
    }
    return all;
  }

  @SuppressWarnings("unchecked") // Only put() stores values.
  private V valueAt(int slot) {
    return (V) values[slot];
  }

  /** The key's slot, or the free one where it belongs. */
  private int slotOf(int key) {
    int slot = home(key);
    while (values[slot] != null && keys[slot] != key) {
      slot = (slot + 1) & (keys.length - 1);
    }
    return slot;
  }

  private int home(int key) {
    return (key * ODD) >>> Integer.numberOfLeadingZeros(keys.length - 1);
  }

  private void grow() {
    int[] oldKeys = keys;
    Object[] oldValues = values;
    keys = new int[2 * oldKeys.length];
    values = new Object[keys.length];
    for (int old = 0; old < oldKeys.length; old++) {
      if (oldValues[old] != null) {
        int slot = slotOf(oldKeys[old]);
        keys[slot] = oldKeys[old];
        values[slot] = oldValues[old];
      }
    }
  }
}
