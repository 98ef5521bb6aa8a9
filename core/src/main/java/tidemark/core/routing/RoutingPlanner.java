package tidemark.core.routing;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import tidemark.core.Problem;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Table;

/**
 * Proposes a plan. Tables get channels of their own while there are enough, and share otherwise.
 *
 * <p>Half of the channels follow the tables' past writes and half are spread evenly, because a
 * table that is empty today may be the busiest tomorrow.
 *
 * <p>With shards, channels are handed out in <em>rows</em> of one on each shard. Slice n then lies
 * on shard n modulo their number, which is where a head that hashes the key will look for it.
 */
public final class RoutingPlanner {
  /**
   * When tables must share channels anyway, each is still split a little, in case it becomes busy.
   */
  private static final int SLICES_WHEN_SHARING = 4;

  private final int channels;
  private final int shards;
  private final Map<String, List<Integer>> overrides;

  /** {@code overrides} gives the channels of some tables, by qualified name. */
  public RoutingPlanner(int channels, int shards, Map<String, List<Integer>> overrides) {
    this.channels = channels;
    this.shards = shards;
    this.overrides = overrides;
  }

  public List<Problem> problems(List<Table> tables) {
    List<Problem> problems = new ArrayList<>();
    if (channels < shards) {
      problems.add(
          new Problem("there are fewer channels than shards", "", "Raise the number of channels."));
    }
    overrides.forEach(
        (name, chosen) -> {
          Optional<Table> table =
              tables.stream().filter(t -> t.qualifiedName().equals(name)).findAny();
          if (table.isEmpty()) {
            problems.add(
                new Problem(
                    "the plan names the unknown table " + name,
                    "No replicated table has that name.",
                    "Write it as schema.table, or remove it from [plan]."));
          } else if (chosen.size() > 1 && !PartitionHash.supports(table.get())) {
            problems.add(
                new Problem(
                    "cannot split table " + name,
                    "No column of its key is an integer, a UUID, or text in the default collation.",
                    "Give it a single channel in [plan]."));
          } else if (chosen.size() > 1 && !fitsShards(chosen)) {
            problems.add(
                new Problem(
                    "the plan for " + name + " does not fit the shards",
                    "The table's channels must cover all %d shards equally, in order."
                        .formatted(shards),
                    "Give the table a range of channels whose start and length are both multiples of the number of shards."));
          }
        });
    return problems;
  }

  private boolean fitsShards(List<Integer> slices) {
    return slices.size() % shards == 0
        && IntStream.range(0, slices.size()).allMatch(i -> slices.get(i) % shards == i % shards);
  }

  public RoutingPlan plan(List<Table> tables, Lsn since) {
    Map<Integer, List<Integer>> slices = new TreeMap<>();
    List<Table> rest = new ArrayList<>();
    List<Integer> rows = IntStream.range(0, channels / shards).boxed().toList();
    Set<Integer> free = new TreeSet<>(rows);
    for (Table table : tables) {
      List<Integer> chosen = overrides.get(table.qualifiedName());
      if (chosen == null) {
        rest.add(table);
      } else {
        slices.put(table.id(), chosen);
        chosen.forEach(channel -> free.remove(channel / shards));
      }
    }
    rest.sort(Comparator.comparing(Table::qualifiedName));
    List<Integer> pool = free.isEmpty() ? rows : List.copyOf(free);
    int[] counts = sliceCounts(rest, pool.size());
    int next = 0;
    for (int i = 0; i < rest.size(); i++) {
      List<Integer> chosen = new ArrayList<>();
      for (int count = 0; count < counts[i]; count++) {
        int first = pool.get(next++ % pool.size()) * shards;
        IntStream.range(first, first + shards).forEach(chosen::add);
      }
      boolean sliceable = PartitionHash.supports(rest.get(i));
      slices.put(rest.get(i).id(), sliceable ? chosen : List.of(chosen.get(i % shards)));
    }
    return new RoutingPlan(since, channels, shards, slices);
  }

  /** Hands out one slice at a time, to the table whose slices are heaviest. */
  private static int[] sliceCounts(List<Table> tables, int channels) {
    boolean sharing = tables.size() > channels;
    double writes = 1 + tables.stream().mapToDouble(Table::writes).sum();
    int[] counts = new int[tables.size()];
    double[] weights = new double[tables.size()];
    for (int i = 0; i < counts.length; i++) {
      boolean sliceable = PartitionHash.supports(tables.get(i));
      counts[i] = sharing && sliceable ? Math.min(channels, SLICES_WHEN_SHARING) : 1;
      weights[i] = sliceable ? 1.0 / counts.length + tables.get(i).writes() / writes : 0;
    }
    for (int left = sharing ? channels / 2 : channels - counts.length; left > 0; left--) {
      IntStream.range(0, counts.length)
          .filter(i -> weights[i] > 0 && counts[i] < channels)
          .boxed()
          .max(Comparator.comparingDouble(i -> weights[i] / counts[i]))
          .ifPresent(heaviest -> counts[heaviest]++);
    }
    return counts;
  }
}
