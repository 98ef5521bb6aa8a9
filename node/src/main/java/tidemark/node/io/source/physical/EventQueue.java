package tidemark.node.io.source.physical;

import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import tidemark.core.capture.SplitEvents;
import tidemark.core.routing.Router;
import tidemark.core.source.SourceEvent;
import tidemark.core.wal.StoredEvents;
import tidemark.core.wal.tuple.RowPrinter;
import tidemark.node.base.task.Scope;

/**
 * Passes batches of events from the decoder's thread to capture's, in order and in bounded memory.
 * While few are waiting, capture's thread prints and splits their rows itself. When they pile up,
 * other threads are started to do that.
 */
final class EventQueue {
  /** The queue may exceed this by one batch, and by the text of what is printed ahead. */
  private static final int CAPACITY_BYTES = 4 << 20;

  /** Less than this is printed in about the time that another thread takes to wake up. */
  private static final int PILE_BYTES = 32 << 10;

  /** A further printer is started when this many batches wait for one. */
  private static final int UNPRINTED_FOR_A_THREAD = 4;

  /** Four print faster than one thread reads the WAL. */
  private static final int MOST_PRINTERS =
      Math.max(2, Math.min(4, Runtime.getRuntime().availableProcessors() / 2));

  private static final int LARGEST_ROW_PRINTED_AHEAD_BYTES = 1 << 20;

  private static final class Batch {
    final long bytes;

    /** Null once it has been taken, since a printer may come to the batch much later. */
    private StoredEvents stored;

    private SplitEvents split;

    Batch(StoredEvents stored) {
      this.stored = stored;
      bytes = stored.heapBytes();
    }

    synchronized void split(SplitEvents.Splitter splitter, Router router) {
      if (stored != null && split == null) {
        split = splitter.split(stored, router);
      }
    }

    /** Waits for a thread that is splitting it. */
    synchronized SplitEvents take(SplitEvents.Splitter splitter, Optional<Router> router) {
      router.ifPresent(latest -> split(splitter, latest));
      SplitEvents taken = split == null ? SplitEvents.unsplit(stored) : split;
      stored = null;
      split = null;
      return taken;
    }
  }

  private final Scope scope;
  private final Queue<Batch> batches = new ArrayDeque<>();
  private final BlockingQueue<Batch> unprinted =
      new LinkedBlockingQueue<>(CAPACITY_BYTES / PILE_BYTES);
  private long queuedBytes;
  private boolean ended;
  private volatile Optional<Supplier<Router>> router = Optional.empty();

  /** For the producer alone. */
  private int printers;

  EventQueue(Scope scope) {
    this.scope = scope;
  }

  /**
   * The consumer's state is an object of its own, so that it shares no cache line with the
   * producer's.
   */
  final class Taker {
    private final RowPrinter printer;
    private final SplitEvents.Splitter splitter = newSplitter();

    /** Null between batches. */
    private SplitEvents draining;

    Taker(int largestRowBytes) {
      printer = new RowPrinter(new Lz4Blocks(), largestRowBytes);
    }

    /**
     * Returns null after the timeout, or if the queue {@link #isExhausted}.
     *
     * @throws tidemark.core.wal.tuple.UndecodableWalException at a row that cannot be printed
     */
    SourceEvent take(Duration timeout) throws InterruptedIOException {
      if (draining == null) {
        Optional<Batch> batch = nextBatch(timeout);
        if (batch.isEmpty()) {
          return null;
        }
        draining = batch.get().take(splitter, router.map(Supplier::get));
      }
      SourceEvent next = draining.next(printer);
      if (!draining.hasNext()) {
        draining = null;
      }
      return next;
    }

    boolean isDrained() {
      return draining == null && isEmpty();
    }

    boolean isExhausted() {
      return draining == null && hasEnded();
    }
  }

  private static SplitEvents.Splitter newSplitter() {
    return new SplitEvents.Splitter(
        () -> new RowPrinter(new Lz4Blocks(), LARGEST_ROW_PRINTED_AHEAD_BYTES));
  }

  /** See {@link tidemark.node.io.source.Source.Stream#splitAhead}. */
  void splitAhead(Supplier<Router> latest) {
    router = Optional.of(latest);
  }

  /** The producer must then {@link #awaitRoom}. */
  void add(StoredEvents events) {
    Batch batch = new Batch(events);
    if (enqueue(batch) >= PILE_BYTES
        && router.isPresent()
        && unprinted.offer(batch)
        && (printers == 0
            || (printers < MOST_PRINTERS
                && unprinted.size() >= UNPRINTED_FOR_A_THREAD * printers))) {
      scope.spawn("row printer-" + printers++, this::keepPrinting);
    }
  }

  /** Returns how many bytes are queued. */
  private synchronized long enqueue(Batch batch) {
    batches.add(batch);
    queuedBytes += batch.bytes;
    notifyAll();
    return queuedBytes;
  }

  private void keepPrinting() throws InterruptedException {
    SplitEvents.Splitter splitter = newSplitter();
    while (true) {
      unprinted.take().split(splitter, router.orElseThrow().get());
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
    ended = true;
    notifyAll();
  }

  private synchronized boolean isEmpty() {
    return batches.isEmpty();
  }

  private synchronized boolean hasEnded() {
    return ended && batches.isEmpty();
  }

  @SuppressWarnings("WaitNotInLoop") // Returning early does no harm.
  private synchronized Optional<Batch> nextBatch(Duration timeout) throws InterruptedIOException {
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
      return Optional.empty();
    }
    queuedBytes -= batch.bytes;
    notifyAll();
    return Optional.of(batch);
  }
}
