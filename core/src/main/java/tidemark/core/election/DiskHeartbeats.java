package tidemark.core.election;

import java.time.Duration;
import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Tells a disk that was only switched off from an old one, so that a ZooKeeper server or bookie can
 * start while one of its peers is dead.
 *
 * <p>A server that has caught up counts heartbeats on its disk, and then tells the count to some
 * witnesses on other machines. So a disk that has gone back has a lower count than they do. A disk
 * that is far ahead of them proves nothing either: they cannot say how much further it got.
 */
public final class DiskHeartbeats {
  /** A disk that has lost only its last writes, of less than this time, passes for current. */
  public static final Duration INTERVAL = Duration.ofMillis(250);

  /** In a power cut, the witnesses may go first. */
  private static final long MOST_UNWITNESSED = Duration.ofSeconds(15).dividedBy(INTERVAL);

  /** How long one witness's answer waits for those of the others, which may know more. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(2).toNanos();

  private final long found;
  private final int witnesses;
  private final Set<Integer> answered = new HashSet<>();
  private long firstAnswerNanos;
  private long witnessed;
  private long count;
  private boolean caughtUp;

  /** {@code found} is the count on the disk when the server starts; zero if it has none. */
  public DiskHeartbeats(long found, int witnesses) {
    this.found = found;
    this.witnesses = witnesses;
    count = found;
  }

  /** What a witness has, or zero. Only its first answer counts, from before it is told anything. */
  public void witnessHas(int witness, long itsCount, long nowNanos) {
    if (answered.add(witness)) {
      firstAnswerNanos = witnessed == 0 ? nowNanos : firstAnswerNanos;
      witnessed = Math.max(witnessed, itsCount);
    }
  }

  /** The server has got from its peers whatever its disk may have lacked. */
  public void caughtUp() {
    caughtUp = true;
  }

  public boolean isCurrent(long nowNanos) {
    return witnessed > 0
        && (answered.size() >= witnesses || nowNanos - firstAnswerNanos >= PATIENCE_NANOS)
        && found >= witnessed
        && found <= witnessed + MOST_UNWITNESSED;
  }

  /** The next count, to be synced to the disk and then told. An old disk must not get one. */
  public OptionalLong beat(long nowNanos) {
    if (!caughtUp && !isCurrent(nowNanos)) {
      return OptionalLong.empty();
    }
    count = Math.max(count, witnessed) + 1;
    return OptionalLong.of(count);
  }
}
