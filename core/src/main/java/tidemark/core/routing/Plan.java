package tidemark.core.routing;

import java.util.List;
import java.util.Map;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;

/**
 * Which channels carry which table, for the transactions that commit above {@code since}.
 *
 * @param slices for each table id, the channel of each of its slices. A row's slice is its key's
 *     hash modulo their number.
 */
public record Plan(Lsn since, int channels, Map<Integer, List<Integer>> slices) {
  public static final int MAX_CHANNELS = 1000;

  /** The names of the tables that have a slice on the channel. */
  public List<String> tablesOn(int channel, Catalog catalog) {
    return catalog.tables().stream()
        .filter(table -> slices.get(table.id()).contains(channel))
        .map(Table::qualifiedName)
        .toList();
  }
}
