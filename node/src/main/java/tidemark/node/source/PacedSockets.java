package tidemark.node.source;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.Socket;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import tidemark.node.postgres.AbortableSockets;

/**
 * Sockets that read a walsender on the same machine in bulk while it is behind.
 *
 * <p>A walsender sends each message by itself. While the TCP window is open each becomes a packet,
 * and on loopback the walsender pays for receiving it too: two thirds of its time. Behind a shut
 * window its messages are merely appended to a buffer. So the window is bounded, and a backlog is
 * emptied only now and then. Across a network a bounded window would cap the rate instead.
 *
 * <p>Public because the driver makes it by name.
 */
public final class PacedSockets extends AbortableSockets {
  /**
   * No less: with room for under two of loopback's 64 kB segments, TCP can sink to five a second.
   */
  private static final int WINDOW_BYTES = 128 << 10;

  private static final long PAUSE_NANOS = Duration.ofMillis(60).toNanos();

  /**
   * The driver keeps the socket to itself, but reads it on the thread that decodes the messages.
   */
  private static final ThreadLocal<Boolean> BEHIND = ThreadLocal.withInitial(() -> false);

  /** Says whether the walsender that this thread reads has a backlog. */
  static void behind(boolean behind) {
    BEHIND.set(behind);
  }

  @Override
  public Socket createSocket() {
    return new Abortable() {
      @Override
      public void connect(SocketAddress address, int timeout) throws IOException {
        if (address instanceof InetSocketAddress inet
            && !inet.isUnresolved()
            && isLocal(inet.getAddress())) {
          setReceiveBufferSize(WINDOW_BYTES); // Only before connecting does it bound the window.
        }
        super.connect(address, timeout);
      }

      @Override
      public InputStream getInputStream() throws IOException {
        return isLocal(getInetAddress())
            ? new Paced(super.getInputStream())
            : super.getInputStream();
      }
    };
  }

  private static boolean isLocal(InetAddress address) throws IOException {
    return address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null;
  }

  private static final class Paced extends FilterInputStream {
    Paced(InputStream in) {
      super(in);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      // The driver asks for more than a window only within a large message, which is cheap to send.
      if (length <= WINDOW_BYTES && BEHIND.get() && in.available() == 0) {
        LockSupport.parkNanos(PAUSE_NANOS);
      }
      return in.read(buffer, offset, length);
    }
  }
}
