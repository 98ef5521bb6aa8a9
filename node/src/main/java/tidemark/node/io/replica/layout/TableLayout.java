package tidemark.node.io.replica.layout;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tidemark.core.schema.Table;
import tidemark.core.schema.TypeOid;
import tidemark.node.base.postgres.ExpressionBasis;
import tidemark.node.base.postgres.Sql;

/** The names of one source table's objects on the replica, and the SQL for its storage. */
public record TableLayout(Table table) {

  public static String installScript() {
    return Sql.template(TableLayout.class, "storage.sql", Map.of("basis", ExpressionBasis.QUERY));
  }

  public String versions() {
    return object("versions");
  }

  public String current() {
    return object("current");
  }

  public String undo() {
    return object("undo");
  }

  public ApplyFunctions routines() {
    return new ApplyFunctions(this);
  }

  public IndexLayout indexes() {
    return new IndexLayout(this);
  }

  public KeyMatch keyMatch() {
    return new KeyMatch(table);
  }

  /** The name of an object in {@code tidemark_data}: readable, unique, and safe without quotes. */
  public String name(String kind) {
    String plain = table.name().toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9]", "_");
    String id = table.oid();
    return "%s_%s_%s".formatted(kind, plain.substring(0, Math.min(plain.length(), 36)), id);
  }

  public String object(String kind) {
    return "tidemark_data." + name(kind);
  }

  /** All of a table that its storage and its readers' queries depend on. */
  List<?> shape() {
    return List.of(table.schema(), table.name(), table.columns(), table.key(), table.computed());
  }

  public String create() {
    return createStorage() + routines().create(List.of());
  }

  /** The tables, without their indexes and routines. */
  public String createStorage() {
    Map<String, String> values = objects();
    values.put("id", Integer.toString(table.id()));
    values.put(
        "storage", Sql.list(stored(TableLayout::generated), "CHECK (_tm_to < 0) NO INHERIT"));
    return TrustedNames.inTypesOf(table.columns())
        + TrustedNames.inKeyOf(table)
        + new GeneratedColumnCheck(table).ofAll()
        + Sql.template(TableLayout.class, "table.sql", values);
  }

  public String drop() {
    return routines().drop() + "; " + SafeDrop.of("TABLE", versions());
  }

  /** The columns that are stored, as one who only reads them declares them. */
  public String definitions() {
    return stored(c -> Sql.name(c.name()) + " " + c.type());
  }

  /** The columns that the WAL carries, which are all but the generated ones. */
  String carriedDefinitions() {
    return each(i -> column(i) + " " + table.columns().get(i).type());
  }

  /** The definitions of all columns but the virtual ones, in the source's order. */
  private String stored(Function<Table.Computed, String> definition) {
    Map<Integer, String> byNumber = new TreeMap<>();
    table.columns().forEach(c -> byNumber.put(c.number(), Sql.name(c.name()) + " " + c.type()));
    table.computed().stream()
        .filter(Table.Computed::stored)
        .forEach(computed -> byNumber.put(computed.number(), definition.apply(computed)));
    return String.join(", ", byNumber.values());
  }

  static String generated(Table.Computed computed) {
    return "%s %s GENERATED ALWAYS AS (%s) STORED"
        .formatted(Sql.name(computed.name()), computed.type(), computed.expression());
  }

  /**
   * A select list that gives the named columns of a version, working out those that are virtual.
   */
  public String shown(List<String> names) {
    Map<String, String> virtual = new HashMap<>();
    for (Table.Computed computed : table.computed()) {
      if (!computed.stored()) {
        virtual.put(
            computed.name(), "(%s)::%s AS ".formatted(computed.expression(), computed.type()));
      }
    }
    return names.stream()
        .map(name -> virtual.getOrDefault(name, "") + Sql.name(name))
        .collect(Collectors.joining(", "));
  }

  public String copyInWithLsn() {
    return "COPY %s (%s) FROM STDIN".formatted(current(), Sql.list(Sql.columns(table), "_tm_from"));
  }

  String column(int position) {
    return Sql.name(table.columns().get(position).name());
  }

  String each(IntFunction<String> expression) {
    return IntStream.range(0, table.columns().size())
        .mapToObj(expression)
        .collect(Collectors.joining(", "));
  }

  /** Such a value is short, and the source never leaves it out of an update. */
  boolean hasFixedLength(int position) {
    return TypeOid.hasFixedLength(table.columns().get(position).typeOid());
  }

  /** For a template: the names of the table's objects, by their kinds. */
  Map<String, String> objects() {
    Map<String, String> values = new HashMap<>();
    for (String kind : List.of("versions", "current", "undo", "write")) {
      values.put(kind, object(kind));
    }
    return values;
  }
}
