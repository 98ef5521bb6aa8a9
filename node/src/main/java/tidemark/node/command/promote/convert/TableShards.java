package tidemark.node.command.promote.convert;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import tidemark.core.routing.PartitionHash;
import tidemark.core.routing.RoutingPlan;
import tidemark.core.routing.Shard;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.layout.TableLayout;

/** Which shards hold a table's rows, as seen from one of them. */
public record TableShards(RoutingPlan plan, Shard shard) {
  /** Empty if the rows are spread over all shards by the hash of their key. */
  Optional<Integer> onlyShard(Table table) {
    List<Integer> slices = plan.slicesOf(table);
    return slices.size() == 1 || shard.count() == 1
        ? Optional.of(slices.get(0) % shard.count())
        : Optional.empty();
  }

  /**
   * Whether the index is on the table's key, so that rows with equal index keys are on one shard.
   */
  static boolean isByKey(Table table, Definitions.Index index) {
    String key =
        table.key().stream()
            .map(column -> table.columns().get(column.position()).name())
            .collect(Collectors.joining(", ", "btree (", ")"));
    return index.method().replace("\"", "").startsWith(key.replace("\"", ""));
  }

  static String hashed(Table table) {
    return hashed(table, column -> Sql.name(column.name()));
  }

  /**
   * An update through a head does not move a row to another shard, so look-ups would miss a row
   * whose key has changed. The shard therefore refuses such an update, with a check that uses the
   * hash of an empty table partitioned like the head's.
   */
  Optional<String> keepRowsOnShard(Table table) {
    return onlyShard(table).isPresent()
        ? Optional.empty()
        : Optional.of(
            """
            CREATE TABLE tidemark.%1$s (%2$s) PARTITION BY HASH (%3$s);
            SELECT tidemark.make_private('tidemark.%1$s');
            ALTER TABLE %4$s ADD CONSTRAINT row_belongs_on_this_shard
            CHECK (satisfies_hash_partition('tidemark.%1$s'::regclass, %5$d, %6$d, %7$s)) NO INHERIT NOT VALID"""
                .formatted(
                    new TableLayout(table).name("hash"),
                    hashed(table, column -> Sql.name(column.name()) + " " + column.type()),
                    hashed(table),
                    Sql.name(table),
                    shard.count(),
                    shard.number(),
                    hashed(table, column -> Sql.name(column.name()) + "::" + column.type())));
  }

  private static String hashed(Table table, Function<Table.Column, String> text) {
    return Arrays.stream(PartitionHash.hashedColumns(table))
        .mapToObj(table.columns()::get)
        .map(text)
        .collect(Collectors.joining(", "));
  }
}
