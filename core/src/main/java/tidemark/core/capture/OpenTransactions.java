package tidemark.core.capture;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tidemark.core.log.FrameItem;
import tidemark.core.source.WalEvent;

/**
 * The transactions that have begun and not ended, within one bound on their memory (rule 8 in
 * ARCHITECTURE.md).
 */
final class OpenTransactions {
  private final Map<Integer, Transaction> byXid = new LinkedHashMap<>();

  /** The open transactions that have been taken back, and whose further changes are dropped. */
  private final Set<Integer> withdrawn = new HashSet<>();

  private final ChangeSplitter splitter;
  private final FrameSenders senders;
  private final Capture.Input subject;
  private final long maxHeldBytes;
  private long heldBytes;
  private long lastStream = FrameItem.NO_STREAM;

  OpenTransactions(
      ChangeSplitter splitter, FrameSenders senders, Capture.Input subject, long maxHeldBytes) {
    this.subject = subject;
    this.splitter = splitter;
    this.senders = senders;
    this.maxHeldBytes = maxHeldBytes;
  }

  void add(WalEvent.Content event) {
    if (isWithdrawn(event.context().xid())) {
      return;
    }
    Transaction transaction =
        byXid.computeIfAbsent(
            event.context().xid(), xid -> new Transaction(++lastStream, senders, subject));
    long before = transaction.heldBytes();
    splitter.split(event, transaction);
    if (transaction.overfillsAPart()) {
      transaction.spill();
    }
    heldBytes += transaction.heldBytes() - before;
    if (heldBytes > maxHeldBytes) {
      Transaction largest =
          Collections.max(byXid.values(), Comparator.comparingLong(Transaction::heldBytes));
      heldBytes -= largest.heldBytes();
      largest.spill();
    }
  }

  /** PostgreSQL may abort a transaction of which it has sent nothing. */
  void abort(WalEvent.Context context) {
    if (context.savepoint() == 0) {
      withdrawn.remove(context.xid());
    }
    Optional<Transaction> transaction =
        context.savepoint() == 0
            ? remove(context.xid())
            : Optional.ofNullable(byXid.get(context.xid()));
    transaction.ifPresent(found -> found.rollBack(context.savepoint()));
  }

  /** Rolls back on the channels each transaction that has sent chunks. */
  void withdrawChunks() {
    for (int xid : List.copyOf(byXid.keySet())) {
      if (byXid.get(xid).hasSentChunks()) {
        remove(xid).orElseThrow().rollBack(0);
        withdrawn.add(xid);
      }
    }
  }

  boolean isWithdrawn(int xid) {
    return hasWithdrawn() && withdrawn.contains(xid);
  }

  boolean hasWithdrawn() {
    return !withdrawn.isEmpty();
  }

  Optional<Transaction> remove(int xid) {
    Optional<Transaction> transaction = Optional.ofNullable(byXid.remove(xid));
    heldBytes -= transaction.map(Transaction::heldBytes).orElse(0L);
    return transaction;
  }
}
