package tidemark.core.simulation;

import java.util.List;
import java.util.stream.Stream;
import tidemark.core.apply.Batch;
import tidemark.core.apply.StagedChanges;
import tidemark.core.apply.TableWrites;
import tidemark.core.capture.Capture;
import tidemark.core.log.Frame;
import tidemark.core.log.QueueOffset;
import tidemark.core.log.TimedLsn;

/**
 * P5: capture reads only while its buffers and the queues have room, and no buffer outgrows its
 * bound by more than one change.
 */
final class Throttles implements Promise {
  /** More than the headers of a channel's frames and items in one cut. */
  private static final int HEADER_BYTES = 120;

  /**
   * Each worker may overshoot by one chunk and the rest of its part, and the last transaction may
   * copy each kept value that the batch holds once more.
   */
  static void checkBatch(Cluster cluster, Batch batch, int workers) {
    long bytes = 0;
    for (TableWrites writes : batch.writes()) {
      bytes +=
          Stream.of(writes.passing(), writes.updated(), writes.inserted())
              .flatMap(List::stream)
              .mapToLong(version -> version.row().sizeBytes())
              .sum();
    }
    for (StagedChanges.Step step : batch.steps()) {
      bytes += step instanceof StagedChanges.Put put ? put.chunk().encoded().length : 0;
    }
    long each = 2L * cluster.scenario().batchBytes() + 2 * largestItem(cluster);
    require(bytes, workers * each, "bytes are in one batch");
  }

  private static long largestItem(Cluster cluster) {
    return cluster.scenario().capture().heldBytes()
        + cluster.history().largestRowBytes()
        + HEADER_BYTES;
  }

  private static void require(long actual, long bound, String what) {
    Violation.unless(
        actual <= bound,
        Throttles.class,
        () -> "%d %s, and only %d may be".formatted(actual, what, bound));
  }

  /** Keeps its own count of what one capture attempt holds. */
  static final class Meter {
    private final Cluster cluster;
    private final Capture.Settings settings;
    private final List<QueueOffset> recovered;
    private long unacknowledged;
    private long queued;
    private long applied;
    private long burst;

    Meter(Cluster cluster, List<QueueOffset> recovered) {
      this.cluster = cluster;
      this.recovered = recovered;
      settings = cluster.scenario().capture();
    }

    /** What one call frames is what capture held in memory just before. */
    void step(Runnable call) {
      burst = 0;
      call.run();
      long headers = HEADER_BYTES * (cluster.plan().channels() + 3L);
      require(burst, settings.flushBytes() + largestItem(cluster) + headers, "bytes were held");
    }

    void sent(Frame frame) {
      unacknowledged += frame.sizeBytes();
      burst += frame.body().length;
    }

    void acknowledged(Frame frame) {
      unacknowledged -= frame.sizeBytes();
      queued += frame.queue() < cluster.plan().channels() ? frame.sizeBytes() : 0;
    }

    void applied(long bytes) {
      applied = bytes;
    }

    void checkMayRead(TimedLsn read) {
      require(unacknowledged, settings.unacknowledgedBytes(), "bytes are unacknowledged");
      long unapplied = queued - applied;
      boolean again = false;
      for (QueueOffset end : recovered.subList(0, cluster.plan().channels())) {
        unapplied += end.bytes();
        again |= !read.covers(end.watermark());
      }
      if (again) {
        // Parts above the gate can drain only once the WAL has been read up to them again.
        cluster.world().reachIf(unapplied > settings.queueCapBytes(), Rare.READ_AGAIN_OVER_CAP);
      } else {
        require(unapplied, settings.queueCapBytes(), "bytes are unapplied");
      }
    }
  }
}
