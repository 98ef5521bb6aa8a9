package tidemark.node.bootstrap.load;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Task;
import tidemark.node.base.terminal.ProgressBar;
import tidemark.node.io.cluster.SyncProgress;

/** Runs the steps of copying existing rows, and regularly reports the progress. */
public final class SyncProgressMeter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SyncProgressMeter.class);
  private static final String COPYING = "copying the existing rows";
  private static final long REPORT_MILLIS = 500;

  private final String subject;
  private final Consumer<SyncProgress> listener;
  private final Scope reporter = new Scope();
  private String step = "creating the tables";
  private long stepNanos;
  private long copyingNanos;
  private long totalSize;
  private long keptSize;
  private long keptRows;
  private long copiedSize;
  private long copiedRows;

  public SyncProgressMeter(String subject, Consumer<SyncProgress> listener) {
    this.subject = subject;
    this.listener = listener;
    reporter.spawn("progress", this::keepReporting);
  }

  public synchronized void expect(long size) {
    totalSize += size;
  }

  /** What an earlier attempt left counts as done, but not towards the rate. */
  synchronized void kept(long rows, long size) {
    keptRows += rows;
    keptSize += size;
  }

  public synchronized void copied(long rows, long size) {
    copiedRows += rows;
    copiedSize += size;
  }

  synchronized long keptRows() {
    return keptRows;
  }

  synchronized long copiedRows() {
    return copiedRows;
  }

  /** Runs a step that moves rows. Only the time in such steps counts for the rate. */
  public void copy(Scope scope, int connections, List<Task> tasks) throws Exception {
    step(scope, COPYING, connections, tasks);
  }

  public void step(Scope scope, String name, int connections, List<Task> tasks) throws Exception {
    long started = begin(name);
    scope.runAll("copy", connections, tasks);
    long millis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - started);
    if (millis >= 1000) {
      LOG.info("{}: {} took {} ms", subject, name, millis);
    }
  }

  private synchronized long begin(String name) {
    long now = System.nanoTime();
    copyingNanos += step.equals(COPYING) ? now - stepNanos : 0;
    step = name;
    stepNanos = now;
    return now;
  }

  private void keepReporting() throws InterruptedException {
    try (ProgressBar bar = new ProgressBar(text -> LOG.info("{}: {}", subject, text))) {
      for (; ; Thread.sleep(REPORT_MILLIS)) {
        SyncProgress now = progress();
        listener.accept(now);
        bar.update(now.percent() / 100.0, now.toString());
      }
    }
  }

  private synchronized SyncProgress progress() {
    long rows = keptRows + copiedRows;
    int percent =
        (int) (100.0 * (double) (keptSize + copiedSize) / (double) Math.max(1, totalSize));
    if (!step.equals(COPYING) || copiedSize == 0) {
      return new SyncProgress(step, rows, percent, 0, null);
    }
    double seconds = (double) (copyingNanos + System.nanoTime() - stepNanos) / 1e9;
    double left = seconds * (double) (totalSize - keptSize - copiedSize) / (double) copiedSize;
    return new SyncProgress(
        step, rows, percent, Math.round((double) copiedRows / seconds), (long) Math.ceil(left));
  }

  @Override
  public void close() {
    reporter.close();
  }
}
