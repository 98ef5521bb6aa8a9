package tidemark.core.gate;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;

/**
 * How old commits are when the gate hears that they have passed each stage: read by capture,
 * durably queued on all channels, and published at a site.
 *
 * <p>The newest commit in each of capture's reports is followed through the later stages, so one
 * that waits behind a stall counts with its whole wait. An age compares the source's clock with the
 * caller's, and is only as exact as the two agree.
 */
public final class CommitAges {
  /** Commits that wait at one stage. Later ones are left out while it is full. */
  static final int MAX_WAITING = 16_384;

  /**
   * The ages at one stage.
   *
   * @param site empty for the stages that all sites share
   */
  public record Stage(String name, String site, AgeHistogram ages) {}

  /** The commits that have yet to pass a stage, and the ages of those that have. */
  private static final class Checkpoint {
    private final Deque<TimedLsn> waiting = new ArrayDeque<>();
    private final AgeHistogram.Counter ages = new AgeHistogram.Counter();

    void expect(TimedLsn commit) {
      if (waiting.size() < MAX_WAITING) {
        waiting.add(commit);
      }
    }

    void reached(Lsn lsn, long nowMicros) {
      while (!waiting.isEmpty() && lsn.covers(waiting.getFirst().lsn())) {
        ages.add(nowMicros - waiting.removeFirst().micros());
      }
    }
  }

  private final AgeHistogram.Counter captured = new AgeHistogram.Counter();
  private final Checkpoint queued = new Checkpoint();
  private final Map<String, Checkpoint> publishedBySite = new LinkedHashMap<>();
  private TimedLsn newest = TimedLsn.ZERO;

  public CommitAges(List<String> sites) {
    sites.forEach(site -> publishedBySite.put(site, new Checkpoint()));
  }

  /** Capture has read the WAL up to here. */
  public void captured(TimedLsn read, long nowMicros) {
    if (read.micros() <= newest.micros() || newest.covers(read)) {
      return;
    }
    // The first report may repeat a commit that was replicated long ago, on a source that is idle.
    if (!newest.equals(TimedLsn.ZERO)) {
      captured.add(nowMicros - read.micros());
      queued.expect(read);
      publishedBySite.values().forEach(site -> site.expect(read));
    }
    newest = read;
  }

  /** The gate and each site's consistent LSN stand here now. */
  public void advanced(Lsn gate, Function<String, Lsn> consistentLsnOfSite, long nowMicros) {
    queued.reached(gate, nowMicros);
    publishedBySite.forEach(
        (site, published) -> published.reached(consistentLsnOfSite.apply(site), nowMicros));
  }

  /** All that has been counted so far, in the order of the stages. */
  public List<Stage> stages() {
    List<Stage> stages = new ArrayList<>();
    stages.add(new Stage("captured", "", captured.histogram()));
    stages.add(new Stage("queued", "", queued.ages.histogram()));
    publishedBySite.forEach(
        (site, published) -> stages.add(new Stage("published", site, published.ages.histogram())));
    return stages;
  }
}
