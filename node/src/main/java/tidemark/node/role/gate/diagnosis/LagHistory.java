package tidemark.node.role.gate.diagnosis;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.node.status.StatusReport;

/** The last minutes of a site, second by second, so that the page has charts when it is opened. */
final class LagHistory {
  private static final int SECONDS = 300;
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

  /** How far something had come at a time. */
  record Point(long nanos, Lsn lsn) {
    long rateSince(Point before) {
      return (long)
          ((double) Math.max(0, lsn.bits() - before.lsn.bits())
              * 1e9
              / Math.max(1, nanos - before.nanos));
    }
  }

  private final Deque<StatusReport.Sample> samples = new ArrayDeque<>();
  private Optional<Point> source = Optional.empty();
  private Optional<Point> consistent = Optional.empty();
  private long written;

  boolean isDue(long nowNanos) {
    return consistent.map(last -> nowNanos - last.nanos() >= SECOND_NANOS).orElse(true);
  }

  /** The source is asked at times of its own, so its rate stands until there is another answer. */
  void add(Point sourceNow, Point consistentNow, long lagMillis, long queuedBytes) {
    if (source.isPresent() && sourceNow.nanos() - source.get().nanos() > 0) {
      written = sourceNow.rateSince(source.get());
    }
    consistent.ifPresent(
        before ->
            samples.add(
                new StatusReport.Sample(
                    System.currentTimeMillis() / 1000,
                    lagMillis,
                    written,
                    consistentNow.rateSince(before),
                    queuedBytes)));
    if (samples.size() > SECONDS) {
      samples.removeFirst();
    }
    source = Optional.of(sourceNow);
    consistent = Optional.of(consistentNow);
  }

  List<StatusReport.Sample> samples() {
    return List.copyOf(samples);
  }
}
