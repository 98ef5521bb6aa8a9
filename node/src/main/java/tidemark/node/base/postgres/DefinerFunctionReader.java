package tidemark.node.base.postgres;

import java.io.IOException;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tidemark.core.Problem;

/**
 * Runs each query inside a {@code SECURITY DEFINER} function of another role, where the role cannot
 * be changed back. The function is made in the reading transaction and never committed, so no other
 * session sees it, and nothing depends on the role afterwards.
 *
 * @param types of the table's columns, by name
 */
record DefinerFunctionReader(Session session, String relation, Map<String, String> types)
    implements RestrictedTableReader {
  /**
   * The function's whole result is stored before a row is sent, so a piece should fit in memory.
   */
  private static final String FUNCTION =
      """
      CREATE FUNCTION pg_temp.%1$s(query text) RETURNS SETOF record LANGUAGE plpgsql %2$s SECURITY DEFINER
        SET work_mem = '64MB' AS %3$s;
      ALTER FUNCTION pg_temp.%1$s OWNER TO %4$s;
      """;

  /**
   * A view's owner decides which rows are read, but the query is planned as the role that reads it.
   */
  private static final String VIEW =
      """
      CREATE TEMP VIEW tidemark_rows AS SELECT ctid, xmin, tableoid, * FROM ONLY %s;
      GRANT SELECT ON pg_temp.tidemark_rows TO %s;
      """;

  private static final String READ = "tidemark_read";
  private static final String EXPLAIN = "tidemark_explain";

  static DefinerFunctionReader create(Session session, TableAccess access) throws SQLException {
    Optional<Problem> refusal = access.refusal();
    if (refusal.isPresent()) {
      throw new SQLException(refusal.get().message() + ". " + refusal.get().hint(), "42501");
    }
    StringBuilder script = new StringBuilder(SILENCE_EVENT_TRIGGERS);
    String role = access.reader().orElse("tidemark_sandbox_" + session.backendPid());
    if (access.reader().isEmpty()) {
      script.append("CREATE ROLE %s ROLE CURRENT_USER;".formatted(role));
    }
    if (!access.readsAllRows()) {
      script.append(VIEW.formatted(access.table(), role));
    }
    String relation = access.readsAllRows() ? access.table() : "pg_temp.tidemark_rows";
    String body =
        Sql.template(
            DefinerFunctionReader.class,
            "read-in-sandbox.sql",
            Map.of("relation", Sql.literal(relation)));
    script.append(FUNCTION.formatted(READ, "STABLE", Sql.literal(body), role));
    // Only a volatile function may run EXPLAIN.
    script.append(FUNCTION.formatted(EXPLAIN, "VOLATILE", Sql.literal(body), role));
    session.execute(script + "SET TRANSACTION READ ONLY");
    Map<String, String> types = new HashMap<>();
    session.list(
        "SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = ?::regclass",
        row -> types.put(row.getString(1), row.getString(2)),
        access.table());
    return new DefinerFunctionReader(session, relation, types);
  }

  @Override
  public List<String> typesOf(List<String> columns) {
    return columns.stream().map(column -> types.getOrDefault(column, "text")).toList();
  }

  @Override
  public <T> T run(String query, List<String> result, QueryAction<T> asking)
      throws IOException, SQLException {
    return call(READ, query, result, asking);
  }

  @Override
  public <T> T explain(String statement, QueryAction<T> asking) throws IOException, SQLException {
    return call(EXPLAIN, statement, List.of("text"), asking);
  }

  private <T> T call(String function, String query, List<String> result, QueryAction<T> asking)
      throws IOException, SQLException {
    String columns =
        IntStream.range(0, result.size())
            .mapToObj(i -> "c" + i + " " + result.get(i))
            .collect(Collectors.joining(", "));
    session.execute("SAVEPOINT sandbox");
    try {
      T answer =
          asking.ask(
              "SELECT * FROM pg_temp.%s(%s) AS (%s)"
                  .formatted(function, Sql.literal(query), columns));
      // The owner's code may have left behind a harmful search path or prepared statement.
      session.execute("ROLLBACK TO sandbox; RELEASE sandbox; DEALLOCATE ALL");
      return answer;
    } catch (IOException | SQLException | RuntimeException e) {
      session.connection().abort(Runnable::run);
      throw e;
    }
  }

  @Override
  public void endTransaction() throws SQLException {
    session.execute("ROLLBACK");
  }
}
