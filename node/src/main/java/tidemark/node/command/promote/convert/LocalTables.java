package tidemark.node.command.promote.convert;

import com.google.common.collect.Sets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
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
import tidemark.node.io.replica.site.SiteLayout;
import tidemark.node.io.replica.versions.storage.TableLayout;

/**
 * The tables that the server has, and how the storage of a table's current rows becomes the table
 * itself.
 */
final class LocalTables {
  /** Scanning a table of this size takes as long as the DDL that avoids a scan. */
  private static final int SMALL_BYTES = 256 << 10;

  private record Stored(String type, boolean generated, boolean isNotNull) {}

  /** {@code parents} are by the source's OIDs. */
  private record Local(boolean isSmall, boolean isPartitioned, Set<Integer> parents) {}

  private final Session session;

  private final OrderedColumns ordered;

  /** By the source's OID, and by the name of the column. */
  private final Map<Integer, Map<String, Stored>> columns = new HashMap<>();

  private final Map<Integer, Local> tables = new HashMap<>();
  private final Set<Integer> inPlace = new HashSet<>();
  private final Set<Integer> joined = new HashSet<>();
  private final Map<String, String> typeNames = new HashMap<>();

  LocalTables(Session session, SiteLayout layout, PromotedTables outline) throws SQLException {
    this.session = session;

    String local = "WITH local AS MATERIALIZED (%s) ".formatted(layout.queryOfTables());
    session.list(
        local
            + "SELECT id, attname, format_type(atttypid, atttypmod), attgenerated <> '', attnotnull"
            + " FROM local JOIN pg_attribute ON attrelid = relation WHERE attnum > 0 AND NOT attisdropped",
        row ->
            columns
                .computeIfAbsent(row.getInt(1), unused -> new HashMap<>())
                .put(
                    row.getString(2),
                    new Stored(row.getString(3), row.getBoolean(4), row.getBoolean(5))));
    session.list(
        local
            + """
            SELECT id, pg_relation_size(relation) <= ?, relkind = 'p', coalesce(parents, '{}')
            FROM local JOIN pg_class c ON c.oid = relation LEFT JOIN (
              SELECT inhrelid, array_agg(id) AS parents FROM pg_inherits JOIN local ON relation = inhparent
              WHERE NOT inhdetachpending GROUP BY 1) above ON inhrelid = relation
            """,
        row ->
            tables.put(
                row.getInt(1),
                new Local(
                    row.getBoolean(2),
                    row.getBoolean(3),
                    Set.of((Integer[]) row.getArray(4).getArray()))),
        SMALL_BYTES);
    for (List<Relation> family :
        layout.hasTablesInPlace() ? outline.families() : List.<List<Relation>>of()) {
      boolean fits = family.stream().allMatch(relation -> fits(relation, outline));
      for (Relation relation : family) {
        if (fits || outline.table(relation.owner()).isPresent()) {
          inPlace.add(relation.owner());
        }
        if (fits) {
          joined.add(relation.owner());
        }
      }
    }
    ordered = new OrderedColumns(session, outline, inPlace::contains);
  }

  private boolean fits(Relation relation, PromotedTables outline) {
    Local local = tables.get(relation.owner());
    return local != null
        && local.isPartitioned() == relation.isPartitioned()
        && outline.parents(relation).stream()
            .map(Relation::owner)
            .allMatch(local.parents()::contains);
  }

  OrderedColumns ordered() {
    return ordered;
  }

  /** Whether it is a table under its own name already, and stays that. */
  boolean isInPlace(int relation) {
    return inPlace.contains(relation);
  }

  /** Whether all are, and are partitioned and inherit as on the source. */
  boolean isJoined(List<Relation> family) {
    return joined.contains(family.get(0).owner());
  }

  /** Whether both are in place, and the first is attached to the second. */
  boolean inherits(Relation child, Relation parent) {
    return isInPlace(child.owner())
        && isInPlace(parent.owner())
        && tables.containsKey(child.owner())
        && tables.get(child.owner()).parents().contains(parent.owner());
  }

  /** The relations that the server has, and that do not stay in place. */
  Set<Integer> others() {
    return Sets.difference(tables.keySet(), inPlace);
  }

  /** Whether the column of a table that is in place has {@code NOT NULL} already. */
  boolean forbidsNulls(Relation relation, Column column) {
    Stored stored = columns.getOrDefault(relation.owner(), Map.of()).get(column.unquoted());
    return isInPlace(relation.owner()) && stored != null && stored.isNotNull();
  }

  /** The SQL that puts it under its own name, once that is free. */
  String make(Relation relation, Table table, ConversionSteps steps) throws SQLException {
    List<String> sql = new ArrayList<>();
    if (!isInPlace(table.id())) {
      sql.add(
          "CREATE SCHEMA IF NOT EXISTS %s; SELECT tidemark.expose_storage(%s, %s, %s)"
              .formatted(
                  Sql.name(table.schema()),
                  Sql.literal(ordered.rowsOf(table)),
                  Sql.literal(table.schema()),
                  Sql.literal(table.name())));
    }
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
    return tables.containsKey(table.id()) && tables.get(table.id()).isSmall();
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
    return columns.getOrDefault(table.id(), Map.of());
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
