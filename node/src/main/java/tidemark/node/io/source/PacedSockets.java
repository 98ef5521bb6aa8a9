package tidemark.node.io.source;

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
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.locks.LockSupport;
import tidemark.core.source.PgOutput;
import tidemark.node.base.postgres.AbortableSockets;

/**
 * Sockets that read in bulk from a busy walsender on this host or in the same region.
 *
 * <p>A walsender sends each message by itself. While the TCP window is open each becomes a packet,
 * and sending those takes two thirds of its time. While the window is closed, its messages are
 * merely appended to a buffer. So the window is kept small, and the reader stays a few milliseconds
 * behind the sender, which keeps the window closed. The window must still cover the network's round
 * trip, so for another host {@link SourceNetworkPath} chooses it.
 *
 * <p>Public because the JDBC driver instantiates it by name.
 */
public final class PacedSockets extends AbortableSockets {
  /** Enough when both ends are on one machine. */
  public static final int MIN_WINDOW_BYTES = 12 << 10;

  private static final String WINDOW_PROPERTY = "pacedWindowBytes";

  /**
   * The window shrinks to less than half at times. If it no longer holds a segment, TCP sticks: it
   * sends only when its probe timer fires, five times a second.
   */
  private static final int SEGMENT_BYTES = 4000;

  /** The reader stays behind for somewhat longer than a busy walsender takes to fill the window. */
  private static final long FILLED_BYTES_PER_MICRO = 13;

  private static final long MIN_BEHIND_MICROS = 7000;

  private static final long STEP_MICROS = 1000;

  /** A stream is read at once below 4 MB/s, about 30,000 rows: the walsender has time to spare. */
  private static final long BUSY_BYTES = 40_000;

  private static final long PERIOD_MICROS = 10_000;

  /** The driver keeps the socket to itself, but reads it on the thread that takes the messages. */
  private static final ThreadLocal<long[]> LAST_SENT = ThreadLocal.withInitial(() -> new long[1]);

  private final int windowBytes;

  /** Called by the JDBC driver, with the connection's properties. */
  public PacedSockets(Properties properties) {
    windowBytes = Integer.parseInt(properties.getProperty(WINDOW_PROPERTY));
  }

  /** With a window of zero, only a connection to this host is paced. */
  public static Map<String, String> driverSettings(int windowBytes) {
    return Map.of(
        "socketFactory",
        PacedSockets.class.getName(),
        WINDOW_PROPERTY,
        Integer.toString(windowBytes));
  }

  /**
   * Must be called for each message, by the thread that read it.
   *
   * @param clockOffsetMicros how far the sender's clock is ahead of ours
   */
  public static void arrived(byte[] message, long clockOffsetMicros) {
    LAST_SENT.get()[0] = PgOutput.sentMicros(message) - clockOffsetMicros;
  }

  @Override
  public Socket createSocket() {
    return new Abortable() {
      private boolean paced;

      /** SO_RCVBUF and TCP_MAXSEG limit the window only if set before connect(). */
      @Override
      public void connect(SocketAddress address, int timeout) throws IOException {
        paced =
            address instanceof InetSocketAddress inet
                && !inet.isUnresolved()
                && (windowBytes > 0 || isLocal(inet.getAddress()))
                && allowsReceiveBuffer(windowBytes)
                && SegmentLimit.set(this, SEGMENT_BYTES);
        if (paced) {
          setReceiveBufferSize(Math.max(windowBytes, MIN_WINDOW_BYTES));
        }
        super.connect(address, timeout);
      }

      @Override
      public InputStream getInputStream() throws IOException {
        return paced
            ? new Paced(super.getInputStream(), behindMicros(windowBytes))
            : super.getInputStream();
      }
    };
  }

  static long behindMicros(int windowBytes) {
    return Math.max(MIN_BEHIND_MICROS, windowBytes / FILLED_BYTES_PER_MICRO);
  }

  /**
   * Linux cuts a larger one down to {@code net.core.rmem_max}, which would cap the rate for good.
   */
  static boolean allowsReceiveBuffer(int bytes) throws IOException {
    try (Socket trial = new Socket()) {
      trial.setReceiveBufferSize(Math.max(1, bytes));
      return trial.getReceiveBufferSize() >= bytes;
    }
  }

  static boolean isLocal(InetAddress address) throws IOException {
    return address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null;
  }

  static long nowMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  private static final class Paced extends FilterInputStream {
    private final long behindMicros;
    private long periodMicros;
    private long periodBytes;
    private boolean busy;

    Paced(InputStream in, long behindMicros) {
      super(in);
      this.behindMicros = behindMicros;
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      long age = nowMicros() - LAST_SENT.get()[0];
      if (busy && age >= 0 && age < behindMicros) {
        LockSupport.parkNanos(1000 * (behindMicros - age + STEP_MICROS));
      }
      int read = in.read(buffer, offset, length);
      count(read, nowMicros());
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
  }
}
