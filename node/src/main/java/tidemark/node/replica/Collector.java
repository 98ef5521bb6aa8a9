package tidemark.node.replica;

import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Table;
import tidemark.node.postgres.Database;
import tidemark.node.postgres.Session;
import tidemark.node.task.Scope;

/**
 * Removes what lies at or below the consistent LSN, and keeps the planner's statistics fresh.
 *
 * <p>It needs no grace period: a snapshot that sees its delete also sees that LSN. Only shards keep
 * versions longer, for heads that read at an earlier LSN.
 */
public final class Collector {
  private static final long PAUSE_MILLIS = 1000;

  /**
   * Readers scan an undo table's empty pages too, so one that a burst has stretched is cut back.
   */
  private static final long SHRINK_ABOVE_BYTES = 64 << 20;

  private static final int ROUNDS_HELD_BACK = 30;

  private static final long ANALYZE_AFTER_WRITES = 1000;

  private static final String FIRST_ROW = "(0,0)";

  private static final String OLDEST_SNAPSHOT =
      """
      SELECT backend_xmin FROM pg_stat_activity
      WHERE datname = current_database() AND backend_xmin IS NOT NULL AND usesysid IS NOT NULL AND pid <> pg_backend_pid()
      ORDER BY age(backend_xmin) DESC LIMIT 1
      """;

  /** How far each may be collected, beside the copy's own consistent LSN. */
  public record Bounds(Lsn versions, Lsn handovers) {}

  private record Statistics(long inserts, long writes, long rows, long bytes) {}

  private final Session session;
  private final Revisions revisions;

  /** For each table that is known to be empty, its count of inserts at that time. */
  private final Map<String, Long> emptyAt = new HashMap<>();

  private final Map<String, Statistics> analyzedAt = new HashMap<>();
  private final Deque<Lsn> recent = new ArrayDeque<>();
  private final Map<String, String> firstLive = new HashMap<>();
  private Map<String, Statistics> statistics = Map.of();
  private Optional<String> horizon = Optional.empty();
  private boolean pinned;

  public Collector(Scope scope, Replica replica) throws SQLException, UnbuiltException {
    session = replica.open(scope, "collect");
    session.execute(
        "SET synchronous_commit = off; SET lock_timeout = '1s'; SET client_min_messages = error;"
            + " SET synchronize_seqscans = off; SET max_parallel_workers_per_gather = 0");
    revisions = new Revisions(session);
  }

  public void run(Supplier<Bounds> allowed) throws SQLException, InterruptedException {
    Revisions.Entry revision = revisions.latest();
    for (List<?> last = List.of(); ; ) {
      long started = System.nanoTime();
      Lsn consistent = new Installation(session).consistent().orElse(Lsn.ZERO);
      Bounds bounds = allowed.get();
      Lsn versions = bounds.versions().min(unwanted(consistent));
      pinned = isPinned();
      List<?> state = List.of(consistent, versions, bounds.handovers(), pinned);
      if (!state.equals(last)) {
        last = state;
        emptyAt.values().removeIf(inserts -> inserts < 0);
        // Before the deletes, so that a snapshot which misses a version also refuses those who need
        // it.
        session.call(
            "UPDATE tidemark_data.shard SET collected = greatest(collected, ?)", versions.bits());
        if (!pinned) {
          session.execute("VACUUM (SKIP_LOCKED) tidemark.consistent, tidemark_data.channel");
        }
      }
      Optional<Revisions.Entry> newer = revisions.latestAfter(revision.number());
      if (newer.isPresent()) {
        revision = newer.get();
        emptyAt.clear();
        firstLive.clear();
        analyzedAt.keySet().removeIf(name -> !statistics.containsKey(name));
      }
      sweep(versions, bounds.handovers());
      statistics = readStatistics();
      collect("inserted", versions);
      collect("handover", bounds.handovers().min(consistent));
      collect("fragment", bounds.handovers().min(consistent));
      for (Table table : revision.catalog().tables()) {
        Layout layout = new Layout(table);
        // A barrier may have renamed or retired it a moment ago.
        if (statistics.containsKey(layout.name("undo"))) {
          collect(layout.name("undo"), versions);
          analyze(layout);
        }
      }
      // Collecting never takes more than half a core.
      Thread.sleep(
          Math.max(PAUSE_MILLIS, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - started)));
    }
  }

  /** Stays back while a {@link PastSnapshot} waits for its LSN, but never far. */
  private Lsn unwanted(Lsn consistent) throws SQLException {
    recent.addLast(consistent);
    if (recent.size() > ROUNDS_HELD_BACK) {
      recent.removeFirst();
    }
    return PastSnapshot.isWanted(session) ? recent.getFirst() : consistent;
  }

  private void sweep(Lsn retired, Lsn forgotten) throws SQLException {
    try {
      revisions.sweep(retired, forgotten);
    } catch (SQLException e) {
      rethrowUnlessLocked(e);
    }
  }

  private void collect(String name, Lsn bound) throws SQLException {
    Statistics now = statistics.get(name);
    long known = emptyAt.getOrDefault(name, Long.MAX_VALUE);
    if (known == now.inserts() || known < 0) {
      return;
    }
    String table = "tidemark_data." + name;
    // While nothing can be removed the table grows at its end, and the rest need not be read again.
    String from = pinned ? firstLive.getOrDefault(name, FIRST_ROW) : FIRST_ROW;
    String rest = pinned ? "%s WHERE ctid >= '%s'".formatted(table, from) : table + " WHERE true";
    tolerateLock("DELETE FROM " + rest + " AND _tm_to <= " + bound.bits());
    if (!pinned) {
      boolean shrink = now.bytes() > SHRINK_ABOVE_BYTES;
      tolerateLock("VACUUM (SKIP_LOCKED, INDEX_CLEANUP ON, TRUNCATE %s) %s".formatted(shrink, table));
    }
    Optional<String> left = firstRow(rest);
    firstLive.put(name, left.orElse(from));
    // What is left lies above the bound, or is yet to be vacuumed: -1 has it wait for a change.
    emptyAt.put(name, left.isEmpty() && !pinned ? now.inserts() : -1);
  }

  private Optional<String> firstRow(String rows) throws SQLException {
    try {
      return session.first("SELECT ctid FROM " + rows + " LIMIT 1", row -> row.getString(1));
    } catch (SQLException e) {
      rethrowUnlessLocked(e);
      return Optional.of(FIRST_ROW);
    }
  }

  /** Whether the oldest snapshot is that of the last round, so that a vacuum would free nothing. */
  private boolean isPinned() throws SQLException {
    Optional<String> before = horizon;
    horizon = session.first(OLDEST_SNAPSHOT, row -> row.getString(1));
    return horizon.isPresent() && horizon.equals(before);
  }

  /** Autovacuum never analyzes an inheritance parent, and that is what readers' plans rest on. */
  private void analyze(Layout layout) throws SQLException {
    Statistics now = statistics.get(layout.name("current"));
    Statistics then = analyzedAt.computeIfAbsent(layout.name("current"), name -> now);
    if (Math.abs(now.writes() - then.writes()) > ANALYZE_AFTER_WRITES + 2 * then.rows()) {
      tolerateLock("ANALYZE (SKIP_LOCKED) " + layout.versions());
      analyzedAt.put(layout.name("current"), now);
    }
  }

  private Map<String, Statistics> readStatistics() throws SQLException {
    Map<String, Statistics> all = new HashMap<>();
    session.list(
        "SELECT relname, pg_stat_get_tuples_inserted(oid), pg_stat_get_tuples_updated(oid)"
            + " + pg_stat_get_tuples_deleted(oid), pg_stat_get_live_tuples(oid), relpages * 8192::int8"
            + " FROM pg_class WHERE relnamespace = 'tidemark_data'::regnamespace AND relkind = 'r'",
        row ->
            all.put(
                row.getString(1),
                new Statistics(
                    row.getLong(2),
                    row.getLong(2) + row.getLong(3),
                    row.getLong(4),
                    row.getLong(5))));
    return all;
  }

  /**
   * One table that is locked, or that a barrier has just retired, must not keep the others from
   * being collected.
   */
  private void tolerateLock(String statement) throws SQLException {
    try {
      session.execute(statement);
    } catch (SQLException e) {
      rethrowUnlessLocked(e);
    }
  }

  private static void rethrowUnlessLocked(SQLException failure) throws SQLException {
    if (!Database.isLockWait(failure) && !"42P01".equals(failure.getSQLState())) {
      throw failure;
    }
  }
}
