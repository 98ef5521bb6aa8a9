package tidemark.core.replan;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import tidemark.core.Problem;
import tidemark.core.routing.RoutingPlan;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;

/** Which changes of the routing plan can be made without copying a row. */
public final class ReplanRules {
  private ReplanRules() {}

  /** What is wrong with these numbers, for sites that have so many shards, by name. */
  public static List<Problem> ofSize(int channels, int buckets, Map<String, Integer> shards) {
    List<Problem> problems = new ArrayList<>();
    if (channels < 1 || channels > RoutingPlan.MAX_CHANNELS) {
      problems.add(
          new Problem(
              "the number of channels is out of range",
              "",
              "Give --channels a number from 1 to %d.".formatted(RoutingPlan.MAX_CHANNELS)));
    } else if (buckets < 1 || buckets > channels) {
      problems.add(
          new Problem(
              "%d channels cannot be divided into %d buckets".formatted(channels, buckets),
              "Each bucket needs a channel, and each shard a bucket.",
              "Raise --channels, or give --buckets a number from 1 to that of the channels."));
    }
    shards.forEach(
        (site, count) -> {
          if (buckets % count != 0) {
            problems.add(
                new Problem(
                    "%d buckets do not fit the %d shards of site %s"
                        .formatted(buckets, count, site),
                    "",
                    "Give --buckets a multiple of every site's number of shards."));
          }
        });
    return problems;
  }

  /** What stands in the way of going from one plan to the next where this catalog is in force. */
  public static List<Problem> ofChange(
      RoutingPlan old, RoutingPlan next, Catalog catalog, Map<String, Integer> shards) {
    List<Problem> problems = ofSize(next.channels(), next.shards(), shards);
    if (!problems.isEmpty()) {
      return problems;
    }
    for (Table table : catalog.tables()) {
      if (next.slicesOf(table).stream().anyMatch(channel -> channel >= next.channels())) {
        problems.add(
            new Problem(
                "the plan for %s needs more than %d channels"
                    .formatted(table.qualifiedName(), next.channels()),
                "",
                "Raise --channels, or change the table's line in [plan]."));
      } else if (shards.values().stream()
          .anyMatch(count -> count > 1 && !old.placesAlike(next, table, count))) {
        problems.add(
            new Problem(
                "the plan would move rows of %s to another shard".formatted(table.qualifiedName()),
                "The table is on the channels %s, and a replan copies no row."
                    .formatted(old.slicesOf(table)),
                "Remove the table from [plan]."));
      }
    }
    // A closed table's changes wait on each copy, in the order of their channel.
    catalog
        .closuresByName()
        .forEach(
            (name, closure) -> {
              if (closure.token() != Catalog.STALE || closure.intact() || closure.hold().holds()) {
                problems.add(
                    new Problem(
                        "table %s is closed until it has been resynced".formatted(name),
                        closure.reason(),
                        "Try again when \"tidemark status\" no longer lists it."));
              }
            });
    return problems;
  }
}
