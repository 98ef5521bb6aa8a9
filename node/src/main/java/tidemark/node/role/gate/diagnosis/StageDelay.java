package tidemark.node.role.gate.diagnosis;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import tidemark.core.log.Lsn;

/**
 * How long one stage of the pipeline has held the oldest WAL that it was handed and has not passed
 * on. It is measured by the gate's own clock. Commit times would not do: they tell how old the WAL
 * is, and not where it has been waiting.
 */
final class StageDelay {
  private static final int MAX_SAMPLES = 1024;
  private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private record Sample(long nanos, Lsn handed) {}

  /** The oldest first. While it is full, later samples are left out, which can only understate. */
  private final Deque<Sample> pending = new ArrayDeque<>();

  void observe(long nowNanos, Lsn handed, Lsn passedOn) {
    while (!pending.isEmpty() && passedOn.covers(pending.getFirst().handed())) {
      pending.removeFirst();
    }
    boolean due = pending.isEmpty() || isWorthAdding(nowNanos, handed);
    if (due && !passedOn.covers(handed)) {
      pending.add(new Sample(nowNanos, handed));
    }
  }

  private boolean isWorthAdding(long nowNanos, Lsn handed) {
    Sample last = pending.getLast();
    return pending.size() < MAX_SAMPLES
        && nowNanos - last.nanos() >= SAMPLE_NANOS
        && !last.handed().covers(handed);
  }

  long millis(long nowNanos) {
    return pending.isEmpty()
        ? 0
        : TimeUnit.NANOSECONDS.toMillis(nowNanos - pending.getFirst().nanos());
  }
}
