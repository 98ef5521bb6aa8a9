package tidemark.node.io.source;

import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.core.capture.ReadLimit;
import tidemark.core.log.Lsn;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.task.Scope;

/**
 * Detects what the WAL does not show: a disabled event trigger, a slot at risk, a setting that
 * forbids reading, and a shutdown. A source that is shutting down waits until its WAL has been
 * read, so a throttled reader must disconnect. Its session also asks for {@link
 * StandbySnapshotRequester}.
 */
final class SourceHealthWatch implements Source.Watch, AutoCloseable {
  /** A "smart" shutdown waits for every session to end, so this one is not kept for ever. */
  private static final long KEEP_NANOS = Duration.ofMinutes(1).toNanos();

  private static final String RISKS = Sql.load(SourceHealthWatch.class, "check-slot.sql");

  private static final String FORCE_WAL_FLUSH =
      Sql.load(SourceHealthWatch.class, "force-wal-flush.sql");

  /** Every role sees these. A transaction keeps its id for as long as it waits for a standby. */
  private static final String OPEN_TRANSACTIONS =
      "SELECT backend_xid::text FROM pg_stat_activity WHERE backend_xid IS NOT NULL"
          + " UNION ALL SELECT transaction::text FROM pg_prepared_xacts";

  /** A new capture has to decode all that is kept, and the slot must stay far from its limit. */
  private static final String SPARE_WAL =
      "SELECT least(pg_size_bytes('256MB'), CASE WHEN most >= 0 THEN most / 4 END)"
          + " FROM pg_size_bytes(current_setting('max_slot_wal_keep_size')) most";

  /** Where the WAL ended, and the transactions that were open just afterwards. */
  private record Written(Lsn lsn, List<String> open) {}

  private interface Noting {
    void on(Session session) throws SQLException;
  }

  private final Database database;
  private final Source.Slot slot;
  private final BacklogPlanner backlogPlanner;
  private final DecodingMemory memory;
  private final StandbySnapshotRequester standbySnapshots = new StandbySnapshotRequester();
  private volatile Scope connection = new Scope();
  private volatile Scope connecting = new Scope();
  private volatile boolean closed;
  private volatile Lsn confirmable = Lsn.ZERO;
  private volatile long spareWalBytes;
  private volatile Lsn read = Lsn.ZERO;
  private volatile Lsn released = Lsn.ZERO;
  private volatile ReadLimit readLimit = ReadLimit.NONE;
  private Optional<Written> nextConfirmable = Optional.empty();
  private Optional<Session> cachedSession = Optional.empty();
  private long openedNanos;

  /**
   * Where the WAL ended at the last look; nothing if this session has failed to {@link
   * #forceWalFlush}.
   */
  private Optional<Lsn> walEnd = Optional.empty();

  SourceHealthWatch(
      Database database, Source.Slot slot, BacklogPlanner backlogPlanner, DecodingMemory memory) {
    this.memory = memory;
    this.backlogPlanner = backlogPlanner;
    this.database = database;
    this.slot = slot;
  }

  @Override
  public synchronized Optional<Problem> poll() throws SQLException {
    if (cachedSession.isPresent() && System.nanoTime() - openedNanos < KEEP_NANOS) {
      try {
        return poll(cachedSession.get());
      } catch (SQLException e) {
        // It may be only this session that was ended.
      }
    }
    try {
      return poll(reconnect(Map.of()));
    } catch (SQLException e) {
      if (Database.isUnavailable(e) || Thread.currentThread().isInterrupted()) {
        connection.close();
        throw e;
      }
      pollAlthoughRefused();
      return Optional.of(database.cannotUse(e));
    }
  }

  /**
   * Capture cannot go on without this watch. The last session outlives a change of password, and a
   * walsender does not count against {@code max_connections}.
   */
  private void pollAlthoughRefused() throws SQLException {
    if (cachedSession.isPresent()) {
      try {
        poll(cachedSession.get());
        return;
      } catch (SQLException e) {
        // It has been ended.
      }
    }
    poll(reconnect(PostgresSource.REPLICATION));
  }

  /** The last session stays if the source gives no other. */
  private Session reconnect(Map<String, String> driverSettings) throws SQLException {
    connecting = new Scope();
    if (closed) {
      close(); // Its owner has closed the earlier scope, not this one.
    }
    try {
      cachedSession =
          Optional.of(
              database
                  .open(connecting, "watch", driverSettings)
                  .withNetworkTimeout(PostgresSource.NETWORK_TIMEOUT));
    } catch (SQLException e) {
      connecting.close();
      throw e;
    }
    connection.close();
    connection = connecting;
    openedNanos = System.nanoTime();
    walEnd = Optional.of(Lsn.ZERO);
    return cachedSession.get();
  }

  private Optional<Problem> poll(Session session) throws SQLException {
    try {
      PostgresSource.released(session, slot);
    } catch (ConfigException e) {
      throw e.asRetryable();
    }
    // The source may count a confirmation as a standby's, so later commits wait for the next poll.
    Lsn written = session.lsn("SELECT pg_current_wal_insert_lsn()::text");
    List<Problem> obstacles = session.problems(PostgresSource.CHECK_READING);
    if (!obstacles.isEmpty()) {
      throw new ProblemException(obstacles);
    }
    allowConfirming(session, written);
    spareWalBytes = session.number(SPARE_WAL);
    if (readLimit.isHalfUsedBy(read)) {
      raiseReadLimit(session);
    }
    forceWalFlush(session);
    memory.poll(session, slot.name());
    if (walEnd.isPresent()) {
      standbySnapshots.addIfDue(session, walEnd.get());
    }
    return session.problems(RISKS, slot.name()).stream().findFirst();
  }

  /**
   * A commit that waits for a named standby must not be confirmed either: if the setting then came
   * to match capture, the source would acknowledge it. Not every role can see who waits, so all
   * that were open must have ended. Their WAL is kept in any case.
   */
  private void allowConfirming(Session session, Lsn written) throws SQLException {
    if (session.text("SHOW synchronous_standby_names").isEmpty()) {
      confirmable = written;
      return;
    }
    List<String> open = session.texts(OPEN_TRANSACTIONS);
    if (nextConfirmable.isPresent()) {
      if (!Collections.disjoint(nextConfirmable.get().open(), open)) {
        return;
      }
      confirmable = confirmable.max(nextConfirmable.get().lsn());
    }
    nextConfirmable = Optional.of(new Written(written, open));
  }

  /**
   * Someone may be waiting for the LSN at which the WAL ends. On an idle source that can lie in a
   * record which nothing flushes, or just past a page's header, so that it would not be sent.
   */
  private void forceWalFlush(Session session) throws SQLException {
    try {
      if (walEnd.isPresent()) {
        walEnd = Optional.of(session.lsn(FORCE_WAL_FLUSH, walEnd.get().toString()));
      }
    } catch (SQLException e) {
      if (Database.isUnavailable(e)) {
        throw e;
      }
      // It is a standby, or our role may not write messages. The next commit will do as well.
      walEnd = Optional.empty();
    }
  }

  @Override
  public Lsn confirmable() {
    return confirmable;
  }

  @Override
  public long spareWalBytes() {
    return spareWalBytes;
  }

  /** Mostly a poll has raised the limit in time. */
  @Override
  public void allowReading(Lsn lsn) throws SQLException {
    read = read.max(lsn);
    if (!readLimit.limit().covers(lsn)) {
      write(this::raiseReadLimit);
    }
  }

  @Override
  public void allowReleasing(Lsn lsn) throws SQLException {
    if (!released.covers(lsn)) {
      write(session -> new SourceNotes(session, slot).raise(SourceNotes.Note.RELEASED, lsn));
      released = lsn;
    }
  }

  private synchronized void write(Noting noting) throws SQLException {
    try {
      noting.on(cachedSession.orElseThrow());
    } catch (SQLException e) {
      poll(); // It may be only the session that was ended.
      noting.on(cachedSession.orElseThrow());
    }
  }

  private void raiseReadLimit(Session session) throws SQLException {
    ReadLimit next = readLimit.next(read, System.nanoTime());
    Lsn expected = readLimit.limit();
    Lsn found =
        new SourceNotes(session, slot).raise(SourceNotes.Note.READ_LIMIT, next.limit(), expected);
    SlotProblems.checkNoted(found, expected);
    readLimit = next;
  }

  @Override
  public synchronized boolean isFarBehind(Lsn read) throws SQLException {
    return cachedSession.isPresent()
        && backlogPlanner.isFarBehind(cachedSession.get(), slot.name(), read);
  }

  @Override
  public void close() {
    closed = true;
    connecting.close();
    connection.close();
  }
}
