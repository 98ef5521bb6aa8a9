package tidemark.node.setup;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.schema.Table;
import tidemark.node.cluster.Notes;
import tidemark.node.replica.Loader;
import tidemark.node.source.Source;
import tidemark.node.task.Scope;
import tidemark.node.task.Task;

/** Copies the rows of a snapshot into new tables. If it is interrupted, it starts over. */
final class InitialCopy {
  private static final Logger LOG = LoggerFactory.getLogger(InitialCopy.class);
  private static final int CONNECTIONS = Math.min(8, Runtime.getRuntime().availableProcessors());

  private final Source.Snapshot snapshot;
  private final Loader loader;
  private final Notes notes;
  private final AtomicLong rows = new AtomicLong();

  InitialCopy(Source.Snapshot snapshot, Loader loader, Notes notes) {
    this.snapshot = snapshot;
    this.loader = loader;
    this.notes = notes;
  }

  void run(Scope scope) throws Exception {
    long started = System.nanoTime();
    List<Table> tables = snapshot.catalog().tables();
    LOG.info("copying {} tables as of {}", tables.size(), snapshot.lsn());
    notes.obstacle("copying the existing rows");
    loader.create(snapshot.catalog());
    List<Task> loads = new ArrayList<>();
    List<Task> indexes = new ArrayList<>();
    for (Table table : tables) {
      IntStream.range(0, snapshot.pieces(table))
          .forEach(piece -> loads.add(() -> load(table, piece)));
      indexes.add(() -> loader.index(table));
    }
    scope.runAll("copy", CONNECTIONS, loads);
    snapshot.verify();
    notes.obstacle("building the indexes");
    scope.runAll("index", CONNECTIONS, indexes);
    LOG.info(
        "copied {} rows in {} ms",
        rows,
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - started));
  }

  private void load(Table table, int piece) throws IOException, SQLException {
    long sofar = rows.addAndGet(loader.load(table, out -> snapshot.copy(table, piece, out)));
    notes.obstacle("copying the existing rows: %,d so far".formatted(sofar));
  }
}
