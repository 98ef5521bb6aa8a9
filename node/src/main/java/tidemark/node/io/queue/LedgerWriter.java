package tidemark.node.io.queue;

import org.apache.bookkeeper.client.LedgerHandle;
import org.apache.bookkeeper.client.api.BKException;
import tidemark.core.log.Frame;
import tidemark.core.log.QueueOffset;

/** Writes a queue's frames to one ledger. Guarded by the lock of its {@link QueueWriter}. */
final class LedgerWriter {
  /** Receives BookKeeper's return code for each frame, and the time when that frame was sent. */
  interface Listener {
    void answered(int code, long sentNanos);
  }

  private final Object lock;
  private final Listener listener;
  private final LedgerClient ledgers;
  private final LedgerHandle ledger;
  private final QueueOffset start;
  private final long startNanos = System.nanoTime();
  private final boolean inReserve;
  private QueueOffset written;
  private boolean stopped;

  LedgerWriter(
      Object lock,
      Listener listener,
      LedgerClient ledgers,
      LedgerHandle ledger,
      QueueOffset start,
      boolean inReserve) {
    this.inReserve = inReserve;
    this.lock = lock;
    this.listener = listener;
    this.ledgers = ledgers;
    this.ledger = ledger;
    this.start = start;
    written = start;
  }

  long ledger() {
    return ledger.getId();
  }

  QueueOffset start() {
    return start;
  }

  /** How far the ledger has acknowledged. */
  QueueOffset written() {
    return written;
  }

  long sizeBytes() {
    return written.bytes() - start.bytes();
  }

  long ageNanos() {
    return System.nanoTime() - startNanos;
  }

  /** Whether it was made to write in the reserve of bookies that are full. */
  boolean isInReserve() {
    return inReserve;
  }

  boolean isStopped() {
    return stopped;
  }

  void write(Frame frame) {
    if (!stopped) {
      QueueOffset end = frame.end();
      long now = System.nanoTime();
      ledger.asyncAddEntry(
          frame.encode(), (code, same, entry, context) -> answered(end, code, now), null);
    }
  }

  /**
   * Stops writing. The ledger is closed separately by {@link #release}, which must not be called
   * under the lock.
   */
  void stop() {
    stopped = true;
    ledgers.abandon(ledger());
  }

  void release() {
    LedgerClient.release(ledger);
  }

  private void answered(QueueOffset end, int code, long sentNanos) {
    synchronized (lock) {
      if (!stopped) {
        if (code == BKException.Code.OK) {
          written = end;
        } else {
          stop();
        }
        listener.answered(code, sentNanos);
      }
    }
  }
}
