package tidemark.lab.fuzz;

import static tidemark.lab.fuzz.TableStatements.alter;

import java.util.List;
import java.util.function.Function;
import tidemark.lab.fuzz.RandomChoices.Option;
import tidemark.lab.fuzz.SchemaSnapshot.Column;
import tidemark.lab.fuzz.SchemaSnapshot.Index;
import tidemark.lab.fuzz.SchemaSnapshot.Table;

/** Random DDL on columns, keys, indexes and replica identities. */
final class ColumnStatements {
  private final SchemaSnapshot schema;
  private final RandomChoices random;
  private final SqlFragments fragments;

  ColumnStatements(SchemaSnapshot schema, RandomChoices random) {
    this.schema = schema;
    this.random = random;
    fragments = new SqlFragments(schema, random);
  }

  List<Option> changes() {
    return List.of(
        onRoot(4, table -> add(table, fragments.columnType())),
        onRoot(5, this::addWithDefault),
        onRoot(2, this::addWithChangingDefault),
        onRoot(2, table -> add(table, generated(table, "STORED"))),
        onRoot(1, table -> add(table, fragments.table().name() + random.maybe(30, "[]"))),
        onRoot(8, this::drop),
        onRoot(2, this::dropAndAdd),
        onRoot(4, this::rename),
        onRoot(5, this::widen),
        onRoot(3, this::convert),
        onRoot(2, this::recompute),
        onRoot(2, table -> addWithDefault(table) + ", " + random.oneOf(drop(table), widen(table))),
        onRoot(12, table -> random.several(", ", () -> anyAction(table))),
        new Option(4, this::addFillAndReplace),
        new Option(3, this::addAndChangeAtOnce),
        new Option(2, this::convertAndConvertBack),
        new Option(2, this::renameByAnotherCommand),
        new Option(2, this::addKeyAsDumpsDo),
        new Option(2, () -> alterWith(root(), this::anyAction).replaceFirst("TABLE", "TABLE ONLY")),
        onAny(2, this::changeIdentity),
        onAny(1, this::addUnusualConstraint),
        new Option(2, this::swapNames),
        onAny(3, this::changeSettings),
        onAny(2, this::changeGeneration),
        onAny(4, this::addKey),
        onAny(4, this::dropConstraint),
        onAny(2, table -> dropConstraint(table) + ", " + addKey(table)),
        onAny(2, table -> "ADD PRIMARY KEY USING INDEX " + uniqueIndex(table)),
        onAny(1, this::addForeignKey),
        onAny(3, table -> "REPLICA IDENTITY " + random.oneOf("FULL", "DEFAULT", "NOTHING")),
        onAny(3, table -> "REPLICA IDENTITY USING INDEX " + uniqueIndex(table)),
        new Option(5, () -> createIndex("")),
        new Option(3, () -> dropIndex("")),
        new Option(1, this::renameIndex),
        new Option(2, this::cluster),
        new Option(
            1,
            () ->
                "ALTER TABLE audit.log " + random.oneOf("ADD note text DEFAULT 'x'", "DROP note")));
  }

  /** These statements make a table without a key impossible to replicate. */
  List<Option> virtualColumns() {
    return List.of(
        onRoot(schema.version() >= 18 ? 1 : 0, table -> add(table, generated(table, "VIRTUAL"))));
  }

  List<Option> unloggedAmongOtherActions() {
    return List.of(
        onRoot(
            1,
            table -> "SET UNLOGGED" + (mayCombineRewrite(table) ? ", " + anyAction(table) : "")));
  }

  /**
   * PostgreSQL takes {@code SET UNLOGGED} and {@code SET ACCESS METHOD} for a rewrite of a
   * partitioned table too, and never builds an index that the same command adds to the partitions.
   */
  private static boolean mayCombineRewrite(Table table) {
    return !table.partitioned();
  }

  /** Statements that cannot run inside a transaction. */
  List<Option> standalone() {
    return List.of(
        new Option(3, () -> createIndex("CONCURRENTLY ")),
        new Option(3, () -> dropIndex("CONCURRENTLY ")));
  }

  /**
   * The columns of partitions and typed tables can be changed only through their parent or type.
   */
  private Table root() {
    return random.pickFavouringFirst(
        schema.tablesThat(table -> !table.partition() && !table.typed()));
  }

  private Option onRoot(int weight, Function<Table, String> action) {
    return new Option(weight, () -> alterWith(root(), action));
  }

  private Option onAny(int weight, Function<Table, String> action) {
    return new Option(weight, () -> alterWith(fragments.table(), action));
  }

  private static String alterWith(Table table, Function<Table, String> action) {
    return alter(table, action.apply(table));
  }

  /** One action of an {@code ALTER TABLE} that has several. */
  private String anyAction(Table table) {
    List<Function<Table, String>> actions =
        List.of(
            this::addWithDefault,
            this::addWithDefault,
            this::addWithChangingDefault,
            this::drop,
            this::dropAndAdd,
            this::widen,
            this::widen,
            this::convert,
            this::recompute,
            this::changeSettings,
            this::addKey,
            this::dropConstraint,
            unused -> "REPLICA IDENTITY " + random.oneOf("FULL", "DEFAULT", "NOTHING"),
            unused ->
                random.oneOf(
                    "SET LOGGED",
                    "SET TABLESPACE spare",
                    mayCombineRewrite(table) ? "SET ACCESS METHOD heap2" : "SET LOGGED"));
    return random.pick(actions).apply(table);
  }

  /** How applications change a column's type: add another, fill it, and give it the old name. */
  private String addFillAndReplace() {
    Table table = root();
    String type = fragments.type();
    String old = ownColumn(table).name();
    return "ALTER TABLE %1$s ADD filled %2$s; UPDATE %1$s SET filled = %3$s; ALTER TABLE %1$s DROP %4$s CASCADE; ALTER TABLE %1$s RENAME filled TO %4$s"
        .formatted(table.name(), type, fragments.value(type, seedFrom(old)), old);
  }

  /** Older rows keep the first default, whatever then happens to the column. */
  private String addAndChangeAtOnce() {
    Table table = root();
    String column = fragments.unusedColumnName(table.columns());
    String next =
        random.oneOf(
            ", ALTER %1$s SET DEFAULT 'second'",
            "; ALTER TABLE %2$s ALTER %1$s DROP DEFAULT",
            "; ALTER TABLE %2$s ALTER %1$s TYPE varchar(40)",
            "; ALTER TABLE %2$s ALTER %1$s TYPE bpchar",
            "; ALTER TABLE %2$s ALTER %1$s TYPE varchar(8) USING upper(%1$s)",
            "; ALTER TABLE %2$s DROP %1$s, ADD %1$s varchar(8) DEFAULT 'second'");
    return ("ALTER TABLE %2$s ADD %1$s varchar(8) DEFAULT 'first '" + next)
        .formatted(column, table.name());
  }

  private String convertAndConvertBack() {
    Table table = root();
    return "ALTER TABLE %1$s ALTER %2$s TYPE bigint USING %2$s + 1; ALTER TABLE %1$s ALTER %2$s TYPE integer"
        .formatted(table.name(), integerColumn(table).name());
  }

  /** PostgreSQL lets each of these commands rename a column of a table. */
  private String renameByAnotherCommand() {
    Table table = root();
    String kind = random.oneOf("VIEW", "MATERIALIZED VIEW", "FOREIGN TABLE", "TYPE");
    String action = rename(table);
    return "ALTER %s %s %s"
        .formatted(
            kind,
            table.name(),
            kind.equals("TYPE") ? action.replace("RENAME", "RENAME ATTRIBUTE") : action);
  }

  /** The parent's key is invalid until the indexes of all its partitions are attached. */
  private String addKeyAsDumpsDo() {
    Table partition = random.pick(schema.tablesThat(Table::partition));
    String parent = random.pick(partition.parents());
    Table whole = random.pick(schema.tablesThat(each -> each.name().equals(parent)));
    return ("ALTER TABLE ONLY %1$s ADD CONSTRAINT whole%4$d PRIMARY KEY %3$s;"
            + " ALTER TABLE ONLY %2$s ADD CONSTRAINT part%4$d PRIMARY KEY %3$s;"
            + " ALTER INDEX %5$s.whole%4$d ATTACH PARTITION %6$s.part%4$d")
        .formatted(
            parent,
            partition.name(),
            keyColumns(whole),
            random.below(100),
            whole.schema(),
            partition.schema());
  }

  private String changeIdentity(Table table) {
    return random.percent(50)
        ? "ALTER " + integerColumn(table).name() + " ADD GENERATED BY DEFAULT AS IDENTITY"
        : "ALTER " + random.pick(table.columns()).name() + " DROP IDENTITY IF EXISTS";
  }

  private String addUnusualConstraint(Table table) {
    return random
        .oneOf(
            "ADD PRIMARY KEY %1$s INCLUDE (%2$s)",
            "ADD UNIQUE NULLS NOT DISTINCT %1$s",
            "ADD EXCLUDE (%2$s WITH =)",
            "ADD CHECK (%2$s::text <> 'forbidden') NOT VALID")
        .formatted(keyColumns(table), random.pick(table.columns()).name());
  }

  private static String seedFrom(String column) {
    return "abs(hashtext(%s::text) %% 9973)".formatted(column);
  }

  private Column ownColumn(Table table) {
    return random.pick(table.columnsThat(each -> !each.inherited() && !each.partitionKey()));
  }

  private Column integerColumn(Table table) {
    return random.pick(
        table.columnsThat(each -> each.type().equals("integer") && !each.computed()));
  }

  private String add(Table table, String definition) {
    return "ADD " + fragments.unusedColumnName(table.columns()) + " " + definition;
  }

  private String addWithDefault(Table table) {
    String type = fragments.type();
    return add(
        table, type + random.maybe(30, " NOT NULL") + " DEFAULT " + fragments.constant(type));
  }

  private String addWithChangingDefault(Table table) {
    return add(
        table,
        random.oneOf(
            "timestamptz DEFAULT now()",
            "text DEFAULT current_setting('TimeZone')",
            "uuid DEFAULT gen_random_uuid()",
            "integer DEFAULT random() * 1000",
            "integer DEFAULT audit.logged(1)",
            "bigserial",
            "integer GENERATED ALWAYS AS IDENTITY"));
  }

  private String generated(Table table, String storage) {
    return "integer GENERATED ALWAYS AS (%s %% 1000 + %d) %s"
        .formatted(integerColumn(table).name(), random.below(9), storage);
  }

  /** A table with two columns mostly gets a third instead, or tables would soon have none. */
  private String drop(Table table) {
    Column column = ownColumn(table);
    boolean spared = table.columns().size() <= 2 && random.percent(90);
    return spared
        ? add(table, fragments.columnType())
        : "DROP " + column.name() + random.maybe(50, " CASCADE");
  }

  private String dropAndAdd(Table table) {
    Column column = ownColumn(table);
    return "DROP %1$s CASCADE, ADD %1$s %2$s DEFAULT %3$s"
        .formatted(column.name(), column.type(), fragments.constant(column.type()));
  }

  private String rename(Table table) {
    return "RENAME %s TO %s"
        .formatted(
            random.pick(table.columnsThat(each -> !each.inherited())).name(),
            fragments.unusedColumnName(table.columns()));
  }

  private String swapNames() {
    Table table = root();
    Column one = ownColumn(table);
    Column other = random.pick(table.columnsThat(each -> !each.inherited() && !each.equals(one)));
    return "ALTER TABLE %1$s RENAME %2$s TO swapped; ALTER TABLE %1$s RENAME %3$s TO %2$s; ALTER TABLE %1$s RENAME swapped TO %3$s"
        .formatted(table.name(), one.name(), other.name());
  }

  /** A change of type without USING. Some rewrite the table, and some only relabel its values. */
  private String widen(Table table) {
    Column column = ownColumn(table);
    String target =
        switch (column.type().split("[( ]")[0]) {
          case "smallint", "integer" -> random.oneOf("integer", "bigint", "numeric", "oid", "text");
          case "bigint", "numeric", "real", "double" ->
              random.oneOf("numeric", "numeric(20,2)", "numeric(20,1)", "double precision", "real");
          case "character", "text" ->
              random.oneOf("text", "varchar(60)", "varchar", "bpchar", "character(50)")
                  + random.maybe(30, " COLLATE " + fragments.collation());
          case "date", "timestamp" -> random.oneOf("timestamp", "timestamptz", "timestamp(1)");
          case "json" -> "jsonb";
          default ->
              schema
                  .type(column.type())
                  .filter(type -> type.kind() == 'd')
                  .map(type -> type.base())
                  .orElse("text");
        };
    List<String> domains =
        schema.typesOfKind('d').stream()
            .filter(domain -> domain.base().equals(column.type()))
            .map(domain -> domain.name())
            .toList();
    return "ALTER %s TYPE %s"
        .formatted(
            column.name(),
            !domains.isEmpty() && random.percent(50) ? random.pick(domains) : target);
  }

  private String convert(Table table) {
    String column = ownColumn(table).name();
    String type = fragments.type();
    String seed = seedFrom(column);
    return "ALTER %1$s DROP DEFAULT, ALTER %1$s TYPE %2$s USING %3$s"
        .formatted(column, type, fragments.value(type, seed));
  }

  /** New values under the old type, so that only the table's file shows the change. */
  private String recompute(Table table) {
    String using = random.oneOf("%1$s + 10000", "audit.logged(%1$s)", "%1$s");
    return ("ALTER %1$s TYPE " + random.oneOf("integer", "bigint") + " USING " + using)
        .formatted(integerColumn(table).name());
  }

  private String changeSettings(Table table) {
    Column column = random.pick(table.columns());
    return "ALTER %s %s"
        .formatted(
            column.name(),
            random.oneOf(
                "SET NOT NULL",
                "DROP NOT NULL",
                "DROP DEFAULT",
                "SET DEFAULT " + fragments.constant(column.type()),
                "SET STORAGE EXTERNAL"));
  }

  private String changeGeneration(Table table) {
    String expression = "SET EXPRESSION AS (%s %% 7)".formatted(integerColumn(table).name());
    return "ALTER %s %s"
        .formatted(
            random.pick(table.columnsThat(Column::computed)).name(),
            schema.version() >= 17 && random.percent(60) ? expression : "DROP EXPRESSION");
  }

  /** One column or two, with those that a unique index on a partitioned table must have. */
  private String keyColumns(Table table) {
    Column one = random.pick(table.columns());
    Column other = random.percent(50) ? one : random.pick(table.columns());
    List<String> names =
        table
            .columnsThat(each -> each.equals(one) || each.equals(other) || each.partitionKey())
            .stream()
            .map(Column::name)
            .toList();
    return "(" + String.join(", ", names) + ")";
  }

  private String addKey(Table table) {
    boolean hasPrimary = table.indexes().stream().anyMatch(Index::primary);
    return "ADD %s %s%s"
        .formatted(
            hasPrimary && random.percent(60) ? "UNIQUE" : "PRIMARY KEY",
            keyColumns(table),
            random.maybe(8, " DEFERRABLE"));
  }

  private String addForeignKey(Table table) {
    return "ADD FOREIGN KEY (%s) REFERENCES %s ON DELETE CASCADE NOT VALID"
        .formatted(integerColumn(table).name(), fragments.table().name());
  }

  private String dropConstraint(Table table) {
    return "DROP CONSTRAINT " + random.pick(table.constraints()) + " CASCADE";
  }

  private String uniqueIndex(Table table) {
    return random.pick(table.indexes().stream().filter(Index::unique).toList()).name();
  }

  private String createIndex(String how) {
    Table table = fragments.table();
    String column = random.pick(table.columns()).name();
    String unique = random.maybe(50, "UNIQUE ");
    String keys =
        unique.isEmpty()
            ? random
                .oneOf(
                    "(%1$s)",
                    "(%1$s DESC) WHERE %1$s IS NOT NULL", "((%1$s IS NULL))", "USING hash (%1$s)")
                .formatted(column)
            : keyColumns(table);
    return "CREATE %sINDEX %sON %s %s".formatted(unique, how, table.name(), keys);
  }

  private String dropIndex(String how) {
    Table table = fragments.table();
    Index index = random.pick(table.indexes().stream().filter(each -> !each.primary()).toList());
    return "DROP INDEX %s%s.%s".formatted(how, table.schema(), index.name());
  }

  private String renameIndex() {
    Table table = fragments.table();
    return "ALTER INDEX %s.%s RENAME TO i%d"
        .formatted(table.schema(), random.pick(table.indexes()).name(), random.below(20));
  }

  private String cluster() {
    Table table = fragments.table();
    return "CLUSTER %s USING %s".formatted(table.name(), random.pick(table.indexes()).name());
  }
}
