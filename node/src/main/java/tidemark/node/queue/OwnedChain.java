package tidemark.node.queue;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.bookkeeper.client.LedgerHandle;
import tidemark.core.log.CorruptException;
import tidemark.core.log.Frame;
import tidemark.core.log.Offset;
import tidemark.node.cluster.Coordinator;
import tidemark.node.cluster.DeposedException;

/** A chain that one capture attempt has claimed. Each change is a compare-and-set. */
final class OwnedChain {
  private final Ledgers ledgers;
  private final String path;
  private Chain chain;
  private int version;

  OwnedChain(Ledgers ledgers, int queue, long attempt) throws Exception {
    this.ledgers = ledgers;
    path = path(queue);
    Coordinator.Versioned<Chain> found =
        ledgers.coordinator().readOrCreate(path, Chain.EMPTY, Chain.class);
    if (found.value().attempt() >= attempt) {
      throw new DeposedException("capture");
    }
    version = found.version();
    store(new Chain(attempt, found.value().segments()));
  }

  static String path(int queue) {
    return "/queues/" + queue;
  }

  /** Fences the last ledger, and returns where the queue ends, if it has ever had a ledger. */
  synchronized Optional<Offset> fence(int queue) throws Exception {
    if (chain.last().isEmpty()) {
      return Optional.empty();
    }
    Chain.Segment last = chain.last().get();
    try (LedgerHandle ledger = ledgers.fence(last.ledger())) {
      long entry = ledger.getLastAddConfirmed();
      if (entry < 0) {
        return Optional.of(last.start());
      }
      Frame frame = Frame.decode(ledger.readEntries(entry, entry).nextElement().getEntry());
      if (frame.queue() != queue || frame.start().frames() != last.start().frames() + entry) {
        throw new CorruptException("queue " + queue, "Its last frame is out of place.");
      }
      return Optional.of(frame.end());
    }
  }

  synchronized Chain chain() {
    return chain;
  }

  /** Returns the new segment's number. */
  synchronized long extend(long ledger, Offset start) throws Exception {
    Chain before = chain;
    store(chain.plus(ledger, start));
    for (Chain.Segment segment : before.segments()) {
      if (!chain.segments().contains(segment)) {
        ledgers.delete(segment.ledger());
      }
    }
    return chain.lastNumber();
  }

  /** Ledgers go first, so that a crash in between leaves none behind. */
  void trim(Predicate<Offset> finished) throws Exception {
    Chain before = chain();
    List<Chain.Segment> dropped = new ArrayList<>(before.segments());
    dropped.removeAll(before.trimmed(finished).segments());
    if (dropped.isEmpty()) {
      return;
    }
    for (Chain.Segment segment : dropped) {
      ledgers.delete(segment.ledger());
    }
    synchronized (this) {
      store(
          new Chain(
              chain.attempt(),
              chain.segments().stream().filter(s -> !dropped.contains(s)).toList()));
    }
  }

  private void store(Chain next) throws Exception {
    version =
        ledgers
            .coordinator()
            .replace(path, version, next)
            .orElseThrow(() -> new DeposedException("capture"));
    chain = next;
  }
}
