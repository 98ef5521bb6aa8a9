package tidemark.core.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import tidemark.core.apply.AwaitedRow;
import tidemark.core.apply.Batch;
import tidemark.core.apply.ChannelProgress;
import tidemark.core.apply.StoredTags;
import tidemark.core.controller.QueueCursors;
import tidemark.core.log.Change;
import tidemark.core.log.Lsn;
import tidemark.core.log.QueueOffset;
import tidemark.core.log.TimedLsn;
import tidemark.core.publish.PublishProposal;
import tidemark.core.replan.CopyStanding;
import tidemark.core.routing.Shard;
import tidemark.core.schema.Catalog;
import tidemark.core.tables.Job;
import tidemark.core.versions.cutoff.KeptLsns;

/**
 * One copy of a shard, or a site's only server, after {@code install.sql} and {@code publish.sql}.
 * Its commits are atomic, but only a synchronous one is sure to last.
 */
final class CopyServer extends Server {
  /** A row of {@code tidemark_data.channel}. */
  record ProgressRow(long epoch, long commits, ChannelProgress progress) {
    ProgressRow after(ChannelProgress next) {
      return new ProgressRow(epoch, commits + 1, next);
    }
  }

  /** What a batch does to one channel's row, if that is still as its worker last saw it. */
  record Step(int channel, ProgressRow seen, ChannelProgress next) {}

  /** The copy's other single values. All of {@link #lsns} are absent while it is not built. */
  private enum Column {
    /** What readers of a single server see. */
    CONSISTENT,
    /** Higher than that only while the site waits for closed tables. */
    DURABLE,
    COLLECTED,
    COPIED_AT,
    REBUILT_AT,
    UNWAITED,
    QUEUES,
    FENCE,
    TERM,
    WITH_ALL_SHARDS,
    ATTEMPT
  }

  private static final int FENCE_DISTRUSTED_MILLIS = 3300;

  /** For a session that only reads what has been published, and makes it durable. */
  static final int NO_TERM = 0;

  final Site site;
  final Shard shard;

  /** Its channels in the plan that is in force, which it may have yet to take up. */
  List<Integer> channels;

  final Map<Host, ServerReopener.Row> siteNodes = new HashMap<>();
  final List<Node> rebuilds = new ArrayList<>();
  private final boolean needsPermission;
  private final Cluster cluster;
  private final Sabotage sabotage;
  private final Disk disk = new Disk();
  private final Rows rows;
  private final CutoffTable cutoffs;
  private final StageTables stage;
  private final Map<Integer, ProgressRow> progress;
  private final Map<Column, TimedLsn> lsns;
  private final Map<Column, Long> numbers;
  private final List<Disk.Image> backups = new ArrayList<>();
  private final Map<Integer, Long> stalledUntil = new HashMap<>();
  private Map<Integer, ProgressRow> synced = Map.of();
  private Lsn newestApplied = Lsn.ZERO;

  /** The unlogged table {@code tidemark.serving}. */
  private int servingSince;

  /** The start of the server in which a gate has last fenced it. */
  private int fencedSince;

  private Lsn proposed = Lsn.ZERO;
  private long proposedAt;
  private long loadsHangUntil;
  private int replacements;
  private long revision;

  CopyServer(Cluster cluster, Host host, Site site, Shard shard) {
    super(cluster.world(), host);
    this.cluster = cluster;
    this.site = site;
    this.shard = shard;
    sabotage = cluster.sabotage();
    needsPermission = cluster.scenario().applyNodesNameSites() && site.isOneServer();
    channels = shard.channels(cluster.scenario().channels());
    IntSupplier quorum = () -> sabotage == Sabotage.BARRIER_NOT_AWAITED ? 1 : channels.size();
    rows = new Rows(world, disk);
    cutoffs = new CutoffTable(disk);
    stage =
        new StageTables(
            world,
            disk,
            rows,
            cluster.workload().schema(),
            (cutoff, commit) -> cutoffs.apply(cutoff, commit, floor()),
            quorum,
            sabotage);
    progress = disk.createTable();
    lsns = disk.createTable();
    numbers = disk.createTable();
  }

  /** {@code Installation.beginCopy}: empties it, and shuts out whoever else is building it. */
  long beginBuilding(boolean withAllShards) {
    Map<Column, Long> kept = new HashMap<>(numbers);
    disk.erase();
    numbers.putAll(kept);
    numbers.remove(Column.TERM);
    if (number(Column.QUEUES) != cluster.queues().id()) {
      numbers.remove(Column.FENCE);
    }
    numbers.put(Column.WITH_ALL_SHARDS, withAllShards ? 1L : 0L);
    numbers.put(Column.ATTEMPT, world.nextId());
    replaced();
    return number(Column.ATTEMPT);
  }

  boolean wasEmptiedWithAllShards() {
    return number(Column.WITH_ALL_SHARDS) == 1;
  }

  /** {@code Installation.attachAt}: it has the source's state at the snapshot. */
  void fillFromSource(
      long attempt,
      Lsn snapshot,
      Lsn floor,
      Catalog catalog,
      Map<Integer, ChannelProgress> positions) {
    History history = cluster.history();
    require(attempt == number(Column.ATTEMPT), "another build has begun");
    Map<RowId, Values> own = new TreeMap<>(history.stateAt(snapshot));
    own.keySet()
        .removeIf(row -> !shard.holds(history.channelOf(row)) || catalog.isClosed(row.table()));
    rows.load(own);
    disk.begin();
    stage.addCatalog(snapshot.equals(history.start().lsn()) ? Lsn.ZERO : snapshot, catalog);
    channels.forEach(
        channel -> progress.put(channel, new ProgressRow(0, 0, positions.get(channel))));
    lsns.put(Column.CONSISTENT, positions.get(channels.get(0)).resolved());
    lsns.put(Column.DURABLE, consistent());
    lsns.put(Column.COPIED_AT, new TimedLsn(floor, 0));
    attach(floor);
  }

  /** {@code PeerSnapshot.attach}: it has the peer's tables, but its own fencing tokens. */
  void fillFromPeer(long attempt, Disk.Image peer) {
    require(attempt == number(Column.ATTEMPT), "another build has begun");
    Map<Column, Long> kept = new HashMap<>(numbers);
    disk.restore(peer);
    numbers.clear();
    numbers.putAll(kept);
    progress.replaceAll((channel, row) -> new ProgressRow(0, row.commits(), row.progress()));
    attach(floor().max(stage.catalogAt(Lsn.MAX).since()));
  }

  private void attach(Lsn floor) {
    lsns.put(Column.COLLECTED, new TimedLsn(floor, 0));
    lsns.put(Column.REBUILT_AT, new TimedLsn(replacements < 2 ? Lsn.ZERO : floor, 0));
    lsns.remove(Column.UNWAITED);
    numbers.put(Column.QUEUES, cluster.queues().id());
    numbers.put(Column.ATTEMPT, world.nextId());
    replaced();
  }

  /** {@code Installation.attach}: it keeps its rows, and reads new queues from their start. */
  void attachToNewQueues(TimedLsn start) {
    ChannelProgress.Cursor cursor = ChannelProgress.Cursor.start(QueueOffset.start(start));
    for (int channel : channels) {
      ChannelProgress old = progress(channel);
      world.reachIf(old.ordinal() > 0, Rare.PART_RESUMED_MIDWAY_FROM_NEW_QUEUE);
      ChannelProgress next =
          new ChannelProgress(old.applied(), old.ordinal(), old.digest(), old.resolved(), cursor);
      progress.put(channel, new ProgressRow(0, 0, next));
    }
    TimedLsn whole = stage().catalogAt(consistent().lsn()).catalog().lastWhole(consistent());
    lsns.put(Column.UNWAITED, new TimedLsn(unwaited().max(whole.lsn()), 0));
    numbers.clear();
    numbers.put(Column.QUEUES, cluster.queues().id());
    sync();
  }

  /** As {@code ReplannedCopy.standingIn}. */
  CopyStanding standing() {
    List<ChannelProgress> all = progress.values().stream().map(ProgressRow::progress).toList();
    Lsn known =
        durable().lsn().max(new Lsn(Math.max(0, stage.catalogAt(Lsn.MAX).since().bits() - 1)));
    Lsn taken =
        all.stream().map(it -> it.applied().max(it.resolved()).lsn()).reduce(known, Lsn::max);
    return new CopyStanding(
        host.name(),
        site.name,
        shard.number(),
        durable().lsn(),
        Optional.of(taken).filter(unused -> all.stream().allMatch(it -> it.ordinal() == 0)),
        sabotage == Sabotage.REPLAN_IGNORES_EARLY_WRITES ? 0 : stage.tags().countUncommitted());
  }

  /** As {@code ReplannedCopy.join}. */
  void joinIfDue() {
    Optional<TimedLsn> start =
        cluster
            .queues()
            .predecessor()
            .filter(it -> isBuilt() && it.id() == number(Column.QUEUES))
            .map(it -> it.end().at())
            .filter(
                at ->
                    standing().isExactlyAt(at.lsn())
                        || sabotage == Sabotage.ANY_COPY_JOINS_A_REPLAN);
    if (start.isEmpty()) {
      return;
    }
    TimedLsn applied =
        progress.values().stream()
            .map(row -> row.progress().applied())
            .reduce(TimedLsn.ZERO, TimedLsn::max);
    ChannelProgress.Cursor cursor = ChannelProgress.Cursor.start(QueueOffset.start(start.get()));
    progress.clear();
    channels.forEach(
        channel ->
            progress.put(
                channel,
                new ProgressRow(0, 0, new ChannelProgress(applied, 0, 0, start.get(), cursor))));
    disk.begin();
    stage.forgetChannels();
    if (sabotage != Sabotage.REPLAN_IGNORES_EARLY_WRITES) {
      stage.tags().revokeAll();
    }
    numbers.put(Column.QUEUES, cluster.queues().id());
    revision++;
    sync();
  }

  /** Whether it has a row for each of {@link #channels}. */
  boolean hasPresentPlan() {
    return cluster.queues().predecessor().isEmpty() ? isBuilt() : isAttached();
  }

  ProgressRow claim(int channel, long epoch) {
    ProgressRow row = progress.get(channel);
    require(row.epoch() <= epoch, "another node has taken over these channels");
    world.reachIf(row.progress().ordinal() > 0, Rare.PART_RESUMED_MIDWAY);
    disk.begin();
    disk.put(progress, channel, new ProgressRow(epoch, row.commits() + 1, row.progress()));
    return progress.get(channel);
  }

  boolean holds(int channel, ProgressRow seen) {
    ProgressRow row = progress.get(channel);
    return row.epoch() == seen.epoch() && row.commits() == seen.commits();
  }

  /** Rule 5: rows and positions together, by compare-and-set. Does not wait for the disk. */
  boolean commit(Batch batch, List<Step> steps) {
    if (sabotage != Sabotage.NO_WORKER_FENCE
        && !steps.stream().allMatch(step -> holds(step.channel(), step.seen()))) {
      world.reach(Rare.ZOMBIE_WORKER_REFUSED);
      return false;
    }
    if (stage.tags().rejects(batch)) {
      return false;
    }
    disk.begin();
    batch.revocations().forEach(revocation -> stage.tags().revoke(revocation, batch.hasSlice()));
    batch.writes().forEach(rows::write);
    batch.steps().forEach(stage::make);
    steps.forEach(step -> disk.put(progress, step.channel(), step.seen().after(step.next())));
    newestApplied = newestApplied.max(batch.newestCommit());
    if (steps.stream()
            .anyMatch(step -> !step.seen().progress().applied().equals(step.next().applied()))
        || !batch.newestCommit().equals(Lsn.ZERO)
        || batch.steps().stream().anyMatch(StoredTags.Step.class::isInstance)) {
      revision++;
    }
    return true;
  }

  /** A server with what is committed here, which nobody else knows of. */
  CopyServer privateImage() {
    CopyServer image = new CopyServer(cluster, host, site, shard);
    image.disk.restore(disk.image());
    image.disk.begin();
    return image;
  }

  /** On real tables: {@code advance()}, {@code publish_batch()} and a synchronous commit. */
  boolean commitBatch(OpenBatch batch, Job.End end, List<Step> steps, int term) {
    boolean isFenced =
        !consistent().lsn().equals(end.from().lsn())
            || !steps.stream().allMatch(step -> holds(step.channel(), step.seen()));
    boolean hasLaterGate = number(Column.TERM) > term;
    world.reachIf(isFenced, Rare.ZOMBIE_LEADER_REFUSED);
    world.reachIf(hasLaterGate, Rare.BATCH_OF_AN_EARLIER_GATE_REFUSED);
    if ((isFenced && sabotage != Sabotage.NO_WORKER_FENCE) || hasLaterGate || !mayPublish()) {
      return false;
    }
    disk.begin();
    batch.addTo(this);
    steps.forEach(step -> disk.put(progress, step.channel(), step.seen().after(step.next())));
    disk.put(numbers, Column.TERM, Math.max(term, number(Column.TERM)));
    disk.put(lsns, Column.DURABLE, end.to());
    disk.put(lsns, Column.CONSISTENT, end.to());
    if (!end.hasWaited()) {
      disk.put(lsns, Column.UNWAITED, end.to());
    }
    if (sabotage != Sabotage.PUBLISH_BEFORE_SYNC) {
      sync();
    }
    revision++;
    return true;
  }

  /** {@code observe.sql}. */
  TimedLsn observe(int term) {
    require(isAttached() && number(Column.TERM) <= term, "a later gate or a rebuild has this copy");
    return consistent();
  }

  /** {@code publish.sql}. Returns how far all channels are durably applied. */
  TimedLsn publish(PublishProposal proposal, int term) {
    return publish(proposal, term, false);
  }

  TimedLsn publish(PublishProposal proposal, int term, boolean reveal) {
    require(isAttached(), "the copy is being built anew");
    require(
        site.withholds()
            || consistent().covers(durable())
            || (mayPublish() && number(Column.TERM) <= term),
        "it is still held as a site that waits");
    TimedLsn old = greatest(durable(), consistent());
    boolean holds = mayPublish() && isMet(proposal) && number(Column.TERM) <= term;
    world.reachIf(term != NO_TERM && number(Column.TERM) > term, Rare.ZOMBIE_GATE_REFUSED);
    TimedLsn to = holds || sabotage == Sabotage.PUBLISH_ON_TRUST ? proposal.to() : old;
    if (sabotage == Sabotage.PUBLISH_HIGHEST) {
      to = channels.stream().map(channel -> progress(channel).resolved()).reduce(to, TimedLsn::max);
    }
    TimedLsn next = greatest(old, to);
    disk.begin();
    disk.put(numbers, Column.TERM, Math.max(term, number(Column.TERM)));
    disk.put(lsns, Column.DURABLE, next);
    boolean revealed = reveal && holds && next.lsn().equals(proposal.to().lsn());
    world.reachIf(revealed, Rare.REVEALED_AS_PUBLISHED);
    if (!site.withholds() || revealed) {
      disk.put(lsns, Column.CONSISTENT, next);
    }
    if (!site.waitsForClosedTables()) {
      disk.put(lsns, Column.UNWAITED, next);
    }
    if (sabotage != Sabotage.PUBLISH_BEFORE_SYNC) {
      sync();
    }
    revision += next.equals(old) ? 0 : 1;
    require(
        term == NO_TERM || number(Column.TERM) == term, "a later gate has taken this copy over");
    return next;
  }

  /** A single server's own apply nodes vouch for it while none of them allows this. */
  boolean mayPublish() {
    return !needsPermission
        || siteNodes.values().stream().anyMatch(ServerReopener.Row::allowsPublishing);
  }

  private boolean isMet(PublishProposal proposal) {
    boolean met =
        durable().lsn().covers(proposal.from())
            && proposal.demands().stream()
                .allMatch(each -> progress(each.channel()).applied().lsn().covers(each.applied()));
    world.reachIf(!met, Rare.PROPOSAL_REFUSED);
    return met;
  }

  /** {@code reveal.sql}. */
  TimedLsn reveal(TimedLsn lsn, int term) {
    require(isBuilt() && durable().covers(lsn), "the replica is being built anew");
    if (mayPublish() && number(Column.TERM) <= term) {
      lsns.put(Column.CONSISTENT, greatest(consistent(), lsn));
    }
    sync();
    revision++;
    return consistent();
  }

  long fence(long epoch) {
    numbers.put(Column.FENCE, Math.max(epoch, number(Column.FENCE)));
    fencedSince = starts();
    sync();
    revision++;
    return number(Column.FENCE);
  }

  long storedFence() {
    return number(Column.FENCE);
  }

  long fence() {
    return number(Column.FENCE);
  }

  void raiseUnwaited(Lsn lsn) {
    if (isBuilt()) {
      lsns.put(Column.UNWAITED, new TimedLsn(unwaited().max(lsn), 0));
      sync();
    }
  }

  Lsn unwaited() {
    return lsns.getOrDefault(Column.UNWAITED, TimedLsn.ZERO).lsn();
  }

  Lsn rebuiltAt() {
    return lsns.getOrDefault(Column.REBUILT_AT, TimedLsn.ZERO).lsn();
  }

  void markCurrent() {
    servingSince = starts();
    revision++;
  }

  /** {@code OldVersionCollector}. */
  void collect(Lsn versions, Lsn handovers) {
    if (isBuilt()) {
      Lsn bound = versions.min(consistent().lsn());
      disk.begin();
      if (!floor().covers(bound)) {
        disk.put(lsns, Column.COLLECTED, new TimedLsn(bound, 0));
        revision++;
      }
      if (!rebuiltAt().equals(Lsn.ZERO) && bound.covers(rebuiltAt())) {
        disk.put(lsns, Column.REBUILT_AT, TimedLsn.ZERO);
      }
      KeptLsns kept = cutoffs.admit(bound, world.now() > cluster.scenario().faultMillis());
      rows.collect(bound, kept, stage.tags()::lsnOf);
      stage.tags().collect(bound, sabotage == Sabotage.CUTOFFS_KEEP_NO_TAGS ? KeptLsns.NONE : kept);
      stage.collect(handovers.min(consistent().lsn()), floor());
    }
  }

  QueueCursors cursors() {
    List<QueueOffset> all = channels.stream().map(each -> progress(each).cursor().frame()).toList();
    return new QueueCursors(
        all.stream().map(QueueOffset::frames).toList(),
        all.stream().map(QueueOffset::bytes).toList());
  }

  @Override
  void restart(int downMillis) {
    super.restart(downMillis);
    world.after(upAt() - world.now() + FENCE_DISTRUSTED_MILLIS, () -> revision++);
    disk.crash(world);
    siteNodes.clear();
    synced = Map.copyOf(progress);
    servingSince = sabotage == Sabotage.SERVES_AFTER_ANY_RESTART ? starts() : 0;
    revision++;
  }

  void backUp() {
    backups.add(disk.image());
  }

  void restartWithOldDisk(int downMillis) {
    disk.restore(world.percent(40) ? backups.get(backups.size() - 1) : world.oneOf(backups));
    replaced();
    restart(downMillis);
  }

  /** Returns how to go back to what is on its disk now. Later backups are then gone. */
  Runnable keepImage() {
    Disk.Image image = disk.image();
    return () -> {
      backups.clear();
      backups.add(image);
      restartWithOldDisk(1);
    };
  }

  void restartWithEmptyDisk(int downMillis) {
    disk.erase();
    replaced();
    restart(downMillis);
  }

  private void replaced() {
    replacements++;
    servingSince = 0;
    newestApplied = Lsn.ZERO;
    revision++;
    sync();
  }

  private void sync() {
    disk.sync();
    synced = Map.copyOf(progress);
  }

  /** A gate has sent a proposal. Unless it hears the answer, it must count that as published. */
  void proposed(Lsn lsn) {
    proposedAt = durable().lsn().covers(proposed) ? world.now() : proposedAt;
    proposed = proposed.max(lsn);
  }

  boolean lacksWhatWasProposedFor(int millis) {
    return !durable().lsn().covers(proposed) && world.now() - proposedAt > millis;
  }

  /** The channel waits for a lock on this copy. */
  void stall(int channel, int millis) {
    stalledUntil.merge(channel, world.now() + millis, Math::max);
  }

  /** Its disk hangs, but only a rebuild notices. */
  void hangLoads(int millis) {
    loadsHangUntil = world.now() + millis;
  }

  boolean doLoadsHang() {
    return loadsHangUntil > world.now();
  }

  /** {@code sender.sql}. */
  AwaitedRow.Sender sender(long handover) {
    int channel = Change.senderOf(handover);
    boolean atBarrier = stage.isAtBarrier(channel);
    Map<Long, Lsn> awaits = new TreeMap<>();
    for (int each : atBarrier ? channels : List.of(channel)) {
      stage
          .awaitedBy(each, progress.get(each).commits())
          .ifPresent(row -> awaits.put(row.handover(), row.commit()));
    }
    world.reachIf(atBarrier && awaits.containsKey(handover), Rare.SENDER_WAITED_AT_BARRIER);
    return new AwaitedRow.Sender(
        stage.handedOver(handover).isPresent(), progress(channel).applied().lsn(), floor(), awaits);
  }

  /** As {@code MovedRowFetcher.peers}. */
  AwaitedRow.Peer peer(int channel) {
    boolean isBeingRebuilt = rebuilds.stream().anyMatch(Node::isAlive);
    return new AwaitedRow.Peer(
        isBeingRebuilt,
        hasPresentPlan() && !isBeingRebuilt ? progress(channel).applied().lsn() : Lsn.ZERO);
  }

  boolean isStalled(int channel) {
    return stalledUntil.getOrDefault(channel, 0L) > world.now();
  }

  boolean isBuilt() {
    return lsns.containsKey(Column.CONSISTENT);
  }

  /** Whether it is built, and its cursors are those of the present queues. */
  boolean isAttached() {
    return isBuilt() && number(Column.QUEUES) == cluster.queues().id();
  }

  /** {@code tidemark.guard()}. */
  boolean isMarkedCurrent() {
    return servingSince == starts();
  }

  /** The condition of {@code shard-guard.sql}, on the columns of {@code shard-view.sql}. */
  boolean servesHead(Lsn lsn, long epoch) {
    return isUp()
        && isBuilt()
        && ((epoch == number(Column.FENCE) && trustsItsFence())
            || sabotage == Sabotage.COPIES_IGNORE_THE_FENCE)
        && ((lsn.covers(floor()) && consistent().lsn().covers(lsn))
            || sabotage == Sabotage.COPIES_SERVE_ANY_LSN);
  }

  /** {@code tidemark_data.fresh_fence}. */
  boolean vouchesFor(long epoch) {
    return isUp() && isBuilt() && epoch == number(Column.FENCE) && fencedSince == starts();
  }

  /** An old disk has an old token, whose head may hold a lease for a few seconds more. */
  private boolean trustsItsFence() {
    return fencedSince == starts()
        || world.now() - upAt() >= FENCE_DISTRUSTED_MILLIS
        || sabotage == Sabotage.OLD_FENCE_TRUSTED;
  }

  TimedLsn consistent() {
    return lsns.getOrDefault(Column.CONSISTENT, TimedLsn.ZERO);
  }

  TimedLsn durable() {
    return lsns.getOrDefault(Column.DURABLE, TimedLsn.ZERO);
  }

  /** It has no state from before this LSN. */
  CutoffTable cutoffs() {
    return cutoffs;
  }

  /** Where its rows, or its peer's, were last copied from the source. */
  Lsn copiedAt() {
    return lsns.getOrDefault(Column.COPIED_AT, TimedLsn.ZERO).lsn();
  }

  Lsn floor() {
    return lsns.getOrDefault(Column.COLLECTED, TimedLsn.ZERO).lsn();
  }

  ChannelProgress progress(int channel) {
    return progress.get(channel).progress();
  }

  /** Where the channel's worker would go on reading after the worst possible crash. */
  Optional<QueueOffset> durableCursor(int channel) {
    return Optional.ofNullable(synced.get(channel))
        .filter(unused -> hasPresentPlan())
        .map(row -> row.progress().cursor().frame());
  }

  Disk.Image snapshot() {
    require(isAttached(), "the peer is being built anew");
    return disk.image();
  }

  /** The latest commit of which any change was written. */
  Lsn newestApplied() {
    return newestApplied;
  }

  /** Counts the times that its contents were exchanged: by another disk, or by a rebuild. */
  int replacements() {
    return replacements;
  }

  /** Whether it still has what the initial sync has made, and all that it has committed since. */
  boolean isOriginal() {
    return replacements == 2; // Emptying and filling count one each.
  }

  /** Changes whenever the workers' and the gates' sessions have been ended. */
  int sessions() {
    return starts() + replacements;
  }

  /** Grows whenever anything may have changed that an invariant looks at. */
  long revision() {
    return revision;
  }

  Rows rows() {
    return rows;
  }

  StageTables stage() {
    return stage;
  }

  String describe() {
    return !isBuilt()
        ? this + " is empty"
        : "%s has %s, %s, %s, closed tables %s"
            .formatted(this, lsns, progress, stage, stage.catalogAt(Lsn.MAX).catalog().closed());
  }

  private long number(Column column) {
    return numbers.getOrDefault(column, 0L);
  }

  static TimedLsn greatest(TimedLsn one, TimedLsn other) {
    return new TimedLsn(one.lsn().max(other.lsn()), Math.max(one.micros(), other.micros()));
  }
}
