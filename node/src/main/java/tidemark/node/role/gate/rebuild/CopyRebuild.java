package tidemark.node.role.gate.rebuild;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.core.apply.ChannelProgress;
import tidemark.core.capture.Admissions;
import tidemark.core.capture.EarlyClosures;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.log.Lsn;
import tidemark.core.log.QueueOffset;
import tidemark.core.log.TimedLsn;
import tidemark.core.routing.Router;
import tidemark.core.routing.Shard;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.SiteHold;
import tidemark.core.schema.Table;
import tidemark.node.Json;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.Site;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Task;
import tidemark.node.bootstrap.load.CopyLoader;
import tidemark.node.bootstrap.load.InitialSync;
import tidemark.node.bootstrap.load.SyncProgressMeter;
import tidemark.node.bootstrap.setup.DifferenceCheck;
import tidemark.node.bootstrap.setup.FullResync;
import tidemark.node.bootstrap.setup.KeptSiteCheck;
import tidemark.node.bootstrap.setup.ReceiptCheck;
import tidemark.node.bootstrap.setup.SchemaHistory;
import tidemark.node.bootstrap.setup.Setup;
import tidemark.node.bootstrap.setup.StoredAdmissions;
import tidemark.node.bootstrap.setup.UndoneSwitchover;
import tidemark.node.bootstrap.setup.VerifiedSourceRecord;
import tidemark.node.io.cluster.Leadership;
import tidemark.node.io.cluster.SyncProgress;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.io.replica.ChannelPosition;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.replica.Replica;
import tidemark.node.io.replica.SiteLocaleCheck;
import tidemark.node.io.replica.versions.tag.TaggedRows;
import tidemark.node.io.source.Source;
import tidemark.node.io.source.TableResyncSource;

/**
 * Rebuilds copies while the queues are running. The caller ensures that the queues keep the frames.
 */
final class CopyRebuild {
  private static final Logger LOG = LoggerFactory.getLogger(CopyRebuild.class);
  private static final long POLL_MILLIS = 50;

  /**
   * Where copies that are filled from the source take up the queues.
   *
   * @param cursors for each channel, a place that its queue has already reached
   * @param admission as it stood before the snapshot was asked for
   */
  record Start(
      TimedLsn gate, Map<Integer, QueueOffset> cursors, Optional<VerifiedSourceRecord> admission) {}

  /** The caller's hold on the queues. */
  interface Queues {
    /**
     * Waits until capture has read the WAL up to an LSN, without retaining the frames that it
     * queues.
     */
    void skipTo(Lsn lsn) throws Exception;

    /** Keeps every frame from the queues' present ends on. */
    Start hold() throws Exception;

    boolean areFull();

    /** Waits until capture has read the WAL up to an LSN. Fails if the queues fill up first. */
    void keepTo(Lsn lsn) throws Exception;
  }

  /** The copy has published more than it could be filled with. */
  static final class OriginIsBehindException extends IOException {
    private static final long serialVersionUID = 1;

    OriginIsBehindException(String message) {
      super(message);
    }
  }

  private record Target(Copy copy, Installation installation, Installation.Stored attempt) {}

  /** The catalog of a copy from the source, and the LSN from which the other copies agree. */
  private record Basis(Catalog catalog, Lsn floor) {}

  private final Config config;
  private final SchemaHistory schemaHistory;
  private final Setup setup;
  private final ZooKeeperSession zooKeeper;
  private final Leadership leadership;

  CopyRebuild(
      Config config,
      SchemaHistory schemaHistory,
      ZooKeeperSession zooKeeper,
      Leadership leadership) {
    this.zooKeeper = zooKeeper;
    this.config = config;
    this.schemaHistory = schemaHistory;
    setup = schemaHistory.setup();
    this.leadership = leadership;
  }

  /**
   * Gives a database that has yet to be built the names of the tables. A reader that has no other
   * copy to ask is then refused with an error to retry on, and not told that there is no such
   * table. A single server gets placeholders, which take little time, and a later call adds those
   * that an interrupted one left out. A shard gets empty tables, and refuses its head's connections
   * until it has them all.
   */
  void createPlaceholders(Scope scope, Copy copy) throws Exception {
    Installation target = Installation.open(scope, copy.uri(), "setup");
    Optional<Installation.Stored> found = target.stored();
    if (found.isEmpty()) {
      new UndoneSwitchover(config, setup).closeFormerSource(scope, copy, target.session());
    }
    if (found.isEmpty()
        && target.suitability().copyProblems(config.apply().connections()).isEmpty()) {
      admit(copy, target);
      found = Optional.of(target.beginSync(setup.id(), copy, Optional.empty()));
      if (copy.behindHead()) {
        new CopyLoader(scope, copy, found.get().attempt())
            .create(schemaHistory.at(Lsn.MAX), Lsn.ZERO, List.of());
      }
    }
    if (!copy.behindHead()
        && found.filter(it -> it.id().equals(setup.id()) && it.setup().isEmpty()).isPresent()) {
      schemaHistory.confirmCurrent(); // Otherwise the attempt may be that of a full resync.
      new CopyLoader(scope, copy, found.get().attempt())
          .createPlaceholders(schemaHistory.at(Lsn.MAX));
    }
  }

  /**
   * The peer holds the same shard, and goes on applying. The copy gets its cursors too. Returns
   * false if a schema change on the peer could not wait until the rows were read.
   */
  boolean fromPeer(Scope scope, Copy copy, Copy peer, Consumer<SyncProgress> progress)
      throws Exception {
    checkReplaceable(scope, copy);
    PeerSnapshot snapshot =
        new PeerSnapshot(scope, new Replica(config, peer, setup.id(), setup.queues()));
    StoredAdmissions.checkNotLost(
        StoredAdmissions.read(zooKeeper), peer, snapshot.installation(), setup);
    new ReceiptCheck(config, setup)
        .checkStored(StoredAdmissions.read(zooKeeper), peer, snapshot.installation());
    checkReached(scope, copy, "copy " + peer.name(), snapshot.applied());
    checkStaysWhole(scope, List.of(copy), snapshot.readableCatalog());
    LOG.info("building copy {} from {}", copy.name(), peer.name());
    long stamp = StoredAdmissions.stampOf(snapshot.installation());
    Target target = begin(scope, copy, false, unused -> stamp);
    CopyLoader loader = new CopyLoader(scope, copy, target.attempt().attempt());
    Lsn since = snapshot.catalogVersion().since();
    if (!copy.behindHead()) {
      snapshot.giveEarlyGrants(loader);
    }
    loader.create(snapshot.catalog(), since, List.of(), snapshot.readableFrom());
    loader.forgetCatalog(); // The peer's come with its rows.
    loader.execute(TaggedRows.FORGET_ALL);
    int connections = InitialSync.connections(config);
    PeerSnapshot.Attachment attachment;
    try (SyncProgressMeter meter = new SyncProgressMeter("copy " + copy.name(), progress)) {
      try {
        List<Task> loads = new ArrayList<>();
        List<PeerSnapshot.Piece> pieces = new ArrayList<>(snapshot.pieces(loader::accepts));
        pieces.addAll(snapshot.piecesOfClosedTables(loader));
        snapshot.giveRoles(loader);
        for (PeerSnapshot.Piece piece : pieces) {
          meter.expect(piece.bytes());
          loads.add(() -> meter.copied(snapshot.copy(piece, loader), piece.bytes()));
        }
        // In a scope of its own, so that a failure there leaves time to find its cause.
        meter.copy(scope.own(new Scope()), connections, loads);
        snapshot.giveSchemasOfCutoffs(loader);
        attachment = snapshot.release();
      } catch (SQLException | IOException e) {
        if (!snapshot.wasTerminated()) {
          throw e;
        }
        LOG.warn(
            "building copy {} has given way to a schema change on {}", copy.name(), peer.name());
        return false;
      }
      loader.quarantineReduced(since);
      InitialSync.finish(scope, List.of(loader), since, meter, connections, List.of());
    }
    target
        .installation()
        .attach(target.attempt(), attachment.setup(), setup.queues(), attachment.script());
    LOG.info("copy {} is built", copy.name());
    return true;
  }

  /**
   * Fills copies of different shards from one snapshot. Their workers then skip the parts up to its
   * LSN. No chunk before the cursors is missed either: the snapshot is taken after they were
   * chosen, and lies beyond the end of every transaction that was open by then.
   */
  void fromSource(Scope scope, List<Copy> copies, Queues queues, Consumer<SyncProgress> progress)
      throws Exception {
    for (Copy copy : copies) {
      checkReplaceable(scope, copy);
    }
    // Before the snapshot too, since each one has the closed tables' resync start over.
    checkStaysWhole(scope, copies, schemaHistory.at(Lsn.MAX));
    LOG.info("building {} from the source", copies.stream().map(Copy::name).toList());
    Source source = Source.of(config);
    Optional<TableResyncSource> resyncSource = source.tableResyncSource(scope, setup.slot());
    if (resyncSource.isPresent()) {
      // Asked first: if the source is gone, the queues have the only copy of their frames.
      Lsn present = present(scope, source);
      checkAdmitted(scope, queues.hold());
      // Capture will have to read up to the snapshot, and its backlog may not fit into the queues.
      progress.accept(SyncProgress.before("waiting for capture to catch up"));
      queues.skipTo(present);
    }
    Start held = queues.hold();
    progress.accept(SyncProgress.before("waiting for the source's open transactions to end"));
    // Before anything is emptied: if the source is gone, an old state is better than none.
    CompletableFuture<Source.Snapshot> making = new CompletableFuture<>();
    scope.spawn("snapshot", () -> making.complete(source.snapshot(scope, setup.slot())));
    Start start =
        resyncSource.isEmpty() ? held : keepRoom(making, held, queues, resyncSource.get());
    Source.Snapshot snapshot = making.get();
    checkAdmitted(scope, start);
    check(snapshot, start);
    Basis basis =
        resyncSource.isEmpty()
            ? new Basis(setup.catalog(), snapshot.lsn())
            : basisAt(snapshot, queues, resyncSource.get());
    Catalog catalog = basis.catalog();
    for (Copy copy : copies) {
      checkReached(scope, copy, "the source", snapshot.lsn());
    }
    checkStaysWhole(scope, copies, catalog);
    List<Target> targets = new ArrayList<>();
    Map<Shard, CopyLoader> loaders = new LinkedHashMap<>();
    for (Copy copy : copies) {
      Target target = begin(scope, copy, areAllShards(copies), Admissions::lastAccepted);
      targets.add(target);
      loaders.put(copy.shard(), new CopyLoader(scope, copy, target.attempt().attempt()));
    }
    Catalog built =
        new InitialSync(snapshot, new Router(catalog, setup.plan()), loaders, progress)
            .besideOtherCopies()
            .run(scope, snapshot.lsn(), InitialSync.connections(config));
    Lsn floor = basis.floor();
    if (!built.closed().equals(catalog.closed())) {
      // The other copies must close those tables too, and until then this one shows nothing.
      floor =
          resyncSource
              .orElseThrow()
              .announce(SchemaChange.Close.forRebuild(built.closed().keySet(), built));
    }
    checkAdmitted(scope, start); // Capture could not know yet how far these rows reach.
    for (Target target : targets) {
      attach(target, snapshot.lsn(), start, floor);
    }
  }

  /**
   * The snapshot waits for the source's open transactions, and the queues may reach their cap
   * meanwhile. The copies then start further on. That holds if the snapshot turns out to lie beyond
   * every transaction that was open by then, as it does unless one began late and lasts long.
   */
  private static Start keepRoom(
      Future<Source.Snapshot> making, Start held, Queues queues, TableResyncSource source)
      throws Exception {
    Start start = held;
    long laterTransaction = Source.Snapshot.NO_HORIZON;
    for (; !making.isDone(); Thread.sleep(POLL_MILLIS)) {
      Start further = queues.areFull() ? queues.hold() : start;
      if (!further.cursors().equals(start.cursors())) {
        start = new Start(further.gate(), further.cursors(), held.admission());
        laterTransaction = source.takeTransactionId();
      }
    }
    if (making.get().horizon() < laterTransaction) {
      throw new IOException(
          "the queues reached their cap while the source was making the snapshot; raise queue.cap");
    }
    return start;
  }

  private void attach(Target target, Lsn filledAt, Start start, Lsn floor) throws SQLException {
    List<ChannelPosition> positions =
        target.copy().shard().channels(setup.channels()).stream()
            .map(channel -> position(channel, filledAt, start))
            .toList();
    target
        .installation()
        .attachAt(target.attempt(), Json.write(setup), setup.queues(), positions, floor);
    LOG.info("copy {} is built, as of {}", target.copy().name(), filledAt);
  }

  private Lsn present(Scope parent, Source source) throws IOException, SQLException {
    try (Scope scope = parent.own(new Scope())) {
      return source.positionProbe(scope, setup.id()).read().sendable();
    }
  }

  /** Rows from a source that was restored, or has forked, do not fit the frames in the queues. */
  private void checkAdmitted(Scope parent, Start start) throws IOException, SQLException {
    try (Scope scope = parent.own(new Scope())) {
      Source.Incarnation now = Source.of(config).wal(scope, setup.slot()).incarnation();
      if (!start.admission().map(VerifiedSourceRecord::incarnation).equals(Optional.of(now))) {
        throw new IOException("the source has restarted, and capture has not accepted its WAL");
      }
    }
  }

  /**
   * Only the WAL tells which tables are closed at the snapshot. Some of their new rows may lie
   * before the cursors, so their resync has to start over. Until the other shards learn that, they
   * may open such a table and wait for its moved rows, which a floor tells the gate are gone.
   *
   * <p>A table that the snapshot does not describe is closed too. The selection goes by the latest
   * names, so it misses a table that was dropped or renamed just after the snapshot was taken.
   */
  private Basis basisAt(Source.Snapshot snapshot, Queues queues, TableResyncSource resyncSource)
      throws Exception {
    queues.keepTo(snapshot.lsn());
    Catalog catalog = schemaHistory.at(snapshot.lsn());
    Set<Integer> unread = new LinkedHashSet<>(catalog.closed().keySet());
    catalog.tables().stream()
        .map(Table::id)
        .filter(id -> snapshot.catalog().table(id).isEmpty())
        .forEach(unread::add);
    SchemaChange.Close close = SchemaChange.Close.forRebuild(unread, catalog);
    Lsn floor = unread.isEmpty() ? snapshot.lsn() : resyncSource.announce(close);
    return new Basis(close.applyTo(catalog).catalog(), floor);
  }

  private static void check(Source.Snapshot snapshot, Start start) {
    TimedLsn queued =
        start.cursors().values().stream()
            .map(QueueOffset::watermark)
            .reduce(start.gate(), TimedLsn::max);
    if (!snapshot.lsn().covers(queued.lsn())) {
      throw new ProblemException(
          "the source is behind the queues",
          "The source is at %s, and the queues are at %s.".formatted(snapshot.lsn(), queued),
          "The source may have been restored from a backup.");
    }
  }

  private static ChannelPosition position(int channel, Lsn filledAt, Start start) {
    TimedLsn applied = new TimedLsn(filledAt, 0);
    ChannelProgress.Cursor cursor = ChannelProgress.Cursor.start(start.cursors().get(channel));
    return new ChannelPosition(
        channel, 0, new ChannelProgress(applied, 0, 0, start.gate(), cursor));
  }

  private void admit(Copy copy, Installation target) throws SQLException {
    for (Site site : config.sites()) {
      if (site.copies().contains(copy)) {
        new SiteLocaleCheck(site).admit(copy.uri(), target.session());
        new DifferenceCheck(config).admit(site, copy.uri(), target.session());
      }
    }
  }

  /** A whole copy may have the only trace of commits that a restored source has lost. */
  private void checkReplaceable(Scope parent, Copy copy) throws Exception {
    try (Scope scope = parent.own(new Scope())) {
      Installation target = Installation.open(scope, copy.uri(), "setup");
      target.checkNotAnotherShard(copy);
      if (hasEarlierQueues(target.stored()) && VerifiedSourceRecord.read(zooKeeper).isEmpty()) {
        throw new IOException(
            "capture has not accepted the source's WAL, so the copy is left as it is");
      }
      new KeptSiteCheck(config, StoredAdmissions.read(zooKeeper), setup).check(scope, copy, target);
      new ReceiptCheck(config, setup).check(zooKeeper, copy, target);
    }
  }

  /** See {@link WholeStateCheck}. {@code coming} is the catalog that the copies would get. */
  private void checkStaysWhole(Scope parent, List<Copy> copies, Catalog coming)
      throws IOException, SQLException {
    Site site = config.site(copies.get(0).site());
    if (!site.waitsForClosedTables()
        || coming.closed().values().stream().allMatch(each -> each.hold() == SiteHold.NEVER)) {
      return;
    }
    try (Scope scope = parent.own(new Scope())) {
      for (Copy copy : copies) {
        // Shards of the present queues may wait for each other, and so hold up the resync.
        if ((site.shards() == 1
                || hasEarlierQueues(Installation.open(scope, copy.uri(), "check").stored()))
            && new WholeStateCheck(site, setup.id()).forbidsEmptying(scope, copy)) {
          throw new IOException(
              "the copy has its site's last state in which no table is closed, and is left as it is until %s can be read again, or the site no longer waits"
                  .formatted(coming.closuresByName().keySet()));
        }
      }
    }
  }

  private boolean hasEarlierQueues(Optional<Installation.Stored> found) {
    return found
        .filter(stored -> stored.id().equals(setup.id()))
        .flatMap(Setup::in)
        .filter(its -> its.queues() != setup.queues())
        .isPresent();
  }

  private static boolean areAllShards(List<Copy> copies) {
    return copies.size() > 1 && copies.size() == copies.get(0).shard().count();
  }

  /** What a copy has published from the present queues is still in them. */
  private void checkReached(Scope parent, Copy copy, String origin, Lsn reached)
      throws IOException, SQLException {
    try (Scope scope = parent.own(new Scope())) {
      Installation target = Installation.open(scope, copy.uri(), "setup");
      Lsn published =
          hasEarlierQueues(target.stored()) ? target.consistent().orElse(Lsn.ZERO) : Lsn.ZERO;
      if (!reached.covers(EarlyClosures.resumable(published))) {
        throw new OriginIsBehindException(
            "%s has yet to reach %s, which the copy has published".formatted(origin, published));
      }
    }
  }

  private Target begin(
      Scope scope, Copy copy, boolean withAllShards, ToLongFunction<Admissions> filledBy)
      throws Exception {
    Installation target = Installation.open(scope, copy.uri(), "setup");
    Optional<Installation.Stored> found = target.stored();
    List<Problem> problems = target.suitability().copyProblems(config.apply().connections());
    if (!problems.isEmpty()) {
      throw new ProblemException(problems);
    }
    admit(copy, target);
    leadership.confirm();
    schemaHistory.confirmCurrent();
    new FullResync(config).dropFulfilledRequest(copy, target, Optional.of(setup));
    Admissions admissions = StoredAdmissions.read(zooKeeper);
    Installation.Stored attempt =
        withAllShards
            ? target.beginSyncWithAllShards(setup.id(), copy, found)
            : target.beginSync(setup.id(), copy, found);
    StoredAdmissions.stamp(target.session(), attempt, admissions, filledBy.applyAsLong(admissions));
    return new Target(copy, target, attempt);
  }
}
