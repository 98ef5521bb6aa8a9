package tidemark.node.promote;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Parent;
import tidemark.core.schema.Table;
import tidemark.node.postgres.Sql;
import tidemark.node.promote.Definitions.Column;
import tidemark.node.promote.Definitions.Item;
import tidemark.node.promote.Definitions.Relation;

/**
 * The tables that a promoted database gets: those that were replicated, their parents, and the
 * unlogged ones, which a crash of the source would have emptied as well.
 */
final class Outline {
  private final Catalog catalog;
  private final Definitions definitions;
  private final Map<Integer, Table> tables = new HashMap<>();
  private final Map<Integer, Relation> kept = new LinkedHashMap<>();
  private final Map<Integer, Relation> leftOut = new LinkedHashMap<>();
  private final Map<Integer, List<Relation>> children = new HashMap<>();

  Outline(Catalog catalog, Definitions definitions) {
    this.catalog = catalog;
    this.definitions = definitions;
    catalog.tables().forEach(table -> tables.put(table.id(), table));
    Set<Integer> parents = catalog.parents().stream().map(Parent::id).collect(Collectors.toSet());
    for (Relation relation : definitions.all(Relation.class)) {
      int id = relation.owner();
      boolean wanted = tables.containsKey(id) || parents.contains(id) || relation.unlogged();
      (wanted ? kept : leftOut).put(id, relation);
    }
    catalog.tables().forEach(table -> kept.putIfAbsent(table.id(), bare(table)));
    for (Relation relation : kept.values()) {
      parents(relation)
          .forEach(
              parent ->
                  children.computeIfAbsent(parent.owner(), id -> new ArrayList<>()).add(relation));
    }
  }

  /** For a source that has reported no definitions. */
  private static Relation bare(Table table) {
    List<Column> columns =
        table.columns().stream()
            .map(column -> new Column(Sql.name(column.name()), column.type(), false, "", false))
            .toList();
    return new Relation(table.id(), Sql.name(table), false, columns, "", List.of(), "");
  }

  /** The definitions of one kind, but for those of tables that are left out. */
  <T extends Item> List<T> all(Class<T> kind) {
    return definitions.all(kind).stream().filter(i -> !leftOut.containsKey(i.owner())).toList();
  }

  List<Relation> leftOut() {
    return List.copyOf(leftOut.values());
  }

  /** The parents that have a view on the replica, but that the source failed to describe. */
  List<String> undescribed() {
    return catalog.parents().stream()
        .filter(parent -> !kept.containsKey(parent.id()))
        .map(parent -> Sql.name(parent.schema()) + "." + Sql.name(parent.name()))
        .toList();
  }

  Optional<Relation> relation(int id) {
    return Optional.ofNullable(kept.get(id));
  }

  /** Empty unless it has rows of its own on the replica. */
  Optional<Table> table(int id) {
    return Optional.ofNullable(tables.get(id));
  }

  List<Relation> parents(Relation relation) {
    return relation.parents().stream().flatMap(id -> relation(id).stream()).toList();
  }

  /** The replicated tables whose rows a query on this one reads. */
  List<Table> rowsOf(int id) {
    List<Table> found = new ArrayList<>();
    table(id).ifPresent(found::add);
    children.getOrDefault(id, List.of()).forEach(child -> found.addAll(rowsOf(child.owner())));
    return found;
  }

  /**
   * Tables that belong together by partitioning or inheritance; most are alone. Parents come before
   * their children, and a default partition after its siblings, whose arrival would scan it.
   */
  List<List<Relation>> families() {
    List<List<Relation>> families = new ArrayList<>();
    Set<Integer> seen = new HashSet<>();
    for (Relation relation : kept.values()) {
      List<Relation> roots = new ArrayList<>();
      findRoots(relation, seen, roots);
      Set<Relation> family = new LinkedHashSet<>();
      roots.forEach(root -> descend(root, family));
      if (!family.isEmpty()) {
        families.add(List.copyOf(family));
      }
    }
    return families;
  }

  private void findRoots(Relation relation, Set<Integer> seen, List<Relation> roots) {
    if (seen.add(relation.owner())) {
      if (parents(relation).isEmpty()) {
        roots.add(relation);
      }
      parents(relation).forEach(parent -> findRoots(parent, seen, roots));
      children.getOrDefault(relation.owner(), List.of()).forEach(c -> findRoots(c, seen, roots));
    }
  }

  private void descend(Relation relation, Set<Relation> family) {
    if (family.containsAll(parents(relation)) && family.add(relation)) {
      children.getOrDefault(relation.owner(), List.of()).stream()
          .sorted(Comparator.comparing(child -> child.bound().equals("DEFAULT")))
          .forEach(child -> descend(child, family));
    }
  }
}
