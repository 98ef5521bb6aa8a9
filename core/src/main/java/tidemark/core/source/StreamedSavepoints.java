package tidemark.core.source;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The savepoints whose changes the source has streamed and has not reported as rolled back.
 *
 * <p>PostgreSQL does not report the rollback of a savepoint whose changes it had spilled to disk
 * before it streamed them, as it does when reading begins inside one. So the source is queried
 * before each block of a transaction and before its commit. A rollback can only lie between two
 * blocks, and also undoes all later savepoints so far, so the rolled-back ones are the highest.
 *
 * <p>The answer may reveal a rollback that lies further on in the WAL. That does no harm: if more
 * changes of that savepoint arrive, the source is queried again.
 */
public final class StreamedSavepoints {
  /** Asks the source whether a subtransaction has been rolled back. */
  @FunctionalInterface
  public interface Fate<E extends Exception> {
    boolean isRolledBack(int subXid) throws E;
  }

  /** For each transaction, a bit for every id that the source has given out since its own. */
  private final Map<Integer, BitSet> streamed = new HashMap<>();

  public void streamed(WalEvent.Context context) {
    if (context.savepoint() > 0) {
      streamed.computeIfAbsent(context.xid(), xid -> new BitSet()).set(context.savepoint());
    }
  }

  /** Savepoint 0 ends the transaction, whether it commits or not. */
  public void ended(WalEvent.Context context) {
    streamed.computeIfPresent(
        context.xid(),
        (xid, live) -> {
          live.clear(Math.min(context.savepoint(), live.length()), live.length());
          return live.isEmpty() ? null : live;
        });
  }

  public boolean isEmpty() {
    return streamed.isEmpty();
  }

  /** The oldest savepoint whose rollback was not reported, if any. It then counts as ended. */
  public <E extends Exception> Optional<WalEvent.Context> findRolledBack(int xid, Fate<E> fate)
      throws E {
    BitSet live = streamed.get(xid);
    if (live == null || !fate.isRolledBack(xid + live.length() - 1)) {
      return Optional.empty();
    }
    int low = 1;
    for (int high = live.length() - 1; low < high; ) {
      int middle = (low + high) >>> 1;
      if (fate.isRolledBack(xid + live.nextSetBit(middle))) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    WalEvent.Context oldest = new WalEvent.Context(xid, live.nextSetBit(low));
    ended(oldest);
    return Optional.of(oldest);
  }
}
