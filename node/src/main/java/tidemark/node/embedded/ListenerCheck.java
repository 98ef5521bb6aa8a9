package tidemark.node.embedded;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import tidemark.node.base.security.LocalUsers;

/**
 * Has ZooKeeper and BookKeeper ask {@link LocalUsers} whom they have reached, between connecting
 * and the first byte. Servers that an operator runs may belong to any user, so it is off until a
 * node turns it on for the whole process.
 */
public final class ListenerCheck {
  private static final String CLIENT_SOCKET = "zookeeper.clientCnxnSocket";
  private static volatile boolean isOn;

  private ListenerCheck() {}

  /** Must be called before the first client is made. TLS brings a socket of its own. */
  public static void turnOn() {
    isOn = true;
    System.getProperties().putIfAbsent(CLIENT_SOCKET, "org.apache.zookeeper.CheckedClientSocket");
  }

  public static void check(SocketAddress reached) throws IOException {
    if (isOn && reached instanceof InetSocketAddress peer) {
      LocalUsers.checkListener(peer);
    }
  }

  /** One whose {@code connect} fails, and closes it, if the check does. */
  public static Socket newSocket() {
    return new Socket() {
      @Override
      public void connect(SocketAddress peer, int timeoutMillis) throws IOException {
        super.connect(peer, timeoutMillis);
        try {
          check(peer);
        } catch (IOException e) {
          close();
          throw e;
        }
      }
    };
  }
}
