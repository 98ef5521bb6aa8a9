package tidemark.node.replica;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.postgres.Sql;

/** The SQL for one source table's objects on the replica. */
public record Layout(Table table) {
  /** Built-in types of fixed length, which the source never leaves out of an update. */
  private static final Set<Integer> NEVER_KEPT =
      Set.of(16, 20, 21, 23, 700, 701, 1082, 1083, 1114, 1184, 2950);

  private static final String PORTIONS = "tidemark_portions";
  private static final int MOST_INDEX_COLUMNS = 32;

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

  String applyInBulk() {
    return object("bulk");
  }

  /** The name of an object in {@code tidemark_data}: readable, unique, and safe without quotes. */
  public String name(String kind) {
    String plain = table.name().toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9]", "_");
    String id = Integer.toUnsignedString(table.id());
    return "%s_%s_%s".formatted(kind, plain.substring(0, Math.min(plain.length(), 36)), id);
  }

  /** All of a table that its storage and its readers' queries depend on. */
  List<?> shape() {
    return List.of(table.schema(), table.name(), table.columns(), table.key(), table.computed());
  }

  String create() {
    Map<String, String> values = objects();
    values.put("storage", stored(Layout::generated));
    return Sql.template(Layout.class, "table.sql", values) + routines(List.of());
  }

  /** One of the source's indexes, on the current rows and on those in undo. */
  String indexBoth(String definition) {
    return index("", current(), definition) + "; " + index("", undo(), definition);
  }

  public String drop() {
    return "%s; DROP TABLE %s CASCADE".formatted(dropRoutines(), versions());
  }

  /** What workers write through. {@code parked} names the dropped columns that are still stored. */
  String routines(List<String> parked) {
    return "CREATE TYPE %s AS (%s, _tm_from int8, _tm_to int8, _tm_kept int2[]);\n%s"
        .formatted(object("write"), carriedDefinitions(), applyFunction(parked));
  }

  String dropRoutines() {
    return "DROP FUNCTION IF EXISTS %s, %s; DROP TYPE IF EXISTS %s"
        .formatted(apply(), applyInBulk(), object("write"));
  }

  /** Ends every row at this LSN. */
  String deleteAll(Lsn commit, List<String> parked) {
    return ("WITH gone AS (DELETE FROM %1$s RETURNING %3$s, _tm_from)"
            + " INSERT INTO %2$s (%3$s, _tm_from, _tm_to) SELECT *, %4$d FROM gone")
        .formatted(current(), undo(), withParked("", parked), commit.bits());
  }

  private String withParked(String alias, List<String> parked) {
    return each(i -> alias + column(i))
        + parked.stream().map(name -> ", " + alias + name).collect(Collectors.joining());
  }

  private Map<String, String> objects() {
    Map<String, String> values = new HashMap<>();
    for (String kind : List.of("versions", "current", "undo", "write")) {
      values.put(kind, object(kind));
    }
    return values;
  }

  String applyFunction(List<String> parked) {
    Map<String, String> values = objects();
    values.put("name", Sql.literal(table.qualifiedName()));
    values.put("columns", Sql.columns(table));
    values.put("undo_columns", withParked("", parked));
    values.put("t_columns", withParked("t.", parked));
    values.put("b_columns", withParked("b.", parked));
    values.put("n_columns", withParked("n.", List.of()));
    values.put("s_columns", withParked("s.", List.of()));
    values.put("newest_of_key", table.isKeyless() ? "" : new KeyMatch(table).newestFirst());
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
    values.put("g_columns", withParked("g.", parked));
    values.put(
        "stored_size",
        Stream.concat(table.columns().stream().map(c -> Sql.name(c.name())), parked.stream())
            .map("coalesce(pg_column_size(g.%s), 0)::int8"::formatted)
            .collect(Collectors.joining(" + ")));
    values.put(
        "copy",
        Sql.literal(
            "COPY %s (%s, _tm_from, _tm_to) FROM STDIN (FORMAT csv)"
                .formatted(undo(), withParked("", parked))));
    return """
    CREATE OR REPLACE FUNCTION %s(text[], text[], text[], text[]) RETURNS void LANGUAGE plpgsql AS %s;
    CREATE OR REPLACE FUNCTION %s(text[], text[], text[], text[], int, OUT _tm_copy text, OUT _tm_rows text) LANGUAGE plpgsql AS %s;
    """
        .formatted(
            apply(),
            applyBody("keep.sql", values),
            applyInBulk(),
            applyBody("keep-bulk.sql", values));
  }

  private String applyBody(String keep, Map<String, String> values) {
    values.put("keep", Sql.template(Layout.class, keep, values));
    return Sql.literal(
        Sql.template(Layout.class, table.isKeyless() ? "apply-keyless.sql" : "apply.sql", values));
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
    return view(Sql.name(table.schema()), Sql.name(table), versions(), shardGuard);
  }

  /** On a head: the same for the rows behind one foreign table, under its name. */
  String portion(String remote, String shardGuard) {
    String name = PORTIONS + "." + name(remote);
    String permitted =
        "AND tidemark.permitted_planning(%1$s) AND (SELECT tidemark.permitted(%1$s))\n"
            .formatted(Sql.literal(Sql.name(table)));
    return view(PORTIONS, name, object(remote), permitted + shardGuard)
        + "GRANT SELECT ON %s TO PUBLIC".formatted(name);
  }

  String dropPortion(String remote) {
    return "DROP VIEW IF EXISTS %s.%s CASCADE".formatted(PORTIONS, name(remote));
  }

  private String view(String schema, String name, String versions, String shardGuard) {
    List<String> names = new ArrayList<>(table.columns().stream().map(Table.Column::name).toList());
    table.computed().forEach(computed -> names.add(computed.place(), computed.name()));
    return Sql.template(
        Layout.class,
        "view.sql",
        Map.of(
            "schema",
            schema,
            "view",
            name,
            "columns",
            shown(names),
            "versions",
            versions,
            "shard_guard",
            shardGuard));
  }

  /**
   * The name has the table's shape in it, so that a head with an older catalog asks for another
   * view.
   */
  String shardViewName() {
    return "shard_%s_%s"
        .formatted(
            Hashing.sha256().hashString(definitions(), UTF_8).toString().substring(0, 16),
            Integer.toUnsignedString(table.id()));
  }

  /** It refuses heads that read below {@code since}, and all while the table is closed. */
  String shardView(Catalog catalog, Lsn since) {
    return Sql.template(
        Layout.class,
        "shard-view.sql",
        Map.of(
            "shard",
            "tidemark_data." + shardViewName(),
            "versions",
            versions(),
            "columns",
            storedNames(),
            "since",
            Long.toString((catalog.isClosed(table.id()) ? Lsn.MAX : since).bits())));
  }

  /** Takes the shard view's place, so that a head that still asks for it is told to try again. */
  String refusingShardView(Lsn since) {
    return ("DROP VIEW IF EXISTS %1$s; CREATE VIEW %1$s AS SELECT * FROM tidemark_data.refusal() AS (%2$s, %3$s);"
            + " COMMENT ON VIEW %1$s IS 'retired at %4$d'")
        .formatted(
            "tidemark_data." + shardViewName(),
            definitions(),
            HeadLayout.GUARD_COLUMNS,
            since.bits());
  }

  private String storedNames() {
    return Sql.columns(table)
        + table.computed().stream()
            .filter(Table.Computed::stored)
            .map(computed -> ", " + Sql.name(computed.name()))
            .collect(Collectors.joining());
  }

  String copyInWithLsn() {
    return "COPY %s (%s, _tm_from) FROM STDIN".formatted(current(), Sql.columns(table));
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
    // Any other key may already be as long as an index allows.
    boolean hasRoom =
        table.key().size() < MOST_INDEX_COLUMNS
            && table.key().stream()
                .allMatch(c -> NEVER_KEPT.contains(table.columns().get(c.position()).typeOid()));
    // Undo's many versions of a busy row would make the key look far from unique, and joins large.
    String unique =
        table.key().size() > 1
            ? ""
            : "; ALTER TABLE ONLY %s ALTER %s SET (n_distinct_inherited = -1)"
                .formatted(versions(), key);
    return "CREATE UNIQUE INDEX ON %s (%s); CREATE INDEX ON %s (%s)%s"
        .formatted(current(), key, undo(), hasRoom ? key + ", _tm_to" : key, unique);
  }

  /**
   * The name sets it apart from the key's indexes. {@code how} is empty or {@code CONCURRENTLY}.
   */
  String index(String how, String storage, String definition) {
    return "CREATE INDEX %s index_%s_%s ON %s USING %s"
        .formatted(
            how,
            UUID.randomUUID().toString().substring(0, 8),
            Integer.toUnsignedString(table.id()),
            storage,
            definition);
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
    return new KeyMatch(table).same();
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
