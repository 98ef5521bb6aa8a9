package tidemark.node.command.promote.convert;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.definitions.Definitions.Column;
import tidemark.node.io.definitions.Definitions.Relation;
import tidemark.node.io.replica.layout.TableLayout;

/** Makes the storage of a table's current rows the table itself. */
record LocalTables(Session session, OrderedColumns ordered) {
  private record Stored(String type, boolean generated) {}

  /** The SQL that puts it under its own name, once that is free. */
  String make(Relation relation, Table table, ConversionSteps steps) throws SQLException {
    List<String> sql = new ArrayList<>();
    sql.add(
        "CREATE SCHEMA IF NOT EXISTS %s; SELECT tidemark.expose_storage(%s, %s, %s)"
            .formatted(
                Sql.name(table.schema()),
                Sql.literal(ordered.rowsOf(table)),
                Sql.literal(table.schema()),
                Sql.literal(table.name())));
    List<Column> imitated = new ArrayList<>();
    Map<String, Stored> columns = stored(table);
    for (Column column : relation.columns()) {
      Optional<Stored> stored = Optional.ofNullable(columns.get(column.unquoted()));
      noteWidening(relation, column, stored, steps);
      if (column.generated().isEmpty()) {
        continue;
      }
      Optional<Boolean> generated = stored.map(Stored::generated);
      if (generated.isEmpty() && ordered.has(table)) {
        sql.add(
            "ALTER TABLE %1$s ALTER %2$s TYPE %3$s; ALTER TABLE %1$s ALTER %2$s SET EXPRESSION AS (%4$s)"
                .formatted(relation.name(), column.name(), column.type(), column.generated()));
      } else if (generated.isEmpty() && ConversionPlanner.hasVirtualColumns(session)) {
        sql.add("ALTER TABLE %s ADD %s".formatted(relation.name(), column.declaration()));
      } else if (generated.isEmpty()) {
        TableSteps.leaveOutVirtual(relation, column, steps);
      } else if (!generated.get()) {
        imitated.add(column);
        steps.note(
            "Column %s.%s is maintained by a trigger: it cannot be made a generated one without a rewrite."
                .formatted(relation.name(), column.unquoted()));
      }
    }
    if (!imitated.isEmpty()) {
      sql.add(generatedColumnTrigger(relation, table, imitated));
    }
    return String.join(";\n", sql);
  }

  /**
   * Reports a type that was widened above the final LSN. That is not undone, since it would take a
   * scan.
   */
  private void noteWidening(
      Relation relation, Column column, Optional<Stored> stored, ConversionSteps steps)
      throws SQLException {
    if (stored.isPresent() && !isOfType(column, stored.get())) {
      steps.note(
          "Column %s.%s keeps the type %s, which it was given above the final LSN."
              .formatted(relation.name(), column.unquoted(), stored.get().type()));
    }
  }

  /** How a parent must declare a column to match its member; empty if the member cannot have it. */
  List<String> declare(Column column, Table member) throws SQLException {
    Optional<Stored> stored = Optional.ofNullable(stored(member).get(column.unquoted()));
    if (stored.isEmpty()) {
      return ConversionPlanner.hasVirtualColumns(session) ? declare(column) : List.of();
    }
    String type =
        column.type().startsWith(stored.get().type()) ? column.type() : stored.get().type();
    String generated = stored.get().generated() ? column.generated() : "";
    return List.of(
        new Column(column.number(), column.name(), type, false, generated, false).declaration());
  }

  /** The same for a table whose family has no rows. */
  List<String> declare(Column column) throws SQLException {
    return column.virtual() && !ConversionPlanner.hasVirtualColumns(session)
        ? List.of()
        : List.of(column.declaration());
  }

  /** The SQL that removes what Tidemark kept beside it. */
  String clear(Table table) {
    return new TableLayout(table).drop();
  }

  /** They came in the same release as virtual columns. */
  boolean hasNotNullConstraints() throws SQLException {
    return ConversionPlanner.hasVirtualColumns(session);
  }

  /** A source may spell a type in another way than this server does. */
  private boolean isOfType(Column column, Stored stored) throws SQLException {
    return column.type().startsWith(stored.type())
        || session.queryBoolean(
            "SELECT format_type(to_regtype(?), NULL) = ?",
            column.type().replaceFirst(" COLLATE .*", ""),
            stored.type());
  }

  /** By name. A virtual column is not among them. */
  private Map<String, Stored> stored(Table table) throws SQLException {
    Map<String, Stored> columns = new HashMap<>();
    session.list(
        "SELECT attname, format_type(atttypid, atttypmod), attgenerated <> '' FROM pg_attribute WHERE attrelid = ?::regclass",
        row -> columns.put(row.getString(1), new Stored(row.getString(2), row.getBoolean(3))),
        new TableLayout(table).current());
    return columns;
  }

  /** Triggers fire in the order of their names, and generated columns are computed last. */
  private static String generatedColumnTrigger(
      Relation relation, Table table, List<Column> columns) {
    String body =
        "#variable_conflict use_column\nBEGIN SELECT %s INTO %s FROM (SELECT new.*) r; RETURN new; END"
            .formatted(
                columns.stream().map(Column::generated).collect(Collectors.joining(", ")),
                columns.stream().map(c -> "new." + c.name()).collect(Collectors.joining(", ")));
    return """
    CREATE FUNCTION tidemark.%1$s() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS %2$s;
    CREATE TRIGGER "~generated" BEFORE INSERT OR UPDATE ON %3$s FOR EACH ROW EXECUTE FUNCTION tidemark.%1$s()"""
        .formatted(new TableLayout(table).name("generate"), Sql.literal(body), relation.name());
  }
}
