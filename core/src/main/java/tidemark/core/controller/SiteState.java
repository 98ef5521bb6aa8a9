package tidemark.core.controller;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import tidemark.core.gate.CopyPhase;
import tidemark.core.gate.CopyReport;
import tidemark.core.gate.MaxSkew;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.quarantine.ClosedTableHistory;
import tidemark.core.quarantine.QuarantinedRelation;
import tidemark.core.routing.Shard;
import tidemark.core.schema.Catalog;

/**
 * What the gate knows of one site: its copies, its consistent LSN, and which copies its readers
 * get.
 */
final class SiteState {
  private static final long SAMPLE_NANOS = Duration.ofMillis(500).toNanos();

  private record Sample(long nanos, Lsn consistent) {}

  /**
   * A site of real tables cannot apply a resync without publishing it, nor free the queues without
   * applying. So if they fill up, it ceases to wait for closed tables, until all are open again.
   */
  private enum Waiting {
    AS_SET,
    /** Later terms have to know first. */
    CEASING,
    CEASED
  }

  private final ClusterSpec cluster;
  private final ClusterSpec.Site spec;
  private final List<CopyState> copies;
  private final List<List<CopyState>> byShard;
  private final PublishedCatalogs catalogs;
  private final MovedRowFloors movedRows;
  private final ClosedTableHistory closedTables = new ClosedTableHistory();

  /** For each shard, the copy that answers readers. */
  private final CopyState[] read;

  /** The consistent LSN over the last {@link ClusterSpec#rowRetention}. */
  private final Deque<Sample> history = new ArrayDeque<>();

  private Lsn expired = Lsn.ZERO;

  /**
   * That of the server which readers connect to. It falls only when that returns with less, and
   * refuses them.
   */
  private TimedLsn consistent = TimedLsn.ZERO;

  /** Never falls. */
  private TimedLsn highestPublished = TimedLsn.ZERO;

  /**
   * Whether the site has been open in this term, so that {@link #highestPublished} covers all that
   * readers have seen.
   */
  private boolean wasOpen;

  /**
   * The highest LSN that this gate has asked any server to show its readers, or has found there. It
   * never falls.
   */
  private Lsn highestProposed = Lsn.ZERO;

  /** Whether a single server that withholds LSNs has said what it shows, while it was current. */
  private boolean revealedAll;

  /** What ZooKeeper has, or is about to have, of {@link #unwaited}. */
  private Lsn storedUnwaited = Lsn.MAX;

  private Waiting waiting = Waiting.AS_SET;
  private boolean hasCeasedToWait;
  private boolean givesUpClosedTables;

  private Lsn publishedAtMostAsReviewed = Lsn.MAX;

  /** How far all shards have applied, when that is further than the site can show. */
  private TimedLsn appliedBeyondPublished = TimedLsn.ZERO;

  /**
   * How far the shards that are not waiting for a rebuild have applied, as of the last rebuild from
   * the source.
   */
  private TimedLsn releasedByRebuild = TimedLsn.ZERO;

  /**
   * The active head's fencing token, which every copy is to adopt; zero until this gate has
   * connected to a head.
   */
  private long headEpoch;

  /**
   * No schema change that the active head had published when the gate found it is later than this.
   * The {@link #catalogs} may lack that one: they come from the copies, whose disks may be old.
   */
  private Lsn schemaChangeOnHead = Lsn.ZERO;

  private boolean open;

  /** See {@link #headServedAfter}. */
  private long servedTicket;

  private Lsn proposedWhenServed = Lsn.MAX;

  /** Empty until a head has said. */
  private Optional<List<QuarantinedRelation>> quarantinedOnHead = Optional.empty();

  SiteState(ClusterSpec cluster, ClusterSpec.Site spec, long nowNanos) {
    this.cluster = cluster;
    this.spec = spec;
    catalogs = new PublishedCatalogs(cluster.firstCatalog(), spec.waitsForClosedTables());
    copies =
        spec.copies().stream()
            .map(copy -> new CopyState(spec, copy, cluster.channels(), nowNanos))
            .toList();
    byShard =
        IntStream.range(0, spec.shards())
            .mapToObj(
                shard -> copies.stream().filter(copy -> copy.shard().number() == shard).toList())
            .toList();
    movedRows = new MovedRowFloors(byShard, nowNanos);
    read = byShard.stream().map(shard -> shard.get(0)).toArray(CopyState[]::new);
  }

  ClusterSpec.Site spec() {
    return spec;
  }

  String name() {
    return spec.name();
  }

  boolean hasHeads() {
    return spec.heads() > 0;
  }

  List<CopyState> copies() {
    return copies;
  }

  List<CopyState> copiesOf(int shard) {
    return byShard.get(shard);
  }

  PublishedCatalogs catalogs() {
    return catalogs;
  }

  CopyState read(int shard) {
    return read[shard];
  }

  /** Such a copy is about to admit the head, and refuses its readers until then. */
  boolean readsCopyThatAwaitsItsFence() {
    return Arrays.stream(read)
        .anyMatch(copy -> copy.phase() == CopyPhase.FOLLOWING && copy.fence() < headEpoch());
  }

  void readFrom(CopyState copy) {
    read[copy.shard().number()] = copy;
  }

  TimedLsn consistent() {
    return consistent;
  }

  long headEpoch() {
    return headEpoch;
  }

  void setHeadEpoch(long epoch) {
    headEpoch = epoch;
  }

  void setSchemaChangeOnHead(Lsn lsn) {
    schemaChangeOnHead = lsn;
  }

  void setQuarantinedOnHead(List<QuarantinedRelation> now) {
    quarantinedOnHead = Optional.of(now);
  }

  /** The server that readers connect to has all that was published, and lets them in. */
  void opened() {
    wasOpen = true;
    open = true;
  }

  void revealedAll() {
    revealedAll = true;
  }

  void restoreUnwaited(Lsn lsn) {
    storedUnwaited = hasCeasedToWait ? storedUnwaited : storedUnwaited.min(lsn);
  }

  /** The operator promotes the site without them. */
  void giveUpClosedTables() {
    givesUpClosedTables = true;
  }

  boolean givesUpClosedTables() {
    return givesUpClosedTables;
  }

  void waitingCeased(Step step) {
    waiting = Waiting.CEASED;
    step.applyLimitsChanged();
  }

  /** See {@link AssignmentLimit#passesClosedTables}. */
  boolean passesClosedTables() {
    return waiting == Waiting.CEASED;
  }

  private boolean waits() {
    return spec.waitsForClosedTables() && waiting == Waiting.AS_SET;
  }

  /** See {@link Waiting}. */
  void reviewWaiting(boolean areQueuesFull, Step step) {
    CopyState only = copies.get(0);
    boolean mustGoOn = areQueuesFull || givesUpClosedTables;
    if (spec.publishesByCommit() && waits() && mustGoOn) {
      waiting = Waiting.CEASING;
      hasCeasedToWait = true;
      storedUnwaited = Lsn.MAX;
      step.add(new Action.StoreUnwaited(name(), Lsn.MAX));
    } else if (waiting == Waiting.CEASED
        && !mustGoOn
        && only.phase() == CopyPhase.FOLLOWING
        && recordedWhole(only.consistent()).covers(only.consistent())) {
      // A batch may still pass a closed table under any limit that has been sent.
      waiting = Waiting.AS_SET;
      only.markAsked(highestProposed);
      step.applyLimitsChanged();
    }
  }

  void closed() {
    open = false;
  }

  private boolean isPromoted() {
    return copies.stream().anyMatch(CopyState::isPromoted);
  }

  void published(TimedLsn now, Step step) {
    if (!now.equals(consistent)) {
      inStepBaseMoved(step);
    }
    consistent = now;
    highestPublished = highestPublished.max(now);
    proposedToReaders(now);
    observeClosedTables();
    catalogs.forgetBelow(now.lsn());
  }

  /** An LSN counts as published from now on: it may be committed although the answer is lost. */
  void proposedToReaders(TimedLsn lsn) {
    highestProposed = highestProposed.max(lsn.lsn());
  }

  /**
   * An upper bound on all that the site has published, if this gate is still the leader; {@link
   * Lsn#MAX} if it knows none.
   *
   * <p>Whatever was published, some copy of every shard had applied it. So one shard whose copies
   * are all accounted for gives a bound, even to a gate that has never seen the head serve. The
   * heads' own LSN gives one too, unless an apply node can have raised it without this gate (see
   * {@link HeadReopening}).
   */
  Lsn publishedAtMost() {
    boolean onlyGatePublishes = spec.heads() > 1 || (hasHeads() && !cluster.hasOwnApplyNodes(spec));
    Lsn bound = revealedAll || (wasOpen && onlyGatePublishes) ? highestProposed : Lsn.MAX;
    return bound.min(boundFromCopies(CopyState::publishedAtMost));
  }

  /**
   * Above this LSN, the site has published none at which the source had a closed table; {@link
   * Lsn#MAX} if no such LSN is known. The setting alone does not show that, since it may be new.
   */
  Lsn unwaited() {
    return waits() ? storedUnwaited.min(boundFromCopies(CopyState::unwaited)) : Lsn.MAX;
  }

  private Lsn boundFromCopies(Function<CopyState, Lsn> boundOf) {
    Lsn bound = Lsn.MAX;
    for (List<CopyState> shard : byShard) {
      Lsn furthest = Lsn.ZERO;
      for (CopyState copy : shard) {
        furthest = furthest.max(boundOf.apply(copy));
      }
      bound = bound.min(furthest);
    }
    return bound;
  }

  /** The same, computed once by {@link #review} for all copies that are reviewed in that step. */
  Lsn publishedAtMostAsReviewed() {
    return publishedAtMostAsReviewed;
  }

  /**
   * The head has taken this gate's lease after the ticket was taken. Until then no apply node can
   * have reopened it, and published more than this gate knows of.
   */
  void headServedAfter(long ticket) {
    servedTicket = ticket;
    proposedWhenServed = highestProposed;
  }

  /** A bound on what had been published when the ticket was taken, or {@link Lsn#MAX}. */
  Lsn publishedAtMostAt(long ticket) {
    return servedTicket >= ticket ? proposedWhenServed : Lsn.MAX;
  }

  void review(Step step) {
    publishedAtMostAsReviewed = publishedAtMost();
    if (waits() && storedUnwaited.equals(Lsn.MAX) && (hasHeads() ? wasOpen : revealedAll)) {
      storedUnwaited = highestProposed;
      step.add(new Action.StoreUnwaited(name(), storedUnwaited));
    }
    movedRows.review(highestPublished.lsn(), step);
    if (history.isEmpty() || step.since(history.getLast().nanos()) > SAMPLE_NANOS) {
      history.add(new Sample(step.now(), consistent.lsn()));
      observeClosedTables();
    }
    while (!history.isEmpty()
        && step.since(history.getFirst().nanos()) > cluster.rowRetention().toNanos()) {
      expired = history.removeFirst().consistent();
    }
  }

  /**
   * How far old row versions may be removed. On a single server that is all that is published. A
   * shard takes its snapshot after the head has read the LSN, so it keeps them for the retention
   * time.
   */
  Lsn rowVersionHorizon() {
    return hasHeads() ? expired : Lsn.MAX;
  }

  List<QuarantinedRelation> quarantinedBeside(Shard shard) {
    return copies.stream()
        .filter(copy -> !copy.shard().equals(shard))
        .flatMap(copy -> copy.quarantined().stream())
        .toList();
  }

  /**
   * How far a copy may apply. In-step mode counts from the copy's own consistent LSN, which keeps
   * its channels together whether or not the head reads it. Behind a head it also counts from the
   * site's, which keeps the shards together.
   */
  TimedLsn applyLimit(CopyState copy) {
    TimedLsn own = copy.confirmed();
    return hasHeads()
        ? cluster.skew().limit(own, applied().max(releasedByRebuild))
        : cluster.skew().limit(own);
  }

  /** The LSN that {@link #applyLimit} counts from. */
  Lsn inStepBase(CopyState copy) {
    Lsn own = copy.confirmed().lsn();
    return hasHeads() ? own.min(applied().max(releasedByRebuild).lsn()) : own;
  }

  /** Something that {@link #applyLimit} counts from has changed. */
  void inStepBaseMoved(Step step) {
    if (!cluster.skew().equals(MaxSkew.UNLIMITED)) {
      step.applyLimitsChanged();
    }
  }

  /**
   * All shards have come this far, though the site cannot show it yet. In-step mode counts from
   * here meanwhile, or they could never get to where it can.
   */
  void appliedBeyondPublished(TimedLsn applied, Step step) {
    if (!applied.equals(appliedBeyondPublished)) {
      appliedBeyondPublished = applied;
      inStepBaseMoved(step);
    }
  }

  /**
   * A rebuild has let go of the frames up to here, so in-step mode must let the other shards pass
   * them too.
   */
  void releasedByRebuild(TimedLsn applied, Step step) {
    releasedByRebuild = applied;
    inStepBaseMoved(step);
  }

  /** What the site may publish once all its shards have applied this much. */
  TimedLsn publishable(TimedLsn applied) {
    if (!waits()) {
      return applied;
    }
    // Copies can disagree on whether a table was open in between, so one answer is not enough.
    TimedLsn whole = lastWhole(applied);
    if (!applied.covers(whole)) {
      return TimedLsn.ZERO; // No copy has reported a catalog for so early an LSN.
    }
    TimedLsn before = catalogs.at(whole.lsn()).catalog().lastWhole(whole);
    return before.covers(whole) ? whole : publishable(before);
  }

  /** A copy that was filled from the source cannot show what came before its snapshot. */
  boolean canShow(TimedLsn lsn) {
    for (CopyState copy : read) {
      if (!lsn.lsn().covers(copy.floor())) {
        return false;
      }
    }
    return true;
  }

  /**
   * Whether the head reads a copy that is known to lack the views of the published schema. Such a
   * copy refuses the head's connections, so the head had better refuse its readers with SQLSTATE
   * 40001.
   */
  boolean readsCopyWithOtherSchema() {
    Lsn changed = lastSchemaChange();
    for (CopyState copy : read) {
      if (copy.isKnownToBeBelow(changed)
          || (copy.views().isPresent() && !hasPublishedViews(copy))) {
        return true;
      }
    }
    return false;
  }

  /**
   * False if the copy is below the last published schema change, as after an old disk, or has just
   * been built with a later schema.
   */
  boolean hasPublishedViews(CopyState copy) {
    return copy.views().isPresent()
        && copy.consistent().lsn().covers(lastSchemaChange())
        && (consistent.lsn().covers(copy.floor()) || arePublished(copy.views().get()));
  }

  private boolean arePublished(ShardViews views) {
    return publishedCatalog().since().covers(schemaChangeOnHead)
        && views.fingerprint().equals(publishedCatalog().viewsFingerprint());
  }

  CatalogVersion publishedCatalog() {
    return catalogs.at(consistent.lsn());
  }

  List<CopyReport> reports(long nowNanos) {
    Lsn published = highestPublished.lsn();
    Function<CopyState, Lsn> floors = movedRows.at(nowNanos);
    boolean promoted = isPromoted();
    List<CopyReport> reports = new ArrayList<>();
    for (CopyState copy : copies) {
      reports.add(copy.report(published, floors.apply(copy), cluster.giveUp(), promoted, nowNanos));
    }
    return reports;
  }

  ClusterSnapshot.Site snapshot(
      WatermarkTracker watermarks,
      List<ClusterSnapshot.Copy> copySnapshots,
      ClusterSnapshot.Heads heads) {
    TimedLsn frontier = waits() ? applied().max(uncommittedClosure()) : consistent;
    Catalog recorded = catalogs.at(frontier.lsn()).catalog();
    if (hasHeads() && !catalogs.isReportedAt(frontier.lsn())) {
      // The first sync's catalog stands in, and its closed tables may long be open.
      recorded = recorded.withClosed(Map.of());
    }
    Catalog closed =
        closedTables.dated(QuarantinedRelation.closeIn(recorded, frontier.lsn(), quarantined()));
    return new ClusterSnapshot.Site(
        spec,
        consistent,
        Optional.of(highestPublished.lsn())
            .filter(lsn -> wasOpen && !lsn.equals(Lsn.ZERO) && !mayHideClosedTables()),
        watermarks.gateOf(spec),
        watermarks.heldAt(spec),
        open && Arrays.stream(read).noneMatch(CopyState::hasFailed),
        isPromoted(),
        new ClusterSnapshot.Frontier(frontier, closed, closed.lastWithAllOpen(lastWhole(frontier))),
        catalogs.copy(),
        heads,
        copySnapshots,
        Arrays.stream(read).map(copy -> copySnapshots.get(copies.indexOf(copy))).toList());
  }

  /** A site of real tables that waits stays just below the closure of a table that has failed. */
  private TimedLsn uncommittedClosure() {
    return quarantined().stream()
        .filter(each -> spec.publishesByCommit() && each.isInForce())
        .map(each -> new TimedLsn(each.since().lsn(), consistent.micros()))
        .reduce(TimedLsn.ZERO, TimedLsn::max);
  }

  /** A new gate resumes a head at once, but learns of most closed tables from the copies. */
  private boolean mayHideClosedTables() {
    if (hasHeads() && !catalogs.isReportedAt(consistent.lsn())) {
      return true;
    }
    return hasHeads()
        && open
        && (quarantinedOnHead.isEmpty()
            || Arrays.stream(read)
                .anyMatch(copy -> copy.phase() == CopyPhase.AWAY && !copy.hasFailed()));
  }

  /** How far all shards have come, whether or not the site shows it. */
  private TimedLsn applied() {
    return consistent.max(appliedBeyondPublished);
  }

  private Lsn lastSchemaChange() {
    return publishedCatalog().since().max(schemaChangeOnHead).min(consistent.lsn());
  }

  private void observeClosedTables() {
    if (!spec.waitsForClosedTables() && (!closedTables.isEmpty() || !quarantined().isEmpty())) {
      closedTables.observe(readableAt(consistent), recordedWhole(consistent));
    }
  }

  /** The last LSN up to this one at which no table held the sites; zero if there was none. */
  private TimedLsn lastWhole(TimedLsn applied) {
    return closedTables.lastWhole(recordedWhole(applied));
  }

  private TimedLsn recordedWhole(TimedLsn applied) {
    return QuarantinedRelation.lastWhole(applied, quarantined(), lsn -> catalogs.at(lsn).catalog());
  }

  private Catalog readableAt(TimedLsn at) {
    return QuarantinedRelation.closeIn(catalogs.at(at.lsn()).catalog(), at.lsn(), quarantined());
  }

  /** What the head, or a copy that it reads, has closed by itself. */
  private List<QuarantinedRelation> quarantined() {
    List<QuarantinedRelation> all = new ArrayList<>();
    for (CopyState copy : read) {
      all.addAll(copy.quarantined());
    }
    // A head has no rows, so only the copies can tell that a relation is new.
    for (QuarantinedRelation each : quarantinedOnHead.orElse(List.of())) {
      boolean isNew = all.stream().anyMatch(other -> other.id() == each.id() && other.isNew());
      all.add(0, isNew ? each.asNew() : each);
    }
    return all;
  }
}
