package tidemark.node.io.replica.versions.view;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ParentTable;
import tidemark.core.schema.Table;
import tidemark.core.schema.TypeOid;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.storage.PrivateObjects;

/** The view that a catalog asks for under a table's name: its columns, and how it is created. */
record ViewShape(
    String schema, String name, List<Shown> columns, Function<ViewConditions, String> create) {
  /** A column. Its number stays the same when it is renamed or retyped. */
  record Shown(int number, String type, int typeOid, String name) {
    boolean isSameAs(Shown other) {
      return number == other.number && type.equals(other.type);
    }
  }

  /** A table that others inherit from is shown by its parent's view. */
  static Map<Integer, ViewShape> viewsOf(Catalog catalog, Set<Integer> changed) {
    Map<Integer, ViewShape> views = new LinkedHashMap<>();
    for (Table table : catalog.tables()) {
      if (changed.contains(table.id())) {
        List<Shown> columns = new ArrayList<>(shown(table.columns()));
        for (Table.Computed each : table.computed()) {
          columns.add(
              each.place(),
              new Shown(
                  each.number(), each.type() + each.collations(), each.typeOid(), each.name()));
        }
        views.put(
            table.id(),
            new ViewShape(table.schema(), table.name(), columns, new TableView(table)::create));
      }
    }
    for (ParentTable parent : catalog.parents()) {
      if (changed.contains(parent.id())) {
        views.put(parent.id(), viewOf(parent, catalog, Attachments.NONE));
      }
    }
    return views;
  }

  static ViewShape viewOf(ParentTable parent, Catalog catalog, Attachments attached) {
    return new ViewShape(
        parent.schema(),
        parent.name(),
        shown(parent.columns()),
        new ParentView(parent, catalog, attached)::view);
  }

  static List<Shown> shown(List<Table.Column> columns) {
    return columns.stream()
        .map(
            each ->
                new Shown(
                    each.number(), each.type() + each.collations(), each.typeOid(), each.name()))
        .toList();
  }

  String qualified() {
    return Sql.name(schema) + "." + Sql.name(name);
  }

  /** A type that has left the catalog and come back since the view was made looks unchanged. */
  boolean hasRetiredType(Session session) throws SQLException {
    return columns.stream().anyMatch(column -> !TypeOid.isBuiltIn(column.typeOid()))
        && session.queryBoolean(
            "SELECT true FROM pg_attribute JOIN pg_type y ON y.oid = atttypid"
                + " WHERE attrelid = to_regclass(?) AND typnamespace::regnamespace::text ^@ 'tidemark_retired_'",
            qualified());
  }

  boolean isExtendedBy(ViewShape next, Set<Integer> brokenTypes) {
    return columns.size() <= next.columns().size()
        && IntStream.range(0, columns.size())
            .allMatch(
                i ->
                    columns.get(i).isSameAs(next.columns().get(i))
                        && !brokenTypes.contains(columns.get(i).typeOid()));
  }

  /**
   * In two steps, since a head may skip schema changes, and so see two names swapped. No one can
   * foresee the name in between, and take it first.
   */
  void renameTo(ViewShape next, List<String> aside, List<String> inPlace) {
    String moving = "_tm_moving_" + UUID.randomUUID().toString().replace("-", "");
    if (!qualified().equals(next.qualified())) {
      aside.add("ALTER VIEW %s RENAME TO %s".formatted(qualified(), moving));
      inPlace.add(
          "CREATE SCHEMA IF NOT EXISTS %2$s; ALTER VIEW %1$s.%3$s SET SCHEMA %2$s; ALTER VIEW %2$s.%3$s RENAME TO %4$s"
              .formatted(Sql.name(schema), Sql.name(next.schema()), moving, Sql.name(next.name())));
    }
    String rename = "ALTER VIEW " + next.qualified() + " RENAME ";
    List<String> second = new ArrayList<>();
    for (int i = 0; i < columns.size(); i++) {
      String from = Sql.name(columns.get(i).name());
      String to = Sql.name(next.columns().get(i).name());
      if (!from.equals(to)) {
        inPlace.add(rename + from + " TO " + moving + i);
        second.add(rename + moving + i + " TO " + to);
      }
    }
    inPlace.addAll(second);
  }

  /**
   * Statements that give the next view the privileges that the old one has now, and no others:
   * default privileges would undo a {@code REVOKE}.
   *
   * @param columns those of the old view. A column's privileges follow its number, not its name.
   */
  static List<String> privileges(Session session, String old, List<Shown> columns, ViewShape next)
      throws SQLException {
    Map<Integer, String> names =
        next.columns().stream().collect(Collectors.toMap(Shown::number, Shown::name));
    List<Shown> kept =
        columns.stream().filter(column -> names.containsKey(column.number())).toList();
    List<String> script = new ArrayList<>(List.of(PrivateObjects.relation(next.qualified())));
    script.addAll(
        session.texts(
            Sql.load(ViewShape.class, "privileges.sql"),
            next.qualified(),
            kept.stream().map(Shown::name).toArray(String[]::new),
            kept.stream().map(column -> names.get(column.number())).toArray(String[]::new),
            old));
    return script;
  }
}
