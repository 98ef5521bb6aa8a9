package tidemark.node.base.postgres;

import java.net.InetAddress;
import java.net.Socket;
import javax.net.SocketFactory;

/**
 * Sockets that can be closed while a write to a frozen server is blocked. With TLS, {@code close}
 * waits for that write forever unless the socket reports a linger time. Public because the driver
 * instantiates it by name.
 */
public class AbortableSockets extends SocketFactory {
  /**
   * Reports a linger time of zero to TLS without setting it, which would reset every connection.
   */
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
