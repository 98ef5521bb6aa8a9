package tidemark.node.io.replica.ddl;

import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ParentTable;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.task.Scope;

/**
 * Gets DDL past the readers of a table. The DDL waits for its locks with a short timeout and
 * retries, so that new readers do not queue behind it for long, and so that it always gives way
 * before a deadlock is detected.
 *
 * <p>After the limit, a second connection terminates the sessions that the DDL is waiting for, as
 * on a hot standby. That happens <em>while</em> the DDL waits, so new readers queue behind it and
 * cannot take the place of those that were terminated. The server names the blockers, so it does
 * not matter what they lock. If one may not be ended, a single server closes what it has locked.
 */
public final class ReaderEviction {
  private static final Logger LOG = LoggerFactory.getLogger(ReaderEviction.class);

  public static final String SHORT_LOCK_TIMEOUT = "SET LOCAL lock_timeout = '400ms'";

  private static final long POLL_MILLIS = 20;
  private static final long CLOSED_POLL_MILLIS = 250;

  /** A session that cannot be ended gets this many times the limit, since it costs a resync. */
  private static final int LIMITS_BEFORE_CLOSING = 3;

  /** A condition on a {@code blocker} in {@code pg_stat_activity}, and its role {@code r}. */
  private static final String MAY_END = Sql.load(ReaderEviction.class, "may-end.sql");

  private static final String UNENDABLE_LOCKS =
      Sql.template(ReaderEviction.class, "unendable-locks.sql", Map.of("may_end", MAY_END));

  private record UnendableLock(String transaction, String holder, int relation) {}

  /** Each with the time of the first try that met it. */
  private final Map<UnendableLock, Long> unendable = new HashMap<>();

  private long lastTryNanos;
  private final Database database;
  private final Duration limit;
  private OptionalLong blockedNanos = OptionalLong.empty();
  private OptionalLong elsewhereNanos = OptionalLong.empty();

  public ReaderEviction(Database database, Duration limit) {
    this.database = database;
    this.limit = limit;
  }

  /**
   * Call when the source's whole transaction has been applied. The limit starts again for the next.
   */
  public synchronized void succeeded() {
    blockedNanos = OptionalLong.empty();
    unendable.clear();
  }

  /** The relations that are not worth waiting for any longer, each with who holds it. */
  public synchronized Map<Integer, String> heldForGood() {
    Map<Integer, String> holders = new HashMap<>();
    unendable.forEach(
        (lock, sinceNanos) -> {
          if (lastTryNanos - sinceNanos >= LIMITS_BEFORE_CLOSING * limit.toNanos()) {
            holders.put(lock.relation(), lock.holder());
          }
        });
    return holders;
  }

  /** Follows {@link #blocked}, for a caller that can leave a relation {@link #heldForGood}. */
  public synchronized void noteUnendableLocks(Session session, Catalog held) throws SQLException {
    List<UnendableLock> locks =
        session.list(
            UNENDABLE_LOCKS,
            row -> new UnendableLock(row.getString(1), row.getString(2), row.getInt(3)),
            held.parents().stream().mapToInt(ParentTable::id).toArray(),
            held.parents().stream().map(Sql::name).toArray(String[]::new));
    lastTryNanos = System.nanoTime();
    unendable.keySet().retainAll(Set.copyOf(locks));
    locks.forEach(lock -> unendable.putIfAbsent(lock, lastTryNanos));
  }

  /** The limit counts from this time, at which the same change began to wait on another server. */
  public synchronized void waitedElsewhereSince(OptionalLong nanos) {
    elsewhereNanos = nanos;
  }

  /** Whether the limit has passed. */
  public synchronized boolean isDue() {
    return blockedNanos.isPresent() && (isOverLimit(blockedNanos) || isOverLimit(elsewhereNanos));
  }

  private boolean isOverLimit(OptionalLong since) {
    return since.isPresent() && System.nanoTime() - since.getAsLong() >= limit.toNanos();
  }

  /** To be held open around one try. If the limit has passed, it ends that session's blockers. */
  public Scope clearWayFor(Session session) throws SQLException {
    return clearWayFor(session, Duration.ZERO);
  }

  /** The same, but spares transactions that are younger than {@code grace}. */
  public synchronized Scope clearWayFor(Session session, Duration grace) throws SQLException {
    int pid = session.backendPid();
    Scope scope = new Scope();
    if (isDue()) {
      scope.spawn(
          "eviction", () -> endBlockers(database, scope, "SELECT " + pid, grace, POLL_MILLIS));
    }
    return scope;
  }

  /**
   * To be held open around DDL that has no lock timeout, on a server that refuses readers. They
   * have nothing to wait for there, so whoever holds up a session of this purpose for a second is
   * terminated. Such sessions must not be waiting for each other.
   */
  public static Scope clearClosedServer(Database database, String purpose) {
    String waiters =
        "SELECT pid FROM pg_stat_activity JOIN pg_locks USING (pid) WHERE datname = current_database()"
            + " AND usename = session_user AND application_name = %s AND waitstart < now() - interval '1 s'"
                .formatted(Sql.literal("tidemark " + purpose));
    Scope scope = new Scope();
    scope.spawn(
        "eviction",
        () -> {
          Thread.sleep(CLOSED_POLL_MILLIS);
          endBlockers(database, scope, waiters, Duration.ZERO, CLOSED_POLL_MILLIS);
        });
    return scope;
  }

  /** {@code waiters} selects the pids of the sessions whose way is cleared. */
  private static void endBlockers(
      Database database, Scope scope, String waiters, Duration grace, long pollMillis)
      throws InterruptedException {
    String evict =
        Sql.template(
            ReaderEviction.class,
            "evict.sql",
            Map.of(
                "waiters",
                waiters,
                "may_end",
                MAY_END,
                "grace_ms",
                Long.toString(grace.toMillis())));
    try {
      Session session = database.open(scope, "evict");
      for (; ; Thread.sleep(pollMillis)) {
        List<String> ended = session.texts(evict);
        if (!ended.isEmpty()) {
          LOG.warn(
              "terminated the readers with pid {}, which held up a schema change",
              String.join(", ", ended));
        }
      }
    } catch (SQLException e) {
      if (!scope.hasEnded()) {
        LOG.warn(
            "cannot terminate the readers that hold up a schema change: {}", Database.firstLine(e));
      }
    }
  }

  /** Call when an attempt that locks no storage has timed out on a lock. */
  public synchronized void blocked() {
    blockedNanos = OptionalLong.of(blockedNanos.orElse(System.nanoTime()));
  }

  /**
   * Call when an attempt has timed out on a lock and been rolled back. This makes an autovacuum
   * give way.
   */
  public synchronized void blocked(Session session, CatalogDiff diff) throws SQLException {
    blocked();
    Set<Integer> tables = new HashSet<>(diff.tables());
    Map<Integer, Table> before = diff.before().tablesById();
    diff.after().tables().stream()
        .filter(table -> !table.equals(before.get(table.id())))
        .forEach(table -> tables.add(table.id()));
    StorageLocks.endUpkeep(session, tables);
  }
}
