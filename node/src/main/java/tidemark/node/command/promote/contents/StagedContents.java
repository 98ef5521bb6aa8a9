package tidemark.node.command.promote.contents;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tidemark.core.log.Lsn;
import tidemark.node.base.config.Accepted;
import tidemark.node.base.postgres.DatabaseSettings;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.command.promote.contents.SourceContents.UnloggedTable;
import tidemark.node.command.promote.convert.ConversionPhase;
import tidemark.node.command.promote.convert.ConversionSteps;

/** Plans the steps that put in place what a {@link ContentsCopy} has staged. */
public final class StagedContents {
  static final String OBJECTS = "tidemark.staged_objects";
  static final String PAGES = "tidemark.staged_pages";

  /** Each is locked until its step commits. */
  private static final int OBJECTS_PER_STEP = 500;

  private static final String TABLES =
      "SELECT oid::regclass::text FROM pg_class WHERE relnamespace = 'tidemark'::regnamespace AND relkind = 'r'"
          + " AND relname ~ '^staged_(objects|pages|rows_[0-9]+)$'";

  private StagedContents() {}

  static String rowsOf(UnloggedTable table) {
    return "tidemark.staged_rows_" + Integer.toUnsignedString(table.id());
  }

  static List<String> tablesOn(Session replica) throws SQLException {
    return replica.texts(TABLES);
  }

  /**
   * Those of the attempt that stopped the source at this LSN. An earlier one may have left others.
   */
  static List<String> tablesOn(Session replica, Lsn stop) throws SQLException {
    return replica.texts(TABLES + " AND obj_description(oid, 'pg_class') = ?", stop.toString());
  }

  /** For a promotion that does without the source after all. */
  public static void discard(Session replica, ConversionSteps steps) throws SQLException {
    for (String table : tablesOn(replica)) {
      steps.add(ConversionPhase.TIDY, "the removal of " + table, "DROP TABLE " + table);
    }
  }

  public static void addTo(ConversionSteps steps, SourceContents contents, Session replica)
      throws SQLException {
    Map<String, Optional<String>> settings = new HashMap<>();
    contents
        .settings()
        .forEach(each -> settings.put(each.name(), Optional.ofNullable(each.value())));
    new DatabaseSettings(settings)
        .statementsFor(replica, Accepted.NOTHING)
        .forEach(
            (name, sql) ->
                steps.add(ConversionPhase.CONVERT, "the database's setting " + name, sql));
    steps.withdraw(SourceContents.LARGE_OBJECTS);
    contents.lost().forEach(steps::leaveOut);
    contents
        .recomputed()
        .forEach((what, why) -> steps.note("Not copied (%s): %s.".formatted(why, what)));
    Map<Integer, String> insertions = new HashMap<>();
    contents.tables().forEach(table -> insertions.put(table.id(), insertion(table)));
    steps.whenCreated(insertions); // Before it has an index, a trigger or a reader.
    for (long first = 1; first <= contents.largeObjects(); first += OBJECTS_PER_STEP) {
      long last = first + OBJECTS_PER_STEP - 1;
      steps.require(
          ConversionPhase.CONVERT,
          SourceContents.LARGE_OBJECTS,
          Sql.template(
                  StagedContents.class,
                  "make-large-objects.sql",
                  Map.of("first", Long.toString(first), "last", Long.toString(last)))
              + (last < contents.largeObjects()
                  ? ""
                  : "; DROP TABLE %s, %s".formatted(OBJECTS, PAGES)));
    }
  }

  private static String insertion(UnloggedTable table) {
    return "INSERT INTO %s (%s) SELECT %s FROM %s; DROP TABLE %<s"
        .formatted(
            table.name(),
            table.columns().stream().map(Sql::name).collect(Collectors.joining(", ")),
            IntStream.range(0, table.types().size())
                .mapToObj(i -> "c%d::%s".formatted(i, table.types().get(i)))
                .collect(Collectors.joining(", ")),
            rowsOf(table));
  }
}
