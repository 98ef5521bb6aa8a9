package tidemark.node.io.source.physical;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.handover.CommitDigests;
import tidemark.core.handover.CommitDigests.Commit;
import tidemark.core.handover.HandoverPolicy;
import tidemark.core.log.Lsn;
import tidemark.core.schema.ClosureReason;
import tidemark.core.source.WalEvent;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.io.source.SlotAccess;
import tidemark.node.io.source.Source;
import tidemark.node.io.source.objects.SourceObjects;

/**
 * The walsender's messages, unchanged. While the physical decoder is at work, each commit waits
 * until it has been compared with that decoder's. So no row depends on the physical decoder being
 * right.
 */
final class AuditedStream implements Source.Stream {
  /** While a commit waits, the walsender must hear from us. */
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(200);

  private static final long REPORT_NANOS = Duration.ofSeconds(1).toNanos();

  private final PhysicalDecoding decoding;
  private final SlotAccess access;
  private final Source.Stream walsender;
  private final CommitDigests sent;
  private final RenewableConnectionScope physicalScope;
  private Optional<PhysicalReader> reader = Optional.empty();

  /** Present exactly while the physical decoder is at work. */
  private Optional<CommitDigests> decoded = Optional.empty();

  /** The physical decoder's next commit, which the walsender has not reached. */
  private Optional<Commit> ahead = Optional.empty();

  private Lsn comparedAfter = Lsn.ZERO;
  private Lsn released = Lsn.ZERO;
  private long rememberedNanos = System.nanoTime();
  private int unreported;
  private long reportedNanos = System.nanoTime();

  AuditedStream(
      Scope scope,
      PhysicalDecoding decoding,
      SlotAccess access,
      Source.Stream walsender,
      Lsn from) {
    this.decoding = decoding;
    this.access = access;
    this.walsender = walsender;
    sent = new CommitDigests(from);
    physicalScope = scope.own(new RenewableConnectionScope(new Scope()));
    prepareReader();
  }

  @Override
  public byte[] next() throws IOException, SQLException {
    if (decoded.isEmpty() && reader.isPresent() && sent.isBetweenTransactions()) {
      considerStarting(reader.get());
    }
    byte[] message = walsender.next();
    Optional<Commit> commit = sent.add(message);
    if (commit.isPresent()) {
      audit(commit.get());
    } else {
      while (decoded.isPresent() && ahead.isEmpty() && readPhysical(Duration.ZERO)) {
        // A large transaction must not pile up in the decoder's queue.
      }
      compareWhatWasNotSent(sent.position());
    }
    return message;
  }

  private void considerStarting(PhysicalReader candidate) {
    candidate.walsenderReached(sent.position());
    Optional<HandoverPolicy.Candidate> progress = candidate.progress();
    if (candidate.failure().isPresent()) {
      giveUp();
    } else if (progress.isPresent() && decoding.takeOver(sent.position(), progress.get())) {
      candidate.tookOver();
      comparedAfter = sent.position();
      decoded = Optional.of(new CommitDigests(Lsn.ZERO));
      decoded.get().start();
      sent.start();
    }
  }

  private void audit(Commit commit) throws IOException, SQLException {
    while (decoded.isPresent() && !decoded.get().position().covers(commit.lsn())) {
      compareWhatWasNotSent(commit.lsn());
      if (decoded.isPresent() && !readPhysical(HEARTBEAT_INTERVAL)) {
        walsender.release(released);
      }
    }
    if (decoded.isPresent()) {
      Optional<Commit> same = ahead.filter(it -> it.lsn().equals(commit.lsn()));
      ahead = same.isPresent() ? Optional.empty() : ahead;
      unreported += commit.whole() && !commit.byTable().isEmpty() ? 1 : 0;
      compare(commit, same.orElse(Commit.empty(commit.lsn())));
      report();
    }
  }

  /** Returns false if the decoder had no message in time, or has given up. */
  private boolean readPhysical(Duration timeout) throws IOException {
    PhysicalReader physical = reader.orElseThrow();
    byte[] message = physical.next(timeout);
    if (message != null) {
      ahead = decoded.orElseThrow().add(message).filter(it -> !comparedAfter.covers(it.lsn()));
    } else if (physical.isExhausted()) {
      giveUp();
    }
    return message != null;
  }

  private void compareWhatWasNotSent(Lsn upTo) throws SQLException {
    Optional<Commit> passed = ahead.filter(it -> upTo.covers(it.lsn()));
    if (passed.isPresent()) {
      ahead = Optional.empty();
      compare(Commit.empty(passed.get().lsn()), passed.get());
    }
  }

  /** Either decoder may be the one that is wrong, so the tables are copied again. */
  private void compare(Commit expected, Commit actual) throws SQLException {
    Optional<Set<Integer>> tables = expected.differenceFrom(actual);
    if (tables.isEmpty()) {
      return;
    }
    try (Scope scope = new Scope()) {
      Session session = access.open(scope, "audit");
      SourceObjects.announce(
          session,
          access.slot(),
          new SchemaChange.Close(
              List.copyOf(tables.get()), ClosureReason.Cause.DECODER_MISMATCH, ""));
    }
    decoding.turnOff(
        "The physical decoder's output differed from pgoutput's for the commit at %s, in the tables with the OIDs %s."
            .formatted(expected.lsn(), tables.get()));
    prepareReader();
  }

  private void giveUp() {
    PhysicalReader physical = reader.orElseThrow();
    decoding.gaveUp(
        physical.failure().orElseThrow().reason(), physical.readUpTo(), sent.position());
    prepareReader();
  }

  private void prepareReader() {
    sent.stop();
    decoded = Optional.empty();
    ahead = Optional.empty();
    Scope scope = physicalScope.renew();
    reader =
        decoding
            .walsenderStarted()
            .map(next -> PhysicalReader.start(scope, access, walsender, sent.position(), next));
  }

  @Override
  public boolean admits(WalEvent event) throws SQLException {
    return walsender.admits(event);
  }

  @Override
  public void release(Lsn lsn) throws IOException, SQLException {
    released = released.max(lsn);
    if (decoded.isPresent() && System.nanoTime() - rememberedNanos > REPORT_NANOS) {
      rememberedNanos = System.nanoTime();
      reader.orElseThrow().layoutsAt(released).ifPresent(decoding::remember);
    }
    report();
    walsender.release(lsn);
  }

  private void report() {
    if (unreported > 0 && System.nanoTime() - reportedNanos > REPORT_NANOS) {
      reportedNanos = System.nanoTime();
      decoding.audited(unreported);
      unreported = 0;
    }
  }
}
