package tidemark.lab.fuzz;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import tidemark.core.log.Lsn;
import tidemark.lab.fuzz.FindingException.Kind;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.OrdinaryReader;
import tidemark.lab.rig.Wait;

/** One client of the replica. A read is empty if the server as a whole refused it, or was away. */
final class ReplicaReader implements AutoCloseable {
  /** The source's tables. They are real tables in one layout, and views in the other. */
  private static final String TABLES =
      """
      SELECT format('%I.%I', n.nspname, c.relname)
      FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
      WHERE c.relkind IN ('r', 'p', 'v') AND n.nspname !~ '^(pg_|tidemark|information_schema)'
        AND NOT EXISTS (SELECT FROM tidemark_data.followed WHERE relation = c.oid AND kind = 'VIEW')
        AND c.relname !~ '^_tm_(covered|spent|replaced)_' ORDER BY 1""";

  private static final String CARRIED_VIEWS =
      """
      SELECT format('%s.%I', relnamespace::regnamespace, relname)
      FROM tidemark_data.followed JOIN pg_class c ON c.oid = relation WHERE kind = 'VIEW'""";

  /** The outer join gives the LSN for an empty table too. */
  private static final String ONE_TABLE =
      """
      SELECT tidemark.consistent_lsn(), t.*
      FROM (SELECT) one LEFT JOIN (SELECT true, * FROM %s) t ON true""";

  /** Transaction rollbacks (40001 above all), lost connections, and servers that shut down. */
  private static final Pattern RETRYABLE = Pattern.compile("40...|08...|57P0.");

  /** No such table; no such schema; the name is now a composite type's. */
  private static final Set<String> UNKNOWN_NAME = Set.of("42P01", "3F000", "42809");

  private static final String DENIED = "42501";

  private static final String AS_READER = "SET SESSION AUTHORIZATION " + OrdinaryReader.ROLE;

  private final List<Database> heads;
  private final Random random;
  private Connection connection;
  private int connections;
  private final Set<String> denied = new HashSet<>();
  private Lsn highest = Lsn.ZERO;

  private interface Reading<T> {
    Optional<T> run() throws SQLException;
  }

  ReplicaReader(List<Database> heads, long seed) {
    this.heads = heads;
    random = new Random(seed);
  }

  /** Whether the status says so. A resync may in turn wait for an open transaction. */
  boolean waitsForClosedTable() {
    String query = "SELECT state FROM tidemark.status WHERE wait_cause = 'closed_table'";
    return attempt(() -> asSuperuser(query).stream().findAny()).isPresent();
  }

  /** One of the kinds of read, at random. */
  Optional<ReplicaRead> readAnything() {
    return switch (random.nextInt(8)) {
      case 0 -> readAll(Duration.ofMillis(random.nextInt(150)));
      case 1, 2, 3 -> readAll(Duration.ZERO);
      default -> attempt(this::readOneTable);
    };
  }

  /** Reads every table in one snapshot, which is first left to age. */
  Optional<ReplicaRead> readAll(Duration age) {
    return attempt(
        () -> {
          SimpleQueries.execute(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ");
          Lsn lsn = queryLsn();
          List<String> tables = new ArrayList<>(asSuperuser(TABLES));
          Collections.shuffle(tables, random);
          Wait.sleep(age);
          Map<String, TableContent> answers = new TreeMap<>();
          Set<String> refused = new HashSet<>();
          Map<String, String> errors = new TreeMap<>();
          SimpleQueries.execute(connection, "SAVEPOINT reading");
          denied.clear();
          for (String table : tables) {
            try {
              answers.put(table, readEvenIfDenied(table));
            } catch (SQLException e) {
              if (isAbsent(e)) {
                errors.put(table, e.getMessage());
              } else {
                requireRetryable(e, table + " at " + lsn);
                refused.add(table);
              }
              SimpleQueries.execute(connection, "ROLLBACK TO reading");
            }
          }
          SimpleQueries.execute(connection, "COMMIT");
          // As on the source, a view that has taken a table's name since then answers in its place.
          for (String view : asSuperuser(CARRIED_VIEWS)) {
            if (answers.remove(view) != null) {
              errors.put(view, "the name is a view's by now");
            }
          }
          return Optional.of(new ReplicaRead(lsn, queryLsn(), answers, refused, errors, true));
        });
  }

  /** A table's grants can arrive after its name. Its rows have to be right all the same. */
  private TableContent readEvenIfDenied(String table) throws SQLException {
    try {
      return TableContent.read(connection, table);
    } catch (SQLException e) {
      if (!DENIED.equals(e.getSQLState())) {
        throw e;
      }
    }
    SimpleQueries.execute(connection, "ROLLBACK TO reading; RESET SESSION AUTHORIZATION");
    TableContent content = TableContent.read(connection, table);
    SimpleQueries.execute(connection, AS_READER);
    denied.add(table);
    return content;
  }

  /** The tables that answered only a superuser in the last {@link #readAll}. */
  Set<String> denied() {
    return denied;
  }

  /** Reads a table and the LSN in one READ COMMITTED statement. */
  private Optional<ReplicaRead> readOneTable() throws SQLException {
    Lsn before = queryLsn();
    List<String> tables = asSuperuser(TABLES);
    if (tables.isEmpty()) {
      return Optional.empty();
    }
    String table = tables.get(random.nextInt(tables.size()));
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(ONE_TABLE.formatted(table))) {
      List<String> columns = TableContent.columnNames(result);
      List<List<String>> rows = SimpleQueries.rows(result);
      Lsn lsn = movedForward(Lsn.parse(rows.get(0).get(0)));
      int width = columns.size();
      TableContent content =
          TableContent.of(
              columns.subList(2, width),
              rows.stream()
                  .filter(row -> row.get(1) != null)
                  .map(row -> row.subList(2, width))
                  .toList());
      return Optional.of(
          new ReplicaRead(lsn, lsn, Map.of(table, content), Set.of(), Map.of(), false));
    } catch (SQLException e) {
      if (isAbsent(e)) {
        return Optional.of(
            new ReplicaRead(
                before, queryLsn(), Map.of(), Set.of(), Map.of(table, e.getMessage()), false));
      }
      if (!DENIED.equals(e.getSQLState())) {
        requireRetryable(e, table);
      }
      return Optional.empty();
    }
  }

  /** For the status, and for which views are tables. The reader may see neither. */
  private List<String> asSuperuser(String query) throws SQLException {
    SimpleQueries.execute(connection, "RESET SESSION AUTHORIZATION");
    List<String> names = SimpleQueries.column(connection, query);
    SimpleQueries.execute(connection, AS_READER);
    return names;
  }

  Optional<Lsn> consistentLsn() {
    return attempt(() -> Optional.of(queryLsn()));
  }

  private Lsn queryLsn() throws SQLException {
    return movedForward(
        Lsn.parse(SimpleQueries.value(connection, "SELECT tidemark.consistent_lsn()")));
  }

  private Lsn movedForward(Lsn lsn) {
    if (!lsn.covers(highest)) {
      throw new FindingException(
          Kind.LSN_MOVED_BACKWARD, "a reader saw %s, and then %s".formatted(highest, lsn));
    }
    highest = lsn;
    return lsn;
  }

  private <T> Optional<T> attempt(Reading<T> reading) {
    try {
      if (connection == null) {
        // Only one head serves, and another takes over when it fails.
        connection = SimpleQueries.connect(heads.get(connections++ % heads.size()), "reader");
        SimpleQueries.execute(connection, AS_READER);
      }
      return reading.run();
    } catch (SQLException e) {
      close();
      // Until Tidemark has set the replica up, its functions do not exist.
      if (!highest.equals(Lsn.ZERO)) {
        requireRetryable(e, "the consistent LSN");
      }
      Wait.sleep(Duration.ofMillis(50));
      return Optional.empty();
    }
  }

  /** The name of a table that is not replicated may be taken by a view that says so. */
  private static boolean isAbsent(SQLException e) {
    return UNKNOWN_NAME.contains(e.getSQLState())
        || ("0A000".equals(e.getSQLState())
            && e.getMessage().contains("is not carried to the replica"));
  }

  private static void requireRetryable(SQLException e, String what) {
    if (!RETRYABLE.matcher(String.valueOf(e.getSQLState())).matches()) {
      throw new FindingException(
          Kind.READ_ERROR,
          "reading %s failed with %s: %s".formatted(what, e.getSQLState(), e.getMessage()));
    }
  }

  @Override
  public void close() {
    if (connection != null) {
      SimpleQueries.discard(connection);
      connection = null;
    }
  }
}
