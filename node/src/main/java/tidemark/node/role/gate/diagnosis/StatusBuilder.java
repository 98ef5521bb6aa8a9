package tidemark.node.role.gate.diagnosis;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import tidemark.core.capture.Capture;
import tidemark.core.controller.ChannelProblem;
import tidemark.core.controller.ClusterSnapshot;
import tidemark.core.gate.CommitAges;
import tidemark.core.log.DurableWatermark;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.schema.Catalog;
import tidemark.node.base.config.Config;
import tidemark.node.base.security.TlsIdentity;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;
import tidemark.node.bootstrap.setup.Setup;
import tidemark.node.io.replica.layouts.LayoutChoice;
import tidemark.node.role.gate.rebuild.RebuildProgress;
import tidemark.node.status.ClosedTables;
import tidemark.node.status.Status;
import tidemark.node.status.StatusReport;

/**
 * Makes the status from what the gate knows anyway, and from what a reader gets. It only reads, and
 * when no one asks, it looks at one LSN of each site a few times a second.
 */
public final class StatusBuilder {
  private static final long OBSERVE_MILLIS = 200;

  /** From this lag on, a site's server is asked what holds it up. */
  private static final long LATE_MILLIS = 500;

  private final Config config;
  private final Setup setup;
  private final Supplier<ClusterSnapshot> controller;
  private final RebuildProgress rebuilds;
  private final UpstreamPoller poller;
  private final Supplier<Optional<String>> awaitedWord;

  /** By the site's name. */
  private final Map<String, LagEstimator> lags = new HashMap<>();

  private final Map<String, PipelineDelays> delays = new HashMap<>();
  private final Map<String, SiteReaders> readers = new HashMap<>();
  private final LagHistory history = new LagHistory();
  private final LagEpisodeLog lagLog = new LagEpisodeLog();
  private final List<TextColumnWatch> textColumns;
  private Catalog catalog = Catalog.EMPTY;
  private List<List<String>> tables = List.of();

  public StatusBuilder(
      Config config,
      Setup setup,
      Supplier<ClusterSnapshot> controller,
      RebuildProgress rebuilds,
      UpstreamPoller poller,
      Supplier<Optional<String>> awaitedWord) {
    this.awaitedWord = awaitedWord;
    this.config = config;
    this.setup = setup;
    this.controller = controller;
    this.rebuilds = rebuilds;
    this.poller = poller;
    config.sites().forEach(site -> lags.put(site.name(), new LagEstimator(System.nanoTime())));
    config.sites().forEach(site -> delays.put(site.name(), new PipelineDelays()));
    config.sites().forEach(site -> readers.put(site.name(), new SiteReaders(site)));
    textColumns =
        IntStream.range(0, config.sites().size())
            .mapToObj(i -> new TextColumnWatch(() -> controller.get().sites().get(i)))
            .toList();
  }

  public void start(Scope term) {
    readers.values().forEach(each -> each.start(term));
    term.spawnWithRetry(new Retry("watching the lag"), unused -> keepObserving());
  }

  private void keepObserving() throws InterruptedException {
    for (; ; Thread.sleep(OBSERVE_MILLIS)) {
      recordHistory();
    }
  }

  private synchronized void recordHistory() {
    ClusterSnapshot cluster = controller.get();
    UpstreamState upstream = observe(cluster);
    for (ClusterSnapshot.Site site : cluster.sites()) {
      lagLog.note(
          site.spec().name(), lagMillis(site, upstream), () -> site(cluster, site, upstream));
    }
  }

  private UpstreamState observe(ClusterSnapshot cluster) {
    UpstreamState upstream = UpstreamState.look(cluster, poller);
    long now = upstream.nowNanos();
    for (ClusterSnapshot.Site site : cluster.sites()) {
      lag(site).look(now, site.consistent(), upstream.end());
      readers(site).follow(site, lagMillis(site, upstream) >= LATE_MILLIS, now);
      delays
          .get(site.spec().name())
          .observe(
              now,
              upstream.sendable(),
              upstream.read().lsn(),
              upstream.gate().lsn(),
              passedOn(site, upstream));
    }

    ClusterSnapshot.Site first = cluster.sites().get(0);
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
          cluster.queuedBytes());
    }
    return upstream;
  }

  /** A site that has all that it may apply is not slow, even if it waits short of the gate. */
  private Lsn passedOn(ClusterSnapshot.Site site, UpstreamState upstream) {
    TimedLsn frontier = site.frontier().lsn();
    return (frontier.covers(site.gate()) ? upstream.gate() : frontier).lsn();
  }

  public synchronized StatusReport report(List<CommitAges.Stage> ages) {
    return new StatusReport(status(0, true), history.samples(), ages);
  }

  /** As seen from the site with this number. */
  public synchronized Status status(int number, boolean withChannels) {
    ClusterSnapshot cluster = controller.get();
    UpstreamState upstream = observe(cluster);
    cluster.sites().forEach(each -> readers(each).awaitFirstLook(each));
    ClusterSnapshot.Site site = cluster.sites().get(number);
    List<Status.Site> sites =
        cluster.sites().stream().map(each -> site(cluster, each, upstream)).toList();
    Status.Site own = sites.get(number);
    Lsn consistent = lag(site).consistent().lsn();
    return new Status(
        own.consistentLsn(),
        upstream.gate().toString(),
        own.lagMs(),
        consistent.equals(Lsn.ZERO)
            ? null
            : Math.max(0, upstream.sourceLsn().bits() - consistent.bits()),
        own.waitingFor(),
        own.closed(),
        cluster.sites().stream()
            .flatMap(each -> each.copies().stream())
            .flatMap(copy -> rebuilds.of(copy.spec().name()).stream())
            .map(RebuildProgress.Entry::progress)
            .findFirst()
            .orElse(null),
        upstream.throttle().map(Capture.Throttle::description).orElse(null),
        warnings(cluster),
        poller.source(upstream.heard().map(heard -> upstream.read().lsn())),
        new Status.Queues(cluster.queuedBytes(), config.queue().capBytes()),
        cluster.watermarks().laggardsReport().map(latest -> latest.report().node()).orElse(""),
        poller.notes().decoding(),
        withChannels ? channels(cluster, site, upstream) : List.of(),
        poller.nodes(upstream.captureNodes(), Optional.of(cluster.loads())),
        sites,
        cluster.sites().stream().flatMap(each -> copies(each, upstream).stream()).toList(),
        null);
  }

  /** Whether the site with this number is open, and yet a reader's queries fail or hang. */
  public boolean failsReaders(int number) {
    ClusterSnapshot cluster = controller.get();
    ClusterSnapshot.Site site = cluster.sites().get(number);
    return readers(site).isFailing(site, cluster.nanos());
  }

  private SiteReaders readers(ClusterSnapshot.Site site) {
    return readers.get(site.spec().name());
  }

  /** Which tables each channel carries, by their present names. */
  @SuppressWarnings("ReferenceEquality") // Comparing a large catalog costs more than the status.
  private List<List<String>> tables(ClusterSnapshot cluster) {
    Catalog now = cluster.sites().get(0).publishedCatalog();
    if (tables.isEmpty() || now != catalog) {
      catalog = now;
      tables = setup.plan().tablesByChannel(now);
    }
    return tables;
  }

  private List<String> warnings(ClusterSnapshot cluster) {
    List<String> warnings = new ArrayList<>(poller.warnings());
    awaitedWord.get().ifPresent(warnings::add);
    TlsIdentity.current().flatMap(TlsIdentity::warning).ifPresent(warnings::add);
    cluster
        .sites()
        .forEach(site -> warnings.addAll(SpareWarnings.of(config.site(site.spec().name()), site)));
    textColumns.stream()
        .flatMap(each -> each.warnings().stream())
        .distinct()
        .forEach(warnings::add);
    return warnings;
  }

  private long lagMillis(ClusterSnapshot.Site site, UpstreamState upstream) {
    return lag(site).millis(upstream.nowNanos(), System.currentTimeMillis());
  }

  private LagEstimator lag(ClusterSnapshot.Site site) {
    return lags.get(site.spec().name());
  }

  private Status.Site site(
      ClusterSnapshot cluster, ClusterSnapshot.Site site, UpstreamState upstream) {
    LagEstimator lag = lag(site);
    long millis = lagMillis(site, upstream);
    Optional<ClosedTables> closed = closedTables(site, Map.of());
    // An LSN with no closed table beside it says that every table answers there.
    Optional<Lsn> reportable = site.reportable().filter(unused -> !readers(site).isUnseen(site));
    Map<String, Lsn> ahead = readers(site).changedAhead(site, upstream.nowNanos());
    if (closed.isPresent() && site.open()) {
      // A table that has opened above the LSN at which the site waits is still closed for readers.
      site.publishedCatalog()
          .closuresByName()
          .keySet()
          .forEach(name -> ahead.putIfAbsent(name, site.frontier().lsn().lsn()));
    }
    OptionalInt active = site.heads().active();
    return new Status.Site(
        site.spec().name(),
        reportable.map(Lsn::toString).orElse(null),
        site.gate().toString(),
        active.isPresent()
            ? config.site(site.spec().name()).heads().get(active.getAsInt()).toString()
            : null,
        readers(site).problem(site, upstream.nowNanos()).isEmpty(),
        lag.isKnown(System.currentTimeMillis()) ? millis : null,
        new BottleneckFinder(
                cluster.watermarks(),
                site,
                readers(site),
                rebuilds,
                upstream,
                delays.get(site.spec().name()),
                setup.plan(),
                tables(cluster))
            .find(lag, millis, closed)
            .orElse(null),
        (ahead.isEmpty() ? closed : closedTables(site, ahead)).orElse(null),
        readers(site).cutoffs(site).orElse(null),
        LayoutChoice.of(config.site(site.spec().name())));
  }

  /** Those that refuse the site's readers, or that it waits for. */
  private Optional<ClosedTables> closedTables(ClusterSnapshot.Site site, Map<String, Lsn> ahead) {
    TimedLsn frontier = site.frontier().lsn();
    if (frontier.lsn().equals(Lsn.ZERO)) {
      return Optional.empty();
    }
    List<Catalog> catalogs = new ArrayList<>(List.of(site.frontier().catalog()));
    Lsn whole = site.frontier().lastWhole().lsn();
    Catalog captured = poller.captured();
    Optional<TimedLsn> held =
        (UpstreamPoller.holdsItself(site) && captured.holdsSites()
                ? Optional.of(captured.lastWhole(frontier))
                : site.heldAt())
            .filter(frontier::covers);
    if (held.isPresent() && !site.frontier().catalog().holdsSites()) {
      whole = site.frontier().catalog().closed().isEmpty() ? held.get().lsn() : whole;
      catalogs.add(captured);
    }
    // A table that is closed in the initial sync has never been complete on the replica.
    boolean fromTheStart = whole.equals(Lsn.ZERO) || whole.bits() + 1 == setup.start().bits();
    return ClosedTables.of(catalogs, ahead, Optional.of(whole).filter(unused -> !fromTheStart));
  }

  private List<Status.Channel> channels(
      ClusterSnapshot cluster, ClusterSnapshot.Site site, UpstreamState upstream) {
    long lagMillis = lagMillis(site, upstream);
    List<List<String>> names = tables(cluster);
    Map<Integer, String> queueProblems = upstream.queueProblems();
    List<Status.Channel> channels = new ArrayList<>();
    for (int channel = 0; channel < names.size(); channel++) {
      ClusterSnapshot.Channel applied =
          site.read().get(channel % site.spec().shards()).channel(channel);
      DurableWatermark watermark = cluster.watermarks().tails().get(channel);
      TimedLsn resolved = applied.resolved().max(lag(site).consistent());
      channels.add(
          new Status.Channel(
              channel,
              names.get(channel),
              watermark.watermark().toString(),
              resolved.toString(),
              lag(site).millisAt(resolved, lagMillis),
              Math.max(0, watermark.bytes() - applied.finishedBytes()),
              applied.node().orElse(null),
              queueProblems.getOrDefault(
                  channel, applied.problem().map(ChannelProblem::reason).orElse(null))));
    }
    return channels;
  }

  private List<Status.Copy> copies(ClusterSnapshot.Site site, UpstreamState upstream) {
    long lagMillis = lagMillis(site, upstream);

    List<Status.Copy> copies = new ArrayList<>();
    for (ClusterSnapshot.Copy copy : site.copies()) {
      copies.add(
          new Status.Copy(
              copy.spec().name(),
              copy.givenUp() ? "given up" : copy.phase().name().toLowerCase(Locale.ROOT),
              copy.lastSeen().toString(),
              lag(site).millisAt(copy.consistent(), lagMillis),
              site.reads(copy),
              copy.failure().isEmpty()
                  ? copy.laggard().problem().map(ChannelProblem::reason).orElse(null)
                  : rebuilds.describe(copy)));
    }
    return copies;
  }
}
