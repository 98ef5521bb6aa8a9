package tidemark.node.io.source.physical;

import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/** Passes messages from the decoder's thread to capture's, in batches and in bounded memory. */
final class MessageQueue {
  private static final int BATCH_BYTES = 64 << 10;

  /** The queue may exceed this by one batch. */
  private static final int CAPACITY_BYTES = 8 << 20;

  /** What an array and the reference to it take on the heap, roughly. */
  private static final int MESSAGE_OVERHEAD_BYTES = 24;

  private record Batch(List<byte[]> messages, long bytes) {}

  private final Queue<Batch> batches = new ArrayDeque<>();
  private long queuedBytes;
  private boolean ended;

  // For the producer alone.
  private List<byte[]> filling = new ArrayList<>();
  private long fillingBytes;

  // For the consumer alone.
  private Iterator<byte[]> draining = Collections.emptyIterator();

  /** Returns whether it is time to {@link #flush}. */
  boolean add(byte[] message) {
    filling.add(message);
    fillingBytes += message.length + MESSAGE_OVERHEAD_BYTES;
    return fillingBytes >= BATCH_BYTES;
  }

  /** Makes what was added visible to the consumer. The producer must then {@link #awaitRoom}. */
  synchronized void flush() {
    if (!filling.isEmpty()) {
      batches.add(new Batch(filling, fillingBytes));
      queuedBytes += fillingBytes;
      filling = new ArrayList<>();
      fillingBytes = 0;
      notifyAll();
    }
  }

  /** Returns false if the queue is still full after the timeout. */
  @SuppressWarnings("WaitNotInLoop") // The caller loops.
  synchronized boolean awaitRoom(Duration timeout) throws InterruptedException {
    if (queuedBytes >= CAPACITY_BYTES) {
      TimeUnit.NANOSECONDS.timedWait(this, timeout.toNanos());
    }
    return queuedBytes < CAPACITY_BYTES;
  }

  /** The producer adds nothing more. */
  synchronized void end() {
    flush();
    ended = true;
    notifyAll();
  }

  /** Returns null after the timeout, or if the queue {@link #isExhausted}. */
  byte[] take(Duration timeout) throws InterruptedIOException {
    if (!draining.hasNext()) {
      draining = nextBatch(timeout).iterator();
    }
    return draining.hasNext() ? draining.next() : null;
  }

  synchronized boolean isExhausted() {
    return ended && batches.isEmpty() && !draining.hasNext();
  }

  @SuppressWarnings("WaitNotInLoop") // Returning early does no harm.
  private synchronized List<byte[]> nextBatch(Duration timeout) throws InterruptedIOException {
    try {
      if (batches.isEmpty() && !ended) {
        TimeUnit.NANOSECONDS.timedWait(this, timeout.toNanos());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
    Batch batch = batches.poll();
    if (batch == null) {
      return List.of();
    }
    queuedBytes -= batch.bytes();
    notifyAll();
    return batch.messages();
  }
}
