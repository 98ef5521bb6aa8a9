package tidemark.node.embedded.bookkeeper;

import java.lang.reflect.Field;
import java.security.SecureRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.meta.LedgerIdGenerator;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.GenericCallback;

/**
 * Has a client count its ledgers' ids from a random number. BookKeeper counts them in ZooKeeper,
 * and one that has gone back gives out those of ledgers that the bookies still have.
 */
public final class RandomLedgerIds implements LedgerIdGenerator {
  /** Above all that ZooKeeper's counter gives. */
  private static final long LOWEST = 1L << 32;

  private static final long HIGHEST = 1L << 56;

  /** Neighbours share their znodes' parents, which keeps a listing short. */
  private final AtomicLong last = new AtomicLong(new SecureRandom().nextLong(LOWEST, HIGHEST));

  private RandomLedgerIds() {}

  public static void use(BookKeeper client) throws ReflectiveOperationException {
    Field field = BookKeeper.class.getDeclaredField("ledgerIdGenerator");
    field.setAccessible(true);
    field.set(client, new RandomLedgerIds());
  }

  @Override
  public void generateLedgerId(GenericCallback<Long> callback) {
    callback.operationComplete(BKException.Code.OK, last.incrementAndGet());
  }

  @Override
  public void close() {}
}
