package tidemark.node.replica;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tidemark.core.schema.Table;
import tidemark.node.postgres.Sql;

/** The SQL for one source table's objects on the replica. */
record Layout(Table table) {
  /** Built-in types of fixed length, which the source never leaves out of an update. */
  private static final Set<Integer> NEVER_KEPT =
      Set.of(16, 20, 21, 23, 700, 701, 1082, 1083, 1114, 1184, 2950);

  String versions() {
    return object("versions");
  }

  String current() {
    return object("current");
  }

  String undo() {
    return object("undo");
  }

  String apply() {
    return object("apply");
  }

  /** The name of an object in {@code tidemark_data}: readable, unique, and safe without quotes. */
  String name(String kind) {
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
    values.put("definitions", definitions());
    for (String alias : List.of("t", "b", "n")) {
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
    values.put("apply_body", Sql.literal(Sql.template(Layout.class, "apply.sql", values)));
    return Sql.template(Layout.class, "table.sql", values);
  }

  String definitions() {
    return each(i -> column(i) + " " + table.columns().get(i).type());
  }

  /** What readers use, on a lone server or a head. A head adds a condition for its shards. */
  String view(String shardGuard) {
    return Sql.template(
        Layout.class,
        "view.sql",
        Map.of(
            "schema",
            Sql.name(table.schema()),
            "view",
            Sql.name(table),
            "columns",
            Sql.columns(table),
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
    return ("INSERT INTO tidemark_data.handover SELECT ?, ?, ARRAY[%s]"
            + " FROM unnest(?::text[]::%s[]) n JOIN %s s ON %s")
        .formatted(each(i -> asText("s." + column(i))), object("write"), current(), sameKey());
  }

  /** By the type's output function. A cast is not the same: it drops a char value's last blanks. */
  private static String asText(String value) {
    return "CASE WHEN num_nulls(%1$s) = 0 THEN concat(%1$s) END".formatted(value);
  }

  private String orKept(int position, String stored) {
    boolean neverKept =
        table.isKey(position) || NEVER_KEPT.contains(table.columns().get(position).typeOid());
    return neverKept
        ? "n." + column(position)
        : "CASE WHEN %d = ANY (n._tm_kept) THEN %s ELSE n.%s END"
            .formatted(position, stored, column(position));
  }

  private String sameKey() {
    return table.key().stream()
        .map(
            key ->
                "s.%1$s OPERATOR(%2$s.=) n.%1$s"
                    .formatted(column(key.position()), Sql.name(key.operatorSchema())))
        .collect(Collectors.joining(" AND "));
  }

  String object(String kind) {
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
