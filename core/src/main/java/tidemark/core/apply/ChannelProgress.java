package tidemark.core.apply;

import java.util.List;
import tidemark.core.log.Change;
import tidemark.core.log.CommitDigest;
import tidemark.core.log.Frame;
import tidemark.core.log.QueueOffset;
import tidemark.core.log.TimedLsn;

/**
 * How far a channel has come on one copy of the replica.
 *
 * @param applied the commit of the last part that is wholly in the replica
 * @param ordinal how many changes of the next part are there too, not counting the finished chunks
 *     of a replay. With {@code applied} it is the channel's <em>position</em>, which holds whatever
 *     frames the changes come in.
 * @param digest of the changes that {@code ordinal} counts, those of a replay left out. New queues
 *     must bring the same ones.
 * @param resolved the resolved LSN: no part is left to apply at or below it. A channel with nothing
 *     to write advances it without storing it.
 * @param unnoted the furthest that any of its frames had, for when the queues are lost
 */
public record ChannelProgress(
    TimedLsn applied,
    long ordinal,
    long digest,
    TimedLsn resolved,
    Cursor cursor,
    CommitDigest unnoted) {
  public ChannelProgress(
      TimedLsn applied, long ordinal, long digest, TimedLsn resolved, Cursor cursor) {
    this(applied, ordinal, digest, resolved, cursor, CommitDigest.NONE);
  }

  /** A multiplier that spreads bits: 2^64 over the golden ratio. */
  private static final long ODD = 0x9E3779B97F4A7C15L;

  /** Tells how many changes of each kind there are for each table. Digests are added up. */
  static long digestOf(List<Change> changes) {
    long sum = 0;
    for (Change change : changes) {
      long mixed = (((long) change.table() << 32) + change.kind().name().hashCode()) * ODD;
      sum += (mixed ^ (mixed >>> 32)) * ODD;
    }
    return sum;
  }

  /** A channel that holds the source's state at {@code copied}, and has read no frame. */
  public static ChannelProgress start(TimedLsn copied, QueueOffset queueStart) {
    return new ChannelProgress(copied, 0, 0, copied, Cursor.start(queueStart));
  }

  /**
   * Where to go on reading the queue.
   *
   * @param frame the first frame that is still needed; all before it may be trimmed
   * @param item how many of that frame's items are done
   * @param passed how many of the next part's changes were in chunks that are done
   * @param passedDigest the digest of those
   * @param attempt the capture attempt that the staged chunks came from
   */
  public record Cursor(QueueOffset frame, int item, long passed, long passedDigest, long attempt) {
    public static Cursor start(QueueOffset queueStart) {
      return new Cursor(queueStart, 0, 0, 0, 0);
    }

    /**
     * Whether the frame here can be one of this attempt. A queue that has lost frames is written
     * again, maybe to the same offset, with other items and streams than the channel has taken.
     */
    public boolean admits(long frameAttempt, boolean isItsFirst) {
      return attempt == 0 || attempt == frameAttempt || (isItsFirst && item == 0 && passed == 0);
    }

    /** Whether a worker can go on from here with this frame. */
    public boolean leadsTo(Frame next) {
      // A worker passes over the beginning of a body that its attempt never finished.
      boolean abandoned = next.continues() && next.attempt() < attempt;
      return next.start().equals(frame) && (abandoned || admits(next.attempt(), next.first()));
    }
  }
}
