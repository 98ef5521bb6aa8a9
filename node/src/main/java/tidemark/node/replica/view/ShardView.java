package tidemark.node.replica.view;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.Map;
import java.util.stream.Collectors;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.postgres.Sql;
import tidemark.node.replica.layout.Layout;

/** The view of a table on a shard, which a head's foreign table reads. */
public record ShardView(Table table) {
  /** What it has beside the table's own columns. A head passes its LSN by conditions on them. */
  private static final String GUARD_COLUMNS =
      "_tm_from int8, _tm_to int8, _tm_lowest int8, _tm_highest int8, _tm_fence int8, _tm_refuse bool";

  /**
   * The name has the table's shape in it, so that a head with an older catalog asks for another
   * view.
   */
  public String name() {
    return "shard_%s_%s"
        .formatted(
            Hashing.sha256()
                .hashString(new Layout(table).definitions(), UTF_8)
                .toString()
                .substring(0, 16),
            table.oid());
  }

  /**
   * It refuses heads that read below {@code since}, and all while the table itself is closed. A
   * closed child is not its concern: the head's view of the parent refuses for that.
   */
  public String create(Catalog catalog, Lsn since) {
    return Sql.template(
        ShardView.class,
        "shard-view.sql",
        Map.of(
            "shard",
            "tidemark_data." + name(),
            "versions",
            new Layout(table).versions(),
            "columns",
            storedNames(),
            "since",
            Long.toString((catalog.closed().containsKey(table.id()) ? Lsn.MAX : since).bits())));
  }

  /** Takes the shard view's place, so that a head that still asks for it is told to try again. */
  public String refusing(Lsn since) {
    return ("DROP VIEW IF EXISTS %1$s; CREATE VIEW %1$s AS SELECT * FROM tidemark_data.refusal() AS (%2$s);"
            + " COMMENT ON VIEW %1$s IS 'retired at %3$d'")
        .formatted("tidemark_data." + name(), columnDefinitions(), since.bits());
  }

  /** Its columns, as a head's foreign table declares them. */
  public String columnDefinitions() {
    return Sql.list(new Layout(table).definitions(), GUARD_COLUMNS);
  }

  private String storedNames() {
    return Sql.list(
        Sql.columns(table),
        table.computed().stream()
            .filter(Table.Computed::stored)
            .map(computed -> Sql.name(computed.name()))
            .collect(Collectors.joining(", ")),
        "_tm_from, _tm_to");
  }
}
