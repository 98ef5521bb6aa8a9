package tidemark.node.io.replica.versions.head;

import java.sql.SQLException;
import tidemark.core.ProblemException;
import tidemark.core.routing.RoutingPlan;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.Json;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Session;

/**
 * The routing plan that a head's foreign tables follow. It need not be the one in force: a
 * replicator that has lost every record of its plan makes a new one.
 */
public record HeadPlan(Session head, DatabaseUri uri, int shards) {

  /** Fails if the head would look for a table's rows on other shards than this plan gives them. */
  public void requireFits(RoutingPlan plan) throws SQLException {
    RoutingPlan stored = stored();
    Catalog held = Json.read(head.text("SELECT catalog FROM tidemark_data.head"), Catalog.class);
    for (Table table : held.tables()) {
      if (!stored.placesAlike(plan, table, shards)) {
        throw new ProblemException(
            "the head at " + uri + " was made for another routing plan",
            "It would look for the rows of %s on the wrong shards."
                .formatted(table.qualifiedName()),
            "Give it a new database, and repeat its grants.");
      }
    }
  }

  /** The same, and records that its later tables follow this plan. */
  void adopt(RoutingPlan plan) throws SQLException {
    if (!stored().equals(plan)) {
      head.execute("BEGIN; SELECT FROM tidemark_data.head FOR UPDATE");
      requireFits(plan);
      if (!stored().since().equals(plan.since())) { // Each sync of all tables begins a plan.
        head.call("UPDATE tidemark_data.head SET resynced_at = ?", plan.since().bits());
      }
      head.call("UPDATE tidemark_data.head SET plan = ?; COMMIT", Json.write(plan));
    }
  }

  private RoutingPlan stored() throws SQLException {
    return Json.read(head.text("SELECT plan FROM tidemark_data.head"), RoutingPlan.class);
  }
}
