package tidemark.node.io.replica;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;
import tidemark.core.Problem;
import tidemark.core.apply.LockCount;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.storage.GeneratedColumnCheck;
import tidemark.node.io.replica.storage.TrustedNames;

/** Checks whether a database can become a copy or a head, without changing anything in it. */
public record ReplicaSuitability(Session session) {
  /**
   * The connections beside those of apply: for publishing, removing old row versions and
   * monitoring, plus some slack.
   */
  private static final int OTHER_CONNECTIONS = 8;

  private static final int NAMES_SHOWN = 5;

  public List<Problem> copyProblems(int applyConnections) throws SQLException {
    List<Problem> problems =
        new ArrayList<>(
            session.problems(
                Sql.load(ReplicaSuitability.class, "check.sql"),
                applyConnections + OTHER_CONNECTIONS));
    if (!Installation.exists(session)) {
      problems.addAll(notEmpty());
    }
    return problems;
  }

  /** {@code locksOfBatches} is what apply may take of the server's lock table. */
  public List<Problem> advice(Catalog catalog, long locksOfBatches) throws SQLException {
    long needed = catalog.tables().stream().mapToLong(LockCount::ofUpdate).sum();
    Map<Integer, Table> tables = catalog.tablesById();
    Map.Entry<String, Long> largest =
        catalog.parents().stream()
            .map(
                parent ->
                    Map.entry(catalog.nameOf(parent.id()), LockCount.ofReading(parent, tables)))
            .max(Map.Entry.comparingByValue())
            .orElse(Map.entry("", 0L));
    return session.problems(
        Sql.load(ReplicaSuitability.class, "advice.sql"),
        needed,
        locksOfBatches,
        largest.getKey(),
        largest.getValue());
  }

  public List<Problem> headProblems(boolean hasSpare) throws SQLException {
    List<Problem> problems =
        new ArrayList<>(
            session.problems(Sql.load(ReplicaSuitability.class, "check-head.sql"), hasSpare));
    if (!session.hasRelation("tidemark_data.head")) {
      problems.addAll(notEmpty());
    }
    return problems;
  }

  private List<Problem> notEmpty() throws SQLException {
    List<String> contents = contents();
    return contents.isEmpty()
        ? List.of()
        : List.of(
            new Problem(
                "the replica is not empty",
                "The database holds %s%s."
                    .formatted(
                        String.join(
                            ", ", contents.subList(0, Math.min(contents.size(), NAMES_SHOWN))),
                        contents.size() > NAMES_SHOWN ? " and more" : ""),
                "Tidemark creates the tables itself. Give it a new database: CREATE DATABASE replica;"));
  }

  public List<Problem> encodingProblems(String ofSource) throws SQLException {
    return session.problems(Sql.load(ReplicaSuitability.class, "check-encoding.sql"), ofSource);
  }

  /** Tries the columns' types in a transaction that is rolled back. */
  public List<Problem> tryTypes(Catalog catalog) throws SQLException {
    List<Problem> problems = new ArrayList<>();
    session.execute("BEGIN");
    for (Map.Entry<String, String> trial : trials(catalog).entrySet()) {
      try {
        session.execute("SAVEPOINT trial; " + trial.getKey() + "; RELEASE trial");
      } catch (SQLException e) {
        session.execute("ROLLBACK TO trial");
        problems.add(
            new Problem(
                "the replica cannot hold " + trial.getValue(), Database.firstLine(e), hint(e)));
      }
    }
    session.execute("ROLLBACK");
    return problems;
  }

  /** Only Tidemark's own checks raise this SQLSTATE together with a hint. */
  private static String hint(SQLException failure) {
    return Optional.of(failure)
        .filter(each -> each instanceof PSQLException && "0A000".equals(each.getSQLState()))
        .map(each -> ((PSQLException) each).getServerErrorMessage())
        .map(ServerErrorMessage::getHint)
        .orElse("Install what is missing on the replica's server, or exclude the table.");
  }

  public boolean isWritable() throws SQLException {
    return session.queryBoolean(
        "SELECT NOT pg_is_in_recovery() AND has_database_privilege(current_database(), 'CREATE')");
  }

  public List<String> contents() throws SQLException {
    return session.texts(Sql.load(ReplicaSuitability.class, "contents.sql"));
  }

  /** Each statement to try, and what a message calls the thing that it tries. */
  private static Map<String, String> trials(Catalog catalog) {
    Map<String, String> trials = new LinkedHashMap<>();
    catalog
        .types()
        .forEach(
            type ->
                trials.putIfAbsent(
                    type.statement(),
                    (type.collation() ? "the collation " : "the type ") + type.name()));
    for (Table table : catalog.tables()) {
      for (Table.Column column : table.columns()) {
        trials.putIfAbsent(
            TrustedNames.inTypesOf(List.of(column))
                + "CREATE TYPE pg_temp.trial AS (c %s); DROP TYPE pg_temp.trial"
                    .formatted(column.type()),
            "column " + column.name() + " of " + table.qualifiedName());
      }
      for (Table.Computed computed : table.computed()) {
        trials.put(
            new GeneratedColumnCheck(table).of(computed),
            "generated column " + computed.name() + " of " + table.qualifiedName());
      }
    }
    return trials;
  }
}
