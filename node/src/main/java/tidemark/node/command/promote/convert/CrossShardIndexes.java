package tidemark.node.command.promote.convert;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Sql;
import tidemark.node.command.promote.convert.ConversionStep.Fact;
import tidemark.node.command.promote.convert.Definitions.Column;
import tidemark.node.command.promote.convert.Definitions.Index;
import tidemark.node.command.promote.convert.Definitions.Relation;
import tidemark.node.io.replica.layout.TableLayout;

/**
 * A head's steps for the unique indexes and exclusion constraints that no shard can enforce alone.
 * The head keeps the indexed columns of all rows in a table of its own, which has that index.
 *
 * <p>So it does for a deferred one. A shard would check that as it commits, when another may have
 * committed its part already; the head checks it before any does.
 */
record CrossShardIndexes(
    PromotedTables outline, TableShards tableShards, OwnerRights rights, ConversionSteps steps) {
  /** Returns whether the family has any, and so has to refuse writes until they are built. */
  boolean addFor(List<Relation> family) {
    boolean any = false;
    for (Relation relation : family) {
      for (Table table : outline.table(relation.owner()).stream().toList()) {
        for (Index index : outline.all(Index.class)) {
          if (index.owner() == table.id() && needsHead(table, index)) {
            add(relation, table, index);
            any = true;
          }
        }
      }
    }
    return any;
  }

  private boolean needsHead(Table table, Index index) {
    return tableShards.onlyShard(table).isEmpty()
        ? index.exclusion() || (index.unique() && !TableShards.isByKey(table, index))
        : index.constraint().endsWith(" INITIALLY DEFERRED");
  }

  private boolean canEnforce(Relation relation, Index index) {
    return !columns(relation, index).isEmpty()
        && (!rights.hasOtherOwner(index.owner())
            || SqlText.qualifiedNames(text(relation, index)).isEmpty());
  }

  private static List<Column> columns(Relation relation, Index index) {
    List<String> words = SqlText.parts(index.method());
    return relation.columns().stream().filter(column -> words.contains(column.unquoted())).toList();
  }

  private static String text(Relation relation, Index index) {
    return index.method()
        + columns(relation, index).stream()
            .map(Column::type)
            .collect(Collectors.joining(" ", " ", ""));
  }

  private void add(Relation relation, Table table, Index index) {
    List<Column> columns = columns(relation, index);
    String name = "across_shards_" + steps.nextNumber();
    String sql;
    if (!canEnforce(relation, index)) {
      sql =
          "CREATE TRIGGER _tm_%s BEFORE INSERT OR UPDATE %s ON %s EXECUTE FUNCTION tidemark.refuse_unchecked(%s)"
              .formatted(
                  name,
                  columns.isEmpty()
                          || columns.stream().anyMatch(column -> !column.generated().isEmpty())
                      ? ""
                      : "OF " + names(columns, ""),
                  relation.name(),
                  Sql.literal(index.qualifiedName()));
      steps.leaveOut(
          "index %s across the shards".formatted(index.qualifiedName()),
          "it uses a user's type or function, or no column. So its table refuses inserts, and updates of what is indexed");
    } else {
      sql = enforce(relation, table, index, columns, name);
    }
    steps
        .add(
            ConversionPhase.UNIQUE_INDEXES,
            "enforcing %s across the shards".formatted(index.qualifiedName()),
            sql)
        .of(table.id())
        .uses(text(relation, index))
        .provides(Fact.ENFORCED, table.id());
  }

  /** The rows are read from the partitions, which have no row security. */
  private String enforce(
      Relation relation, Table table, Index index, List<Column> columns, String name) {
    String rows =
        IntStream.range(0, tableShards.shard().count())
            .filter(shard -> tableShards.onlyShard(table).orElse(shard) == shard)
            .mapToObj(
                shard ->
                    "SELECT %s FROM tidemark.%s"
                        .formatted(names(columns, ""), new TableLayout(table).name("on" + shard)))
            .collect(Collectors.joining(" UNION ALL "));
    String keep =
        Sql.template(
            getClass(),
            "keep-indexed-columns.sql",
            Map.of("name", name, "old", names(columns, "old."), "new", names(columns, "new.")));
    List<String> sql = new ArrayList<>();
    sql.add(
        TableSteps.call(
            "read_shards",
            "CREATE TABLE tidemark.%s AS SELECT tidemark.digest_of(ROW(%s)) AS _tm_digest, * FROM (%s) indexed"
                .formatted(name, names(columns, ""), rows)));
    sql.add(
        index.constraint().isEmpty()
            ? "CREATE UNIQUE INDEX ON tidemark.%s USING %s".formatted(name, index.method())
            : "ALTER TABLE tidemark.%s ADD %s".formatted(name, index.constraint()));
    sql.add(TableSteps.call("keep_across_shards", relation.name(), name, keep));
    return String.join(";\n", sql);
  }

  private static String names(List<Column> columns, String prefix) {
    return columns.stream().map(column -> prefix + column.name()).collect(Collectors.joining(", "));
  }
}
