package tidemark.lab.generator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import tidemark.core.log.Lsn;
import tidemark.lab.checker.LoadedSource;
import tidemark.lab.checker.LoadedSource.Counts;
import tidemark.lab.checker.ReadOracle;
import tidemark.lab.checker.TimedQuery;
import tidemark.lab.generator.LoadControl.Action;
import tidemark.lab.workload.TableSpec;
import tidemark.lab.workload.Workload;

/**
 * A running generator, as the lab sees it. Only starting and stopping the load need the generator
 * to be up; while it is down its schedule goes on. Nobody else should steer the load meanwhile.
 */
public final class GeneratorSource implements LoadedSource {
  private static final Duration START_TIMEOUT = Duration.ofSeconds(60);
  private static final long TICK_NANOS = Duration.ofMillis(10).toNanos();

  private final String uri;
  private final Workload workload;
  private final Schedule schedule;
  private final GeneratorReadOracle oracle;
  private final List<CommitListener> listeners = new ArrayList<>();
  private final Map<Integer, Lsn> batchEnds = new HashMap<>();
  private Timeline timeline;
  private long horizon;
  private long lastCommandMicros;
  private volatile boolean open = true;

  private GeneratorSource(String uri, LoadControl.Status status) {
    this.uri = uri;
    this.workload = status.workload();
    this.timeline = status.timeline();
    WorkloadLayout layout = WorkloadLayout.of(workload);
    this.schedule = Schedule.atStart(layout);
    this.oracle = new GeneratorReadOracle(layout, () -> end().bits());
  }

  /** Waits for the generator at {@code generator://host:port}, and learns its workload from it. */
  public static GeneratorSource connect(String uri) {
    GeneratorSource source = new GeneratorSource(uri, sendWithRetry(uri, Action.STATUS, 0));
    source.repeat("generator-commits", source::end);
    source.repeat("generator-judge", source.oracle::verifyDue);
    return source;
  }

  public Workload workload() {
    return workload;
  }

  public TimedQuery.Source questions() {
    return new WorkloadQueries(WorkloadLayout.of(workload), oracle::answerAt);
  }

  /** How far the generator has been told that it may forget its log. */
  public Lsn released() {
    return new Lsn(sendWithRetry(uri, Action.STATUS, 0).released());
  }

  /** Where the log ends now. Every commit up to there has been reported when this returns. */
  public synchronized Lsn end() {
    horizon = Math.max(horizon, timeline.horizon(LoadedSource.nowMicros()));
    for (; schedule.next().time() < horizon; schedule.advance()) {
      LogStep step = schedule.next();
      if (step instanceof LogStep.BatchEnd last) {
        batchEnds.put(last.batch(), new Lsn(last.end()));
      }
      if (step.committedRows() > 0) {
        for (CommitListener listener : listeners) {
          listener.committed(step.end(), timeline.wallMicros(step.time()));
        }
      }
    }
    return new Lsn(schedule.lsn());
  }

  /**
   * When the generator confirmed the last backlog, which is before {@link #buildBacklog} returned.
   */
  synchronized long lastCommandMicros() {
    return lastCommandMicros;
  }

  /** The key of a table that ordinary transactions favour most when the load begins. */
  public long hottestKey(String table) {
    int index = workload.tables().stream().map(TableSpec::name).toList().indexOf(table);
    return WorkloadLayout.of(workload).keys().get(index).hottest(0, 0);
  }

  /** Where one of the workload's batches committed or aborted, once it has. */
  public synchronized Optional<Lsn> batchEnd(int batch) {
    end();
    return Optional.ofNullable(batchEnds.get(batch));
  }

  @Override
  public String uri() {
    return uri;
  }

  @Override
  public Map<String, String> plan(int channels) {
    return workload.plan(channels);
  }

  @Override
  public synchronized void startLoad() {
    timeline = sendWithRetry(uri, Action.START, 0).timeline();
  }

  @Override
  public synchronized Lsn stopLoad() {
    timeline = sendWithRetry(uri, Action.STOP, horizon).timeline();
    return end();
  }

  /** The backlog is there at once, since the log is computed and not written. */
  @Override
  public synchronized Lsn buildBacklog(long transactions) {
    stopLoad();
    timeline = LoadControl.send(uri, Action.BACKLOG, transactions).timeline();
    lastCommandMicros = LoadedSource.nowMicros();
    return end();
  }

  /** Whatever is offered is committed: a generator that falls behind shows as lag. */
  @Override
  public synchronized Counts counts() {
    end();
    return new Counts(schedule.commits(), schedule.commits(), schedule.rows());
  }

  @Override
  public synchronized void onCommit(CommitListener listener) {
    end();
    listeners.add(listener);
  }

  @Override
  public ReadOracle oracle() {
    return oracle;
  }

  /** Leaves the generator itself running. Stop the checker first, or it lacks its last verdicts. */
  @Override
  public void close() {
    open = false;
  }

  private void repeat(String name, Runnable work) {
    Runnable loop =
        () -> {
          while (open) {
            work.run();
            LockSupport.parkNanos(TICK_NANOS);
          }
        };
    Thread thread = new Thread(loop, name);
    thread.setDaemon(true);
    thread.start();
  }

  /** Only for actions that do no harm when repeated. */
  private static LoadControl.Status sendWithRetry(String uri, Action action, long amount) {
    long deadline = System.nanoTime() + START_TIMEOUT.toNanos();
    while (true) {
      try {
        return LoadControl.send(uri, action, amount);
      } catch (LoadControl.Unreachable e) {
        if (System.nanoTime() - deadline > 0) {
          throw e;
        }
        LockSupport.parkNanos(TICK_NANOS);
      }
    }
  }
}
