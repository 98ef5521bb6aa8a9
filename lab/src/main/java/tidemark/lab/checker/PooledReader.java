package tidemark.lab.checker;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.UnaryOperator;
import tidemark.core.log.Lsn;

/**
 * One reader of a {@link ReaderPool}. It runs its queries on the views, and some on plain tables as
 * well.
 */
final class PooledReader implements AutoCloseable {
  /** Only one question in so many also goes to plain tables, to add little to the measured load. */
  private static final int TIMED_ONE_IN = 4;

  private final Connection connection;
  private final Findings findings;
  private final Timings timings;
  private final UnaryOperator<String> onPlainTables;

  PooledReader(String uri, Findings findings, Timings timings, UnaryOperator<String> onPlainTables)
      throws SQLException {
    this.findings = findings;
    this.timings = timings;
    this.onPlainTables = onPlainTables;
    connection = new HeadRotation(uri).connect();
    execute("SET TimeZone = 'UTC'");
    connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
    connection.setAutoCommit(false);
  }

  /** Returns the LSN that it sees until {@link #commit}. */
  Lsn begin() throws SQLException {
    Lsn floor = findings.highest();
    long began = System.nanoTime();
    try (PreparedStatement statement =
        connection.prepareStatement("SELECT tidemark.consistent_lsn()::text")) {
      Lsn lsn = Lsn.parse(rows(statement.executeQuery()).get(0));
      findings.answered(lsn, floor, began);
      return lsn;
    }
  }

  /** Returns the LSN that all its transactions see from now on. */
  Lsn pin() throws SQLException {
    execute("SET TRANSACTION ISOLATION LEVEL READ COMMITTED");
    try (Statement statement = connection.createStatement()) {
      return Lsn.parse(rows(statement.executeQuery("SELECT tidemark.pin()")).get(0));
    }
  }

  /**
   * Returns the views' answer. Whichever query runs second finds warm pages, so the order is
   * random.
   */
  String time(String kind, TimedQuery timedQuery) throws SQLException {
    if (ThreadLocalRandom.current().nextInt(TIMED_ONE_IN) > 0 && timings.has(kind)) {
      return String.join(";", run(timedQuery.sql(), timedQuery));
    }
    String plain = onPlainTables.apply(timedQuery.sql());
    boolean viewFirst = ThreadLocalRandom.current().nextBoolean();
    long start = System.nanoTime();
    List<String> first = run(viewFirst ? timedQuery.sql() : plain, timedQuery);
    long middle = System.nanoTime();
    List<String> second = run(viewFirst ? plain : timedQuery.sql(), timedQuery);
    long end = System.nanoTime();
    long viewNanos = viewFirst ? middle - start : end - middle;
    timings.took(kind, viewNanos, end - start - viewNanos);
    if (timedQuery.sql().contains(" JOIN ")) {
      timings.planned(kind, joinOf(timedQuery.sql(), timedQuery), joinOf(plain, timedQuery));
    }
    return String.join(";", viewFirst ? first : second);
  }

  void commit() throws SQLException {
    connection.commit();
  }

  private String joinOf(String sql, TimedQuery timedQuery) throws SQLException {
    return run("EXPLAIN " + sql, timedQuery).stream()
        .filter(line -> line.contains(" Join ") || line.contains("Nested Loop"))
        .map(line -> line.replaceAll("^\\W*(.*?) +\\(.* rows=(\\d+) .*", "$1 of $2 rows"))
        .findFirst()
        .orElse("");
  }

  private List<String> run(String sql, TimedQuery timedQuery) throws SQLException {
    if (timedQuery.parameter().isEmpty()) {
      try (Statement statement = connection.createStatement()) {
        return rows(statement.executeQuery(sql));
      }
    }
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.setLong(1, timedQuery.parameter().getAsLong());
      return rows(statement.executeQuery());
    }
  }

  private static List<String> rows(ResultSet result) throws SQLException {
    List<String> rows = new ArrayList<>();
    while (result.next()) {
      rows.add(result.getString(1));
    }
    return rows;
  }

  private void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
