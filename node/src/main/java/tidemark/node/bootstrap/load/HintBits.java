package tidemark.node.bootstrap.load;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import tidemark.node.base.postgres.PageRanges;
import tidemark.node.base.postgres.Session;

/**
 * Reads a table's pages just behind the loads that fill it, so that PostgreSQL sets their hint bits
 * early.
 *
 * <p>The first reader of a row marks it as committed. If that were left to the index build, every
 * page would be written a second time and, with checksums, written to the WAL in full. Done at
 * once, it costs only the read: the page has not yet been written to disk or checkpointed.
 */
final class HintBits {
  private final String table;

  /** Where the table ended when each running load began. */
  private final List<Long> starts = new ArrayList<>();

  private long readUpTo = -1;

  HintBits(String table) {
    this.table = table;
  }

  /** Returns what to pass to {@link #follow}. */
  long begin(Session session) throws SQLException {
    long start = PageRanges.countOf(session, table);
    synchronized (this) {
      starts.add(start);
      readUpTo = readUpTo < 0 ? start : readUpTo;
    }
    return start;
  }

  /** Call after a load has committed. Reads up to the page where the oldest running load began. */
  void follow(Session session, long start) throws SQLException {
    long end = PageRanges.countOf(session, table);
    long from;
    long to;
    synchronized (this) {
      starts.remove(Long.valueOf(start));
      from = readUpTo;
      to = Math.max(from, starts.stream().reduce(end, Math::min));
      readUpTo = to;
    }
    if (to > from) {
      session.execute(
          "SELECT count(*) FROM ONLY %s WHERE %s".formatted(table, PageRanges.between(from, to)));
    }
  }
}
