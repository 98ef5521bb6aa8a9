package tidemark.node.io.queue;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.proto.BookieClient;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls the bookies to see whether they are up, to tell the writers when to change ledgers. Only
 * timing depends on it, not correctness.
 */
public final class BookieHealthCheck {
  private static final Logger LOG = LoggerFactory.getLogger(BookieHealthCheck.class);
  private static final long CALL_MILLIS = 200;
  private static final long CAUGHT_UP_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long NO_SUCH_LEDGER = Long.MAX_VALUE;

  private static final class BookieProbe {
    boolean asked;
    boolean failed;
  }

  private final Map<BookieId, BookieProbe> nodes = new HashMap<>();
  private long changes;
  private long droppedWrites;
  private OptionalLong lastDropNanos = OptionalLong.empty();
  private final AtomicLong latestAcknowledgedNanos = new AtomicLong(System.nanoTime());

  public void run(LedgerClient ledgers) throws Exception {
    BookieClient bookies = ledgers.bookies();
    droppedWrites = ledgers.droppedWrites();
    while (true) {
      call(bookies, ledgers.register().writable());
      noteDropped(ledgers.droppedWrites());
      Thread.sleep(CALL_MILLIS);
    }
  }

  /**
   * Grows when a bookie comes or goes, or has stopped lagging. An older ledger then lacks a bookie,
   * or that bookie lacks entries, and only a closed ledger can be repaired.
   */
  synchronized long changes() {
    return changes;
  }

  /** Some queue's frame that was sent at this time has been acknowledged. */
  void acknowledged(long sentNanos) {
    latestAcknowledgedNanos.accumulateAndGet(sentNanos, (a, b) -> b - a > 0 ? b : a);
  }

  /** How long ago the latest of the acknowledged frames was sent. */
  long latestAcknowledgedAgeNanos() {
    return System.nanoTime() - latestAcknowledgedNanos.get();
  }

  private synchronized void call(BookieClient bookies, Set<BookieId> writable) {
    if (!nodes.isEmpty() && !nodes.keySet().equals(writable)) {
      changes++;
      LOG.info("the queue nodes that accept frames are now {}", writable);
    }
    nodes.keySet().retainAll(writable);
    for (BookieId id : writable) {
      BookieProbe node = nodes.computeIfAbsent(id, unused -> new BookieProbe());
      if (!node.asked) {
        node.asked = true;
        bookies.readEntry(
            id,
            NO_SUCH_LEDGER,
            0,
            (code, ledger, entry, buffer, context) -> answered(node, code),
            null,
            BookieProtocol.FLAG_NONE);
      }
    }
  }

  private synchronized void noteDropped(long writes) {
    long now = System.nanoTime();
    if (writes != droppedWrites) {
      droppedWrites = writes;
      lastDropNanos = OptionalLong.of(now);
    } else if (lastDropNanos.isPresent() && now - lastDropNanos.getAsLong() > CAUGHT_UP_NANOS) {
      lastDropNanos = OptionalLong.empty();
      changes++;
    }
  }

  private synchronized void answered(BookieProbe node, int code) {
    node.asked = false;
    boolean there = code == BKException.Code.NoSuchLedgerExistsException;
    changes += there && node.failed ? 1 : 0;
    node.failed = !there;
  }
}
