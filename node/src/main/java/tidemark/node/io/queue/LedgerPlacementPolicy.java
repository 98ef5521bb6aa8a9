package tidemark.node.io.queue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.bookkeeper.client.BKException.BKNotEnoughBookiesException;
import org.apache.bookkeeper.client.RackawareEnsemblePlacementPolicy;
import org.apache.bookkeeper.net.BookieId;

/**
 * The queue nodes as coordination last listed them, and those that have left lately. Public because
 * BookKeeper makes it by name, to place new ledgers.
 *
 * <p>Ledgers go round fixed groups of nodes. The gate waits for every ledger, and a ledger waits
 * whenever two of its nodes pause at once. Placed at random, some ledger has any two nodes.
 *
 * <p>If no spare node is at hand, a new ledger names one that has left. It can then acknowledge
 * frames the moment that it is back, which may be the moment that the next is restarted.
 */
public final class LedgerPlacementPolicy extends RackawareEnsemblePlacementPolicy {
  /** Each frame is offered to a node that is named, so one that stays away is forgotten. */
  private static final long MEMORY_NANOS = Duration.ofMinutes(10).toNanos();

  private final Map<BookieId, Long> leftAtNanos = new HashMap<>();
  private Set<BookieId> writable = Set.of();
  private Set<BookieId> full = Set.of();
  private int placed = ThreadLocalRandom.current().nextInt(1 << 16);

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
    List<BookieId> nodes = nextGroup(size, present);
    nodes.addAll(absent.subList(0, size - present));
    return PlacementResult.of(nodes, PlacementPolicyAdherence.MEETS_STRICT);
  }

  /** A node that is away keeps its place, so the other groups stay as they are. */
  private List<BookieId> nextGroup(int size, int wanted) {
    List<BookieId> ring = all().stream().sorted(Comparator.comparing(BookieId::toString)).toList();
    int first = (int) ((long) Math.floorMod(placed++, ring.size()) * size % ring.size());
    return IntStream.range(first, first + ring.size())
        .mapToObj(place -> ring.get(place % ring.size()))
        .filter(writable::contains)
        .limit(wanted)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  public synchronized Set<BookieId> writable() {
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
