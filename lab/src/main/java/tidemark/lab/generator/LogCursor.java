package tidemark.lab.generator;

/** A place in the log, from which its steps and their rows can be read. Owned by one thread. */
final class LogCursor {
  /** A cursor at rest. Its size does not depend on the length of the log. */
  record Checkpoint(Schedule.State schedule, TransactionRows.State traffic) {}

  private final WorkloadLayout layout;
  private final Schedule schedule;
  private final TransactionRows traffic;

  LogCursor(WorkloadLayout layout, Checkpoint checkpoint) {
    this.layout = layout;
    this.schedule = new Schedule(layout, checkpoint.schedule());
    this.traffic = new TransactionRows(layout, checkpoint.traffic());
  }

  static LogCursor atStart(WorkloadLayout layout) {
    Schedule.State start = Schedule.atStart(layout).state();
    return new LogCursor(layout, new Checkpoint(start, TransactionRows.start(layout)));
  }

  Checkpoint checkpoint() {
    return new Checkpoint(schedule.state(), traffic.state());
  }

  long lsn() {
    return schedule.lsn();
  }

  long openRows(int batch) {
    return schedule.openRows(batch);
  }

  LogStep next() {
    return schedule.next();
  }

  /** Takes the next step, and passes on the changes that it makes visible. */
  void take(Changes changes) {
    if (next() instanceof LogStep.Commit commit) {
      traffic.draw(commit, changes);
    } else if (next() instanceof LogStep.BatchEnd end
        && end.committedRows() > 0
        && changes != Changes.IGNORED) {
      layout.batches().get(end.batch()).committed(changes);
    }
    schedule.advance();
  }

  /** Takes every step that ends at or below the LSN. */
  void advanceTo(long lsn, Changes changes) {
    while (next().end() <= lsn) {
      take(changes);
    }
  }
}
