package tidemark.node.command.verify;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ParentTable;
import tidemark.core.schema.Table;
import tidemark.node.Json;
import tidemark.node.base.config.TableSelection;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.source.objects.SourceCatalog;

/**
 * A table or a parent as the source's own catalogs have it. It is read by a query of its own, so
 * that a mistake in tracking the schema is not repeated here.
 *
 * @param members the tables whose rows a query on it gives; an ordinary table is its only member
 */
record SourceRelation(
    int id, String schema, String name, List<Attribute> columns, Set<Integer> members) {

  record Attribute(String name, int typeOid, int typeModifier) {}

  static Map<Integer, SourceRelation> readAll(Session session, TableSelection selection)
      throws SQLException {
    String query =
        Sql.template(
            SourceRelation.class,
            "source-relations.sql",
            Map.of("selected", new SourceCatalog(selection).selectedRelations()));
    return session.list(query, row -> Json.read(row.getString(1), SourceRelation.class)).stream()
        .collect(Collectors.toMap(SourceRelation::id, relation -> relation));
  }

  String qualifiedName() {
    return schema + "." + name;
  }

  List<String> columnNames() {
    return columns.stream().map(Attribute::name).toList();
  }

  /** The ways in which the replica's catalog at the same LSN differs. */
  List<String> mismatchesWith(Catalog catalog) {
    Optional<Table> table = catalog.table(id);
    Optional<ParentTable> parent = parentIn(catalog);
    if (members.contains(id) ? table.isEmpty() : parent.isEmpty()) {
      return List.of("the table is missing from the replica");
    }
    List<String> mismatches = new ArrayList<>();
    if (!catalog.nameOf(id).equals(qualifiedName())) {
      mismatches.add("the replica calls it " + catalog.nameOf(id));
    }
    table.flatMap(found -> columnMismatch(allColumns(found))).ifPresent(mismatches::add);
    parent.flatMap(found -> columnMismatch(found.columns())).ifPresent(mismatches::add);
    Set<Integer> replicated = Set.copyOf(parent.map(ParentTable::members).orElse(List.of(id)));
    if (!replicated.equals(members)) {
      mismatches.add(
          "the table has the rows of %s on the source, but of %s on the replica"
              .formatted(names(members, catalog), names(replicated, catalog)));
    }
    return mismatches.stream().distinct().toList();
  }

  /** Its columns, with the types that the catalog gives them on the replica. */
  List<Table.Column> columnsIn(Catalog catalog) {
    return parentIn(catalog)
        .map(ParentTable::columns)
        .orElseGet(() -> allColumns(catalog.table(id).orElseThrow()));
  }

  private Optional<ParentTable> parentIn(Catalog catalog) {
    return catalog.parents().stream().filter(parent -> parent.id() == id).findAny();
  }

  /** The catalog has no modifier for a column that the replica computes. */
  private List<Table.Column> allColumns(Table table) {
    List<Table.Column> all = new ArrayList<>(table.columns());
    for (Table.Computed each : table.computed()) {
      int modifier = each.place() < columns.size() ? columns.get(each.place()).typeModifier() : -1;
      all.add(
          each.place(),
          new Table.Column(each.number(), each.name(), each.typeOid(), modifier, each.type()));
    }
    return all;
  }

  private Optional<String> columnMismatch(List<Table.Column> replicated) {
    List<String> names = replicated.stream().map(Table.Column::name).toList();
    if (!names.equals(columnNames())) {
      return Optional.of(
          "the table's columns are %s on the source, but %s on the replica"
              .formatted(columnNames(), names));
    }
    return replicated.stream()
        .filter(c -> !columns.contains(new Attribute(c.name(), c.typeOid(), c.typeModifier())))
        .findFirst()
        .map(
            c ->
                "column %s is %s on the replica, but not on the source"
                    .formatted(c.name(), c.type()));
  }

  private static List<String> names(Set<Integer> ids, Catalog catalog) {
    return ids.stream().map(catalog::nameOf).sorted().toList();
  }
}
