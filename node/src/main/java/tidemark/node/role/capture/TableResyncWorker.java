package tidemark.node.role.capture;

import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import tidemark.core.schema.Catalog;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.Site;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Task;
import tidemark.node.io.source.Source;
import tidemark.node.io.source.TableResyncSource;
import tidemark.node.io.source.TableSnapshot;

/**
 * Reads closed tables, one group after another. A group shares a snapshot and its connections.
 * Small and large tables have a worker each, so that a resync that takes an hour keeps no small
 * table closed.
 */
final class TableResyncWorker {
  /** So many tables fit into one transaction of a replica with default settings. */
  static final int MOST_TABLES = 32;

  private static final long SMALL_BYTES = 8 << 20;

  /** No further resync begins behind this much, since its changes would pile up on the replica. */
  private static final long MOST_BYTES = 1 << 30;

  /** So many connections read faster than the queues take their rows. */
  private static final int READERS = 3;

  private final Scope scope;
  private final Supplier<Config> config;
  private final Source.Slot slot;
  private final CaptureLoop captureLoop;
  private final Duration lockTimeout;
  private Optional<TableResyncSource> session = Optional.empty();
  private volatile List<TableTransfer> reading = List.of();
  private int waitingTables;
  private long unsentBytes;

  TableResyncWorker(
      Scope scope,
      Supplier<Config> config,
      Source.Slot slot,
      CaptureLoop captureLoop,
      Duration lockTimeout) {
    this.scope = scope;
    this.config = config;
    this.slot = slot;
    this.captureLoop = captureLoop;
    this.lockTimeout = lockTimeout;
  }

  static boolean isLarge(TableResyncSource.Storage table) {
    return table.bytes() > SMALL_BYTES;
  }

  /** Takes the sizes of the tables whose resync has begun, and waits only for this worker. */
  void recount(List<Long> waiting) {
    waitingTables = 0;
    unsentBytes =
        reading.stream()
            .filter(table -> !table.outcome().isDone())
            .mapToLong(TableTransfer::tableBytes)
            .sum();
    waiting.forEach(this::admit);
  }

  void admit(long tableBytes) {
    waitingTables++;
    unsentBytes += tableBytes;
  }

  boolean isFull() {
    return waitingTables >= MOST_TABLES || unsentBytes >= MOST_BYTES;
  }

  /** The group that it is reading; empty if it is free. */
  List<TableTransfer> reading() {
    return reading;
  }

  /** Whether every site waits for a table that it has yet to send. */
  boolean holdsAllSites() {
    Catalog catalog = captureLoop.catalog();
    return config.get().sites().stream().allMatch(Site::waitsForClosedTables)
        && reading.stream()
            .anyMatch(table -> !table.outcome().isDone() && catalog.holdsSitesFor(table.id()));
  }

  /** {@code sparingly} takes one connection, in case the source had no more at the last try. */
  void read(List<TableTransfer> group, boolean sparingly) throws SQLException {
    if (session.isEmpty()) {
      session = Source.of(config.get()).tableResyncSource(scope, slot);
    }
    TableResyncSource source = session.orElseThrow();
    List<TableTransfer> sorted =
        group.stream().sorted(Comparator.comparingLong(TableTransfer::tableBytes)).toList();
    reading = sorted;
    scope.spawn(
        "resyncing a table",
        () -> {
          try (Scope own = new Scope()) {
            try {
              own.runInterruptibly(
                  "resyncing a table", () -> send(own, source, sorted, sparingly ? 1 : READERS));
            } catch (InterruptedException e) {
              throw e;
            } catch (Exception e) {
              // Before the scope ends its readers, whose failures would hide the cause.
              group.forEach(table -> table.outcome().completeExceptionally(e));
            }
          }
          reading = List.of();
        });
  }

  private void send(Scope own, TableResyncSource source, List<TableTransfer> group, int readers)
      throws Exception {
    TableSnapshot snapshot = source.snapshot(own, lockTimeout);
    runAll(own, readers, group.stream().map(table -> table.joining(snapshot)).toList());
    PieceSender sender = new PieceSender(captureLoop, source, snapshot, config.get().sites());
    runAll(
        own,
        readers,
        group.stream().flatMap(table -> table.readings(snapshot, sender).stream()).toList());
  }

  private static void runAll(Scope scope, int readers, List<Task> tasks) throws Exception {
    scope.runAll("resyncing a table", Math.min(readers, tasks.size()), tasks);
  }
}
