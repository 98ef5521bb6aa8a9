package tidemark.node.source;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.Socket;
import java.net.SocketAddress;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.locks.LockSupport;
import tidemark.core.source.PgOutput;
import tidemark.node.postgres.AbortableSockets;

/**
 * Sockets that read a busy walsender on the same machine in bulk.
 *
 * <p>A walsender sends each message by itself. While the TCP window is open each becomes a packet,
 * and on loopback the walsender pays for receiving it too: two thirds of its time. Behind a shut
 * window its messages are merely appended to a buffer. So the window is small, and the reader stays
 * a few milliseconds behind the sender, which keeps it shut. Across a network a small window would
 * cap the rate instead.
 *
 * <p>Public because the driver makes it by name.
 */
public final class PacedSockets extends AbortableSockets {
  /** A window, and how far to stay behind: somewhat more than it takes to fill. */
  private record Pace(int windowBytes, long behindMicros) {}

  private static final Pace QUICK = new Pace(16 << 10, 7000);

  /** Has room for two of loopback's largest segments, and so cannot stick. */
  private static final Pace SAFE = new Pace(128 << 10, 25_000);

  private static final long STEP_MICROS = 1000;

  /** A stream is read at once below 4 MB/s, about 30,000 rows: the walsender has time to spare. */
  private static final long BUSY_BYTES = 40_000;

  private static final long PERIOD_MICROS = 10_000;

  /**
   * A small window can shrink below the sender's segment size. TCP then sticks: it sends only when
   * its probe timer fires, every 200 ms or more. Java can set neither number.
   */
  private static final long STUCK_MICROS = 150_000;

  private static final int STUCK_READS = 5;

  /** The driver asks for more than this only in the middle of a large message. */
  private static final int LARGE_BYTES = 128 << 10;

  /** The driver keeps the socket to itself, but reads it on the thread that takes the messages. */
  private static final ThreadLocal<long[]> LAST_SENT = ThreadLocal.withInitial(() -> new long[1]);

  private static volatile Pace pace = QUICK;

  /** To be told of each message, by the thread that has read it. */
  public static void arrived(byte[] message) {
    LAST_SENT.get()[0] = PgOutput.sentMicros(message);
  }

  @Override
  public Socket createSocket() {
    Pace chosen = pace;
    return new Abortable() {
      @Override
      public void connect(SocketAddress address, int timeout) throws IOException {
        if (address instanceof InetSocketAddress inet
            && !inet.isUnresolved()
            && isLocal(inet.getAddress())) {
          setReceiveBufferSize(chosen.windowBytes()); // Only before connecting is it a bound.
        }
        super.connect(address, timeout);
      }

      @Override
      public InputStream getInputStream() throws IOException {
        return isLocal(getInetAddress())
            ? new Paced(super.getInputStream(), chosen)
            : super.getInputStream();
      }
    };
  }

  private static boolean isLocal(InetAddress address) throws IOException {
    return address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null;
  }

  private static long nowMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  private static final class Paced extends FilterInputStream {
    private final Pace own;
    private long periodMicros;
    private long periodBytes;
    private boolean busy;
    private int stuckReads;
    private long bytesSinceWait;

    Paced(InputStream in, Pace own) {
      super(in);
      this.own = own;
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      long began = nowMicros();
      long age = began - LAST_SENT.get()[0];
      if (busy && age >= 0 && age < own.behindMicros()) {
        LockSupport.parkNanos(1000 * (own.behindMicros() - age + STEP_MICROS));
      }
      int read = in.read(buffer, offset, length);
      long now = nowMicros();
      count(read, now);
      // An idle source is silent too, but what it sent last came at once.
      boolean behind = length > LARGE_BYTES || age > STUCK_MICROS;
      checkNotStuck(behind, now - began > STUCK_MICROS, read);
      return read;
    }

    private void count(int bytes, long now) {
      periodBytes += bytes;
      long elapsed = Math.abs(now - periodMicros);
      if (elapsed >= PERIOD_MICROS) {
        busy = periodBytes * PERIOD_MICROS / elapsed > BUSY_BYTES;
        periodMicros = now;
        periodBytes = 0;
      }
    }

    /** What one probe lets through takes several reads, and only the first of them waits. */
    private void checkNotStuck(boolean behind, boolean waited, int bytes) throws IOException {
      bytesSinceWait = waited ? bytes : bytesSinceWait + bytes;
      boolean flows = !behind || bytesSinceWait > LARGE_BYTES;
      stuckReads = flows ? 0 : stuckReads + (waited ? 1 : 0);
      if (stuckReads >= STUCK_READS && own.equals(QUICK)) {
        pace = SAFE;
        throw new IOException("the connection has become slow; the next will have a wider window");
      }
    }
  }
}
