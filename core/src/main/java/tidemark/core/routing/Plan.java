package tidemark.core.routing;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;

/**
 * Which channels carry which table, for the transactions that commit above {@code since}.
 *
 * @param slices for each table id, the channel of each of its slices. A row's slice is its key's
 *     hash modulo their number.
 */
public record Plan(Lsn since, int channels, int shards, Map<Integer, List<Integer>> slices) {
  public static final int MAX_CHANNELS = 1000;

  /** On so many channels of each shard lies a table that was created after the plan. */
  private static final int SLICES_OF_A_NEWCOMER = 8;

  /**
   * The channel of each of the table's slices. It follows from the table alone, so that a schema
   * change needs no new plan, and everyone who reads the log comes to the same answer.
   */
  public List<Integer> slicesOf(Table table) {
    List<Integer> chosen = slices.getOrDefault(table.id(), List.of());
    if (chosen.isEmpty()) {
      int rows = channels / shards;
      chosen =
          IntStream.range(0, Math.min(rows, SLICES_OF_A_NEWCOMER) * shards)
              .mapToObj(
                  slice ->
                      Math.floorMod(table.id() + slice / shards, rows) * shards + slice % shards)
              .toList();
    }
    return PartitionHash.supports(table)
        ? chosen
        : List.of(chosen.get(Math.floorMod(table.id(), chosen.size())));
  }

  /** The names of the tables that have a slice on the channel. */
  public List<String> tablesOn(int channel, Catalog catalog) {
    return catalog.tables().stream()
        .filter(table -> slicesOf(table).contains(channel))
        .map(Table::qualifiedName)
        .toList();
  }
}
