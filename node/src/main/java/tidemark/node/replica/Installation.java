package tidemark.node.replica;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.core.apply.Progress;
import tidemark.core.log.Format;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.config.Copy;
import tidemark.node.postgres.Database;
import tidemark.node.postgres.Session;
import tidemark.node.postgres.Sql;
import tidemark.node.replica.layout.Layout;
import tidemark.node.replica.layout.RowArray;
import tidemark.node.replica.view.ReaderSchema;

/** Tidemark's own schemas on the replica, and the record there of who set them up. */
public final class Installation {
  /** The connections beside those of apply: publishing, collecting, watching, and some slack. */
  private static final int OTHER_CONNECTIONS = 8;

  private static final int NAMES_SHOWN = 5;

  /**
   * An object that a shard has only while it has its tables. The head's connections name it in a
   * setting, which the server checks as they open. So a shard that returns empty is, to readers,
   * one that is still down, and not one that lacks a table.
   */
  public static final String DOOR = "tidemark_data.door";

  public static final String OPEN_DOOR =
      "CREATE TEXT SEARCH CONFIGURATION " + DOOR + " (COPY = simple)";

  /**
   * The replica's record.
   *
   * @param attempt counts those who have begun to prepare it; only the latest may go on
   * @param setup present once the first copy is whole
   */
  public record Stored(String id, int attempt, Optional<String> setup) {}

  private final Session session;

  public Installation(Session session) {
    this.session = session;
  }

  public Session session() {
    return session;
  }

  static boolean exists(Session session) throws SQLException {
    return session.has("tidemark_data.setup");
  }

  /** {@code record} is the table that says whose the database is: a copy's, or a head's. */
  public static void requireReadable(Session session, String record) throws SQLException {
    Optional<Problem> refusal =
        session
            .first(
                "SELECT current_database(), format FROM tidemark_data." + record,
                row -> Format.LAYOUT.refusal("the database " + row.getString(1), row.getInt(2)))
            .flatMap(found -> found);
    if (refusal.isPresent()) {
      throw new ProblemException(List.of(refusal.get()));
    }
  }

  public Optional<Stored> stored() throws SQLException {
    if (!exists(session)) {
      return Optional.empty();
    }
    requireReadable(session, "setup");
    return session.first(
        "SELECT id, attempt, setup FROM tidemark_data.setup",
        row -> new Stored(row.getString(1), row.getInt(2), Optional.ofNullable(row.getString(3))));
  }

  public List<Problem> problems(int applyConnections) throws SQLException {
    List<Problem> problems =
        new ArrayList<>(session.problems(sql("check.sql"), applyConnections + OTHER_CONNECTIONS));
    if (!exists(session)) {
      problems.addAll(notEmpty());
    }
    return problems;
  }

  public List<Problem> headProblems() throws SQLException {
    List<Problem> problems = new ArrayList<>(session.problems(sql("check-head.sql")));
    if (!session.has("tidemark_data.head")) {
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
                "It holds %s%s."
                    .formatted(
                        String.join(
                            ", ", contents.subList(0, Math.min(contents.size(), NAMES_SHOWN))),
                        contents.size() > NAMES_SHOWN ? " and more" : ""),
                "Tidemark creates the tables itself. Give it a new database: CREATE DATABASE replica;"));
  }

  public List<Problem> encodingProblems(String ofSource) throws SQLException {
    return session.problems(sql("check-encoding.sql"), ofSource);
  }

  /** Tries the columns' types in a transaction that is rolled back. */
  public List<Problem> typeProblems(Catalog catalog) throws SQLException {
    Map<String, String> trials = new LinkedHashMap<>();
    catalog
        .types()
        .forEach(type -> trials.putIfAbsent(type.statement(), "the type " + type.name()));
    for (Table table : catalog.tables()) {
      for (Table.Column column : table.columns()) {
        trials.putIfAbsent(
            "CREATE TYPE pg_temp.trial AS (c %s); DROP TYPE pg_temp.trial".formatted(column.type()),
            "column " + column.name() + " of " + table.qualifiedName());
      }
      for (Table.Computed computed : table.computed()) {
        trials.put(
            new Layout(table).trial(computed),
            "generated column " + computed.name() + " of " + table.qualifiedName());
      }
    }
    List<Problem> problems = new ArrayList<>();
    session.execute("BEGIN");
    for (Map.Entry<String, String> trial : trials.entrySet()) {
      try {
        session.execute("SAVEPOINT trial; " + trial.getKey() + "; RELEASE trial");
      } catch (SQLException e) {
        session.execute("ROLLBACK TO trial");
        problems.add(
            new Problem(
                "the replica cannot hold " + trial.getValue(),
                Database.firstLine(e),
                "Install what is missing on the replica's server, or exclude the table."));
      }
    }
    session.execute("ROLLBACK");
    return problems;
  }

  public boolean isBeingFed() throws SQLException {
    return session.holds(
        "SELECT count(*) > 0 FROM pg_stat_activity"
            + " WHERE datname = current_database() AND application_name = 'tidemark publish'");
  }

  public List<String> contents() throws SQLException {
    return session.texts(sql("contents.sql"));
  }

  /**
   * Installs the schemas if need be, and starts a new attempt, which fences all earlier ones. What
   * the database held stops counting, for its readers too.
   *
   * @param found what {@link #stored} said when it was decided to copy; it must still be so
   */
  public Stored beginCopy(String id, Copy copy, Optional<Stored> found) throws SQLException {
    return beginCopy(id, copy, found, 1);
  }

  /** The same, with an attempt of at least this number. */
  public Stored beginCopy(String id, Copy copy, Optional<Stored> found, int least)
      throws SQLException {
    if (found.isEmpty()) {
      session.execute(
          "BEGIN; %s INSERT INTO tidemark_data.setup VALUES (%s, 0); COMMIT"
              .formatted(script(), Sql.literal(id)));
    } else if (!found.get().id().equals(id)) {
      throw new ProblemException(
          copy.uri() + " belongs to another Tidemark", "", "Give the copy a new, empty database.");
    }
    endSessions("application_name ~ '^tidemark (load|apply)' AND pg_has_role(usesysid, 'USAGE')");
    int last = found.map(Stored::attempt).orElse(0);
    Stored begun = new Stored(id, Math.max(least, last + 1), Optional.empty());
    session.execute("BEGIN");
    if (!session.holds(
        "UPDATE tidemark_data.setup SET attempt = ?, place = ?, queues = NULL, setup = NULL WHERE attempt = ? RETURNING true",
        begun.attempt(),
        copy.place(),
        last)) {
      throw overtaken();
    }
    session.execute(
        """
        DELETE FROM tidemark.consistent; DELETE FROM tidemark.serving; DELETE FROM tidemark_data.channel;
        DELETE FROM tidemark_data.stage; DELETE FROM tidemark_data.handover; DELETE FROM tidemark_data.inserted;
        DELETE FROM tidemark_data.fragment; DELETE FROM tidemark_data.arrival;
        DELETE FROM tidemark.definitions; COMMIT
        """);
    if (found.isPresent()) {
      // An older snapshot would still see the consistent LSN, and the new tables empty.
      endSessions("backend_xmin IS NOT NULL");
    }
    return begun;
  }

  /**
   * Records the set-up, and points every channel at the start of its queues. After a first copy
   * that makes the first consistent state; later, the channels keep their positions.
   */
  public void attach(Stored expected, String setup, long queues, List<Integer> channels, Lsn start)
      throws SQLException {
    attach(
        expected,
        setup,
        queues,
        """
        INSERT INTO tidemark.consistent SELECT %1$d, 0 WHERE NOT EXISTS (SELECT FROM tidemark.consistent);
        UPDATE tidemark_data.shard SET collected = greatest(collected, %1$d), fence = 0;
        INSERT INTO tidemark_data.channel (channel, commits, applied_lsn, applied_micros, ordinal, reach_lsn, reach_micros)
          SELECT unnest(ARRAY%2$s), 0, %1$d, 0, 0, %1$d, 0 WHERE NOT EXISTS (SELECT FROM tidemark_data.channel);
        UPDATE tidemark_data.channel SET epoch = 0, commits = commits + 1,
          frames = 0, bytes = 0, mark_lsn = %1$d, mark_micros = 0, item = 0, passed = 0, attempt = 0
        """
            .formatted(start.bits(), channels));
  }

  /**
   * The same for a copy that was filled from the source while the queues were running. It shows
   * nothing below {@code floor}, and its consistent LSN gets there only as the gate does.
   *
   * @param positions all with one reach, at or below the gate
   */
  public void attachAt(
      Stored expected, String setup, long queues, List<Position> positions, Lsn floor)
      throws SQLException {
    RowArray rows = new RowArray(positions.size());
    positions.forEach(position -> position.addTo(rows, 0));
    Progress any = positions.get(0).progress();
    beginAttaching(expected, setup, queues);
    session.call(
        "INSERT INTO tidemark_data.channel SELECT * FROM unnest(?::text[]::tidemark_data.channel[]);"
            + " INSERT INTO tidemark.consistent VALUES (?, ?);"
            + " UPDATE tidemark_data.shard SET collected = ?; COMMIT",
        rows,
        any.reach().lsn().bits(),
        any.reach().micros(),
        floor.bits());
  }

  public void attach(Stored expected, String setup, long queues, String script)
      throws SQLException {
    beginAttaching(expected, setup, queues);
    session.execute(script + "; COMMIT");
  }

  private void beginAttaching(Stored expected, String setup, long queues) throws SQLException {
    session.execute("BEGIN");
    if (!session.holds(
        "UPDATE tidemark_data.setup SET attempt = attempt + 1, queues = ?, setup = ? WHERE attempt = ? RETURNING true",
        queues,
        setup,
        expected.attempt())) {
      throw overtaken();
    }
    session.execute("DELETE FROM tidemark_data.piece");
  }

  private void endSessions(String condition) throws SQLException {
    session.execute(
        "SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE datname = current_database() AND backend_type = 'client backend' AND pid <> pg_backend_pid() AND "
            + condition);
  }

  /** The published LSN, whether or not the server may answer readers. */
  public Optional<Lsn> consistent() throws SQLException {
    return !exists(session)
        ? Optional.empty()
        : session.first("SELECT lsn FROM tidemark.consistent", row -> new Lsn(row.getLong(1)));
  }

  /** How many frames of each channel's queue the replica has taken in, wholly or in part. */
  public List<Long> framesTaken() throws SQLException {
    return session
        .texts("SELECT frames + (item > 0)::int FROM tidemark_data.channel ORDER BY channel")
        .stream()
        .map(Long::valueOf)
        .toList();
  }

  public static SQLException overtaken() {
    return new SQLException("another node has taken over preparing the replica", "40001");
  }

  public static String script() {
    return sql("install.sql") + ReaderSchema.waiting();
  }

  private static String sql(String resource) {
    return Sql.template(
        Installation.class,
        resource,
        Map.of(
            "format",
            Integer.toString(Format.LAYOUT.written()),
            "spelling",
            Database.SPELLING_CLAUSES,
            "readable",
            ReaderSchema.functions(false),
            "status",
            ReaderSchema.statusViews(false)));
  }
}
