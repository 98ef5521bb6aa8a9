package tidemark.node.role.gate.rebuild;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import tidemark.core.log.TimedLsn;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;
import tidemark.node.bootstrap.setup.SchemaHistory;
import tidemark.node.io.queue.QueueReader;
import tidemark.node.role.gate.state.ControllerState;
import tidemark.node.role.gate.state.CopyState;
import tidemark.node.role.gate.state.LeaderTerm;
import tidemark.node.role.gate.state.SiteState;

/**
 * Rebuilds a copy when the queues cannot bring it up to date: from a peer (another copy of its
 * shard), or else from the source.
 */
public final class CopyBuilder {
  private static final Duration SUSPICIOUS = Duration.ofSeconds(2);
  private static final long LOOK_NANOS = Duration.ofMillis(100).toNanos();

  /** How long to wait for a peer that is down, to avoid loading the source. */
  private static final Duration PEER_PATIENCE = Duration.ofSeconds(10);

  /** What a copy can be missing. */
  private enum Lack {
    ROWS,
    /**
     * The copy was dropped from retention, or has come back with an old disk, and the queues have
     * been trimmed.
     */
    FRAMES,
    /**
     * The copy waits for a moved row from a shard that has skipped that key update, or already
     * removed the row.
     */
    HANDOVER
  }

  private final LeaderTerm term;
  private final ControllerState controller;
  private final SiteState site;
  private final CopyState state;
  private final CopyRebuild rebuild;

  public CopyBuilder(LeaderTerm term, SiteState site, CopyState state) {
    this.term = term;
    this.site = site;
    this.state = state;
    controller = term.hub();
    rebuild =
        new CopyRebuild(
            term.config(),
            new SchemaHistory(term.coordinator(), controller.setup()),
            term.leadership());
  }

  public void start(Scope scope) {
    scope.keepAfter(
        term.inTurn(0), new Retry("building " + state.copy().name(), state::notBuilt), this::watch);
  }

  private void watch(Scope unused) throws Exception {
    while (true) {
      TimedLsn before = state.consistent();
      long deadline = System.nanoTime() + SUSPICIOUS.toNanos();
      do {
        TimeUnit.NANOSECONDS.sleep(LOOK_NANOS);
      } while (!state.isEmpty() && System.nanoTime() - deadline < 0);
      // Judged by its LSN alone: if only one channel lacks frames, the others go on taking theirs.
      boolean stuck =
          before.covers(state.consistent()) && !before.covers(controller.intake().gate());
      Optional<Lack> lack = state.isEmpty() || stuck ? lack(state) : Optional.empty();
      if (lack.isPresent()) {
        try (Scope scope = new Scope()) {
          scope.runAside("build", () -> build(scope, lack.get()));
        }
      }
    }
  }

  private Optional<Lack> lack(CopyState copy) throws Exception {
    if (copy.phase() != CopyState.Phase.FOLLOWING) {
      return Optional.of(Lack.ROWS).filter(rows -> copy.isEmpty());
    } else if (isTrimmed(copy)) {
      return Optional.of(Lack.FRAMES);
    }
    return Optional.of(Lack.HANDOVER).filter(row -> copy.awaitsHandoverBelow(site.floor()));
  }

  private boolean isTrimmed(CopyState copy) throws Exception {
    long[] first = new long[copy.channels().size()];
    for (int i = 0; i < first.length; i++) {
      first[i] = QueueReader.firstFrame(term.coordinator(), copy.channels().get(i));
    }
    // Read last: frames are trimmed only behind cursors that we knew by then.
    List<Long> cursors = copy.checkpoint().orElseThrow().frames();
    return IntStream.range(0, first.length).anyMatch(i -> cursors.get(i) < first[i]);
  }

  private void build(Scope scope, Lack lack) throws Exception {
    Optional<CopyState> peer = controller.peerOf(state.copy());
    if (peer.isPresent()
        && lack(peer.get()).isEmpty()
        && (lack != Lack.HANDOVER || peer.get().isAheadOf(state))) {
      claiming(() -> List.of(state), crew -> fromPeer(scope, peer.get()));
      return;
    }
    if (lack == Lack.ROWS && site.read(state.copy().shard().number()).equals(state)) {
      rebuild.holdPlace(scope, state.copy());
    }
    claiming(() -> crew(lack), crew -> fromSource(scope, crew));
  }

  /**
   * The copies to fill from one snapshot of the source; none if it is better to wait. A shard that
   * is filled at a later LSN than the others never passes them the rows that key updates moved up
   * to that LSN. So if such a row is needed, the whole site must start from the same LSN.
   */
  private List<CopyState> crew(Lack lack) {
    if (controller.othersLike(state.copy()).stream().anyMatch(CopyBuilder::maySoonBePeer)) {
      return List.of();
    }
    List<CopyState> crew = new ArrayList<>(List.of(state));
    for (int shard = 0; shard < site.site().shards(); shard++) {
      List<CopyState> copies = site.copiesOf(shard);
      if (!copies.contains(state)
          && (lack == Lack.HANDOVER || copies.stream().allMatch(CopyState::isEmpty))) {
        Optional<CopyState> one =
            copies.stream()
                .filter(copy -> copy.isEmpty() || copy.phase() == CopyState.Phase.FOLLOWING)
                .findFirst();
        if (one.isEmpty() && lack == Lack.HANDOVER) {
          return List.of();
        }
        one.ifPresent(crew::add);
      }
    }
    return crew;
  }

  private static boolean maySoonBePeer(CopyState other) {
    return other.phase() == CopyState.Phase.BUILDING
        || (!other.isEmpty() && other.isAwayForLessThan(PEER_PATIENCE));
  }

  private interface Work {
    void build(List<CopyState> crew) throws Exception;
  }

  /** Choosing and claiming are one step, so that no two builders take the same copy or shard. */
  private void claiming(Supplier<List<CopyState>> choice, Work work) throws Exception {
    List<CopyState> crew;
    synchronized (controller) {
      crew = choice.get();
      if (crew.isEmpty() || crew.stream().anyMatch(c -> c.phase() == CopyState.Phase.BUILDING)) {
        return;
      }
      crew.forEach(CopyState::beginBuilding);
    }
    controller.placer().reconsider();
    boolean built = false;
    try {
      work.build(crew);
      built = true;
    } finally {
      for (CopyState copy : crew) {
        copy.endBuilding(built);
      }
    }
  }

  private void fromPeer(Scope scope, CopyState peer) throws Exception {
    state.hold(peer.checkpoint().orElseThrow());
    rebuild.fromPeer(scope, state.copy(), peer.copy(), now -> state.building("a peer", now));
  }

  private void fromSource(Scope scope, List<CopyState> crew) throws Exception {
    rebuild.fromSource(
        scope,
        crew.stream().map(CopyState::copy).toList(),
        new RetentionPin(term, site, crew),
        now -> crew.forEach(copy -> copy.building("the source", now)));
  }
}
