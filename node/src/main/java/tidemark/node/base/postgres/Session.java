package tidemark.node.base.postgres;

import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.postgresql.PGConnection;
import org.postgresql.PGStatement;
import org.postgresql.copy.CopyManager;
import org.postgresql.copy.CopyOut;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;
import org.postgresql.jdbc.PreferQueryMode;
import tidemark.core.Problem;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;

/**
 * A connection, with the few ways in which Tidemark uses one.
 *
 * @param guards queries that {@link #call} and {@link #list} run first, in the same transaction and
 *     round trip
 */
public record Session(Connection connection, int backendPid, List<String> guards) {
  private static final String BEGIN = "BEGIN";

  public Session(Connection connection) throws SQLException {
    this(connection, connection.unwrap(PGConnection.class).getBackendPID(), List.of());
  }

  /** Reads the current row of a result. */
  @FunctionalInterface
  public interface RowReader<T> {
    T read(ResultSet row) throws SQLException;
  }

  /** Takes one row of a {@code COPY}, with the newline that ends it. */
  @FunctionalInterface
  public interface RowConsumer {
    void take(byte[] row) throws IOException;
  }

  /** Reads a row that begins with an LSN and its time, as {@code tidemark.consistent} does. */
  public static TimedLsn timedLsn(ResultSet row) throws SQLException {
    return new TimedLsn(new Lsn(row.getLong(1)), row.getLong(2));
  }

  /** Runs a script as it is: nothing in it is a parameter or an escape. */
  public void execute(String script) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      // A prepared statement would stay on the server until our next garbage collection, and the
      // server checks all of them at every DDL.
      statement.unwrap(PGStatement.class).setPrepareThreshold(0);
      statement.execute(script);
    }
  }

  /** Runs one or more statements in a single round trip. */
  public void call(String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = prepare(preamble(), sql, parameters)) {
      statement.execute();
    }
  }

  public <T> List<T> list(String sql, RowReader<T> reader, Object... parameters)
      throws SQLException {
    List<String> preamble = preamble();
    try (PreparedStatement statement = prepare(preamble, sql, parameters);
        ResultSet rows = rowsAfter(preamble, statement)) {
      List<T> values = new ArrayList<>();
      while (rows.next()) {
        values.add(reader.read(rows));
      }
      return values;
    }
  }

  public <T> Optional<T> first(String sql, RowReader<T> reader, Object... parameters)
      throws SQLException {
    return list(sql, reader, parameters).stream().filter(Objects::nonNull).findFirst();
  }

  public List<String> texts(String sql, Object... parameters) throws SQLException {
    return list(sql, row -> row.getString(1), parameters);
  }

  public String text(String sql, Object... parameters) throws SQLException {
    return texts(sql, parameters).get(0);
  }

  public long number(String sql, Object... parameters) throws SQLException {
    return Long.parseLong(text(sql, parameters));
  }

  /** For a query that gives a {@code pg_lsn}. */
  public Lsn lsn(String sql, Object... parameters) throws SQLException {
    return Lsn.parse(text(sql, parameters));
  }

  public boolean queryBoolean(String sql, Object... parameters) throws SQLException {
    return first(sql, row -> row.getBoolean(1), parameters).orElse(false);
  }

  /** Whether there is a table or a view of this qualified name. */
  public boolean hasRelation(String relation) throws SQLException {
    return queryBoolean("SELECT to_regclass(?) IS NOT NULL", relation);
  }

  /** Fails if the connection has been lost, as it is when the server restarts. */
  public void ping() throws SQLException {
    call("SELECT");
  }

  /** The rows of a query that gives a message, a detail and a hint. */
  public List<Problem> problems(String sql, Object... parameters) throws SQLException {
    return list(
        sql, row -> new Problem(row.getString(1), row.getString(2), row.getString(3)), parameters);
  }

  /** Treats the server as lost if it sends nothing for this long. Zero means no timeout. */
  public Session withNetworkTimeout(Duration limit) throws SQLException {
    connection.setNetworkTimeout(Runnable::run, (int) limit.toMillis());
    return this;
  }

  public CopyManager copy() throws SQLException {
    return connection.unwrap(PGConnection.class).getCopyAPI();
  }

  /** Runs a {@code COPY ... TO STDOUT}. A row that is too large for the heap ends the session. */
  public void copyOut(String statement, RowConsumer taker) throws IOException, SQLException {
    CopyDataReader rows = new CopyDataReader(this);
    CopyOut copy = copy().copyOut(statement);
    for (OptionalInt length = rows.nextLength(); length.isPresent(); length = rows.nextLength()) {
      if (length.getAsInt() > CopyDataReader.LARGEST_ROW_BYTES) {
        connection.abort(Runnable::run);
        throw new CopyDataReader.RowTooLargeException(length.getAsInt());
      }
      taker.take(rows.read(length.getAsInt()));
    }
    copy.readFromCopy(); // Reads the end of the COPY, or throws the server's error.
  }

  /** The same connection, with these guards. */
  public Session guardedBy(String... queries) {
    return new Session(connection, backendPid, List.of(queries));
  }

  /**
   * On a replication connection the driver sends each statement as a query of its own, which would
   * run although a guard has failed. So there they need a transaction block.
   */
  private List<String> preamble() throws SQLException {
    if (guards.isEmpty()) {
      return guards;
    }
    BaseConnection driver = connection.unwrap(BaseConnection.class);
    return driver.getPreferQueryMode() == PreferQueryMode.SIMPLE
            && driver.getTransactionState() == TransactionState.IDLE
        ? Stream.concat(Stream.of(BEGIN), guards.stream()).toList()
        : guards;
  }

  private static ResultSet rowsAfter(List<String> preamble, PreparedStatement statement)
      throws SQLException {
    if (preamble.isEmpty()) {
      return statement.executeQuery();
    }
    statement.execute();
    for (int i = 0; i < preamble.size(); i++) {
      statement.getMoreResults();
    }
    return statement.getResultSet();
  }

  private PreparedStatement prepare(List<String> preamble, String sql, Object[] parameters)
      throws SQLException {
    String script = preamble.isEmpty() ? sql : String.join("; ", preamble) + "; " + sql;
    PreparedStatement statement =
        connection.prepareStatement(preamble.contains(BEGIN) ? script + "; COMMIT" : script);
    for (int i = 0; i < parameters.length; i++) {
      statement.setObject(i + 1, parameters[i]);
    }
    return statement;
  }
}
