package tidemark.core.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tidemark.core.ProblemException;
import tidemark.core.apply.AwaitedRow;
import tidemark.core.apply.Batch;
import tidemark.core.apply.BatchLimit;
import tidemark.core.apply.ChannelProgress;
import tidemark.core.apply.FrameCache;
import tidemark.core.apply.MovedRowWait;
import tidemark.core.apply.PendingChange;
import tidemark.core.apply.StagedChanges;
import tidemark.core.apply.StoredTags;
import tidemark.core.apply.TagRange;
import tidemark.core.apply.Worker;
import tidemark.core.controller.AssignmentLimit;
import tidemark.core.controller.AssignmentProgress;
import tidemark.core.controller.ChannelProblem;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.gate.ApplyLimit;
import tidemark.core.gate.MaxSkew;
import tidemark.core.log.Change;
import tidemark.core.log.Frame;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.log.Tuple;
import tidemark.core.publish.ResolvedLsn;
import tidemark.core.quarantine.TableFailureException;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ClosureReason;
import tidemark.core.versions.schedule.ScheduledChannel;
import tidemark.core.versions.schedule.Scheduler;
import tidemark.core.versions.schedule.TentativeBatch;
import tidemark.core.versions.schedule.Turn;

/** Carries out the turns of a {@link Scheduler} on one copy, as {@code ApplyConnection} does. */
final class ApplyAssignment extends Node implements ApplyNode.Running {
  private static final int ANSWER_TIMEOUT_MILLIS = 30;
  private static final int SHORT_LOCK_WAIT_MILLIS = 5;
  private static final int LONG_LOCK_WAIT_MILLIS = 100;
  private static final int WATCH_MILLIS = 200;
  private static final int CACHE_BYTES = 4000;

  private static final class Channel extends ScheduledChannel<Transaction> {
    Optional<MovedRowWait> rowWait = Optional.empty();
    boolean lacksFrames;

    Channel(int id) {
      super(id, new FrameCache(CACHE_BYTES));
    }
  }

  /** A batch on its way to the server, with what it does to each channel's progress row. */
  private static final class Transaction {
    final Batch batch;
    final List<CopyServer.Step> steps;

    /** The rows as it found them, if it was written while earlier ones were uncommitted. */
    final Optional<List<Optional<Rows.Version>>> found;

    private final List<Runnable> waiters = new ArrayList<>();

    /** The tables whose rows are written only after a schema change. */
    Set<Integer> heldBack = Set.of();

    Runnable onceExecuted = () -> {};
    boolean isBeside;
    boolean hasEnded;
    boolean hasCommitted;

    Transaction(
        Batch batch, List<CopyServer.Step> steps, Optional<List<Optional<Rows.Version>>> found) {
      this.batch = batch;
      this.steps = steps;
      this.found = found;
    }

    /** Only the first call counts. */
    void end(boolean committed) {
      if (!hasEnded) {
        hasEnded = true;
        hasCommitted = committed;
        waiters.forEach(Runnable::run);
      }
    }

    void onceEnded(Runnable waiter) {
      if (hasEnded) {
        waiter.run();
      } else {
        waiters.add(waiter);
      }
    }
  }

  private record OpenBatch(TentativeBatch tentative, Transaction transaction) {}

  /** The copy's staged data. A moved row may also be fetched from any copy of another shard. */
  private final class Staging implements StagedChanges {
    @Override
    public StoredTags tags() {
      return copy.stage().tags();
    }

    @Override
    public BarrierState barrierState(long barrier) {
      return copy.stage().barrierState(barrier);
    }

    @Override
    public Optional<Staged> nextChunk(int channel, long stream, long after) {
      return copy.stage().nextChunk(channel, stream, after);
    }

    @Override
    public Optional<Tuple> handedOver(long handover, TimedLsn commit) {
      Optional<Tuple> row = copy.stage().handedOver(handover, commit);
      for (CopyServer other : copy.site.copies) {
        if (row.filter(found -> found.columns() > 0).isEmpty()
            && !other.shard.equals(copy.shard)
            && other.answers(cluster.network(), host)) {
          Optional<Tuple> lost = row;
          row = other.stage().handedOver(handover, commit).or(() -> lost);
          world.reachIf(row.isPresent(), Rare.ROW_FETCHED_FROM_OTHER_SHARD);
        }
      }
      metLostRow = row.filter(found -> found.columns() == 0).isPresent();
      return row;
    }
  }

  private final CopyServer copy;
  private final Runnable progressed;
  private List<Channel> channels = List.of();
  private Scheduler<Channel> scheduler;
  private final List<OpenBatch> awaitingGate = new ArrayList<>();
  private final Map<PendingChange, Transaction> changing = new HashMap<>();
  private AssignmentLimit latest;
  private Optional<AssignmentProgress> reported = Optional.empty();

  /** See {@link CopyServer#sessions}; 0 while it is not connected. */
  private int session;

  /** The copy's consistent LSN when this session began; see {@link MaxSkew#ceiling}. */
  private TimedLsn found = TimedLsn.ZERO;

  private TimedLsn ceiling = TimedLsn.MAX;
  private long epoch;

  /** Changes with each claim and each commit. */
  private long commits;

  private int rests;
  private boolean resting;
  private boolean dispatching;
  private boolean metLostRow;

  ApplyAssignment(ApplyNode node, AssignmentLimit first, Runnable progressed) {
    super(node);
    this.progressed = progressed;
    copy = cluster.copy(first.assignment().copy());
    latest = first;
    every(WATCH_MILLIS, this::watch);
  }

  @Override
  public void end() {
    kill();
  }

  @Override
  public boolean isFor(AssignmentLimit other) {
    return latest.assignment().copy().equals(other.assignment().copy())
        && latest.assignment().channels().equals(other.assignment().channels());
  }

  @Override
  public void limit(AssignmentLimit limit, int term) {
    if (session == 0 || !limit.equals(latest)) {
      latest = limit;
      world.reachIf(
          !limit.limit().covers(limit.gate()) && limit.limit().covers(copy.durable()),
          Rare.SKEW_HELD_BACK_THE_GATE);
      work();
    }
  }

  @Override
  public void pushed(Frame frame) {
    for (Channel own : channels) {
      if (own.id == frame.queue()) {
        own.frameCache.put(frame);
        work();
      }
    }
  }

  @Override
  public Optional<AssignmentProgress> progress() {
    return reported;
  }

  private void watch() {
    if (session != copy.sessions()) {
      disconnect();
    } else if (!ceiling.equals(TimedLsn.MAX) && copy.answers(cluster.network(), host)) {
      ceiling = cluster.scenario().skew().ceiling(latest.limit(), found, copy.durable());
    }
    work();
  }

  private void work() {
    if (dispatching) {
      return;
    }
    boolean connected = copy.answers(cluster.network(), host) && connect();
    if (session != 0) {
      scheduler.setApplyLimit(latest.cappedAt(ceiling));
      List.copyOf(awaitingGate).forEach(this::commitIfCleared);
    }
    dispatching = connected;
    while (dispatching) {
      List<Turn<Channel>> turns = scheduler.dispatch(nanos());
      turns.stream().filter(this::isOfThisSession).forEachOrdered(this::take);
      dispatching = session != 0 && !turns.isEmpty();
    }
    report();
    // It polls less often than the scheduler would, to keep a long wait cheap.
    if (!resting && (!connected || session == 0 || scheduler.nanosUntilDue() < Long.MAX_VALUE)) {
      resting = true;
      after(
          world.between(1, TICK_MILLIS) + Math.min(100, rests++),
          () -> {
            resting = false;
            work();
          });
    }
  }

  /** Returns whether it has a session. */
  private boolean connect() {
    if (session != 0) {
      // Until it notices a restart, it goes on reporting commits that the server may have lost.
      return session == copy.sessions();
    } else if (!copy.isAttached()) {
      return false;
    }
    found = copy.durable();
    ceiling = trustsAnyLimit() ? TimedLsn.MAX : cluster.scenario().skew().limit(found);
    session = copy.sessions();
    epoch = latest.assignment().epoch();
    channels = latest.assignment().channels().stream().map(Channel::new).toList();
    scheduler =
        new Scheduler<>(channels, id -> id / 2, world.oneOf(1, 3, 6, 9), 1, Duration.ZERO, nanos());
    scheduler.setTables(world.oneOf(Scenario.TABLES, 1000));
    return true;
  }

  private boolean trustsAnyLimit() {
    return cluster.sabotage() == Sabotage.LIMIT_TRUSTED_AFTER_RESTART
        || cluster.sabotage() == Sabotage.NO_SKEW_LIMIT
        || cluster.sabotage() == Sabotage.SKEW_COUNTED_FROM_THE_SITE;
  }

  private void disconnect() {
    session = 0;
    channels = List.of();
    awaitingGate.clear();
  }

  private boolean isOfThisSession(Turn<Channel> turn) {
    return channels.contains(turn.channels().get(0));
  }

  private void report() {
    List<ResolvedLsn> resolved = new ArrayList<>();
    List<ChannelProblem> problems = new ArrayList<>();
    for (Channel own : channels) {
      resolved.add(own.resolved());
      problem(own).ifPresent(kind -> problems.add(new ChannelProblem(own.id, kind, "")));
    }
    Optional<AssignmentProgress> now =
        Optional.of(
                new AssignmentProgress(
                    copy.host.name(), latest.assignment().epoch(), commits, resolved, problems))
            .filter(unused -> session != 0);
    if (!now.equals(reported)) {
      reported = now;
      progressed.run();
    }
  }

  private Optional<ChannelProblem.Kind> problem(Channel own) {
    if (own.lacksFrames || (copy.isStalled(own.id) && own.consecutiveFailures() > 0)) {
      return Optional.of(ChannelProblem.Kind.OTHER);
    } else if (own.rowWait.filter(wait -> wait.isLong(nanos())).isPresent()) {
      cluster.trimming().awaitedRow(copy);
      return Optional.of(ChannelProblem.Kind.AWAITS_HANDOVER);
    }
    return Optional.empty();
  }

  private static ApplyLimit limitOf(Channel own) {
    return own.limitAndEnd().applyLimit();
  }

  /** The channel's progress row as its next batch expects it. */
  private CopyServer.ProgressRow rowOf(Channel own) {
    return new CopyServer.ProgressRow(epoch, own.commits(), own.progress());
  }

  /** Whether no other worker has claimed the channel since. */
  private boolean holds(Channel own) {
    return copy.holds(own.id, rowOf(own))
        || own.pipelined().stream().anyMatch(each -> copy.holds(own.id, each.steps.get(0).seen()));
  }

  private void take(Turn<Channel> turn) {
    List<Channel> sharing = turn.channels();
    if (sharing.stream().anyMatch(own -> copy.isStalled(own.id))) {
      world.reachIf(sharing.size() > 1, Rare.STALL_SPLIT_A_TURN);
      after(turn.longLockWait() ? LONG_LOCK_WAIT_MILLIS : SHORT_LOCK_WAIT_MILLIS, () -> fail(turn));
      return;
    } else if (!claim(sharing)) {
      disconnect();
      return;
    } else if (turn.tentative()) {
      writeBeforeGate(turn);
      return;
    }
    world.reachIf(sharing.size() > 1, Rare.BATCH_SHARED);
    Transaction transaction;
    try {
      sharing.forEach(this::read);
      transaction = fill(turn, sharing.stream().map(ApplyAssignment::limitOf).toList());
    } catch (ProblemException | IllegalStateException e) {
      if (sharing.stream().allMatch(this::holds)) {
        quarantineOrThrow(e);
      }
      // A zombie reads staged data and a catalog that are ahead of it, and can make no sense of
      // them.
      after(1, () -> fail(turn));
      return;
    }
    scheduler.boundFrames(turn, nanos());
    if (turn.beside().isPresent()) {
      commitAfter(turn.beside().get(), turn, transaction);
      return;
    }
    boolean inVain = isInVain(sharing, transaction);
    if (sharing.stream().anyMatch(own -> givesUpRow(own) || (own.lacksFrames && !holds(own)))) {
      after(1, () -> fail(turn));
    } else if (inVain) {
      sharing.forEach(own -> own.awaitOthers(nanos()));
      finish(turn, 0);
    } else {
      commit(turn, transaction);
      transaction.batch.steps().forEach(step -> announce(step, transaction));
    }
  }

  /** The server holds no lock for the change until it arrives, so it may then make less. */
  private void announce(StagedChanges.Step step, Transaction transaction) {
    if (step instanceof StagedChanges.MakeSchemaChange make
        && !transaction.hasEnded
        && !copy.stage().releasedBy(make).isEmpty()) {
      List<StagedChanges.Barrier> run = copy.stage().releasedBy(make);
      PendingChange change = copy.stage().pendingFor(make);
      transaction.onceExecuted =
          () -> {
            if (copy.stage().barrierState(run.get(run.size() - 1).name())
                != StagedChanges.BarrierState.OVER) {
              change.end(false);
            }
          };
      transaction.waiters.add(0, () -> change.end(transaction.hasCommitted));
      changing.put(change, transaction);
      scheduler.changeBegan(change, nanos());
    }
  }

  private void commitAfter(PendingChange change, Turn<Channel> turn, Transaction transaction) {
    transaction.onceEnded(() -> ended(turn, transaction, 0));
    if (cluster.sabotage() == Sabotage.SCHEMA_CHANGE_NOT_AWAITED) {
      send(transaction);
      return;
    }
    changing
        .get(change)
        .onceEnded(
            () -> {
              if (!isOfThisSession(turn)) {
                transaction.end(false);
              } else if (change.hasCommitted()) {
                world.reachIf(
                    transaction.batch.effort() > 0, Rare.ROWS_WRITTEN_BESIDE_A_SCHEMA_CHANGE);
                send(transaction);
              } else {
                world.reach(Rare.BATCH_ROLLED_BACK_WITH_A_SCHEMA_CHANGE);
                turn.channels().forEach(Channel::restart);
                finish(turn, 0);
              }
            });
  }

  private void writeBeforeGate(Turn<Channel> turn) {
    TentativeBatch tentative = new TentativeBatch(turn.channels());
    OpenBatch open;
    try {
      open = new OpenBatch(tentative, fill(turn, tentative.limits()));
    } catch (ProblemException | IllegalStateException e) {
      if (turn.channels().stream().allMatch(this::holds)) {
        throw e;
      }
      after(1, () -> fail(turn));
      return;
    }
    Transaction transaction = open.transaction();
    transaction.onceEnded(() -> ended(turn, transaction, transaction.batch.firstCommits().size()));
    awaitingGate.add(open);
    world.reachIf(!tentative.mayCommit(), Rare.BATCH_WRITTEN_BEFORE_THE_GATE);
    commitIfCleared(open);
    after(
        TentativeBatch.LONGEST_WAIT.toMillis(),
        () -> {
          if (awaitingGate.remove(open)) {
            world.reach(Rare.TENTATIVE_BATCH_ROLLED_BACK);
            tentative.rolledBack();
            finish(turn, 0);
          }
        });
  }

  private void commitIfCleared(OpenBatch open) {
    if (open.tentative().mayCommit() || cluster.sabotage() == Sabotage.COMMIT_BEFORE_THE_GATE) {
      awaitingGate.remove(open);
      send(open.transaction());
    }
  }

  /** Returns false if another node has taken the channels over. */
  private boolean claim(List<Channel> sharing) {
    try {
      for (Channel own : sharing) {
        if (!own.isClaimed()) {
          CopyServer.ProgressRow row = copy.claim(own.id, epoch);
          own.claimed(new Worker(own.id, row.progress()), row.progress(), row.commits());
          own.lacksFrames = false;
          own.rowWait = Optional.empty();
          commits = world.nextId();
        }
      }
      return true;
    } catch (Server.StatementFailure e) {
      return false;
    }
  }

  private void commit(Turn<Channel> turn, Transaction transaction) {
    Channel first = turn.channels().get(0);
    int tables = transaction.batch.firstCommits().size();
    List<Transaction> earlier = first.pipelined();
    if (turn.channels().size() == 1
        && mayPipeline(first, transaction.batch)
        && !hasFailed(earlier)) {
      world.reachIf(transaction.batch.hasSlice(), Rare.SLICES_OVERLAPPED);
      first.pipeline(transaction.batch, transaction.steps.get(0).next(), transaction);
      scheduler.releaseChannels(turn, tables);
      transaction.onceEnded(() -> releaseConnection(turn));
    } else {
      transaction.onceEnded(() -> ended(turn, transaction, tables));
    }
    if (earlier.isEmpty()) {
      send(transaction);
      return;
    }
    Transaction previous = earlier.get(earlier.size() - 1);
    previous.onceEnded(
        () -> {
          if (previous.hasCommitted && isOfThisSession(turn)) {
            send(transaction);
          } else {
            transaction.end(false);
          }
        });
  }

  private boolean mayPipeline(Channel own, Batch batch) {
    return own.mayPipeline()
        || (cluster.sabotage() == Sabotage.FILLED_AHEAD_OF_REVOCATIONS
            && own.consecutiveFailures() == 0
            && own.worker().isAmidChunks()
            && !batch.revocations().isEmpty()
            && batch.fragments().isEmpty()
            && batch.steps().stream().allMatch(StagedChanges.Remove.class::isInstance));
  }

  private static boolean hasFailed(List<Transaction> pipelined) {
    return pipelined.stream().anyMatch(each -> each.hasEnded && !each.hasCommitted);
  }

  private void collectPipelined(Channel own) {
    while (!own.pipelined().isEmpty() && own.pipelined().get(0).hasCommitted) {
      own.oldestPipelinedCommitted();
      commits = world.nextId();
    }
  }

  private void ended(Turn<Channel> turn, Transaction transaction, int tables) {
    if (!transaction.hasCommitted) {
      fail(turn);
    } else if (isOfThisSession(turn)) {
      collectPipelined(turn.channels().get(0));
      for (int i = 0; i < transaction.steps.size(); i++) {
        turn.channels().get(i).committed(transaction.steps.get(i).next());
      }
      commits = world.nextId();
      rests = 0;
      finish(turn, tables);
    }
  }

  private void fail(Turn<Channel> turn) {
    if (isOfThisSession(turn)) {
      turn.channels().forEach(Channel::failed);
      finish(turn, 0);
    }
  }

  private void finish(Turn<Channel> turn, int tables) {
    scheduler.releaseChannels(turn, tables);
    releaseConnection(turn);
  }

  private void releaseConnection(Turn<Channel> turn) {
    if (isOfThisSession(turn)) {
      scheduler.releaseConnection(turn);
      work();
    }
  }

  /** As {@code ApplySession.inquire}. Returns whether it has closed the awaited row's table. */
  private boolean givesUpRow(Channel own) {
    Optional<AwaitedRow> row = own.worker().awaited();
    if (row.isEmpty()
        || !copy.holds(own.id, rowOf(own))
        || own.rowWait.filter(wait -> wait.takeInquiry(nanos())).isEmpty()) {
      return false;
    }
    AwaitedRow.Outlook outlook = row.get().outlook(this::senders, () -> peers(own.id));
    Violation.unless(
        outlook != AwaitedRow.Outlook.LOST || cluster.hasDroppedRowOf(row.get().commit()),
        ClosedTables.class,
        () -> "%s takes %s for lost, and no fault has dropped it".formatted(copy, row.get()));
    copy.stage().await(own.id, own.commits(), row.get());
    boolean givesUp = own.rowWait.orElseThrow().givesUp(outlook, nanos());
    if (givesUp) {
      world.reach(Rare.MOVED_ROW_GIVEN_UP);
      quarantine(row.get().failure());
    }
    return givesUp;
  }

  private List<AwaitedRow.Sender> senders(long handover) {
    int channel = Change.senderOf(handover);
    return (copy.shard.holds(channel) ? List.of(copy) : copy.site.copies)
        .stream()
            .filter(each -> each.shard.holds(channel) && each.hasPresentPlan())
            .filter(each -> each.answers(cluster.network(), host))
            .map(each -> each.sender(handover))
            .toList();
  }

  private List<AwaitedRow.Peer> peers(int channel) {
    return copy.site.copies.stream()
        .filter(each -> !each.equals(copy) && each.shard.equals(copy.shard))
        .filter(each -> each.answers(cluster.network(), host))
        .map(each -> each.peer(channel))
        .toList();
  }

  /** Only a row that another shard has dropped may close a table. The gate then has it resynced. */
  private void quarantineOrThrow(RuntimeException failure) {
    if (failure instanceof TableFailureException early && TagRange.isTag(early.commit())) {
      copy.stage().tags().stop(early.commit());
      return;
    }
    if (!(failure instanceof TableFailureException lost
        && (metLostRow || cluster.lacksStorage(lost)))) {
      throw failure;
    }
    metLostRow = false;
    quarantine(lost);
  }

  private void quarantine(TableFailureException lost) {
    copy.stage().quarantine(lost.table(), lost.commit());
    cluster
        .workload()
        .announce(
            new SchemaChange.Close(List.of(lost.table()), ClosureReason.Cause.REPLICA_FAILED, ""));
  }

  /** Notes the channels that have to wait for others, and returns whether all do. */
  private boolean isInVain(List<Channel> sharing, Transaction transaction) {
    boolean all = sharing.get(0).pipelined().isEmpty() && transaction.batch.steps().isEmpty();
    for (int i = 0; i < sharing.size(); i++) {
      Channel own = sharing.get(i);
      ChannelProgress stored = own.progress();
      ChannelProgress next = transaction.steps.get(i).next();
      boolean same = next.ordinal() == stored.ordinal() && next.cursor().equals(stored.cursor());
      boolean awaitsRow =
          same
              && !transaction.batch.isFull()
              && !own.worker().isAtBarrier()
              && !own.worker().needsFrames()
              && own.worker().hasWork(limitOf(own));
      own.rowWait =
          awaitsRow
              ? own.rowWait.or(() -> Optional.of(new MovedRowWait(nanos())))
              : Optional.empty();
      own.worker()
          .awaited()
          .filter(row -> awaitsRow)
          .filter(row -> copy.site.copies.stream().anyMatch(each -> each.stage().hasDropped(row)))
          .ifPresent(row -> cluster.rebuildsEnd().awaitsDroppedRow(copy, row.commit()));
      all &= same;
      if (!holds(own)) {
        return false; // Its commit will tell it so.
      }
    }
    return all;
  }

  private Transaction fill(Turn<Channel> turn, List<ApplyLimit> limits) {
    List<Channel> sharing = turn.channels();
    Channel first = sharing.get(0);
    collectPipelined(first);
    Catalog catalog =
        turn.beside().map(PendingChange::catalog).orElse(copy.stage().catalogAt(Lsn.MAX).catalog());
    Batch batch =
        new Batch(catalog, catalog.tablesById(), copy.stage().quarantined(), batchLimit());
    List<CopyServer.Step> steps = new ArrayList<>();
    for (Channel own : sharing) {
      ApplyLimit limit = limits.get(steps.size());
      long effort = batch.effort();
      ChannelProgress next =
          own.worker()
              .fill(batch, limit, new Staging(), cluster.scenario().batchBytes(), turn.beside());
      if (turn.beside().isPresent()) {
        read(own);
        next =
            own.worker()
                .fill(batch, limit, new Staging(), cluster.scenario().batchBytes(), turn.beside());
      }
      own.filled(batch, next, batch.effort() - effort);
      steps.add(new CopyServer.Step(own.id, rowOf(own), next));
    }
    Throttles.checkBatch(cluster, batch, sharing.size());
    boolean waits =
        cluster.sabotage() != Sabotage.WRITE_AHEAD_BLINDLY
            && !first.pipelinedWithRowsOf(batch).isEmpty();
    world.reachIf(waits, Rare.BATCH_WAITED_FOR_ITS_ROWS);
    boolean ahead = turn.beside().isPresent() || (!waits && !first.pipelined().isEmpty());
    Set<Integer> heldBack = turn.beside().map(PendingChange::changedTables).orElse(Set.of());
    Transaction transaction =
        new Transaction(
            batch, steps, ahead ? Optional.of(foundBy(batch, heldBack)) : Optional.empty());
    transaction.heldBack = heldBack;
    transaction.isBeside = turn.beside().isPresent();
    return transaction;
  }

  private List<Optional<Rows.Version>> foundBy(Batch batch, Set<Integer> heldBack) {
    return copy.rows()
        .foundBy(
            batch.writes().stream().filter(each -> !heldBack.contains(each.table().id())).toList());
  }

  /** In some scenarios a batch has one table and a few changes, so that it ends within parts. */
  private BatchLimit batchLimit() {
    return cluster.scenario().batchBytes() < 100
        ? new BatchLimit(locks -> false, 12)
        : BatchLimit.NONE;
  }

  private void send(Transaction transaction) {
    int sentIn = session;
    Network network = cluster.network();
    Runnable statement =
        () -> {
          if (sentIn == copy.sessions() && hasCurrentQueues() && execute(transaction)) {
            network.send(copy.host, host, () -> run(() -> transaction.end(true)));
          }
        };
    network.send(host, copy.host, () -> copy.processor.run(statement));
    after(ANSWER_TIMEOUT_MILLIS, () -> transaction.end(false));
  }

  private boolean execute(Transaction sent) {
    CopyServer.Step first = sent.steps.get(0);
    if (sent.found.isPresent() && copy.holds(first.channel(), first.seen())) {
      world.reachIf(!sent.isBeside, Rare.BATCH_WRITTEN_AHEAD);
      boolean same = sent.found.get().equals(foundBy(sent.batch, sent.heldBack));
      DurableOnce.require(same, "a batch", "was written ahead of a change to its rows");
    }
    boolean committed = copy.commit(sent.batch, sent.steps);
    sent.onceExecuted.run();
    return committed;
  }

  private void read(Channel own) {
    Queue queue = queues.of(own.id);
    own.frameCache
        .takeDurable(own.worker().received().frames(), own.limitAndEnd().end())
        .forEach(own.worker()::receive);
    boolean readsAhead = world.percent(30);
    if (!(own.worker().needsFrames() || readsAhead)
        || !cluster.network().answers(host, queue.host)) {
      return;
    }
    long from = own.worker().received().frames();
    long to = Math.min(limitOf(own).tail().frames(), from + world.oneOf(1, 3, 100));
    for (long next = from; next < to && !own.lacksFrames; next++) {
      Optional<Frame> frame = queue.read(next);
      frame.ifPresent(own.worker()::receive);
      own.lacksFrames = frame.isEmpty();
    }
  }
}
