package tidemark.node.postgres;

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
 * Reads a table without lending our rights to its owner. PostgreSQL calls the functions in a
 * table's index expressions whenever it plans a query of it, as whoever asks. So the query runs
 * inside a function that belongs to the owner, where the role cannot be changed back.
 */
public final class Sandbox {
  private static final String OWNER = Sql.load(Sandbox.class, "owner.sql");

  /** Its result is kept whole before the first row is sent, and a piece should fit into memory. */
  private static final String FUNCTION =
      """
      CREATE FUNCTION %1$s(query text) RETURNS SETOF record LANGUAGE plpgsql STABLE SECURITY DEFINER
        SET work_mem = '64MB' AS 'BEGIN RETURN QUERY EXECUTE query; END';
      ALTER FUNCTION %1$s OWNER TO %2$s""";

  /** Runs a query. */
  @FunctionalInterface
  public interface Asking<T> {
    T ask(String query) throws IOException, SQLException;
  }

  private record Owner(long id, String name, boolean trusted, boolean assumable, String code) {
    static Optional<Owner> of(Session session, String table) throws SQLException {
      return session.first(
          OWNER,
          row ->
              new Owner(
                  row.getLong(1),
                  row.getString(2),
                  row.getBoolean(3),
                  row.getBoolean(4),
                  row.getString(5)),
          table);
    }

    boolean isExposed() {
      return !trusted && !assumable;
    }

    /** If the table were read with our own rights. */
    Optional<Problem> danger(String table) {
      return Optional.ofNullable(code)
          .map(
              found ->
                  new Problem(
                      "reading %s would run %s with Tidemark's rights".formatted(table, found),
                      "",
                      "Make a superuser the owner of that, or let Tidemark read as the table's owner: GRANT %s TO its role, and no FORCE ROW LEVEL SECURITY."
                          .formatted(name)));
    }
  }

  private final Session session;
  private final Optional<String> function;
  private final Map<String, String> types = new HashMap<>();

  /** The table, if it is a stranger's and has to be read with our own rights. */
  private final Optional<String> exposed;

  private Sandbox(Session session, Optional<String> function, Optional<String> exposed) {
    this.session = session;
    this.function = function;
    this.exposed = exposed;
  }

  /** For a table of Tidemark's own. */
  public static Sandbox none(Session session) {
    return new Sandbox(session, Optional.empty(), Optional.empty());
  }

  /** Why there is no safe way to read the table, if there is none. */
  public static Optional<Problem> refusal(Session session, String table) throws SQLException {
    return Owner.of(session, table).filter(Owner::isExposed).flatMap(owner -> owner.danger(table));
  }

  /** The session must not be in a transaction yet. */
  public static Sandbox of(Session session, String table) throws SQLException {
    Owner owner =
        Owner.of(session, table)
            .orElseThrow(() -> new SQLException("table " + table + " is gone", "42P01"));
    if (owner.trusted()) {
      return none(session);
    } else if (owner.isExposed()) {
      return new Sandbox(session, Optional.empty(), Optional.of(table));
    }
    String function = "pg_temp.tidemark_read_as_" + owner.id();
    if (session.holds("SELECT to_regproc(?) IS NULL", function)) {
      session.execute(FUNCTION.formatted(function, owner.name()));
    }
    Sandbox sandbox = new Sandbox(session, Optional.of(function), Optional.empty());
    session.list(
        "SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = ?::regclass",
        row -> sandbox.types.put(row.getString(1), row.getString(2)),
        table);
    return sandbox;
  }

  /**
   * Fails if there is no safe way to read. To be called once the table is locked, since its owner
   * could make us wait for that; {@code outside} is a session without our snapshot.
   */
  public void confirm(Session outside) throws SQLException {
    Optional<Problem> danger =
        exposed.isEmpty()
            ? Optional.empty()
            : Owner.of(outside, exposed.get()).flatMap(owner -> owner.danger(exposed.get()));
    if (danger.isPresent()) {
      throw new SQLException(danger.get().message() + ". " + danger.get().hint(), "42501");
    }
  }

  /** Whether {@link #confirm} has anything to do. */
  public boolean isExposed() {
    return exposed.isPresent();
  }

  /** What {@link #run} has to be told of a query that selects these columns of the table. */
  public List<String> typesOf(List<String> columns) {
    return columns.stream().map(column -> types.getOrDefault(column, "text")).toList();
  }

  /** Within a transaction. {@code result} has the types of the query's columns. */
  public <T> T run(String query, List<String> result, Asking<T> asking)
      throws IOException, SQLException {
    if (function.isEmpty()) {
      return asking.ask(query);
    }
    String columns =
        IntStream.range(0, result.size())
            .mapToObj(i -> "c" + i + " " + result.get(i))
            .collect(Collectors.joining(", "));
    session.execute("SAVEPOINT sandbox");
    try {
      T answer =
          asking.ask(
              "SELECT * FROM %s(%s) AS (%s)"
                  .formatted(function.get(), Sql.literal(query), columns));
      // The owner's code may have left a search path or a prepared statement for us to trip over.
      session.execute("ROLLBACK TO sandbox; RELEASE sandbox; DEALLOCATE ALL");
      return answer;
    } catch (IOException | SQLException | RuntimeException e) {
      session.connection().abort(Runnable::run);
      throw e;
    }
  }
}
