package tidemark.node.command.verify;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tidemark.core.routing.PartitionHash;
import tidemark.core.routing.Shard;
import tidemark.core.schema.Table;
import tidemark.core.schema.TypeOid;
import tidemark.node.base.postgres.Sql;

/**
 * Which shard a head would ask for a row, as SQL for a copy. A copy has no partitioned table to
 * give to {@code satisfies_hash_partition}, so this combines the server's own hashes as that does.
 */
final class ShardCondition {
  private static final long SEED = 0x7A5B22367996DCFDL;

  /** Of the hash {@code h} so far and a column's {@code c}. The sum wraps around. */
  private static final String COMBINED =
      "h # ((c::numeric + %d + (h << 54) + ((h >> 7) & %d) + 5 * 9223372036854775808) %% 18446744073709551616 - 9223372036854775808)::int8"
          .formatted(0x49a0f4dd15e5a8e3L, -1L >>> 7);

  private ShardCondition() {}

  /** True of the rows that belong on another shard. {@code slices} are the table's channels. */
  static String isMisplaced(Table table, List<Integer> slices, Shard shard) {
    if (slices.size() == 1) {
      return Boolean.toString(!shard.holds(slices.get(0)));
    }
    String hash = "0::int8";
    for (int position : PartitionHash.hashedColumns(table)) {
      hash =
          "(SELECT %s FROM (SELECT %s, %s OFFSET 0) step(h, c))"
              .formatted(COMBINED, hash, hashOf(table.columns().get(position)));
    }
    return "(%s + 18446744073709551616) %% 18446744073709551616 %% %d <> ALL ('{%s}'::numeric[])"
        .formatted(
            hash,
            slices.size(),
            IntStream.range(0, slices.size())
                .filter(slice -> shard.holds(slices.get(slice)))
                .mapToObj(Integer::toString)
                .collect(Collectors.joining(",")));
  }

  private static String hashOf(Table.Column column) {
    String call =
        switch (column.typeOid()) {
          case TypeOid.UUID -> "uuid_hash_extended(%s, %d)";
          case TypeOid.TEXT, TypeOid.VARCHAR -> "hashtextextended(%s COLLATE \"C\", %d)";
          default -> "hashint8extended(%s, %d)";
        };
    return call.formatted(Sql.name(column.name()), SEED);
  }
}
