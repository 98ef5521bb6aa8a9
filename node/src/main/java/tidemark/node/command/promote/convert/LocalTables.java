package tidemark.node.command.promote.convert;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.definitions.Definitions.Column;
import tidemark.node.io.definitions.Definitions.Relation;
import tidemark.node.io.replica.layout.TableLayout;

/** Makes the storage of a table's current rows the table itself. */
final class LocalTables {
  /** Scanning a table of this size takes as long as the DDL that avoids a scan. */
  private static final int SMALL_BYTES = 256 << 10;

  private record Stored(String type, boolean generated) {}

  private final Session session;
  private final OrderedColumns ordered;

  /** By the name of the storage, and of the column. */
  private final Map<String, Map<String, Stored>> columns = new HashMap<>();

  private final Set<String> small;
  private final Map<String, String> typeNames = new HashMap<>();

  LocalTables(Session session, OrderedColumns ordered) throws SQLException {
    this.session = session;
    this.ordered = ordered;
    String isStorage =
        "relnamespace = 'tidemark_data'::regnamespace AND relname ^@ 'current_' AND relkind = 'r'";
    session.list(
        "SELECT relname, attname, format_type(atttypid, atttypmod), attgenerated <> ''"
            + " FROM pg_class JOIN pg_attribute ON attrelid = oid WHERE attnum > 0 AND "
            + isStorage,
        row ->
            columns
                .computeIfAbsent(row.getString(1), unused -> new HashMap<>())
                .put(row.getString(2), new Stored(row.getString(3), row.getBoolean(4))));
    small =
        Set.copyOf(
            session.texts(
                "SELECT relname FROM pg_class WHERE CASE WHEN %s THEN pg_relation_size(oid) <= ? END"
                    .formatted(isStorage),
                SMALL_BYTES));
  }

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
    for (Column column : relation.columns()) {
      Optional<Stored> stored = Optional.ofNullable(stored(table).get(column.unquoted()));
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

  boolean isPlain(Column column, Table table) {
    Stored stored = stored(table).get(column.unquoted());
    return stored != null && !stored.generated();
  }

  String rowsOf(Table table) {
    return ordered.rowsOf(table);
  }

  boolean isSmall(Table table) {
    return small.contains(new TableLayout(table).name("current"));
  }

  /** The SQL that removes what Tidemark kept beside it. */
  String clear(Table table) {
    return new TableLayout(table).drop();
  }

  /**
   * Whether the server keeps {@code NOT NULL} as a constraint. That came in the same release as
   * virtual columns.
   */
  boolean hasNotNullConstraints() throws SQLException {
    return ConversionPlanner.hasVirtualColumns(session);
  }

  /** A source may spell a type in another way than this server does. */
  private boolean isOfType(Column column, Stored stored) throws SQLException {
    if (column.type().startsWith(stored.type())) {
      return true;
    } else if (!typeNames.containsKey(column.type())) {
      String type = column.type().replaceFirst(" COLLATE .*", "");
      typeNames.put(column.type(), session.text("SELECT format_type(to_regtype(?), NULL)", type));
    }
    return stored.type().equals(typeNames.get(column.type()));
  }

  /** By name. A virtual column is not among them. */
  private Map<String, Stored> stored(Table table) {
    return columns.getOrDefault(new TableLayout(table).name("current"), Map.of());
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
