package tidemark.node.base.postgres;

import java.sql.SQLException;
import java.util.List;

/**
 * A table's pages, split into pieces that can be read in parallel. A piece keeps its bounds while
 * the table grows.
 *
 * @param tableBytes the table's size including TOAST, which lies outside these pages
 */
public record PageRanges(long count, int perPiece, long tableBytes) {
  private static final int MAX_PER_PIECE = 4096;

  /** About 30 ms of work. */
  private static final int PAGES_PER_DELETE = 512;

  /** The pages from {@code first} up to, but not including, {@code end}. */
  public record Range(long first, long end) {
    public String condition() {
      return between(first, end);
    }

    public boolean canBeHalved() {
      return end - first > 1;
    }

    public List<Range> halves() {
      long middle = (first + end) / 2;
      return List.of(new Range(first, middle), new Range(middle, end));
    }
  }

  /** {@code table} is a name, or an OID in digits. */
  public static PageRanges of(Session session, String table) throws SQLException {
    return ofAll(session, List.of(table)).get(0);
  }

  /** The same for each of them, in their order. */
  public static List<PageRanges> ofAll(Session session, List<String> tables) throws SQLException {
    return session.list(
        "SELECT pg_relation_size(t), pg_table_size(t), current_setting('block_size')::int"
            + " FROM unnest(?::text[]) WITH ORDINALITY given(name, n), regclassin(name::cstring) t ORDER BY n",
        row -> of(row.getLong(1), row.getLong(2), row.getInt(3)),
        (Object) tables.toArray(String[]::new));
  }

  /** If most bytes are in TOAST, even a few pages are much work, so the pieces are made smaller. */
  private static PageRanges of(long heapBytes, long tableBytes, int pageBytes) {
    long ratio = tableBytes < (64 << 20) ? 1 : tableBytes / Math.max(1, heapBytes);
    int perPiece = ratio < 4 ? MAX_PER_PIECE : ratio < 64 ? 256 : 16;
    return new PageRanges(heapBytes / pageBytes, perPiece, tableBytes);
  }

  /** How many pages the table has now. One that is dropped while this waits for it has no size. */
  public static long countOf(Session session, String table) throws SQLException {
    return session
        .first(
            "SELECT size / current_setting('block_size')::int FROM pg_relation_size(?::regclass) size WHERE size IS NOT NULL",
            row -> row.getLong(1),
            table)
        .orElseThrow(() -> new SQLException("table " + table + " has been dropped", "42P01"));
  }

  /**
   * The condition that a row lies on a page from {@code first} up to, but not including, {@code
   * end}.
   */
  public static String between(long first, long end) {
    return "ctid >= '(%d,0)' AND ctid < '(%d,0)'".formatted(first, end);
  }

  /**
   * Deletes from page {@code first} on, in short transactions. While one is open no page of any
   * table can be pruned, so updates would soon find no room on theirs, and need new index entries.
   */
  public static void deleteInSteps(Session session, String table, long first, String condition)
      throws SQLException {
    long end = countOf(session, table);
    for (long page = first; page < end; page += PAGES_PER_DELETE) {
      session.execute(
          "DELETE FROM %s WHERE %s AND %s"
              .formatted(table, between(page, page + PAGES_PER_DELETE), condition));
    }
  }

  public int pieces() {
    return (int) (count / perPiece) + 1;
  }

  public long bytes(int piece) {
    long pages = Math.max(0, Math.min(perPiece, count - first(piece)));
    return pages * (tableBytes / Math.max(1, count));
  }

  public Range range(int piece) {
    return new Range(first(piece), first(piece + 1));
  }

  /** Numbers the row at this {@code ctid} within its piece. Full pages give dense numbers. */
  public int place(long page, int item) {
    return item * perPiece + (int) (page % perPiece);
  }

  private long first(int piece) {
    return (long) piece * perPiece;
  }
}
