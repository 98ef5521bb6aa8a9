package tidemark.node.io.queue;

import com.google.common.collect.Sets;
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
 * Tracks the bookies as ZooKeeper last listed them, and those that have left recently. Public
 * because BookKeeper instantiates it by name, to place new ledgers.
 *
 * <p>Ledgers are placed round-robin on fixed groups of bookies. The gate waits for every ledger,
 * and a ledger stalls whenever two of its bookies pause at once. With random placement, any two
 * bookies would share some ledger.
 *
 * <p>If no spare bookie is available, a new ledger includes one that has left. That bookie can then
 * acknowledge frames as soon as it is back, which may be just when the next one is restarted.
 */
public final class LedgerPlacementPolicy extends RackawareEnsemblePlacementPolicy {
  /**
   * Every frame is sent to each bookie of its ledger, so a bookie that stays down this long is
   * forgotten.
   */
  private static final long MEMORY_NANOS = Duration.ofMinutes(10).toNanos();

  /** The label of a ledger that may be placed on bookies whose disks are full. */
  static final String EVEN_IF_FULL = "tidemark.even-if-full";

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
      int size,
      int replicationFactor,
      int acknowledged,
      Map<String, byte[]> label,
      Set<BookieId> excluded)
      throws BKNotEnoughBookiesException {
    List<BookieId> absent = absent();
    Set<BookieId> usable = label.containsKey(EVEN_IF_FULL) ? Sets.union(writable, full) : writable;
    int present = Math.min(size, usable.size());
    if (present < acknowledged || present + absent.size() < size) {
      throw new BKNotEnoughBookiesException();
    }
    List<BookieId> nodes = nextGroup(size, present, usable);
    nodes.addAll(absent.subList(0, size - present));
    return PlacementResult.of(nodes, PlacementPolicyAdherence.MEETS_STRICT);
  }

  /** A bookie that is down keeps its position, so the other groups stay as they are. */
  private List<BookieId> nextGroup(int size, int wanted, Set<BookieId> usable) {
    List<BookieId> ring = all().stream().sorted(Comparator.comparing(BookieId::toString)).toList();
    int first = (int) ((long) Math.floorMod(placed++, ring.size()) * size % ring.size());
    return IntStream.range(first, first + ring.size())
        .mapToObj(place -> ring.get(place % ring.size()))
        .filter(usable::contains)
        .limit(wanted)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  public synchronized Set<BookieId> writable() {
    return writable;
  }

  /** A bookie registers as read-only while its disk is down to the reserve. */
  synchronized Set<BookieId> full() {
    return full;
  }

  /** Every bookie that may answer a read. */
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
