package tidemark.node.role.apply.versions;

import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Problem;
import tidemark.core.apply.AwaitedRow;
import tidemark.core.apply.Batch;
import tidemark.core.apply.BatchLimit;
import tidemark.core.apply.LockPool;
import tidemark.core.apply.PendingChange;
import tidemark.core.apply.StagedChanges;
import tidemark.core.apply.StalePlans;
import tidemark.core.apply.StoredTags;
import tidemark.core.apply.TagRange;
import tidemark.core.log.Frame;
import tidemark.core.log.TimedLsn;
import tidemark.core.log.Tuple;
import tidemark.core.quarantine.TableFailureException;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.ChannelPosition;
import tidemark.node.io.replica.CopyNotBuiltException;
import tidemark.node.io.replica.Replica;
import tidemark.node.io.replica.versions.ddl.SchemaChangeBarriers;
import tidemark.node.io.replica.versions.tag.TagTables;
import tidemark.node.io.replica.versions.write.RowWriter;
import tidemark.node.role.apply.write.ChannelTable;
import tidemark.node.role.apply.write.StageTable;

/**
 * A connection on which workers commit. Commits are asynchronous: the publisher's next synchronous
 * commit flushes all of them, before anything can be seen.
 */
final class ApplySession implements StagedChanges {
  private static final Logger LOG = LoggerFactory.getLogger(ApplySession.class);

  /** If a lock wait exceeds this, the batch fails and the blocked channel waits by itself. */
  private static final String SHORT_WAIT = "250ms";

  private static final String LONG_WAIT = "5s";

  private static final String AWAIT =
      "INSERT INTO tidemark_data.awaited_row"
          + " SELECT channel, commits, ?, ? FROM tidemark_data.channel WHERE channel = ? AND commits = ?"
          + " ON CONFLICT (channel) DO UPDATE SET commits = excluded.commits, handover = excluded.handover,"
          + " commit_lsn = excluded.commit_lsn RETURNING true";

  /** One session at a time has two connections. */
  private static final Semaphore RENEWING = new Semaphore(1);

  private final Scope scope;
  private final Replica replica;
  private final MovedRowFetcher movedRows;
  private final long epoch;
  private final SchemaChangeBarriers barriers;
  private final LockPool.Share locks;
  private final BatchLimit limit;
  private final LargeItemPermit largeItem;
  private final StoredTags tags = new Tags();
  private Scope connection;
  private volatile Session session;
  private RowWriter writer;
  private StalePlans stalePlans = new StalePlans();
  private long plannedFor = Long.MIN_VALUE;

  /** The steps of the transaction that is open. */
  private List<Step> openSteps = List.of();

  /** The schema changes that the open transaction makes, if others may write meanwhile. */
  private Optional<PendingChange> ownChange = Optional.empty();

  private Consumer<PendingChange> changeListener = unused -> {};

  /** Caches the state of barriers, so that all channels of a batch see the same. */
  private final Map<Long, BarrierState> barrierStates = new HashMap<>();

  /**
   * {@code epoch} is the fencing token of the assignment under which this node has its channels,
   * and {@code lockPool} is shared by that assignment's sessions. A batch takes as long as it
   * takes, so the caller must watch for a lost connection.
   */
  public ApplySession(
      Scope scope,
      Replica replica,
      SchemaChangeBarriers barriers,
      MovedRowFetcher movedRows,
      LargeItemPermit largeItem,
      long epoch,
      LockPool lockPool)
      throws SQLException, CopyNotBuiltException {
    this.barriers = barriers;
    this.movedRows = movedRows;
    this.largeItem = largeItem;
    this.replica = replica;
    this.epoch = epoch;
    this.scope = scope;
    connection = scope.own(new Scope());
    session = connect(connection);
    writer = newWriter(session);
    locks = lockPool.newShare();
    limit = new BatchLimit(locks::growTo, Long.MAX_VALUE);
    session.withNetworkTimeout(Duration.ZERO);
  }

  private static RowWriter newWriter(Session session) throws SQLException {
    RowWriter writer = new RowWriter(session);
    writer.pipeline().keepAcrossDdl();
    return writer;
  }

  private Session connect(Scope owner) throws SQLException, CopyNotBuiltException {
    Session opened = replica.openForKeys(owner, "apply " + epoch);
    opened.execute("SET synchronous_commit = off; SET lock_timeout = '" + SHORT_WAIT + "'");
    return opened;
  }

  /**
   * Between batches, moves to a new backend if this one has too many {@link StalePlans}. The old
   * one must outlive the new one's start: a restart of the server may have taken back commits, and
   * must not go unnoticed. If the server is full, the old one goes on until as many more are stale.
   */
  public void renewIfDue() throws SQLException, CopyNotBuiltException {
    locks.release(); // A batch may have been filled and never written.
    if (!stalePlans.areTooMany() || !RENEWING.tryAcquire()) {
      return;
    }
    stalePlans = new StalePlans();
    plannedFor = Long.MIN_VALUE;
    Scope next = scope.own(new Scope());
    try {
      Session renewed;
      try {
        renewed = connect(next).withNetworkTimeout(Duration.ZERO);
      } catch (SQLException e) {
        LOG.debug("an apply session keeps its backend", e);
        scope.release(next);
        return;
      }
      session.withNetworkTimeout(Replica.NETWORK_TIMEOUT).ping();
      session.connection().close();
      scope.release(connection);
      connection = next;
      session = renewed;
      writer = newWriter(renewed);
    } finally {
      RENEWING.release();
    }
  }

  /** Makes a renewal due, if the backend has planned enough tables for that to free much. */
  public void abandonPlans() {
    stalePlans.abandoned();
  }

  /**
   * Takes the channels from any earlier worker, whose next commit will fail (rule 5 in
   * ARCHITECTURE.md).
   */
  public List<ChannelPosition> claim(List<Integer> channels, boolean longLockWait)
      throws SQLException {
    List<ChannelPosition> claimed =
        ChannelTable.claim(session, channels, epoch, replica.queues(), lockWait(longLockWait));
    barriers.refresh(session);
    return claimed;
  }

  /** For channels that have been claimed by now. */
  public Batch newBatch(int halvings) {
    barrierStates.clear();
    SchemaChangeBarriers.Current current = barriers.current();
    return new Batch(
        current.catalog(), current.tables(), current.quarantined(), limit.halved(halvings));
  }

  @Override
  public BarrierState barrierState(long barrier) {
    return barrierStates.computeIfAbsent(
        barrier, unused -> unchecked(() -> barriers.barrierState(session, barrier)));
  }

  @Override
  public StoredTags tags() {
    return tags;
  }

  private final class Tags implements StoredTags {
    private final Set<Integer> hiding = new HashSet<>();

    @Override
    public List<TagRange> ranges(int channel) {
      return unchecked(() -> new TagTables(session).ranges(channel));
    }

    @Override
    public byte[] keys(long tag) {
      return unchecked(() -> new TagTables(session).keys(tag).orElseThrow(ApplySession::takenOver));
    }

    @Override
    public boolean keepsCatalog(int channel, Catalog catalog) {
      return unchecked(
          () -> {
            Optional<Long> number = new TagTables(session).undisturbedCatalog(channel);
            if (number.isPresent() && number.get() != barriers.current().number()) {
              barriers.refresh(session);
            }
            SchemaChangeBarriers.Current current = barriers.current();
            return number.equals(Optional.of(current.number()))
                && current.catalog().equals(catalog);
          });
    }

    @Override
    public long nowNanos() {
      return System.nanoTime();
    }

    @Override
    public boolean hidesTags(Table table) {
      return hiding.contains(table.id())
          || (unchecked(() -> new TagTables(session).hidesTags(table)) && hiding.add(table.id()));
    }
  }

  /**
   * Commits the batch and the positions together, if each follows the one that is stored. The rows
   * are written at once, but the rest waits for {@code previous}, and fails with it.
   */
  public void commit(
      Batch batch, List<ChannelPosition> positions, boolean longLockWait, Future<?> previous)
      throws SQLException, ExecutionException, InterruptedException {
    try {
      BatchScript script = begin(batch);
      if (previous.isDone()) {
        // The positions go first, so that a replaced worker fails before it has locked any row.
        previous.get();
        script.advance(positions, epoch, lockWait(longLockWait)).write(batch);
      } else {
        script.write(batch).flush();
        previous.get();
        script.advance(positions, epoch, lockWait(longLockWait));
      }
      script.steps(openSteps, this::beginChange);
    } catch (ExecutionException e) {
      rollBack();
      throw e;
    } catch (SQLException e) {
      throw rolledBack(e);
    }
    commitWritten();
  }

  /**
   * Does all that {@link #commit} does, but leaves the transaction open. Unless it fails, the
   * caller must go on to {@link #commitWritten} or {@link #rollBack}.
   */
  public void write(Batch batch, List<ChannelPosition> positions) throws SQLException {
    try {
      begin(batch)
          .advance(positions, epoch, SHORT_WAIT)
          .write(batch)
          .steps(openSteps, this::beginChange)
          .flush();
    } catch (SQLException e) {
      throw rolledBack(e);
    }
  }

  /** {@code listener} hears of each {@link PendingChange} of this session's, and of its end. */
  public void watchChanges(Consumer<PendingChange> listener) {
    changeListener = listener;
  }

  private void beginChange(PendingChange change) {
    ownChange = Optional.of(change);
    changeListener.accept(change);
  }

  /** Follows every turn, however that has ended. */
  public void abandonChange() {
    endChange(false);
  }

  private void endChange(boolean committed) {
    if (ownChange.isPresent()) {
      ownChange.get().end(committed);
      changeListener.accept(ownChange.get());
      ownChange = Optional.empty();
    }
  }

  /**
   * Begins a transaction whose batch is written in pieces. Unless one fails, the caller must go on
   * to {@link #commitRest} or {@link #rollBack}.
   */
  public Batch beginBeside(PendingChange change, int halvings) throws SQLException {
    Catalog catalog = change.catalog();
    Batch batch =
        new Batch(
            catalog,
            catalog.tablesById(),
            barriers.current().quarantined(),
            limit.halved(halvings));
    begin(batch).flush();
    return batch;
  }

  public void writePiece(Batch piece) throws SQLException {
    try {
      stalePlans.written(piece.firstCommits().keySet());
      script().write(piece).steps(piece.steps(), this::beginChange).flush();
    } catch (SQLException e) {
      throw rolledBack(e);
    }
  }

  public void commitRest(Batch rest, List<ChannelPosition> positions) throws SQLException {
    if (!rest.firstCommits().isEmpty()) {
      followCatalog();
      writePiece(rest);
    }
    script().advance(positions, epoch, SHORT_WAIT);
    commitWritten();
    barriers.forgetState();
  }

  public void commitWritten() throws SQLException {
    try {
      script().commit();
    } catch (SQLException e) {
      throw rolledBack(e);
    }
    locks.release();
    barriers.committed(openSteps);
    openSteps = List.of();
    if (ownChange.isPresent()) {
      barriers.refresh(session); // The channels that have passed its barriers will not ask.
      endChange(true);
    }
  }

  public void rollBack() throws SQLException {
    locks.release();
    openSteps = List.of();
    session.execute("ROLLBACK");
  }

  private void followCatalog() throws SQLException {
    SchemaChangeBarriers.Current current = barriers.current();
    if (plannedFor != current.number()) {
      writer.catalogChanged(current.tables());
      plannedFor = current.number();
      stalePlans.catalogChanged(plannedFor, current.tables());
    }
  }

  private BatchScript begin(Batch batch) throws SQLException {
    followCatalog();
    stalePlans.written(batch.firstCommits().keySet());
    openSteps = batch.steps();
    return script().begin();
  }

  private BatchScript script() {
    return new BatchScript(writer, barriers);
  }

  private SQLException rolledBack(SQLException failure) throws SQLException {
    if (!Database.isUnavailable(failure)) {
      rollBack();
    }
    return failure;
  }

  private static String lockWait(boolean isLong) {
    return isLong ? LONG_WAIT : SHORT_WAIT;
  }

  /**
   * For a batch that the server has rejected. Returns whether that was the fault of some tables or
   * indexes, which have now been closed or dropped. If it wrote rows early, those are suspected
   * first, and will wait for their commit.
   */
  public boolean isolateFailure(Batch batch, List<ChannelPosition> positions) throws SQLException {
    try {
      if (batch.earlyTag().isPresent()) {
        new TagTables(session).stop(batch.earlyTag().get());
        return true;
      }
      return new FailedBatchAnalysis(writer, barriers, epoch).removeCauses(batch, positions);
    } catch (SQLException e) {
      throw rolledBack(e);
    }
  }

  public void isolateFailure(TableFailureException failure) throws SQLException {
    if (TagRange.isTag(failure.commit())) {
      new TagTables(session).stop(failure.commit());
      return;
    }
    Problem problem = failure.problems().get(0);
    new FailedBatchAnalysis(writer, barriers, epoch)
        .quarantine(
            failure.table(),
            failure.commit(),
            (problem.message() + ". " + problem.detail()).strip());
  }

  @Override
  public Optional<Staged> nextChunk(int channel, long stream, long after) {
    return unchecked(
        () -> {
          Optional<Staged> chunk = readChunk(channel, stream, after);
          if (chunk.isEmpty() || chunk.get().encoded().length > 0) {
            return chunk;
          }
          largeItem.acquire();
          return readChunk(channel, stream, after);
        });
  }

  /** Without the permit, a large chunk comes without its changes. */
  private Optional<Staged> readChunk(int channel, long stream, long after) throws SQLException {
    return StageTable.nextChunk(
        session,
        channel,
        stream,
        after,
        largeItem.isHeld() ? Integer.MAX_VALUE : Frame.MAX_BODY_BYTES);
  }

  @Override
  public Optional<Tuple> handedOver(long handover, TimedLsn commit) {
    return unchecked(() -> movedRows.find(handover, commit, session));
  }

  /**
   * Tells the other channels that this one waits for the row, and returns what the senders show. To
   * a worker that has been replaced any row may seem lost, so that is ruled out last.
   */
  public AwaitedRow.Outlook inquire(AwaitedRow row, ChannelPosition position) throws SQLException {
    AwaitedRow.Outlook outlook =
        row.outlook(
            handover ->
                unchecked(() -> MovedRowFetcher.sender(session, handover))
                    .map(List::of)
                    .orElseGet(() -> movedRows.senders(handover)),
            () -> movedRows.peers(position.channel()));
    if (!session.queryBoolean(
        AWAIT, row.handover(), row.commit().bits(), position.channel(), position.commits())) {
      throw takenOver();
    }
    return outlook;
  }

  private static SQLException takenOver() {
    return new SQLException("another worker has taken over the channel", "TM001");
  }

  /** See {@link SchemaChangeBarriers#currentChange}. */
  public Optional<String> currentChange() {
    return barriers.currentChange();
  }

  public int backendPid() throws SQLException {
    return session.backendPid();
  }

  private static <T> T unchecked(Callable<T> lookUp) {
    try {
      return lookUp.call();
    } catch (Exception e) {
      throw new CompletionException(e); // The core knows nothing of SQL; the caller unwraps it.
    }
  }
}
