package tidemark.node.io.replica.versions.ddl;

import java.time.Duration;
import java.util.Optional;
import tidemark.core.apply.StagedChanges.BarrierState;

/**
 * Shares the replica's last answer about a barrier among all channels that wait at it. If each
 * polled by itself, they would take the processor from the channel that they are waiting for.
 *
 * <p>An old answer only makes a channel wait longer. It is dropped as soon as this node commits a
 * step at a barrier, so it can hide only what other nodes have done, and only until it expires.
 */
final class BarrierStateCache {
  /** An answer is kept this many times as long as its query took, which bounds polling's share. */
  private static final int LIFETIME_PER_QUERY_TIME = 20;

  private static final long MAX_LIFETIME_NANOS = Duration.ofMillis(20).toNanos();

  private record Answer(long barrier, BarrierState state, long expiresNanos) {}

  private Optional<Answer> answer = Optional.empty();
  private long invalidatedNanos;

  BarrierStateCache(long nowNanos) {
    invalidatedNanos = nowNanos;
  }

  synchronized Optional<BarrierState> get(long barrier, long nowNanos) {
    return answer
        .filter(it -> it.barrier() == barrier && nowNanos - it.expiresNanos() < 0)
        .map(Answer::state);
  }

  /** Ignores an answer whose query may not have seen this node's last step. */
  synchronized void put(long barrier, BarrierState state, long askedNanos, long nowNanos) {
    if (askedNanos - invalidatedNanos > 0) {
      long lifetime =
          Math.min(MAX_LIFETIME_NANOS, LIFETIME_PER_QUERY_TIME * (nowNanos - askedNanos));
      answer = Optional.of(new Answer(barrier, state, nowNanos + lifetime));
    }
  }

  synchronized void invalidate(long nowNanos) {
    answer = Optional.empty();
    invalidatedNanos = nowNanos;
  }
}
