package tidemark.node.role.gate.state;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import tidemark.core.gate.CopyReport;
import tidemark.core.gate.MaxSkew;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.quarantine.ClosedTableHistory;
import tidemark.core.quarantine.QuarantinedRelation;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ClosureReason;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Site;
import tidemark.node.base.task.Signal;
import tidemark.node.io.replica.head.SchemaMarker;

/** What the gate knows of one site: its copies, its consistent LSN, and what its head reads. */
public final class SiteState {
  private record Sample(long nanos, Lsn consistent) {}

  private static final long SAMPLE_NANOS = Duration.ofMillis(500).toNanos();

  private final Site site;
  private final Config.Apply settings;
  private final List<CopyState> copies;
  private final Map<Integer, List<CopyState>> byShard;
  private final PublishedCatalogs catalogs;
  private final ClosedTableHistory closureHistory = new ClosedTableHistory();
  private final Signal due = new Signal();
  private final Deque<Sample> history = new ArrayDeque<>();
  private final Map<Integer, CopyState> read = new ConcurrentHashMap<>();
  private final Map<DatabaseUri, String> spareFailures = new ConcurrentHashMap<>();
  private Lsn expired = Lsn.ZERO;
  private volatile TimedLsn consistent = TimedLsn.ZERO;

  private volatile TimedLsn highestPublished = TimedLsn.ZERO;
  private volatile boolean provedCurrent;
  private volatile TimedLsn unshown = TimedLsn.ZERO;
  private volatile TimedLsn rebuildReached = TimedLsn.ZERO;
  private volatile long epoch;
  private volatile boolean promoted;
  private volatile boolean open;
  private volatile Optional<DatabaseUri> head = Optional.empty();
  private volatile String headFailure = "";
  private volatile List<QuarantinedRelation> quarantinedOnHead = List.of();

  SiteState(Site site, Config.Apply settings, int channels, Catalog first) {
    catalogs = new PublishedCatalogs(first, site.waitsForClosedTables());
    this.site = site;
    this.settings = settings;
    copies = site.copies().stream().map(copy -> new CopyState(copy, channels)).toList();
    byShard = copies.stream().collect(Collectors.groupingBy(copy -> copy.copy().shard().number()));
    copies.forEach(copy -> read.putIfAbsent(copy.copy().shard().number(), copy));
  }

  public PublishedCatalogs catalogs() {
    return catalogs;
  }

  /** What the head, or a copy that it reads, has closed by itself. */
  private List<QuarantinedRelation> quarantined() {
    List<QuarantinedRelation> all = new ArrayList<>(quarantinedOnHead);
    read.values().forEach(copy -> all.addAll(copy.quarantined()));
    return all;
  }

  public void setQuarantinedOnHead(List<QuarantinedRelation> now) {
    quarantinedOnHead = now;
  }

  public Site site() {
    return site;
  }

  public List<CopyState> copies() {
    return copies;
  }

  public List<CopyState> copiesOf(int shard) {
    return byShard.get(shard);
  }

  /** The copy that answers readers for the shard. */
  public CopyState read(int shard) {
    return read.get(shard);
  }

  /** Whether the head reads this copy, and has another to turn to. */
  public boolean couldMoveFrom(CopyState copy) {
    int shard = copy.copy().shard().number();
    return read(shard).equals(copy) && copiesOf(shard).size() > 1;
  }

  public void readFrom(CopyState copy) {
    read.put(copy.copy().shard().number(), copy);
  }

  /** Wakes the publisher of its head. */
  public Signal due() {
    return due;
  }

  public TimedLsn consistent() {
    return consistent;
  }

  /**
   * The consistent LSN for the status, which never moves backward. It is empty until a server has
   * proved to this gate that it has all that was published: it may have come back with an old disk.
   */
  public Optional<Lsn> provenConsistent() {
    return provedCurrent
        ? Optional.of(highestPublished.lsn()).filter(lsn -> !lsn.equals(Lsn.ZERO))
        : Optional.empty();
  }

  /** What was last reported as published is at least all that readers have ever seen. */
  public void provedCurrent() {
    provedCurrent = true;
  }

  /** Returns whether that moves the limit of in-step mode. */
  boolean published(TimedLsn now) {
    TimedLsn before = consistent;
    consistent = now;
    highestPublished = highestPublished.max(now);
    observeClosures(now);
    catalogs.forgetBelow(now.lsn());
    return isInStep() && !now.equals(before);
  }

  private void observeClosures(TimedLsn now) {
    List<QuarantinedRelation> quarantined = quarantined();
    synchronized (closureHistory) {
      if (!site.waitsForClosedTables() && (!quarantined.isEmpty() || !closureHistory.isEmpty())) {
        closureHistory.observe(readableAt(now), recordedWhole(now));
      }
    }
  }

  boolean isInStep() {
    return !settings.skew().equals(MaxSkew.UNLIMITED);
  }

  /**
   * How far a copy may apply. In-step mode counts from the copy's own consistent LSN, which keeps
   * its channels together whether or not the head reads it. Behind a head it also counts from the
   * site's, which keeps the shards together.
   */
  TimedLsn limit(CopyState copy) {
    TimedLsn own = copy.confirmed();
    return settings
        .skew()
        .limit(copy.copy().behindHead() ? own.floor(applied().max(rebuildReached)) : own);
  }

  /** A copy that was filled from the source cannot show what came before its snapshot. */
  public boolean canShow(TimedLsn lsn) {
    return read.values().stream().allMatch(copy -> lsn.lsn().covers(copy.floor()));
  }

  /**
   * Whether the head reads a copy that is known to lack views of the published schema. Such a copy
   * refuses the head's connections (see {@link SchemaMarker}), so the head had better refuse its
   * readers with 40001.
   */
  public boolean readsCopyWithOtherSchema(TimedLsn published) {
    Lsn revised = lastSchemaChange(published);
    return read.values().stream()
        .anyMatch(
            copy ->
                copy.isKnownToBeBelow(revised)
                    || copy.applied().filter(now -> !hasViewsFor(now, published)).isPresent());
  }

  /**
   * False if the copy is below the last published schema change, as after an old disk, or has just
   * been built with a later schema.
   */
  public boolean hasViewsFor(CopyState.Applied copy, TimedLsn published) {
    return copy.consistent().lsn().covers(lastSchemaChange(published))
        && (published.lsn().covers(copy.floor())
            || copy.marker().isFor(catalogs.at(published.lsn()).catalog()));
  }

  private Lsn lastSchemaChange(TimedLsn published) {
    return catalogs.at(published.lsn()).since().min(published.lsn());
  }

  /**
   * All shards have come this far, though the site cannot show it yet. In-step mode counts its
   * limit from here meanwhile, or they could never get to where it can.
   */
  public void closingIn(TimedLsn reached) {
    unshown = reached;
  }

  /**
   * A rebuild has let go of the frames up to here, so in-step mode must let the other shards pass
   * them too. It is kept apart from {@link #closingIn}, which the head's publisher overwrites.
   */
  public void rebuildReached(TimedLsn reached) {
    rebuildReached = reached;
  }

  /** How far all shards have come, whether or not the site shows it. */
  public TimedLsn applied() {
    return consistent.max(unshown);
  }

  /** The last LSN up to this one at which no table was closed; zero if there was none. */
  public TimedLsn lastWhole(TimedLsn reached) {
    synchronized (closureHistory) {
      return closureHistory.lastWhole(recordedWhole(reached));
    }
  }

  private TimedLsn recordedWhole(TimedLsn reached) {
    return QuarantinedRelation.lastWhole(reached, quarantined(), lsn -> catalogs.at(lsn).catalog());
  }

  private Catalog readableAt(TimedLsn timedLsn) {
    Lsn lsn = timedLsn.lsn();
    return QuarantinedRelation.closeIn(catalogs.at(lsn).catalog(), lsn, quarantined());
  }

  /** What the site may publish once its shards have come this far. */
  public TimedLsn publishable(TimedLsn reached) {
    return site.waitsForClosedTables() ? lastWhole(reached) : reached;
  }

  /**
   * The LSN whose closed tables concern the site: the one that readers see or, if it waits for
   * them, the one that it would publish otherwise.
   */
  public TimedLsn frontier() {
    return site.waitsForClosedTables() ? applied() : consistent;
  }

  /** The tables that are closed at the {@link #frontier}, by name. */
  public Map<String, ClosureReason> closures(TimedLsn frontier) {
    synchronized (closureHistory) {
      return closureHistory.dated(readableAt(frontier)).closuresByName();
    }
  }

  /** The active head's fencing token, which every copy is to adopt. */
  public long epoch() {
    return epoch;
  }

  public void beginTurn(DatabaseUri active, long number) {
    head = Optional.of(active);
    headFailure = "";
    epoch = number;
    copies.forEach(copy -> copy.due().raise());
  }

  public void headFailed(String reason) {
    head = Optional.empty();
    headFailure = reason;
    open = false;
  }

  /** The server that readers connect to has been told to let them in. */
  public void opened() {
    provedCurrent();
    open = true;
  }

  /** Its only server has failed, or its head has been told to refuse readers. */
  public void closed() {
    open = false;
  }

  /** Whether readers get answers, as far as the gate knows. */
  public boolean isOpen() {
    return open && read.values().stream().allMatch(copy -> copy.failure().isEmpty());
  }

  public void spareFailed(DatabaseUri spare, String reason) {
    spareFailures.put(spare, "the spare head %s cannot take over: %s".formatted(spare, reason));
  }

  public void spareAnswered(DatabaseUri spare) {
    spareFailures.remove(spare);
  }

  public List<String> warnings() {
    List<String> warnings = new ArrayList<>(spareFailures.values());
    for (CopyState copy : copies) {
      if (!read.containsValue(copy)) {
        describe(copy.quarantined())
            .ifPresent(what -> warnings.add("the spare copy " + copy.copy().name() + " " + what));
      }
    }
    return promoted ? List.of() : warnings;
  }

  /** Says what a spare would refuse if it took over. */
  private Optional<String> describe(List<QuarantinedRelation> quarantined) {
    List<QuarantinedRelation> inForce =
        quarantined.stream().filter(QuarantinedRelation::isInForce).toList();
    return inForce.stream()
        .findFirst()
        .map(
            first ->
                "has closed %s%s: %s"
                    .formatted(
                        catalogs.at(Lsn.MAX).catalog().nameOf(first.id()),
                        inForce.size() > 1 ? " and " + (inForce.size() - 1) + " more" : "",
                        first.error()));
  }

  public void spareQuarantined(DatabaseUri spare, List<QuarantinedRelation> quarantined) {
    describe(head.equals(Optional.of(spare)) ? List.of() : quarantined)
        .ifPresentOrElse(
            what -> spareFailures.put(spare, "the spare head " + spare + " " + what),
            () -> spareFailures.remove(spare));
  }

  public Optional<DatabaseUri> head() {
    return head;
  }

  public String headFailure() {
    return headFailure;
  }

  List<CopyReport> reports() {
    Lsn floor = floor();
    return copies.stream().map(copy -> copy.report(floor, settings.giveUp(), promoted)).toList();
  }

  /** Marks the site as promoted, so it will never need another frame. */
  public void promoted() {
    promoted = true;
  }

  public boolean isPromoted() {
    return promoted;
  }

  /**
   * Rows moved by key updates below this LSN may be unavailable: a shard that was filled from a
   * snapshot never stored them, and the others may have removed them.
   */
  Lsn floor() {
    return copies.stream().map(CopyState::floor).reduce(consistent.lsn(), Lsn::max);
  }

  /**
   * How far old row versions may be removed. On a single server that is all that is published. A
   * shard takes its snapshot after the head has read the LSN, so it keeps them for the retention
   * time.
   */
  public synchronized Lsn collectable() {
    if (site.heads().isEmpty()) {
      return Lsn.MAX;
    }
    long now = System.nanoTime();
    if (history.isEmpty() || now - history.getLast().nanos() > SAMPLE_NANOS) {
      history.add(new Sample(now, consistent.lsn()));
    }
    while (!history.isEmpty()
        && now - history.getFirst().nanos() > settings.retention().toNanos()) {
      expired = history.removeFirst().consistent();
    }
    return expired;
  }
}
