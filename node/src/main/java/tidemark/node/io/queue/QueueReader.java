package tidemark.node.io.queue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.proto.checksum.DigestManager;
import tidemark.core.ProblemException;
import tidemark.core.log.Frame;
import tidemark.core.log.QueueEnd;
import tidemark.core.log.QueueOffset;
import tidemark.node.base.task.Retry;
import tidemark.node.io.cluster.ZooKeeperSession;

/**
 * Reads one queue, for one thread at a time. It asks only for frames that the writer has reported
 * as acknowledged, so it need not wait for BookKeeper to pass that news along with the next entry.
 * It opens no ledger either, which would have it wait for ZooKeeper.
 */
public final class QueueReader {
  private static final int MAX_FRAMES = 2000;

  /** {@code nodes} is a hint at which bookies have the ledger. It is used once it has arrived. */
  private record Opened(
      long ledger, DigestManager digest, CompletableFuture<List<BookieId>> nodes) {}

  private final LedgerClient ledgers;
  private final int queue;
  private final UnreadSegments unread = new UnreadSegments();
  private volatile Optional<Opened> opened = Optional.empty();
  private volatile Optional<BookieId> lastToAnswer = Optional.empty();

  public QueueReader(LedgerClient ledgers, int queue) {
    this.ledgers = ledgers;
    this.queue = queue;
  }

  /** The index of the oldest frame that the queue still holds. */
  public static long firstFrame(ZooKeeperSession zooKeeper, int queue) throws Exception {
    return zooKeeper
        .read(ClaimedLedgerChain.path(queue), LedgerChain.class)
        .flatMap(chain -> chain.segments().stream().findFirst())
        .map(segment -> segment.start().frames())
        .orElse(0L);
  }

  /** At least one frame from index {@code from} on, and more within about {@code maxBytes}. */
  public CompletableFuture<List<Frame>> read(long from, QueueEnd end, long maxBytes)
      throws Exception {
    unread.announced(end.segment());
    if (unread.moveTo(from).isEmpty()) {
      unread.complete(
          ledgers
              .coordinator()
              .read(ClaimedLedgerChain.path(queue), LedgerChain.class)
              .orElseThrow());
    }
    QueueEnd.Segment segment = unread.moveTo(from).orElseThrow(() -> trimmed(from));
    Opened ledger = open(segment.ledger());
    int frames = (int) Math.min(MAX_FRAMES, Math.min(end.tail().frames(), unread.end()) - from);
    LedgerRead.Range range =
        new LedgerRead.Range(
            segment.ledger(), ledger.digest(), from - segment.firstFrame(), frames, maxBytes);
    return LedgerRead.start(ledgers.reads(), range, nodesToAsk(ledger))
        .whenComplete(this::recordAnswer)
        .exceptionallyCompose(this::explain)
        .thenApply(answer -> answer.entries().stream().map(Frame::decode).toList());
  }

  /**
   * The last offset at which a reader could begin, outside any body that spans frames; none if that
   * is the start.
   */
  public Optional<QueueOffset> lastFrameBoundary(QueueEnd end) throws Exception {
    for (long index = end.tail().frames() - 1; index >= 0; index--) {
      if (index < end.segment().firstFrame()) {
        Optional<QueueOffset> known = ledgerAtBoundary(index + 1);
        if (known.isPresent()) {
          return known;
        }
      }
      Frame frame = read(index, end, 1).get().get(0);
      if (!frame.continues()) {
        return Optional.of(frame.end());
      }
    }
    return Optional.empty();
  }

  /** The start of a ledger that begins with this frame. The one before it may have been trimmed. */
  private Optional<QueueOffset> ledgerAtBoundary(long frame) throws Exception {
    return ledgers.coordinator().read(ClaimedLedgerChain.path(queue), LedgerChain.class).stream()
        .flatMap(chain -> chain.segments().stream())
        .filter(segment -> segment.atBoundary() && segment.start().frames() == frame)
        .map(LedgerChain.Segment::start)
        .findAny();
  }

  private Opened open(long ledger) throws Exception {
    Optional<Opened> same = opened.filter(last -> last.ledger() == ledger);
    if (same.isPresent()) {
      return same.get();
    }
    Opened fresh = new Opened(ledger, LedgerClient.digest(ledger), ledgers.nodesOf(ledger));
    opened = Optional.of(fresh);
    return fresh;
  }

  /** Readers begin at different bookies, and each stays with the one that serves it. */
  private List<BookieId> nodesToAsk(Opened ledger) throws Exception {
    List<BookieId> named = ledger.nodes().getNow(List.of());
    List<BookieId> nodes = new ArrayList<>(named.isEmpty() ? ledgers.register().all() : named);
    int first = lastToAnswer.map(nodes::indexOf).orElse(-1);
    Collections.rotate(nodes, first < 0 ? queue : -first);
    return nodes;
  }

  private CompletableFuture<LedgerRead.Answer> explain(Throwable failure) {
    return CompletableFuture.failedFuture(
        Retry.unwrap(failure) instanceof LedgerRead.DamagedException damage
            ? ledgers.damaged(queue, damage)
            : failure);
  }

  private void recordAnswer(LedgerRead.Answer answer, Throwable failure) {
    if (failure == null) {
      lastToAnswer = Optional.of(answer.node());
    } else {
      opened = Optional.empty(); // The ledger may have moved to other bookies.
    }
  }

  private ProblemException trimmed(long frame) {
    return new ProblemException(
        "the replica needs frames of channel %d that have been trimmed".formatted(queue),
        "The replica is at frame %d. Either it was given up after making no progress, or it has been restored from an old backup."
            .formatted(frame),
        "Nothing to do: Tidemark rebuilds the replica automatically.");
  }
}
