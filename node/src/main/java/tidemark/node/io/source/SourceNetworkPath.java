package tidemark.node.io.source;

import java.io.IOException;
import java.net.InetAddress;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.function.LongSupplier;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;

/**
 * What {@link PacedSockets} needs to know about a source on another host: the round-trip time,
 * which decides how small the TCP window may be, and the offset of the source's clock, which tells
 * how old a message is. Neither can make a row wrong. A bad estimate only costs lag.
 */
final class SourceNetworkPath {
  /** Beyond this, filling a window that is large enough for the network adds too much lag. */
  private static final long LONGEST_ROUND_TRIP_MICROS = 20_000;

  /** The window carries 100 MB/s, three times what a walsender decodes from narrow rows. */
  private static final int WINDOW_BYTES_PER_MICRO = 100;

  /** Above this size, a window costs lag, and carries only half as much. */
  private static final int CHEAP_WINDOW_BYTES = 100_000;

  /** More than three samples of such a round trip would delay a failover. */
  private static final long SLOW_SAMPLE_MICROS = 5000;

  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(5);
  private static final int SAMPLES = 20;
  private static final int SLOW_MEASUREMENTS_IN_A_ROW = 3;

  /** The source's clock, in microseconds since 1970. */
  interface RemoteClock {
    long read() throws SQLException;
  }

  record Measurement(long roundTripMicros, long clockOffsetMicros) {
    /** As in NTP, the sample with the shortest round trip has the smallest error. */
    static Measurement take(RemoteClock remote, LongSupplier localMicros) throws SQLException {
      Measurement best = new Measurement(Long.MAX_VALUE, 0);
      for (int i = 0; i < SAMPLES; i++) {
        long sent = localMicros.getAsLong();
        long there = remote.read();
        long roundTrip = localMicros.getAsLong() - sent;
        if (roundTrip >= 0 && roundTrip < best.roundTripMicros) {
          best = new Measurement(roundTrip, there - sent - roundTrip / 2);
        }
        if (i >= 2 && best.roundTripMicros > SLOW_SAMPLE_MICROS) {
          break;
        }
      }
      return best;
    }
  }

  /** Zero if this path sets no window, and leaves the choice to {@link PacedSockets}. */
  private final int windowBytes;

  private volatile long clockOffsetMicros;
  private volatile int slowMeasurements;

  SourceNetworkPath(Measurement first) {
    boolean near = first.roundTripMicros() <= LONGEST_ROUND_TRIP_MICROS;
    windowBytes = near ? (int) Math.max(PacedSockets.MIN_WINDOW_BYTES, windowFor(first)) : 0;
    clockOffsetMicros = near ? first.clockOffsetMicros() : 0;
  }

  /** Measures on {@code session}, and then again at intervals for as long as the scope lasts. */
  static SourceNetworkPath watch(Scope scope, Database database, Session session)
      throws SQLException {
    SourceNetworkPath path =
        new SourceNetworkPath(
            isOnThisHost(session) ? new Measurement(Long.MAX_VALUE, 0) : measure(session));
    if (path.windowBytes > 0) {
      scope.spawnQuietlyWithRetry(
          "source-clock",
          own -> {
            Thread.sleep(REFRESH_INTERVAL.toMillis());
            Session clock =
                database.open(own, "clock").withNetworkTimeout(PostgresSource.NETWORK_TIMEOUT);
            for (; ; Thread.sleep(REFRESH_INTERVAL.toMillis())) {
              path.update(measure(clock));
            }
          });
    }
    return path;
  }

  Map<String, String> driverSettings() {
    return PacedSockets.driverSettings(windowBytes);
  }

  /** How far the source's clock is ahead of ours. */
  long clockOffsetMicros() {
    return clockOffsetMicros;
  }

  /** Whether the network has become so slow that the window caps the rate. It is set only once. */
  boolean needsNewWindow() {
    return slowMeasurements >= SLOW_MEASUREMENTS_IN_A_ROW;
  }

  synchronized void update(Measurement latest) {
    clockOffsetMicros = latest.clockOffsetMicros();
    boolean slow = latest.roundTripMicros() > 3L * windowBytes / WINDOW_BYTES_PER_MICRO;
    slowMeasurements = slow ? slowMeasurements + 1 : 0;
  }

  private static long windowFor(Measurement measurement) {
    long ample = WINDOW_BYTES_PER_MICRO * measurement.roundTripMicros();
    return Math.max(ample / 2, Math.min(ample, CHEAP_WINDOW_BYTES));
  }

  private static Measurement measure(Session session) throws SQLException {
    return Measurement.take(
        () -> session.number("SELECT (extract(epoch FROM clock_timestamp()) * 1000000)::int8"),
        PacedSockets::nowMicros);
  }

  /** Also true behind a proxy on the source's own host. The socket then finds no reason to pace. */
  private static boolean isOnThisHost(Session session) throws SQLException {
    try {
      return PacedSockets.isLocal(
          InetAddress.getByName(session.text("SELECT coalesce(host(inet_server_addr()), '::1')")));
    } catch (IOException unknownAddress) {
      return false;
    }
  }
}
