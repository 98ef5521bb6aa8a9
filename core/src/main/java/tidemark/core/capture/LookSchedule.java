package tidemark.core.capture;

import java.time.Duration;
import tidemark.core.log.Lsn;

/**
 * When to begin the next look at the source, for the events that are {@linkplain HeldEvents held}.
 */
public final class LookSchedule {
  /** The pause is this many times as long as a look, so looks take a third of a core at most. */
  private static final int PAUSE_FACTOR = 2;

  private static final long SHORTEST_PAUSE_NANOS = Duration.ofMillis(1).toNanos();
  public static final long LONGEST_PAUSE_NANOS = Duration.ofMillis(50).toNanos();

  /**
   * A look for a keepalive reads the source's locks, which briefly stops all who take one. A commit
   * that comes meanwhile makes it needless.
   */
  private static final long SETTLING_PAUSE_NANOS = Duration.ofMillis(25).toNanos();

  /** The usual time of a look is the mean of about so many. */
  private static final int SMOOTHING = 16;

  private long endedNanos;
  private Lsn lastCommit = Lsn.ZERO;
  private long lastCommitNanos;
  private long usualNanos;
  private long pauseNanos;

  public LookSchedule(long nowNanos) {
    endedNanos = nowNanos - LONGEST_PAUSE_NANOS;
    lastCommitNanos = endedNanos;
  }

  /** The commits up to this one have gone on. While they do, no keepalive is worth a look. */
  public void passed(Lsn commit, long nowNanos) {
    if (!lastCommit.covers(commit)) {
      lastCommit = commit;
      lastCommitNanos = nowNanos;
    }
  }

  /**
   * A look that was slow for a passing reason, such as DDL, does not hold up the next.
   *
   * @param heldNanos how long the commit had waited. One that waits for a standby is asked about
   *     ever more rarely.
   */
  public void looked(long tookNanos, long heldNanos, long nowNanos) {
    endedNanos = nowNanos;
    usualNanos += (Math.min(tookNanos, LONGEST_PAUSE_NANOS) - usualNanos) / SMOOTHING;
    long pause = Math.max(PAUSE_FACTOR * Math.min(tookNanos, usualNanos), heldNanos / SMOOTHING);
    pauseNanos = Math.max(SHORTEST_PAUSE_NANOS, Math.min(LONGEST_PAUSE_NANOS, pause));
  }

  /**
   * Zero or less if it is due. A commit could not go on before the next flush of frames, so one
   * look that ends just then serves all that come meanwhile.
   */
  public long nanosUntilLook(HeldEvents.Need need, long nextFlushNanos, long nowNanos) {
    long sinceLast = nowNanos - endedNanos;
    return need == HeldEvents.Need.SETTLING
        ? Math.max(pauseNanos, SETTLING_PAUSE_NANOS)
            - Math.min(sinceLast, nowNanos - lastCommitNanos)
        : Math.max(
            pauseNanos - sinceLast,
            Math.min(nextFlushNanos - usualNanos - nowNanos, LONGEST_PAUSE_NANOS - sinceLast));
  }
}
