package tidemark.node.role.gate.publish;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.log.TimedLsn;
import tidemark.core.publish.PublishProposal;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.CopyNotBuiltException;
import tidemark.node.io.replica.PromotedException;
import tidemark.node.io.replica.Replica;
import tidemark.node.io.replica.collect.OldVersionCollector;
import tidemark.node.io.replica.ddl.IndexBuilder;
import tidemark.node.io.replica.ddl.ReaderEviction;
import tidemark.node.role.gate.state.ControllerState;
import tidemark.node.role.gate.state.CopyState;
import tidemark.node.role.gate.state.LeaderTerm;
import tidemark.node.role.gate.state.RecoveryTarget;
import tidemark.node.role.gate.state.SiteState;

/** Looks after one copy: advances its consistent LSN, and removes the old row versions below it. */
public final class CopyPublisher {
  private static final Logger LOG = LoggerFactory.getLogger(CopyPublisher.class);
  private static final long CHECKPOINT_NANOS = Duration.ofMillis(50).toNanos();
  private static final long PING_NANOS = Duration.ofMillis(250).toNanos();

  private final LeaderTerm term;
  private final ControllerState controller;
  private final SiteState site;
  private final CopyState state;
  private final Replica replica;
  private Optional<TimedLsn> announced = Optional.empty();
  private Optional<TimedLsn> revealed = Optional.empty();

  public CopyPublisher(LeaderTerm term, SiteState site, CopyState state) {
    this.term = term;
    this.site = site;
    this.state = state;
    controller = term.controller();
    replica = new Replica(term.config(), state.copy(), controller.setup().queues());
  }

  /** Its thread starts now, and its work once {@code go} is open. */
  public void start(Scope scope, CountDownLatch go) {
    String subject = "publishing on " + state.copy().name();
    scope.spawn(
        subject,
        () -> {
          go.await();
          new Retry(subject, this::failed).run(this::keep);
        });
  }

  private void failed(String reason) {
    state.failed(reason);
    if (!state.copy().behindHead()) {
      site.closed();
    }
    controller.assigner().wakeAll();
    controller.assigner().reconsider();
    site.due().raise();
  }

  private void keep(Scope scope) throws Exception {
    int builds = state.awaitNotBuilding();
    PublishSession session;
    try {
      session =
          new PublishSession(scope, replica, site.site(), state.channels(), site.catalogs()::add);
    } catch (CopyNotBuiltException e) {
      state.foundEmpty(builds);
      throw e;
    } catch (PromotedException e) {
      LOG.warn("{}", e.getMessage());
      site.promoted();
      failed("it has been promoted");
      controller.cursorsChanged();
      return;
    }
    session.showDeferredViews(
        new ReaderEviction(
            Database.replica(state.copy().uri()), term.config().apply().evictAfter()));
    session.watchQuarantine(state::setQuarantined);
    if (state.copy().behindHead()) {
      session.keepSchemaMarker(state::setSchemaMarker);
    }
    state.connected(builds, session.checkpoint(PublishProposal.NONE), session.floor());
    controller.assigner().reconsider();
    announced = Optional.empty();
    revealed = Optional.empty();
    announce(session);
    if (!state.copy().behindHead() && session.isServing()) {
      site.provedCurrent();
    }
    // After the head's probes, of which there is one for each copy.
    int chore = site.copies().size() + 2 * site.copies().indexOf(state);
    Duration later = Scope.SOON.plus(term.inTurn(chore));
    scope.spawnAfterWithRetry(
        later,
        new Retry("collecting old rows on " + state.copy().name()),
        inner ->
            new OldVersionCollector(inner, replica, term.config().apply().compactWithin())
                .run(this::collectable));
    scope.spawnAfterWithRetry(
        later,
        new Retry("building indexes on " + state.copy().name()),
        inner -> new IndexBuilder(inner, replica).run());
    publish(scope, session, builds);
  }

  private void publish(Scope scope, PublishSession session, int builds)
      throws IOException, SQLException, InterruptedException {
    // Behind a head it is the head that refuses readers, and needs the proof.
    Optional<RecoveryTarget> awaited =
        state.copy().behindHead()
            ? Optional.empty()
            : Optional.of(new RecoveryTarget(scope, controller.watermarks(), term.leadership()));
    long checkpointNanos = System.nanoTime();
    for (long spokeNanos = checkpointNanos; ; state.due().await(CHECKPOINT_NANOS)) {
      state.requireSame(builds);
      long now = System.nanoTime();
      if (state.fence() < site.epoch()) {
        state.fenced(session.fence(site.epoch()));
      }
      if (now - checkpointNanos >= CHECKPOINT_NANOS && state.takeCursorsMoved()) {
        state.tookFrames(session.checkpoint(state.proposal()), controller.watermarks()::tail);
        controller.cursorsChanged();
        checkpointNanos = now;
        spokeNanos = now;
      } else if (state.isPublishDue()) {
        state.published(session.publish(state.proposal()));
        spokeNanos = now;
      } else if (now - spokeNanos >= PING_NANOS) {
        session.ping();
        spokeNanos = now;
      }
      state.watchdog().answered();
      announce(session);
      if (awaited.filter(this::mayServe).isPresent()) {
        session.serve();
        site.opened();
        awaited = Optional.empty();
        LOG.info("the replica is consistent and open for reading at {}", state.copy().uri());
      }
    }
  }

  private boolean mayServe(RecoveryTarget recoveryTarget) {
    return state.hasReached(recoveryTarget.gateOf(site.site())) && site.canShow(site.consistent());
  }

  private void announce(PublishSession session) throws SQLException {
    TimedLsn applied = state.consistent();
    if (!announced.equals(Optional.of(applied))) {
      announced = Optional.of(applied);
      controller.copyAdvanced(site);
    }
    if (state.copy().behindHead()) {
      site.due().raise();
    } else if (session.withholds()) {
      TimedLsn whole = site.publishable(applied);
      if (!revealed.equals(Optional.of(whole))) {
        controller.published(site, session.reveal(whole));
        revealed = Optional.of(whole);
      }
      site.closingIn(applied);
    } else {
      controller.published(site, applied);
    }
  }

  /**
   * A row moved by a key update may be fetched by a copy of any shard, so it stays until all have
   * passed it.
   */
  private OldVersionCollector.Bounds collectable() {
    return new OldVersionCollector.Bounds(
        site.collectable(), controller.durable().consistent().min(site.consistent().lsn()));
  }
}
