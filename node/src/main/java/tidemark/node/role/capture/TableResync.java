package tidemark.node.role.capture;

import java.io.IOException;
import java.security.SecureRandom;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.log.Lsn;
import tidemark.core.log.XidSnapshot;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ClosureReason;
import tidemark.core.schema.Table;
import tidemark.node.RateLimitedLog;
import tidemark.node.base.postgres.Database;
import tidemark.node.io.source.StoredValueCheck;
import tidemark.node.io.source.TableAlteredException;
import tidemark.node.io.source.TableResyncSource;
import tidemark.node.io.source.WriterWait;

/**
 * The state machine that resyncs and reopens one closed table. No step waits long: {@link
 * TableResyncScheduler} calls {@link #advance} on every closed table in turn, and takes those that
 * can begin, be read or reopen through that step together.
 */
final class TableResync {
  private static final Logger LOG = LoggerFactory.getLogger(TableResyncScheduler.class);
  private static final RateLimitedLog FAILURES = new RateLimitedLog(LOG);
  private static final SecureRandom RANDOM = new SecureRandom();

  private static final Duration FIRST_BACKOFF = Duration.ofMillis(100);

  /** After a conflict with the source's own DDL, which is likely to be over soon. */
  private static final Duration SHORT_BACKOFF = Duration.ofSeconds(1);

  private static final Duration LONGEST_BACKOFF = Duration.ofSeconds(20);

  /** How long a table whose rows are sent waits for the rest of its group, if readers can tell. */
  private static final Duration WAIT_FOR_GROUP = Duration.ofSeconds(2);

  /** A try awaits the holders that the last one met, so that many timeouts had several causes. */
  private static final int TIMEOUTS_OF_CONTENTION = 3;

  private static final TableResyncSource.Storage NO_STORAGE = new TableResyncSource.Storage(0, "");

  enum Step {
    /** The last try has failed. */
    BACKING_OFF,
    /**
     * Waits for the writers whose first changes capture may have read before the table was closed.
     */
    AWAITING_EARLIER_WRITERS,
    /** Waits for room in its resync worker. Beginning earlier would only defer more changes. */
    AWAITING_TURN,
    /**
     * Waits for the writers that were open when the token was set. Capture has dropped what they
     * wrote before that, so the snapshot must see them.
     */
    AWAITING_WRITERS,
    /** Waits for capture to read the token, and for its resync worker to be free. */
    READY,
    READING,
    /** A lock or a new file has ended the reading. Waits for the writers, which may truncate. */
    AWAITING_INTERRUPTERS,
    /** Waits for capture to read their commits. Only a TRUNCATE among them saves this try. */
    INTERRUPTED,
    /**
     * Waits until the queues have the rows. The logical message that reopens the table stays in the
     * WAL, so {@link ResyncRecord} notices if they lose them.
     */
    SENT,
    /** Waits for capture to read the logical message that reopens the table. */
    OPENING
  }

  /** What the steps work with. */
  record Context(
      TableResyncSource source,
      CaptureLoop captureLoop,
      ResyncRecord resyncRecord,
      TableResyncWorker small,
      TableResyncWorker large) {}

  /** When any of this changes, the cause of a failure may be gone. */
  private record Situation(Optional<Table> table, ClosureReason.Cause cause, String detail) {}

  private final int relation;
  private Step step = Step.AWAITING_EARLIER_WRITERS;
  private WriterWait writers = new WriterWait();
  private String name = "";
  private Optional<Situation> situation = Optional.empty();
  private TableResyncSource.Storage storage = NO_STORAGE;
  private Optional<TableResyncWorker> resyncWorker = Optional.empty();
  private Optional<TableTransfer> transfer = Optional.empty();

  /** It sees none of the changes that are deferred under the token. */
  private Optional<XidSnapshot> beforeBegin = Optional.empty();

  /** Why the step is {@code AWAITING_INTERRUPTERS} or {@code INTERRUPTED}. */
  private Optional<SQLException> interruption = Optional.empty();

  /** How many tries in a row could not begin for want of a lock. */
  private int lockTimeouts;

  private long token;
  private long begunNanos;
  private long sentNanos;

  /** Capture's catalog says nothing about this try until capture has read this far. */
  private Lsn announced = Lsn.ZERO;

  private String failure = "";
  private Duration backoff = Duration.ZERO;
  private long retryNanos;

  TableResync(int relation) {
    this.relation = relation;
  }

  int relation() {
    return relation;
  }

  Step step() {
    return step;
  }

  /** To be called whenever capture's catalog has changed, and still has the table closed. */
  void observe(Catalog catalog, Optional<Table> table) {
    name = table.map(Table::qualifiedName).orElseGet(() -> catalog.nameOf(relation));
    ClosureReason closure = catalog.closed().get(relation);
    Optional<Situation> now = Optional.of(new Situation(table, closure.cause(), closure.detail()));
    boolean ownDoing =
        (closure.cause() == ClosureReason.Cause.COPY_FAILED
                || closure.cause() == ClosureReason.Cause.STALE_GENERATED_VALUE)
            && situation.map(Situation::table).equals(Optional.of(table));
    if (!now.equals(situation) && !ownDoing && step.compareTo(Step.AWAITING_TURN) <= 0) {
      backoff = Duration.ZERO;
      failure = "";
      restart();
    }
    situation = now;
  }

  /** Whether it has something to do within this time. */
  boolean isDueWithin(Duration time) {
    return step != Step.BACKING_OFF || retryNanos - System.nanoTime() < time.toNanos();
  }

  boolean awaitsWriters() {
    return step == Step.AWAITING_EARLIER_WRITERS
        || step == Step.AWAITING_WRITERS
        || step == Step.AWAITING_INTERRUPTERS;
  }

  /** {@code present} must have been looked up since the last call of {@link #advance}. */
  void sawWriters(TableResyncSource source, Set<WriterWait.Writer> present) throws SQLException {
    if (writers.isOver(present)) {
      step =
          switch (step) {
            case AWAITING_WRITERS -> Step.READY;
            case AWAITING_INTERRUPTERS -> Step.INTERRUPTED;
            default -> Step.AWAITING_TURN;
          };
      if (step == Step.INTERRUPTED) {
        announced = announced.max(source.flushed());
      }
    }
  }

  /** Forgets the try that is under way. */
  void restart() {
    step = Step.AWAITING_EARLIER_WRITERS;
    writers = new WriterWait();
    storage = NO_STORAGE;
    resyncWorker = Optional.empty();
  }

  /** Fails only if the source cannot be reached. */
  void advance(Context context) throws IOException, SQLException, InterruptedException {
    if (step == Step.BACKING_OFF) {
      if (isDueWithin(Duration.ZERO)) {
        restart();
      }
    } else if (step == Step.READING) {
      collect(context);
    } else if (step == Step.INTERRUPTED) {
      if (context.captureLoop().read().covers(announced) && !skipRowsIfTruncated(context)) {
        failed(context, interruption.orElseThrow());
      }
    } else if (step.compareTo(Step.AWAITING_TURN) > 0
        && context.captureLoop().read().covers(announced)
        && !context.captureLoop().catalog().isResyncing(relation, token)
        && !skipRowsIfTruncated(context)) {
      backOff("", SHORT_BACKOFF);
    }
  }

  /** Returns whether a TRUNCATE has left nothing but the deferred changes to replay. */
  private boolean skipRowsIfTruncated(Context context) {
    Catalog catalog = context.captureLoop().catalog();
    if (!catalog.isResyncing(relation, Catalog.afterTruncate(token))) {
      return false;
    }
    token = Catalog.afterTruncate(token);
    transfer =
        Optional.of(new TableTransfer(catalog.table(relation).orElseThrow(), token, storage));
    transfer.get().outcome().complete(new TableTransfer.Sent(beforeBegin.orElseThrow(), announced));
    sent(context);
    return true;
  }

  private void sent(Context context) {
    sentNanos = System.nanoTime();
    context.captureLoop().liftHold(); // An empty table has sent no piece.
    step = Step.SENT;
  }

  /** If it is this table's turn, chooses its {@link #token}, which the caller has to announce. */
  boolean prepareToBegin(Context context) throws SQLException {
    return prepareToBegin(context, () -> false);
  }

  private boolean prepareToBegin(Context context, BooleanSupplier mayWaitOn) throws SQLException {
    if (step != Step.AWAITING_TURN || resyncWorker.filter(TableResyncWorker::isFull).isPresent()) {
      return false;
    }
    try {
      Optional<TableResyncSource.Storage> known = resyncWorker.map(chosen -> storage);
      storage =
          (isContended()
                  ? context.source().storageOfContended(relation, known, mayWaitOn)
                  : context.source().storageOf(relation))
              .orElse(NO_STORAGE);
      resyncWorker =
          Optional.of(TableResyncWorker.isLarge(storage) ? context.large() : context.small());
      if (resyncWorker.get().isFull()) {
        return false;
      }
      token = 1 + (RANDOM.nextLong() >>> 2);
      begunNanos = System.nanoTime();
      context.source().recordNames(context.captureLoop().catalog(), relation);
      context.source().prepare(relation);
      beforeBegin = Optional.of(context.source().transactions());
      resyncWorker.get().admit(storage.bytes());
      return true;
    } catch (SQLException e) {
      failedToBegin(context, e);
      return false;
    }
  }

  /** Whether one transaction after another has its lock, so that it has to queue for that. */
  boolean isContended() {
    return lockTimeouts >= TIMEOUTS_OF_CONTENTION;
  }

  /** In a group, a contended table would keep the others locked while it queues. */
  void beginAlone(Context context, BooleanSupplier mayWaitOn) throws SQLException {
    if (prepareToBegin(context, mayWaitOn)) {
      try {
        begun(context.source().beginContended(relation, token, mayWaitOn));
      } catch (SQLException e) {
        failedToBegin(context, e);
      }
    }
  }

  long token() {
    return token;
  }

  long tableBytes() {
    return storage.bytes();
  }

  boolean hasFailedBefore() {
    return !failure.isEmpty();
  }

  void begun(Lsn commit) {
    announced = commit;
    lockTimeouts = 0;
    step = Step.AWAITING_WRITERS;
    writers = new WriterWait();
  }

  void failedToBegin(Context context, SQLException cause) throws SQLException {
    if (Database.isUnavailable(cause)) {
      throw cause;
    }
    lockTimeouts = Database.isLockWait(cause) ? lockTimeouts + 1 : 0;
    failed(context, cause);
    if (TableResyncSource.wasQueuing(cause)) {
      // A try that awaited the holder would come too late again, behind the next one.
      step = Step.AWAITING_TURN;
    }
  }

  /** Whether this resync has begun, and needs only that worker to send its rows. */
  boolean waitsFor(TableResyncWorker other) {
    return step == Step.READY && resyncWorker.equals(Optional.of(other));
  }

  /** {@code catalog} is the one that capture had once it had read so far, or a later one. */
  boolean hasTokenIn(Catalog catalog, Lsn read) {
    return read.covers(announced) && catalog.isResyncing(relation, token);
  }

  /** The caller has to give the transfer to the table's worker. */
  TableTransfer beginReading(Catalog catalog) {
    transfer =
        Optional.of(new TableTransfer(catalog.table(relation).orElseThrow(), token, storage));
    step = Step.READING;
    return transfer.get();
  }

  /** Whether queues that are durable up to this LSN have all its rows. */
  boolean isQueuedBy(Lsn queued) {
    return step == Step.SENT && queued.covers(announced);
  }

  /** Each commit that reopens tables stops all workers, so a group's tables try to share one. */
  boolean awaitsItsGroup() {
    TableResyncWorker worker = resyncWorker.orElseThrow();
    return worker.reading().contains(transfer.orElseThrow())
        && (worker.holdsAllSites() || System.nanoTime() - sentNanos < WAIT_FOR_GROUP.toNanos());
  }

  Lsn rowsEnd() {
    return announced;
  }

  SchemaChange.Open open(long queues, Lsn rowsEnd) {
    return new SchemaChange.Open(
        relation, token, transfer.orElseThrow().outcome().join().snapshot(), queues, rowsEnd);
  }

  void opening(Lsn commit) {
    announced = commit;
    step = Step.OPENING;
    LOG.info(
        "resynced {} rows of {} in {} ms",
        transfer.orElseThrow().rows(),
        name,
        Duration.ofNanos(System.nanoTime() - begunNanos).toMillis());
  }

  private void collect(Context context) throws IOException, SQLException, InterruptedException {
    CompletableFuture<TableTransfer.Sent> sent = transfer.orElseThrow().outcome();
    if (!sent.isDone() || skipRowsIfTruncated(context)) {
      return;
    }
    try {
      announced = announced.max(sent.get().lastPiece());
      sent(context);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof PieceSender.OvertakenException) {
        backOff("", SHORT_BACKOFF);
      } else if (e.getCause() instanceof PieceSender.StalledException stalled) {
        stopDeferring(context);
        backoff = LONGEST_BACKOFF;
        backOff(
            "the resync was abandoned and will start over, because " + stalled.getMessage(),
            LONGEST_BACKOFF);
      } else if (e.getCause() instanceof CopyRowParser.TooManyValuesException tooLarge) {
        failed(context, new SQLException(tooLarge.getMessage(), "54000", tooLarge));
      } else if (e.getCause() instanceof SQLException conflict
          && (Database.isLockWait(conflict) || conflict instanceof TableAlteredException)) {
        interruption = Optional.of(conflict);
        writers = new WriterWait();
        step = Step.AWAITING_INTERRUPTERS;
      } else if (e.getCause() instanceof SQLException refused) {
        failed(context, refused);
      } else {
        throw new IOException("while resyncing " + name + ": " + e.getCause(), e.getCause());
      }
    }
  }

  /** A lasting failure goes into the catalog, where the status and {@code resync} find it. */
  private void failed(Context context, SQLException cause) throws SQLException {
    String reason = String.valueOf(cause.getMessage()).replaceFirst("(?s)\\s+Where: .*", "");
    // 42P01: the table was dropped or renamed. A reader that was terminated to let another
    // statement proceed looks as if the source were unreachable.
    if (Database.isLockWait(cause)
        || Database.isUnavailable(cause)
        || Set.of("40001", "42P01").contains(cause.getSQLState())) {
      stopDeferring(context);
      backOff(reason, SHORT_BACKOFF);
      return;
    }
    boolean news =
        closure(context)
            .filter(
                now ->
                    now.token() != Catalog.STALE
                        || (now.cause() != ClosureReason.Cause.UNSUPPORTED
                            && !now.detail().equals(reason)))
            .isPresent();
    if (news) {
      ClosureReason.Cause why =
          cause instanceof StoredValueCheck.MismatchException mismatch
              ? mismatch.closure()
              : ClosureReason.Cause.COPY_FAILED;
      context.source().announce(new SchemaChange.Close(List.of(relation), why, reason));
    }
    backOff(reason, LONGEST_BACKOFF);
  }

  /**
   * Withdraws the token, so that the table's changes are dropped and no longer pile up on the
   * replica.
   */
  private void stopDeferring(Context context) throws SQLException {
    Optional<ClosureReason> copying = closure(context).filter(now -> now.token() != Catalog.STALE);
    if (copying.isPresent()) {
      context
          .source()
          .announce(
              new SchemaChange.Close(
                  List.of(relation), copying.get().cause(), copying.get().detail()));
    }
  }

  private Optional<ClosureReason> closure(Context context) {
    return Optional.ofNullable(context.captureLoop().catalog().closed().get(relation));
  }

  private void backOff(String reason, Duration longest) {
    Duration next = backoff.isZero() ? FIRST_BACKOFF : backoff.multipliedBy(3);
    backoff = next.compareTo(longest) < 0 ? next : longest;
    retryNanos = System.nanoTime() + backoff.toNanos();
    step = Step.BACKING_OFF;
    failure = reason;
    if (!reason.isEmpty() && longest.equals(LONGEST_BACKOFF)) {
      FAILURES.warn(name + " stays closed to readers: " + reason);
    }
  }

  /** What an operator should know about it now. Empty if that is nothing. */
  String note() {
    if (awaitsWriters() && !writers.describe().isEmpty()) {
      return "%s will be resynced once the open transactions that write to it have ended: %s"
          .formatted(name, writers.describe());
    } else if (step == Step.READING) {
      return "resyncing %s: %,d rows, %d%%"
          .formatted(name, transfer.orElseThrow().rows(), transfer.orElseThrow().percent());
    } else if (step == Step.SENT) {
      return "resyncing %s: all %,d rows are sent, and the table reopens once they are durable"
          .formatted(name, transfer.orElseThrow().rows());
    }
    return failure.isEmpty() ? "" : name + " stays closed to readers: " + failure;
  }
}
