package tidemark.node.io.replica.view;

import java.util.Map;
import tidemark.node.base.postgres.Sql;

/**
 * What {@code view.sql} tests for one relation.
 *
 * @param guard raises an error unless the server may answer
 * @param others each begins with {@code AND}
 * @param ofShards those that need a shard's row; empty on a single server
 */
record ViewConditions(String guard, String others, String ofShards) {
  private static final String GUARD = "tidemark.guard(_tm_floor)";

  /** {@code refusals} are the calls that may refuse the relation, each after {@code AND}. */
  static ViewConditions onServer(long since, String refusals) {
    return new ViewConditions(
        "tidemark.all_clear(greatest(_tm_floor, '%d'::int8)) OR %s%s"
            .formatted(since, GUARD, refusals),
        "",
        "");
  }

  static ViewConditions onHead(String others, String ofShards) {
    return new ViewConditions(GUARD, others, ofShards);
  }

  boolean isOnHead() {
    return guard.equals(GUARD);
  }

  ViewConditions and(String more) {
    return new ViewConditions(guard, others + more, ofShards);
  }

  ViewConditions withoutShards() {
    return new ViewConditions(guard, others, "");
  }

  /** The statements that create the view. */
  String view(String schema, String name, String columns, String versions) {
    return Sql.template(
        ViewConditions.class,
        "view.sql",
        Map.of(
            "schema", schema,
            "view", name,
            "columns", columns,
            "versions", versions,
            "guard", guard,
            "others", others + ofShards,
            "bounds", bounds()));
  }

  private String bounds() {
    return Sql.load(ViewConditions.class, isOnHead() ? "head-bounds.sql" : "server-bounds.sql");
  }
}
