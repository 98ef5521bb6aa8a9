package tidemark.lab.generator;

import java.util.ArrayList;
import java.util.List;

/**
 * Ties the log's own time, which passes only while the load is on, to the wall clock.
 *
 * @param runs in order, each beginning where the one before it ended
 */
record Timeline(List<Run> runs) {
  static final Timeline NOT_STARTED = new Timeline(List.of());

  private static final long OPEN = Long.MAX_VALUE;

  /**
   * The steps from one time up to, but without, another.
   *
   * @param backlog whether all of them were scheduled at once, at {@code wallMicros}
   */
  record Run(long from, long to, long wallMicros, boolean backlog) {}

  boolean running() {
    return !runs.isEmpty() && last().to() == OPEN;
  }

  /** Every step before this time is in the log. */
  long horizon(long nowMicros) {
    if (runs.isEmpty()) {
      return 0;
    }
    Run run = last();
    return running() ? run.from() + 1000 * Math.max(0, nowMicros - run.wallMicros()) : run.to();
  }

  /** When a step below the horizon was scheduled. */
  long wallMicros(long time) {
    int index = runs.size() - 1;
    while (runs.get(index).from() > time) {
      index--;
    }
    Run run = runs.get(index);
    return run.wallMicros() + (run.backlog() ? 0 : (time - run.from()) / 1000);
  }

  Timeline started(long nowMicros) {
    return running() ? this : with(runs, new Run(horizon(nowMicros), OPEN, nowMicros, false));
  }

  Timeline stopped(long time) {
    return running()
        ? with(
            runs.subList(0, runs.size() - 1),
            new Run(last().from(), time, last().wallMicros(), false))
        : this;
  }

  /** The load must be stopped. */
  Timeline withBacklog(long until, long nowMicros) {
    return with(runs, new Run(horizon(nowMicros), until, nowMicros, true));
  }

  private Run last() {
    return runs.get(runs.size() - 1);
  }

  private static Timeline with(List<Run> earlier, Run run) {
    List<Run> all = new ArrayList<>(earlier);
    all.add(run);
    return new Timeline(List.copyOf(all));
  }
}
