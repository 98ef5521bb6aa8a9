package tidemark.node.role.capture;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.capture.ResyncPiece;
import tidemark.core.log.Lsn;
import tidemark.core.log.XidSnapshot;
import tidemark.core.schema.Table;
import tidemark.node.base.task.Task;
import tidemark.node.io.source.TableResyncSource;
import tidemark.node.io.source.TableSnapshot;

/**
 * Sends one table's rows from a snapshot through the queues. Its tasks may run side by side, and
 * beside those of other tables. A failure ends only this table's transfer.
 */
final class TableTransfer {
  private static final Logger LOG = LoggerFactory.getLogger(TableResyncScheduler.class);
  private static final int PIECE_BYTES = 512 << 10;

  /** The last piece lies at or below {@code lastPiece}. Capture may not have read it yet. */
  record Sent(XidSnapshot snapshot, Lsn lastPiece) {}

  private final Table table;
  private final long token;
  private final TableResyncSource.Storage storage;
  private final CompletableFuture<Sent> outcome = new CompletableFuture<>();
  private final AtomicReference<Lsn> lastPiece = new AtomicReference<>(Lsn.ZERO);
  private final AtomicLong rows = new AtomicLong();
  private final AtomicInteger rangesSent = new AtomicInteger();
  private volatile int ranges;

  TableTransfer(Table table, long token, TableResyncSource.Storage storage) {
    this.table = table;
    this.token = token;
    this.storage = storage;
  }

  /** The task that comes before all {@link #readings}. */
  Task joining(TableSnapshot snapshot) {
    return unlessFailed(
        () -> {
          ranges = snapshot.include(table, storage.stamp());
          LOG.info(
              "resyncing table {}, as of transaction {}",
              table.qualifiedName(),
              Integer.toUnsignedString(snapshot.transactions().xmax()));
        });
  }

  /** One task for each range of pages. */
  List<Task> readings(TableSnapshot snapshot, PieceSender sender) {
    return IntStream.range(0, ranges)
        .mapToObj(range -> unlessFailed(() -> read(range, snapshot, sender)))
        .toList();
  }

  private void read(int range, TableSnapshot snapshot, PieceSender sender)
      throws IOException, SQLException {
    CopyRowParser parser =
        new CopyRowParser(
            table,
            PIECE_BYTES,
            piece -> {
              lastPiece.accumulateAndGet(sender.send(table.id(), token, piece), Lsn::max);
              rows.addAndGet(piece instanceof ResyncPiece.Rows some ? some.rows().size() : 0);
            });
    snapshot.read(
        table,
        range,
        (place, bytes, from, to) -> {
          if (to - from < PIECE_BYTES) {
            parser.take(place, bytes, from, to);
            return;
          }
          // Parsing copies the row, so one reader at a time may have a large one.
          synchronized (sender) {
            parser.take(place, bytes, from, to);
          }
        });
    parser.finish();
    if (rangesSent.incrementAndGet() == ranges) {
      outcome.complete(new Sent(snapshot.transactions(), lastPiece.get()));
    }
  }

  private Task unlessFailed(Task task) {
    return () -> {
      try {
        if (!outcome.isDone()) {
          task.run();
        }
      } catch (InterruptedIOException | PieceSender.StalledException e) {
        throw e; // These end the snapshot.
      } catch (IOException | SQLException e) {
        outcome.completeExceptionally(e);
      }
    };
  }

  CompletableFuture<Sent> outcome() {
    return outcome;
  }

  int id() {
    return table.id();
  }

  long tableBytes() {
    return storage.bytes();
  }

  long rows() {
    return rows.get();
  }

  int percent() {
    return 100 * rangesSent.get() / Math.max(1, ranges);
  }
}
