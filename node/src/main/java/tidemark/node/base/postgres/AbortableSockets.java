package tidemark.node.base.postgres;

import java.net.InetAddress;
import java.net.Socket;
import javax.net.SocketFactory;

/**
 * Sockets that can be closed while a write to a frozen server is blocked. Under TLS, a close waits
 * for that write for ever, unless the socket claims a linger time. Public because the driver makes
 * it by name.
 */
public class AbortableSockets extends SocketFactory {
  /** Only TLS is told of the linger time: a real one of zero would reset every connection. */
  public static class Abortable extends Socket {
    @Override
    public int getSoLinger() {
      return 0;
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
