package tidemark.core.capture;

import java.util.List;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;

/**
 * What a copy may hold, and still hold nothing that the source's present history lacks. It goes by
 * the commits themselves, so it also tells two histories apart that one capture attempt has read,
 * as after a restore with the machines' memory.
 *
 * @param shared the gate had reached this before the copy was last found to hold nothing else. So
 *     whatever it has up to here is ours. Its time is zero if that is not known.
 * @param commits of the present history, in order. They are those that the copy may have taken
 *     since, and the one before them.
 */
public record Receipt(TimedLsn shared, List<TimedLsn> commits) {
  /**
   * What a copy has published.
   *
   * @param published its consistent LSN, with the time of the last commit that came through any
   *     channel of the site
   * @param applied the furthest commit, or snapshot, whose rows it has
   * @param isShard if so, it is of use only together with commits that other shards hold
   */
  public record Holdings(TimedLsn published, TimedLsn applied, boolean isShard) {}

  public boolean vouchesFor(Holdings copy) {
    // New queues begin without a time, and the copy may have an earlier queue's.
    boolean goesByItsRows = !copy.isShard() || shared.micros() == 0;
    return vouchesFor(copy.published())
        || (goesByItsRows
            && (shared.covers(copy.applied())
                || (copy.published().covers(copy.applied()) && commits.contains(copy.applied()))));
  }

  /**
   * Whether the consistent LSN alone is enough. A position has the time of a commit from just
   * before that commit until the next.
   */
  public boolean vouchesFor(TimedLsn published) {
    if (shared.covers(published)) {
      return true;
    }
    for (int i = 0; i < commits.size(); i++) {
      Lsn next = i + 1 < commits.size() ? commits.get(i + 1).lsn() : Lsn.MAX;
      if (commits.get(i).micros() == published.micros()
          && published.covers(commits.get(i).justBefore())
          && !published.lsn().covers(next)) {
        return true;
      }
    }
    return false;
  }
}
