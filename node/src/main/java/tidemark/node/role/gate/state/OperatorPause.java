package tidemark.node.role.gate.state;

import java.time.Duration;
import java.util.Optional;
import org.apache.zookeeper.KeeperException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.node.base.task.Scope;
import tidemark.node.io.cluster.Message;
import tidemark.node.io.cluster.ZooKeeperSession;

/**
 * An operator's hold on the gate. Capture goes on filling the queues, and to the workers it is as
 * if a channel had stalled, so they need to know nothing of it.
 *
 * <p>It is held at a gate that has been {@linkplain RecoveryTarget proved} to cover all that was
 * ever published. So a server that restarts meanwhile may answer readers once it has got there.
 */
public final class OperatorPause {
  private static final Logger LOG = LoggerFactory.getLogger(OperatorPause.class);
  private static final String PATH = "/pause";
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final long LOOK_MILLIS = 20;

  /** Where the gate stands still, and since when by the clock. */
  public record Hold(TimedLsn at, long sinceMillis) {}

  /** Written as JSON, so the hold is null if there is none. */
  private record Stored(Hold hold) {}

  private final LeaderTerm term;
  private final WatermarkTracker watermarks;

  /** Takes over the pause of an earlier term. That must happen before any apply limit is sent. */
  public OperatorPause(LeaderTerm term) throws Exception {
    this.term = term;
    watermarks = term.controller().watermarks();
    term.coordinator().read(PATH, Stored.class).map(Stored::hold).ifPresent(watermarks::hold);
  }

  public static boolean isStored(ZooKeeperSession zooKeeper) throws Exception {
    return zooKeeper.read(PATH, Stored.class).map(Stored::hold).isPresent();
  }

  /** A gate that has been replaced fails instead, and so lets its successor answer. */
  public synchronized Message.PauseAnswer answer(Scope scope, Message.PauseRequest request)
      throws Exception {
    try {
      return request.pause() ? begin(scope) : end();
    } catch (KeeperException e) {
      return Message.PauseAnswer.refused("Coordination does not answer.");
    }
  }

  /**
   * The gate is held before the pause is stored, and released only after, so a stored pause is
   * never below an apply limit that has been sent. If storing fails, the gate stays held.
   */
  private Message.PauseAnswer begin(Scope scope) throws Exception {
    RecoveryTarget recoveryTarget = new RecoveryTarget(scope, watermarks, term.leadership());
    for (long began = System.nanoTime();
        recoveryTarget.gate().isEmpty();
        Thread.sleep(LOOK_MILLIS)) {
      if (System.nanoTime() - began > PATIENCE.toNanos()) {
        return Message.PauseAnswer.refused("The gate cannot learn where the queues end.");
      }
    }
    Hold hold = watermarks.holdHere(System.currentTimeMillis());
    term.leadership().write(PATH, new Stored(hold));
    LOG.info("paused at {}", hold.at());
    return new Message.PauseAnswer(hold.at().lsn(), "");
  }

  private Message.PauseAnswer end() throws Exception {
    term.leadership().write(PATH, new Stored(null));
    Optional<Hold> ended = watermarks.held();
    watermarks.release();
    term.controller().assigner().wakeAll();
    ended.ifPresent(hold -> LOG.info("resumed from {}", hold.at()));
    return new Message.PauseAnswer(ended.map(hold -> hold.at().lsn()).orElse(Lsn.ZERO), "");
  }
}
