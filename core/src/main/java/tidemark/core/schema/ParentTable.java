package tidemark.core.schema;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * A name under which readers see the rows of several tables: a partitioned table, or one that
 * others inherit from. The WAL never mentions it, and on the replica it is only a view.
 *
 * @param columns all that a reader sees; each member has them too, under the same names
 * @param members the ids of the tables below it at any depth, and its own if it holds rows. A
 *     partitioned table below it is among them while that is closed.
 * @param expressions those of its virtual columns, by name. A member may have others.
 * @param bounds for some members, their own and those of the partitioned tables in between
 */
public record ParentTable(
    int id,
    String schema,
    String name,
    List<Table.Column> columns,
    List<Integer> members,
    Map<String, String> expressions,
    Map<Integer, List<Bound>> bounds) {

  /** A {@link Partitioning#bound}, and the name of the column that it is about. */
  public record Bound(String column, String values) {}

  public ParentTable {
    bounds = bounds == null ? Map.of() : bounds;
  }

  /** One whose members have no bounds. */
  public ParentTable(
      int id,
      String schema,
      String name,
      List<Table.Column> columns,
      List<Integer> members,
      Map<String, String> expressions) {
    this(id, schema, name, columns, members, expressions, Map.of());
  }

  public static ParentTable of(Table relation, List<Integer> members) {
    return new ParentTable(
        relation.id(),
        relation.schema(),
        relation.name(),
        relation.allColumns(),
        members,
        relation.virtualExpressions());
  }

  public ParentTable withColumns(List<Table.Column> others) {
    return new ParentTable(id, schema, name, others, members, expressions, bounds);
  }

  public ParentTable withExpressions(Map<String, String> others) {
    return new ParentTable(id, schema, name, columns, members, new TreeMap<>(others), bounds);
  }

  public ParentTable withBounds(Map<Integer, List<Bound>> others) {
    return new ParentTable(id, schema, name, columns, members, expressions, others);
  }

  /** The same without the members that are not among these. */
  public ParentTable withOnly(List<Integer> some) {
    Set<Integer> kept = Set.copyOf(some);
    Map<Integer, List<Bound>> theirs = new TreeMap<>(bounds);
    theirs.keySet().retainAll(kept);
    return new ParentTable(
        id,
        schema,
        name,
        columns,
        members.stream().filter(kept::contains).toList(),
        expressions,
        theirs);
  }

  /** Its name and columns, as a table without a key. */
  public Table asTable() {
    return new Table(id, schema, name, columns, List.of(), List.of(), List.of(), 0);
  }
}
