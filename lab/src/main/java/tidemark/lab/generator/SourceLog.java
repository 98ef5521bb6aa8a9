package tidemark.lab.generator;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.lab.checker.LoadedSource;
import tidemark.lab.workload.Workload;
import tidemark.node.base.config.ConfigException;

/** How far the log reaches and how much of it is released, kept across restarts. Thread-safe. */
final class SourceLog implements AutoCloseable {
  private record Origin(String identity, Workload workload) {}

  private final DataFolder folder;
  private final String identity;
  private final WorkloadLayout layout;
  private final Schedule head;
  private Timeline timeline;
  private long horizon;
  private long released;

  /** At or below the released LSN, so that every stream can start from it. */
  private LogCursor.Checkpoint checkpoint;

  private SourceLog(DataFolder folder, Origin origin) {
    this.folder = folder;
    identity = origin.identity();
    layout = WorkloadLayout.of(origin.workload());
    timeline = folder.read("timeline", Timeline.class).orElse(Timeline.NOT_STARTED);
    checkpoint =
        folder
            .read("checkpoint", LogCursor.Checkpoint.class)
            .orElseGet(() -> LogCursor.atStart(layout).checkpoint());
    head = new Schedule(layout, checkpoint.schedule());
    released = Math.max(folder.readReleased(), head.lsn());
  }

  /** Goes on with the log in the folder, or begins one for the workload. */
  static SourceLog open(Path path, Optional<Workload> wanted) {
    DataFolder folder = new DataFolder(path);
    Optional<Origin> stored = folder.read("origin", Origin.class);
    if (stored.isPresent() && wanted.isPresent() && !wanted.get().equals(stored.get().workload())) {
      folder.close();
      throw new ConfigException(
          path + " holds the log of another workload",
          "",
          "Leave out the workload's options to go on with it, or choose an empty --data-dir.");
    }
    if (stored.isPresent()) {
      return new SourceLog(folder, stored.get());
    }
    Workload workload = wanted.orElseGet(() -> Workload.load("bank"));
    Origin origin = new Origin("generator-" + UUID.randomUUID(), workload);
    folder.write("origin", origin);
    return new SourceLog(folder, origin);
  }

  String identity() {
    return identity;
  }

  WorkloadLayout layout() {
    return layout;
  }

  synchronized Timeline timeline() {
    return timeline;
  }

  /** Never goes back, even if the clock does: the load cannot stop before what was sent. */
  synchronized long horizon() {
    horizon = Math.max(horizon, timeline.horizon(LoadedSource.nowMicros()));
    return horizon;
  }

  synchronized long released() {
    return released;
  }

  synchronized void release(long lsn) throws IOException {
    if (lsn > released) {
      requireAvailable(lsn);
      folder.writeReleased(lsn);
      released = lsn;
    }
  }

  synchronized void requireAvailable(long lsn) {
    if (lsn < released) {
      throw new ProblemException(
          "LSN %s is gone: the log is released up to %s".formatted(new Lsn(lsn), new Lsn(released)),
          "",
          "");
    }
    requireWritten(lsn);
  }

  synchronized void requireWritten(long lsn) {
    if (lsn > head.lsn() && lsn > end()) {
      throw new ProblemException(
          "LSN %s is beyond the log's end, %s".formatted(new Lsn(lsn), new Lsn(head.lsn())),
          "",
          "");
    }
  }

  /** The log's end, or zero while a batch is open there. */
  synchronized long present() {
    long end = end();
    return IntStream.range(0, layout.batches().size()).anyMatch(i -> head.openRows(i) > 0)
        ? 0
        : end;
  }

  /** A cursor before the first step that ends above the LSN. */
  LogCursor seek(long lsn) {
    LogCursor cursor;
    synchronized (this) {
      requireAvailable(lsn);
      cursor = new LogCursor(layout, checkpoint);
    }
    cursor.advanceTo(lsn, Changes.IGNORED);
    return cursor;
  }

  /** Moves the checkpoint up to the released LSN, which keeps seeking and restarting quick. */
  void saveCheckpoint() {
    LogCursor cursor;
    synchronized (this) {
      cursor = new LogCursor(layout, checkpoint);
    }
    long before = cursor.lsn();
    cursor.advanceTo(released(), Changes.IGNORED);
    if (cursor.lsn() > before) {
      folder.write("checkpoint", cursor.checkpoint());
      synchronized (this) {
        checkpoint = cursor.checkpoint();
      }
    }
  }

  synchronized LoadControl.Status execute(LoadControl.Command command) {
    switch (command.action()) {
      case STATUS -> {}
      case START -> change(timeline.started(LoadedSource.nowMicros()));
      case STOP -> change(timeline.stopped(Math.max(horizon(), command.amount())));
      case BACKLOG -> buildBacklog(command.amount());
    }
    long end = end();
    return new LoadControl.Status(
        layout.workload(), timeline, released, end, head.commits(), head.rows());
  }

  @Override
  public void close() {
    folder.close();
  }

  private void buildBacklog(long transactions) {
    if (layout.workload().transactions().aborts() == 1) {
      throw new ProblemException("a workload in which everything aborts has no backlog", "", "");
    }
    change(timeline.stopped(horizon()));
    end();
    long until = horizon;
    for (long wanted = head.commits() + transactions; head.commits() < wanted; head.advance()) {
      until = head.next().time() + 1;
    }
    change(timeline.withBacklog(until, LoadedSource.nowMicros()));
  }

  /** On disk first: nothing may be sent that a restart would not send again. */
  private void change(Timeline changed) {
    folder.write("timeline", changed);
    timeline = changed;
  }

  synchronized long end() {
    for (long limit = horizon(); head.next().time() < limit; ) {
      head.advance();
    }
    return head.lsn();
  }
}
