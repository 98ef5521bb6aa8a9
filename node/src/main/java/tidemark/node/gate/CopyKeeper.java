package tidemark.node.gate;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.log.Moment;
import tidemark.node.queue.QueueReader;
import tidemark.node.replica.Collector;
import tidemark.node.replica.PublishSession;
import tidemark.node.replica.Replica;
import tidemark.node.replica.UnbuiltException;
import tidemark.node.setup.Rebuild;
import tidemark.node.task.Retry;
import tidemark.node.task.Scope;

/**
 * Looks after one copy: moves its consistent LSN, collects behind it, and rebuilds it if need be.
 */
final class CopyKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(CopyKeeper.class);
  private static final long CHECKPOINT_NANOS = Duration.ofMillis(50).toNanos();
  private static final long PING_NANOS = Duration.ofMillis(250).toNanos();
  private static final Duration SUSPICIOUS = Duration.ofSeconds(2);

  private final Term term;
  private final Hub hub;
  private final SiteState site;
  private final CopyState state;
  private final Replica replica;
  private volatile boolean needsRebuild;

  CopyKeeper(Term term, SiteState site, CopyState state) {
    this.term = term;
    this.site = site;
    this.state = state;
    hub = term.hub();
    replica = new Replica(term.config(), state.copy(), hub.setup().queues());
  }

  void start(Scope scope) {
    scope.keep(new Retry("publishing on " + state.copy().name(), this::failed), this::keep);
  }

  private void failed(String reason) {
    state.failed(reason);
    hub.placer().reconsider();
    site.due().raise();
  }

  private void keep(Scope scope) throws Exception {
    if (needsRebuild) {
      needsRebuild = false; // Whoever is found there next time is judged anew.
      rebuild(scope);
    }
    PublishSession session;
    try {
      session = new PublishSession(scope, replica);
    } catch (UnbuiltException e) {
      rebuild(scope);
      session = new PublishSession(scope, replica);
    }
    state.connected(session.checkpoint());
    hub.placer().reconsider();
    announce();
    scope.keep(
        new Retry("collecting old rows on " + state.copy().name()),
        inner -> new Collector(inner, replica, hub.setup().catalog()).run(this::collectable));
    scope.keep(new Retry("watching " + state.copy().name()), unused -> watchForTrimming(scope));
    publish(session, new Proof(scope, hub.intake(), term.leadership()));
  }

  private void publish(PublishSession session, Proof proof)
      throws SQLException, InterruptedException {
    boolean closed = !state.copy().behindHead();
    long checkpointNanos = System.nanoTime();
    for (long spokeNanos = checkpointNanos; ; state.due().await(CHECKPOINT_NANOS)) {
      long now = System.nanoTime();
      if (state.fence() < site.epoch()) {
        state.fenced(session.fence(site.epoch()));
      }
      if (now - checkpointNanos >= CHECKPOINT_NANOS && state.takeCursorsMoved()) {
        state.checkpointed(session.checkpoint());
        hub.cursorsChanged();
        checkpointNanos = now;
        spokeNanos = now;
      } else if (state.isPublishDue()) {
        state.published(session.publish());
        spokeNanos = now;
      } else if (now - spokeNanos >= PING_NANOS) {
        session.ping();
        spokeNanos = now;
      }
      announce();
      if (closed && state.mayServe(proof)) {
        session.serve();
        closed = false;
        LOG.info("the replica is consistent and open for reading at {}", state.copy().uri());
      }
    }
  }

  private void announce() {
    if (state.copy().behindHead()) {
      site.due().raise();
    } else {
      hub.published(site, state.consistent());
    }
  }

  /** A handover may be fetched by a copy of any shard, so it stays until all have passed it. */
  private Collector.Bounds collectable() {
    return new Collector.Bounds(site.collectable(), hub.durable().consistent());
  }

  /** A copy that was given up, or has come back with an old disk, may need frames that are gone. */
  private void watchForTrimming(Scope connection) throws Exception {
    while (!needsRebuild) {
      Moment before = state.consistent();
      Thread.sleep(SUSPICIOUS.toMillis());
      // Judged by its LSN alone: if only one channel lacks frames, the others go on taking theirs.
      boolean leftBehind =
          before.covers(state.consistent())
              && hub.peerOf(state.copy()).filter(peer -> peer.isAheadOf(state)).isPresent();
      needsRebuild = leftBehind && isTrimmed();
    }
    connection.fail(new IOException("the queues no longer hold the frames that it needs"));
  }

  private boolean isTrimmed() throws Exception {
    long[] first = new long[state.channels().size()];
    for (int i = 0; i < first.length; i++) {
      first[i] = QueueReader.firstFrame(term.coordinator(), state.channels().get(i));
    }
    // Read last: frames are trimmed only behind cursors that we knew by then.
    List<Long> cursors = state.checkpoint().orElseThrow().frames();
    return IntStream.range(0, first.length).anyMatch(i -> cursors.get(i) < first[i]);
  }

  private void rebuild(Scope parent) throws Exception {
    Optional<CopyState> peer = hub.peerOf(state.copy());
    Rebuild rebuild = new Rebuild(term.config(), hub.setup(), state.copy());
    try (Scope scope = parent.own(new Scope())) {
      if (peer.isEmpty()) {
        if (state.copy().behindHead() && site.read(state.copy().shard().number()).equals(state)) {
          rebuild.holdPlace(scope);
        }
        throw new IOException(
            "it has to be built, and no other copy of its shard is there to build it from");
      }
      state.building(peer.get().checkpoint().orElseThrow());
      hub.placer().reconsider();
      rebuild.from(scope, peer.get().copy(), term.leadership());
    }
    state.content();
  }
}
