package tidemark.node.io.replica.versions.collect;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.versions.storage.TableLayout;

/**
 * Keeps readers fast beside an undo table that holds many versions for cut-offs. It gets
 * statistics, without which the planner takes a key for a two-hundredth of it. And it gets an index
 * on {@code _tm_to}, by which a scan of a later state passes those versions over.
 */
final class LargeUndo {
  private static final long ANALYZED_FROM_ROWS = 5000;
  private static final long INDEXED_FROM_ROWS = 30_000;
  private static final String PREFIX = "_tm_kept_";

  private final Session session;

  /** By the table's id, how many versions it kept when its undo was last analyzed. */
  private final Map<Integer, Long> analyzedAt = new HashMap<>();

  LargeUndo(Session session) {
    this.session = session;
  }

  /** The index is not worth building for a pin, so it takes a cut-off that {@code lasts}. */
  void tend(TableLayout layout, long keptRows, boolean lasts) throws SQLException {
    Table table = layout.table();
    if (keptRows >= Math.max(ANALYZED_FROM_ROWS, 2 * analyzedAt.getOrDefault(table.id(), 0L))
        && !table.columns().isEmpty()) {
      // Not the bounds: the planner would then see that the index excludes nothing at the oldest
      // cut-off.
      session.execute("ANALYZE (SKIP_LOCKED) %s (%s)".formatted(layout.undo(), Sql.columns(table)));
      analyzedAt.put(table.id(), keptRows);
    }
    if (lasts && keptRows >= INDEXED_FROM_ROWS) {
      session.call(
          "INSERT INTO tidemark_data.pending_indexes SELECT ?, name, true, 'btree (_tm_to)' FROM CAST(? AS text) name"
              + " WHERE to_regclass('tidemark_data.' || name) IS NULL ON CONFLICT DO NOTHING",
          table.id(),
          PREFIX + table.oid());
    }
  }

  /** Call this while there is no cut-off. Every replaced row costs an entry in such an index. */
  void dropIndexes() throws SQLException {
    analyzedAt.clear();
    session.call("DELETE FROM tidemark_data.pending_indexes WHERE name ^@ ?", PREFIX);
    // One in a pass, since it waits for that table's readers.
    for (String index :
        session.texts(
            "SELECT oid::regclass FROM pg_class WHERE relname ~ '^"
                + PREFIX
                + "' AND relkind = 'i' AND relnamespace = 'tidemark_data'::regnamespace ORDER BY random() LIMIT 1")) {
      session.execute("DROP INDEX CONCURRENTLY IF EXISTS " + index);
    }
  }
}
