package tidemark.node.role.apply.tables;

import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import tidemark.core.apply.Batch;
import tidemark.core.apply.StagedChanges;
import tidemark.core.controller.Assignment;
import tidemark.core.log.LargeValue;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.log.ValueFragment;
import tidemark.core.tables.Generation;
import tidemark.core.tables.Job;
import tidemark.core.tables.OpenStream;
import tidemark.core.tables.wire.TargetTable;
import tidemark.node.base.postgres.Pipeline;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.ChannelPosition;
import tidemark.node.io.replica.CopyNotBuiltException;
import tidemark.node.io.replica.extension.Extension;
import tidemark.node.io.replica.storage.FragmentTable;
import tidemark.node.role.apply.write.ChannelTable;
import tidemark.node.role.apply.write.StageTable;

/** A connection whose transaction is a batch. The extension's workers write under its XID. */
final class Leader {
  /** A batch that waits longer gives up its own locks, and is written again. */
  private static final String LOCK_WAIT = "5s";

  private static final String PUBLISH = "SELECT tidemark_data.publish_batch(?, ?, ?, ?, ?::bool)";

  /** A row's fragments come in the same batch, unless they belong to a resync. */
  private static final String DROP_FRAGMENTS =
      "DELETE FROM tidemark_data.fragment WHERE _tm_to < " + Lsn.MAX.bits();

  private final Destination destination;
  private final Scope scope;
  private final Scope connection;
  private final Session session;
  private final Pipeline pipeline;
  private final Map<Generation.Id, TargetTable> generations = new ConcurrentHashMap<>();
  private boolean isOpen;
  private boolean hasFragments;

  Leader(Scope scope, Destination destination) throws SQLException, CopyNotBuiltException {
    this.destination = destination;
    this.scope = scope;
    connection = scope.own(new Scope());
    try {
      session = destination.connect(connection);
    } catch (SQLException | CopyNotBuiltException | RuntimeException e) {
      close();
      throw e;
    }
    session.execute(
        Extension.OWN_SESSION
            + "; SET synchronous_commit = on; SET lock_timeout = '"
            + LOCK_WAIT
            + "'");
    // A batch takes as long as it takes. Another session watches for a lost connection.
    session.withNetworkTimeout(Duration.ZERO);
    pipeline = new Pipeline(session);
    pipeline.keepAcrossDdl();
  }

  Session session() {
    return session;
  }

  Pipeline pipeline() {
    return pipeline;
  }

  /** Such a leader builds no table's key; see {@code keys.sql}. */
  void writesEarly(boolean isEarly) throws SQLException {
    session.execute("SET tidemark.writes_early = " + (isEarly ? "on" : "off"));
  }

  /** Those that its transaction has created. Any thread may read it. */
  Map<Generation.Id, TargetTable> generations() {
    return generations;
  }

  /** Takes all channels from any earlier leader, and returns their positions in order. */
  List<ChannelPosition> claim() throws SQLException {
    Assignment assignment = destination.assignment();
    return ChannelTable.claim(
            session,
            assignment.channels(),
            assignment.epoch(),
            destination.replica().queues(),
            LOCK_WAIT)
        .stream()
        .sorted(Comparator.comparingInt(ChannelPosition::channel))
        .toList();
  }

  TimedLsn consistent() throws SQLException {
    return session
        .first(
            "SELECT lsn, micros FROM tidemark.consistent ORDER BY writer DESC LIMIT 1",
            Session::timedLsn)
        .orElseThrow(() -> new SQLException("the replica is being rebuilt", "57P01"));
  }

  /** See {@link BatchPlanner.Stage}. It sees what the open transaction has staged. */
  Optional<StagedChanges.Staged> nextChunk(int channel, long stream, long after) {
    try {
      return StageTable.nextChunk(session, channel, stream, after, Integer.MAX_VALUE);
    } catch (SQLException e) {
      throw new CompletionException(e);
    }
  }

  /** Queues a job's fragments, rows and steps, in a transaction. */
  void write(EncodedJob encoded, int workers) throws SQLException {
    begin();
    List<Job.Share> shares = encoded.job().shares();
    for (Job.Share share : shares) {
      for (Batch.EarlyFragment ahead : share.changes().fragments()) {
        ValueFragment fragment = ahead.fragment();
        pipeline.add(
            FragmentTable.INSERT,
            fragment.name(),
            fragment.offset(),
            fragment.bytes(),
            ahead.until().bits());
        hasFragments = true;
      }
    }
    if (encoded.deposit().isPresent()) {
      pipeline.add(Extension.WRITE_DEPOSIT, encoded.deposit().getAsLong(), workers);
    }
    if (encoded.size() > 0) {
      pipeline.add(Extension.WRITE, encoded, workers);
    }
    for (Job.Share share : shares) {
      for (LargeValue value : share.changes().consumed()) {
        pipeline.add(FragmentTable.DELETE, value.name());
      }
      for (StagedChanges.Step step : share.changes().steps()) {
        StageTable.add(step, pipeline);
      }
    }
  }

  /** Queues the new consistent LSN, which the gate of that term has allowed. */
  void publish(Job last, int gateTerm) throws SQLException {
    Job.End end = last.end().orElseThrow();
    for (StagedChanges.Step step : last.stream().map(OpenStream::discardTaken).orElse(List.of())) {
      StageTable.add(step, pipeline);
    }
    if (hasFragments) {
      pipeline.add(DROP_FRAGMENTS);
    }
    pipeline.add(
        PUBLISH,
        end.from().lsn().bits(),
        end.to().lsn().bits(),
        end.to().micros(),
        gateTerm,
        String.valueOf(end.hasWaited()));
  }

  void begin() throws SQLException {
    if (!isOpen) {
      isOpen = true;
      pipeline.add("BEGIN");
    }
  }

  void flush() throws SQLException {
    pipeline.flush();
  }

  void commit() throws SQLException {
    pipeline.add("COMMIT");
    pipeline.flush();
    isOpen = false;
    hasFragments = false;
  }

  /** Ends the connection, and so any transaction. */
  void close() {
    scope.release(connection);
  }

  void rollBack() throws SQLException {
    pipeline.discard();
    if (isOpen) {
      session.execute("ROLLBACK");
    }
    isOpen = false;
    hasFragments = false;
  }
}
