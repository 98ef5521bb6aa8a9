package tidemark.node.io.replica.tables;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import tidemark.core.schema.ClosureReason;
import tidemark.core.schema.Table;
import tidemark.node.Json;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.storage.GeneratedColumnCheck;
import tidemark.node.io.replica.storage.TrustedNames;
import tidemark.node.io.replica.tables.RealTable.Column;

/**
 * The statements that take real tables from one catalog to the next. They call the functions of
 * {@code changes.sql}, {@code partitions.sql} and {@code indexes.sql}, and name only the relations
 * that differ.
 *
 * <p>A table is altered in place where that is possible. Otherwise it is <em>replaced</em>: the old
 * one loses its name, and a new, empty one is created.
 */
final class SchemaScript {
  /**
   * What a change does beyond what its two catalogs show.
   *
   * @param emptied the tables whose rows no longer count
   * @param refilled those among them that the replica has failed on
   * @param replaced those among them that must not be altered in place
   * @param retyped see {@link Retyping}
   * @param fills as in {@code SchemaChange.fills}
   */
  record Effects(
      Set<Integer> emptied,
      Set<Integer> refilled,
      Set<Integer> replaced,
      Set<Integer> retyped,
      Map<Integer, Map<Integer, String>> fills) {}

  private final RealSchema before;
  private final RealSchema after;
  private final Effects effects;
  private final boolean hasVirtualColumns;

  /** The relations whose tables go, come, and stay. The last two have parents before children. */
  private final List<RealTable> gone = new ArrayList<>();

  private final List<RealTable> created = new ArrayList<>();
  private final List<RealTable> kept = new ArrayList<>();
  private final Set<Integer> keptIds = new HashSet<>();
  private final Map<Integer, ColumnChanges> columnChanges = new HashMap<>();
  private final Map<Integer, Set<String>> madeNullable = new HashMap<>();
  private final Set<Integer> withNewExpressions = new HashSet<>();
  private final Set<Integer> touched = new TreeSet<>();
  private final List<String> statements = new ArrayList<>();

  /** {@code types} runs when the old names are free, and before any table needs the new types. */
  SchemaScript(
      RealSchema before,
      RealSchema after,
      Effects effects,
      String types,
      boolean hasVirtualColumns) {
    this.before = before;
    this.after = after;
    this.effects = effects;
    this.hasVirtualColumns = hasVirtualColumns;
    classify();
    Stream.concat(gone.stream(), kept.stream().map(table -> before.get(table.id())))
        .forEach(this::detach);
    gone.forEach(table -> call("discard_rows", table, "false"));
    kept.stream().filter(this::isRenamed).forEach(table -> call("give_up_name", table));
    statements.add(types);
    kept.forEach(this::renameAndEmpty);
    kept.forEach(this::prepareColumns);
    kept.forEach(this::alter);
    for (RealTable table : created) {
      add(table, creation(table, hasVirtualColumns));
      add(table, table.holdsRows() ? new RealStorage(table.source()).createKey() : "");
      addIndexes(table, List.of());
    }
    Stream.concat(created.stream(), kept.stream())
        .sorted(Comparator.comparingInt(table -> after.depth(table.id())))
        .forEach(this::attach);
  }

  String text() {
    return statements.stream().filter(each -> !each.isEmpty()).collect(joining(";\n"));
  }

  /** The relations that the statements are about. */
  Set<Integer> touched() {
    return touched;
  }

  /** Creates the table and gives it its guard. It has no key, index or parent yet. */
  static String creation(RealTable table, boolean hasVirtualColumns) {
    return creation(table, table.createStatement(hasVirtualColumns));
  }

  /** The same with another statement that puts a table under its name. */
  static String creation(RealTable table, String statement) {
    Table source = table.source();
    return Stream.of(
            numbering(table),
            checks(table)
                + function(
                    "create_table",
                    table,
                    Sql.literal(source.schema()),
                    Sql.literal(source.name()),
                    Sql.literal(statement)),
            table.isClosed() ? closure(table) : "",
            table.limits().isEmpty() ? "" : limits(table))
        .filter(each -> !each.isEmpty())
        .collect(joining(";\n"));
  }

  static String numbering(RealTable table) {
    Map<String, Integer> numbers = new HashMap<>();
    table.columns().forEach(column -> numbers.put(column.name(), column.number()));
    return function("note_columns", table, Sql.literal(Json.write(numbers)));
  }

  static String closure(RealTable table) {
    return function("set_closed", table, Boolean.toString(table.isClosed()));
  }

  static String attachment(RealTable child, int parent) {
    return function("attach", child, Integer.toString(parent), Sql.literal(child.bound()));
  }

  static String checks(RealTable table) {
    return TrustedNames.inTypesOf(table.source().allColumns())
        + TrustedNames.inKeyOf(table.source())
        + table.columns().stream().map(it -> TrustedNames.in(it.expression())).collect(joining())
        + new GeneratedColumnCheck(table.source()).ofAll();
  }

  private static String limits(RealTable table) {
    String limits = table.limits().isEmpty() ? "NULL" : Sql.literal(Json.write(table.limits()));
    return function("set_limits", table, limits, Boolean.toString(table.hasRowSecurity()));
  }

  private void classify() {
    Set<Integer> brokenTypes = before.catalog().typesBrokenIn(after.catalog());
    Set<Integer> differing = new HashSet<>(effects.emptied());
    differing.addAll(before.differingFrom(after));
    if (!brokenTypes.isEmpty()) {
      before.ids().stream()
          .filter(id -> before.get(id).source().uses(brokenTypes))
          .forEach(differing::add);
    }
    for (int id : after.withFamilies(before.withFamilies(differing))) {
      if (before.has(id)
          && after.has(id)
          && !effects.replaced().contains(id)
          && after.get(id).canFollow(before.get(id), brokenTypes, effects.retyped().contains(id))) {
        kept.add(after.get(id));
        keptIds.add(id);
        continue;
      }
      if (before.has(id)) {
        gone.add(before.get(id));
      }
      if (after.has(id)) {
        created.add(after.get(id));
        requireNoRowsLost(id);
      }
    }
    kept.sort(Comparator.comparingInt(table -> after.depth(table.id())));
  }

  /** The failure closes the table on this server, which has it resynced. */
  private void requireNoRowsLost(int id) {
    if (before.has(id)
        && before.get(id).holdsRows()
        && !effects.emptied().contains(id)
        && (!after.catalog().isStale(id) || after.renewing().contains(id))) {
      statements.add(
          "DO "
              + Sql.literal(
                  "BEGIN RAISE feature_not_supported USING MESSAGE = 'the replica cannot alter the table in this way'; END"));
    }
  }

  private ColumnChanges columnChanges(int id) {
    return columnChanges.computeIfAbsent(
        id,
        same -> ColumnChanges.between(before.get(id), after.get(id), fills(id), hasVirtualColumns));
  }

  /** A partitioned table has no rows, so it takes the values of its first partition that stays. */
  private Map<String, String> fills(int id) {
    RealTable table = after.get(id);
    if (table.isPartitioned()) {
      return after.attachedTo(id).stream()
          .filter(child -> keptIds.contains(child.id()))
          .findFirst()
          .map(child -> fills(child.id()))
          .orElse(Map.of());
    }
    Map<String, String> byName = new HashMap<>();
    effects
        .fills()
        .getOrDefault(id, Map.of())
        .forEach(
            (number, value) -> table.column(number).ifPresent(it -> byName.put(it.name(), value)));
    return byName;
  }

  /**
   * Whether the child remains attached throughout. Attaching a partition takes a scan, so it stays
   * if its parent's changes are also its own. Inheriting takes none, and is ended for any change.
   */
  private boolean stays(int child, int parent) {
    if (!keptIds.contains(child)
        || !keptIds.contains(parent)
        || !before.get(child).parents().contains(parent)
        || !after.get(child).parents().contains(parent)
        || !before.get(child).bound().equals(after.get(child).bound())) {
      return false;
    }
    return after.get(parent).isPartitioned()
        ? columnChanges(child).isLike(columnChanges(parent))
        : Stream.of(child, parent)
            .allMatch(id -> before.get(id).columns().equals(after.get(id).columns()));
  }

  /** Tables that go together stay attached, and are dropped from the bottom up. */
  private void detach(RealTable old) {
    for (int parent : old.parents()) {
      if (!stays(old.id(), parent) && (keptIds.contains(old.id()) || keptIds.contains(parent))) {
        call("detach", old, Integer.toString(parent));
        touched.add(parent);
      }
    }
  }

  private void attach(RealTable table) {
    for (int parent : table.parents()) {
      if (!stays(table.id(), parent)) {
        add(table, attachment(table, parent));
        touched.add(parent);
      }
    }
  }

  private boolean isRenamed(RealTable table) {
    return !table.hasNameOf(before.get(table.id()));
  }

  private void renameAndEmpty(RealTable table) {
    if (isRenamed(table)) {
      Table source = table.source();
      call("rename_table", table, Sql.literal(source.schema()), Sql.literal(source.name()));
    }
    if (effects.emptied().contains(table.id())) {
      // The source asks for a resync when it has come to compute a column otherwise.
      add(table, new GeneratedColumnCheck(table.source()).ofAll());
      call(
          "discard_rows", table, "true", Boolean.toString(effects.refilled().contains(table.id())));
    }
  }

  /** For all tables before any is altered, since a parent's change reaches its partitions. */
  private void prepareColumns(RealTable table) {
    ColumnChanges changes = columnChanges(table.id());
    if (!changes.isEmpty()) {
      add(
          table,
          checks(table) + (changes.hasOwnTypes() ? "SELECT tidemark_data.suspend_checks()" : ""));
      changes.freed().forEach(name -> call("free_column", table, Sql.literal(name)));
      changes
          .retyped()
          .forEach(
              (name, keepsValues) ->
                  call("put_off_indexes_on", table, Sql.literal(name), keepsValues.toString()));
    }
    if (needsNewKey(table)) {
      call("drop_key", table);
    }
    for (Column old : before.get(table.id()).columns()) {
      if (old.isNotNull() && table.column(old.number()).filter(it -> !it.isNotNull()).isPresent()) {
        call("allow_nulls", table, Sql.literal(old.name()));
      }
    }
  }

  /** A keyless table's index has its columns. One that lacks an added column still finds a row. */
  private boolean needsNewKey(RealTable table) {
    Table old = before.get(table.id()).source();
    Table now = table.source();
    return table.holdsRows()
        && (!keyOf(old).equals(keyOf(now))
            || (now.isKeyless()
                && !old.columns().equals(now.columns())
                && (old.columns().isEmpty()
                    || old.columns().stream().anyMatch(it -> now.column(it.number()).isEmpty()))));
  }

  private static List<?> keyOf(Table table) {
    return table.key().stream()
        .map(key -> List.of(table.columns().get(key.position()).number(), key.isBytewise()))
        .toList();
  }

  private void alter(RealTable table) {
    RealTable old = before.get(table.id());
    List<Integer> staying = table.parents().stream().filter(it -> stays(table.id(), it)).toList();
    if (staying.isEmpty()) {
      columnChanges(table.id()).steps().forEach(it -> call("alter_table", table, Sql.literal(it)));
    }
    if (!old.columns().equals(table.columns())) {
      add(table, numbering(table));
    }
    alterExpressions(old, table);
    alterNotNull(old, table, staying);
    RealStorage storage = new RealStorage(table.source());
    String key = Sql.literal(storage.keyDefinition());
    if (needsNewKey(table) && !table.source().columns().isEmpty()) {
      String isUnique = Boolean.toString(!table.source().isKeyless());
      call("add_key", table, Sql.literal(storage.createKey()), key, isUnique);
    } else if (table.holdsRows() && !columnChanges(table.id()).isEmpty()) {
      call("redefine_missing_key", table, key);
    }
    if (!table.source().indexes().equals(old.source().indexes())) {
      call("drop_indexes", table, indexArray(old), indexArray(table));
      // A renamed column changes the definitions of indexes that are there already.
      addIndexes(table, (columnChanges(table.id()).isEmpty() ? old : table).source().indexes());
    }
    if (table.fillfactor() != old.fillfactor() && !table.isPartitioned()) {
      String action =
          table.fillfactor() > 0
              ? "SET (fillfactor = " + table.fillfactor() + ")"
              : "RESET (fillfactor)";
      add(table, "ALTER TABLE ONLY %s %s".formatted(Sql.name(table.source()), action));
    }
    if (table.isClosed() != old.isClosed()) {
      add(table, closure(table));
    }
    if (hasUnseenDdl(after, table) && !hasUnseenDdl(before, table)) {
      call("doubt_checks", table);
    }
    if (!table.limits().equals(old.limits()) || table.hasRowSecurity() != old.hasRowSecurity()) {
      add(table, limits(table));
    }
  }

  private static boolean hasUnseenDdl(RealSchema schema, RealTable table) {
    ClosureReason reason = schema.catalog().closed().get(table.id());
    return reason != null && reason.cause() == ClosureReason.Cause.UNSEEN_DDL;
  }

  private static String indexArray(RealTable table) {
    return table.source().indexes().stream()
        .map(Sql::literal)
        .collect(joining(", ", "ARRAY[", "]::text[]"));
  }

  /** A parent's new expression also replaces those of its partitions, which may have their own. */
  private void alterExpressions(RealTable old, RealTable table) {
    boolean mayDiffer =
        old.columns().stream()
                .anyMatch(
                    it ->
                        table
                            .column(it.number())
                            .filter(now -> !now.expression().equals(it.expression()))
                            .isPresent())
            || table.parents().stream().anyMatch(withNewExpressions::contains);
    for (Column column : mayDiffer ? table.columns() : List.<Column>of()) {
      if (column.kind() == RealTable.Kind.VIRTUAL) {
        add(
            table,
            checks(table)
                + function(
                    "set_expression",
                    table,
                    Sql.literal(column.name()),
                    Sql.literal(column.expression())));
        withNewExpressions.add(table.id());
      }
    }
  }

  /** {@code DROP NOT NULL} on a parent may or may not reach its partitions, so each is told too. */
  private void alterNotNull(RealTable old, RealTable table, List<Integer> stayingParents) {
    Set<String> dropped = new HashSet<>();
    stayingParents.forEach(parent -> dropped.addAll(madeNullable.get(parent)));
    for (Column column : table.columns()) {
      boolean had = old.column(column.number()).filter(Column::isNotNull).isPresent();
      if (had != column.isNotNull() || dropped.contains(column.name())) {
        String verb = column.isNotNull() ? "SET" : "DROP";
        String action = "ALTER %s %s NOT NULL".formatted(Sql.name(column.name()), verb);
        call("alter_table", table, Sql.literal(action), "is_checked => " + column.isNotNull());
      }
      if (had && !column.isNotNull()) {
        dropped.add(column.name());
      }
    }
    madeNullable.put(table.id(), dropped);
  }

  private void addIndexes(RealTable table, List<String> present) {
    for (String definition : table.source().indexes()) {
      if (!present.contains(definition) && !table.isClosed()) {
        String statement = new RealStorage(table.source()).createIndex(definition);
        call("index_if_small", table, Sql.literal(statement));
      }
    }
  }

  private void call(String function, RealTable table, String... arguments) {
    add(table, function(function, table, arguments));
  }

  private void add(RealTable table, String statement) {
    statements.add(statement);
    touched.add(table.id());
  }

  private static String function(String name, RealTable table, String... arguments) {
    return "SELECT tidemark_data.%s(%s)"
        .formatted(name, Sql.list("'" + table.id() + "'", String.join(", ", arguments)));
  }
}
