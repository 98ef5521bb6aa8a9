package tidemark.core.wal;

import java.util.List;
import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.core.source.SourceEvent;
import tidemark.core.wal.tuple.Lz4Decompressor;
import tidemark.core.wal.tuple.RowPrinter;
import tidemark.core.wal.tuple.SourceLayouts;
import tidemark.core.wal.tuple.UndecodableWalException;
import tidemark.core.wal.tuple.UndecodableWalException.Reason;

/**
 * Decodes the physical WAL into the events that a walsender with {@code pgoutput} would send:
 * protocol version 2, with streaming and logical messages. For one thread only.
 *
 * <p>The caller alternates between {@link #feed} and calling {@link #poll} until that returns null.
 * At any doubt, {@code poll} throws before the commit in question, and a walsender can go on from
 * {@link #decodedUpTo}. Transactions that were being streamed are then void, as after any restart.
 *
 * <p>If the doubt is only a schema change, the caller may instead {@link #resume} with new layouts.
 * Those were read later than the change, and may include further ones. So the decoder withholds its
 * output until it has read the WAL up to them, and has seen that no such change concerns that
 * output.
 */
public final class WalDecoder {
  /** A transaction is streamed once it has this much. */
  private static final int FIRST_BLOCK_BYTES = 1 << 20;

  /** Later blocks are small, since other transactions' commits wait behind them. */
  private static final int LATER_BLOCK_BYTES = 256 << 10;

  /** Above this total for all open transactions, the largest is streamed. */
  private static final int MAX_BUFFERED_BYTES = 32 << 20;

  private static final int MAX_WITHHELD_BYTES = 32 << 20;

  // Operations of the transaction resource manager.
  private static final int COMMIT = 0x00;
  private static final int PREPARE = 0x10;
  private static final int ABORT = 0x20;
  private static final int COMMIT_PREPARED = 0x30;
  private static final int ABORT_PREPARED = 0x40;
  private static final int ASSIGNMENT = 0x50;
  private static final int INVALIDATIONS = 0x60;

  /** The standby resource manager's list of running transactions, and its oldest ID. */
  private static final int RUNNING_TRANSACTIONS = 0x10;

  private static final int OLDEST_RUNNING_OFFSET = 16;

  private final WalFormat format;
  private final WalRecordReader reader;
  private final StartPositionCheck startCheck;
  private final OpenTransactions transactions;
  private final ChangeDecoder changes;
  private final EventWriter output = new EventWriter();
  private final RowPrinter printer;
  private final long deliverAfter;
  private LayoutIndex layouts;
  private long decodedUpTo;
  private long lastLayoutChange;
  private long unchangedAfter = Long.MAX_VALUE;
  private Lsn layoutsHoldSince = Lsn.MAX;

  /** Why decoding has stopped, or null. */
  private UndecodableWalException undecodable;

  /** The commit at which decoding waits for new layouts, or null. */
  private LayoutChange awaitedChange;

  /** While output is withheld, what the ended transactions in it wrote; otherwise null. */
  private WriteSet withheld;

  /**
   * The layouts must not include any schema change that commits after {@code deliverAfter}. That is
   * certain if it is not below their {@code readAt}; otherwise see {@link #lastLayoutChange} and
   * {@link #requireUnchangedAfter}.
   *
   * @param readFrom the start of a record, at or before the first record of every transaction that
   *     commits after {@code deliverAfter}. A logical slot's {@code restart_lsn} is such an LSN.
   * @param deliverAfter commits that end at or below this LSN are skipped
   * @param largestRowBytes a larger row, TOAST value or logical message is a doubt
   * @throws UndecodableWalException if {@code readFrom} is later than the layouts
   */
  public WalDecoder(
      SourceLayouts layouts,
      Lz4Decompressor lz4,
      Lsn readFrom,
      Lsn deliverAfter,
      int largestRowBytes) {
    this(layouts, lz4, readFrom, deliverAfter, largestRowBytes, true);
  }

  /**
   * A decoder that prints no row, and serves only to find the {@link #lastLayoutChange}. It must
   * not be fed beyond the layouts' {@code readAt}.
   */
  public static WalDecoder forScan(
      SourceLayouts layouts, Lz4Decompressor lz4, Lsn readFrom, int largestRowBytes) {
    return new WalDecoder(layouts, lz4, readFrom, layouts.readAt(), largestRowBytes, false);
  }

  private WalDecoder(
      SourceLayouts layouts,
      Lz4Decompressor lz4,
      Lsn readFrom,
      Lsn deliverAfter,
      int largestRowBytes,
      boolean printsRows) {
    this.layouts = new LayoutIndex(layouts);
    this.deliverAfter = deliverAfter.bits();
    decodedUpTo = deliverAfter.bits();
    format = WalFormat.of(layouts.server().majorVersion());
    reader = new WalRecordReader(layouts.server(), readFrom, largestRowBytes);
    startCheck = new StartPositionCheck(layouts, readFrom);
    SourceLayouts.Snapshot snapshot = layouts.snapshot();
    Lsn readAt = layouts.readAt();
    boolean snapshotIsPast = deliverAfter.covers(readAt);
    transactions =
        new OpenTransactions(
            xid ->
                !printsRows
                    || (snapshotIsPast && !reader.hasReached(readAt) && snapshot.sees(xid)));
    changes = new ChangeDecoder(transactions, largestRowBytes);
    printer = new RowPrinter(lz4, largestRowBytes);
  }

  /**
   * For layouts that are known to equal those at {@code lsn}, which lies between {@code readFrom}
   * and {@code deliverAfter}. Any schema change after it is then a doubt, also one that is not
   * delivered: the layouts may be the same again only because a later change undid it.
   */
  public void requireUnchangedAfter(Lsn lsn) {
    unchangedAfter = lsn.bits();
  }

  /**
   * Gives the decoder the next piece of WAL, of any size. The array must stay as it is until {@link
   * #poll} has returned null, and no other piece may be fed before that.
   */
  public void feed(long lsn, byte[] bytes, int from, int to) {
    reader.feed(lsn, bytes, from, to);
  }

  /**
   * Returns the next event, or null if that takes more WAL.
   *
   * @throws UndecodableWalException at a doubt, and at every later call
   */
  public SourceEvent poll() {
    PendingEvent next = pollUnprinted();
    try {
      return next == null ? null : next.print(printer);
    } catch (UndecodableWalException e) {
      undecodable = e;
      throw e;
    }
  }

  /**
   * As {@link #poll}, for a caller that prints the rows itself, and stops at one that it cannot.
   */
  public PendingEvent pollUnprinted() {
    if (undecodable != null) {
      throw undecodable;
    }
    try {
      while (withheld != null || output.isEmpty()) {
        if (withheld == null) {
          decodedUpTo = Math.max(decodedUpTo, reader.recordEnd());
        } else if (reader.hasReached(layouts.layouts().readAt())) {
          withheld = null;
          continue;
        } else if (output.queuedBytes() > MAX_WITHHELD_BYTES) {
          throw stale(
              "The WAL is too far behind the layouts that were read after a schema change.");
        }
        if (!reader.advance()) {
          return null;
        }
        decode(reader.record());
      }
    } catch (UndecodableWalException e) {
      undecodable = e;
      throw e;
    }
    return output.poll();
  }

  /**
   * Every commit up to this LSN has been returned by {@link #poll}. After {@code poll} has returned
   * null or thrown, no later commit has.
   */
  public Lsn decodedUpTo() {
    return new Lsn(Math.max(decodedUpTo, output.lastCommitPolled()));
  }

  /**
   * The last commit read so far that may have changed the layouts, or zero. A decoder that has read
   * up to the layouts' {@code readAt} thus shows from where on they hold.
   */
  public Lsn lastLayoutChange() {
    return new Lsn(lastLayoutChange);
  }

  /**
   * The present layouts are right from this LSN up to {@link #decodedUpTo}. It is {@link Lsn#MAX}
   * until a commit has been delivered with them.
   */
  public Lsn layoutsHoldSince() {
    return layoutsHoldSince;
  }

  /** Whether the doubt that {@link #poll} threw may be resolved by {@link #resume}. */
  public boolean canResume() {
    return awaitedChange != null;
  }

  /**
   * Goes on with layouts that were read after the doubt. Returns false if they do not include the
   * schema change yet, since a commit is in the WAL before snapshots see it.
   *
   * @throws UndecodableWalException if a walsender must decode that commit after all
   */
  public boolean resume(SourceLayouts newLayouts) {
    LayoutIndex next = new LayoutIndex(newLayouts);
    LayoutChange change = awaitedChange;
    if (!next.includes(change.commit())) {
      return false;
    }
    awaitedChange = null;
    OpenTransaction author = transactions.findOrBegin(change.commit().xid());
    if (!newLayouts.server().equals(layouts.layouts().server())
        || (isDelivered(change.commit()) && !author.writes().isPublishedAlikeIn(next))) {
      throw undecodable;
    }
    for (OpenTransaction open : transactions.all()) {
      // Locks keep writers away from a table that is altered, but not from types or publications.
      WriteSet writes = open.writes();
      if ((change.anyTable() && writes.hasTables())
          || (change.publications() && (writes.truncates() || !writes.isPublishedAlikeIn(next)))) {
        open.markUndecodable(open.xid(), openAcrossChange());
      }
    }
    if (withheld == null) {
      withheld = new WriteSet();
    }
    // If the new layouts include later changes, they cannot prove that a file was unpublished.
    withheld.addAll(author.writes().unpublishedOnly());
    layouts = next;
    layoutsHoldSince = Lsn.MAX;
    output.forgetDescriptions();
    finishCommit(author, change.commit());
    undecodable = null;
    return true;
  }

  private void decode(WalRecord record) {
    startCheck.account(record.xid());
    if (record.topLevelXid() != 0) {
      startCheck.account(record.topLevelXid());
      transactions.assign(record);
    }
    switch (record.resourceManager()) {
      case WalRecord.HEAP -> {
        changes.heap(record, layouts);
        streamIfLarge(record.xid());
      }
      case WalRecord.HEAP2 -> {
        if (changes.heap2(record, layouts)) {
          catalogRewritten(record);
        }
        streamIfLarge(record.xid());
      }
      case WalRecord.LOGICAL_MESSAGE -> {
        changes.logicalMessage(record, layouts);
        streamIfLarge(record.xid());
      }
      case WalRecord.TRANSACTION -> transactionRecord(record);
      case WalRecord.STANDBY -> {
        if (record.info() == RUNNING_TRANSACTIONS) {
          startCheck.runningTransactions(record);
          abortCrashed(record.mainInt32(OLDEST_RUNNING_OFFSET));
        }
      }
      case WalRecord.DATABASE -> databaseRecord(record);
      default -> requireIrrelevant(record);
    }
  }

  /** Each names its database first. One for ours is a move, which changes most tables' files. */
  private void databaseRecord(WalRecord record) {
    if (record.mainInt32(0) == layouts.database()) {
      noteLayoutChange(record.end());
      if (record.end() > deliverAfter) {
        throw stale("The database was moved to another tablespace.");
      }
    }
  }

  /** An extension's resource manager may log rows in its own way. */
  private void requireIrrelevant(WalRecord record) {
    int manager = record.resourceManager();
    if (manager >= WalRecord.FIRST_CUSTOM
        ? record.database() == layouts.database() && layouts.isWatched(record.file())
        : manager > format.lastResourceManager()) {
      throw record.unsupported("belongs to the unknown resource manager " + manager);
    }
  }

  private void streamIfLarge(int xid) {
    OpenTransaction transaction = transactions.find(xid);
    if (transaction != null
        && transaction.changeBytes()
            >= (transaction.isStreamed() ? LATER_BLOCK_BYTES : FIRST_BLOCK_BYTES)) {
      output.stream(transaction);
    }
    while (transactions.memory().changes > MAX_BUFFERED_BYTES) {
      output.stream(transactions.largest());
    }
  }

  /** Writes to a catalog are recognized by its file, which the layouts know for one moment only. */
  private void catalogRewritten(WalRecord record) {
    transactions.all().forEach(OpenTransaction::assumeAnyCatalog);
    if (record.start() >= layouts.layouts().readAt().bits()) {
      return;
    }
    // The layouts may name the new file, so any schema change up to here may have gone unnoticed.
    noteLayoutChange(record.end());
    if (record.end() > deliverAfter) {
      throw stale("A system catalog was rewritten just before the layouts were read.");
    }
    for (OpenTransaction open : transactions.all()) {
      if (open.writes().hasTables() || open.writes().hasUnpublished()) {
        open.markUndecodable(open.xid(), openAcrossChange());
      }
    }
  }

  private void transactionRecord(WalRecord record) {
    switch (record.operation()) {
      case COMMIT, COMMIT_PREPARED ->
          commit(TransactionEnd.parse(record, format, layouts.database()));
      case ABORT, ABORT_PREPARED -> abort(TransactionEnd.parse(record, format, layouts.database()));
      case PREPARE, ASSIGNMENT, INVALIDATIONS -> {} // The commit record repeats what matters.
      default -> throw record.unsupported("is an unknown kind of transaction record");
    }
  }

  private void commit(TransactionEnd commit) {
    OpenTransaction transaction = transactions.findOrBegin(commit.xid());
    if (transaction.xid() != commit.xid()) {
      throw reader.record().malformed("commits a savepoint on its own");
    }
    for (int subXid : commit.subXids()) {
      OpenTransaction owner = transactions.find(subXid);
      if (owner != null && owner != transaction) {
        transaction.catalogs().addAll(owner.catalogs());
        transaction.markUndecodable(
            commit.xid(), reader.record().unsupported("commits changes from before the start"));
        discard(owner);
      }
    }
    startCheck.account(commit.xid());
    if (isDelivered(commit)) {
      startCheck.requireAllAccounted();
      Optional<UndecodableWalException> reason = transaction.failureAt(commit);
      if (reason.isPresent()) {
        throw reason.get();
      }
    } else if (commit.changedCatalogs() && startCheck.mayHaveBegunEarlier(commit.xid())) {
      transaction.wroteCatalog(null);
      transaction.assumeAnyCatalog();
    }
    LayoutChange.of(commit, transaction.catalogs(), layouts)
        .ifPresent(change -> layoutsChanged(change, transaction));
    if (withheld != null) {
      withheld.addAll(transaction.writes());
    } else if (isDelivered(commit) && commit.lsn() < layoutsHoldSince.bits()) {
      layoutsHoldSince = new Lsn(commit.lsn());
    }
    finishCommit(transaction, commit);
  }

  /** Throws unless decoding can go on with the present layouts. */
  private void layoutsChanged(LayoutChange change, OpenTransaction author) {
    TransactionEnd commit = change.commit();
    noteLayoutChange(commit.lsn());
    String what = "The commit at " + new Lsn(commit.lsn()) + " changed the schema";
    if (!layouts.includes(commit)) {
      if (isDelivered(commit) && change.mayAlterRows(author.writes())) {
        throw stale(what + " and wrote rows that the change may concern.");
      }
      awaitedChange = change;
      throw stale(what + ".");
    }
    // What came before this commit was decoded with the layouts from after it.
    if (isDelivered(commit)
        && (withheld == null || change.mayAlter(withheld) || change.mayAlter(author.writes()))) {
      throw stale(what + " before the layouts were read.");
    }
    for (OpenTransaction open : transactions.all()) {
      if (open != author && change.mayAlter(open.writes())) {
        open.markUndecodable(open.xid(), openAcrossChange());
      }
    }
  }

  private void noteLayoutChange(long lsn) {
    lastLayoutChange = lsn;
    if (lsn > unchangedAfter && lsn <= deliverAfter) {
      throw stale("The schema changed at " + new Lsn(lsn) + ", after its digest was taken.");
    }
  }

  private void finishCommit(OpenTransaction transaction, TransactionEnd commit) {
    if (isDelivered(commit)) {
      output.commit(transaction, commit);
      transactions.remove(transaction);
    } else {
      discard(transaction);
    }
  }

  private void abort(TransactionEnd abort) {
    startCheck.account(abort.xid());
    abort(abort.xid(), abort);
    // A savepoint that has written no record itself is known only by its children.
    for (int subXid : abort.subXids()) {
      abort(subXid, abort);
    }
  }

  private void abort(int xid, TransactionEnd abort) {
    OpenTransaction transaction = transactions.find(xid);
    if (transaction == null) {
      return;
    } else if (abort.xid() - transaction.xid() <= 0) {
      discard(transaction);
    } else if (transactions.rollBack(transaction, abort.xid())) {
      output.abort(transaction.xid(), abort.xid());
    }
  }

  /** A crash ends transactions without an abort record. */
  private void abortCrashed(int oldestRunning) {
    for (OpenTransaction transaction : List.copyOf(transactions.all())) {
      if (transaction.xid() - oldestRunning < 0) {
        discard(transaction);
      }
    }
  }

  private void discard(OpenTransaction transaction) {
    if (transaction.isStreamed()) {
      output.abort(transaction.xid(), transaction.xid());
    }
    transactions.remove(transaction);
  }

  private boolean isDelivered(TransactionEnd commit) {
    return commit.lsn() > deliverAfter;
  }

  private static UndecodableWalException openAcrossChange() {
    return stale("A transaction was open across a schema change that may concern its rows.");
  }

  private static UndecodableWalException stale(String detail) {
    return new UndecodableWalException(Reason.STALE_LAYOUTS, detail);
  }
}
