package tidemark.node.queue;

import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Predicate;
import org.apache.bookkeeper.client.LedgerHandle;
import tidemark.core.log.CorruptException;
import tidemark.core.log.Frame;
import tidemark.core.log.Offset;
import tidemark.node.cluster.Coordinator;
import tidemark.node.cluster.DeposedException;

/** A chain that one capture attempt has claimed. Each change is a compare-and-set. */
final class OwnedChain {
  static final String FOLDER = "/queues";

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
    chain = new Chain(attempt, found.value().segments(), found.value().dropped());
    version =
        ledgers
            .coordinator()
            .replace(path, found.version(), chain)
            .orElseThrow(() -> new DeposedException("capture"));
  }

  static String path(int queue) {
    return FOLDER + "/" + queue;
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

  synchronized Chain.Segment extend(long ledger, Offset start) throws Exception {
    store(chain.plus(ledger, start));
    return chain.last().orElseThrow();
  }

  /**
   * A ledger leaves the chain before it is deleted, since the next attempt reads all manifests that
   * the chain names. It stays listed as dropped until then, so that a crash leaves none behind.
   */
  void trim(Predicate<Offset> finished) throws Exception {
    List<Long> dropped;
    synchronized (this) {
      Chain shorter = chain.trimmed(finished);
      if (!shorter.equals(chain)) {
        store(shorter);
      }
      dropped = chain.dropped();
    }
    for (long ledger : dropped) {
      ledgers.delete(ledger);
    }
    synchronized (this) {
      // Stored with the next change: deleting twice does no harm.
      chain = chain.without(dropped);
    }
  }

  /** A change of our own may have been stored though its answer was lost. This one replaces it. */
  private void store(Chain next) throws Exception {
    Coordinator coordinator = ledgers.coordinator();
    OptionalInt stored = coordinator.replace(path, version, next);
    while (stored.isEmpty()) {
      Coordinator.Versioned<Chain> found = coordinator.readOrCreate(path, Chain.EMPTY, Chain.class);
      if (found.value().attempt() != next.attempt()) {
        throw new DeposedException("capture");
      }
      stored = coordinator.replace(path, found.version(), next);
    }
    version = stored.getAsInt();
    chain = next;
  }
}
