package tidemark.node.bootstrap.setup;

import java.io.IOException;
import java.security.SecureRandom;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.ProblemException;
import tidemark.core.capture.Admissions;
import tidemark.core.capture.EarlyClosures;
import tidemark.core.capture.NewQueues;
import tidemark.core.capture.Receipt;
import tidemark.core.controller.Pause;
import tidemark.core.log.CommitDigest;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.routing.Router;
import tidemark.core.routing.RoutingPlan;
import tidemark.core.routing.RoutingPlanner;
import tidemark.core.routing.Shard;
import tidemark.core.schema.Catalog;
import tidemark.node.Json;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.bootstrap.load.CopyLoader;
import tidemark.node.bootstrap.load.FinishedPieces;
import tidemark.node.bootstrap.load.InitialSync;
import tidemark.node.io.cluster.CaptureWarnings;
import tidemark.node.io.cluster.Leadership;
import tidemark.node.io.cluster.LeadershipLostException;
import tidemark.node.io.cluster.Znodes;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.io.queue.QueueReset;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.replica.SwitchoverRecord;
import tidemark.node.io.replica.ddl.CatalogVersions;
import tidemark.node.io.source.Source;
import tidemark.node.io.source.SourceNotes;
import tidemark.node.io.source.WalFingerprint;

/** Gets from whatever state the cluster is found in to a stored {@link Setup}. */
public final class ClusterBootstrap {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterBootstrap.class);

  /** Our own gate takes a moment to notice that its queues have been discarded. */
  private static final int FEEDING_POLLS = 50;

  private static final long FEEDING_POLL_MILLIS = 100;

  private final Config config;
  private final Source source;
  private final Database replica;
  private final CaptureWarnings notes;
  private boolean madeQueues;

  public ClusterBootstrap(Config config, Source source, CaptureWarnings notes) {
    this.config = config;
    this.source = source;
    this.notes = notes;
    replica = Database.replica(config.replica());
  }

  static RoutingPlanner planner(Config config) {
    return new RoutingPlanner(
        config.channels().orElse(Config.DEFAULT_CHANNELS), config.shards(), config.plan());
  }

  /**
   * The copies that are filled from the source: one of each shard. The rest are built from them.
   */
  public static List<Copy> firstCopies(Config config) {
    Set<Shard> seen = new HashSet<>();
    return config.copies().stream().filter(copy -> seen.add(copy.shard())).toList();
  }

  public Setup prepare(Scope parent, ZooKeeperSession zooKeeper, Leadership leadership)
      throws Exception {
    Optional<Setup> known = Setup.read(zooKeeper);
    if (known.isPresent() && StoredDirection.outdates(zooKeeper, known.get())) {
      Optional<Setup> reversed = followSwitchover(parent, known.get(), zooKeeper, leadership);
      if (reversed.isPresent()) {
        return reversed.get();
      }
    } else if (known.isPresent()) {
      return known.get().checkFits(config);
    }
    SwitchoverRecord.requireNoneUnfinished(config);
    try (Scope scope = parent.own(new Scope())) {
      new FullResync(config).dropFulfilledRequests(Optional.empty());
      Optional<FullResyncRequest> resync = checkedResync(scope);
      if (resync.isEmpty()) {
        Preflight.Warnings warnings = Preflight.check(config, true);
        if (!warnings.outages().isEmpty()) {
          throw new ProblemException(warnings.outages());
        }
        warnings
            .unfitTables()
            .forEach(table -> LOG.warn("starting with a closed table: {}", table));
      }
      QueueReset.run(zooKeeper, leadership);
      VerifiedSourceRecord.forget(leadership);
      // Read before the replica and written after it, so an empty replica has really lost that
      // sync.
      Optional<BegunSync> begun = zooKeeper.read(BegunSync.PATH, BegunSync.class);
      Installation installation = new Installation(replica.open(scope, "setup"));
      new ClonedReplicaCheck(config, source).check(installation);
      Optional<Installation.Stored> whole =
          resync.isPresent()
              ? Optional.empty()
              : installation.stored().filter(s -> s.setup().isPresent());
      StoredAdmissions.restore(installation.session(), zooKeeper, leadership);
      if (resync.filter(FullResyncRequest::byOperator).isPresent()) {
        long attempt = StoredAdmissions.nextAttempt(zooKeeper, leadership, lastFeeding(scope));
        if (config.source() instanceof DatabaseUri) {
          String run = FullResyncRequest.sourceRun(installation.session());
          Lsn limit = FullResyncRequest.sourceLimit(installation.session());
          Admissions resynced =
              StoredAdmissions.update(
                  zooKeeper, leadership, all -> all.resynced(attempt, limit, run));
          resync = Optional.of(resync.get().spend(installation.session(), resynced));
        }
      } else if (resync.isEmpty() && whole.isEmpty()) {
        resyncIfACopySurvives(scope, installation, begun, zooKeeper, leadership);
      }
      Setup setup =
          whole.isPresent()
              ? adopt(scope, installation, whole.get(), zooKeeper, leadership)
              : copy(scope, installation, resync, begun, zooKeeper, leadership);
      if (whole.isPresent()) {
        takeOverNotes(scope, setup, zooKeeper, leadership);
        StoredRowLimits.restore(installation.session(), setup, zooKeeper, leadership);
      }
      setup.store(leadership);
      madeQueues = true;
      return setup;
    }
  }

  /**
   * Makes the queues that a switchover has attached every copy to. If the first copy has already
   * used them, the old set-up has come back with an old disk, and is only discarded.
   */
  private Optional<Setup> followSwitchover(
      Scope parent, Setup old, ZooKeeperSession zooKeeper, Leadership leadership) throws Exception {
    try (Scope scope = parent.own(new Scope())) {
      Installation first = new Installation(replica.open(scope, "setup"));
      Optional<Setup> reversed =
          Setup.on(first).filter(found -> found.slot().attempt() > old.slot().attempt());
      StoredAdmissions.update(zooKeeper, leadership, ofTheOldSource -> Admissions.NONE);
      leadership.delete(Znodes.PAUSE);
      if (reversed.isEmpty() || StoredAdmissions.hasBeenFed(first)) {
        discard(old, zooKeeper, leadership);
        return Optional.empty();
      }
      QueueReset.run(zooKeeper, leadership);
      VerifiedSourceRecord.forget(leadership);
      new SchemaHistory(zooKeeper, old).erase();
      leadership.write(Znodes.SETUP, reversed.get());
      madeQueues = true;
      return reversed;
    }
  }

  /** A pause outlasts the queues. What was recorded of the sites that wait does not. */
  private void takeOverNotes(
      Scope scope, Setup setup, ZooKeeperSession zooKeeper, Leadership leadership)
      throws Exception {
    Optional<SourceNotes> notes = source.notes(scope, setup.slot());
    if (notes.isPresent()) {
      notes.get().raise(SourceNotes.Note.WAITED_UNTIL, new Lsn(setup.madeAt().bits() - 1));
    }
    Optional<Pause> paused = StoredPause.forgotten(zooKeeper, recordedPause(notes, setup));
    if (paused.isPresent()) {
      LOG.info("found a record of a pause at {}, which stays in force", paused.get().at().lsn());
      StoredPause.write(zooKeeper, leadership, paused.get(), true);
    }
  }

  private Optional<Lsn> recordedPause(Optional<SourceNotes> notes, Setup setup)
      throws SQLException, InterruptedException {
    Optional<Lsn> noted = notes.isPresent() ? notes.get().pause() : Optional.empty();
    return noted.isPresent() ? noted : new PauseOnCopies(config, setup.id()).read().pause();
  }

  /** Whether {@link #prepare} has made the queues, and did not find them. */
  public boolean hasMadeQueues() {
    return madeQueues;
  }

  /** Every role then starts again, and the next {@link #prepare} makes new queues. */
  public void discard(Setup setup, ZooKeeperSession zooKeeper, Leadership leadership)
      throws Exception {
    Setup.discard(leadership);
    new SchemaHistory(zooKeeper, setup).erase();
  }

  /** Each shard that is being resynced records the request, in case the first loses its disk. */
  private Optional<FullResyncRequest> checkedResync(Scope parent) throws SQLException {
    try (Scope scope = parent.own(new Scope())) {
      for (Copy copy : firstCopies(config)) {
        Session session;
        try {
          session = Database.replica(copy.uri()).open(scope, "setup");
        } catch (SQLException e) {
          return Optional.empty(); // The preflight check explains it.
        }
        if (FullResyncRequest.on(session).isPresent()) {
          return Optional.of(new FullResync(config).checked(session, Optional.empty(), Lsn.ZERO));
        } else if (new Installation(session).stored().isPresent()) {
          break;
        }
      }
      return Optional.empty();
    }
  }

  private Setup copy(
      Scope scope,
      Installation installation,
      Optional<FullResyncRequest> resync,
      Optional<BegunSync> remembered,
      ZooKeeperSession zooKeeper,
      Leadership leadership)
      throws Exception {
    Optional<Setup> previous = resync.flatMap(FullResyncRequest::previous);
    previous.ifPresent(new FullResync(config)::closeHeads);
    previous.ifPresent(setup -> new EmptiedHeads(config, source, setup).watch(scope));
    Optional<Installation.Stored> earlier =
        earlierAttempt(scope, installation).or(() -> remembered.map(BegunSync::stored));
    String id =
        earlier
            .map(Installation.Stored::id)
            .or(() -> previous.map(Setup::id))
            .orElseGet(ClusterBootstrap::newId);
    int attempt =
        1
            + Math.max(
                earlier.map(Installation.Stored::attempt).orElse(0),
                previous.map(setup -> setup.slot().attempt()).orElse(0));
    List<Target> targets = new ArrayList<>();
    Map<Shard, CopyLoader> loaders = new LinkedHashMap<>();
    for (Copy copy : firstCopies(config)) {
      Installation target =
          targets.isEmpty() ? installation : Installation.open(scope, copy.uri(), "setup");
      Optional<Installation.Stored> found = target.stored();
      if (targets.isEmpty()
          && found.flatMap(Installation.Stored::setup).isPresent()
          && (resync.isEmpty() || FullResyncRequest.on(target.session()).isEmpty())) {
        throw new LeadershipLostException("capture"); // Another attempt has finished meanwhile.
      }
      if (resync.isPresent() && found.filter(stored -> stored.id().equals(id)).isPresent()) {
        FullResyncRequest.make(target.session());
        resync.get().save(target.session()); // The copy is about to forget its set-up and its LSN.
      }
      Installation.Stored begun = target.beginSync(id, copy, found, attempt);
      if (resync.isPresent()) {
        FullResyncRequest.make(target.session());
        resync.get().save(target.session());
      }
      // The first shard is attached last, so once it is complete, all are.
      targets.add(0, new Target(copy.shard(), target, begun));
      loaders.put(copy.shard(), new CopyLoader(scope, copy, begun.attempt()));
    }
    leadership.write(BegunSync.PATH, new BegunSync(id, attempt));
    forgetLostPast(scope, loaders.values());
    if (resync.isPresent()) {
      recordInterruption(scope, installation, previous, zooKeeper, leadership);
    }
    notes.obstacle(
        "creating the slot, which waits for the source's open transactions to end, also those in pg_prepared_xacts");
    LOG.info("creating a replication slot on {}", config.source());
    Source.Snapshot snapshot =
        source.snapshot(scope, id, targets.get(targets.size() - 1).stored().attempt());
    resync.ifPresent(request -> FullResync.checkNotBehind(snapshot.lsn(), request.floor()));
    // The heads' tables are partitioned by the plan, and stay.
    RoutingPlan plan =
        previous
            .map(Setup::plan)
            .map(old -> new RoutingPlan(snapshot.lsn(), old.channels(), old.shards(), old.slices()))
            .orElseGet(() -> planner(config).plan(snapshot.catalog().tables(), snapshot.lsn()));
    Catalog catalog =
        new InitialSync(snapshot, new Router(snapshot.catalog(), plan), loaders, notes::copying)
            .run(
                scope,
                resync.isPresent() ? snapshot.lsn() : Lsn.ZERO,
                InitialSync.connections(config));
    Setup setup =
        Setup.first(
            id, snapshot.slot(), catalog, plan, config, previous.map(Setup::lsnEra).orElse(0));
    attach(targets, setup, zooKeeper, leadership);
    for (Target target : resync.isPresent() ? targets : List.<Target>of()) {
      FullResyncRequest.fulfil(target.installation().session());
    }
    keepOnSource(scope, setup, StoredAdmissions.read(zooKeeper));
    return setup;
  }

  /** Other copies may be built, and get this stamp, before capture has accepted the source. */
  private void keepOnSource(Scope parent, Setup setup, Admissions admissions) {
    try (Scope scope = parent.own(new Scope())) {
      Optional<SourceNotes> noted = source.notes(scope, setup.slot());
      if (noted.isPresent()) {
        noted.get().keep(admissions);
      }
    } catch (SQLException | ProblemException e) {
      // The sync is complete, and capture will write them too.
    }
  }

  /** The source may be restored during a resync. The new snapshot removes all that tells of it. */
  private void recordInterruption(
      Scope parent,
      Installation first,
      Optional<Setup> previous,
      ZooKeeperSession zooKeeper,
      Leadership leadership)
      throws Exception {
    try (Scope scope = parent.own(new Scope())) {
      String run = source.started(scope);
      Admissions admissions = StoredAdmissions.read(zooKeeper);
      // A server that is restored with its memory seems to be the same run.
      if (admissions.hasAcceptedAnotherRun(run)
          || new FullResync(config)
              .commitLimit(previous)
              .filter(admissions::hasAcceptedMoreThan)
              .isPresent()) {
        Admissions.Limits limits =
            previous.isPresent() ? limitsOf(scope, previous.get()) : Admissions.Limits.NOTHING;
        long attempt = StoredAdmissions.nextAttempt(zooKeeper, leadership, 0);
        StoredAdmissions.update(
            zooKeeper, leadership, known -> known.interrupted(attempt, limits, run));
      }
      StoredAdmissions.saveAmidResync(first.session(), StoredAdmissions.read(zooKeeper));
    }
  }

  /** How much the source still has of what was read for the set-up that is being replaced. */
  private Admissions.Limits limitsOf(Scope scope, Setup previous) throws SQLException {
    Source.Slot slot = previous.slot();
    if (source.installations(scope).stream()
        .filter(found -> found.replicator().equals(previous.id()))
        .anyMatch(
            found -> new Source.Slot(slot.system(), found.name()).attempt() > slot.attempt())) {
      return Admissions.Limits.UNLIMITED; // It is from after the resync began.
    }
    Optional<SourceNotes> noted = source.notes(scope, slot);
    return noted.isEmpty()
        ? Admissions.Limits.NOTHING
        : new Admissions.Limits(
            noted.get().read(SourceNotes.Note.READ_LIMIT),
            noted.get().read(SourceNotes.Note.COMMIT_LIMIT));
  }

  private static String newId() {
    byte[] random = new byte[6];
    new SecureRandom().nextBytes(random);
    return HexFormat.of().formatHex(random);
  }

  /**
   * Finds an earlier attempt's record. The first shard has it, unless that has lost its disk.
   * Another shard's record counts only if its initial sync is unfinished, so that a complete copy
   * is never mistaken for ours and emptied.
   */
  private Optional<Installation.Stored> earlierAttempt(Scope scope, Installation first)
      throws SQLException {
    Optional<Installation.Stored> found = first.stored();
    List<Copy> copies = firstCopies(config);
    for (int shard = 1; found.isEmpty() && shard < copies.size(); shard++) {
      found =
          Installation.open(scope, copies.get(shard).uri(), "setup")
              .stored()
              .filter(stored -> stored.setup().isEmpty());
    }
    return found;
  }

  /**
   * Discards loaded pieces if the source was restored to before their snapshot, since it then
   * reuses the ids and positions of the rows that it has lost.
   */
  private void forgetLostPast(Scope scope, Collection<CopyLoader> loaders) throws SQLException {
    for (CopyLoader loader : loaders) {
      Optional<FinishedPieces.Done> newest = loader.pieces().newest();
      if (newest.isPresent()
          && !source.hasHistory(scope, newest.get().slot(), newest.get().lsn())) {
        LOG.warn(
            "the source has no trace of the initial sync that was begun at {}; starting over",
            newest.get().lsn());
        loader.pieces().forgetAllBut(Set.of());
      }
    }
  }

  /** For a complete replica whose queues are gone. The source still has the WAL that they held. */
  private Setup adopt(
      Scope scope,
      Installation installation,
      Installation.Stored stored,
      ZooKeeperSession zooKeeper,
      Leadership leadership)
      throws Exception {
    if (StoredPause.isPassed(zooKeeper, installation.consistent().orElse(Lsn.ZERO))) {
      LOG.warn("the queues' data has a pause that the replica has passed, so that has ended");
      StoredPause.end(zooKeeper, leadership);
    }
    boolean paused =
        StoredPause.read(zooKeeper).isPresent()
            || new PauseOnCopies(config, stored.id()).read().pause().isPresent();
    for (int polls = 0; installation.isBeingFed(); polls++) {
      if (polls == FEEDING_POLLS) {
        throw ReplicaAdvisoryLock.refusal(config.replica());
      }
      Thread.sleep(FEEDING_POLL_MILLIS);
    }
    Setup earlier = Setup.in(stored).orElseThrow();
    Lsn released = source.released(scope, earlier.slot());
    List<Target> targets = new ArrayList<>();
    Lsn consistent = Lsn.MAX;
    Lsn madeAt = source.positionProbe(scope, earlier.id()).read().flushed();
    for (Copy copy : firstCopies(config)) {
      Installation each = Installation.open(scope, copy.uri(), "setup");
      Installation.Stored whole =
          each.stored()
              .filter(found -> found.id().equals(stored.id()) && found.setup().isPresent())
              .orElseThrow(
                  () ->
                      new ProblemException(
                          "the queues are gone, and so is copy " + copy.name(),
                          "",
                          "List a fully synced copy as the first of its shard."));
      targets.add(new Target(copy.shard(), each, whole));
      consistent = consistent.min(each.applied());
      madeAt = madeAt.max(each.applied());
    }
    if (!consistent.covers(released)
        && (config.queue().replicationFactor() == 1
            || (!paused && reliedOnQueues(scope, earlier, released)))
        && source.isIdleSlotOfReplica(scope, earlier.slot())) {
      // No other disk has the frames, and the slot is of no use to anyone any more.
      requestResync(scope, installation, earlier, zooKeeper, leadership);
      throw new IOException(
          "the queues are gone and the replica is behind the slot, so all tables are copied again");
    }
    checkNothingLost(consistent, released);
    Optional<NewQueues> queues =
        newQueues(
            targets,
            released,
            new EarlyClosureRecord(zooKeeper, leadership, earlier.slot().name()));
    if (queues.isEmpty()) {
      String what = "the queues are gone, and held a table's closure that a shard lacks";
      if (paused || !source.isIdleSlotOfReplica(scope, earlier.slot())) {
        throw new ProblemException(
            what,
            "The source's WAL does not have that closure.",
            "Bring the queue and coordination nodes' data directories back, or run \"tidemark resync --all\".");
      }
      requestResync(scope, installation, earlier, zooKeeper, leadership);
      throw new IOException(what + ", so all tables are copied again");
    }
    LOG.info("found a replica at {} but no queues; rebuilding them from the source", consistent);
    Lsn taken = released;
    for (Target target : targets) {
      target.installation().leaveEarlyClosure();
      taken = taken.max(target.installation().taken().orElse(madeAt));
    }
    Setup setup = earlier.withNewQueues(queues.get(), madeAt, taken);
    // The copies' stamp has to come after whatever attempts have been forgotten.
    Optional<SourceNotes> noted = source.notes(scope, earlier.slot());
    long lastAttempt = noted.isPresent() ? noted.get().attempt() : 0;
    Admissions duplicate = noted.isPresent() ? noted.get().admissions() : Admissions.NONE;
    StoredAdmissions.update(
        zooKeeper, leadership, known -> known.completedBySource(duplicate).noted(lastAttempt));
    attach(targets, setup, zooKeeper, leadership);
    return setup;
  }

  /** Empty if the shards are on both sides of an early closure that is not on record. */
  private static Optional<NewQueues> newQueues(
      List<Target> targets, Lsn released, EarlyClosureRecord record) throws SQLException {
    List<Lsn> unrecorded = new ArrayList<>();
    for (Target target : targets) {
      unrecorded.addAll(target.installation().earlyClosuresAbove(released));
    }
    unrecorded.removeIf(record::has);
    Lsn first = NewQueues.notBefore(released, unrecorded);
    List<NewQueues.KnownCatalog> catalogs = new ArrayList<>();
    for (Target target : targets) {
      Installation copy = target.installation();
      CatalogVersions.Entry known = new CatalogVersions(copy.session()).at(first);
      boolean beginsLater = !first.covers(known.since());
      if (!unrecorded.isEmpty()
          && !beginsLater
          && !copy.earlyClosuresAbove(released).contains(first)) {
        return Optional.empty();
      }
      catalogs.add(
          new NewQueues.KnownCatalog(EarlyClosures.resumable(known.since()), known.source()));
    }
    return Optional.of(NewQueues.after(released, catalogs));
  }

  private void attach(
      List<Target> targets, Setup setup, ZooKeeperSession zooKeeper, Leadership leadership)
      throws Exception {
    long attempt = StoredAdmissions.begin(config, zooKeeper, leadership);
    Admissions admissions = StoredAdmissions.read(zooKeeper);
    for (Target target : targets) {
      StoredAdmissions.stamp(target.installation().session(), target.stored(), admissions, attempt);
      target.attach(setup);
    }
  }

  /** The highest attempt that a copy names. One of a lost history may be above the clock. */
  private long lastFeeding(Scope parent) {
    long last = 0;
    for (Copy copy : config.copies()) {
      try (Scope scope = parent.own(new Scope())) {
        Installation each = Installation.open(scope, copy.uri(), "check");
        if (each.stored().isPresent()) {
          for (StoredAdmissions.Fed fed : StoredAdmissions.fed(each)) {
            last = Math.max(last, fed.attempt());
          }
        }
      } catch (SQLException | ProblemException e) {
        // At worst it is kept until the next resync.
      }
    }
    return last;
  }

  /** Whether capture gave up WAL that only the queues had. A pause leaves that to the operator. */
  private boolean reliedOnQueues(Scope scope, Setup earlier, Lsn released) throws SQLException {
    Optional<SourceNotes> notes = source.notes(scope, earlier.slot());
    return notes.isPresent()
        && notes.get().read(SourceNotes.Note.RELEASED).covers(released)
        && notes.get().pause().isEmpty();
  }

  /** Returns only if no other copy is whole. Otherwise the replicator stays the same. */
  private void resyncIfACopySurvives(
      Scope scope,
      Installation first,
      Optional<BegunSync> begun,
      ZooKeeperSession zooKeeper,
      Leadership leadership)
      throws Exception {
    Optional<Installation.Stored> found = first.stored();
    Optional<Installation.Stored> known = found.or(() -> begun.map(BegunSync::stored));
    Optional<Setup> survivor =
        new SurvivingCopies(config, source).find(scope, known.map(Installation.Stored::id));
    if (survivor.isEmpty() || found.flatMap(Installation.Stored::setup).isPresent()) {
      return;
    }
    Setup earlier = survivor.get();
    if (found.isEmpty()) {
      // Before the checks: "resync --all", which is their remedy, leaves its request there.
      first.beginSync(
          earlier.id(),
          config.copies().get(0),
          found,
          known.map(Installation.Stored::attempt).orElse(1));
    }
    Optional<SourceNotes> noted = source.notes(scope, earlier.slot());
    if (recordedPause(noted, earlier).isPresent()) {
      throw new ProblemException(
          "the queues and the first copy are gone, and a pause is in force",
          "All tables have to be copied again, which would end the pause.",
          "List a fully synced copy as the first of its shard, or run \"tidemark resync --all\".");
    }
    requestResync(scope, first, earlier, zooKeeper, leadership);
    throw new IOException("the queues and the first copy are gone, so all tables are copied again");
  }

  /** Fails if a copy has the only trace of commits that the source has lost. */
  private void requestResync(
      Scope parent,
      Installation first,
      Setup earlier,
      ZooKeeperSession zooKeeper,
      Leadership leadership)
      throws Exception {
    try (Scope scope = parent.own(new Scope())) {
      Lsn released = source.released(scope, earlier.slot());
      WalFingerprint fingerprint =
          new WalFingerprint(
              Optional.empty(),
              WalFingerprint.KnownCommit.at(released),
              new TimedLsn(released, 0),
              CommitDigest.NONE,
              ReceivedWal.ask(scope, config, earlier),
              false);
      Source.Wal wal = source.wal(scope, earlier.slot());
      wal.checkContinues(fingerprint, released);
      // For the copies that are away: the notes go with the slot.
      long noted = wal.notedAttempt();
      String run = wal.incarnation().started();
      Admissions duplicate = wal.notedAdmissions();
      StoredAdmissions.update(zooKeeper, leadership, known -> known.completedBySource(duplicate));
      Receipt receipt = new Receipt(new TimedLsn(released, 0), wal.commitsReread());
      issueReceipts(scope, earlier, receipt, zooKeeper, leadership);
      long attempt = StoredAdmissions.nextAttempt(zooKeeper, leadership, noted);
      Admissions admissions =
          StoredAdmissions.update(
              zooKeeper,
              leadership,
              known ->
                  wal.limits()
                      .map(limits -> known.noted(noted).accepted(attempt, limits, true, run))
                      .orElse(known));
      Optional<SourceNotes> sourceNotes = source.notes(scope, earlier.slot());
      boolean allHadApplied =
          sourceNotes.isPresent()
              && !sourceNotes.get().read(SourceNotes.Note.RELEASED).covers(released);
      for (Copy copy : firstCopies(config)) {
        Installation each = Installation.open(scope, copy.uri(), "check");
        // It was not away, then, but has come back from a backup.
        boolean hasGoneBack =
            allHadApplied && Setup.on(each).isPresent() && !each.applied().covers(released);
        StoredAdmissions.checkNotLost(
            hasGoneBack ? admissions.withoutGapsIn(run) : admissions, copy, each, earlier);
        new ReceiptCheck(config, earlier).checkStored(admissions, copy, each);
      }
      StoredAdmissions.saveAmidResync(first.session(), admissions);
      wal.noteTimeline();
    }
    new FullResync(config).check(first.session(), Lsn.ZERO);
    FullResyncRequest.make(first.session());
  }

  /** For the copies that do not answer. Until now the slot has stood for their receipts. */
  private void issueReceipts(
      Scope parent, Setup setup, Receipt receipt, ZooKeeperSession zooKeeper, Leadership leadership)
      throws Exception {
    for (Copy copy : config.copies()) {
      try (Scope scope = parent.own(new Scope())) {
        Database.replica(copy.uri()).open(scope, "check").ping();
      } catch (SQLException e) {
        ReceiptCheck check = new ReceiptCheck(config, setup);
        StoredAdmissions.update(
            zooKeeper,
            leadership,
            known ->
                check.storedFor(copy, known.receipts()).isPresent()
                    ? known
                    : known.withReceipts(
                        known.receipts().with(copy.name(), copy.uri().location(), receipt)));
      }
    }
  }

  private static void checkNothingLost(Lsn consistent, Lsn released) {
    if (!consistent.covers(released)) {
      throw new ProblemException(
          "the queues are gone, and held changes that the replica lacks",
          "The replica is at %s, but the source has released its WAL up to %s."
              .formatted(consistent, released),
          "Bring the queue and coordination nodes' data directories back, or run \"tidemark resync --all\".");
    }
  }

  /**
   * The last attempt at an initial sync. The next removes its slot, even if the replica is empty.
   */
  private record BegunSync(String id, int attempt) {
    static final String PATH = Znodes.INITIAL_SYNC;

    Installation.Stored stored() {
      return new Installation.Stored(id, attempt, Optional.empty());
    }
  }

  /** A copy that is being prepared, and the attempt that may do so. */
  private record Target(Shard shard, Installation installation, Installation.Stored stored) {
    /**
     * New queues lack the resyncs of the earlier ones. So another shard may find a table closed at
     * an LSN that the site has published, and must not open below that.
     */
    void attach(Setup setup) throws SQLException {
      Optional<Lsn> consistent = installation.consistent();
      if (consistent.isPresent()) {
        TimedLsn reached = new TimedLsn(consistent.get(), 0);
        installation.raiseUnwaited(
            new CatalogVersions(installation.session()).lastWhole(reached).lsn());
      }
      installation.attach(
          stored,
          Json.write(setup),
          setup.queues(),
          shard.channels(setup.channels()),
          setup.start());
    }
  }
}
