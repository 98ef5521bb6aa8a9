package tidemark.node.setup;

import java.io.IOException;
import java.io.OutputStream;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.routing.Plan;
import tidemark.core.routing.Router;
import tidemark.core.routing.Shard;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.replica.Loader;
import tidemark.node.source.Source;
import tidemark.node.task.Scope;
import tidemark.node.task.Task;

/** Copies the rows of a snapshot into new tables. If it is interrupted, it starts over. */
final class InitialCopy {
  private static final Logger LOG = LoggerFactory.getLogger(InitialCopy.class);
  private static final int CONNECTIONS = Math.min(8, Runtime.getRuntime().availableProcessors());

  private final Source.Snapshot snapshot;
  private final Router router;
  private final Map<Shard, Loader> loaders;
  private final Consumer<String> progress;
  private final AtomicLong rows = new AtomicLong();

  InitialCopy(
      Source.Snapshot snapshot, Plan plan, Map<Shard, Loader> loaders, Consumer<String> progress) {
    this.snapshot = snapshot;
    this.loaders = loaders;
    this.progress = progress;
    router = new Router(snapshot.catalog(), plan);
  }

  void run(Scope scope) throws Exception {
    long started = System.nanoTime();
    Catalog catalog = snapshot.catalog();
    LOG.info("copying {} tables as of {}", catalog.tables().size(), snapshot.lsn());
    progress.accept("copying the existing rows");
    List<Task> indexes = new ArrayList<>();
    for (Loader loader : loaders.values()) {
      loader.create(catalog);
      if (snapshot.definitions().isPresent()) {
        loader.define(snapshot.lsn(), snapshot.definitions().get());
      }
      indexes.addAll(loader.indexTasks(catalog));
    }
    List<Task> loads = new ArrayList<>();
    for (Table table : catalog.tables()) {
      IntStream.range(0, snapshot.pieces(table))
          .forEach(piece -> loads.add(() -> load(table, piece)));
    }
    scope.runAll("copy", CONNECTIONS, loads);
    snapshot.verify();
    progress.accept("building the indexes");
    scope.runAll("index", CONNECTIONS, indexes);
    LOG.info(
        "copied {} rows in {} ms",
        rows,
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - started));
  }

  private void load(Table table, int piece) throws IOException, SQLException {
    List<Loader.Load> loads = new ArrayList<>();
    Map<Shard, OutputStream> shards = new HashMap<>();
    for (Map.Entry<Shard, Loader> shard : loaders.entrySet()) {
      Loader.Load load = shard.getValue().begin(table);
      loads.add(load);
      shards.put(shard.getKey(), load.rows());
    }
    Router.Route route = router.route(table.id()).orElseThrow();
    snapshot.copy(
        table,
        piece,
        shards.keySet().equals(Set.of(Shard.WHOLE))
            ? loads.get(0).rows()
            : new RowDealer(route, shards));
    for (Loader.Load load : loads) {
      rows.addAndGet(load.finish());
    }
    progress.accept("copying the existing rows: %,d so far".formatted(rows.get()));
  }
}
