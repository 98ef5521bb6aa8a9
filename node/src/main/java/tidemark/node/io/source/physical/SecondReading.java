package tidemark.node.io.source.physical;

import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32;
import tidemark.core.log.Lsn;
import tidemark.node.base.postgres.Session;

/**
 * Streams the WAL once more, a few milliseconds behind the decoder, and compares checksums. A
 * source that is reverted to a snapshot with its memory can go on in the decoder's connection with
 * another history, and nothing in that connection shows it.
 *
 * <p>No commit waits for this, but the source's note of commits and the slot do. So a difference
 * only has to end the stream: the next one finds commits beyond the note, and their digest decides.
 */
final class SecondReading {
  private static final long SHORTEST_PAUSE_NANOS = Duration.ofMillis(3).toNanos();
  private static final long LONGEST_PAUSE_NANOS = Duration.ofMillis(100).toNanos();

  /** With {@code log_replication_commands}, each reading is a line in the source's log. */
  private static final long LOGGED_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  /** Behind a backlog, the source sends more than is wanted until it hears that a reading ends. */
  private static final int PAUSE_FACTOR = 4;

  /** So much ends a pause. At twice as much the decoder waits, which bounds the unnoted commits. */
  private static final long LARGE_BYTES = 16 << 20;

  private record Stretch(long from, long to, long checksum) {}

  private final PhysicalWalStream wal;
  private final boolean isLogged;

  /** Not CRC32C, since the WAL's records have that inside them. */
  private final CRC32 first = new CRC32();

  private long firstFrom;
  private long firstUpTo;
  private volatile Lsn confirmed;
  private volatile Optional<SQLException> failure = Optional.empty();

  /**
   * Has to come before the decoder's stream is started. WAL that was flushed by then needs no
   * second reading: a snapshot that lacks it lacks that stream too.
   */
  SecondReading(Session session) throws SQLException {
    wal = new PhysicalWalStream(session);
    isLogged = session.queryBoolean("SELECT current_setting('log_replication_commands')::bool");
    confirmed = session.lsn("SELECT pg_current_wal_flush_lsn()::text");
    firstFrom = confirmed.bits();
    firstUpTo = firstFrom;
  }

  /** Takes each piece of the decoder's stream, before anything is made of it. */
  synchronized void add(PhysicalWalStream.Piece piece) {
    if (piece.end() > firstUpTo) {
      boolean wasIdle = firstUpTo == firstFrom;
      piece.addTo(first, firstUpTo, piece.end());
      firstUpTo = piece.end();
      if (wasIdle || firstUpTo - firstFrom >= LARGE_BYTES) {
        notifyAll();
      }
    }
  }

  /** Returns false if the decoder is still too far ahead after the timeout. */
  synchronized boolean awaitRoom(Duration timeout) throws SQLException, InterruptedException {
    return awaitConfirmed(new Lsn(Math.max(0, firstUpTo - 2 * LARGE_BYTES)), timeout);
  }

  /** Returns false if the WAL up to there has not been read twice after the timeout. */
  @SuppressWarnings("WaitNotInLoop") // The caller loops.
  synchronized boolean awaitConfirmed(Lsn lsn, Duration timeout)
      throws SQLException, InterruptedException {
    check();
    if (confirmed.bits() >= Math.min(lsn.bits(), firstUpTo)) {
      return true;
    }
    TimeUnit.NANOSECONDS.timedWait(this, timeout.toNanos());
    return false;
  }

  /** Up to here, the decoder's stream has the WAL that the source has. */
  Lsn confirmed() {
    return confirmed;
  }

  /** Fails, as a lost connection does, if no more WAL will be confirmed. */
  void check() throws SQLException {
    if (failure.isPresent()) {
      throw failure.get();
    }
  }

  void run() throws InterruptedException {
    try {
      for (long dueNanos = System.nanoTime(); ; ) {
        Stretch stretch = awaitStretch(dueNanos);
        long began = System.nanoTime();
        wal.start(new Lsn(stretch.from()));
        compare(stretch);
        wal.stop();
        long now = System.nanoTime();
        long pause = Math.min(LONGEST_PAUSE_NANOS, PAUSE_FACTOR * (now - began));
        dueNanos = now + Math.max(isLogged ? LOGGED_PAUSE_NANOS : SHORTEST_PAUSE_NANOS, pause);
      }
    } catch (SQLException e) {
      failure = Optional.of(new SQLException(e.getMessage(), "08006", e));
    }
  }

  private synchronized Stretch awaitStretch(long dueNanos) throws InterruptedException {
    while (firstUpTo - firstFrom < LARGE_BYTES) {
      long left = firstUpTo == firstFrom ? Long.MAX_VALUE : dueNanos - System.nanoTime();
      if (left <= 0) {
        break;
      }
      TimeUnit.NANOSECONDS.timedWait(this, left);
    }
    Stretch stretch = new Stretch(firstFrom, firstUpTo, first.getValue());
    first.reset();
    firstFrom = firstUpTo;
    return stretch;
  }

  private void compare(Stretch stretch) throws SQLException {
    CRC32 second = new CRC32();
    for (long at = stretch.from(); at < stretch.to(); ) {
      Optional<PhysicalWalStream.Piece> piece = wal.next();
      if (piece.isPresent()) {
        long end = Math.min(piece.get().end(), stretch.to());
        piece.get().addTo(second, at, end);
        at = end;
      }
    }
    if (second.getValue() != stretch.checksum()) {
      throw new SQLException(
          "the source's WAL from %s to %s has changed since capture read it"
              .formatted(new Lsn(stretch.from()), new Lsn(stretch.to())));
    }
    synchronized (this) {
      confirmed = new Lsn(stretch.to());
      notifyAll();
    }
  }
}
