package tidemark.node.command.promote.convert;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import tidemark.core.routing.PartitionHash;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Sql;
import tidemark.node.command.promote.convert.Definitions.Column;
import tidemark.node.command.promote.convert.Definitions.Relation;
import tidemark.node.io.replica.layout.PrivateObjects;
import tidemark.node.io.replica.layout.SafeDrop;
import tidemark.node.io.replica.layout.TableLayout;

/**
 * On a head, a table becomes a partitioned one, whose partitions are the shards' tables. One that
 * lives on a single shard is partitioned too, since a foreign table cannot have row security.
 *
 * <p>A partitioned table cannot inherit, so a parent has its descendants' tables on the shards as
 * further partitions. Those must not inherit there: postgres_fdw names a row by its ctid alone.
 */
final class ForeignTables implements TableConversion {
  /**
   * It is never negative, as the descendants' bounds are, so no insert goes to them. No query has a
   * condition on it, so none skips them.
   */
  private static final String PARENTS_KEY = "LIST (num_nulls(%s, NULL::\"char\"))";

  /** See promoted-head.sql, which also knows the names of the descendants' partitions. */
  private static final String GUARD_DESCENDANTS =
      "CREATE TRIGGER \"!tm_descendants\" BEFORE UPDATE OR DELETE OR TRUNCATE ON %s EXECUTE FUNCTION tidemark.guard_descendants(%s)";

  private final PromotedTables outline;
  private final TableShards tableShards;
  private final boolean allHaveVirtualColumns;
  private final OwnerRights rights;
  private final ShardLogins logins;

  ForeignTables(
      PromotedTables outline,
      TableShards tableShards,
      boolean allHaveVirtualColumns,
      OwnerRights rights,
      ShardLogins logins) {
    this.outline = outline;
    this.tableShards = tableShards;
    this.allHaveVirtualColumns = allHaveVirtualColumns;
    this.rights = rights;
    this.logins = logins;
  }

  @Override
  public String make(Relation relation, Table table, ConversionSteps steps) {
    List<String> columns = new ArrayList<>();
    for (Column column : relation.columns()) {
      columns.addAll(declare(column, table));
      if (!column.generated().isEmpty() && routesRows(column, table)) {
        steps.note(
            "An insert through the head has to give the generated column %s.%s: it picks the shard."
                .formatted(relation.name(), column.unquoted()));
      }
    }
    Optional<Integer> only = tableShards.onlyShard(table);
    // A table without columns has only its whole row to be partitioned by.
    String any =
        relation.columns().stream()
            .filter(c -> c.generated().isEmpty())
            .map(Column::name)
            .findFirst()
            .orElse(Sql.name(table.name()));
    List<Table> descendants =
        outline.rowsOf(table.id()).stream()
            .filter(each -> each.id() != table.id())
            .distinct()
            .toList();
    String key =
        only.isPresent()
            ? "LIST ((" + any + " IS NULL))"
            : "HASH (" + TableShards.hashed(table) + ")";
    List<String> sql = new ArrayList<>();
    sql.add(
        rights.create(
            relation,
            "CREATE TABLE %s (%s) PARTITION BY %s"
                .formatted(
                    relation.name(),
                    String.join(", ", columns),
                    descendants.isEmpty() ? key : PARENTS_KEY.formatted(any))));
    TableLayout layout = new TableLayout(table);
    sql.add(
        "CREATE STATISTICS tidemark.%s ON (tidemark.not_only(%s, NULL)) FROM %s"
            .formatted(layout.name("guard"), Sql.literal(layout.name("guard")), relation.name()));
    List<String> remotes = new ArrayList<>();
    for (Table descendant : descendants) {
      for (int shard : shardsOf(descendant)) {
        remotes.add(Sql.literal("tidemark." + new TableLayout(descendant).name("on" + shard)));
        int number = remotes.size();
        String bound = "%s FOR VALUES IN (%d)".formatted(relation.name(), -number);
        sql.add(partition(layout.name("child" + number), bound, descendant, shard));
      }
    }
    if (!remotes.isEmpty()) {
      sql.add(GUARD_DESCENDANTS.formatted(relation.name(), String.join(", ", remotes)));
    }
    String own = relation.name();
    if (!descendants.isEmpty() && only.isEmpty()) {
      own = "tidemark." + layout.name("own");
      sql.add(
          "CREATE TABLE %s PARTITION OF %s DEFAULT PARTITION BY %s"
              .formatted(own, relation.name(), key));
      sql.add(PrivateObjects.relation(own));
    }
    for (int shard : shardsOf(table)) {
      String bound =
          only.isPresent()
              ? "DEFAULT"
              : "FOR VALUES WITH (MODULUS %d, REMAINDER %d)"
                  .formatted(tableShards.shard().count(), shard);
      sql.add(partition(layout.name("on" + shard), own + " " + bound, table, shard));
    }
    return String.join(";\n", sql);
  }

  private List<Integer> shardsOf(Table table) {
    return tableShards
        .onlyShard(table)
        .map(List::of)
        .orElseGet(() -> IntStream.range(0, tableShards.shard().count()).boxed().toList());
  }

  private String partition(String name, String parentAndBound, Table rows, int shard) {
    return "CREATE FOREIGN TABLE tidemark.%s PARTITION OF %s SERVER %s OPTIONS (schema_name %s, table_name %s); %s"
        .formatted(
            name,
            parentAndBound,
            logins.serverFor(rows, shard),
            Sql.literal(rows.schema()),
            Sql.literal(rows.name()),
            PrivateObjects.relation("tidemark." + name));
  }

  @Override
  public List<String> declare(Column column, Table member) {
    if (routesRows(column, member)) {
      return List.of(column.plain());
    }
    if (column.virtual() && !allHaveVirtualColumns) {
      return List.of();
    }
    return declare(column);
  }

  @Override
  public List<String> declare(Column column) {
    // A virtual column may call only built-in functions, which a head's casts are not (see
    // unsent-coercions.sql). A foreign table stores nothing, and reads the shard's column.
    return List.of(column.asStored().declaration());
  }

  /**
   * Whether the column decides a row's shard. A row is routed before its generated columns are
   * computed, so such a column cannot be generated.
   */
  private boolean routesRows(Column column, Table table) {
    return tableShards.onlyShard(table).isEmpty()
        && Arrays.stream(PartitionHash.hashedColumns(table))
            .anyMatch(position -> table.columns().get(position).name().equals(column.unquoted()));
  }

  @Override
  public String clear(Table table) {
    return SafeDrop.of(
        tableShards.onlyShard(table).isPresent() ? "FOREIGN TABLE" : "TABLE",
        new TableLayout(table).versions());
  }
}
