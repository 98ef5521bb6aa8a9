package tidemark.node.role.demotion;

import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import tidemark.core.election.ResponseTime;
import tidemark.core.election.ResponseTimer;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Task;

/** Keeps timing one server's answers to this node. */
final class ServerTimer implements AutoCloseable {
  private static final long PAUSE_MILLIS = 200;
  private static final long SILENCE_NANOS = Duration.ofSeconds(2).toNanos();

  /** On a busy machine, a connection and its first answer take far longer than the next. */
  private static final long CONNECTING_NANOS = Duration.ofSeconds(4).toNanos();

  /** A "smart" shutdown waits for every session, so none is kept for ever. */
  static final int QUESTIONS_OF_A_SESSION = 150;

  private final Scope scope = new Scope();

  /** Guarded by this object, as is the next. */
  private final ResponseTimer timer = new ResponseTimer();

  /** When the server counts as silent, unless it answers first. Empty while nothing is asked. */
  private OptionalLong silentNanos = OptionalLong.empty();

  /**
   * Then only silence counts: a node with a slow link is still quick to itself. And the link is
   * kept, since a busy node is so slow to admit another that it would seem silent.
   */
  private final boolean isOwnNode;

  ServerTimer(String name, TimedServers.Server server) {
    isOwnNode = TimedServers.mayBeLocal(name);
    scope.spawnQuietlyWithRetry("timing " + name, session -> keepAsking(session, server));
  }

  synchronized Optional<ResponseTime> responseTime() {
    if (silentNanos.isEmpty() || System.nanoTime() - silentNanos.getAsLong() < 0) {
      return timer.responseTime();
    }
    timer.forget();
    return Optional.of(ResponseTime.SILENT);
  }

  private void keepAsking(Scope session, TimedServers.Server server) throws Exception {
    long began = System.nanoTime();
    try {
      silentAt(began + CONNECTING_NANOS);
      Task question = server.connect(session);
      for (int i = 0; isOwnNode || i < QUESTIONS_OF_A_SESSION; i++) {
        began = System.nanoTime();
        silentAt(began + (i == 0 ? CONNECTING_NANOS : SILENCE_NANOS));
        question.run();
        answered(began);
        Thread.sleep(PAUSE_MILLIS);
      }
    } catch (Exception e) {
      if (e instanceof SQLException refusal
          && (Database.isOutOfResources(refusal) || "57P03".equals(refusal.getSQLState()))) {
        turnedAway();
      } else {
        silentAt(began + SILENCE_NANOS);
      }
      throw e;
    }
  }

  private synchronized void silentAt(long nanos) {
    if (silentNanos.isEmpty() || nanos - silentNanos.getAsLong() < 0) {
      silentNanos = OptionalLong.of(nanos);
    }
  }

  private synchronized void answered(long askedNanos) {
    silentNanos = OptionalLong.empty();
    timer.answeredIn(isOwnNode ? 0 : System.nanoTime() - askedNanos);
  }

  /** A server that is full or stopping answers only the nodes that happen to be connected. */
  private synchronized void turnedAway() {
    silentNanos = OptionalLong.empty();
    timer.forget();
  }

  @Override
  public void close() {
    scope.close();
  }
}
