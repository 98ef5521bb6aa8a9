package tidemark.node.command.promote.convert;

import com.google.common.collect.Lists;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Sql;
import tidemark.node.command.promote.convert.Definitions.Column;
import tidemark.node.command.promote.convert.Definitions.Relation;
import tidemark.node.io.replica.layout.TableLayout;

/** The steps that put tables in the place of Tidemark's views, and later let writers in. */
record TableSteps(
    PromotedTables outline, TableConversion home, OwnerRights rights, ConversionSteps steps) {
  /** A family changes in one transaction, so that no reader finds a parent without a partition. */
  void convert(List<Relation> family) throws SQLException {
    boolean hasRows = family.stream().anyMatch(each -> !outline.rowsOf(each.owner()).isEmpty());
    List<String> sql = new ArrayList<>();
    for (Relation relation : family) {
      sql.add(call("move_view_aside", relation.name(), former(relation)));
    }
    for (Relation relation : family) {
      Optional<Table> table = outline.table(relation.owner());
      sql.add(
          table.isPresent()
              ? home.make(relation, table.get(), steps)
              : rights.create(relation, empty(relation)));
      for (Relation parent : outline.parents(relation)) {
        join(relation, parent).ifPresent(sql::add);
      }
      if (hasRows) {
        sql.add(
            "CREATE TRIGGER _tm_closed BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %s EXECUTE FUNCTION tidemark.refuse_write()"
                .formatted(relation.name()));
      }
    }
    for (Relation relation : family) {
      sql.add(call("replace_view", relation.name(), former(relation)));
    }
    String script = String.join(";\n", sql);
    if (!hasRows) {
      steps.add(ConversionPhase.CONVERT, "table " + family.get(0).name(), script);
    } else {
      steps.require(ConversionPhase.CONVERT, "table " + family.get(0).name(), script);
    }
    for (Relation relation : family) {
      outline
          .table(relation.owner())
          .ifPresent(
              table ->
                  steps.add(
                      ConversionPhase.TIDY,
                      "the old versions of " + relation.name(),
                      home.clear(table)));
    }
  }

  /**
   * Sets incomplete tables aside: a missing table is better than one that lacks rows under a name
   * that its users trust.
   */
  void setAsideIncomplete() {
    for (String parent : outline.incompleteParents()) {
      steps.require(ConversionPhase.CONVERT, "view " + parent, call("withdraw_view", parent));
      steps.leaveOut("table " + parent, "some of the table's partitions are missing or unknown");
    }
    for (Table table : outline.incomplete()) {
      String aside = new TableLayout(table).name("incomplete");
      String keep = call("expose_storage", new TableLayout(table).current(), "tidemark", aside);
      steps.require(
          ConversionPhase.CONVERT,
          "setting aside " + table.qualifiedName(),
          call("withdraw_view", Sql.name(table))
              + (home instanceof LocalTables ? "; " + ifPresent(keep) : ""));
      steps.leaveOut(
          "table " + table.qualifiedName(),
          "the table was closed, and had not been resynced. %s The rows that it had are in tidemark.%s"
              .formatted(outline.whyClosed(table), aside));
    }
  }

  /** A table may be closed because this server could not create it. */
  private static String ifPresent(String statement) {
    return "DO "
        + Sql.literal(
            "BEGIN EXECUTE %s; EXCEPTION WHEN undefined_table OR wrong_object_type OR invalid_schema_name THEN NULL; END"
                .formatted(Sql.literal(statement)));
  }

  void open(List<Relation> family, ConversionPhase phase) {
    steps.require(
        phase,
        "opening " + family.get(0).name(),
        family.stream()
            .map(relation -> "DROP TRIGGER IF EXISTS _tm_closed ON " + relation.name())
            .collect(Collectors.joining("; ")));
  }

  private Optional<String> join(Relation child, Relation parent) {
    UnaryOperator<String> asOwner = sql -> rights.link(parent.owner(), child.owner(), sql);
    if (parent.isPartitioned()) {
      String attach =
          "ALTER TABLE %s ATTACH PARTITION %s %s"
              .formatted(parent.name(), child.name(), child.bound());
      return Optional.of(
          withoutScan(
              child,
              call("check_bound", parent.name(), child.name(), child.bound()),
              attach,
              asOwner));
    } else if (home instanceof ForeignTables) {
      steps.leaveOut(
          "that %s inherits from %s".formatted(child.name(), parent.name()),
          "a table that is spread over shards cannot inherit");
      return Optional.empty();
    }
    return Optional.of(
        asOwner.apply("ALTER TABLE %s INHERIT %s".formatted(child.name(), parent.name())));
  }

  /**
   * PostgreSQL scans a table to validate a constraint, unless a valid check implies it. So we add
   * such a check, {@code _tm_given}, and mark it as valid without a scan if we are allowed to.
   */
  private String withoutScan(
      Relation relation, String addCheck, String statement, UnaryOperator<String> asOwner) {
    if (!storesRows(relation)) {
      return asOwner.apply(statement);
    }
    return String.join(
        ";\n",
        asOwner.apply(addCheck),
        call("mark_check_valid", "TABLE", relation.name(), "_tm_given"),
        asOwner.apply(
            "%s; ALTER TABLE %s DROP CONSTRAINT _tm_given".formatted(statement, relation.name())));
  }

  private boolean storesRows(Relation relation) {
    return home instanceof LocalTables && outline.table(relation.owner()).isPresent();
  }

  /** Children first: a parent passes NOT NULL on, and would scan those that lack it. */
  void forbidNulls(List<Relation> family) {
    Lists.reverse(family).forEach(this::forbidNulls);
  }

  /**
   * For a statement that has no expression, and passes on to partitions. A head's are foreign
   * tables that only Tidemark may alter, and have no checks that PostgreSQL could evaluate.
   */
  String alterColumns(int table, String sql) {
    return home instanceof ForeignTables ? sql : rights.alter(table, sql);
  }

  private String empty(Relation relation) throws SQLException {
    Optional<Table> member = outline.rowsOf(relation.owner()).stream().findFirst();
    List<String> columns = new ArrayList<>();
    for (Column column : relation.columns()) {
      columns.addAll(
          member.isPresent() ? home.declare(column, member.get()) : List.of(column.declaration()));
    }
    return "CREATE %sTABLE %s (%s)%s"
        .formatted(
            relation.unlogged() && !relation.isPartitioned() ? "UNLOGGED " : "",
            relation.name(),
            String.join(", ", columns),
            relation.isPartitioned() ? " PARTITION BY " + relation.partitionKey() : "");
  }

  /**
   * Key columns are known to have no nulls. If the others are not, a check keeps new nulls out of
   * them until the old rows have been scanned, which does not hold up readers or writers.
   */
  private void forbidNulls(Relation relation) {
    Map<Boolean, List<String>> proven =
        relation.columns().stream()
            .filter(column -> column.notNull() && !column.virtual())
            .collect(
                Collectors.partitioningBy(
                    column -> steps.constraintsAreProven() || isInEveryKey(relation, column),
                    Collectors.mapping(Column::name, Collectors.toList())));
    String subject = "NOT NULL on " + relation.name();
    UnaryOperator<String> asOwner = sql -> alterColumns(relation.owner(), sql);
    List<String> now = proven.get(true);
    if (!now.isEmpty()) {
      String check = checkNotNull(relation, "_tm_given", now);
      steps.add(
          ConversionPhase.CONVERT,
          subject,
          withoutScan(relation, check, setNotNull(relation, now), asOwner));
    }
    List<String> later = proven.get(false);
    if (later.isEmpty()) {
      return;
    }
    if (!storesRows(relation)) {
      steps.add(ConversionPhase.VALIDATION, subject, asOwner.apply(setNotNull(relation, later)));
      return;
    }
    String alter = "ALTER TABLE " + relation.name() + " ";
    steps.add(
        ConversionPhase.CONVERT,
        "the check for " + subject,
        asOwner.apply(checkNotNull(relation, "_tm_not_null", later)));
    steps.add(
        ConversionPhase.VALIDATION,
        "validating " + subject,
        asOwner.apply(alter + "VALIDATE CONSTRAINT _tm_not_null"));
    steps.add(ConversionPhase.VALIDATION, subject, asOwner.apply(setNotNull(relation, later)));
    steps.add(
        ConversionPhase.VALIDATION,
        "dropping the check for " + subject,
        asOwner.apply(alter + "DROP CONSTRAINT _tm_not_null"));
  }

  private boolean isInEveryKey(Relation relation, Column column) {
    return outline.rowsOf(relation.owner()).stream()
        .allMatch(
            table ->
                table.key().stream()
                    .anyMatch(
                        key ->
                            table.columns().get(key.position()).name().equals(column.unquoted())));
  }

  private static String checkNotNull(Relation relation, String name, List<String> columns) {
    return "ALTER TABLE %s ADD CONSTRAINT %s CHECK (%s IS DISTINCT FROM NULL) NO INHERIT NOT VALID"
        .formatted(relation.name(), name, String.join(" IS DISTINCT FROM NULL AND ", columns));
  }

  private static String setNotNull(Relation relation, List<String> columns) {
    return columns.stream()
        .map(name -> "ALTER " + name + " SET NOT NULL")
        .collect(Collectors.joining(", ", "ALTER TABLE " + relation.name() + " ", ""));
  }

  private static String former(Relation relation) {
    return "former_view_" + Integer.toUnsignedString(relation.owner());
  }

  /** Calls a function of {@code step-functions.sql}. */
  static String call(String function, String... arguments) {
    return "SELECT tidemark.%s(%s)"
        .formatted(function, String.join(", ", Lists.transform(List.of(arguments), Sql::literal)));
  }
}
