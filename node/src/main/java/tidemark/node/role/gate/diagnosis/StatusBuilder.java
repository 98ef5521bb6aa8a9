package tidemark.node.role.gate.diagnosis;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import tidemark.core.capture.Capture;
import tidemark.core.controller.ChannelProblem;
import tidemark.core.gate.RecoveryPolicy;
import tidemark.core.log.DurableWatermark;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ClosureReason;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.io.cluster.Message;
import tidemark.node.role.gate.state.ControllerState;
import tidemark.node.role.gate.state.CopyState;
import tidemark.node.role.gate.state.SiteState;
import tidemark.node.role.gate.state.WatermarkTracker;
import tidemark.node.status.ClosedTables;
import tidemark.node.status.Status;
import tidemark.node.status.StatusReport;

/**
 * Makes the status from what the gate knows anyway. It only reads, and when no one asks, it looks
 * at one LSN of each site a few times a second.
 */
public final class StatusBuilder {
  private static final long OBSERVE_MILLIS = 200;

  private final Config config;
  private final ControllerState controller;
  private final UpstreamPoller poller;
  private final Map<SiteState, LagEstimator> lags = new LinkedHashMap<>();
  private final Map<SiteState, PipelineDelays> delays = new HashMap<>();
  private final LagHistory history = new LagHistory();
  private final LagEpisodeLog lagLog = new LagEpisodeLog();
  private final List<TextColumnWatch> textColumns;
  private Catalog catalog = Catalog.EMPTY;
  private List<List<String>> tables = List.of();

  public StatusBuilder(Config config, ControllerState controller, UpstreamPoller poller) {
    this.config = config;
    this.controller = controller;
    this.poller = poller;
    controller.sites().forEach(site -> lags.put(site, new LagEstimator(System.nanoTime())));
    controller.sites().forEach(site -> delays.put(site, new PipelineDelays()));
    textColumns = controller.sites().stream().map(TextColumnWatch::new).toList();
  }

  /** Each has to be run, beside {@link #keepObserving}. */
  public List<TextColumnWatch> textColumnWatches() {
    return textColumns;
  }

  public void keepObserving() throws InterruptedException {
    for (; ; Thread.sleep(OBSERVE_MILLIS)) {
      observe();
      recordHistory();
    }
  }

  private synchronized void recordHistory() {
    long now = System.nanoTime();
    lags.forEach(
        (site, lag) ->
            lagLog.note(
                site.site().name(),
                lag.millis(now, System.currentTimeMillis()),
                () -> site(site, observe())));
  }

  private synchronized UpstreamState observe() {
    UpstreamState upstream = UpstreamState.look(controller.watermarks(), poller);
    long now = upstream.nowNanos();
    lags.forEach((site, lag) -> lag.look(now, site.consistent(), upstream.end()));
    delays.forEach(
        (site, stages) ->
            stages.observe(
                now,
                upstream.sendable(),
                upstream.read().lsn(),
                upstream.gate().lsn(),
                passedOn(site, upstream)));

    SiteState first = controller.sites().get(0);
    Lsn consistent = first.consistent().lsn();
    if (history.isDue(now)
        && !consistent.equals(Lsn.ZERO)
        && !upstream.gate().equals(TimedLsn.ZERO)) {
      history.add(
          upstream
              .sourceReading()
              .map(seen -> new LagHistory.Point(seen.askedNanos(), seen.reading().flushed()))
              .orElse(new LagHistory.Point(now, upstream.read().lsn())),
          new LagHistory.Point(now, consistent),
          lagMillis(first, upstream),
          queuedBytes());
    }
    return upstream;
  }

  /** A site that has all that it may apply is not slow, even if it waits short of the gate. */
  private Lsn passedOn(SiteState site, UpstreamState upstream) {
    TimedLsn frontier = site.frontier();
    return (frontier.covers(controller.watermarks().gateOf(site.site()))
            ? upstream.gate()
            : frontier)
        .lsn();
  }

  public synchronized StatusReport report() {
    return new StatusReport(status(0, true), history.samples());
  }

  /** As seen from the site with this number. */
  public synchronized Status status(int number, boolean withChannels) {
    UpstreamState upstream = observe();
    SiteState site = controller.sites().get(number);
    List<Status.Site> sites =
        controller.sites().stream().map(each -> site(each, upstream)).toList();
    Status.Site own = sites.get(number);
    Lsn consistent = lags.get(site).consistent().lsn();
    return new Status(
        own.consistentLsn(),
        upstream.gate().toString(),
        own.lagMs(),
        consistent.equals(Lsn.ZERO)
            ? null
            : Math.max(0, upstream.sourceLsn().bits() - consistent.bits()),
        own.waitingFor(),
        own.closed(),
        controller.sites().stream()
            .flatMap(each -> each.copies().stream())
            .flatMap(copy -> copy.progress().stream())
            .findFirst()
            .orElse(null),
        upstream.throttle().map(Capture.Throttle::description).orElse(null),
        warnings(),
        poller.source(upstream.heard().map(heard -> upstream.read().lsn())),
        new Status.Queues(queuedBytes(), config.queue().capBytes()),
        controller.watermarks().heard().map(WatermarkTracker.Heard::node).orElse(""),
        poller.notes().decoding(),
        withChannels ? channels(site, upstream) : List.of(),
        poller.nodes(upstream.captureNodes(), Optional.of(controller.assigner().loads())),
        sites,
        controller.sites().stream().flatMap(each -> copies(each, upstream).stream()).toList());
  }

  /** Which tables each channel carries, by their present names. */
  @SuppressWarnings("ReferenceEquality") // Comparing a large catalog costs more than the status.
  private List<List<String>> tables() {
    SiteState first = controller.sites().get(0);
    Catalog now = first.catalogs().at(first.consistent().lsn()).catalog();
    if (tables.isEmpty() || now != catalog) {
      catalog = now;
      tables = controller.setup().plan().tablesByChannel(now);
    }
    return tables;
  }

  private List<String> warnings() {
    List<String> warnings = new ArrayList<>(poller.warnings());
    controller.sites().forEach(site -> warnings.addAll(site.warnings()));
    textColumns.stream()
        .flatMap(each -> each.warnings().stream())
        .distinct()
        .forEach(warnings::add);
    return warnings;
  }

  private long lagMillis(SiteState site, UpstreamState upstream) {
    return lags.get(site).millis(upstream.nowNanos(), System.currentTimeMillis());
  }

  private long queuedBytes() {
    Message.Durable durable = controller.durable();
    return durable.equals(Message.Durable.UNKNOWN)
        ? 0
        : controller.watermarks().queuedBytes(durable.bytes());
  }

  private Status.Site site(SiteState site, UpstreamState upstream) {
    LagEstimator lag = lags.get(site);
    long millis = lagMillis(site, upstream);
    Optional<ClosedTables> closed = closedTables(site);
    return new Status.Site(
        site.site().name(),
        site.provenConsistent().map(Lsn::toString).orElse(null),
        controller.watermarks().gateOf(site.site()).toString(),
        site.head().map(DatabaseUri::toString).orElse(null),
        site.isOpen(),
        lag.isKnown(System.currentTimeMillis()) ? millis : null,
        new BottleneckFinder(controller, site, upstream, delays.get(site), tables())
            .find(lag, millis, closed)
            .orElse(null),
        closed.orElse(null));
  }

  /** Those that refuse the site's readers, or that it waits for. */
  private Optional<ClosedTables> closedTables(SiteState site) {
    TimedLsn frontier = site.frontier();
    if (frontier.lsn().equals(Lsn.ZERO)) {
      return Optional.empty();
    }
    Map<String, ClosureReason> closures = site.closures(frontier);
    Lsn whole = site.lastWhole(frontier).lsn();
    Optional<TimedLsn> held = controller.watermarks().heldAt(site.site()).filter(frontier::covers);
    if (closures.isEmpty() && held.isPresent()) {
      closures = poller.captured().closuresByName();
      whole = held.get().lsn();
    }
    // A table that is closed in the initial sync has never been complete on the replica.
    boolean fromTheStart =
        whole.equals(Lsn.ZERO) || whole.bits() + 1 == controller.setup().start().bits();
    return ClosedTables.of(closures, Optional.of(whole).filter(unused -> !fromTheStart));
  }

  private List<Status.Channel> channels(SiteState site, UpstreamState upstream) {
    long lagMillis = lagMillis(site, upstream);
    List<List<String>> names = tables();
    Map<Integer, String> queueProblems = upstream.queueProblems();
    Map<CopyState, Map<Integer, String>> nodes = new HashMap<>();
    List<Status.Channel> channels = new ArrayList<>();
    for (int channel = 0; channel < names.size(); channel++) {
      CopyState copy = site.read(channel % site.site().shards());
      DurableWatermark watermark = controller.watermarks().tail(channel);
      int index = copy.copy().shard().indexOf(channel);
      long finished = copy.checkpoint().map(known -> known.bytes().get(index)).orElse(0L);
      TimedLsn resolved = copy.reach(channel).max(lags.get(site).consistent());
      channels.add(
          new Status.Channel(
              channel,
              names.get(channel),
              watermark.watermark().toString(),
              resolved.toString(),
              lags.get(site).millisAt(resolved, lagMillis),
              Math.max(0, watermark.bytes() - finished),
              nodes
                  .computeIfAbsent(copy, read -> controller.assigner().nodesOf(read.copy()))
                  .get(channel),
              queueProblems.getOrDefault(
                  channel, copy.trouble(channel).map(ChannelProblem::reason).orElse(null))));
    }
    return channels;
  }

  private List<Status.Copy> copies(SiteState site, UpstreamState upstream) {
    long lagMillis = lagMillis(site, upstream);
    RecoveryPolicy policy = controller.recoveryPolicy();
    List<Status.Copy> copies = new ArrayList<>();
    for (CopyState copy : site.copies()) {
      copies.add(
          new Status.Copy(
              copy.copy().name(),
              policy.isGivenUp(policy.copy(copy.copy().name()))
                  ? "given up"
                  : copy.phase().name().toLowerCase(Locale.ROOT),
              copy.consistent().toString(),
              lags.get(site).millisAt(copy.consistent(), lagMillis),
              site.read(copy.copy().shard().number()).equals(copy),
              copy.failure().isEmpty()
                  ? copy.trouble(copy.laggard()).map(ChannelProblem::reason).orElse(null)
                  : copy.failure()));
    }
    return copies;
  }
}
