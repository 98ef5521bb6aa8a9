package tidemark.node.queue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.bookkeeper.client.BKException.BKNotEnoughBookiesException;
import org.apache.bookkeeper.client.RackawareEnsemblePlacementPolicy;
import org.apache.bookkeeper.net.BookieId;

/**
 * The queue nodes as coordination last listed them, and those that have left lately. Public because
 * BookKeeper makes it by name, to place new ledgers.
 *
 * <p>If no spare node is at hand, a new ledger names one that has left. It can then acknowledge
 * frames the moment that it is back, which may be the moment that the next is restarted.
 */
public final class Register extends RackawareEnsemblePlacementPolicy {
  /** Each frame is offered to a node that is named, so one that stays away is forgotten. */
  private static final long MEMORY_NANOS = Duration.ofMinutes(10).toNanos();

  private final Map<BookieId, Long> leftAtNanos = new HashMap<>();
  private Set<BookieId> writable = Set.of();
  private Set<BookieId> full = Set.of();

  @Override
  public synchronized Set<BookieId> onClusterChanged(
      Set<BookieId> nowWritable, Set<BookieId> nowFull) {
    writable.forEach(node -> leftAtNanos.put(node, System.nanoTime()));
    writable = Set.copyOf(nowWritable);
    full = Set.copyOf(nowFull);
    leftAtNanos.keySet().removeIf(node -> writable.contains(node) || full.contains(node));
    return super.onClusterChanged(nowWritable, nowFull);
  }

  @Override
  public synchronized PlacementResult<List<BookieId>> newEnsemble(
      int size, int copies, int acknowledged, Map<String, byte[]> label, Set<BookieId> excluded)
      throws BKNotEnoughBookiesException {
    List<BookieId> absent = absent();
    int present = Math.min(size, writable().size());
    if (present < acknowledged || present + absent.size() < size) {
      throw new BKNotEnoughBookiesException();
    }
    List<BookieId> nodes =
        new ArrayList<>(
            super.newEnsemble(present, present, acknowledged, label, excluded).getResult());
    nodes.addAll(absent.subList(0, size - present));
    return PlacementResult.of(nodes, PlacementPolicyAdherence.MEETS_STRICT);
  }

  synchronized Set<BookieId> writable() {
    return writable;
  }

  /** A queue node registers as read-only while its disk is down to the reserve. */
  synchronized Set<BookieId> full() {
    return full;
  }

  /** Every node that may answer a read. */
  synchronized List<BookieId> all() {
    return Stream.of(writable, full, absent()).flatMap(nodes -> nodes.stream()).toList();
  }

  /** The latest to leave comes first. */
  private synchronized List<BookieId> absent() {
    long now = System.nanoTime();
    leftAtNanos.values().removeIf(left -> now - left > MEMORY_NANOS);
    return leftAtNanos.keySet().stream()
        .sorted(Comparator.comparingLong(node -> now - leftAtNanos.get(node)))
        .toList();
  }
}
