package tidemark.core.capture;

import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import tidemark.core.log.CommitDigest;
import tidemark.core.log.Lsn;
import tidemark.core.source.WalEvent;

/**
 * Finds how far beyond its note of commits a source has those that were passed on. The note falls
 * short after a crash of either side, and after a restore. Only after the crash does the WAL give
 * the digests again.
 */
public final class DigestCheck {
  private final CommitHasher hasher = new CommitHasher();
  private final Lsn note;
  private final List<CommitDigest> digests;
  private final long[] sums;

  /** A digest is of no use unless it goes on from the note, and ends within the WAL. */
  public DigestCheck(Lsn note, Lsn endOfWal, Collection<CommitDigest> known) {
    this.note = note;
    digests =
        known.stream()
            .filter(it -> note.covers(it.after()) && !note.covers(it.upTo()))
            .filter(it -> endOfWal.covers(it.upTo()))
            .distinct()
            .toList();
    sums = new long[digests.size()];
  }

  /** Where the stream has to start; {@link Lsn#MAX} if there is nothing to check. */
  public Lsn start() {
    return digests.stream().map(CommitDigest::after).reduce(Lsn.MAX, Lsn::min);
  }

  /** How far the stream has to go; zero if there is nothing to check. */
  public Lsn end() {
    return digests.stream().map(CommitDigest::upTo).reduce(Lsn.ZERO, Lsn::max);
  }

  /** Takes events as the stream gives them. */
  public void observe(WalEvent event) {
    long hash = digests.isEmpty() ? 0 : hasher.observe(event);
    if (event instanceof WalEvent.Commit commit) {
      Lsn lsn = commit.commit().lsn();
      for (int i = 0; i < sums.length; i++) {
        if (digests.get(i).upTo().covers(lsn) && !digests.get(i).after().covers(lsn)) {
          sums[i] += hash;
        }
      }
    }
  }

  /** What the note may be raised to. */
  public Lsn proven() {
    return IntStream.range(0, sums.length)
        .filter(i -> sums[i] == digests.get(i).sum())
        .mapToObj(i -> digests.get(i).upTo())
        .reduce(note, Lsn::max);
  }
}
