package tidemark.node.base.postgres;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;

/**
 * Reads a table without giving Tidemark's privileges to its owner. Whenever PostgreSQL plans a
 * query of a table, it calls the functions in the table's index expressions as the querying role,
 * and the owner can add such an index at any moment. So the need for a sandbox depends on who owns
 * the table. Its indexes matter only if the owner is trusted and has used another role's function.
 */
public sealed interface RestrictedTableReader
    permits RestrictedTableReader.Direct, DefinerFunctionReader {
  /**
   * Keeps this transaction's DDL from setting off event triggers, as far as our role may. Before
   * PostgreSQL 17, an {@code ENABLE ALWAYS} trigger still fires.
   */
  String SILENCE_EVENT_TRIGGERS =
      """
      DO $$ BEGIN SET LOCAL event_triggers = off;
      EXCEPTION WHEN undefined_object OR insufficient_privilege THEN
        BEGIN SET LOCAL session_replication_role = replica; EXCEPTION WHEN insufficient_privilege THEN NULL; END;
      END $$;
      """;

  /** Sends a query, and takes its result. */
  @FunctionalInterface
  interface QueryAction<T> {
    T ask(String query) throws IOException, SQLException;
  }

  /** Reads directly, for a table whose owner already has all our privileges. */
  record Direct(Session session, String relation) implements RestrictedTableReader {
    @Override
    public List<String> typesOf(List<String> columns) {
      return List.of();
    }

    @Override
    public <T> T run(String query, List<String> result, QueryAction<T> asking)
        throws IOException, SQLException {
      return asking.ask(query);
    }

    @Override
    public void endTransaction() throws SQLException {
      session.execute("COMMIT");
    }
  }

  /**
   * The session must be in a transaction that may write, and must have locked the table before its
   * {@code access} was looked up, so that the owner has not changed since.
   */
  static RestrictedTableReader enter(Session session, TableAccess access) throws SQLException {
    RestrictedTableReader reader = enterUnchecked(session, access);
    ScanCheck.requirePlainScan(session, reader, access.table());
    return reader;
  }

  /** The same, for a caller that makes the {@link ScanCheck} itself, to tell its failure apart. */
  static RestrictedTableReader enterUnchecked(Session session, TableAccess access)
      throws SQLException {
    return access.trusted()
        ? new Direct(session, access.table())
        : DefinerFunctionReader.create(session, access);
  }

  /**
   * What queries have to select from. It has the table's columns, {@code ctid} and {@code xmin}.
   */
  String relation();

  /** The result types to pass to {@link #run} for a query that selects these columns. */
  List<String> typesOf(List<String> columns);

  /** {@code result} has the types of the query's columns. */
  <T> T run(String query, List<String> result, QueryAction<T> asking)
      throws IOException, SQLException;

  /** As {@link #run}, for an {@code EXPLAIN}. */
  default <T> T explain(String statement, QueryAction<T> asking) throws IOException, SQLException {
    return asking.ask(statement);
  }

  /** Leaves nothing behind, in the database or in the session. */
  void endTransaction() throws SQLException;
}
