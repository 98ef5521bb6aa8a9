package tidemark.core.capture;

import java.util.ArrayList;
import java.util.List;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;

/** The last commits that capture has read, with the times that it gave them. For any thread. */
public final class RecentCommits {
  private final long[] lsns;
  private final long[] times;
  private long count;

  public RecentCommits(int capacity) {
    lsns = new long[capacity];
    times = new long[capacity];
  }

  /**
   * A watermark may stand for the last commit below it. One that adds nothing to what is known is
   * ignored.
   */
  public synchronized void add(TimedLsn commit) {
    if (count == 0
        || (commit.lsn().bits() > lsns[slot(count - 1)]
            && commit.micros() != times[slot(count - 1)])) {
      lsns[slot(count)] = commit.lsn().bits();
      times[slot(count)] = commit.micros();
      count++;
    }
  }

  /** The first so many of those from the last one at or below {@code from}, up to {@code to}. */
  public synchronized List<TimedLsn> between(Lsn from, Lsn to, int most) {
    long low = Math.max(0, count - lsns.length);
    for (long high = count; high - low > 1; ) {
      long middle = (low + high) / 2;
      if (lsns[slot(middle)] <= from.bits()) {
        low = middle;
      } else {
        high = middle;
      }
    }
    List<TimedLsn> found = new ArrayList<>();
    for (long i = low; i < count && found.size() < most && lsns[slot(i)] <= to.bits(); i++) {
      found.add(new TimedLsn(new Lsn(lsns[slot(i)]), times[slot(i)]));
    }
    return found;
  }

  /** Those that a {@link Receipt} needs to judge a position at this LSN. */
  public List<TimedLsn> around(Lsn lsn) {
    return between(lsn, Lsn.MAX, 3);
  }

  private int slot(long index) {
    return (int) (index % lsns.length);
  }
}
