package tidemark.core.routing;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tidemark.core.log.Tuple;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;

/** Follows a plan. */
public final class Router {
  /** A table, and the way to the channel of each of its rows. */
  public record Route(Table table, PartitionHash hash, List<Integer> slices) {
    public int channel(Tuple row) {
      return slices.get(slices.size() == 1 ? 0 : hash.slice(row, slices.size()));
    }
  }

  private final Map<Integer, Route> routes = new HashMap<>();

  private final Catalog catalog;
  private final Plan plan;

  public Router(Catalog catalog, Plan plan) {
    this.catalog = catalog;
    this.plan = plan;
    for (Table table : catalog.tables()) {
      routes.put(table.id(), new Route(table, new PartitionHash(table), plan.slicesOf(table)));
    }
  }

  public Optional<Route> route(int table) {
    return Optional.ofNullable(routes.get(table));
  }

  public Catalog catalog() {
    return catalog;
  }

  public Plan plan() {
    return plan;
  }
}
