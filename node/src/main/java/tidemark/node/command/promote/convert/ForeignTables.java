package tidemark.node.command.promote.convert;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import tidemark.core.routing.PartitionHash;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.command.promote.convert.Definitions.Column;
import tidemark.node.command.promote.convert.Definitions.Relation;
import tidemark.node.io.replica.layout.PrivateObjects;
import tidemark.node.io.replica.layout.SafeDrop;
import tidemark.node.io.replica.layout.TableLayout;

/**
 * On a head, a table becomes a partitioned one, whose partitions are the shards' tables. One that
 * lives on a single shard is partitioned too, since a foreign table cannot have row security.
 */
final class ForeignTables implements TableConversion {
  private final Session session;
  private final TableShards tableShards;
  private final OwnerRights rights;
  private final ShardLogins logins;

  ForeignTables(Session session, TableShards tableShards, OwnerRights rights, ShardLogins logins) {
    this.session = session;
    this.tableShards = tableShards;
    this.rights = rights;
    this.logins = logins;
  }

  @Override
  public String make(Relation relation, Table table, ConversionSteps steps) throws SQLException {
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
    List<String> sql = new ArrayList<>();
    sql.add(
        rights.create(
            relation,
            "CREATE TABLE %s (%s) PARTITION BY %s"
                .formatted(
                    relation.name(),
                    String.join(", ", columns),
                    only.isPresent()
                        ? "LIST ((" + any + " IS NULL))"
                        : "HASH (" + TableShards.hashed(table) + ")")));
    int count = tableShards.shard().count();
    for (int shard = only.orElse(0); shard <= only.orElse(count - 1); shard++) {
      sql.add(
          "CREATE FOREIGN TABLE tidemark.%s PARTITION OF %s %s SERVER %s OPTIONS (schema_name %s, table_name %s)"
              .formatted(
                  new TableLayout(table).name("on" + shard),
                  relation.name(),
                  only.isPresent()
                      ? "DEFAULT"
                      : "FOR VALUES WITH (MODULUS %d, REMAINDER %d)".formatted(count, shard),
                  logins.serverFor(table, shard),
                  Sql.literal(table.schema()),
                  Sql.literal(table.name())));
      sql.add(PrivateObjects.relation("tidemark." + new TableLayout(table).name("on" + shard)));
    }
    return String.join(";\n", sql);
  }

  @Override
  public List<String> declare(Column column, Table member) throws SQLException {
    if (routesRows(column, member)) {
      return List.of(column.plain());
    }
    return column.virtual() && !ConversionPlanner.hasVirtualColumns(session)
        ? List.of()
        : List.of(column.declaration());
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
