package tidemark.core.schema;

import java.util.List;

/**
 * A replicated table.
 *
 * @param id the source's OID for it, which is also its name in the log and in frames
 * @param key the columns that identify a row, in the order of their index
 * @param indexes the other indexes, each as it would follow {@code CREATE INDEX ON t USING}
 * @param writes how busy it has been, in any unit common to all tables; guides the plan
 */
public record Table(
    int id,
    String schema,
    String name,
    List<Column> columns,
    List<KeyColumn> key,
    List<String> indexes,
    long writes) {

  /**
   * A column of the table.
   *
   * @param type as written in {@code CREATE TABLE}, with any collation
   */
  public record Column(String name, int typeOid, int typeModifier, String type) {}

  /**
   * A column of the key.
   *
   * @param position its index in {@link Table#columns}
   * @param operatorSchema where the {@code =} of its index lives; usually {@code pg_catalog}
   */
  public record KeyColumn(int position, String operatorSchema) {}

  public boolean isKey(int position) {
    for (KeyColumn column : key) {
      if (column.position() == position) {
        return true;
      }
    }
    return false;
  }

  /** The name that operators see and write in the configuration. */
  public String qualifiedName() {
    return schema + "." + name;
  }
}
