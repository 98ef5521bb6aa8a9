package tidemark.core.wal;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.function.IntPredicate;
import tidemark.core.IntMap;
import tidemark.core.wal.tuple.UndecodableWalException;
import tidemark.core.wal.tuple.UndecodableWalException.Reason;

/** The transactions that have not ended, by their own IDs and by those of their savepoints. */
final class OpenTransactions {
  /**
   * This many savepoints take 22 MB. A commit's hash has a sum for no more than 2^20 ({@code
   * SavepointSums}).
   */
  private static final int MAX_SUBTRANSACTIONS = 1_000_000;

  /** More than a server can have open, even with the leftovers of a crash. */
  private static final int MAX_TRANSACTIONS = 50_000;

  private final IntMap<OpenTransaction> topLevel = new IntMap<>();
  private final IntMap<OpenTransaction> bySubXid = new IntMap<>();
  private final OpenTransaction.MemoryUse memory = new OpenTransaction.MemoryUse();
  private final IntPredicate isPast;
  private final UndecodableWalException notDecoded =
      new UndecodableWalException(
          Reason.UNSUPPORTED_RECORD, "A transaction commits later than the snapshot implied.");

  /** {@code isPast} tells the transactions that are known to end before delivery starts. */
  OpenTransactions(IntPredicate isPast) {
    this.isPast = isPast;
  }

  /** Null if no record of this transaction or subtransaction has been of interest. */
  OpenTransaction find(int xid) {
    OpenTransaction found = topLevel.get(xid);
    return found != null ? found : bySubXid.get(xid);
  }

  /** The ID itself, unless it is known to be a subtransaction's. */
  int topXidOf(int xid) {
    OpenTransaction transaction = find(xid);
    return transaction == null ? xid : transaction.xid();
  }

  OpenTransaction findOrBegin(int xid) {
    OpenTransaction transaction = find(xid);
    if (transaction == null) {
      requireRoom(topLevel.size(), MAX_TRANSACTIONS, "transactions");
      transaction = new OpenTransaction(xid, memory);
      if (isPast.test(xid)) {
        skipRowsOf(transaction);
      }
      topLevel.put(xid, transaction);
    }
    return transaction;
  }

  /** Saves decoding rows that nobody will receive. */
  void skipRowsOf(OpenTransaction transaction) {
    transaction.markUndecodable(transaction.xid(), notDecoded);
  }

  /** The record is the first of a subtransaction. */
  void assign(WalRecord record) {
    int subXid = record.xid();
    OpenTransaction parent = findOrBegin(record.topLevelXid());
    OpenTransaction known = find(subXid);
    if (subXid - parent.xid() <= 0 || (known != null && known != parent)) {
      throw record.malformed("assigns a subtransaction to an impossible parent");
    } else if (known == null) {
      requireRoom(bySubXid.size(), MAX_SUBTRANSACTIONS, "savepoints");
      bySubXid.put(subXid, parent);
      parent.addSubXid(subXid);
    }
  }

  /** Returns whether the receiver has changes that this undoes. */
  boolean rollBack(OpenTransaction transaction, int subXid) {
    transaction.removeSubXids(subXid, bySubXid::remove);
    return transaction.rollBackTo(subXid);
  }

  void remove(OpenTransaction transaction) {
    topLevel.remove(transaction.xid());
    transaction.removeSubXids(transaction.xid(), bySubXid::remove);
    transaction.release();
  }

  Collection<OpenTransaction> all() {
    return topLevel.values();
  }

  OpenTransaction largest() {
    return Collections.max(all(), Comparator.comparingLong(OpenTransaction::changeBytes));
  }

  OpenTransaction.MemoryUse memory() {
    return memory;
  }

  private static void requireRoom(int count, int limit, String things) {
    if (count >= limit) {
      throw new UndecodableWalException(
          Reason.TOO_LARGE, "More than " + limit + " " + things + " are open on the source.");
    }
  }
}
