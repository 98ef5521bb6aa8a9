package tidemark.node.role.capture;

import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import tidemark.node.base.task.Scope;
import tidemark.node.io.source.Source;
import tidemark.node.io.source.TableResyncSource;

/**
 * Reads closed tables one after another. Small and large tables have a worker each, so that a
 * resync that takes an hour keeps no small table closed.
 */
final class TableResyncWorker {
  private static final long SMALL_BYTES = 8 << 20;

  /** The snapshot, and all else that is in the scope, ends when this returns. */
  interface Reading<T> {
    T run(Scope scope) throws Exception;
  }

  private final Scope scope;
  private final Source source;
  private final Source.Slot slot;
  private final int capacity;
  private final Duration lockTimeout;
  private Optional<TableResyncSource> session = Optional.empty();
  private CompletableFuture<?> reading = CompletableFuture.completedFuture("nothing");
  private long occupants;

  private TableResyncWorker(
      Scope scope, Source source, Source.Slot slot, int capacity, Duration lockTimeout) {
    this.scope = scope;
    this.source = source;
    this.slot = slot;
    this.capacity = capacity;
    this.lockTimeout = lockTimeout;
  }

  /** Starting over costs little, so a table that is locked makes room for the next at once. */
  static TableResyncWorker forSmallTables(Scope scope, Source source, Source.Slot slot) {
    return new TableResyncWorker(scope, source, slot, 8, Duration.ofMillis(200));
  }

  static TableResyncWorker forLargeTables(Scope scope, Source source, Source.Slot slot) {
    return new TableResyncWorker(scope, source, slot, 1, Duration.ofSeconds(30));
  }

  static boolean isLarge(TableResyncSource.Storage table) {
    return table.bytes() > SMALL_BYTES;
  }

  /** Sets the number of resyncs that have begun here and are waiting only for this worker. */
  void recount(long count) {
    occupants = count;
  }

  void admit() {
    occupants++;
  }

  boolean isFull() {
    return occupants >= capacity;
  }

  boolean isReading() {
    return !reading.isDone();
  }

  Duration lockTimeout() {
    return lockTimeout;
  }

  /** The session on which this worker's reader announces its pieces. */
  TableResyncSource session() throws SQLException {
    if (session.isEmpty()) {
      session = source.tableResyncSource(scope, slot);
    }
    return session.orElseThrow();
  }

  <T> CompletableFuture<T> read(Reading<T> work) {
    CompletableFuture<T> outcome = new CompletableFuture<>();
    reading = outcome;
    scope.spawn(
        "recopy",
        () -> {
          AtomicReference<T> result = new AtomicReference<>();
          try (Scope own = new Scope()) {
            own.runInterruptibly("recopy", () -> result.set(work.run(own)));
          } catch (InterruptedException e) {
            throw e;
          } catch (Exception e) {
            outcome.completeExceptionally(e);
            return;
          }
          outcome.complete(result.get());
        });
    return outcome;
  }
}
