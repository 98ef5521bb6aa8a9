package tidemark.node.command.verify;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.collect.PastSnapshot;

/**
 * Checks that a look-up on a copy finds the rows that a scan finds. Each value that a table has for
 * an index's keys is looked up once, so this notices a lost entry, and also an order that a new
 * version of a collation has broken. It needs no extension.
 */
record IndexCheck(ComparedDatabase copy) {
  private static final String INDEXES = Sql.load(IndexCheck.class, "indexes.sql");

  /** A statement gets the usual network timeout for each so many bytes of its table. */
  private static final long BYTES_PER_TIMEOUT = 512 << 20;

  /** Sorted values are looked up in the index's order. */
  private static final String PLANS = "SET LOCAL enable_sort = on; SET LOCAL enable_hashagg = off";

  /** {@code IS NULL} would also be true of a composite value whose fields are all null. */
  private static final String IS_NULL = "IS NOT DISTINCT FROM NULL";

  private record Index(String name, String table, String predicate, List<String> keys, long bytes) {
    /** Which keys are null, as a string of 0 and 1. Each such pattern needs its own look-up. */
    String pattern() {
      return each(i -> "((%s) %s)::int::text".formatted(keys.get(i), IS_NULL), " || ");
    }

    /** No index can serve these conditions. A key may fail for a row outside the predicate. */
    String scan(String condition) {
      return "FROM ONLY %s WHERE ctid >= '(0,0)' AND CASE WHEN %s THEN %s END"
          .formatted(table, predicate, condition);
    }

    String countOfWrongLookUps(String nulls) {
      String lookUp =
          each(
              i ->
                  "(%s) %s"
                      .formatted(keys.get(i), nulls.charAt(i) == '1' ? IS_NULL : "= _tm_key" + i),
              " AND ");
      return """
          SELECT count(*) FROM (SELECT %s, count(*) AS _tm_rows %s GROUP BY %s) scanned
          WHERE _tm_rows <> (SELECT count(*) FROM ONLY %s WHERE %s AND (%s))
          """
          .formatted(
              each(i -> keys.get(i) + " AS _tm_key" + i, ", "),
              scan("%s = '%s'".formatted(pattern(), nulls)),
              each(i -> Integer.toString(i + 1), ", "),
              table,
              lookUp,
              predicate);
    }

    private String each(IntFunction<String> part, String separator) {
      return IntStream.range(0, keys.size()).mapToObj(part).collect(Collectors.joining(separator));
    }
  }

  /** A sentence for each damaged index of the table's storage. */
  List<String> damage(Table table) throws SQLException {
    List<Index> indexes =
        copy.inNewSnapshot(
            session ->
                session.list(
                    INDEXES,
                    row ->
                        new Index(
                            row.getString(1),
                            row.getString(2),
                            row.getString(3),
                            List.of((String[]) row.getArray(4).getArray()),
                            row.getLong(5)),
                    (Object) PastSnapshot.relations(table).toArray(String[]::new)));
    List<String> found = new ArrayList<>();
    for (Index index : indexes) {
      long wrong =
          index.bytes() == 0 ? 0 : copy.inNewSnapshot(session -> wrongLookUps(session, index));
      if (wrong > 0) {
        found.add(
            "the index tidemark_data.%s on %s finds other rows than its table has, for %d of its values"
                .formatted(index.name(), copy.name(), wrong));
      }
    }
    return found;
  }

  private static long wrongLookUps(Session session, Index index) throws SQLException {
    Duration usual = ComparedDatabase.NETWORK_TIMEOUT;
    session.withNetworkTimeout(
        usual.multipliedBy(Math.min(1000, 1 + index.bytes() / BYTES_PER_TIMEOUT)));
    session.execute(PLANS);
    long wrong = 0;
    for (String nulls :
        lines(session, "SELECT DISTINCT " + index.pattern() + " " + index.scan("true"))) {
      String query = index.countOfWrongLookUps(nulls);
      if (usesIndex(session, query, index)) {
        wrong += Long.parseLong(lines(session, query).get(0));
      }
    }
    session.withNetworkTimeout(usual);
    return wrong;
  }

  /** Otherwise no reader's look-up would use it, and this one could scan once for each value. */
  private static boolean usesIndex(Session session, String query, Index index) throws SQLException {
    session.execute("SAVEPOINT planning");
    try {
      List<String> plan = lines(session, "EXPLAIN " + query);
      return plan.stream().anyMatch(line -> line.contains(index.name()))
          && plan.stream().anyMatch(line -> line.contains("Index Cond"));
    } catch (SQLException e) {
      if (!Database.isRejection(e)) {
        throw e;
      }
      session.execute("ROLLBACK TO planning"); // Its type has no "=".
      return false;
    }
  }

  /** Not as a prepared statement: an expression may hold a question mark. */
  private static List<String> lines(Session session, String query) throws SQLException {
    try (Statement statement = session.connection().createStatement()) {
      statement.setEscapeProcessing(false);
      try (ResultSet rows = statement.executeQuery(query)) {
        List<String> lines = new ArrayList<>();
        while (rows.next()) {
          lines.add(rows.getString(1));
        }
        return lines;
      }
    }
  }
}
