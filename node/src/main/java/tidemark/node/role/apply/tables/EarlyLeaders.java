package tidemark.node.role.apply.tables;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.tables.EarlyWrites;
import tidemark.core.tables.Job;
import tidemark.core.tables.OpenStream;
import tidemark.core.tables.wire.TargetTable;
import tidemark.node.SourceMessageCodec;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.task.Scope;

/** An {@link EarlyLeader} for each large transaction that {@link EarlyWrites} wants written. */
final class EarlyLeaders {
  private static final Logger LOG = LoggerFactory.getLogger(EarlyLeaders.class);

  /** Each needs two connections and workers, and its open transaction keeps dead rows. */
  private static final int MOST_LEADERS = 6;

  /** A smaller transaction is written at its commit within some 50 ms. */
  private static final long LEAST_BYTES = 2 << 20;

  private static final String BLOCKERS = Sql.load(EarlyLeaders.class, "blockers.sql");

  /** A job that waits for no lock ends soon, and a cancel could hit the statement after it. */
  private static final String CANCEL_IF_WAITING =
      "SELECT pg_cancel_backend(?) WHERE cardinality(pg_blocking_pids(?)) > 0";

  private final EarlyWrites decisions;
  private final Map<OpenStream, EarlyLeader> runs = new ConcurrentHashMap<>();
  private final Scope scope;
  private final Destination destination;
  private final TargetTable.Finder targets;

  EarlyLeaders(Scope scope, Destination destination, TargetTable.Finder targets) {
    this.scope = scope;
    this.destination = destination;
    this.targets = targets;
    int channels = destination.assignment().channels().size();
    decisions =
        new EarlyWrites(channels, SourceMessageCodec.CODEC, MOST_LEADERS, LEAST_BYTES, LOG::info);
  }

  EarlyWrites decisions() {
    return decisions;
  }

  /** Follows whatever may have given a stream more to write, or have ended it. */
  void wake() {
    runs.values().forEach(EarlyLeader::wake);
  }

  /** The batch that ends with this job has committed. */
  void committed(Job last) {
    for (OpenStream stream : decisions.committed(last, System.nanoTime())) {
      EarlyLeader run = new EarlyLeader(stream, decisions, scope, destination, targets);
      runs.put(stream, run);
      scope.spawn(
          "apply-early",
          () -> {
            run.run();
            runs.remove(stream);
          });
    }
    wake();
  }

  /**
   * The leader that has the stream's rows, once its last job has ended. The caller has to close it.
   *
   * @throws tidemark.core.tables.StartOverException if they have been rolled back
   */
  Leader takeOver(OpenStream stream) throws SQLException {
    EarlyLeader run = runs.get(stream);
    // A run is removed only after its stream is over.
    decisions.requireIntact(stream);
    return run.takeOver();
  }

  boolean isIdle() {
    return runs.isEmpty();
  }

  /**
   * Rolls back the streams whose locks this backend waits for. The server sees no deadlock there,
   * since their leaders wait for us.
   */
  void makeWayFor(int pid, Session watcher) throws SQLException {
    List<OpenStream> rewinding =
        runs.keySet().stream().filter(it -> decisions.rewindOf(it).isPresent()).toList();
    List<Integer> blockers = watcher.list(BLOCKERS, row -> row.getInt(1), pid);
    for (Map.Entry<OpenStream, EarlyLeader> each : runs.entrySet()) {
      int blocker = each.getValue().pid().orElse(0);
      if (blockers.contains(blocker)) {
        if (!rewinding.contains(each.getKey())) {
          decisions.failed(each.getKey(), "a batch waits for one of its locks");
        }
        each.getValue().wake();
        watcher.call(CANCEL_IF_WAITING, blocker, blocker);
      }
    }
  }
}
