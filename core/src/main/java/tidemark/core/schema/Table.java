package tidemark.core.schema;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tidemark.core.log.Tuple;

/**
 * A replicated table that holds rows. A partition is one; a partitioned table is a {@link
 * ParentTable}.
 *
 * @param id the source's OID for it, which is also its name in the WAL and in frames
 * @param columns those whose values the WAL carries, in its order
 * @param key the columns that identify a row, in the order of their index; none if it is keyless
 * @param computed the generated columns that the WAL leaves out
 * @param indexes the other indexes, each as it would follow {@code CREATE INDEX ON t USING}
 * @param writes how busy it has been, in any unit common to all tables; guides the plan
 */
public record Table(
    int id,
    String schema,
    String name,
    List<Column> columns,
    List<KeyColumn> key,
    List<Computed> computed,
    List<String> indexes,
    long writes) {

  /** In names and definitions, ASCII's SUB stands for a byte that has no UTF-8 form. */
  public static final char SUBSTITUTE = 0x1a;

  /**
   * A column of the table.
   *
   * @param number the source's {@code attnum}, which outlasts a rename
   * @param type as written in {@code CREATE TABLE}, with any collation
   * @param collations the source's OIDs for its collation and for those in the expression that the
   *     replica computes it by, without the built-in ones
   */
  public record Column(
      int number,
      String name,
      int typeOid,
      int typeModifier,
      String type,
      List<Integer> collations) {
    public Column(int number, String name, int typeOid, int typeModifier, String type) {
      this(number, name, typeOid, typeModifier, type, List.of());
    }

    /** The OIDs of its type and its collations. */
    public Stream<Integer> typesAndCollations() {
      return Stream.concat(Stream.of(typeOid), collations.stream());
    }

    /** Whether its type or one of its collations is among these ids of {@link UserType}s. */
    public boolean uses(Set<Integer> types) {
      return types.contains(typeOid) || collations.stream().anyMatch(types::contains);
    }

    /** Whether the replica declares it as text, though it has another type on the source. */
    public boolean isKeptAsText() {
      return typeOid != TypeOid.TEXT
          && typeOid != TypeOid.TEXT_ARRAY
          && (type.equals("text") || type.startsWith("text ") || type.startsWith("text["));
    }
  }

  /**
   * A column of the key.
   *
   * @param position its index in {@link Table#columns}
   * @param operatorSchema where the {@code =} of its index lives; usually {@code pg_catalog}
   * @param baseType for a domain, the type that this {@code =} takes; otherwise empty. See also
   *     {@link #isBytewise}.
   */
  public record KeyColumn(int position, String operatorSchema, String baseType) {
    /** A column of a built-in type. */
    public static KeyColumn at(int position) {
      return new KeyColumn(position, "pg_catalog", "");
    }

    /**
     * A string that the source's key may tell from another though its column takes them for equal.
     */
    public boolean isBytewise() {
      return baseType.equals("text COLLATE \"C\"");
    }
  }

  /**
   * A generated column that the replica has to work out by itself.
   *
   * @param number as for a {@link Column}
   * @param place its index among all the columns that a reader sees
   * @param stored whether it is worked out when a row is written, or else when it is read
   * @param collations as for a {@link Column}
   * @param basis what the result may depend on at the source, such as its release and locale, as
   *     JSON
   */
  public record Computed(
      int number,
      int place,
      String name,
      int typeOid,
      String type,
      String expression,
      boolean stored,
      List<Integer> collations,
      String basis) {
    /** As a column whose values are given. */
    public Column asColumn() {
      return new Column(number, name, typeOid, -1, type, collations);
    }
  }

  /** Whether rows are told apart only by all their values, so that several may be alike. */
  public boolean isKeyless() {
    return key.isEmpty();
  }

  /** How many columns identify a row: those of the key, or all if there is none. */
  public int identityWidth() {
    return isKeyless() ? columns.size() : key.size();
  }

  /** The position of the nth of those. */
  public int identity(int nth) {
    return isKeyless() ? nth : key.get(nth).position();
  }

  /** The positions of all of those. */
  public List<Integer> identity() {
    return IntStream.range(0, identityWidth()).mapToObj(this::identity).toList();
  }

  /** The row with null in every column outside the key; all of it if there is no key. */
  public Tuple keyOf(Tuple row) {
    return isKeyless() ? row : row.only(this::isKey);
  }

  public boolean isKey(int position) {
    for (KeyColumn column : key) {
      if (column.position() == position) {
        return true;
      }
    }
    return false;
  }

  /** Those of the columns' types and collations that are not built into PostgreSQL. */
  public static Set<Integer> ownTypes(List<Column> columns) {
    return columns.stream()
        .flatMap(Column::typesAndCollations)
        .filter(oid -> !TypeOid.isBuiltIn(oid))
        .collect(Collectors.toSet());
  }

  /** False if all that it needs is built into PostgreSQL. */
  public boolean mayUseOwnTypes() {
    return !computed.isEmpty()
        || indexes.stream().anyMatch(index -> index.contains("::"))
        || !ownTypes(columns).isEmpty();
  }

  /** The name that operators see and write in the configuration. */
  public String qualifiedName() {
    return schema + "." + name;
  }

  /** Its {@link #id} as PostgreSQL prints an OID, which has no sign. */
  public String oid() {
    return Integer.toUnsignedString(id);
  }

  /** The names of all the columns that a reader sees, the generated ones too, in their order. */
  public List<String> visibleColumns() {
    return allColumns().stream().map(Column::name).toList();
  }

  /** Those columns themselves. */
  public List<Column> allColumns() {
    List<Column> all = new ArrayList<>(columns);
    computed.forEach(each -> all.add(each.place(), each.asColumn()));
    return all;
  }

  /** The expression of each virtual column, by its name. */
  public Map<String, String> virtualExpressions() {
    Map<String, String> byName = new TreeMap<>();
    computed.stream()
        .filter(each -> !each.stored())
        .forEach(each -> byName.put(each.name(), each.expression()));
    return byName;
  }

  /** Whether the two have the same columns and the same key. */
  public boolean hasShapeOf(Table other) {
    return columns.equals(other.columns)
        && key.equals(other.key)
        && computed.equals(other.computed);
  }

  public Optional<Column> column(int number) {
    return columns.stream().filter(column -> column.number() == number).findAny();
  }

  public boolean uses(Set<Integer> types) {
    return !types.isEmpty() && allColumns().stream().anyMatch(column -> column.uses(types));
  }

  public Table in(String schema) {
    return named(schema, name);
  }

  public Table named(String schema, String name) {
    return new Table(id, schema, name, columns, key, computed, indexes, writes);
  }

  public Table with(List<Column> columns, List<String> indexes, long writes) {
    return new Table(id, schema, name, columns, key, computed, indexes, writes);
  }

  /** A table of these columns, without anything that depends on their types. */
  public Table bare(List<Column> columns) {
    return new Table(id, schema, name, columns, List.of(), List.of(), List.of(), writes);
  }
}
