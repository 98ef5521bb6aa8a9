package tidemark.node.source;

import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.locks.LockSupport;
import javax.net.SocketFactory;

/**
 * Sockets that read in bulk. A walsender sends each message by itself, and spends most of its time
 * waking a reader that is waiting for it; one that comes by twice a millisecond spares it that.
 * Public because the driver makes it by name.
 */
public final class PacedSockets extends SocketFactory {
  private static final long PACE_NANOS = 500_000;
  private static final int BUFFER_BYTES = 1 << 18;

  @Override
  public Socket createSocket() {
    return new Socket() {
      private InputStream paced;

      @Override
      public synchronized InputStream getInputStream() throws IOException {
        if (paced == null) {
          paced = new BufferedInputStream(new Paced(super.getInputStream()), BUFFER_BYTES);
        }
        return paced;
      }
    };
  }

  private static final class Paced extends FilterInputStream {
    private long nextReadNanos = System.nanoTime();

    Paced(InputStream in) {
      super(in);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      LockSupport.parkNanos(nextReadNanos - System.nanoTime());
      int read = in.read(buffer, offset, length);
      nextReadNanos = System.nanoTime() + (read < length ? PACE_NANOS : 0);
      return read;
    }

    /** Otherwise the buffer above would top itself up, and pause, at each call. */
    @Override
    public int available() {
      return 0;
    }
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
