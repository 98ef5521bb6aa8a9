package tidemark.node.io.source;

import java.io.InterruptedIOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;

/**
 * Asks the source all the time where its WAL ends, and notes each silence that is long enough for a
 * revert of its machine. A connection survives a revert only if the source has heard nothing on it
 * since the snapshot. So WAL that was flushed between two prompt answers is of one history.
 */
final class SilenceWatch implements AutoCloseable {
  /** A server's memory is taken to need longer than this to be put back. */
  private static final long SHORTEST_REVERT_NANOS = Duration.ofMillis(500).toNanos();

  private static final long PAUSE_MILLIS = 100;

  private static final String QUESTION =
      "SELECT flushed::text, (SELECT (flushed - restart_lsn)::int8 FROM pg_replication_slots WHERE slot_name = ?)"
          + " FROM pg_current_wal_flush_lsn() flushed";

  /**
   * An answer.
   *
   * @param rereadBytes the WAL that a decoding on a copy of the slot would have to read first
   * @param afterSilence where the WAL ended after the last silence, or at the first answer
   */
  record Heard(Lsn flushed, long rereadBytes, Lsn afterSilence) {}

  private final Scope owner;
  private final Scope scope;
  private Heard latest;
  private long answers;
  private boolean hasEnded;

  SilenceWatch(Scope owner, SameServer opener, String slot) throws SQLException {
    this.owner = owner;
    scope = owner.own(new Scope());
    try {
      Session session = opener.open(scope);
      session.execute("SET idle_session_timeout = '1min'");
      long askedNanos = System.nanoTime();
      latest = ask(session, slot);
      scope.spawn("watching for a silence", () -> keepAsking(session, slot, askedNanos));
    } catch (SQLException e) {
      owner.release(scope);
      throw e;
    }
  }

  /** As if after a silence. */
  static Heard ask(Session session, String slot) throws SQLException {
    return session
        .first(
            QUESTION,
            row ->
                new Heard(Lsn.parse(row.getString(1)), row.getLong(2), Lsn.parse(row.getString(1))),
            slot)
        .orElseThrow();
  }

  private void keepAsking(Session session, String slot, long firstNanos)
      throws InterruptedException {
    try {
      for (long lastNanos = firstNanos; ; ) {
        Thread.sleep(PAUSE_MILLIS);
        long askedNanos = System.nanoTime();
        Heard now = ask(session, slot);
        heard(now, System.nanoTime() - lastNanos < SHORTEST_REVERT_NANOS);
        lastNanos = askedNanos;
      }
    } catch (SQLException e) {
      // The next watch begins as after a silence.
    } finally {
      end();
    }
  }

  private synchronized void heard(Heard now, boolean isPrompt) {
    latest = isPrompt ? new Heard(now.flushed(), now.rereadBytes(), latest.afterSilence()) : now;
    answers++;
    notifyAll();
  }

  private synchronized void end() {
    hasEnded = true;
    notifyAll();
  }

  /** An answer that has this LSN. Empty if the source lacks it, or the session is lost. */
  synchronized Optional<Heard> await(Lsn sent) throws InterruptedIOException {
    try {
      // The next answer may have been on its way already.
      for (long last = answers + 2; !latest.flushed().covers(sent); wait()) {
        if (hasEnded || answers >= last) {
          return Optional.empty();
        }
      }
      return Optional.of(latest);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  @Override
  public void close() {
    owner.release(scope);
  }
}
