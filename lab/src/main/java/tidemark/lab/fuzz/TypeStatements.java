package tidemark.lab.fuzz;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tidemark.lab.fuzz.RandomChoices.Option;
import tidemark.lab.fuzz.SchemaSnapshot.Column;
import tidemark.lab.fuzz.SchemaSnapshot.Table;
import tidemark.lab.fuzz.SchemaSnapshot.UserType;

/** Random DDL on what tables depend on: types, collations and schemas. */
final class TypeStatements {
  /** A view whose row type columns can have. */
  static final String CREATE_PAIR_VIEW = "CREATE VIEW audit.pair AS SELECT 1 AS n, text 'x' AS t";

  private static final int USUAL_TYPES = 6;

  private final SchemaSnapshot schema;
  private final RandomChoices random;
  private final SqlFragments fragments;

  TypeStatements(SchemaSnapshot schema, RandomChoices random) {
    this.schema = schema;
    this.random = random;
    fragments = new SqlFragments(schema, random);
  }

  List<Option> creations() {
    int room = schema.types().size() < USUAL_TYPES ? 3 : 1;
    return List.of(
        new Option(2, () -> "CREATE SCHEMA " + fragments.unusedSchemaName()),
        new Option(room, () -> createType("ENUM ('red', 'green')")),
        new Option(room, () -> createType("(id integer, a %s)".formatted(fragments.type()))),
        new Option(room, this::createDomain),
        new Option(1, () -> createType("RANGE (subtype = " + random.oneOf("int8)", "numeric)"))));
  }

  List<Option> changes() {
    return List.of(
        new Option(1, this::createCollation),
        new Option(1, this::renameCollation),
        new Option(3, this::renameSchema),
        new Option(1, this::swapSchemas),
        new Option(3, () -> alter(anyType(), "RENAME TO " + fragments.unusedName("public"))),
        new Option(2, () -> alter(anyType(), "SET SCHEMA " + fragments.schemaName())),
        new Option(3, this::addLabel),
        new Option(3, this::renameLabel),
        new Option(1, this::swapLabels),
        new Option(4, this::changeAttribute),
        new Option(4, this::changeSeveralAttributes),
        new Option(2, this::swapAttributes),
        new Option(2, this::swapTypes),
        new Option(2, this::replaceEnum),
        new Option(1, () -> alter(anyType(), "OWNER TO app")),
        new Option(1, () -> "ALTER VIEW audit.pair RENAME " + random.oneOf("n TO m", "m TO n")),
        new Option(2, this::renameDomain),
        new Option(2, this::changeDomain));
  }

  /**
   * PostgreSQL lets a transaction drop one of these while another starts to use it, and its catalog
   * is then corrupt. So they may run only when no other transaction is open.
   */
  List<Option> drops() {
    return List.of(
        new Option(
            schema.types().size() > USUAL_TYPES ? 12 : 3,
            () -> "DROP TYPE " + anyType().name() + " CASCADE"),
        new Option(
            1, () -> "DROP DOMAIN " + random.pick(schema.typesOfKind('d')).name() + " CASCADE"),
        new Option(1, () -> "DROP OWNED BY other CASCADE"),
        new Option(1, () -> "DROP EXTENSION citext CASCADE; CREATE EXTENSION citext SCHEMA audit"),
        new Option(1, () -> "DROP VIEW audit.pair CASCADE; " + CREATE_PAIR_VIEW),
        new Option(1, () -> "DROP COLLATION " + random.pick(schema.collations()) + " CASCADE"),
        new Option(1, () -> "DROP SCHEMA " + schemaOtherThan(fragments.schemaName()) + " CASCADE"));
  }

  private static String alter(UserType type, String action) {
    return "ALTER TYPE " + type.name() + " " + action;
  }

  private UserType anyType() {
    return random.pick(schema.types());
  }

  private String schemaOtherThan(String name) {
    return fragments.unused(schema.schemas().stream(), List.of(name));
  }

  private String createType(String definition) {
    return "CREATE TYPE " + fragments.unusedQualifiedName() + " AS " + definition;
  }

  private String createDomain() {
    String base = fragments.type();
    return "CREATE DOMAIN %s AS %s%s%s"
        .formatted(
            fragments.unusedQualifiedName(),
            base,
            base.equals("text") && random.percent(50) ? " COLLATE " + fragments.collation() : "",
            random.maybe(40, " DEFAULT " + fragments.constant(base)));
  }

  private String createCollation() {
    return "CREATE COLLATION %s.c%d (locale = 'C')"
        .formatted(fragments.schemaName(), random.below(3));
  }

  private String renameCollation() {
    return "ALTER COLLATION %s RENAME TO c%d"
        .formatted(random.pick(schema.collations()), random.below(3));
  }

  private String renameSchema() {
    return "ALTER SCHEMA %s RENAME TO %s"
        .formatted(fragments.schemaName(), fragments.unusedSchemaName());
  }

  private String swapSchemas() {
    String one = fragments.schemaName();
    return "ALTER SCHEMA %1$s RENAME TO swapped; ALTER SCHEMA %2$s RENAME TO %1$s; ALTER SCHEMA swapped RENAME TO %2$s"
        .formatted(one, schemaOtherThan(one));
  }

  private String unusedLabel(UserType type) {
    return fragments.unused(
        Stream.of("'red'", "'green'", "'blue'", "''", "'it''s, (odd)'"), type.labels());
  }

  private String addLabel() {
    UserType type = random.pick(schema.typesOfKind('e'));
    return alter(
        type,
        "ADD VALUE "
            + unusedLabel(type)
            + random.maybe(50, " BEFORE " + random.pick(type.labels())));
  }

  private String renameLabel() {
    UserType type = random.pick(schema.typesOfKind('e'));
    return alter(type, "RENAME VALUE " + random.pick(type.labels()) + " TO " + unusedLabel(type));
  }

  private String swapLabels() {
    UserType type = random.pick(schema.typesOfKind('e'));
    return "ALTER TYPE %1$s RENAME VALUE %2$s TO 'swapped'; ALTER TYPE %1$s RENAME VALUE %3$s TO %2$s; ALTER TYPE %1$s RENAME VALUE 'swapped' TO %3$s"
        .formatted(type.name(), type.labels().get(0), type.labels().get(1));
  }

  private String changeAttribute() {
    UserType type = random.pick(schema.typesOfKind('c'));
    String old = random.pick(type.attributes()).name();
    String unused = fragments.unusedColumnName(type.attributes());
    String action =
        random.oneOf(
            "ADD ATTRIBUTE " + unused + " " + random.oneOf("integer", "text"),
            "DROP ATTRIBUTE " + old,
            "RENAME ATTRIBUTE " + old + " TO " + unused,
            "ALTER ATTRIBUTE " + old + " TYPE text");
    return alter(type, action + " CASCADE");
  }

  private String changeSeveralAttributes() {
    UserType type = random.pick(schema.typesOfKind('c'));
    return alter(
        type,
        random.several(
            ", ",
            () ->
                random
                    .oneOf(
                        "ADD ATTRIBUTE %2$s %3$s CASCADE",
                        "DROP ATTRIBUTE IF EXISTS %1$s CASCADE",
                        "DROP ATTRIBUTE %1$s CASCADE, ADD ATTRIBUTE %1$s %3$s CASCADE")
                    .formatted(
                        random.pick(type.attributes()).name(),
                        fragments.unusedColumnName(type.attributes()),
                        random.oneOf("integer", "text", fragments.type()))));
  }

  private String swapAttributes() {
    UserType type = random.pick(schema.typesOfKind('c'));
    String first =
        random.oneOf(
            "ALTER TABLE %1$s RENAME %2$s TO swapped",
            "ALTER TYPE %1$s RENAME ATTRIBUTE %2$s TO swapped CASCADE");
    return (first
            + "; ALTER TYPE %1$s RENAME ATTRIBUTE %3$s TO %2$s CASCADE; ALTER TYPE %1$s RENAME ATTRIBUTE swapped TO %3$s CASCADE")
        .formatted(
            type.name(),
            random.pick(type.attributes()).name(),
            random.pick(type.attributes()).name());
  }

  private String swapTypes() {
    String inSchema = fragments.schemaName() + ".";
    List<String> names =
        schema.types().stream()
            .map(UserType::name)
            .filter(name -> name.startsWith(inSchema))
            .map(name -> name.substring(inSchema.length()))
            .toList();
    String one = random.pick(names);
    return "ALTER TYPE %1$s%2$s RENAME TO swapped; ALTER TYPE %1$s%3$s RENAME TO %2$s; ALTER TYPE %1$sswapped RENAME TO %3$s"
        .formatted(inSchema, one, fragments.unused(names.stream(), List.of(one)));
  }

  /** How applications remove or reorder labels: a new type takes the name, and columns follow. */
  private String replaceEnum() {
    UserType type = random.pick(schema.typesOfKind('e'));
    Predicate<Column> ofType = column -> column.type().equals(type.name());
    Table table = random.pick(schema.tablesThat(each -> !each.columnsThat(ofType).isEmpty()));
    return ("ALTER TYPE %1$s RENAME TO %2$s; CREATE TYPE %1$s AS ENUM ('', 'blue', 'green', 'red', 'it''s, (odd)');"
            + " ALTER TABLE %3$s ALTER %4$s DROP DEFAULT, ALTER %4$s TYPE %1$s USING %4$s::text::%1$s")
        .formatted(
            type.name(),
            fragments.unusedName("public"),
            table.name(),
            random.pick(table.columnsThat(ofType)).name());
  }

  private String renameDomain() {
    return "ALTER DOMAIN %s %s"
        .formatted(
            random.pick(schema.typesOfKind('d')).name(),
            random.oneOf(
                "RENAME TO " + fragments.unusedName("public"),
                "SET SCHEMA " + fragments.schemaName()));
  }

  private String changeDomain() {
    UserType domain = random.pick(schema.typesOfKind('d'));
    return "ALTER DOMAIN %s %s"
        .formatted(
            domain.name(),
            random.oneOf(
                "SET DEFAULT " + fragments.constant(domain.base()),
                "DROP DEFAULT",
                "SET NOT NULL",
                "DROP NOT NULL",
                "DROP NOT NULL",
                "ADD CHECK (VALUE::text !~ '7') NOT VALID",
                "ADD CHECK (VALUE::text IS DISTINCT FROM 'forbidden')"));
  }
}
