package tidemark.lab.fuzz;

import java.util.ArrayList;
import java.util.List;
import tidemark.lab.fuzz.RandomChoices.Option;
import tidemark.lab.fuzz.SchemaSnapshot.Column;
import tidemark.lab.fuzz.SchemaSnapshot.Table;

/** Random DDL on whole tables: making, naming and dropping them, partitions and inheritance. */
final class TableStatements {
  private final SchemaSnapshot schema;
  private final RandomChoices random;
  private final SqlFragments fragments;

  TableStatements(SchemaSnapshot schema, RandomChoices random) {
    this.schema = schema;
    this.random = random;
    fragments = new SqlFragments(schema, random);
  }

  List<Option> creations() {
    return List.of(
        new Option(8, () -> create(fragments.unusedQualifiedName(), "")),
        new Option(4, () -> create(fragments.unusedQualifiedName(), partitionBy("k"))),
        new Option(14, () -> createPartition(partitioned(), fragments.unusedQualifiedName())),
        new Option(6, this::createChild),
        new Option(4, this::createAndAttach),
        new Option(4, () -> like(fragments.unusedQualifiedName(), fragments.table())),
        new Option(2, this::createTyped),
        new Option(2, this::createAs));
  }

  List<Option> changes() {
    return List.of(
        new Option(4, this::drop),
        new Option(2, this::dropAndCreate),
        new Option(1, () -> "DROP TABLE IF EXISTS " + random.several(", ", () -> leaf().name())),
        new Option(3, this::rebuildAndSwap),
        new Option(3, this::truncateAndFill),
        new Option(3, this::moveStorage),
        new Option(2, this::movePartition),
        new Option(1, this::turnIntoView),
        new Option(1, this::addTemporaryChild),
        new Option(5, this::rename),
        new Option(3, this::swapNames),
        new Option(3, () -> alter(fragments.table(), "SET SCHEMA " + fragments.schemaName())),
        new Option(6, this::attach),
        new Option(4, () -> detach("")),
        new Option(4, this::finishDetach),
        new Option(7, this::inherit),
        new Option(3, this::disinherit),
        new Option(2, this::changeTypedness),
        new Option(3, () -> "TRUNCATE " + fragments.table().name() + random.maybe(50, " CASCADE")),
        new Option(6, () -> alter(random.pick(schema.tablesThat(Table::unlogged)), "SET LOGGED")),
        new Option(
            1,
            () -> "TRUNCATE ONLY %s, %s RESTART IDENTITY".formatted(leaf().name(), leaf().name())),
        new Option(2, () -> alter(fragments.table(), "OWNER TO " + random.oneOf("app", "other"))),
        new Option(1, this::hideRowsFromOwner),
        new Option(2, this::createSchemaWithTable),
        new Option(2, this::createDependentView),
        new Option(3, this::leaveRowsAlone));
  }

  /** These statements can make a table impossible to replicate. */
  List<Option> unlogged() {
    return List.of(
        new Option(2, () -> alter(leaf(), "SET UNLOGGED")),
        new Option(
            1,
            () -> create(fragments.unusedQualifiedName(), "").replace("TABLE", "UNLOGGED TABLE")));
  }

  /** Statements that cannot run inside a transaction. */
  List<Option> standalone() {
    return List.of(
        new Option(6, () -> detach(" CONCURRENTLY")),
        new Option(3, () -> "VACUUM FULL " + fragments.table().name()),
        new Option(1, () -> "VACUUM (FREEZE, ANALYZE) " + fragments.table().name()),
        new Option(2, () -> "REINDEX TABLE CONCURRENTLY " + fragments.table().name()));
  }

  static String alter(Table table, String action) {
    return "ALTER TABLE " + table.name() + " " + action;
  }

  private Table partitioned() {
    return random.pick(schema.tablesThat(Table::partitioned));
  }

  private Table leaf() {
    return random.pick(schema.tablesThat(table -> !table.partitioned()));
  }

  /** Many tables have just {@code id} and {@code k}, so that they can be attached to each other. */
  private String create(String name, String partitioning) {
    List<String> parts = new ArrayList<>(List.of("id integer NOT NULL", "k integer NOT NULL"));
    for (String column : List.of("a", "b", "c").subList(0, random.below(4))) {
      parts.add(random.below(parts.size() + 1), column + " " + fragments.columnType());
    }
    if (random.percent(65)) {
      String key = partitioning.isEmpty() ? random.oneOf("id", "id", "k, id") : "id, k";
      parts.add("PRIMARY KEY (" + key + ")" + random.maybe(5, " DEFERRABLE"));
    }
    return "CREATE TABLE %s (%s)%s".formatted(name, String.join(", ", parts), partitioning);
  }

  private String partitionBy(String column) {
    return " PARTITION BY %s (%s)".formatted(random.oneOf("RANGE", "RANGE", "HASH"), column);
  }

  private String bound(Table parent) {
    int slice = random.below(3);
    if (parent.strategy().equals("h")) {
      return "FOR VALUES WITH (MODULUS 3, REMAINDER %d)".formatted(slice);
    }
    return random.percent(15)
        ? "DEFAULT"
        : "FOR VALUES FROM (%d) TO (%d)".formatted(slice * 3300, (slice + 1) * 3300);
  }

  String createPartition(Table parent, String name) {
    String key = random.pick(parent.columnsThat(Column::partitionKey)).name();
    return "CREATE TABLE %s PARTITION OF %s %s%s"
        .formatted(name, parent.name(), bound(parent), random.maybe(20, partitionBy(key)));
  }

  private String createChild() {
    List<Table> plain = schema.tablesThat(Table::plain);
    Table parent = random.pick(plain);
    Table second = random.pick(plain);
    String own =
        random.oneOf(
            "",
            "PRIMARY KEY (" + random.pick(parent.columns()).name() + ")",
            fragments.unusedColumnName(parent.columns()) + " " + fragments.columnType());
    return "CREATE TABLE %s (%s) INHERITS (%s%s)"
        .formatted(
            fragments.unusedQualifiedName(),
            own,
            parent.name(),
            random.maybe(25, ", " + second.name()));
  }

  private String like(String name, Table model) {
    return "CREATE TABLE %s (LIKE %s INCLUDING %s)"
        .formatted(
            name,
            model.name(),
            random.oneOf("ALL EXCLUDING IDENTITY", "GENERATED INCLUDING CONSTRAINTS"));
  }

  private String createAndAttach() {
    Table parent = partitioned();
    String name = fragments.unusedQualifiedName();
    return like(name, parent)
        + "; "
        + alter(parent, "ATTACH PARTITION " + name + " " + bound(parent));
  }

  private String createTyped() {
    return "CREATE TABLE %s OF %s"
        .formatted(fragments.unusedQualifiedName(), random.pick(schema.typesOfKind('c')).name());
  }

  private String createAs() {
    String form =
        random.oneOf(
            "CREATE TABLE %s AS TABLE %s",
            "CREATE TABLE %s AS TABLE %s WITH NO DATA", "SELECT * INTO %s FROM %s");
    return form.formatted(fragments.unusedQualifiedName(), fragments.table().name());
  }

  String drop() {
    return "DROP TABLE " + fragments.table().name() + random.maybe(70, " CASCADE");
  }

  /** As tools for online schema changes do it. */
  private String rebuildAndSwap() {
    Table table = random.pick(schema.tablesThat(Table::plain));
    String copy = table.schema() + ".rebuilt";
    return "%1$s; INSERT INTO %2$s TABLE ONLY %3$s; DROP TABLE %3$s; ALTER TABLE %2$s RENAME TO %4$s"
        .formatted(
            like(copy, table),
            copy,
            table.name(),
            table.name().substring(table.schema().length() + 1));
  }

  private String truncateAndFill() {
    Table table = fragments.table();
    return "TRUNCATE %s; %s"
        .formatted(table.name(), new RowStatements(schema, random).insert(table, 3));
  }

  private String moveStorage() {
    return random
        .oneOf(
            "ALTER TABLE %s SET TABLESPACE spare",
            "ALTER TABLE %s SET TABLESPACE pg_default",
            "ALTER TABLE %s SET ACCESS METHOD heap2",
            "ALTER TABLE ALL IN TABLESPACE spare SET TABLESPACE pg_default NOWAIT")
        .formatted(fragments.table().name());
  }

  private String movePartition() {
    Table partition = random.pick(schema.tablesThat(Table::partition));
    Table parent =
        random.pick(
            schema.tablesThat(
                each -> each.partitioned() && each.shape().equals(partition.shape())));
    return "%s; DELETE FROM %s; %s"
        .formatted(
            detach(partition, ""),
            partition.name(),
            alter(parent, "ATTACH PARTITION " + partition.name() + " " + bound(parent)));
  }

  /** Only PostgreSQL 15 allows it. */
  private String turnIntoView() {
    Table table = random.pick(schema.tablesThat(each -> each.plain() && each.indexes().isEmpty()));
    List<String> nulls =
        table.columns().stream()
            .map(each -> "NULL::" + each.type() + " AS " + each.name())
            .toList();
    return "TRUNCATE %1$s; CREATE RULE \"_RETURN\" AS ON SELECT TO %1$s DO INSTEAD SELECT %2$s"
        .formatted(table.name(), String.join(", ", nulls));
  }

  private String addTemporaryChild() {
    return "CREATE TEMP TABLE heir () INHERITS (%s) ON COMMIT DROP"
        .formatted(random.pick(schema.tablesThat(Table::plain)).name());
  }

  private String dropAndCreate() {
    String name = fragments.table().name();
    return "DROP TABLE " + name + "; " + create(name, "");
  }

  private String rename() {
    Table table = fragments.table();
    // PostgreSQL lets ALTER INDEX rename a table.
    return "ALTER %s %s RENAME TO %s"
        .formatted(
            random.percent(15) ? "INDEX" : "TABLE",
            table.name(),
            fragments.unusedName(table.schema()));
  }

  private String swapNames() {
    Table one = fragments.table();
    Table other =
        random.pick(
            schema.tablesThat(each -> each.schema().equals(one.schema()) && !each.equals(one)));
    int prefix = one.schema().length() + 1;
    return "%s; %s; ALTER TABLE %s.swapped RENAME TO %s"
        .formatted(
            alter(one, "RENAME TO swapped"),
            alter(other, "RENAME TO " + one.name().substring(prefix)),
            one.schema(),
            other.name().substring(prefix));
  }

  private String attach() {
    Table parent = partitioned();
    Table table =
        random.pick(
            schema.tablesThat(
                each ->
                    each.parents().isEmpty()
                        && !each.equals(parent)
                        && each.shape().equals(parent.shape())));
    String key = random.pick(parent.columnsThat(Column::partitionKey)).name();
    int low = 3300 * random.below(3);
    return parent.strategy().equals("h") || random.percent(25)
        ? alter(parent, "ATTACH PARTITION " + table.name() + " " + bound(parent))
        : "DELETE FROM %1$s WHERE %2$s NOT BETWEEN %3$d AND %4$d - 1; ALTER TABLE %5$s ATTACH PARTITION %1$s FOR VALUES FROM (%3$d) TO (%4$d)"
            .formatted(table.name(), key, low, low + 3300, parent.name());
  }

  private String detach(String how) {
    return detach(random.pick(schema.tablesThat(Table::partition)), how);
  }

  private String finishDetach() {
    return detach(random.pick(schema.tablesThat(Table::detaching)), " FINALIZE");
  }

  private String detach(Table partition, String how) {
    return "ALTER TABLE %s DETACH PARTITION %s%s"
        .formatted(random.pick(partition.parents()), partition.name(), how);
  }

  private String inherit() {
    Table child = random.pick(schema.tablesThat(Table::plain));
    Table parent =
        random.pick(
            schema.tablesThat(
                each ->
                    each.plain()
                        && !each.equals(child)
                        && child.shape().containsAll(each.shape())));
    return alter(child, "INHERIT " + parent.name());
  }

  private String disinherit() {
    Table child = random.pick(schema.tablesThat(each -> each.plain() && !each.parents().isEmpty()));
    return alter(child, "NO INHERIT " + random.pick(child.parents()));
  }

  private String changeTypedness() {
    Table table = fragments.table();
    if (table.typed()) {
      return alter(table, "NOT OF");
    }
    String type = fragments.unusedQualifiedName();
    List<String> columns =
        table.columns().stream().map(each -> each.name() + " " + each.type()).toList();
    return "CREATE TYPE %s AS (%s); %s"
        .formatted(type, String.join(", ", columns), alter(table, "OF " + type));
  }

  private String hideRowsFromOwner() {
    return "ALTER TABLE %1$s ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY half ON %1$s USING (hashtext(ctid::text) %% 2 = 0) WITH CHECK (true)"
        .formatted(fragments.table().name());
  }

  private String createSchemaWithTable() {
    return "CREATE SCHEMA %s %s".formatted(fragments.unusedSchemaName(), create("t1", ""));
  }

  private String createDependentView() {
    return "CREATE %sVIEW audit.v%d AS SELECT count(*) FROM %s"
        .formatted(random.maybe(50, "MATERIALIZED "), random.below(20), fragments.table().name());
  }

  private String leaveRowsAlone() {
    return random
        .oneOf(
            "ALTER TABLE %s SET (fillfactor = 70)",
            "ALTER TABLE %s ENABLE ROW LEVEL SECURITY",
            "ALTER TABLE %s SET ACCESS METHOD heap",
            "COMMENT ON TABLE %s IS 'alter table x set unlogged'",
            "GRANT SELECT ON %s TO PUBLIC",
            "ANALYZE %s",
            "REINDEX TABLE %s",
            "LOCK TABLE %s IN SHARE MODE",
            "CREATE TEMP TABLE scratch AS TABLE %s; DROP TABLE scratch")
        .formatted(fragments.table().name());
  }
}
