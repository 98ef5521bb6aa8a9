package tidemark.lab.checker;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import tidemark.core.log.Lsn;
import tidemark.lab.checker.LoadedSource.Counts;
import tidemark.lab.checker.SqlClient.Answer;

/**
 * Reads a row and the consistent LSN every millisecond, and times each transaction by that. While a
 * table is known to refuse reads, no transaction counts as seen.
 */
public final class LagProbe implements AutoCloseable {
  private static final long INTERVAL_NANOS = Duration.ofMillis(1).toNanos();
  private static final long RETRY_NANOS = Duration.ofMillis(10).toNanos();

  private final SqlClient client;
  private final TableWatch tables;
  private final LoadedSource source;
  private final long uncommittedBefore;
  private final long startMicros = LoadedSource.nowMicros();
  private final LagTally tally = new LagTally(startMicros);
  private volatile boolean probing = true;

  private LagProbe(SqlClient client, TableWatch tables, LoadedSource source) {
    this.tables = tables;
    this.client = client;
    this.source = source;
    this.uncommittedBefore = uncommitted();
  }

  /** Times the transactions scheduled from now on. See also {@link Checker#probeLag}. */
  public static LagProbe start(String replicaUri, LoadedSource source) {
    return start(replicaUri, new Findings(), new AtomicReference<>(List.of()), source);
  }

  static LagProbe start(
      String replicaUri,
      Findings findings,
      AtomicReference<List<String>> lastRefused,
      LoadedSource source) {
    TableWatch tables =
        TableWatch.start(
            new SqlClient(replicaUri, findings), source.oracle().tableProbes(), lastRefused);
    LagProbe probe = new LagProbe(new SqlClient(replicaUri, findings), tables, source);
    source.onCommit(probe::committed);
    Thread thread = new Thread(probe::probe, "lag-probe");
    thread.setDaemon(true);
    thread.start();
    return probe;
  }

  /** The present lag, for a live display. */
  public double currentMs() {
    return tally.current(LoadedSource.nowMicros()) / 1e3;
  }

  /** The figures so far. Transactions that are still on their way count as never seen. */
  public LagReport report() {
    return tally.report(LoadedSource.nowMicros(), Math.max(0, uncommitted() - uncommittedBefore));
  }

  /** Of the whole seconds between two times of {@link LoadedSource#nowMicros}. */
  public double p99Ms(long fromMicros, long toMicros) {
    return tally.p99Ms(fromMicros, toMicros);
  }

  /** Call it once the load has stopped: waits for the last transaction to be seen, and stops. */
  public LagReport finish(Duration timeout) {
    long deadline = System.nanoTime() + timeout.toNanos();
    while (!tally.allSeen() && System.nanoTime() - deadline < 0) {
      LockSupport.parkNanos(INTERVAL_NANOS);
    }
    close();
    return report();
  }

  @Override
  public void close() {
    probing = false;
    tables.close();
    client.close();
  }

  private long uncommitted() {
    Counts counts = source.counts();
    return counts.offered() - counts.committed();
  }

  private void committed(long lsn, long scheduledMicros) {
    if (probing && scheduledMicros >= startMicros) {
      tally.committed(lsn, scheduledMicros);
    }
  }

  private void probe() {
    ReadOracle oracle = source.oracle();
    Lsn seen = Lsn.ZERO;
    try (client) {
      while (probing) {
        long began = System.nanoTime();
        List<String> queries = new ArrayList<>(List.of(oracle.probe()));
        queries.addAll(oracle.probesOfChangingTables(seen));
        Optional<Answer> answer = client.read(queries, false);
        if (answer.isPresent() && !tables.isAnyRefusing()) {
          seen = answer.get().lsn();
          tally.seen(seen.bits(), LoadedSource.nowMicros());
        }
        LockSupport.parkNanos(
            answer.isPresent() ? began + INTERVAL_NANOS - System.nanoTime() : RETRY_NANOS);
      }
    }
  }
}
