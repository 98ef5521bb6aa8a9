package tidemark.node.io.replica.versions.collect;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import tidemark.node.base.postgres.Session;

/**
 * What the server has counted of one table of the storage, a second or so ago.
 *
 * @param rows the live ones
 * @param bytes without its indexes and TOAST table
 * @param plannedRows how many rows the planner takes it to have had when it was last measured
 */
record TableStatistics(
    long oid,
    long inserts,
    long updates,
    long deletes,
    long rows,
    long bytes,
    int fillfactor,
    long scans,
    boolean seemsEmpty,
    long plannedRows,
    long changedSinceAnalyze,
    long deadRows,
    long toastBytes) {

  private static final String ALL =
      """
      SELECT relname, pg_stat_get_tuples_inserted(oid), pg_stat_get_tuples_updated(oid), pg_stat_get_tuples_deleted(oid),
             pg_stat_get_live_tuples(oid), relpages * 8192::int8, substring(reloptions::text FROM 'fillfactor=(\\d+)')::int,
             pg_stat_get_numscans(oid), relpages > 1 AND reltuples < relpages, oid,
             greatest(reltuples, 0)::int8, pg_stat_get_mod_since_analyze(oid), pg_stat_get_dead_tuples(oid),
             (SELECT relpages * 8192::int8 FROM pg_class WHERE oid = c.reltoastrelid)
      FROM pg_class c WHERE relnamespace = 'tidemark_data'::regnamespace AND relkind = 'r'
      """;

  long pages() {
    return bytes / 8192;
  }

  static Map<String, TableStatistics> byName(Session session) throws SQLException {
    Map<String, TableStatistics> all = new HashMap<>();
    session.list(
        ALL,
        row ->
            all.put(
                row.getString(1),
                new TableStatistics(
                    row.getLong(10),
                    row.getLong(2),
                    row.getLong(3),
                    row.getLong(4),
                    row.getLong(5),
                    row.getLong(6),
                    row.getInt(7),
                    row.getLong(8),
                    row.getBoolean(9),
                    row.getLong(11),
                    row.getLong(12),
                    row.getLong(13),
                    row.getLong(14))));
    return all;
  }
}
