package tidemark.node.role.apply.tables;

import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Problem;
import tidemark.core.apply.StagedChanges;
import tidemark.core.controller.Assignment;
import tidemark.core.controller.AssignmentLimit;
import tidemark.core.controller.AssignmentProgress;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.publish.ResolvedLsn;
import tidemark.core.quarantine.TableFailureException;
import tidemark.core.tables.BatchBounds;
import tidemark.core.tables.BatchPlanner;
import tidemark.core.tables.Job;
import tidemark.core.tables.StartOverException;
import tidemark.node.SourceMessageCodec;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Signal;
import tidemark.node.io.replica.CopyNotBuiltException;
import tidemark.node.io.replica.extension.Extension;
import tidemark.node.role.apply.write.ReplicaBackends;
import tidemark.node.role.rehearsal.SchemaRehearsal;

/** Writes one batch after another, and after any failure starts again from what is committed. */
public final class BatchLoop {
  private static final Logger LOG = LoggerFactory.getLogger(BatchLoop.class);
  private static final long IDLE_NANOS = Duration.ofMillis(100).toNanos();
  private static final long LONGEST_PAUSE_MILLIS = 500;

  /** A table whose rows the server has rejected, in the batch that began at an LSN. */
  private record Suspect(int table, Lsn from) {}

  private final Destination destination;
  private final Signal progressed;
  private final Signal wanted = new Signal();
  private final BatchWriter writer;
  private final JobPreparer preparer;
  private final BatchBounds bounds;
  private final BatchWatch watch;

  /** The last limit, and the term of the gate that has sent it. */
  private final AtomicReference<Grant> latest = new AtomicReference<>();

  private Optional<Suspect> suspect = Optional.empty();
  private int failures;
  private long bytesWritten;

  /** Whether the open batch has stored a position. */
  private boolean hasMoved;

  /** How far all channels are written. It is above the consistent LSN while a table is closed. */
  private volatile TimedLsn written = TimedLsn.ZERO;

  /** Starts at an arbitrary value, so that the gate sees a change when a loop replaces another. */
  private final AtomicLong commits = new AtomicLong(System.nanoTime());

  public BatchLoop(
      Scope scope, Destination destination, List<FrameSource> sources, Signal progressed)
      throws SQLException, CopyNotBuiltException {
    this.destination = destination;
    this.progressed = progressed;
    writer = new BatchWriter(scope, destination);
    bounds = new BatchBounds(JobPreparer.channelBytes(destination)).startingSmall();
    preparer =
        new JobPreparer(
            scope,
            sources,
            writer::target,
            new Depositor(scope, destination)::deposit,
            wanted::raise);
    watch = new BatchWatch(sources, writer);
    scope.spawnSoonWithRetry(
        new Retry("vacuuming on " + destination.copy().name()),
        inner -> BookkeepingVacuum.run(destination.replica().open(inner, "collect")));
  }

  public void setLimit(AssignmentLimit limit, int gateTerm) {
    latest.set(new Grant(limit, gateTerm));
    wanted.raise();
  }

  public void framesPushed() {
    wanted.raise();
  }

  public AssignmentProgress progressReport(long epoch) {
    long count = commits.get();
    ResolvedLsn resolved = new ResolvedLsn(written, Lsn.ZERO);
    Assignment assignment = destination.assignment();
    return new AssignmentProgress(
        assignment.copy(),
        epoch,
        count,
        Collections.nCopies(assignment.channels().size(), resolved),
        watch.problems());
  }

  /** Finds out what a slow job waits for, and fails if the leader's connection is lost. */
  public void keepWatching(ReplicaBackends backends) throws SQLException, InterruptedException {
    watch.run(backends);
  }

  /**
   * Runs until the connection is lost.
   *
   * @param publishedFromQueues see {@link BatchPlanner.Start}, given the consistent LSN
   */
  public void run(Function<TimedLsn, Lsn> publishedFromQueues)
      throws SQLException, InterruptedException {
    BatchPlanner.Rules rules =
        new BatchPlanner.Rules(destination.waitsForClosedTables(), BatchLoop::isCutoff);
    while (true) {
      try {
        BatchPlanner.Start start = writer.start(publishedFromQueues);
        reportWritten(start.consistent());
        follow(new BatchPlanner(start, rules, bounds, writer.early().decisions()));
      } catch (SQLException | RuntimeException e) {
        recover(Retry.unwrap(e));
      }
    }
  }

  private static boolean isCutoff(StagedChanges.Barrier barrier) {
    return SourceMessageCodec.CODEC.read(barrier.encodedChange()) instanceof SchemaChange.Cutoff;
  }

  /** Ends only by an exception, with no other thread left at work on the planner. */
  private void follow(BatchPlanner planner) throws SQLException, InterruptedException {
    JobPreparer.Work work = preparer.workOn(planner, latest::get, writer::nextChunk);
    Lookahead ahead = work.lookahead();
    for (Optional<PreparedJob> next = Optional.empty(); ; ) {
      if (next.isEmpty()) {
        SchemaRehearsal.onceBusy(bytesWritten, planner.schema().catalog());
        next = work.prepare();
      }
      if (next.isEmpty()) {
        reportWritten(planner.reached());
        wanted.await(IDLE_NANOS);
        if (preparer.hasFailedRead() && writer.hasBeenReplaced()) {
          throw new SQLException(
              "another node has had these channels, whose frames are gone", "57P01");
        }
        continue;
      }
      PreparedJob job = next.get();
      try {
        // The next job may read what this one stages, and has to wait for the lock to do so.
        synchronized (writer) {
          // Each batch that is planned lets the next be larger, which would undo a failure's
          // lesson.
          if (failures == 0) {
            ahead.begin(job);
          }
          write(job, planner);
        }
        next = ahead.await();
      } catch (SQLException | RuntimeException e) {
        ahead.abandon();
        throw e;
      }
    }
  }

  private void write(PreparedJob prepared, BatchPlanner planner) throws SQLException {
    Job job = prepared.job();
    watch.began(job, writer.chooseLeader(job));
    writer.early().wake();
    writer.write(prepared, planner, latest::get);
    watch.ended(job);
    bytesWritten += prepared.encoded().size();
    hasMoved |= !job.moved().isEmpty();
    if (job.end().isPresent()) {
      failures = 0;
      suspect = Optional.empty();
      commits.addAndGet(hasMoved ? 1 : 0);
      hasMoved = false;
      progressed.raise();
    }
    reportWritten(prepared.reached());
  }

  private void reportWritten(TimedLsn lsn) {
    if (!lsn.equals(written)) {
      written = lsn;
      progressed.raise();
    }
  }

  private void recover(Throwable failure) throws SQLException, InterruptedException {
    if (failure instanceof InterruptedException interrupt) {
      throw interrupt;
    } else if (failure instanceof SQLException sql && Database.isUnavailable(sql)) {
      throw sql;
    }
    OptionalInt rejected =
        failure instanceof SQLException sql ? rejectedTable(sql) : OptionalInt.empty();
    writer.rollBack();
    if (bounds.wasBeforeTheGate(System.nanoTime()) || failure instanceof StartOverException) {
      LOG.debug("a batch is planned again: {}", failure.getMessage());
    } else if (failure instanceof TableFailureException table) {
      Problem problem = table.problems().get(0);
      quarantine(table.table(), (problem.message() + ". " + problem.detail()).strip());
    } else if (rejected.isPresent()) {
      // Nothing is concluded from an error that does not come again.
      Optional<Suspect> before = suspect;
      suspect = Optional.of(new Suspect(rejected.getAsInt(), writer.consistent().lsn()));
      if (suspect.equals(before)) {
        quarantine(rejected.getAsInt(), Database.firstLine((SQLException) failure));
      }
    } else if (failure instanceof SQLException sql && Database.isLockWait(sql)) {
      bounds.lockedOut();
      LOG.debug("a batch has given up waiting for a lock", sql);
    } else {
      bounds.failed();
      // A single failure is usual when the gate changes.
      watch.failed(failure, ++failures > 1);
      Thread.sleep(Math.min(LONGEST_PAUSE_MILLIS, 10L << Math.min(failures, Byte.SIZE)));
    }
  }

  /** The source's id of the table whose rows the server has rejected, if it has. */
  private OptionalInt rejectedTable(SQLException failure) {
    OptionalInt oid =
        Database.isRejection(failure) ? Extension.failedTable(failure) : OptionalInt.empty();
    return oid.isPresent() ? watch.tableOfLastJob(oid.getAsInt()) : oid;
  }

  private void quarantine(int table, String error) throws SQLException {
    writer.quarantine(table, error);
    // The gate finds the quarantine when it next looks at the positions.
    commits.incrementAndGet();
    progressed.raise();
  }
}
