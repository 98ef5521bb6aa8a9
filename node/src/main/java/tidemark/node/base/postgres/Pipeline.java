package tidemark.node.base.postgres;

import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.Field;
import org.postgresql.core.NativeQuery;
import org.postgresql.core.Oid;
import org.postgresql.core.ParameterList;
import org.postgresql.core.Parser;
import org.postgresql.core.Query;
import org.postgresql.core.QueryExecutor;
import org.postgresql.core.ResultCursor;
import org.postgresql.core.ResultHandlerBase;
import org.postgresql.core.Tuple;
import org.postgresql.util.ByteConverter;
import tidemark.core.Invariant;

/**
 * Statements that are each prepared once on a session, and sent together in any combination.
 *
 * <p>JDBC can send only one text in a round trip, and prepares each combination of statements as a
 * text of its own. So this class uses the driver's {@link QueryExecutor}.
 */
public final class Pipeline {
  /** A parameter that knows its type and its form on the wire. */
  @FunctionalInterface
  public interface Parameter {
    void bind(ParameterList list, int index) throws SQLException;
  }

  /** Judges how many rows a statement has changed. */
  @FunctionalInterface
  public interface RowCountCheck {
    void check(long rows) throws SQLException;
  }

  private record Prepared(NativeQuery text, Query query) {}

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Call(Prepared statement, Object[] parameters, RowCountCheck check) {}

  private static final RowCountCheck ANY_COUNT = rows -> {};

  /** The driver waits for the answers at about this many, lest both sides block on a write. */
  private static final int STATEMENTS_PER_ROUND_TRIP = 250;

  /** The backend's memory for prepared statements. Beyond it, the longest unused are closed. */
  private static final long MAX_SERVER_BYTES = 192 << 20;

  /** What a backend takes for a statement's trees and plan, for each character of its text. */
  private static final int SERVER_BYTES_PER_CHARACTER = 112;

  private final QueryExecutor executor;
  private final Map<String, Prepared> prepared = new LinkedHashMap<>(16, 0.75f, true);
  private final List<Call> calls = new ArrayList<>();
  private long serverBytes;

  public Pipeline(Session session) throws SQLException {
    executor = session.connection().unwrap(BaseConnection.class).getQueryExecutor();
  }

  /**
   * The driver would prepare every statement again after any DDL on this session. Instead, the
   * caller must {@link #close} those whose parameters or results may have changed their types.
   */
  public void keepAcrossDdl() {
    executor.setFlushCacheOnDdl(false);
  }

  /**
   * Queues one statement. A parameter is a {@link Parameter}, a string, an int, a long, or an array
   * of ints, longs or bytes.
   */
  public void add(String sql, Object... parameters) throws SQLException {
    addChecked(sql, ANY_COUNT, parameters);
  }

  /** The server goes on with later statements whatever the check says: see {@link #hasChecks}. */
  public void addChecked(String sql, RowCountCheck check, Object... parameters)
      throws SQLException {
    Prepared statement = prepared.get(sql);
    if (statement == null) {
      List<NativeQuery> parsed = Parser.parseJdbcSql(sql, true, true, true, false, false);
      Invariant.check(parsed.size() == 1, "a pipeline takes one statement at a time");
      statement = new Prepared(parsed.get(0), executor.wrap(parsed));
      prepared.put(sql, statement);
      serverBytes += serverBytes(sql);
    }
    calls.add(new Call(statement, parameters, check));
  }

  /** If so, {@code COMMIT} must wait for a {@link #flush}. */
  public boolean hasChecks() {
    return calls.stream().anyMatch(call -> !call.check().equals(ANY_COUNT));
  }

  /**
   * Runs what is queued, and stops at the first error. The statements must be in a transaction
   * block, since many take several round trips.
   */
  public void flush() throws SQLException {
    try {
      for (int from = 0; from < calls.size(); from += STATEMENTS_PER_ROUND_TRIP) {
        run(calls.subList(from, Math.min(calls.size(), from + STATEMENTS_PER_ROUND_TRIP)));
      }
    } finally {
      discard();
    }
  }

  /** Drops what is queued. */
  public void discard() {
    calls.clear();
    while (serverBytes > MAX_SERVER_BYTES) {
      close(prepared.keySet().iterator().next());
    }
  }

  /** Frees a statement on the server, with the session's next round trip. */
  public void close(String sql) {
    Prepared statement = prepared.remove(sql);
    if (statement != null) {
      statement.query().close();
      serverBytes -= serverBytes(sql);
    }
  }

  private static long serverBytes(String sql) {
    return (long) SERVER_BYTES_PER_CHARACTER * sql.length();
  }

  private void run(List<Call> some) throws SQLException {
    Query query = combine(some);
    ParameterList list = query.createParameterList();
    int index = 0;
    for (Call call : some) {
      for (Object value : call.parameters()) {
        bind(list, ++index, value);
      }
    }
    executor.execute(
        query, list, new Results(some.iterator()), 0, 0, QueryExecutor.QUERY_SUPPRESS_BEGIN);
  }

  /** The driver makes a new statement for each part. The prepared ones take their places. */
  private Query combine(List<Call> some) {
    if (some.size() == 1) {
      return some.get(0).statement().query();
    }
    Query all = executor.wrap(some.stream().map(call -> call.statement().text()).toList());
    Arrays.setAll(all.getSubqueries(), i -> some.get(i).statement().query());
    return all;
  }

  private static void bind(ParameterList list, int index, Object value) throws SQLException {
    if (value instanceof Parameter parameter) {
      parameter.bind(list, index);
    } else if (value instanceof Long number) {
      byte[] bytes = new byte[Long.BYTES];
      ByteConverter.int8(bytes, 0, number);
      list.setBinaryParameter(index, bytes, Oid.INT8);
    } else if (value instanceof Integer number) {
      list.setIntParameter(index, number);
    } else if (value instanceof byte[] bytes) {
      list.setBytea(index, bytes, 0, bytes.length);
    } else if (value instanceof long[] numbers) {
      list.setStringParameter(index, inBraces(Arrays.toString(numbers)), Oid.INT8_ARRAY);
    } else if (value instanceof int[] numbers) {
      list.setStringParameter(index, inBraces(Arrays.toString(numbers)), Oid.INT4_ARRAY);
    } else {
      list.setStringParameter(index, (String) value, Oid.VARCHAR);
    }
  }

  private static String inBraces(String inBrackets) {
    return inBrackets.replace('[', '{').replace(']', '}');
  }

  /** Each statement gives either rows, which are dropped, or a count. */
  private static final class Results extends ResultHandlerBase {
    private final Iterator<Call> calls;

    Results(Iterator<Call> calls) {
      this.calls = calls;
    }

    @Override
    public void handleResultRows(Query from, Field[] fields, List<Tuple> rows, ResultCursor more) {
      ended(rows.size());
    }

    @Override
    public void handleCommandStatus(String status, long rows, long insertedOid) {
      ended(rows);
    }

    @Override
    public void handleWarning(SQLWarning warning) {}

    private void ended(long rows) {
      try {
        calls.next().check().check(rows);
      } catch (SQLException e) {
        handleError(e);
      }
    }
  }
}
