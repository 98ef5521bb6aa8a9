package tidemark.node.io.source;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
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

  private static final String WRITTEN =
      "SELECT pg_current_wal_insert_lsn()::text, clock_timestamp()::text";

  /** Where the WAL ended, and the source's time just afterwards. */
  private record Written(Lsn lsn, String time) {}

  private final Database database;
  private final Source.Slot slot;
  private final BacklogPlanner backlogPlanner;
  private final StandbySnapshotRequester standbySnapshots = new StandbySnapshotRequester();
  private volatile Scope connection = new Scope();
  private volatile boolean closed;
  private volatile Lsn confirmable = Lsn.ZERO;
  private Optional<Written> nextConfirmable = Optional.empty();
  private Optional<Session> cachedSession = Optional.empty();
  private long openedNanos;

  /**
   * Where the WAL ended at the last look; nothing if this session has failed to {@link
   * #forceWalFlush}.
   */
  private Optional<Lsn> walEnd = Optional.empty();

  SourceHealthWatch(Database database, Source.Slot slot, BacklogPlanner backlogPlanner) {
    this.backlogPlanner = backlogPlanner;
    this.database = database;
    this.slot = slot;
  }

  @Override
  public Optional<Problem> poll() throws SQLException {
    if (cachedSession.isPresent() && System.nanoTime() - openedNanos < KEEP_NANOS) {
      try {
        return poll(cachedSession.get());
      } catch (SQLException e) {
        // It may be only this session that was ended.
      }
    }
    cachedSession = Optional.empty();
    connection.close();
    connection = new Scope();
    if (closed) {
      close(); // Its owner has closed the earlier scope, not this one.
    }
    try {
      cachedSession =
          Optional.of(
              database
                  .open(connection, "watch")
                  .withNetworkTimeout(PostgresSource.NETWORK_TIMEOUT));
      openedNanos = System.nanoTime();
      walEnd = Optional.of(Lsn.ZERO);
      return poll(cachedSession.get());
    } catch (SQLException e) {
      if (Database.isUnavailable(e) || Thread.currentThread().isInterrupted()) {
        throw e;
      }
      confirmable = Lsn.MAX; // A changed password must not fill the source's disk.
      return Optional.of(database.cannotUse(e));
    }
  }

  private Optional<Problem> poll(Session session) throws SQLException {
    try {
      PostgresSource.released(session, slot);
    } catch (ConfigException e) {
      throw e.asRetryable();
    }
    // The source may count a confirmation as a standby's, so later commits wait for the next poll.
    Written written =
        session
            .first(WRITTEN, row -> new Written(Lsn.parse(row.getString(1)), row.getString(2)))
            .orElseThrow();
    List<Problem> obstacles = session.problems(PostgresSource.CHECK_READING);
    if (!obstacles.isEmpty()) {
      throw new ProblemException(obstacles);
    }
    allowConfirming(session, written);
    forceWalFlush(session);
    if (walEnd.isPresent()) {
      standbySnapshots.addIfDue(session, walEnd.get());
    }
    return session.problems(RISKS, slot.name()).stream().findFirst();
  }

  /**
   * A commit that waits for a named standby must not be confirmed either: if the setting then came
   * to match capture, the source would acknowledge it.
   */
  private void allowConfirming(Session session, Written now) throws SQLException {
    if (session.text("SHOW synchronous_standby_names").isEmpty()) {
      confirmable = now.lsn();
    } else if (nextConfirmable.isPresent()) {
      Written earlier = nextConfirmable.get();
      if (session.queryBoolean(
          "SELECT " + slot.name() + ".waits_for_standby(?::timestamptz)", earlier.time())) {
        return;
      }
      confirmable = earlier.lsn();
    }
    nextConfirmable = Optional.of(now);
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
  public boolean isFarBehind(Lsn read) throws SQLException {
    return cachedSession.isPresent()
        && backlogPlanner.isFarBehind(cachedSession.get(), slot.name(), read);
  }

  @Override
  public void close() {
    closed = true;
    connection.close();
  }
}
