package tidemark.node.role.capture;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import tidemark.core.capture.UnnotedCommits;
import tidemark.core.log.Lsn;
import tidemark.node.io.source.SourceNotes;

/**
 * Raises the source's note of commits just after they have gone on; see {@link UnnotedCommits}.
 * Under load it leaves the flush to the users' next commit, so that the next look need not wait.
 */
final class CommitNoter {
  private static final long QUIET_NANOS = Duration.ofMillis(20).toNanos();

  /** Bounds the commits that are remembered, and read again, for a digest. */
  private static final long MOST_UNNOTED_WAL_BYTES = 16 << 20;

  private final SourceNotes notes;
  private final UnnotedCommits unnoted;
  private final Deque<SourceNotes.Raised> unflushed = new ArrayDeque<>();
  private Lsn note = Lsn.ZERO;
  private long raisedNanos = System.nanoTime() - QUIET_NANOS;

  CommitNoter(SourceNotes notes, UnnotedCommits unnoted) {
    this.notes = notes;
    this.unnoted = unnoted;
  }

  /** Takes what a look has found. Fails if the source has gone back beneath its sessions. */
  void saw(Lsn flushed, Lsn found) throws SQLException {
    SourceNotes.checkNotFallen(found, note);
    while (!unflushed.isEmpty() && flushed.covers(unflushed.getFirst().writtenAt())) {
      unnoted.noted(unflushed.removeFirst().note());
    }
  }

  /** Runs {@code passOn}, which lets the commits between the two LSNs go on, and notes those. */
  void note(Lsn read, Lsn vouched, Runnable passOn) throws SQLException {
    if (vouched.bits() - read.max(note).bits() > MOST_UNNOTED_WAL_BYTES) {
      flush();
    }
    passOn.run();
    if (note.covers(vouched)) {
      return;
    } else if (System.nanoTime() - raisedNanos >= QUIET_NANOS) {
      flush();
    } else {
      unflushed.add(raise(false));
    }
  }

  /** How long to wait for a commit before calling {@link #flush}. */
  long nanosUntilFlush() {
    return unflushed.isEmpty() ? Long.MAX_VALUE : raisedNanos + QUIET_NANOS - System.nanoTime();
  }

  /** Raises the note, and waits until it is on the source's disk. */
  void flush() throws SQLException {
    unnoted.noted(raise(true).note());
    unflushed.clear();
  }

  private SourceNotes.Raised raise(boolean flushes) throws SQLException {
    SourceNotes.Raised raised = notes.noteCommits(note, flushes);
    note = raised.note();
    raisedNanos = System.nanoTime();
    return raised;
  }
}
