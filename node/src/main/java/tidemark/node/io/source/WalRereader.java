package tidemark.node.io.source;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Supplier;
import tidemark.core.ProblemException;
import tidemark.core.capture.DigestCheck;
import tidemark.core.capture.EarlyClosures;
import tidemark.core.capture.Receipts;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.routing.Router;
import tidemark.core.source.SourceEvent;
import tidemark.core.source.WalEvent;

/**
 * Rereads the WAL that was read but not yet confirmed to the slot. A server that was restored from
 * an image keeps its timeline and its slot, and soon reaches the same LSNs again; only the commits
 * at those LSNs reveal the difference.
 *
 * <p>Starting a stream is expensive, since the source decodes from well before its start. So the
 * events are kept, and once they have passed the check, capture goes on with this same stream. That
 * holds only if they fit in memory, but for those before the place where capture resumes, which can
 * go to a {@link Source.Overflow}.
 */
final class WalRereader implements Source.Stream {
  private static final long KEPT_BYTES = 16 << 20;

  /** Counted for each event beside its rows, as in a walsender's message. */
  private static final int HEADER_BYTES = 40;

  private final Source.Stream stream;
  private final Lsn from;
  private final Queue<SourceEvent> kept = new ArrayDeque<>();
  private final List<TimedLsn> commits = new ArrayList<>();
  private final Lsn resume;

  private final Optional<Source.Overflow> overflow;
  private long keptBytes;
  private boolean hasAll;
  private boolean hasOverflown;

  WalRereader(Source.Stream stream, Lsn from, Lsn resume, Optional<Source.Overflow> overflow) {
    this.resume = resume;
    this.overflow = overflow;

    hasAll = resume.covers(from);
    overflow.flatMap(Source.Overflow::router).ifPresent(stream::splitAhead);
    this.stream = stream;
    this.from = from;
  }

  /**
   * Fails unless the commits match the fingerprint. Returns the last commit after the known one
   * that capture would have passed on, or zero. {@code digests} gets the events that it needs.
   */
  Lsn check(WalFingerprint fingerprint, DigestCheck digests) throws IOException, SQLException {
    TimedLsn noted = fingerprint.noted().commit();
    TimedLsn copied = fingerprint.copies().lastCommit();
    boolean hasNoted = from.covers(noted.lsn()) || fingerprint.noted().after().equals(noted.lsn());
    boolean hasCopied =
        from.max(fingerprint.queued().lsn()).covers(copied.lsn())
            || EarlyClosures.isCommit(copied.lsn());
    TimedLsn counted = noted;
    Lsn passed = Lsn.ZERO;
    Optional<TimedLsn> unknown = Optional.empty();
    MonotonicCommitClock commitClock = new MonotonicCommitClock(noted);

    Lsn end = fingerprint.lastKnownLsn().max(digests.end());
    for (Lsn at = from; !at.covers(end); ) {
      WalEvent event = readAndKeep();
      digests.observe(event);
      WalEvent seen = commitClock.observe(event);
      if (event instanceof WalEvent.Commit each) {
        TimedLsn commit = each.commit();
        at = commit.lsn();
        hasNoted |= at.equals(noted.lsn()) && commit.micros() == fingerprint.noted().micros();
        hasCopied |=
            at.equals(copied.lsn()) && MonotonicCommitClock.canGive(copied.micros(), commit);
        TimedLsn timed = ((WalEvent.Commit) seen).commit();
        if (fingerprint.queued().covers(commit) && !noted.covers(commit)) {
          counted = timed;
        }
        boolean hasChanges =
            commitClock.latest().filter(last -> last.commit().covers(commit)).isPresent();
        if (hasChanges && fingerprint.lastKnownLsn().covers(at)) {
          passed = at;
          if (commits.size() < Receipts.MOST_COMMITS) {
            commits.add(timed);
          }
        }
        if (hasChanges
            && !fingerprint.queued().covers(commit)
            && fingerprint.copies().contradict(timed)) {
          unknown = unknown.or(() -> Optional.of(commit));
        }
      } else if (event instanceof WalEvent.Keepalive keepalive) {
        at = keepalive.lsn();
      }
    }
    if (!hasNoted || !hasCopied) {
      throw SlotProblems.restored(
          "The commit at %s is no longer in the source's WAL."
              .formatted(hasNoted ? copied : noted));
    } else if (unknown.isPresent()) {
      throw wasNotThere(unknown.get());
    } else if (!from.max(noted.lsn()).covers(fingerprint.queued().lsn())) {
      checkSame(fingerprint.queued(), counted);
    }
    return passed;
  }

  private static void checkSame(TimedLsn queued, TimedLsn counted) {
    if (counted.micros() > queued.micros()) {
      throw wasNotThere(counted);
    } else if (counted.micros() < queued.micros()) {
      throw SlotProblems.restored(
          "The commit of %s is no longer in the source's WAL."
              .formatted(Instant.EPOCH.plus(queued.micros(), ChronoUnit.MICROS)));
    }
  }

  private static ProblemException wasNotThere(TimedLsn commit) {
    return SlotProblems.restored(
        "The source's WAL has a commit at %s that was not there when Tidemark first read it."
            .formatted(commit));
  }

  private WalEvent readAndKeep() throws IOException, SQLException {
    SourceEvent next = stream.next();
    if (hasAll) {
      kept.add(next);
      keptBytes += HEADER_BYTES + next.sizeBytes();
    }
    if (keptBytes > (hasOverflown ? 0 : KEPT_BYTES) && !makeRoom()) {
      giveUp();
    }
    if (next.event() instanceof WalEvent.Keepalive) {
      stream.release(Lsn.ZERO);
    }
    return next.event();
  }

  private boolean makeRoom() throws IOException, SQLException {
    while (overflow.isPresent() && !kept.isEmpty() && !isNew(kept.element().event())) {
      hasOverflown = true;
      SourceEvent oldest = kept.remove();
      keptBytes -= HEADER_BYTES + oldest.sizeBytes();
      if (!(oldest.event() instanceof WalEvent.Keepalive) && !overflow.get().take(oldest)) {
        return false;
      }
    }
    return keptBytes <= KEPT_BYTES;
  }

  private boolean isNew(WalEvent event) {
    return event instanceof WalEvent.Commit commit
        ? !resume.covers(commit.commit().lsn())
        : event instanceof WalEvent.Keepalive keepalive && !resume.covers(keepalive.lsn());
  }

  private void giveUp() throws IOException, SQLException {
    hasAll = false;
    kept.clear();
    keptBytes = 0;
    if (overflow.isPresent()) {
      overflow.get().rollBack();
    }
  }

  /** The first of those that {@link #check} has seen after the known one. */
  List<TimedLsn> takeCommits() {
    List<TimedLsn> taken = List.copyOf(commits);
    commits.clear();
    return taken;
  }

  /** Whether this can serve as the stream from where capture resumes. */
  boolean canGoOn() {
    return hasAll;
  }

  @Override
  public SourceEvent next() throws IOException, SQLException {
    return kept.isEmpty() ? stream.next() : kept.remove();
  }

  @Override
  public void splitAhead(Supplier<Router> router) {
    stream.splitAhead(router);
  }

  @Override
  public void keepPace(Source.Pace pace) {
    stream.keepPace(pace);
  }

  @Override
  public void release(Lsn lsn) throws IOException, SQLException {
    stream.release(lsn);
  }
}
