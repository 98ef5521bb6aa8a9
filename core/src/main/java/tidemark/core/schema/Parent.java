package tidemark.core.schema;

import java.util.List;

/**
 * A name under which readers see the rows of several tables: a partitioned table, or one that
 * others inherit from. The log never mentions it, and on the replica it is only a view.
 *
 * @param columns all that a reader sees; each member has them too, under the same names
 * @param members the ids of the tables below it at any depth, and its own if it holds rows
 */
public record Parent(
    int id, String schema, String name, List<Table.Column> columns, List<Integer> members) {

  public Parent in(String schema) {
    return new Parent(id, schema, name, columns, members);
  }

  public Parent with(List<Table.Column> columns, List<Integer> members) {
    return new Parent(id, schema, name, columns, members);
  }
}
