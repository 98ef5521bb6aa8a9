package tidemark.core.apply;

import java.time.Duration;

/** The course of one channel's wait for a moved row. The caller passes the time in. */
public final class MovedRowWait {
  private static final long LONG_NANOS = Duration.ofSeconds(3).toNanos();
  private static final long OVERDUE_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long INQUIRY_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * A rebuild takes the channel away within seconds. It may be unable to begin, though, and a
   * closed table is then better than a site that stands still.
   */
  private static final long REBUILD_NANOS = Duration.ofMinutes(1).toNanos();

  private final long sinceNanos;
  private long inquiryDueNanos;
  private long hopelessSinceNanos;
  private boolean hopeless;

  public MovedRowWait(long nowNanos) {
    sinceNanos = nowNanos;
    inquiryDueNanos = nowNanos + OVERDUE_NANOS;
  }

  /** Whether to tell the gate, since the row may never come. */
  public boolean isLong(long nowNanos) {
    return nowNanos - sinceNanos >= LONG_NANOS;
  }

  /** True now and then, once the row is overdue: the senders are to be asked. */
  public boolean takeInquiry(long nowNanos) {
    if (nowNanos - inquiryDueNanos < 0) {
      return false;
    }
    inquiryDueNanos = nowNanos + INQUIRY_INTERVAL_NANOS;
    return true;
  }

  /** Whether to close the row's table, given what an inquiry has found. */
  public boolean givesUp(AwaitedRow.Outlook outlook, long nowNanos) {
    hopelessSinceNanos = hopeless ? hopelessSinceNanos : nowNanos;
    // The time runs on during a peer's rebuild, so tries that all fail cannot prolong the wait.
    hopeless = outlook != AwaitedRow.Outlook.MAY_COME && outlook != AwaitedRow.Outlook.PEER_IS_PAST;
    return outlook == AwaitedRow.Outlook.LOST
        || (outlook == AwaitedRow.Outlook.BELOW_FLOOR
            && nowNanos - hopelessSinceNanos >= REBUILD_NANOS);
  }
}
