package tidemark.node.role.gate.rebuild;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import tidemark.core.gate.RecoveryPolicy;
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

  private final LeaderTerm term;
  private final ControllerState controller;
  private final SiteState site;
  private final CopyState state;
  private final CopyRebuild rebuild;

  public CopyBuilder(LeaderTerm term, SiteState site, CopyState state) {
    this.term = term;
    this.site = site;
    this.state = state;
    controller = term.controller();
    rebuild =
        new CopyRebuild(
            term.config(),
            new SchemaHistory(term.coordinator(), controller.setup()),
            term.leadership());
  }

  public void start(Scope scope) {
    scope.spawnAfterWithRetry(
        term.inTurn(0), new Retry("building " + state.copy().name(), state::notBuilt), this::watch);
  }

  private void watch(Scope unused) throws Exception {
    while (true) {
      TimedLsn before = state.consistent();
      long deadline = System.nanoTime() + SUSPICIOUS.toNanos();
      do {
        TimeUnit.NANOSECONDS.sleep(LOOK_NANOS);
      } while (!state.isEmpty() && System.nanoTime() - deadline < 0);
      // If only one channel lacks frames, the others go on taking theirs, so only the LSN counts.
      // The gate stands still too while a large transaction fills the queues.
      boolean stuck =
          before.covers(state.consistent())
              && (!before.covers(controller.watermarks().gate()) || state.hasTrouble());
      if (state.isEmpty() ? hasPeer() : stuck) {
        readFirstFrames(); // The copy may lack frames, and so may its peer.
      }
      if ((state.isEmpty() || stuck) && needsRebuild()) {
        try (Scope scope = new Scope()) {
          scope.runInterruptibly("build", () -> build(scope));
        }
      }
    }
  }

  private boolean needsRebuild() {
    RecoveryPolicy policy = controller.recoveryPolicy();
    return policy.lack(policy.copy(state.copy().name())).isPresent();
  }

  private boolean hasPeer() {
    return plan().flatMap(RecoveryPolicy.Rebuild::peer).isPresent();
  }

  private Optional<RecoveryPolicy.Rebuild> plan() {
    RecoveryPolicy policy = controller.recoveryPolicy();
    return policy.plan(policy.copy(state.copy().name()));
  }

  private void readFirstFrames() throws Exception {
    List<Long> first = new ArrayList<>();
    for (int channel : state.channels()) {
      first.add(QueueReader.firstFrame(term.coordinator(), channel));
    }
    controller.trimmedBelow(state.copy().shard(), first);
  }

  private void build(Scope scope) throws Exception {
    if (needsTableNames()) {
      rebuild.holdPlace(scope, state.copy());
    }
    Optional<RecoveryPolicy.Rebuild> plan = claim();
    if (plan.isEmpty()) {
      return;
    }
    List<CopyState> crew = plan.get().copies().stream().map(controller::stateOf).toList();
    controller.assigner().reconsider();
    boolean built = false;
    try {
      if (plan.get().peer().isPresent()) {
        fromPeer(scope, controller.stateOf(plan.get().peer().get()));
      } else {
        fromSource(scope, crew);
      }
      built = true;
    } finally {
      for (CopyState copy : crew) {
        copy.endBuilding(built);
      }
    }
  }

  /**
   * Readers connect to a single server directly, so it needs the names however it will be built. A
   * shard needs them only if its head reads it and it has no peer.
   */
  private boolean needsTableNames() {
    return !state.copy().behindHead()
        || (state.isEmpty()
            && !hasPeer()
            && site.read(state.copy().shard().number()).equals(state));
  }

  /** Choosing and claiming are one step, so that no two builders take the same copy or shard. */
  private Optional<RecoveryPolicy.Rebuild> claim() {
    synchronized (controller) {
      Optional<RecoveryPolicy.Rebuild> plan = plan();
      plan.ifPresent(
          chosen -> chosen.copies().forEach(copy -> controller.stateOf(copy).beginBuilding()));
      return plan;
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
        new RetentionPin(term, crew),
        now -> crew.forEach(copy -> copy.building("the source", now)));
  }
}
