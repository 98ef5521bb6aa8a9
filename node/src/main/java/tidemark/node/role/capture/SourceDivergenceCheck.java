package tidemark.node.role.capture;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import tidemark.core.ProblemException;
import tidemark.core.capture.Admissions;
import tidemark.core.capture.CommitGaps;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.source.WalEvent;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.bootstrap.setup.PauseOnCopies;
import tidemark.node.bootstrap.setup.ReceivedWal;
import tidemark.node.bootstrap.setup.Setup;
import tidemark.node.bootstrap.setup.StoredAdmissions;
import tidemark.node.bootstrap.setup.StoredCommitGaps;
import tidemark.node.bootstrap.setup.StoredPause;
import tidemark.node.bootstrap.setup.VerifiedSourceRecord;
import tidemark.node.io.cluster.Leadership;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.source.MonotonicCommitClock;
import tidemark.node.io.source.ReleaseLimit;
import tidemark.node.io.source.Source;
import tidemark.node.io.source.SourceNotes;
import tidemark.node.io.source.WalFingerprint;

/**
 * Checks that the source's WAL is still the WAL from which the queues were filled. An LSN alone
 * does not show that: after a failover or a restore, the source has different transactions at LSNs
 * that capture has passed. So nothing is accepted from a new connection until its WAL is shown to
 * continue what was read.
 *
 * <p>Every watermark carries a time, which {@link MonotonicCommitClock} derives from the commits
 * below it. A new connection rereads the last stretch of WAL, and must arrive at the same time for
 * the highest watermark. That needs a known commit to start from: one that is recorded in
 * ZooKeeper, or one whose derived time equals its own commit time. So the slot's flush LSN is never
 * confirmed beyond the last such commit.
 */
final class SourceDivergenceCheck {
  private static final long RECORD_MILLIS = 1000;
  private static final long HELD_MILLIS = 10;
  private static final long REFUSAL_NANOS = Duration.ofMinutes(1).toNanos();

  private record Refusal(Source.Incarnation incarnation, ProblemException reason, long nanos) {
    boolean holdsFor(Source.Incarnation now) {
      return incarnation.equals(now) && System.nanoTime() - nanos < REFUSAL_NANOS;
    }
  }

  private final Config config;
  private final Setup setup;
  private final ZooKeeperSession zooKeeper;
  private final Leadership leadership;
  private final Consumer<Exception> failAttempt;
  private final CaptureLoop captureLoop;
  private final long attemptNumber;
  private final TimedLsn resume;
  private final TimedLsn queued;
  private final MonotonicCommitClock commitClock;
  private final ReleaseLimit releaseLimit = new ReleaseLimit();
  private final SingleWalsenderHint hint = new SingleWalsenderHint();
  private final CountDownLatch admitted = new CountDownLatch(1);
  private volatile Optional<VerifiedSourceRecord> lastVerified;

  /**
   * The last failed check. Repeating it at once would make the source decode the same WAL for the
   * same answer.
   */
  private Optional<Refusal> refusal = Optional.empty();

  private Optional<WalFingerprint.KnownCommit> passedOn = Optional.empty();

  /** For the reader's thread. */
  private TimedLsn lastCommit;

  private volatile CommitGaps gaps = CommitGaps.NONE;
  private Lsn gapsRecordedTo = Lsn.ZERO;

  SourceDivergenceCheck(
      Config config,
      Setup setup,
      ZooKeeperSession zooKeeper,
      Leadership leadership,
      CaptureAttempt attempt,
      Consumer<Exception> failAttempt)
      throws Exception {
    this.config = config;
    this.setup = setup;
    this.zooKeeper = zooKeeper;
    this.leadership = leadership;
    this.failAttempt = failAttempt;
    captureLoop = attempt.captureLoop();
    attemptNumber = attempt.number();
    resume = captureLoop.lowestWatermark();
    queued = attempt.highestWatermark();
    lastVerified = VerifiedSourceRecord.read(zooKeeper);
    commitClock = new MonotonicCommitClock(resume);
    lastCommit = resume;
  }

  /**
   * Throws unless this WAL continues what was read before. Called before this attempt reads
   * anything.
   */
  synchronized void admit(Scope scope, Source.Wal wal) throws Exception {
    Source.Incarnation now = wal.incarnation();
    if (refusal.isPresent() && refusal.get().holdsFor(now)) {
      throw refusal.get().reason();
    }
    Optional<Source.Incarnation> before = lastVerified.map(VerifiedSourceRecord::incarnation);
    // Ask the copies only if needed: one that hangs must not slow down every takeover, and the
    // queues usually know as much.
    boolean ask =
        !before.equals(Optional.of(now)) || !queued.lsn().covers(lastVerified.get().copied());
    WalFingerprint.Copies copies =
        ask ? ReceivedWal.ask(scope, config, setup) : ReceivedWal.unknown(setup);
    try {
      wal.checkContinues(
          new WalFingerprint(before, knownCommit(), queued, copies, amidLargeTransaction()),
          resume.lsn());
    } catch (ProblemException e) {
      if (!(e instanceof SourceNotes.LockedException)) {
        refusal = Optional.of(new Refusal(now, e, System.nanoTime()));
      }
      throw e;
    }
    if (config.canQueuesGoBack()) {
      comparePause(wal);
    }
    if (wal.limits().isPresent()) {
      addAdmission(wal, !before.equals(Optional.of(now)));
    }
    record(
        now,
        lastVerified.map(VerifiedSourceRecord::copied).orElse(Lsn.ZERO).max(copies.furthest()));
    admitted.countDown();
  }

  /** The source's note follows the entry, so a note without one means that entries were lost. */
  private void addAdmission(Source.Wal wal, boolean isAnotherRun) throws Exception {
    long noted = wal.notedAttempt();
    Admissions duplicate = wal.notedAdmissions();
    Admissions found =
        StoredAdmissions.update(
            zooKeeper, leadership, known -> known.completedBy(duplicate).noted(noted));
    if (found.last() > attemptNumber) {
      IOException outdated = new IOException("a capture attempt with a higher number is on record");
      failAttempt.accept(outdated);
      throw outdated;
    }
    Admissions.Limits limits = wal.limits().orElseThrow();
    Admissions admissions =
        StoredAdmissions.update(
            zooKeeper,
            leadership,
            known ->
                known.accepted(
                    attemptNumber,
                    limits,
                    isAnotherRun && noted != 0,
                    wal.incarnation().started()));
    wal.noteAttempt(attemptNumber, admissions);
    wal.noteTimeline();
  }

  /**
   * Gives the first copy its duplicate of the admissions: at once, since cursors may name this
   * attempt already, and again when it has accepted the source.
   */
  void saveAdmissions(Scope scope) throws Exception {
    exchangeAdmissions(scope);
    admitted.await();
    exchangeAdmissions(scope);
    Thread.sleep(Long.MAX_VALUE);
  }

  /** The copy has more than a ZooKeeper that has come back with an old disk. */
  private void exchangeAdmissions(Scope parent) throws Exception {
    try (Scope scope = parent.own(new Scope())) {
      Session copy = Database.replica(config.replica()).open(scope, "check");
      if (Setup.on(new Installation(copy)).filter(its -> its.id().equals(setup.id())).isEmpty()
          || !StoredAdmissions.save(
              copy, setup, StoredAdmissions.restore(copy, zooKeeper, leadership))) {
        throw new IOException("the first copy has yet to be built");
      }
    }
  }

  /** A pause is stored before it is noted, so the note has to be read first. */
  private void comparePause(Source.Wal wal) throws Exception {
    Optional<Lsn> onCopies =
        new PauseOnCopies(config, setup.id()).read().pause().filter(it -> it.covers(resume.lsn()));
    if (StoredPause.forgotten(zooKeeper, onCopies).isPresent()) {
      throw new IOException("a copy has a record of a pause, which the gate has yet to take over");
    }
    Optional<Lsn> noted = wal.notedPause();
    if (StoredPause.forgotten(zooKeeper, noted).isPresent()) {
      throw new IOException(
          "the source has a note of a pause, which the gate has yet to take over");
    } else if (noted.isPresent()
        && !noted.equals(StoredPause.read(zooKeeper).map(pause -> pause.at().lsn()))) {
      wal.noteResumed(noted.get()); // Another server had the source's address then.
    }
  }

  /** Returns the event as capture is to see it. For the reader's thread. */
  WalEvent observe(WalEvent event) {
    WalEvent seen = commitClock.observe(event);
    if (seen instanceof WalEvent.Commit next && !lastCommit.covers(next.commit())) {
      gaps = gaps.seen(setup.queues(), lastCommit.micros(), next.commit());
      lastCommit = next.commit();
    }
    if (commitClock.isBetweenTransactions()) {
      hint.sawNoOpenTransaction(commitClock.latest().isPresent());
    } else {
      hint.sawOpenTransaction();
    }
    return seen;
  }

  boolean isBetweenTransactions() {
    return commitClock.isBetweenTransactions();
  }

  /**
   * How far the slot's flush LSN may be confirmed: up to the gate, but never past the last known
   * commit from which the next check could start. For the reader's thread.
   */
  Lsn releasable(TimedLsn gate) {
    return releaseLimit.advance(gate, recordedCommit(), commitClock.latestUnadjusted());
  }

  /**
   * Records the latest commit in ZooKeeper periodically. Otherwise the slot of an idle source would
   * stay before its last commit.
   */
  void keepRecording() throws Exception {
    while (true) {
      Thread.sleep(RECORD_MILLIS);
      Optional<WalFingerprint.KnownCommit> latest = latestOncePassedOn();
      synchronized (this) {
        passedOn = latest.or(() -> passedOn);
        if (lastVerified.isPresent()) {
          record(lastVerified.get().incarnation(), lastVerified.get().copied());
        }
      }
      recordGaps();
    }
  }

  /** The source may yet lose a commit that is not queued, and go on from the one before it. */
  private void recordGaps() throws Exception {
    if (config.source() instanceof DatabaseUri) {
      Lsn gate = captureLoop.lowestWatermark().lsn();
      StoredCommitGaps.add(zooKeeper, leadership, gaps.between(gapsRecordedTo, gate));
      gapsRecordedTo = gate;
    }
  }

  /** The source has no note yet of a commit that capture still holds. */
  private Optional<WalFingerprint.KnownCommit> latestOncePassedOn() throws InterruptedException {
    Optional<WalFingerprint.KnownCommit> latest = commitClock.latest();
    for (long waited = 0; latest.isPresent() && waited < RECORD_MILLIS; waited += HELD_MILLIS) {
      if (captureLoop.read().covers(latest.get().commit().lsn())) {
        return latest;
      }
      Thread.sleep(HELD_MILLIS);
    }
    return Optional.empty();
  }

  private void record(Source.Incarnation incarnation, Lsn copied) throws Exception {
    VerifiedSourceRecord next =
        new VerifiedSourceRecord(incarnation, knownCommit(), copied, amidLargeTransaction());
    if (!lastVerified.equals(Optional.of(next))) {
      next.write(leadership);
      lastVerified = Optional.of(next);
    }
  }

  private WalFingerprint.KnownCommit knownCommit() {
    WalFingerprint.KnownCommit known = recordedCommit();
    return passedOn.filter(seen -> !known.commit().covers(seen.commit())).orElse(known);
  }

  private boolean amidLargeTransaction() {
    return hint.amidLargeTransaction()
        .or(() -> lastVerified.map(VerifiedSourceRecord::amidLargeTransaction))
        .orElse(false);
  }

  private WalFingerprint.KnownCommit recordedCommit() {
    return lastVerified
        .map(VerifiedSourceRecord::knownCommit)
        .orElse(WalFingerprint.KnownCommit.at(setup.start()));
  }
}
