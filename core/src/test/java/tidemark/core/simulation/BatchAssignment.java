package tidemark.core.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import tidemark.core.ProblemException;
import tidemark.core.apply.ChannelProgress;
import tidemark.core.apply.FrameCache;
import tidemark.core.apply.StagedChanges;
import tidemark.core.controller.Assignment;
import tidemark.core.controller.AssignmentLimit;
import tidemark.core.controller.AssignmentProgress;
import tidemark.core.controller.ChannelProblem;
import tidemark.core.log.DurableWatermark;
import tidemark.core.log.Frame;
import tidemark.core.log.Lsn;
import tidemark.core.log.QueueEnd;
import tidemark.core.log.QueueOffset;
import tidemark.core.log.TimedLsn;
import tidemark.core.publish.ResolvedLsn;
import tidemark.core.quarantine.TableFailureException;
import tidemark.core.tables.BatchBounds;
import tidemark.core.tables.BatchPlanner;
import tidemark.core.tables.EarlyReading;
import tidemark.core.tables.EarlyWrites;
import tidemark.core.tables.Job;
import tidemark.core.tables.OpenStream;
import tidemark.core.tables.SiteSchema;
import tidemark.core.tables.StartOverException;

/** Writes a {@link BatchPlanner}'s jobs to a site of real tables, as {@code BatchLoop} does. */
final class BatchAssignment extends Node implements ApplyNode.Running {
  private static final int CACHE_BYTES = 4000;
  private static final int ANSWER_TIMEOUT_MILLIS = 300;
  private static final int WATCH_MILLIS = 200;

  private record Grant(AssignmentLimit limit, int term) {}

  private final CopyServer copy;
  private final Runnable progressed;
  private Grant latest;
  private Optional<Loop> loop = Optional.empty();
  private Optional<AssignmentProgress> reported = Optional.empty();

  BatchAssignment(ApplyNode node, AssignmentLimit first, Runnable progressed) {
    super(node);
    this.progressed = progressed;
    copy = cluster.copy(first.assignment().copy());
    latest = new Grant(first, 0);
    every(WATCH_MILLIS, this::watch);
  }

  @Override
  public boolean isFor(AssignmentLimit other) {
    return latest.limit().assignment().copy().equals(other.assignment().copy())
        && latest.limit().assignment().channels().equals(other.assignment().channels());
  }

  @Override
  public void limit(AssignmentLimit limit, int term) {
    latest = new Grant(limit, term);
    watch();
  }

  @Override
  public void pushed(Frame frame) {
    loop.ifPresent(running -> running.caches.get(frame.queue()).put(frame));
    loop.ifPresent(running -> running.after(world.between(0, 1), running::work));
  }

  @Override
  public Optional<AssignmentProgress> progress() {
    return reported;
  }

  @Override
  public void end() {
    kill();
  }

  private void watch() {
    if (copy.answers(cluster.network(), host)) {
      if (loop.filter(it -> it.isAlive() && it.session == copy.sessions()).isEmpty()) {
        loop.ifPresent(Node::kill);
        loop = copy.isAttached() ? Optional.of(new Loop()) : Optional.empty();
      }
      loop.ifPresent(Loop::work);
    }
  }

  /** All that ends with the connections to the server. */
  private final class Loop extends Node {
    final int session = copy.sessions();
    final List<FrameCache> caches = new ArrayList<>();
    private final long epoch = latest.limit().assignment().epoch();
    private final BatchBounds bounds = new BatchBounds(cluster.scenario().batchBytes());
    private final EarlyWrites early =
        new EarlyWrites(
            copy.channels.size(),
            cluster.workload().schema(),
            world.between(1, 3),
            world.oneOf(1, 1, 500),
            note -> {});
    private final Map<OpenStream, RowsWrittenEarly> leaders = new LinkedHashMap<>();
    private final Connection connection;
    private final List<CopyServer.ProgressRow> positions = new ArrayList<>();

    /** Empty after a rollback, until the positions have been read again. */
    private Optional<BatchPlanner> planner = Optional.empty();

    private Optional<OpenBatch> open = Optional.empty();

    /** The job that was prepared while the last one was on its way. */
    private Optional<Job> ahead = Optional.empty();

    /** What the open batch has stored. */
    private final Map<Integer, ChannelProgress> moved = new LinkedHashMap<>();

    private Grant furthest = latest;
    private TimedLsn written = TimedLsn.ZERO;
    private Optional<ChannelProblem> problem = Optional.empty();
    private long commits = world.nextId();
    private boolean isBeforeTheGate;
    private boolean isBusy;
    private boolean hasFailedRead;

    Loop() {
      super(BatchAssignment.this);
      copy.channels.forEach(channel -> caches.add(FrameCache.undecoded(CACHE_BYTES)));
      connection =
          new Connection(this, copy, ANSWER_TIMEOUT_MILLIS, this::kill).endedBy(copy::sessions);
    }

    void work() {
      if (isBusy || !isAlive()) {
        return;
      }
      try {
        if (planner.isEmpty()) {
          start();
        }
        Optional<Job> job = ahead.or(this::prepare);
        ahead = Optional.empty();
        if (job.isPresent()) {
          write(job.get());
        } else if (hasFailedRead && !holdsChannels()) {
          kill();
        } else {
          report(planner.orElseThrow().reached());
        }
      } catch (Server.StatementFailure e) {
        kill();
      } catch (StartOverException e) {
        startOver();
      } catch (ProblemException | IllegalStateException | Violation e) {
        // A zombie reads staged data and rows that are ahead of it.
        if (!(e instanceof Violation) && bounds.wasBeforeTheGate(nanos())) {
          startOver();
        } else if (e instanceof TableFailureException lost
            && holdsChannels()
            && cluster.lacksStorage(lost)) {
          copy.stage().quarantine(lost.table(), lost.commit());
          cluster.workload().requestResync(lost.table());
          startOver();
        } else if (holdsChannels()) {
          throw e;
        } else {
          kill();
        }
      }
    }

    private boolean holdsChannels() {
      return session == copy.sessions()
          && copy.channels.stream()
              .allMatch(channel -> copy.holds(channel, positions.get(channel)));
    }

    private void start() {
      Server.require(
          session == copy.sessions() && copy.answers(cluster.network(), host), "connection reset");
      List<CopyServer.ProgressRow> stored =
          copy.channels.stream().map(channel -> copy.claim(channel, epoch)).toList();
      List<ChannelProgress> channels =
          stored.stream().map(CopyServer.ProgressRow::progress).toList();
      boolean isAsLeft =
          channels.equals(positions.stream().map(CopyServer.ProgressRow::progress).toList());
      positions.clear();
      positions.addAll(stored);
      SiteSchema schema = OpenBatch.schemaOf(copy);
      early.batchesBegin(schema, isAsLeft);
      boolean waits =
          copy.site.waitsForClosedTables()
              && cluster.sabotage() != Sabotage.BATCH_ENDS_AT_A_CLOSED_TABLE;
      BatchPlanner.Rules rules = new BatchPlanner.Rules(waits, barrier -> barrier.name() % 7 == 0);
      planner =
          Optional.of(
              new BatchPlanner(
                  new BatchPlanner.Start(channels, copy.consistent(), Lsn.ZERO, schema),
                  rules,
                  bounds,
                  early));
      world.trace(() -> host + " starts at " + copy.consistent());
      report(copy.consistent());
    }

    private void startOver() {
      world.reachIf(
          planner.filter(it -> it.schema().heldFrom().isPresent()).isPresent(),
          Rare.BATCH_GAVE_UP_ON_A_CLOSED_TABLE);
      world.reachIf(bounds.wasBeforeTheGate(nanos()), Rare.JOB_BEFORE_THE_GATE_ROLLED_BACK);
      moved.clear();
      planner = Optional.empty();
      open = Optional.empty();
      ahead = Optional.empty();
      isBusy = false;
      after(1, this::work);
    }

    private Optional<Job> prepare() {
      AssignmentLimit limit = isBeforeTheGate ? withoutTheGate(latest.limit()) : latest.limit();
      furthest = limit.gate().covers(furthest.limit().gate()) ? latest : furthest;
      for (boolean isFirst = true; receive(limit) || isFirst; isFirst = false) {
        StageTables stage = open.map(OpenBatch::stage).orElse(copy.stage());
        Optional<Job> job =
            beforeTheGate(limit, stage)
                .or(
                    () ->
                        planner
                            .orElseThrow()
                            .next(limit, stage::nextChunk, this::inAnyOrder, nanos()));
        if (job.isPresent()) {
          job.get()
              .shares()
              .forEach(
                  share ->
                      Throttles.checkBatch(cluster, share.changes(), 2 * copy.channels.size()));
          return job;
        }
      }
      return Optional.empty();
    }

    private Optional<Job> beforeTheGate(AssignmentLimit limit, StageTables stage) {
      Optional<Job> job =
          isBusy
              ? Optional.empty()
              : planner
                  .orElseThrow()
                  .beforeTheGate(
                      limit,
                      (channel, from) -> caches.get(channel).plainFrom(from),
                      stage::nextChunk,
                      this::inAnyOrder,
                      nanos());
      isBeforeTheGate = job.isPresent();
      world.reachIf(job.filter(it -> !it.shares().isEmpty()).isPresent(), Rare.JOB_BEFORE_THE_GATE);
      return job;
    }

    private AssignmentLimit withoutTheGate(AssignmentLimit limit) {
      if (cluster.sabotage() != Sabotage.COMMIT_BEFORE_THE_GATE || open.isEmpty()) {
        return limit;
      }
      List<QueueEnd> ends = new ArrayList<>();
      for (QueueEnd end : limit.ends()) {
        QueueOffset pushed = planner.orElseThrow().received(ends.size());
        ends.add(
            new QueueEnd(
                new DurableWatermark(pushed.frames(), pushed.bytes(), pushed.watermark()),
                end.segment(),
                end.attempt()));
      }
      return new AssignmentLimit(
          limit.assignment(), TimedLsn.MAX, limit.limit(), limit.base(), ends);
    }

    private void inAnyOrder(List<Runnable> tasks) {
      int first = tasks.isEmpty() ? 0 : world.between(0, tasks.size() - 1);
      for (int i = 0; i < tasks.size(); i++) {
        tasks.get((first + i) % tasks.size()).run();
      }
    }

    private boolean receive(AssignmentLimit limit) {
      BatchPlanner running = planner.orElseThrow();
      boolean any = false;
      for (int channel : running.channelsToRead(limit)) {
        QueueEnd end = limit.ends().get(channel);
        long from = running.received(channel).frames();
        List<Frame> frames = new ArrayList<>(caches.get(channel).takeDurable(from, end));
        Queue queue = queues.of(channel);
        if (frames.isEmpty() && cluster.network().answers(host, queue.host)) {
          LongStream.range(from, Math.min(end.tail().frames(), from + world.oneOf(1, 3, 100)))
              .mapToObj(queue::read)
              .takeWhile(Optional::isPresent)
              .forEach(frame -> frames.add(frame.orElseThrow()));
          hasFailedRead |= frames.isEmpty();
        }
        frames.forEach(frame -> running.receive(channel, frame));
        any |= !frames.isEmpty();
      }
      return any;
    }

    private void write(Job job) {
      Optional<Integer> stalled =
          job.shares().stream().map(Job.Share::channel).filter(copy::isStalled).findFirst();
      problem = stalled.map(channel -> new ChannelProblem(channel, ChannelProblem.Kind.OTHER, ""));
      if (stalled.isPresent()) {
        report(written);
        isBusy = true;
        after(world.oneOf(5, 100), this::startOver);
        return;
      }
      world.trace(() -> host + " writes " + OpenBatch.describe(job));
      early.writing(
          cluster.sabotage() == Sabotage.EARLY_ROWS_OUTLIVE_A_ROLLBACK
              ? withoutSavepointRollbacks(job)
              : job);
      if (open.isEmpty()) {
        job.stream().ifPresent(this::rewind);
        open = Optional.of(new OpenBatch(copy, job.stream().map(leaders::get)));
      }
      makeWayFor(job);
      open.get().write(job);
      moved.putAll(job.moved());
      BatchPlanner running = planner.orElseThrow();
      if (!job.barriers().isEmpty()) {
        SiteSchema changed = open.get().schema();
        early.schemaChanged(changed);
        running.schemaChanged(changed, world.percent(10));
      }
      isBusy = true;
      TimedLsn reached = running.reached();
      Runnable then =
          job.end().isPresent()
              ? commit(job, open.get())
              : () -> connection.execute(() -> {}, () -> goOn(reached));
      if (world.percent(40)) {
        prepareAhead();
      }
      then.run();
    }

    /** What goes wrong here goes wrong again when the last job has been answered. */
    private void prepareAhead() {
      try {
        ahead = prepare();
        world.reachIf(ahead.isPresent(), Rare.JOB_PREPARED_AHEAD);
      } catch (StartOverException e) {
        planner = Optional.empty();
      }
    }

    private void goOn(TimedLsn reached) {
      report(reached);
      isBusy = false;
      if (planner.isEmpty()) {
        startOver();
      } else {
        work();
      }
    }

    private static Job withoutSavepointRollbacks(Job job) {
      List<Job.Share> shares =
          job.shares().stream()
              .filter(
                  share ->
                      share.changes().steps().stream()
                          .noneMatch(
                              step ->
                                  step instanceof StagedChanges.RollBack back
                                      && back.savepoint() > 0))
              .toList();
      return new Job(shares, job.barriers(), job.end(), job.stream(), job.moved());
    }

    /** As {@code EarlyLeaders.makeWayFor}. */
    private void makeWayFor(Job job) {
      leaders.forEach(
          (stream, rows) -> {
            if (OpenBatch.rowsOf(job).anyMatch(rows::hasLocked)) {
              rewind(stream);
            }
            if (!job.stream().equals(Optional.of(stream))
                && !early.isOver(stream)
                && OpenBatch.rowsOf(job).anyMatch(rows::hasLocked)) {
              world.reach(Rare.EARLY_LEADER_MET_BY_A_BATCH);
              early.failed(stream, "it is in the way");
            }
          });
    }

    private void rewind(OpenStream stream) {
      early
          .rewindOf(stream)
          .ifPresent(
              savepoint -> {
                world.reach(Rare.EARLY_LEADER_REWOUND);
                leaders.get(stream).rollBackTo(savepoint);
                early.rewound(stream, savepoint);
              });
    }

    private Runnable commit(Job last, OpenBatch batch) {
      Job.End end = last.end().orElseThrow();
      int term = (latest.limit().gate().covers(end.to()) ? latest : furthest).term();
      List<CopyServer.Step> steps = new ArrayList<>();
      moved.forEach(
          (channel, next) -> steps.add(new CopyServer.Step(channel, positions.get(channel), next)));
      moved.clear();
      return () ->
          connection.call(
              () -> copy.commitBatch(batch, end, steps, term),
              hasCommitted -> {
                if (hasCommitted) {
                  steps.forEach(
                      step -> positions.set(step.channel(), step.seen().after(step.next())));
                  commits = steps.isEmpty() ? commits : world.nextId();
                  open = Optional.empty();
                  early.committed(last, nanos()).forEach(this::beginEarly);
                  goOn(end.to());
                } else {
                  bounds.failed();
                  after(world.between(1, 20), this::startOver);
                }
              });
    }

    private void beginEarly(OpenStream stream) {
      leaders.keySet().removeIf(early::isOver);
      leaders.put(stream, new RowsWrittenEarly());
      writeEarly(stream, leaders.get(stream), Optional.empty());
    }

    /** As {@code EarlyLeader.writeAll}. Its statements run between any two of the batches' own. */
    private void writeEarly(OpenStream stream, RowsWrittenEarly rows, Optional<EarlyReading> read) {
      if (early.isOver(stream) || session != copy.sessions()) {
        return;
      }
      Predicate<RowId> isLocked =
          row ->
              open.filter(batch -> batch.hasLocked(row)).isPresent()
                  || leaders.entrySet().stream()
                      .anyMatch(
                          other ->
                              !other.getKey().equals(stream)
                                  && !early.isOver(other.getKey())
                                  && other.getValue().hasLocked(row));
      Optional<EarlyReading> next = Optional.empty();
      try {
        rewind(stream);
        Optional<EarlyWrites.Taken> taken = read.flatMap(it -> early.take(stream, it));
        if (taken.isPresent()) {
          taken.get().savepoint().ifPresent(rows::setSavepoint);
          rows.write(read.get(), copy.rows(), isLocked);
        }
        next = early.read(stream, copy.stage()::nextChunk, this::inAnyOrder, world.oneOf(1, 1000));
      } catch (Server.StatementFailure | ProblemException e) {
        world.reach(Rare.EARLY_LEADER_FAILED);
        early.failed(stream, e.toString());
      }
      Optional<EarlyReading> reading = next;
      after(
          world.between(1, (TICK_MILLIS + 1) / 2)
              * (cluster.scenario().kind().isCluster() ? 10L : 1),
          () -> writeEarly(stream, rows, reading));
    }

    private void report(TimedLsn lsn) {
      written = lsn;
      Assignment assignment = latest.limit().assignment();
      List<ResolvedLsn> resolved =
          Collections.nCopies(assignment.channels().size(), new ResolvedLsn(lsn, Lsn.ZERO));
      Optional<AssignmentProgress> now =
          Optional.of(
              new AssignmentProgress(
                  assignment.copy(),
                  assignment.epoch(),
                  commits,
                  resolved,
                  problem.stream().toList()));
      if (!now.equals(reported)) {
        reported = now;
        progressed.run();
      }
    }
  }
}
