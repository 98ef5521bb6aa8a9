package tidemark.node.io.cluster;

import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.ProblemException;
import tidemark.core.log.VersionException;
import tidemark.node.RateLimitedLog;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.security.HandshakeLimiter;
import tidemark.node.base.security.LocalUsers;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;

/** A node's port for links. It hands each to the role that its first message is meant for. */
public final class NodeLinkServer {
  private static final Logger LOG = LoggerFactory.getLogger(NodeLinkServer.class);
  private static final int MAX_LINKS = 2048;

  /** Serves one link, which is closed when it returns or its scope fails. */
  @FunctionalInterface
  public interface LinkHandler {
    void serve(Scope scope, NodeLink link, Message hello) throws Exception;
  }

  private record Route(Predicate<Message> greeting, LinkHandler handler) {}

  private final List<Route> routes = new CopyOnWriteArrayList<>();
  private final HandshakeLimiter handshakeLimiter = new HandshakeLimiter(256);
  private final RateLimitedLog rejectionLog = new RateLimitedLog(LOG);

  private final ReplicatorIdentity identity;

  public NodeLinkServer(Config config) {
    identity = ReplicatorIdentity.of(config);
  }

  public void route(Predicate<Message> greeting, LinkHandler line) {
    routes.add(new Route(greeting, line));
  }

  /** Listens, if any role expects links. */
  public void open(Scope scope, NodeConfig self) {
    if (!routes.isEmpty()) {
      scope.spawnWithRetry(new Retry("listening for links"), listening -> accept(listening, self));
    }
  }

  private void accept(Scope listening, NodeConfig self) throws IOException, InterruptedException {
    ServerSocket server = listening.own(new ServerSocket());
    server.setReuseAddress(true);
    server.bind(self.linkAddress(), MAX_LINKS);
    Semaphore room = new Semaphore(MAX_LINKS);
    while (true) {
      room.acquire();
      Socket socket = server.accept();
      handshakeLimiter.enter(socket);
      listening.spawn(
          "link",
          () -> {
            try (Scope scope = new Scope()) {
              scope.own(socket);
              scope.runInterruptibly("link", () -> serve(scope, socket));
            } catch (IOException | ProblemException e) {
              LOG.debug("a link has ended", e); // A node reconnects; a stranger is turned away.
            } finally {
              handshakeLimiter.leave(socket);
              room.release();
            }
          });
    }
  }

  /**
   * Reads the first message. If the releases are incompatible, both ends find out, because our
   * answer shows the caller our version.
   */
  private Message greeting(NodeLink link, Socket socket) throws IOException {
    try {
      return link.receiveHello(identity);
    } catch (OtherReplicatorException e) {
      rejectionLog.warn(e.getMessage());
      throw e;
    } catch (VersionException e) {
      rejectionLog.warn(socket.getInetAddress().getHostAddress() + ": " + e.getMessage());
      link.send(new Message.Wait());
      throw e;
    }
  }

  private void serve(Scope scope, Socket socket) throws Exception {
    NodeLink link = NodeLink.accept(socket);
    Message hello = greeting(link, socket);
    if (!LocalUsers.admits(socket)) {
      return;
    }
    handshakeLimiter.leave(socket);
    for (Route route : routes) {
      if (route.greeting().test(hello)) {
        route.handler().serve(scope, link, hello);
        return;
      }
    }
  }
}
