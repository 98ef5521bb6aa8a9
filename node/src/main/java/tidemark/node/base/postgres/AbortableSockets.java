package tidemark.node.base.postgres;

import static jdk.net.ExtendedSocketOptions.TCP_KEEPCOUNT;
import static jdk.net.ExtendedSocketOptions.TCP_KEEPIDLE;
import static jdk.net.ExtendedSocketOptions.TCP_KEEPINTERVAL;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketException;
import java.net.SocketOption;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import javax.net.SocketFactory;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.task.Scope;

/**
 * Sockets that can be closed while a write to a frozen server is blocked. With TLS, {@code close}
 * waits for that write forever unless the socket reports a linger time. Public because the driver
 * instantiates it by name.
 */
public class AbortableSockets extends SocketFactory {
  /** The seconds before and between keepalives, and their number: a silent peer is lost in 30 s. */
  private static final int KEEPALIVE = 5;

  /** Where each socket leads, with the host as the URI spells it. Guarded by itself. */
  private static final Map<Socket, InetSocketAddress> TARGETS = new WeakHashMap<>();

  /** Ends this process's connections to a server, also those that are still being made. */
  static void abortAllTo(DatabaseUri server) {
    try (Scope closing = new Scope()) {
      socketsTo(server).forEach(closing::own);
    }
  }

  /**
   * Has this process's connections to a server end with a reset. The usual goodbye would queue
   * behind what TCP has yet to send again, and meanwhile the server would keep their locks.
   */
  static void resetOnClose(DatabaseUri server) {
    for (Socket socket : socketsTo(server)) {
      try {
        socket.setSoLinger(true, 0);
      } catch (SocketException e) {
        // It is closed already.
      }
    }
  }

  static InetSocketAddress addressOf(DatabaseUri server) {
    return new InetSocketAddress(
        server.keywords().get("host"), Integer.parseInt(server.keywords().get("port")));
  }

  private static List<Socket> socketsTo(DatabaseUri server) {
    InetSocketAddress address = addressOf(server);
    synchronized (TARGETS) {
      return TARGETS.entrySet().stream()
          .filter(
              each ->
                  each.getValue().getHostString().equals(address.getHostString())
                      && each.getValue().getPort() == address.getPort())
          .map(Map.Entry::getKey)
          .toList();
    }
  }

  /**
   * Reports a linger time of zero to TLS without setting it, which would reset every connection.
   */
  public static class Abortable extends Socket {
    @Override
    public int getSoLinger() {
      return 0;
    }

    /**
     * A machine that lost power says nothing until it is asked, which the kernel does after two
     * hours.
     */
    @Override
    public void connect(SocketAddress address, int timeout) throws IOException {
      for (SocketOption<Integer> option : List.of(TCP_KEEPIDLE, TCP_KEEPINTERVAL, TCP_KEEPCOUNT)) {
        if (supportedOptions().contains(option)) {
          setOption(option, KEEPALIVE);
        }
      }
      synchronized (TARGETS) {
        TARGETS.put(this, (InetSocketAddress) address);
      }
      super.connect(address, timeout);
    }
  }

  @Override
  public Socket createSocket() {
    return new Abortable();
  }

  @Override
  public Socket createSocket(String host, int port) {
    throw unconnectedOnly();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress local, int localPort) {
    throw unconnectedOnly();
  }

  @Override
  public Socket createSocket(InetAddress host, int port) {
    throw unconnectedOnly();
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress local, int localPort) {
    throw unconnectedOnly();
  }

  private static UnsupportedOperationException unconnectedOnly() {
    return new UnsupportedOperationException("the driver connects its sockets itself");
  }
}
