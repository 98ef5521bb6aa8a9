package tidemark.lab.fuzz;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tidemark.lab.fuzz.SchemaSnapshot.Column;
import tidemark.lab.fuzz.SchemaSnapshot.Table;
import tidemark.lab.fuzz.SchemaSnapshot.UserType;

/** Random names, types and values. Names come from small pools, so that they are often reused. */
final class SqlFragments {
  /** For each built-in type, a value that is computed from the integer {@code #}. */
  private static final Map<String, String> BUILT_IN =
      new TreeMap<>(
          Map.ofEntries(
              Map.entry("smallint", "# % 30000"),
              Map.entry("integer", "#"),
              Map.entry("bigint", "# + # % 3 * 5000000000"),
              Map.entry("numeric", "# / 8.0"),
              Map.entry("numeric(9,2)", "# / 7.0"),
              Map.entry("real", "# / 3.0"),
              Map.entry("double precision", "# / 7.0"),
              Map.entry("boolean", "# % 2 = 0"),
              Map.entry("text", "# || repeat(E' ''é\\\\\\t', # % 3)"),
              Map.entry("character varying(8)", "# || '  '"),
              Map.entry("character varying(40)", "md5(#::text)"),
              Map.entry("character(7)", "#"),
              Map.entry("bytea", "int4send(#)"),
              Map.entry("date", "date '2020-01-01' + #"),
              Map.entry(
                  "timestamp without time zone", "date '2020-01-01' + # * interval '1.0017 s'"),
              Map.entry("timestamp with time zone", "to_timestamp(# * 1000.123)"),
              Map.entry("interval", "# * interval '1 day -7 s'"),
              Map.entry("uuid", "md5(#::text)"),
              Map.entry("json", "'{\"b\": 1,  \"a\": ' || # || '}'"),
              Map.entry("jsonb", "jsonb_build_array(#, 'x')"),
              Map.entry("inet", "'10.0.0.' || # % 256"),
              Map.entry("audit.citext", "'Ab' || #"),
              Map.entry("audit.pair", "ROW(#, 'x')"),
              Map.entry("bit varying(12)", "#::bit(9)"),
              Map.entry("int4multirange", "int4multirange(int4range(#, # + 2))"),
              Map.entry("point", "point(#, 0.1)"),
              Map.entry("int4range", "int4range(#, # + # % 4)")));

  private static final List<String> COLUMN_NAMES =
      List.of("a", "b", "c", "d", "e", "f", "h", "id", "k", "\"Mixed Case\"", "\"order\"", "\"é\"");

  private static final List<String> SCHEMA_NAMES = List.of("public", "s1", "s2", "s3", "\"S.4\"");

  private static final List<String> NAMES =
      Stream.concat(
              IntStream.rangeClosed(1, 24).mapToObj(n -> "t" + n),
              Stream.of(
                  "\"T 1\"", "\"it's\"", "\"a\"\"b\"", "\"table\"", "long".repeat(15) + "est"))
          .toList();

  /**
   * The entries of {@code accept}. Any name may be that of a row type, or of a parent with an
   * excluded child.
   */
  static final List<String> ACCEPTED =
      Stream.concat(
              // The last two are row types in the log of past findings.
              Stream.of(
                  "type:regclass", "type:audit.pair", "type:public.parent", "type:public.model"),
              SCHEMA_NAMES.stream()
                  .flatMap(schema -> NAMES.stream().map(name -> schema + "." + name))
                  .flatMap(
                      name ->
                          Stream.of("type:" + name, "partial:" + name.replaceAll("\"(\"?)", "$1"))))
          .toList();

  private final SchemaSnapshot schema;
  private final RandomChoices random;

  SqlFragments(SchemaSnapshot schema, RandomChoices random) {
    this.schema = schema;
    this.random = random;
  }

  Table table() {
    return random.pickFavouringFirst(schema.tables());
  }

  String schemaName() {
    return random.pick(schema.schemas());
  }

  String unusedSchemaName() {
    return unused(SCHEMA_NAMES.stream(), schema.schemas());
  }

  /** Tables and types share a pool, since they share a namespace. */
  String unusedName(String inSchema) {
    List<String> taken =
        Stream.concat(
                schema.tables().stream().map(Table::name),
                schema.types().stream().map(UserType::name))
            .filter(name -> name.startsWith(inSchema + "."))
            .map(name -> name.substring(inSchema.length() + 1))
            .toList();
    return unused(NAMES.stream(), taken);
  }

  String unusedQualifiedName() {
    String inSchema = schemaName();
    return inSchema + "." + unusedName(inSchema);
  }

  String unusedColumnName(List<Column> columns) {
    return unused(COLUMN_NAMES.stream(), columns.stream().map(Column::name).toList());
  }

  String unused(Stream<String> pool, Collection<String> taken) {
    return random.pick(pool.filter(name -> !taken.contains(name)).toList());
  }

  String type() {
    String element;
    if (!schema.types().isEmpty() && random.percent(35)) {
      element = random.pick(schema.types()).name();
    } else if (random.percent(35)) {
      element = random.oneOf("integer", "text");
    } else {
      element = random.pick(List.copyOf(BUILT_IN.keySet()));
    }
    return element + random.maybe(10, "[]");
  }

  /** A type for a column, with a collation now and then. */
  String columnType() {
    String type = type();
    return type.equals("text") && random.percent(30) ? type + " COLLATE " + collation() : type;
  }

  String collation() {
    return schema.collations().isEmpty() || random.percent(30)
        ? random.oneOf("\"C\"", "\"POSIX\"")
        : random.pick(schema.collations());
  }

  String constant(String type) {
    return value(type, Integer.toString(random.below(100)));
  }

  /** An expression of that type, whose value varies with the integer expression {@code seed}. */
  String value(String type, String seed) {
    return "(%s)::%s".formatted(uncastValue(type, seed), type);
  }

  private String uncastValue(String type, String seed) {
    if (type.endsWith("[]")) {
      return "ARRAY[%s, NULL]".formatted(value(type.substring(0, type.length() - 2), seed));
    }
    List<Table> withThatRowType = schema.tablesThat(each -> each.name().equals(type));
    if (!withThatRowType.isEmpty()) {
      return row(withThatRowType.get(0).columns(), seed);
    }
    return schema
        .type(type)
        .map(own -> valueOfUserType(own, seed))
        .orElseGet(() -> BUILT_IN.getOrDefault(type, similarBuiltIn(type)).replace("#", seed));
  }

  /** For the types that columns are changed to, such as a longer {@code varchar}. */
  private static String similarBuiltIn(String type) {
    if (type.startsWith("timestamp")) {
      return BUILT_IN.get("timestamp without time zone");
    }
    return type.startsWith("character") || type.startsWith("numeric") ? "# / 7.0" : "NULL";
  }

  private String valueOfUserType(UserType type, String seed) {
    return switch (type.kind()) {
      case 'e' ->
          "(ARRAY[%s])[1 + %s %% %d]"
              .formatted(String.join(", ", type.labels()), seed, type.labels().size());
      case 'd' -> value(type.base(), seed);
      case 'r' -> "'[' || %1$s || ',' || %1$s + 2 || ')'".formatted(seed);
      default -> row(type.attributes(), seed);
    };
  }

  private String row(List<Column> columns, String seed) {
    return columns.stream()
        .map(column -> value(column.type(), seed))
        .collect(Collectors.joining(", ", "ROW(", ")"));
  }
}
