package tidemark.node.queue;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.LedgerHandle;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import tidemark.core.log.Frame;
import tidemark.core.log.Moment;
import tidemark.core.log.Offset;
import tidemark.node.cluster.DeposedException;
import tidemark.node.task.Retry;

/** Appends to one queue. It keeps each frame until it is durable, however long that takes. */
public final class QueueWriter {
  private static final long RETRY_MILLIS = 250;
  private static final long OVERDUE_NANOS = Duration.ofMillis(500).toNanos();

  /** A ledger that is no longer tiny is left after this time, so that it can be trimmed. */
  private static final long AGE_NANOS = Duration.ofMinutes(1).toNanos();

  private static final long TINY_BYTES = 64 << 10;

  /** How many times its size a ledger may reach while the time is bad for leaving it. */
  private static final int OVERSIZE = 4;

  /**
   * What all writers of one attempt share.
   *
   * @param background runs the slow steps
   * @param acknowledged hears each durable frame, in its queue's order; it must not block
   * @param deposed hears that another attempt has taken the queues
   * @param windowBytes what each writer may have on its way. BookKeeper makes two copies of that
   */
  public record Shared(
      Ledgers ledgers,
      RollCall nodes,
      long attempt,
      ScheduledExecutorService background,
      Consumer<Frame> acknowledged,
      Consumer<Exception> deposed,
      long windowBytes) {}

  private final Shared shared;
  private final OwnedChain chain;
  private final long rolloverBytes;
  private final Deque<Frame> unacknowledged = new ArrayDeque<>();

  /** The end of {@link #unacknowledged}, which the present ledger has not been sent yet. */
  private final Deque<Frame> unsent = new ArrayDeque<>();

  private Offset durable;
  private long waitingSinceNanos;
  private String failure = "";

  private Optional<LedgerHandle> ledger = Optional.empty();
  private long ledgerStartBytes;
  private long ledgerStartNanos;
  private long nodeChangesSeen;
  private volatile long segment;
  private boolean rolling;

  /** A ledger that was created, but could not be added to the chain yet. */
  private Optional<LedgerHandle> spare = Optional.empty();

  /** Takes the queue over. One that has never been written begins at {@code start}. */
  public QueueWriter(Shared shared, int queue, Moment start, long rolloverBytes) throws Exception {
    this.shared = shared;
    this.rolloverBytes = rolloverBytes;
    chain = new OwnedChain(shared.ledgers(), queue, shared.attempt());
    durable = chain.fence(queue).orElse(Offset.start(start));
    segment = chain.chain().lastNumber();
    synchronized (this) {
      rollOver(0);
    }
  }

  /** Where the frames that have not been trimmed begin. */
  public Offset start() {
    return chain.chain().segments().stream().findFirst().map(Chain.Segment::start).orElse(end());
  }

  public synchronized Offset end() {
    return durable;
  }

  public long segment() {
    return segment;
  }

  List<Long> ledgers() {
    return chain.chain().segments().stream().map(Chain.Segment::ledger).toList();
  }

  public synchronized void append(Frame frame) {
    if (unacknowledged.isEmpty()) {
      waitingSinceNanos = System.nanoTime();
    }
    unacknowledged.add(frame);
    unsent.add(frame);
    sendMore();
  }

  /** Deletes the ledgers whose end is {@code finished}, and leaves an old one so that it can go. */
  public void trim(Predicate<Offset> finished) throws Exception {
    synchronized (this) {
      boolean old =
          System.nanoTime() - ledgerStartNanos > AGE_NANOS
              && durable.bytes() - ledgerStartBytes > TINY_BYTES;
      boolean misplaced = nodeChangesSeen != shared.nodes().changes();
      boolean urgent = misplaced && ledger.filter(QueueWriter::needsAllItsNodes).isPresent();
      if (urgent || (ledger.isPresent() && (old || misplaced) && shared.nodes().isCalm())) {
        rollOver(0);
      }
    }
    chain.trim(finished);
  }

  private static boolean needsAllItsNodes(LedgerHandle handle) {
    LedgerMetadata metadata = handle.getLedgerMetadata();
    return metadata.getEnsembleSize() == metadata.getAckQuorumSize();
  }

  /** Why the queue is not taking frames, if it has not for a while. */
  public synchronized Optional<String> trouble() {
    long waited = System.nanoTime() - waitingSinceNanos;
    if (unacknowledged.isEmpty() || waited < OVERDUE_NANOS) {
      return Optional.empty();
    }
    String what =
        unacknowledged.stream().allMatch(f -> f.body().length == 0) ? "heartbeat" : "frame";
    return Optional.of(
        "its queue has acknowledged no %s for %.1f s%s"
            .formatted(what, waited / 1e9, failure.isEmpty() ? "" : " (" + failure + ")"));
  }

  private void sendMore() {
    while (ledger.isPresent()
        && !unsent.isEmpty()
        && unsent.getFirst().start().bytes() - durable.bytes() < shared.windowBytes()) {
      send(ledger.get(), unsent.removeFirst());
    }
  }

  private void send(LedgerHandle handle, Frame frame) {
    handle.asyncAddEntry(
        frame.encode(), (code, same, entry, context) -> answered(handle, frame, code), null);
  }

  private synchronized void answered(LedgerHandle handle, Frame frame, int code) {
    if (!ledger.equals(Optional.of(handle))) {
      return; // The frame has been sent again, to the next ledger.
    }
    if (code != BKException.Code.OK) {
      failure = BKException.getMessage(code);
      leaveLedger();
      long ageMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - ledgerStartNanos);
      rollOver(durable.bytes() == ledgerStartBytes ? Math.max(0, RETRY_MILLIS - ageMillis) : 0);
      return;
    }
    durable = unacknowledged.removeFirst().end();
    waitingSinceNanos = System.nanoTime();
    failure = "";
    shared.acknowledged().accept(frame);
    sendMore();
    long size = durable.bytes() - ledgerStartBytes;
    if (size >= rolloverBytes && (shared.nodes().isCalm() || size >= OVERSIZE * rolloverBytes)) {
      rollOver(0);
    }
  }

  private void leaveLedger() {
    Optional<LedgerHandle> left = ledger;
    ledger = Optional.empty();
    left.ifPresent(handle -> inBackground(0, () -> Ledgers.release(handle)));
  }

  private void rollOver(long delayMillis) {
    if (!rolling) {
      rolling = true;
      nodeChangesSeen = shared.nodes().changes();
      inBackground(delayMillis, this::openNextLedger);
    }
  }

  /**
   * The old ledger takes frames until the new one exists, so only one ZooKeeper write is waited
   * for.
   */
  private void openNextLedger() {
    try {
      LedgerHandle next =
          spare.isPresent() ? spare.get() : shared.ledgers().create(shared.attempt());
      spare = Optional.of(next);
      Offset start;
      Optional<LedgerHandle> old;
      synchronized (this) {
        old = ledger;
        ledger = Optional.empty();
        start = durable;
      }
      try {
        segment = chain.extend(next.getId(), start);
        spare = Optional.empty();
        use(next);
      } finally {
        old.ifPresent(Ledgers::release);
      }
    } catch (DeposedException e) {
      shared.deposed().accept(e);
    } catch (Exception e) {
      synchronized (this) {
        failure = Retry.reason(e);
        rolling = false;
        rollOver(RETRY_MILLIS);
      }
    }
  }

  private synchronized void use(LedgerHandle next) {
    ledger = Optional.of(next);
    ledgerStartBytes = durable.bytes();
    ledgerStartNanos = System.nanoTime();
    rolling = false;
    unsent.clear();
    unsent.addAll(unacknowledged);
    sendMore();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The steps handle their own failures.
  private void inBackground(long delayMillis, Runnable step) {
    try {
      shared.background().schedule(step, delayMillis, TimeUnit.MILLISECONDS);
    } catch (RejectedExecutionException e) {
      // The attempt is over.
    }
  }
}
