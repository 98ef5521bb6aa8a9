package tidemark.node.gate;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import tidemark.core.log.Moment;
import tidemark.core.log.Tail;
import tidemark.core.schema.Catalog;
import tidemark.node.cluster.Notes;
import tidemark.node.config.DatabaseUri;
import tidemark.node.monitor.Status;

/** Works out how far behind the first site is, what it is waiting for, and why. */
final class Diagnosis {
  private static final long OVERDUE_NANOS = Duration.ofMillis(800).toNanos();

  private static final long OBSERVE_MILLIS = 50;

  private final Hub hub;
  private final SiteState site;
  private Catalog catalog = Catalog.EMPTY;
  private List<List<String>> tables = List.of();
  private Moment consistent = Moment.ZERO;

  /** When the consistent LSN last moved, or had nowhere to go. */
  private long contentNanos = System.nanoTime();

  /** When all that had been read was last published; not known at first. */
  private OptionalLong caughtUpNanos = OptionalLong.empty();

  Diagnosis(Hub hub) {
    this.hub = hub;
    site = hub.sites().get(0);
  }

  void keepObserving() throws InterruptedException {
    while (true) {
      observe();
      Thread.sleep(OBSERVE_MILLIS);
    }
  }

  private synchronized void observe() {
    long now = System.nanoTime();
    boolean caughtUp =
        heard().filter(heard -> site.consistent().covers(heard.marks().read())).isPresent();
    if (caughtUp || !consistent.covers(site.consistent())) {
      contentNanos = now;
    }
    caughtUpNanos = caughtUp ? OptionalLong.of(now) : caughtUpNanos;
    consistent = site.consistent();
  }

  /** Which tables each channel carries, by their present names. */
  private void nameTables() {
    Catalog now = site.catalogs().at(consistent.lsn()).catalog();
    if (tables.isEmpty() || !now.equals(catalog)) {
      catalog = now;
      tables =
          IntStream.range(0, hub.setup().channels())
              .mapToObj(c -> hub.setup().plan().tablesOn(c, now))
              .toList();
    }
  }

  synchronized Status status(Notes.Page notes) {
    observe();
    nameTables();
    Optional<Intake.Heard> throttled =
        hub.intake().lastThrottled().filter(heard -> !isOverdue(heard.atNanos()));
    Map<Integer, String> queueTroubles = new HashMap<>();
    heard()
        .ifPresent(
            h -> h.marks().troubles().forEach(t -> queueTroubles.put(t.channel(), t.reason())));
    return new Status(
        consistent.toString(),
        hub.intake().gate().toString(),
        lagMillis(),
        waitingFor(notes, queueTroubles).orElse(null),
        hub.sites().stream()
            .flatMap(each -> each.copies().stream())
            .flatMap(copy -> copy.progress().stream())
            .findFirst()
            .orElse(null),
        throttled.map(heard -> heard.marks().throttle()).orElse(null),
        notes.warnings(),
        hub.intake().heard().map(Intake.Heard::node).orElse(""),
        IntStream.range(0, tables.size())
            .mapToObj(channel -> channel(channel, queueTroubles))
            .toList(),
        hub.sites().stream().map(Diagnosis::site).toList(),
        hub.sites().stream()
            .flatMap(each -> each.copies().stream().map(copy -> copy(each, copy)))
            .toList());
  }

  /** The cause that is furthest down the way of a transaction comes first: it holds up the rest. */
  private Optional<Status.Wait> waitingFor(Notes.Page notes, Map<Integer, String> queueTroubles) {
    CopyState slowest =
        IntStream.range(0, site.site().shards())
            .mapToObj(site::read)
            .min(
                Comparator.comparing((CopyState copy) -> copy.failure().isEmpty())
                    .thenComparing(copy -> copy.consistent().lsn()))
            .orElseThrow();
    if (!site.headFailure().isEmpty()) {
      return Optional.of(Status.Wait.of("the head: " + site.headFailure()));
    }
    if (!slowest.failure().isEmpty()) {
      String name = slowest.copy().behindHead() ? "copy " + slowest.copy().name() : "the replica";
      return Optional.of(Status.Wait.of(name + ": " + slowest.failure()));
    }
    boolean stuck = isOverdue(contentNanos);
    if (stuck && !consistent.covers(hub.intake().gate())) {
      return Optional.of(applyWait(slowest));
    }
    if (!notes.obstacle().isEmpty()) {
      return Optional.of(Status.Wait.of(notes.obstacle()));
    }
    if (heard().isEmpty()) {
      return Optional.of(Status.Wait.of("capture is not reporting to the gate"));
    }
    int laggard = hub.intake().laggard();
    return Optional.of(
            channelWait(
                laggard, queueTroubles.getOrDefault(laggard, "its queue is slow to answer")))
        .filter(wait -> stuck);
  }

  private Status.Wait applyWait(CopyState copy) {
    int channel = copy.laggard();
    if (hub.placer().nodeOf(copy.copy(), channel).isEmpty()) {
      return channelWait(channel, "no apply node is connected");
    }
    return copy.isPublishDue() || !consistent.covers(copy.consistent())
        ? Status.Wait.of("the replica is slow to commit the consistent LSN")
        : channelWait(channel, copy.trouble(channel).orElse("it is applying a large transaction"));
  }

  private Status.Wait channelWait(int channel, String reason) {
    return new Status.Wait(channel, tables.get(channel), reason);
  }

  /** The age of the last published commit, but no more than the time since nothing was pending. */
  private long lagMillis() {
    long sinceCaughtUp =
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - caughtUpNanos.orElse(contentNanos));
    if (consistent.micros() == 0) {
      return sinceCaughtUp;
    }
    long age = Math.max(0, System.currentTimeMillis() - consistent.micros() / 1000);
    return caughtUpNanos.isPresent() ? Math.min(age, sinceCaughtUp) : age;
  }

  private Status.Channel channel(int channel, Map<Integer, String> queueTroubles) {
    CopyState copy = site.read(channel % site.site().shards());
    Tail tail = hub.intake().tail(channel);
    long finished =
        copy.checkpoint()
            .map(known -> known.bytes().get(copy.copy().shard().indexOf(channel)))
            .orElse(0L);
    return new Status.Channel(
        channel,
        tables.get(channel),
        tail.mark().toString(),
        copy.reach(channel).toString(),
        Math.max(0, tail.bytes() - finished),
        hub.placer().nodeOf(copy.copy(), channel).orElse(null),
        queueTroubles.getOrDefault(channel, copy.trouble(channel).orElse(null)));
  }

  private static Status.Site site(SiteState site) {
    return new Status.Site(
        site.site().name(),
        site.consistent().toString(),
        site.head().map(DatabaseUri::toString).orElse(null));
  }

  private static Status.Copy copy(SiteState site, CopyState copy) {
    return new Status.Copy(
        copy.copy().name(),
        site.isGivenUp(copy) ? "given up" : copy.phase().name().toLowerCase(Locale.ROOT),
        copy.consistent().toString(),
        site.read(copy.copy().shard().number()).equals(copy),
        copy.failure().isEmpty() ? copy.trouble(copy.laggard()).orElse(null) : copy.failure());
  }

  private Optional<Intake.Heard> heard() {
    return hub.intake().heard().filter(heard -> !isOverdue(heard.atNanos()));
  }

  private static boolean isOverdue(long sinceNanos) {
    return System.nanoTime() - sinceNanos >= OVERDUE_NANOS;
  }
}
