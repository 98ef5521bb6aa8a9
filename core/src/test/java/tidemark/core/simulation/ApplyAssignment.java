package tidemark.core.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tidemark.core.ProblemException;
import tidemark.core.apply.AwaitedRow;
import tidemark.core.apply.Batch;
import tidemark.core.apply.BatchLimit;
import tidemark.core.apply.ChannelProgress;
import tidemark.core.apply.MovedRowWait;
import tidemark.core.apply.StagedChanges;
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

/** Runs the workers of some channels of one copy. After any failure it claims them again. */
final class ApplyAssignment extends Node {
  private static final int ANSWER_TIMEOUT_MILLIS = 30;
  private static final int WATCH_MILLIS = 200;

  /** A worker and the progress row that it has claimed. */
  private final class Channel {
    final int id;
    final Worker worker;
    CopyServer.ProgressRow row;
    Optional<Long> answerDue = Optional.empty();
    Optional<MovedRowWait> rowWait = Optional.empty();
    boolean lacksFrames;

    Channel(int id) {
      this.id = id;
      row = copy.claim(id, epoch);
      commits = world.nextId();
      worker = new Worker(id, row.progress());
    }
  }

  /**
   * A batch, and the progress of each channel that shares it.
   *
   * @param found the rows as it found them, if it was written while earlier ones were uncommitted
   */
  private record InFlightBatch(
      Batch batch, List<ChannelProgress> next, Optional<List<Optional<Rows.Version>>> found) {}

  /** The copy's staged data. A moved row may also be fetched from any copy of another shard. */
  private final class Staging implements StagedChanges {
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
  private final Map<Integer, Channel> channels = new TreeMap<>();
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
  private boolean metLostRow;

  ApplyAssignment(ApplyNode node, AssignmentLimit first, Runnable progressed) {
    super(node);
    this.progressed = progressed;
    copy = cluster.copy(first.assignment().copy());
    latest = first;
    every(WATCH_MILLIS, this::watch);
  }

  boolean isFor(AssignmentLimit other) {
    return latest.assignment().copy().equals(other.assignment().copy())
        && latest.assignment().channels().equals(other.assignment().channels());
  }

  void limit(AssignmentLimit limit) {
    if (session == 0 || !limit.equals(latest)) {
      latest = limit;
      world.reachIf(
          !limit.limit().covers(limit.gate()) && limit.limit().covers(copy.durable()),
          Rare.SKEW_HELD_BACK_THE_GATE);
      work();
    }
  }

  Optional<AssignmentProgress> progress() {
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
    channels.values().removeIf(own -> own.answerDue.filter(due -> due < world.now()).isPresent());
    boolean connected = copy.answers(cluster.network(), host) && connect();
    List<Channel> sharing = new ArrayList<>();
    for (Channel own : connected ? List.copyOf(channels.values()) : List.<Channel>of()) {
      if (isReady(own)) {
        sharing.add(own);
      }
      if (!sharing.isEmpty() && world.percent(40)) {
        apply(List.copyOf(sharing));
        sharing.clear();
      }
    }
    if (!sharing.isEmpty()) {
      apply(sharing);
    }
    report();
    if (!resting && (!connected || isBusy())) {
      resting = true;
      after(
          world.between(1, TICK_MILLIS) + Math.min(100, rests++),
          () -> {
            resting = false;
            work();
          });
    }
  }

  /** Returns whether it has a session, and a claim on each of its channels. */
  private boolean connect() {
    if (session != 0 && session != copy.sessions()) {
      return false; // Until it notices, it goes on reporting commits that the server may have lost.
    } else if (session == 0) {
      if (!copy.isAttached()) {
        return false;
      }
      found = copy.durable();
      ceiling = trustsAnyLimit() ? TimedLsn.MAX : cluster.scenario().skew().limit(found);
      session = copy.sessions();
      epoch = latest.assignment().epoch();
    }
    try {
      latest.assignment().channels().forEach(id -> channels.computeIfAbsent(id, Channel::new));
      return true;
    } catch (Server.StatementFailure e) {
      disconnect();
      return false;
    }
  }

  private boolean trustsAnyLimit() {
    return cluster.sabotage() == Sabotage.LIMIT_TRUSTED_AFTER_RESTART
        || cluster.sabotage() == Sabotage.NO_SKEW_LIMIT
        || cluster.sabotage() == Sabotage.SKEW_COUNTED_FROM_THE_SITE;
  }

  private void disconnect() {
    session = 0;
    channels.clear();
  }

  private boolean isBusy() {
    return channels.size() < latest.assignment().channels().size()
        || channels.values().stream()
            .anyMatch(own -> own.answerDue.isPresent() || own.worker.hasWork(limitOf(own)));
  }

  private void report() {
    List<ResolvedLsn> resolved = new ArrayList<>();
    List<ChannelProblem> problems = new ArrayList<>();
    for (int id : latest.assignment().channels()) {
      Optional<Channel> own = Optional.ofNullable(channels.get(id));
      resolved.add(own.map(this::resolved).orElse(ResolvedLsn.NONE));
      own.flatMap(this::problem).ifPresent(kind -> problems.add(new ChannelProblem(id, kind, "")));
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

  private ResolvedLsn resolved(Channel own) {
    ChannelProgress stored = own.row.progress();
    return own.answerDue.isEmpty()
        ? own.worker.advanceWithoutWriting(limitOf(own))
        : new ResolvedLsn(stored.resolved(), stored.applied().lsn());
  }

  private Optional<ChannelProblem.Kind> problem(Channel own) {
    if (own.lacksFrames || (copy.isStalled(own.id) && own.worker.hasWork(limitOf(own)))) {
      return Optional.of(ChannelProblem.Kind.OTHER);
    } else if (own.rowWait.filter(wait -> wait.isLong(nanos())).isPresent()) {
      cluster.trimming().awaitedRow(copy);
      return Optional.of(ChannelProblem.Kind.AWAITS_HANDOVER);
    }
    return Optional.empty();
  }

  private boolean isReady(Channel own) {
    return own.answerDue.isEmpty() && !copy.isStalled(own.id) && own.worker.hasWork(limitOf(own));
  }

  private ApplyLimit limitOf(Channel own) {
    int index = latest.assignment().channels().indexOf(own.id);
    return new ApplyLimit(
        latest.gate(), latest.limit().floor(ceiling), latest.ends().get(index).tail());
  }

  private void apply(List<Channel> sharing) {
    world.reachIf(sharing.size() > 1, Rare.BATCH_SHARED);
    List<InFlightBatch> batches = new ArrayList<>();
    try {
      do {
        batches.add(fill(sharing, batches));
      } while (sharing.size() == 1 && sharing.get(0).worker.mayFillAhead() && world.percent(70));
    } catch (ProblemException | IllegalStateException e) {
      if (sharing.stream().allMatch(own -> copy.holds(own.id, own.row))) {
        quarantineOrThrow(e);
      }
      // A zombie reads staged data and a catalog that are ahead of it, and can make no sense of
      // them.
      channels.values().removeAll(sharing);
      return;
    }
    boolean inVain = isInVain(sharing, batches);
    if (sharing.stream().anyMatch(this::givesUpRow)) {
      channels.values().removeAll(sharing);
    } else if (!inVain) {
      send(sharing, batches);
    }
  }

  /** As {@code ApplySession.inquire}. Returns whether it has closed the awaited row's table. */
  private boolean givesUpRow(Channel own) {
    Optional<AwaitedRow> row = own.worker.awaited();
    if (row.isEmpty()
        || !copy.holds(own.id, own.row)
        || own.rowWait.filter(wait -> wait.takeInquiry(nanos())).isEmpty()) {
      return false;
    }
    AwaitedRow.Outlook outlook = row.get().outlook(this::senders, () -> peers(own.id));
    Violation.unless(
        outlook != AwaitedRow.Outlook.LOST || cluster.hasDroppedRowOf(row.get().commit()),
        ClosedTables.class,
        () -> "%s takes %s for lost, and no fault has dropped it".formatted(copy, row.get()));
    copy.stage().await(own.id, own.row.commits(), row.get());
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
            .filter(each -> each.shard.holds(channel) && each.isBuilt())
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
    if (!(failure instanceof TableFailureException lost && metLostRow)) {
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
  private boolean isInVain(List<Channel> sharing, List<InFlightBatch> batches) {
    InFlightBatch first = batches.get(0);
    boolean all = batches.size() == 1 && first.batch().steps().isEmpty();
    for (int i = 0; i < sharing.size(); i++) {
      Channel own = sharing.get(i);
      ChannelProgress stored = own.row.progress();
      ChannelProgress next = first.next().get(i);
      boolean same = next.ordinal() == stored.ordinal() && next.cursor().equals(stored.cursor());
      boolean awaitsRow =
          same
              && !first.batch().isFull()
              && !own.worker.isAtBarrier()
              && !own.worker.needsFrames()
              && own.worker.hasWork(limitOf(own));
      own.rowWait =
          awaitsRow
              ? own.rowWait.or(() -> Optional.of(new MovedRowWait(nanos())))
              : Optional.empty();
      own.worker
          .awaited()
          .filter(row -> awaitsRow)
          .filter(row -> copy.site.copies.stream().anyMatch(each -> each.stage().hasDropped(row)))
          .ifPresent(row -> cluster.rebuildsEnd().awaitsDroppedRow(copy, row.commit()));
      all &= same;
      if (!copy.holds(own.id, own.row)) {
        return false; // Its commit will tell it so.
      }
    }
    return all;
  }

  private InFlightBatch fill(List<Channel> sharing, List<InFlightBatch> uncommitted) {
    Catalog catalog = copy.stage().catalogAt(Lsn.MAX).catalog();
    Batch batch =
        new Batch(catalog, catalog.tablesById(), copy.stage().quarantined(), batchLimit());
    List<ChannelProgress> next = new ArrayList<>();
    for (Channel own : sharing) {
      read(own);
      next.add(
          own.worker.fill(batch, limitOf(own), new Staging(), cluster.scenario().batchBytes()));
    }
    Throttles.checkBatch(cluster, batch, sharing.size());
    boolean waits =
        cluster.sabotage() != Sabotage.WRITE_AHEAD_BLINDLY
            && uncommitted.stream().anyMatch(earlier -> earlier.batch().sharesRowsWith(batch));
    world.reachIf(waits, Rare.BATCH_WAITED_FOR_ITS_ROWS);
    boolean ahead = !waits && !uncommitted.isEmpty();
    return new InFlightBatch(
        batch, next, ahead ? Optional.of(copy.rows().foundBy(batch.writes())) : Optional.empty());
  }

  /** In some scenarios a batch has one table and a few changes, so that it ends within parts. */
  private BatchLimit batchLimit() {
    return cluster.scenario().batchBytes() < 100
        ? new BatchLimit(locks -> false, 12)
        : BatchLimit.NONE;
  }

  /** Commits the first batch, and each of the others once the one before has been answered. */
  private void send(List<Channel> sharing, List<InFlightBatch> batches) {
    InFlightBatch first = batches.get(0);
    List<CopyServer.Step> steps = new ArrayList<>();
    for (int i = 0; i < sharing.size(); i++) {
      steps.add(new CopyServer.Step(sharing.get(i).id, sharing.get(i).row, first.next().get(i)));
      sharing.get(i).answerDue = Optional.of(world.now() + ANSWER_TIMEOUT_MILLIS);
    }
    int sentIn = session;
    Network network = cluster.network();
    Runnable answer =
        () -> run(() -> committed(sharing, steps, batches.subList(1, batches.size())));
    Runnable statement =
        () -> {
          if (sentIn == copy.sessions() && hasCurrentQueues() && commit(first, steps)) {
            network.send(copy.host, host, answer);
          }
        };
    network.send(host, copy.host, () -> copy.processor.run(statement));
  }

  private boolean commit(InFlightBatch sent, List<CopyServer.Step> steps) {
    if (sent.found().isPresent() && copy.holds(steps.get(0).channel(), steps.get(0).seen())) {
      world.reach(Rare.BATCH_WRITTEN_AHEAD);
      boolean same = sent.found().get().equals(copy.rows().foundBy(sent.batch().writes()));
      DurableOnce.require(same, "a batch", "was written ahead of a change to its rows");
    }
    return copy.commit(sent.batch(), steps);
  }

  private void read(Channel own) {
    Queue queue = queues.of(own.id);
    boolean readsAhead = world.percent(30);
    if (!(own.worker.needsFrames() || readsAhead) || !cluster.network().answers(host, queue.host)) {
      return;
    }
    long from = own.worker.received().frames();
    long to = Math.min(limitOf(own).tail().frames(), from + world.oneOf(1, 3, 100));
    for (long next = from; next < to && !own.lacksFrames; next++) {
      Optional<Frame> frame = queue.read(next);
      frame.ifPresent(own.worker::receive);
      own.lacksFrames = frame.isEmpty();
    }
    if (own.lacksFrames && !copy.holds(own.id, own.row)) {
      own.answerDue = Optional.of(world.now()); // Another worker has moved on. Claim it again.
    }
  }

  private void committed(
      List<Channel> sharing, List<CopyServer.Step> steps, List<InFlightBatch> rest) {
    if (!sharing.stream().allMatch(own -> own.equals(channels.get(own.id)))) {
      return;
    }
    commits = world.nextId();
    rests = 0;
    for (int i = 0; i < sharing.size(); i++) {
      Channel own = sharing.get(i);
      own.row = own.row.after(steps.get(i).next());
      own.answerDue = Optional.empty();
    }
    if (!rest.isEmpty()) {
      send(sharing, rest);
    } else {
      work();
    }
  }
}
