package tidemark.node.io.replica.versions.collect;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import tidemark.node.base.postgres.Session;

/**
 * Watches for a reader's old snapshot, which keeps vacuum from removing any version of any row.
 *
 * <p>An update that finds no room on its page adds an entry to the key's index, and the uniqueness
 * check then visits all the earlier entries. That cost grows with the square of such moves. So
 * while the snapshot lasts, tables whose rows move get a lower fillfactor: the more room they have
 * needed, the lower.
 */
final class OldSnapshotWatch {
  /** As in table.sql. */
  static final int USUAL_FILLFACTOR = 85;

  /**
   * PostgreSQL prunes a page whose free space is below the fillfactor's, or below a tenth. So one
   * that was filled as usual is pruned after each update, but with this only after several.
   */
  private static final int SELDOM_PRUNING_FILLFACTOR = 90;

  private static final int PASSES_UNTIL_LONG = 3;
  private static final long MIN_UPDATES = 10_000;

  /**
   * Inserted rows would get the same free space and not use it, so updates must dominate by this
   * ratio.
   */
  private static final int UPDATES_FOR_EACH_INSERT = 4;

  private static final String OLDEST_SNAPSHOT =
      """
      SELECT backend_xmin FROM pg_stat_activity
      WHERE datname = current_database() AND backend_xmin IS NOT NULL AND usesysid IS NOT NULL AND pid <> pg_backend_pid()
      ORDER BY age(backend_xmin) DESC LIMIT 1
      """;

  private Optional<String> horizon = Optional.empty();
  private Map<String, TableStatistics> atStart = Map.of();

  /** Each table's statistics in the first pass that saw it, or the last before any update. */
  private final Map<String, TableStatistics> firstSeen = new HashMap<>();

  private int passes;

  /** Call once in each pass of the {@link OldVersionCollector}. */
  void observe(Session session, Map<String, TableStatistics> statistics) throws SQLException {
    Optional<String> before = horizon;
    horizon = session.first(OLDEST_SNAPSHOT, row -> row.getString(1));
    passes = horizon.isPresent() && horizon.equals(before) ? passes + 1 : 0;
    atStart = passes == 0 ? statistics : atStart;
    firstSeen.keySet().retainAll(statistics.keySet());
    statistics.forEach(
        (name, now) ->
            firstSeen.merge(
                name,
                now,
                (then, unused) -> then.oid() == now.oid() && now.updates() > 0 ? then : now));
  }

  /**
   * Whether the oldest snapshot is the same as in the last pass, so that a vacuum would free
   * nothing.
   */
  boolean isUnchanged() {
    return passes > 0;
  }

  /**
   * The fillfactor for the table. The space that it leaves empty is never much more than the dead
   * versions have taken already.
   */
  int fillfactor(String table, TableStatistics now) {
    TableStatistics then = atStart.getOrDefault(table, now);
    if (passes < PASSES_UNTIL_LONG || !isMostlyUpdated(then, now)) {
      TableStatistics first = firstSeen.get(table);
      // A new collector has counted nothing yet, and must not alter all tables back.
      boolean stays =
          now.fillfactor() == SELDOM_PRUNING_FILLFACTOR
              && now.inserts() - first.inserts() < MIN_UPDATES + now.updates() - first.updates();
      return stays || isMostlyUpdated(first, now) ? SELDOM_PRUNING_FILLFACTOR : USUAL_FILLFACTOR;
    }
    long updates = now.updates() - then.updates();
    return updates < now.rows() ? 50 : updates < 3 * now.rows() ? 25 : 10;
  }

  private static boolean isMostlyUpdated(TableStatistics then, TableStatistics now) {
    return now.updates() - then.updates()
        >= MIN_UPDATES + UPDATES_FOR_EACH_INSERT * (now.inserts() - then.inserts());
  }
}
