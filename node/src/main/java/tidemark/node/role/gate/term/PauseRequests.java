package tidemark.node.role.gate.term;

import java.util.Optional;
import org.apache.zookeeper.KeeperException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.controller.Action;
import tidemark.core.controller.Event;
import tidemark.core.controller.Pause;
import tidemark.core.log.Lsn;
import tidemark.node.io.cluster.Message;
import tidemark.node.io.cluster.ZooKeeperSession;

/**
 * Answers {@code tidemark pause} and {@code resume}, and keeps the pause in ZooKeeper for later
 * terms.
 */
public final class PauseRequests {
  private static final Logger LOG = LoggerFactory.getLogger(PauseRequests.class);
  private static final String PATH = "/pause";

  /** Written as JSON, so the pause is null if there is none. */
  private record Stored(Pause hold) {}

  private final LeaderTerm term;

  /** Takes over the pause of an earlier term. That must happen before any apply limit is sent. */
  public PauseRequests(LeaderTerm term) throws Exception {
    this.term = term;
    stored(term.zooKeeper()).map(Event.PauseRestored::new).ifPresent(term.controller()::post);
  }

  public static boolean isStored(ZooKeeperSession zooKeeper) throws Exception {
    return stored(zooKeeper).isPresent();
  }

  /** A gate that has been replaced fails instead, and so lets its successor answer. */
  public synchronized Message.PauseAnswer answer(Message.PauseRequest request) throws Exception {
    try {
      return request.pause() ? pause() : resume();
    } catch (KeeperException e) {
      return Message.PauseAnswer.refused("ZooKeeper does not answer.");
    }
  }

  /** If storing fails, the gate stays paused. */
  private Message.PauseAnswer pause() throws Exception {
    long requested = System.currentTimeMillis();
    term.controller().post(new Event.PauseRequested(requested));
    Action.PauseOutcome outcome;
    do { // A caller that was interrupted has left its outcome behind.
      outcome = term.controller().take(Action.PauseOutcome.class, "");
    } while (outcome.requestedMillis() != requested);
    if (!(outcome instanceof Action.StorePause store)) {
      return Message.PauseAnswer.refused("The gate cannot learn where the queues end.");
    }
    term.leadership().write(PATH, new Stored(store.pause()));
    LOG.info("paused at {}", store.pause().at());
    return new Message.PauseAnswer(store.pause().at().lsn(), "");
  }

  private Message.PauseAnswer resume() throws Exception {
    term.leadership().write(PATH, new Stored(null));
    Optional<Pause> ended = term.controller().snapshot().watermarks().pause();
    term.controller().post(new Event.Resumed());
    ended.ifPresent(pause -> LOG.info("resumed from {}", pause.at()));
    return new Message.PauseAnswer(ended.map(pause -> pause.at().lsn()).orElse(Lsn.ZERO), "");
  }

  private static Optional<Pause> stored(ZooKeeperSession zooKeeper) throws Exception {
    return zooKeeper.read(PATH, Stored.class).map(Stored::hold);
  }
}
