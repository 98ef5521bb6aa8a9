package tidemark.node.replica.collect;

import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import tidemark.node.postgres.Session;
import tidemark.node.postgres.Sql;

/**
 * Cuts back an undo table that a stall, a batch or an old snapshot has stretched: readers scan its
 * empty pages too, and each vacuum its whole index.
 *
 * <p>Vacuum's own truncation never gets its lock from a busy table. So the few live rows are copied
 * to a new file, which old snapshots cannot tell. Everyone waits meanwhile, so it is done only when
 * there is little to copy and no long reader to wait for.
 */
final class Compaction {
  private static final long LEAST_BYTES = 64 << 20;
  private static final int MOST_ROWS = 200_000;
  private static final int PAGES_FOR_EACH_USED = 4;
  private static final long LONG_READER_MILLIS = 20;
  private static final long PAUSE_NANOS = Duration.ofSeconds(10).toNanos();

  private static final String IS_SPARSE =
      """
      SELECT count(*) < %2$d AND count(DISTINCT page) * %3$d * 8192 < pg_relation_size('%1$s')
      FROM (SELECT (ctid::text::point)[0] AS page FROM %1$s LIMIT %2$d) live
      """;

  private static final String KEY_INDEX =
      "SELECT relname FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indrelid = ?::regclass AND relname !~ '^index_'";

  private final Session session;
  private long triedNanos = System.nanoTime() - PAUSE_NANOS;

  Compaction(Session session) {
    this.session = session;
  }

  void trim(String undo, TableStatistics statistics) throws SQLException, InterruptedException {
    if (statistics.bytes() < LEAST_BYTES
        || System.nanoTime() - triedNanos < PAUSE_NANOS
        || hasLongReader(undo)) {
      return;
    }
    boolean sparse = session.holds(IS_SPARSE.formatted(undo, MOST_ROWS, PAGES_FOR_EACH_USED));
    if (sparse && hasLongReader(undo)) {
      return;
    }
    triedNanos = System.nanoTime();
    if (sparse && PastSnapshot.keepOut(session)) {
      rewrite(undo);
    }
  }

  private void rewrite(String undo) throws SQLException {
    try {
      // By the index, however the planner would price it: a scan would read the empty pages.
      session.execute("SET lock_timeout = '100ms'; SET seq_page_cost = 1000");
      Optional<String> index = session.first(KEY_INDEX, row -> row.getString(1), undo);
      session.execute(
          index
              .map(name -> "CLUSTER " + undo + " USING " + Sql.name(name))
              .orElse("VACUUM FULL " + undo));
    } finally {
      session.execute(
          Collector.PATIENCE + "; RESET seq_page_cost; SELECT pg_advisory_unlock_all()");
    }
  }

  private boolean hasLongReader(String undo) throws SQLException, InterruptedException {
    List<String> before = readers(undo);
    Thread.sleep(LONG_READER_MILLIS);
    return !Collections.disjoint(before, readers(undo));
  }

  private List<String> readers(String undo) throws SQLException {
    return session.texts(
        "SELECT virtualtransaction FROM pg_locks WHERE relation = ?::regclass AND mode <> 'RowExclusiveLock'",
        undo);
  }
}
