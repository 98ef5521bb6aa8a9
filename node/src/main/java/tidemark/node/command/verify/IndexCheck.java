package tidemark.node.command.verify;

import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.RestrictedTableReader;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.postgres.TableAccess;
import tidemark.node.io.replica.site.SiteLayout;
import tidemark.node.io.replica.storage.TrustedNames;

/**
 * Checks that a look-up on a copy finds the rows that a scan finds. Each value that a table has for
 * an index's keys is looked up once, so this notices a lost entry, and also an order that a new
 * version of a collation has broken. It needs no extension. Only B-tree and hash can find just one
 * value. GIN, GiST and SP-GiST are scanned as a whole, which notices the rows that they have lost.
 *
 * <p>No query can name its index. If the planner prefers another, the table's other indexes are
 * marked invalid in a transaction that is rolled back, so that no other session sees that.
 */
record IndexCheck(ComparedDatabase copy, SiteLayout layout) {
  private static final String INDEXES = Sql.load(IndexCheck.class, "indexes.sql");

  /** A statement gets the usual network timeout for each so many bytes of its table. */
  private static final long BYTES_PER_TIMEOUT = 512 << 20;

  /** Sorted values are looked up in the index's order. */
  private static final String PLANS = "SET LOCAL enable_sort = on; SET LOCAL enable_hashagg = off";

  private static final String HIDE_OTHERS =
      "UPDATE pg_index SET indisvalid = false WHERE indrelid = ?::regclass AND indexrelid <> ?::int8::oid AND indisvalid";

  /** {@code IS NULL} would also be true of a composite value whose fields are all null. */
  private static final String IS_NULL = "IS NOT DISTINCT FROM NULL";

  /** By operator class, a condition for which GIN reads all of a key's entries. */
  private static final Map<String, String> ALL_OF_GIN =
      Map.of(
          "array_ops", "@> '{}'",
          "jsonb_ops", "@? '$'",
          "jsonb_path_ops", "@? '$'",
          "tsvector_ops", "@@ 'a | !a'");

  /** A sentence for each index that is damaged, and for each that may be so unnoticed. */
  record Findings(List<String> damaged, List<String> unread) {}

  /** {@code isComplete}: the planner has used the index for each of the queries. */
  private record Reading(long wrong, boolean isComplete) {}

  private record Index(
      String name,
      String table,
      String predicate,
      List<String> keys,
      long bytes,
      List<String> classes,
      String method,
      List<String> equalities,
      long oid,
      boolean canHideOthers,
      List<String> exactTypes,
      String schema) {
    Index on(String relation) {
      return new Index(
          name,
          relation,
          predicate,
          keys,
          bytes,
          classes,
          method,
          equalities,
          oid,
          canHideOthers,
          exactTypes,
          schema);
    }

    /** The check of all that is parsed again. */
    String requireTrusted() {
      return TrustedNames.in(predicate + " " + String.join(" ", keys))
          + each(i -> TrustedNames.inComparison(equalities.get(i), exactTypes.get(i)), "");
    }

    boolean findsSingleValues() {
      return method.equals("btree") || method.equals("hash");
    }

    /** Conditions that together lead to every row of the index. */
    List<String> wholeScans() {
      List<String> conditions = new ArrayList<>();
      for (int i = 0; i < keys.size(); i++) {
        if (method.equals("gin") && ALL_OF_GIN.containsKey(classes.get(i))) {
          conditions.add("(%s) %s".formatted(keys.get(i), ALL_OF_GIN.get(classes.get(i))));
        } else if (method.equals("gist") || method.equals("spgist")) {
          conditions.add("(%s) IS NOT NULL".formatted(keys.get(i)));
          conditions.add("(%s) IS NULL".formatted(keys.get(i)));
        }
      }
      return conditions;
    }

    String countOfWrongRows(String condition) {
      return "SELECT abs((SELECT count(*) %s) - (SELECT count(*) FROM ONLY %s WHERE %s AND (%s)))"
          .formatted(scan(condition), table, condition, predicate);
    }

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
                      .formatted(
                          keys.get(i),
                          nulls.charAt(i) == '1' ? IS_NULL : equalities.get(i) + " _tm_key" + i),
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

  Findings check(Table table) throws SQLException {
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
                            row.getLong(5),
                            List.of((String[]) row.getArray(6).getArray()),
                            row.getString(7),
                            List.of((String[]) row.getArray(8).getArray()),
                            row.getLong(9),
                            row.getBoolean(10),
                            List.of((String[]) row.getArray(11).getArray()),
                            row.getString(12)),
                    (Object) layout.storageOf(table).holders().toArray(String[]::new)));
    Findings findings = new Findings(new ArrayList<>(), new ArrayList<>());
    for (Index index : indexes.stream().filter(each -> each.bytes() > 0).toList()) {
      Reading reading = copy.asTrial(session -> read(session, index, false));
      if (reading.wrong() == 0 && !reading.isComplete() && index.canHideOthers()) {
        reading = copy.asTrial(session -> read(session, index, true));
      }
      String subject =
          "the %s index %s.%s on %s, of table %s, "
              .formatted(
                  index.method(), index.schema(), index.name(), copy.name(), table.qualifiedName());
      if (reading.wrong() > 0) {
        findings
            .damaged()
            .add(
                subject
                    + "finds other rows than its table has, in %d cases"
                        .formatted(reading.wrong()));
      } else if (!reading.isComplete()) {
        findings.unread().add(subject + "could not be read");
      } else if (!index.findsSingleValues()) {
        findings.unread().add(subject + "has every row, but its entries were not compared");
      }
    }
    return findings;
  }

  /** The table is locked first, as by all that change its indexes. */
  private Reading read(Session session, Index index, boolean hidesOthers)
      throws IOException, SQLException {
    session.execute("LOCK ONLY %s IN ACCESS SHARE MODE".formatted(index.table()));
    if (hidesOthers) {
      session.call(HIDE_OTHERS, index.table(), index.oid());
    }
    TableAccess access = TableAccess.of(session, index.table());
    // An ordinary role's real table is read as that role, whose own functions its indexes may call.
    boolean isSandboxed = layout.hasTablesInPlace() && !access.trusted();
    try {
      session.execute(isSandboxed ? "" : index.requireTrusted());
    } catch (SQLException e) {
      if (!Database.isRejection(e)) {
        throw e;
      }
      return new Reading(0, false);
    }
    RestrictedTableReader reader = RestrictedTableReader.enterUnchecked(session, access);
    session.execute("SET TRANSACTION READ ONLY");
    return read(session, reader, index.on(reader.relation()));
  }

  private static Reading read(Session session, RestrictedTableReader reader, Index index)
      throws IOException, SQLException {
    Duration usual = ComparedDatabase.NETWORK_TIMEOUT;
    session.withNetworkTimeout(
        usual.multipliedBy(Math.min(1000, 1 + index.bytes() / BYTES_PER_TIMEOUT)));
    session.execute(PLANS);
    List<String> queries =
        index.findsSingleValues()
            ? reader
                .run(
                    "SELECT DISTINCT " + index.pattern() + " " + index.scan("true"),
                    List.of("text"),
                    sql -> lines(session, sql))
                .stream()
                .filter(nulls -> index.method().equals("btree") || nulls.equals("0"))
                .map(index::countOfWrongLookUps)
                .toList()
            : index.wholeScans().stream().map(index::countOfWrongRows).toList();
    long wrong = 0;
    boolean isComplete = index.findsSingleValues() || !queries.isEmpty();
    for (String query : queries) {
      if (usesIndex(session, reader, query, index)) {
        wrong +=
            Long.parseLong(reader.run(query, List.of("int8"), sql -> lines(session, sql)).get(0));
      } else if (session.connection().isClosed()) {
        return new Reading(wrong, false);
      } else {
        isComplete = false;
      }
    }
    session.withNetworkTimeout(usual);
    return new Reading(wrong, isComplete);
  }

  /** Otherwise the query would prove nothing, and could scan once for each value. */
  private static boolean usesIndex(
      Session session, RestrictedTableReader reader, String query, Index index)
      throws IOException, SQLException {
    session.execute("SAVEPOINT planning");
    try {
      List<String> plan = reader.explain("EXPLAIN " + query, sql -> lines(session, sql));
      Pattern scan = Pattern.compile("(using|on) \"?" + Pattern.quote(index.name()) + "\"? ");
      return plan.stream().anyMatch(scan.asPredicate())
          && plan.stream().anyMatch(line -> line.contains("Index Cond"));
    } catch (SQLException e) {
      if (!Database.isRejection(e)) {
        throw e;
      }
      // Its type has no "=". A sandbox ends the session at any error.
      if (!session.connection().isClosed()) {
        session.execute("ROLLBACK TO planning");
      }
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
