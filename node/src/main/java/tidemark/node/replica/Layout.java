package tidemark.node.replica;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tidemark.core.schema.Table;
import tidemark.node.postgres.Sql;

/** The SQL for one source table's objects on the replica. */
public record Layout(Table table) {
  /** Built-in types of fixed length, which the source never leaves out of an update. */
  private static final Set<Integer> NEVER_KEPT =
      Set.of(16, 20, 21, 23, 700, 701, 1082, 1083, 1114, 1184, 2950);

  public String versions() {
    return object("versions");
  }

  public String current() {
    return object("current");
  }

  String undo() {
    return object("undo");
  }

  public String apply() {
    return object("apply");
  }

  /** The name of an object in {@code tidemark_data}: readable, unique, and safe without quotes. */
  public String name(String kind) {
    String plain = table.name().toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9]", "_");
    String id = Integer.toUnsignedString(table.id());
    return "%s_%s_%s".formatted(kind, plain.substring(0, Math.min(plain.length(), 36)), id);
  }

  String create() {
    Map<String, String> values = new HashMap<>();
    for (String kind : List.of("versions", "current", "undo", "write", "apply")) {
      values.put(kind, object(kind));
    }

    values.put("name", Sql.literal(table.qualifiedName()));
    values.put("definitions", carriedDefinitions());
    values.put("storage", stored(Layout::generated));
    values.put("columns", Sql.columns(table));
    for (String alias : List.of("t", "b", "n", "s")) {
      values.put(alias + "_columns", each(i -> alias + "." + column(i)));
    }
    values.put("same_key", sameKey());
    values.put(
        "passing_values",
        each(
            i ->
                orKept(
                    i,
                    "(SELECT s.%s FROM %s s WHERE %s)"
                        .formatted(column(i), current(), sameKey()))));
    values.put(
        "assignments",
        IntStream.range(0, table.columns().size())
            .filter(i -> !table.isKey(i))
            .mapToObj(i -> column(i) + " = " + orKept(i, "t." + column(i)) + ", ")
            .collect(Collectors.joining()));
    String body = table.isKeyless() ? "apply-keyless.sql" : "apply.sql";
    values.put("apply_body", Sql.literal(Sql.template(Layout.class, body, values)));
    return Sql.template(Layout.class, "table.sql", values);
  }

  /** The columns that are stored, as one who only reads them declares them. */
  String definitions() {
    return stored(c -> Sql.name(c.name()) + " " + c.type());
  }

  /** Fails on a server that lacks something that this generated column needs. */
  String trial(Table.Computed computed) {
    return "CREATE TABLE pg_temp.trial (%s, %s); DROP TABLE pg_temp.trial"
        .formatted(carriedDefinitions(), generated(computed));
  }

  private String carriedDefinitions() {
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

  private static String generated(Table.Computed computed) {
    return "%s %s GENERATED ALWAYS AS (%s) STORED"
        .formatted(Sql.name(computed.name()), computed.type(), computed.expression());
  }

  /**
   * A select list that gives the named columns of a version, working out those that are virtual.
   */
  String shown(List<String> names) {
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

  /** What readers use, on a lone server or a head. A head adds a condition for its shards. */
  String view(String shardGuard) {
    List<String> names = new ArrayList<>(table.columns().stream().map(Table.Column::name).toList());
    table.computed().forEach(computed -> names.add(computed.place(), computed.name()));
    return Sql.template(
        Layout.class,
        "view.sql",
        Map.of(
            "schema",
            Sql.name(table.schema()),
            "view",
            Sql.name(table),
            "columns",
            shown(names),
            "versions",
            versions(),
            "shard_guard",
            shardGuard));
  }

  String shardView() {
    return Sql.template(
        Layout.class, "shard-view.sql", Map.of("shard", object("shard"), "versions", versions()));
  }

  String copyInWithLsn() {
    return "COPY %s (%s, _tm_from) FROM STDIN".formatted(current(), Sql.columns(table));
  }

  String copyIn() {
    return "COPY %s (%s) FROM STDIN".formatted(current(), Sql.columns(table));
  }

  /**
   * The key is the only thing kept unique: any other constraint would order rows across channels.
   */
  String indexKey() {
    if (table.isKeyless()) {
      return "CREATE INDEX %s ON %s (tidemark_data.digest(ROW(%s)))"
          .formatted(name("digest"), current(), Sql.columns(table));
    }
    String key =
        table.key().stream().map(c -> column(c.position())).collect(Collectors.joining(", "));
    return "CREATE UNIQUE INDEX ON %s (%s); CREATE INDEX ON %s (%s)"
        .formatted(current(), key, undo(), key);
  }

  String index(String definition) {
    return "CREATE INDEX ON %s USING %s; CREATE INDEX ON %s USING %s"
        .formatted(current(), definition, undo(), definition);
  }

  /** Takes the handover's name, its commit LSN, and the old key as a write. */
  String handOver() {
    return ("INSERT INTO tidemark_data.handover SELECT h.name, h.until, ARRAY[%s]"
            + " FROM (SELECT ?::int8, ?::int8) h(name, until), unnest(?::text[]::%s[]) n JOIN %s s ON %s")
        .formatted(each(this::setAside), object("write"), current(), sameKey());
  }

  /** By the type's output function. A cast is not the same: it drops a char value's last blanks. */
  private String setAside(int position) {
    return "CASE WHEN num_nulls(s.%1$s) = 0 THEN tidemark_data.set_aside(concat(s.%1$s), h.name || '.%2$d', h.until) END"
        .formatted(column(position), position);
  }

  private String orKept(int position, String stored) {
    boolean neverKept =
        table.isKey(position) || NEVER_KEPT.contains(table.columns().get(position).typeOid());
    return neverKept
        ? "n." + column(position)
        : "CASE WHEN %d = ANY (n._tm_kept) THEN %s ELSE n.%s END"
            .formatted(position, stored, column(position));
  }

  /** Whether the stored row {@code s} has the identity of the write {@code n}, by its index. */
  String sameKey() {
    if (table.isKeyless()) {
      return ("tidemark_data.digest(ROW(%1$s)) = tidemark_data.digest(ROW(%2$s))"
              + " AND ROW(%1$s)::text COLLATE \"C\" = ROW(%2$s)::text")
          .formatted(each(i -> "s." + column(i)), each(i -> "n." + column(i)));
    }
    return table.key().stream()
        .map(
            key ->
                "s.%1$s%2$s OPERATOR(%3$s.=) n.%1$s%2$s"
                    .formatted(
                        column(key.position()),
                        key.baseType().isEmpty() ? "" : "::" + key.baseType(),
                        Sql.name(key.operatorSchema())))
        .collect(Collectors.joining(" AND "));
  }

  public String object(String kind) {
    return "tidemark_data." + name(kind);
  }

  private String column(int position) {
    return Sql.name(table.columns().get(position).name());
  }

  private String each(IntFunction<String> expression) {
    return IntStream.range(0, table.columns().size())
        .mapToObj(expression)
        .collect(Collectors.joining(", "));
  }
}
