package tidemark.lab.bench;

import static tidemark.lab.bench.PhaseMeter.rounded;

import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.lab.bench.BenchReport.Cost;
import tidemark.lab.bench.BenchReport.Decode;
import tidemark.lab.bench.BenchReport.Drain;
import tidemark.lab.bench.BenchReport.Lag;
import tidemark.lab.bench.BenchReport.Result;
import tidemark.lab.bench.BenchReport.Throughput;
import tidemark.lab.bench.Phases.Phase;
import tidemark.lab.checker.CheckReport;
import tidemark.lab.checker.Checker;
import tidemark.lab.checker.LagProbe;
import tidemark.lab.checker.LagReport;
import tidemark.lab.checker.LoadedSource;
import tidemark.lab.checker.LoadedSource.Counts;
import tidemark.lab.driver.DrivenSource;
import tidemark.lab.rig.CoreShares;
import tidemark.lab.rig.ResourceUsage;
import tidemark.lab.rig.Wait;

/** Puts one replicator through the phases, with the checker reading all the while. */
final class Trial {
  private static final Duration TICK = Duration.ofSeconds(1);

  /** A replica that stands still for this long has failed. */
  private static final Duration STALL = Duration.ofMinutes(2);

  /** The initial sync shows no progress to a reader, and takes minutes on thousands of tables. */
  private static final Duration FIRST_SYNC = Duration.ofMinutes(15);

  /** However long the source takes over a batch, the load goes on for this long after it. */
  private static final Duration AFTER_A_BATCH = Duration.ofSeconds(10);

  /** The load goes on while the replica recovers from a kill, but for no longer than this. */
  private static final Duration AFTER_A_KILL = Duration.ofMinutes(5);

  private final String name;
  private final BenchServers servers;
  private final LoadedSource source;
  private final Replicator replicator;
  private final Checker checker;
  private Duration catchUp = Duration.ZERO;

  private Lsn end = Lsn.ZERO;

  /** Why the replica did not catch up after the lag phase, whose figures still stand. */
  private Optional<String> failure = Optional.empty();

  private Optional<DecodingCeiling> decoding = Optional.empty();

  /** By the phase's name. Empty without {@code --where}. */
  private final Map<String, WhereReport> where = new LinkedHashMap<>();

  Trial(String name, BenchServers servers, Replicator replicator, Checker checker) {
    this.name = name;
    this.servers = servers;
    this.source = servers.source();
    this.replicator = replicator;
    this.checker = checker;
  }

  Result run(Phases phases) {
    // Peak memory is known only from samples. Sampling has a cost, so it is done seldom.
    ScheduledExecutorService sampler = Executors.newSingleThreadScheduledExecutor();
    try {
      var unused = sampler.scheduleWithFixedDelay(this::usageByRole, 5, 5, TimeUnit.SECONDS);
      return measure(phases);
    } finally {
      sampler.shutdownNow();
    }
  }

  /** If the replica fails to catch up, the lag so far is reported, and no further phase. */
  private Result measure(Phases phases) {
    // The replica is readable after the initial sync, before the replicator streams. One
    // transaction shows that it does.
    awaitStart();
    end = source.buildBacklog(1);
    awaitStart();
    catchUp = phases.catchUp();
    long refusedAtStart = checker.report().readsRefused();
    Lag lag = null;
    Drain drain = null;
    Decode decode = null;
    CapturePhase.Report capture = null;
    Drain queued = null;
    Throughput most = null;
    CheckReport checks;
    try {
      lag = phases.wanted().contains(Phase.LAG) ? lag(phases) : null;
      requireCaughtUp();
      drain = phases.wanted().contains(Phase.DRAIN) ? drain(phases) : null;
      decode = decoding.isPresent() ? decoding.get().measure(end, drain.rows()) : null;
      capture =
          phases.wanted().contains(Phase.CAPTURE) && replicator instanceof TidemarkCluster cluster
              ? capture(cluster, phases)
              : null;
      queued =
          replicator
              .applying()
              .filter(unused -> phases.wanted().contains(Phase.QUEUED))
              .map(applying -> queued(applying, phases))
              .orElse(null);
      most = phases.wanted().contains(Phase.SOURCE) ? throughput(phases) : null;
      tell("comparing every row");
      replicator.settle();
      checks = checker.finish(end, STALL);
    } catch (FellBehind behind) {
      tell(behind.getMessage());
      System.err.println(replicator.logTails());
      checks = checker.abandon(behind.getMessage());
    }
    return new Result(
        lag,
        drain,
        decode,
        capture,
        queued,
        most,
        null,
        checks.readsChecked(),
        checks.readsRefused() - refusedAtStart,
        checks.violations(),
        checks.details(),
        null,
        where);
  }

  private Lag lag(Phases phases) {
    try (CoreShares unused = giveSourceItsCores(phases)) {
      warmUp(phases);
      return measureLag(phases);
    }
  }

  /** Null if it is to share all cores. */
  private CoreShares giveSourceItsCores(Phases phases) {
    return phases.sourceCores() == 0
        ? null
        : new CoreShares(List.of(servers.bankServer()), phases.sourceCores());
  }

  /** Null without {@code --where}. */
  private WhereMeter startWhere(Phases phases, Optional<Lsn> backlogEnd) {
    return phases.where() ? new WhereMeter(replicator, servers.replica(), backlogEnd) : null;
  }

  private void finishWhere(Phase phase, WhereMeter meter) {
    if (meter != null) {
      where.put(phase.name().toLowerCase(Locale.ROOT), meter.finish());
    }
  }

  private Lag measureLag(Phases phases) {
    try (WhereMeter whereMeter = startWhere(phases, Optional.empty());
        LagProbe probe = checker.probeLag(source);
        LagPhaseEvents events = new LagPhaseEvents(phases, servers.bank(), replicator, checker);
        HeavyReports reports = startReports(phases.reports());
        BackgroundActivity background =
            phases.company().isPresent()
                ? new BackgroundActivity(phases, servers, checker, this::usageByRole)
                : null) {
      PhaseMeter meter = new PhaseMeter(this::usageByRole);
      Counts before = source.counts();
      commitP99Ms();
      if (phases.warmUp().isZero()) {
        startLoad(phases);
      }
      watch(meter, phases.length());
      // A phase without a commit measures nothing.
      var unused = Wait.until(STALL, () -> source.counts().committed() > before.committed());
      Counts after = source.counts();
      double seconds = meter.seconds();
      Map<String, Cost> costs = meter.costs();
      finishWhere(Phase.LAG, whereMeter);
      BackgroundActivity.Report observed = background == null ? null : background.finish();
      HeavyReports.Report reported = reports == null ? null : reports.finish();
      Double followingAgain =
          events
              .awaitFollowingAgainSeconds(Collections.min(List.of(catchUp, AFTER_A_KILL)))
              .orElse(null);
      end = source.stopLoad();
      failure = whyNotReached(end);
      Duration patience = failure.isEmpty() ? STALL : Duration.ZERO;
      LagReport lag = probe.finish(patience);
      return new Lag(
          rounded(seconds),
          (double) phases.warmUp().toSeconds(),
          perSecond(after.offered() - before.offered(), seconds),
          perSecond(after.committed() - before.committed(), seconds),
          perSecond(after.rows() - before.rows(), seconds),
          lag.p50Ms(),
          lag.p99Ms(),
          lag.p999Ms(),
          lag.maxMs(),
          commitP99Ms(),
          rounded(lag.secondsAbove1s()),
          grows(lag.timeline()),
          lag.neverSeen(),
          costs,
          lag.timeline(),
          events.awaitBatch(probe, patience).orElse(null),
          followingAgain,
          reported,
          observed);
    }
  }

  /** Null if none are wanted. Only Tidemark has pins. */
  private HeavyReports startReports(HeavyReports.Plan wanted) {
    boolean pins = wanted.pins() && replicator instanceof TidemarkCluster;
    return wanted.connections() == 0
        ? null
        : new HeavyReports(
            new HeavyReports.Plan(wanted.connections(), wanted.hold(), pins),
            servers.bank().database(),
            servers.replica());
  }

  private void warmUp(Phases phases) {
    tell(
        "lag for %d s after %d s of warm-up"
            .formatted(phases.length().toSeconds(), phases.warmUp().toSeconds()));
    servers.checkpoint();
    // Without a warm-up the whole load counts, so it waits until the meters are ready.
    if (!phases.warmUp().isZero()) {
      startLoad(phases);
      Wait.sleep(phases.warmUp());
    }
  }

  private void startLoad(Phases phases) {
    if (source instanceof DrivenSource bank && !phases.batch() && phases.killCapture().isEmpty()) {
      // Even if this thread is late, the load must not reach the backlog's transfers.
      bank.startLoad(phases.beforeBacklog() - source.counts().committed());
    } else {
      source.startLoad();
    }
  }

  /** Null for the generator, which commits exactly on schedule. */
  private Double commitP99Ms() {
    return source instanceof DrivenSource bank ? rounded(bank.takeCommitP99Ms()) : null;
  }

  private void watch(PhaseMeter meter, Duration length) {
    for (long second = 1, last = length.toSeconds(); second <= last; second++) {
      if (source instanceof DrivenSource bank && bank.isAnyBatchPending()) {
        last = Math.max(last, second + AFTER_A_BATCH.toSeconds());
      }
      replicator.requireHealthy();
      Wait.sleep(Duration.ofMillis((long) (1000 * ((double) second - meter.seconds()))));
    }
  }

  private void stopCaptureAfter(long transactions) {
    long missing = transactions - source.counts().committed();
    if (missing > 0) {
      end = source.buildBacklog(missing);
      await(end);
    }
    // Lets the slot's restart point move up, so that the drain does not decode the lag phase again.
    servers.checkpoint();
    Wait.sleep(TICK);
    replicator.stopCapture();
  }

  private Drain drain(Phases phases) {
    stopCaptureAfter(phases.beforeBacklog());
    if (phases.wanted().contains(Phase.DECODE) && replicator instanceof TidemarkCluster) {
      decoding = Optional.of(new DecodingCeiling(servers.bank()));
    }
    return drain(Phase.DRAIN, phases, () -> {}, replicator::startCapture);
  }

  private CapturePhase.Report capture(TidemarkCluster cluster, Phases phases) {
    tell("capturing a backlog of %,d transactions".formatted(phases.backlog()));
    CapturePhase phase = new CapturePhase(cluster, servers, phases.catchUp());
    CapturePhase.Report report = phase.measure(phases.backlog());
    end = phase.end();
    await(end);
    return report;
  }

  private Drain queued(Replicator.Applying applying, Phases phases) {
    applying.stop();
    Runnable receive =
        () -> {
          if (!Wait.until(STALL, () -> applying.hasReceived(end))) {
            throw new ProblemException(
                name + " does not receive the backlog", replicator.logTails(), "");
          }
        };
    return drain(Phase.QUEUED, phases, receive, applying::start);
  }

  private Throughput throughput(Phases phases) {
    try (CoreShares unused = giveSourceItsCores(phases)) {
      return throughput(phases.backlog());
    }
  }

  /** Measures with the replicator, without, without and with, so that a drift favours neither. */
  private Throughput throughput(long transactions) {
    tell("running the source at its limit");
    int each = Math.toIntExact(Math.max(1, transactions / 5));
    servers.checkpoint();
    measureFullSpeed(
        each); // After a checkpoint, the first change of each page writes a full-page image.
    await(end);
    double attached = measureFullSpeed(each);
    await(end);
    replicator.stopCapture();
    double alone = measureFullSpeed(each) + measureFullSpeed(each);
    replicator.startCapture();
    await(end);
    attached += measureFullSpeed(each);
    await(end);
    return new Throughput(Math.rint(alone / 2), Math.rint(attached / 2), rounded(attached / alone));
  }

  private double measureFullSpeed(int transactions) {
    double perSecond = servers.bank().commitAtFullSpeed(transactions);
    end = source.stopLoad();
    return perSecond;
  }

  private Drain drain(Phase phase, Phases phases, Runnable whenBuilt, Runnable start) {
    long transactions = phases.backlog();
    tell("building a backlog of %,d transactions".formatted(transactions));
    Counts before = source.counts();
    Lsn first = source.buildBacklog(1);
    end = transactions > 1 ? source.buildBacklog(transactions - 1) : first;
    Counts after = source.counts();
    whenBuilt.run();
    servers.checkpoint();
    tell("draining the backlog");
    try (WhereMeter whereMeter = startWhere(phases, Optional.of(end))) {
      PhaseMeter meter = new PhaseMeter(this::usageByRole);
      start.run();
      await(first);
      double startSeconds = meter.seconds();
      await(end);
      double seconds = meter.seconds();
      Map<String, Cost> costs = meter.costs();
      finishWhere(phase, whereMeter);
      long committed = after.committed() - before.committed();
      long rows = after.rows() - before.rows();
      return new Drain(
          committed,
          rows,
          rounded(seconds),
          rounded(startSeconds),
          perSecond(committed, seconds),
          perSecond(rows, seconds),
          costs);
    }
  }

  private void awaitStart() {
    long began = System.nanoTime();
    while (!checker.awaitLsn(end, TICK)) {
      replicator.requireHealthy();
      if (System.nanoTime() - began > FIRST_SYNC.toNanos()) {
        throw new ProblemException(
            name + " does not start",
            checker.report().details() + "\n" + replicator.logTails(),
            "");
      }
    }
  }

  private void await(Lsn goal) {
    failure = whyNotReached(goal);
    requireCaughtUp();
  }

  private void requireCaughtUp() {
    if (failure.isPresent()) {
      throw new FellBehind(failure.get());
    }
  }

  /** Waits for the replica. Empty if it has reached the goal. */
  private Optional<String> whyNotReached(Lsn goal) {
    Lsn reached = checker.highestLsn();
    long began = System.nanoTime();
    long movedAt = began;
    while (!checker.awaitLsn(goal, TICK)) {
      replicator.requireHealthy();
      long now = System.nanoTime();
      if (!checker.highestLsn().equals(reached)) {
        reached = checker.highestLsn();
        movedAt = now;
      }
      if (now - movedAt > STALL.toNanos()) {
        return Optional.of("stalled at %s, and has not reached %s".formatted(reached, goal));
      }
      if (now - began > catchUp.toNanos()) {
        return Optional.of(
            "at %s and not %s after %d s; see --catch-up"
                .formatted(reached, goal, catchUp.toSeconds()));
      }
    }
    return Optional.empty();
  }

  /** Ends the phases, and leaves what has been measured to be reported. */
  private static final class FellBehind extends RuntimeException {
    private static final long serialVersionUID = 1;

    FellBehind(String why) {
      super(why);
    }
  }

  /** Medians, so that a spike is not taken for a trend; and a margin, so that noise is not. */
  static boolean grows(List<LagReport.Second> timeline) {
    int third = timeline.size() / 3;
    if (third == 0) {
      return false;
    }
    double early = medianMs(timeline.subList(0, third));
    double late = medianMs(timeline.subList(timeline.size() - third, timeline.size()));
    return late > 1.2 * early + 50;
  }

  private static double medianMs(List<LagReport.Second> seconds) {
    return seconds.stream()
        .mapToDouble(LagReport.Second::p50Ms)
        .sorted()
        .toArray()[seconds.size() / 2];
  }

  private static double perSecond(long count, double seconds) {
    return Math.rint((double) count / seconds);
  }

  private Map<String, ResourceUsage> usageByRole() {
    Map<String, ResourceUsage> usage = new LinkedHashMap<>();
    usage.put("source", servers.sourceUsage());
    usage.putAll(replicator.usageByRole());
    usage.put("replica", servers.replicaUsage());
    usage.put("bench", ResourceUsage.ofThisProcess());
    return usage;
  }

  private void tell(String step) {
    System.err.println(name + ": " + step);
  }
}
