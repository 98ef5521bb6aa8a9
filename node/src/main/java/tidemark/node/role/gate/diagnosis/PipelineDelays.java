package tidemark.node.role.gate.diagnosis;

import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.node.status.Status;

/** Where WAL waits on its way to one site: on the source, for the queues, or for apply. */
final class PipelineDelays {
  /** Any stage holds WAL for a moment. Less than this is no reason to blame it. */
  private static final long NOTICEABLE_MILLIS = 400;

  private final StageDelay decoding = new StageDelay();
  private final StageDelay queueing = new StageDelay();
  private final StageDelay applying = new StageDelay();
  private long nowNanos;

  void observe(long nanos, Lsn sourceEnd, Lsn read, Lsn gate, Lsn applied) {
    nowNanos = nanos;
    decoding.observe(nanos, sourceEnd, read);
    queueing.observe(nanos, read, gate);
    applying.observe(nanos, gate, applied);
  }

  boolean isApplyHolding() {
    return applying.millis(nowNanos) >= NOTICEABLE_MILLIS;
  }

  boolean isQueueHolding() {
    return queueing.millis(nowNanos) >= NOTICEABLE_MILLIS;
  }

  /** The stage that has held WAL the longest, unless none has for a noticeable time. */
  Optional<Status.Cause> slowest() {
    long afterCapture = Math.max(applying.millis(nowNanos), queueing.millis(nowNanos));
    return decoding.millis(nowNanos) > Math.max(afterCapture, NOTICEABLE_MILLIS)
        ? Optional.of(Status.Cause.SOURCE)
        : slowestAfterCapture();
  }

  /** The same without the source, which is not to blame while capture is throttled. */
  Optional<Status.Cause> slowestAfterCapture() {
    if (isApplyHolding() && applying.millis(nowNanos) >= queueing.millis(nowNanos)) {
      return Optional.of(Status.Cause.APPLY);
    }
    return isQueueHolding() ? Optional.of(Status.Cause.QUEUE) : Optional.empty();
  }
}
