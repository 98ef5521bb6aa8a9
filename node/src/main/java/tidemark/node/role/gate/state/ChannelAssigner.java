package tidemark.node.role.gate.state;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.controller.Assignment;
import tidemark.core.gate.CopyPhase;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.task.Signal;

/**
 * Divides the copies' channels among the apply nodes that have a link, and again whenever one joins
 * or leaves. The {@link ApplyNodeRoster} says which nodes a copy gets.
 */
public final class ChannelAssigner {
  private static final Logger LOG = LoggerFactory.getLogger(ChannelAssigner.class);

  /**
   * Nodes tend to join together, as after a change of gate, and each new assignment restarts its
   * workers.
   */
  private static final Duration SETTLE = Duration.ofMillis(50);

  /**
   * A new gate takes longer with many links, and so waits this many report intervals for the next
   * one.
   */
  private static final int ARRIVAL_ROUNDS = 10;

  private static final int FEWEST_CONNECTIONS = 2;

  /** An apply node, for as long as its link lasts. */
  final class Seat implements AutoCloseable {
    private final NodeConfig node;
    private final Signal changed = new Signal();
    private final Map<String, Assignment> planned = new HashMap<>();

    /** Replaced as a whole: a node would stop an assignment that was missing even for a moment. */
    private volatile Optional<List<Assignment>> placements = Optional.empty();

    private Seat(NodeConfig node) {
      this.node = node;
    }

    List<Assignment> placements() {
      return placements.orElse(List.of());
    }

    boolean isPlaced() {
      return placements.isPresent();
    }

    Signal changed() {
      return changed;
    }

    @Override
    public void close() {
      seats.remove(this);
      stale.raise();
    }
  }

  private final Config config;
  private final List<SiteState> sites;

  /**
   * One for each link. A node's dead link may be served after its live one, and must not oust it.
   */
  private final List<Seat> seats = new CopyOnWriteArrayList<>();

  private final Map<CopyState, List<Seat>> crews = new HashMap<>();
  private final Signal stale = new Signal();

  ChannelAssigner(Config config, List<SiteState> sites) {
    this.config = config;
    this.sites = sites;
  }

  Seat join(String node) {
    Seat seat = new Seat(config.member(node));
    seats.add(seat);
    stale.raise();
    return seat;
  }

  /** A copy has begun or finished being built. */
  public void reconsider() {
    stale.raise();
  }

  /** {@code epochs} gives a higher number each time. */
  public void run(Callable<Long> epochs) throws Exception {
    for (awaitArrivals(); ; awaitChange()) {
      List<Seat> present = List.copyOf(seats);
      Map<CopyState, List<Seat>> wanted = new LinkedHashMap<>();
      sites.forEach(site -> wanted.putAll(crews(site, present)));
      if (!wanted.equals(crews)) {
        long epoch = epochs.call();
        wanted.keySet().forEach(copy -> place(copy, wanted, epoch));
      }
      present.forEach(seat -> seat.placements = Optional.of(List.copyOf(seat.planned.values())));
      wakeAll();
    }
  }

  /**
   * Waits until all nodes have joined, or no more are joining. Otherwise the copies of a node that
   * is only late would be taken from it, and given back a moment later.
   */
  private void awaitArrivals() throws InterruptedException {
    int all = config.membersWith(NodeConfig.Role.APPLY).size();
    long patience = Math.max(SETTLE.toNanos(), ARRIVAL_ROUNDS * config.reportInterval().toNanos());
    long most = 0;
    for (long latestNanos = System.nanoTime(); ; stale.await(SETTLE.toNanos())) {
      long here = seats.stream().map(seat -> seat.node).distinct().count();
      latestNanos = here > most || here == 0 ? System.nanoTime() : latestNanos;
      most = Math.max(most, here);
      if (here == all || System.nanoTime() - latestNanos >= patience) {
        return;
      }
    }
  }

  private void awaitChange() throws InterruptedException {
    stale.await(Long.MAX_VALUE / 2);
    Thread.sleep(SETTLE.toMillis());
  }

  private Map<CopyState, List<Seat>> crews(SiteState site, List<Seat> present) {
    Optional<String> name = Optional.of(site.site().name());
    List<NodeConfig> all = config.membersWith(NodeConfig.Role.APPLY);
    boolean hasOwn = all.stream().anyMatch(node -> node.site().equals(name));
    List<NodeConfig> nodes =
        all.stream().filter(node -> node.site().equals(hasOwn ? name : Optional.empty())).toList();
    Map<String, Seat> latest = new HashMap<>();
    present.forEach(seat -> latest.put(seat.node.name(), seat));
    Map<Copy, List<NodeConfig>> crews =
        new ApplyNodeRoster(site.site().copies(), nodes).crews(latest.keySet());
    Map<CopyState, List<Seat>> wanted = new LinkedHashMap<>();
    for (CopyState copy : site.copies()) {
      List<NodeConfig> crew =
          copy.phase() == CopyPhase.BUILDING ? List.of() : crews.get(copy.copy());
      wanted.put(copy, crew.stream().map(node -> latest.get(node.name())).toList());
    }
    return wanted;
  }

  /**
   * Neighbouring channels mostly carry one table, so they are assigned round-robin to spread its
   * bursts.
   */
  private void place(CopyState copy, Map<CopyState, List<Seat>> wanted, long epoch) {
    List<Seat> crew = wanted.get(copy);
    List<Seat> before = crews.getOrDefault(copy, List.of());
    crews.put(copy, crew);
    if (crew.equals(before)) {
      return;
    }
    String name = copy.copy().name();
    before.forEach(seat -> seat.planned.remove(name));
    int count = copy.channels().size();
    for (int i = 0; i < crew.size(); i++) {
      Seat seat = crew.get(i);
      List<Integer> channels =
          IntStream.iterate(i, nth -> nth < count, nth -> nth + crew.size())
              .mapToObj(copy.channels()::get)
              .toList();
      // Shared both ways: the copy's connections among its nodes, a node's memory among its copies.
      long sharers =
          Math.max(crew.size(), wanted.values().stream().filter(c -> c.contains(seat)).count());
      int all = config.apply().connections();
      int lanes = Math.max(Math.min(all, FEWEST_CONNECTIONS), (int) (all / sharers));
      if (!channels.isEmpty()) {
        seat.planned.put(
            name, new Assignment(name, epoch, channels, Math.min(lanes, channels.size())));
      }
    }
    LOG.info(
        "the channels of {} are applied by {}",
        name,
        crew.stream().map(seat -> seat.node.name()).toList());
  }

  public void wakeAll() {
    seats.forEach(seat -> seat.changed.raise());
  }

  /** The node that applies each of the copy's channels, if one does. */
  public Map<Integer, String> nodesOf(Copy copy) {
    Map<Integer, String> nodes = new HashMap<>();
    for (Seat seat : seats) {
      seat.placements().stream()
          .filter(placed -> placed.copy().equals(copy.name()))
          .forEach(placed -> placed.channels().forEach(c -> nodes.put(c, seat.node.name())));
    }
    return nodes;
  }

  /** How many channels each node with a link applies, to all copies. */
  public Map<String, Integer> loads() {
    Map<String, Integer> loads = new HashMap<>();
    for (Seat seat : seats) {
      int channels = seat.placements().stream().mapToInt(placed -> placed.channels().size()).sum();
      loads.merge(seat.node.name(), channels, Math::max);
    }
    return loads;
  }
}
