package tidemark.core.versions.schedule;

import java.util.Comparator;
import tidemark.core.log.Lsn;

/**
 * Orders the channels that are ready; the least goes first. The consistent LSN waits for the
 * channel that is furthest behind, so that is the most urgent.
 *
 * @param rank a channel that is held up goes last, or the one that it waits for might never get a
 *     turn. Once it has been passed over for long, it goes first.
 * @param rows for a channel in the middle of a part, how far it counts as having come
 */
record Urgency(int rank, Lsn resolved, long rows, long lastTurn) implements Comparable<Urgency> {
  /**
   * The channels of a large part have neighbouring rows. If they advanced at the same pace, all
   * rows of a page would be updated at once. A page has room for new versions of only an eighth of
   * them, and the rest would move to other pages and need new index entries. So the channels go in
   * eight waves, and the page has that room free again when the next one reaches it.
   */
  private static final int WAVES = 8;

  /** About a tenth of a second's rows, over all channels: several transactions, and few pages. */
  private static final long WAVE_DISTANCE_ROWS = 128_000;

  private static final Comparator<Urgency> ORDER =
      Comparator.comparingInt(Urgency::rank)
          .thenComparing(Urgency::resolved)
          .thenComparingLong(Urgency::rows)
          .thenComparingLong(Urgency::lastTurn);

  /**
   * The urgency of a channel that is not in a turn.
   *
   * @param nth the channel's place among those of the scheduler
   * @param overdue whether all others can have had a turn since its last
   * @param amidParts how many channels are in the middle of a part
   */
  static Urgency of(ScheduledChannel<?> channel, int nth, boolean overdue, int amidParts) {
    int rank = !channel.isHeldUp() ? 0 : overdue ? -1 : 1;
    long rows =
        channel.isAmidPart() && rank == 0
            ? channel.progress().ordinal()
                + nth % WAVES * WAVE_DISTANCE_ROWS / Math.max(1, amidParts)
            : -1;
    Lsn resolved = rank == 0 ? channel.resolved().timedLsn().lsn() : Lsn.ZERO;
    return new Urgency(rank, resolved, rows, channel.lastTurn);
  }

  @Override
  public int compareTo(Urgency other) {
    return ORDER.compare(this, other);
  }
}
