package tidemark.node.queue;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.function.IntConsumer;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.LedgerHandle;
import tidemark.core.log.Frame;
import tidemark.core.log.Offset;

/** Writes a queue's frames to one ledger, a window at a time. Guarded by its writer's lock. */
final class Pen {
  /** {@code answered} hears BookKeeper's code for each frame, under {@code lock}. */
  record Owner(Object lock, long windowBytes, IntConsumer answered) {}

  private final Owner owner;
  private final LedgerHandle ledger;
  private final Offset start;
  private final long startNanos = System.nanoTime();
  private final Deque<Frame> unsent = new ArrayDeque<>();
  private Offset written;
  private boolean stopped;

  Pen(Owner owner, LedgerHandle ledger, Offset start) {
    this.owner = owner;
    this.ledger = ledger;
    this.start = start;
    written = start;
  }

  long ledger() {
    return ledger.getId();
  }

  Offset start() {
    return start;
  }

  /** How far the ledger has acknowledged. */
  Offset written() {
    return written;
  }

  long sizeBytes() {
    return written.bytes() - start.bytes();
  }

  long ageNanos() {
    return System.nanoTime() - startNanos;
  }

  boolean isStopped() {
    return stopped;
  }

  void write(Collection<Frame> frames) {
    if (!stopped) {
      unsent.addAll(frames);
      sendMore();
    }
  }

  /** The ledger is closed apart, by {@link #release}, which must not be called under the lock. */
  void stop() {
    stopped = true;
    unsent.clear();
  }

  void release() {
    Ledgers.release(ledger);
  }

  private void sendMore() {
    while (!unsent.isEmpty()
        && unsent.getFirst().start().bytes() - written.bytes() < owner.windowBytes()) {
      Frame frame = unsent.removeFirst();
      Offset end = frame.end();
      ledger.asyncAddEntry(
          frame.encode(), (code, same, entry, context) -> answered(end, code), null);
    }
  }

  private void answered(Offset end, int code) {
    synchronized (owner.lock()) {
      if (stopped) {
        return;
      }
      if (code == BKException.Code.OK) {
        written = end;
        sendMore();
      } else {
        stop();
      }
      owner.answered().accept(code);
    }
  }
}
