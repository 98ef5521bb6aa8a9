package tidemark.node.io.replica.versions.view;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import tidemark.core.log.Lsn;
import tidemark.node.base.postgres.Sql;

/**
 * What {@code view.sql} tests for one relation.
 *
 * @param guard raises an error unless the server may answer
 * @param others each begins with {@code AND}
 * @param ofShards those that need a shard's row; empty on a single server
 * @param ofColumns by a column's name, what the planner tests if a query uses it
 */
record ViewConditions(String guard, String others, String ofShards, Map<String, String> ofColumns) {
  private static final String GUARD =
      "tidemark.guard(_tm_floor) AND tidemark.require_chosen_state(pg_catalog.current_setting('search_path'), CURRENT_USER)";
  private static final String PLANNED_ROUTINES =
      " AND tidemark.require_planned_routines(tidemark.routines_planning(tidemark.routines_version()))";

  /** None of the relations may be closed on this server, and none have changed since the LSN. */
  static ViewConditions onServer(
      String name, Set<Integer> relations, Lsn since, AddedColumns added) {
    String lsn = "'%d'::int8".formatted(since.bits());
    // A plan that was made below the LSN uses no new column, and any other may.
    String isPast = "_tm_floor >= %1$s OR tidemark.lsn_planning() >= %1$s".formatted(lsn);
    String needed =
        added.names().isEmpty()
            ? lsn
            : "CASE WHEN %s THEN %s ELSE '%d' END".formatted(isPast, lsn, added.earlier().bits());
    String hasColumn =
        "%s OR tidemark.readable_planning(%s, %s)".formatted(isPast, Sql.literal(name), lsn);
    return new ViewConditions(
        "tidemark.all_clear(greatest(_tm_floor, %s)) OR %s AND tidemark.not_quarantined(%s, '{%s}') AND tidemark.readable(%3$s, %s)"
            .formatted(
                lsn,
                GUARD,
                Sql.literal(name),
                relations.stream().map(String::valueOf).collect(Collectors.joining(",")),
                needed),
        "",
        "",
        added.names().stream().collect(Collectors.toMap(column -> column, column -> hasColumn)));
  }

  static ViewConditions onHead(String others, String ofShards) {
    return new ViewConditions(GUARD, others, ofShards, Map.of());
  }

  boolean isOnHead() {
    return guard.equals(GUARD);
  }

  ViewConditions and(String more) {
    return new ViewConditions(guard, others + more, ofShards, ofColumns);
  }

  ViewConditions withoutShards() {
    return new ViewConditions(guard, others, "", ofColumns);
  }

  /**
   * The statements that create the view. {@code shown} gives a column's entry in its select list.
   */
  String view(
      String schema,
      String name,
      List<String> columns,
      UnaryOperator<String> shown,
      String versions) {
    return Sql.template(
        ViewConditions.class,
        "view.sql",
        Map.of(
            "schema",
            schema,
            "view",
            name,
            "columns",
            columns.stream()
                .map(
                    column -> ofColumns.containsKey(column) ? guarded(column) : shown.apply(column))
                .collect(Collectors.joining(", ")),
            "versions",
            versions,
            "guard",
            "(" + guard + ")" + PLANNED_ROUTINES,
            "others",
            others + (isOnHead() ? ofShards : Sql.load(ViewConditions.class, "hide-tags.sql"))));
  }

  /** The planner is left with the bare column. */
  private String guarded(String column) {
    return "CASE WHEN %s THEN %2$s ELSE %2$s END AS %2$s"
        .formatted(ofColumns.get(column), Sql.name(column));
  }
}
