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
 * Sockets that read a busy walsender on the same machine in bulk.
 *
 * <p>A walsender sends each message by itself. While the TCP window is open each becomes a packet,
 * and on loopback the walsender pays for receiving it too: two thirds of its time. Behind a shut
 * window its messages are merely appended to a buffer. So the window is small, and a busy stream is
 * emptied only every few milliseconds. Across a network a small window would cap the rate instead.
 *
 * <p>Public because the driver makes it by name.
 */
public final class PacedSockets extends AbortableSockets {
  private static final int WINDOW_BYTES = 8 << 10;
  private static final long PAUSE_NANOS = Duration.ofMillis(4).toNanos();

  /** A stream is busy above this much in one pause's time: 4 MB/s, or about 25,000 rows. */
  private static final int BUSY_BYTES = 16 << 10;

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
    private long periodNanos = System.nanoTime();
    private long periodBytes;

    Paced(InputStream in) {
      super(in);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      if (in.available() == 0) {
        long now = System.nanoTime();
        if (periodBytes > BUSY_BYTES || now - periodNanos > PAUSE_NANOS) {
          LockSupport.parkNanos(periodBytes > BUSY_BYTES ? PAUSE_NANOS : 0);
          periodNanos = now;
          periodBytes = 0;
        }
      }
      int read = in.read(buffer, offset, length);
      periodBytes += read;
      return read;
    }
  }
}
