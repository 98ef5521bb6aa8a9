package tidemark.node.queue;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.bookkeeper.client.LedgerHandle;
import org.apache.bookkeeper.client.api.LedgerEntries;
import org.apache.bookkeeper.client.api.LedgerEntry;
import tidemark.core.Invariant;
import tidemark.core.ProblemException;
import tidemark.core.log.Frame;
import tidemark.core.log.Offset;
import tidemark.node.cluster.Coordinator;

/**
 * Reads one queue, for one thread at a time. It asks only for frames that the writer has reported
 * as acknowledged, so it need not wait for BookKeeper to pass that news along with the next entry.
 */
public final class QueueReader implements AutoCloseable {
  private static final int MAX_FRAMES = 2000;
  private static final int GIVE_UP_SECONDS = 20;

  private final Ledgers ledgers;
  private final int queue;
  private Chain chain = Chain.EMPTY;
  private volatile Optional<LedgerHandle> ledger = Optional.empty();
  private int copies;
  private volatile boolean failed;

  /** After a lost connection, BookKeeper reads entry by entry and ignores the bound in bytes. */
  private volatile long mostFrames = 16;

  public QueueReader(Ledgers ledgers, int queue) {
    this.ledgers = ledgers;
    this.queue = queue;
  }

  /** The index of the oldest frame that the queue still holds. */
  public static long firstFrame(Coordinator coordinator, int queue) throws Exception {
    return coordinator
        .read(OwnedChain.path(queue), Chain.class)
        .flatMap(chain -> chain.segments().stream().findFirst())
        .map(segment -> segment.start().frames())
        .orElse(0L);
  }

  /** At least one frame from index {@code from} on, and more within about {@code maxBytes}. */
  public CompletableFuture<List<Frame>> read(long from, QueueEnd end, long maxBytes)
      throws Exception {
    if (failed) {
      // A handle keeps state of its own, such as which nodes it holds to be at fault.
      failed = false;
      chain = Chain.EMPTY;
      close();
    }
    if (chain.lastNumber() < end.segment()) {
      chain = ledgers.coordinator().read(OwnedChain.path(queue), Chain.class).orElseThrow();
      Invariant.check(chain.lastNumber() >= end.segment(), "a chain is stored before it is used");
    }
    Chain.Segment segment = chain.holding(from).orElseThrow(() -> trimmed(from));
    if (ledger
        .filter(handle -> handle.getId() == segment.ledger() && !hasWidened(handle))
        .isEmpty()) {
      close();
      ledger = Optional.of(ledgers.open(segment.ledger()));
      copies = ledger.get().getLedgerMetadata().getEnsembleSize();
    }
    long available = Math.min(end.tail().frames(), chain.endOf(segment)) - from;
    return ledger
        .orElseThrow()
        .batchReadUnconfirmedAsync(
            from - segment.start().frames(), (int) Math.min(available, mostFrames), maxBytes)
        .thenApply(entries -> learnSizes(frames(entries), maxBytes))
        .orTimeout(GIVE_UP_SECONDS, TimeUnit.SECONDS)
        .whenComplete((frames, failure) -> failed = failure != null);
  }

  /**
   * The last place at which a reader could begin, between two bodies; none if that is the start.
   */
  public Optional<Offset> lastBreak(QueueEnd end) throws Exception {
    for (long index = end.tail().frames() - 1; index >= 0; index--) {
      Frame frame = read(index, end, 1).get().get(0);
      if (!frame.continues()) {
        return Optional.of(frame.end());
      }
    }
    return Optional.empty();
  }

  private List<Frame> learnSizes(List<Frame> frames, long maxBytes) {
    double average = frames.stream().mapToInt(Frame::sizeBytes).average().orElseThrow();
    mostFrames = (long) Math.min(MAX_FRAMES, 1 + 2 * maxBytes / average);
    return frames;
  }

  /** A handle learns of a copy that {@link Repair} has added, but cannot read from it. */
  private boolean hasWidened(LedgerHandle handle) {
    return handle.getLedgerMetadata().getEnsembleSize() != copies;
  }

  private static List<Frame> frames(LedgerEntries entries) {
    try (entries) {
      List<Frame> frames = new ArrayList<>();
      for (LedgerEntry entry : entries) {
        frames.add(Frame.decode(entry.getEntryBytes()));
      }
      return frames;
    }
  }

  private ProblemException trimmed(long frame) {
    return new ProblemException(
        "the replica needs frames of channel %d that have been trimmed".formatted(queue),
        "It stands at frame %d, yet it had confirmed later ones: it has been restored from an old copy."
            .formatted(frame),
        "Nothing need be done: it is about to be built anew.");
  }

  @Override
  public void close() {
    ledger.ifPresent(Ledgers::release);
    ledger = Optional.empty();
  }
}
