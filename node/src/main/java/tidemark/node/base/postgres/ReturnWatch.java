package tidemark.node.base.postgres;

import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.task.Scope;

/**
 * Ends a silent session when its server is back from a cut in the network, so that the session's
 * owner connects again.
 *
 * <p>TCP doubles its pause after each lost packet, so an old connection can stay silent for as long
 * again as the cut has lasted. A server that is only slow still accepts connections, and is left
 * alone.
 */
public final class ReturnWatch {
  private static final Logger LOG = LoggerFactory.getLogger(ReturnWatch.class);

  /** After a shorter cut, TCP sends again about as soon as new connections would be ready. */
  private static final long SILENCE_NANOS = Duration.ofSeconds(3).toNanos();

  private static final long LOOK_MILLIS = 1000;

  /** Long enough for TCP to try twice, so that one lost packet is not taken for a cut. */
  private static final int FIRST_WAIT_MILLIS = 1500;

  private static final int WAIT_MILLIS = 400;

  private final String subject;
  private final DatabaseUri server;
  private volatile OptionalLong expectedNanos = OptionalLong.empty();

  /**
   * Does nothing for a Unix socket, or for several hosts.
   *
   * @param subject begins the line in the log
   */
  public ReturnWatch(Scope scope, String subject, Session session, DatabaseUri server) {
    this.subject = subject;
    this.server = server;
    if (!server.hasSeveralHosts() && server.socket().isEmpty()) {
      scope.spawn(
          "watching for a cut",
          () -> {
            awaitReturn();
            LOG.info("{}: {} can be reached again", subject, server.address());
            AbortableSockets.resetOnClose(server);
            session.connection().abort(Runnable::run);
          });
    }
  }

  /** The session has had all its answers so far, and the next is due in a moment. */
  public void expect() {
    expectedNanos = OptionalLong.of(System.nanoTime());
  }

  /** Silence means nothing until the next {@link #expect}. */
  public void rest() {
    expectedNanos = OptionalLong.empty();
  }

  private void awaitReturn() throws InterruptedException {
    while (true) {
      Thread.sleep(LOOK_MILLIS);
      if (isSilent() && !accepts(FIRST_WAIT_MILLIS)) {
        LOG.info("{}: {} cannot be reached", subject, server.address());
        while (isSilent()) {
          if (accepts(WAIT_MILLIS) && isSilent()) {
            return;
          }
        }
      }
    }
  }

  private boolean isSilent() {
    return expectedNanos.stream().anyMatch(since -> System.nanoTime() - since > SILENCE_NANOS);
  }

  /** A failure takes the whole time. The server logs no error for a client that sends nothing. */
  private boolean accepts(int millis) throws InterruptedException {
    long began = System.nanoTime();
    try (Socket socket = new Socket()) {
      socket.connect(AbortableSockets.addressOf(server), millis);
      return true;
    } catch (IOException e) {
      Thread.sleep(Math.max(1, millis - Duration.ofNanos(System.nanoTime() - began).toMillis()));
      return false;
    }
  }
}
