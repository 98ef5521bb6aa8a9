package tidemark.lab.ledger;

import java.util.Arrays;
import tidemark.lab.workload.CoreTable;

/**
 * The changes of one transaction, in the order in which it makes them: the inserts first, and then
 * the others by falling table and rising key. That rules out deadlocks, and keeps the hot accounts
 * locked for the shortest time.
 */
final class Entry {
  /** A stamp is the transaction's number, followed by this many bits for the change's place. */
  static final int PLACE_BITS = 12;

  // A change is one number, which sorts in that order.
  private static final int AMOUNT_BITS = 18;
  private static final int KEY_BITS = 30;
  private static final int LAST_TABLE = (1 << 15) - 1;
  private static final int NO_AMOUNT = 1 << (AMOUNT_BITS - 1);

  private final int number;
  private final long[] changes;

  /** Takes over the array, whose elements come from {@link #change}. */
  Entry(int number, long[] changes) {
    Arrays.sort(changes);
    this.number = number;
    this.changes = changes;
  }

  /** The key of an insert is an account, which the row refers to. */
  static long change(CoreTable table, int key, int cents) {
    long order = table.isAppended() ? table.index() : LAST_TABLE - table.index();
    return (((order << KEY_BITS) | key) << AMOUNT_BITS) | (cents + NO_AMOUNT);
  }

  static long firstStamp(long number) {
    return number << PLACE_BITS;
  }

  static long numberOf(long stamp) {
    return stamp >> PLACE_BITS;
  }

  int size() {
    return changes.length;
  }

  int table(int place) {
    int order = (int) (changes[place] >> (KEY_BITS + AMOUNT_BITS));
    return Math.min(order, LAST_TABLE - order);
  }

  int key(int place) {
    return (int) (changes[place] >> AMOUNT_BITS) & ((1 << KEY_BITS) - 1);
  }

  int cents(int place) {
    return ((int) changes[place] & ((1 << AMOUNT_BITS) - 1)) - NO_AMOUNT;
  }

  long stamp(int place) {
    return firstStamp(number) + place;
  }
}
