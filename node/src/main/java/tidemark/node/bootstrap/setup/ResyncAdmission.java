package tidemark.node.bootstrap.setup;

import java.sql.SQLException;
import java.util.Optional;
import tidemark.core.ProblemException;
import tidemark.core.capture.Admissions;
import tidemark.core.capture.Receipt;
import tidemark.core.log.CommitDigest;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.io.cluster.Leadership;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.source.Source;
import tidemark.node.io.source.SourceNotes;
import tidemark.node.io.source.WalFingerprint;

/** Records in the admissions which of the copies' contents a full resync may overwrite. */
record ResyncAdmission(
    Config config, Source source, ZooKeeperSession zooKeeper, Leadership leadership) {
  /** The operator's request gives up all that any copy holds, once. */
  FullResyncRequest spend(Scope scope, Session first, FullResyncRequest request) throws Exception {
    long attempt = StoredAdmissions.nextAttempt(zooKeeper, leadership, lastFeeding(scope));
    if (!(config.source() instanceof DatabaseUri)) {
      return request;
    }
    String run = FullResyncRequest.sourceRun(first);
    Lsn limit = FullResyncRequest.sourceLimit(first);
    return request.spend(
        first,
        StoredAdmissions.update(zooKeeper, leadership, all -> all.resynced(attempt, limit, run)));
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

  /**
   * Asks for a resync in no operator's name. Fails if a copy has the only trace of commits that the
   * source has lost.
   */
  void request(Scope parent, Installation first, Setup earlier) throws Exception {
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
      issueReceipts(scope, earlier, receipt);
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
      for (Copy copy : ClusterBootstrap.firstCopies(config)) {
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
  private void issueReceipts(Scope parent, Setup setup, Receipt receipt) throws Exception {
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
}
