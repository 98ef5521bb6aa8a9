package tidemark.node.io.replica.versions.view;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.hash.Hashing;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import tidemark.core.log.Lsn;
import tidemark.core.quarantine.ReducedCatalog;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.versions.storage.TableLayout;
import tidemark.node.io.replica.versions.tag.TaggedRows;

/** The view of a table on a shard, which a head's foreign table reads. */
public record ShardView(Table table) {
  /** What it has beside the table's own columns. A head passes its LSN by conditions on them. */
  private static final String GUARD_COLUMNS =
      "_tm_from int8, _tm_to int8, _tm_lowest int8, _tm_highest int8, _tm_fence int8, _tm_refuse \"char\"";

  /** PostgreSQL's limit, less those. No head has a wider table. */
  private static final int MAX_COLUMNS = 1600 - 6;

  /** Each schema change asks for those of all tables. Catalogs share their unchanged ones. */
  private static final LoadingCache<Table, String> NAMES =
      CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(ShardView::nameOf));

  /**
   * The name has the table's shape in it, so that a head with an older catalog asks for another
   * view.
   */
  public String name() {
    return NAMES.getUnchecked(table);
  }

  private static String nameOf(Table table) {
    return "shard_%s_%s"
        .formatted(
            Hashing.sha256()
                .hashString(new TableLayout(table).definitions(), UTF_8)
                .toString()
                .substring(0, 16),
            table.oid());
  }

  /**
   * It refuses heads that read below {@code since}, and all while the table itself is closed. A
   * closed child is not its concern: the head's view of the parent refuses for that.
   */
  public String create(Catalog catalog, Lsn since) {
    StoragePolicy policy = new StoragePolicy(table, catalog);
    return Sql.template(
        ShardView.class,
        "shard-view.sql",
        Map.of(
            "shard",
            "tidemark_data." + name(),
            "name",
            Sql.literal(table.qualifiedName()),
            "relation",
            "'" + table.id() + "'::int4",
            "versions",
            new TableLayout(table).versions(),
            "exempt",
            policy.isNeeded() ? " WHERE " + policy.condition() : "",
            "columns",
            storedNames(),
            "ctid",
            hasRoomForCtid() ? ", NULL::tid AS ctid" : "",
            "since",
            Long.toString((catalog.closed().containsKey(table.id()) ? Lsn.MAX : since).bits())));
  }

  /** Comes before a change of the storage at {@code until}, which a head may be slow to reach. */
  public String endingAt(Lsn until) {
    Map<String, String> values =
        Map.of(
            "shard",
            "tidemark_data." + name(),
            "relation",
            "'" + table.id() + "'::int4",
            "until",
            Long.toString(until.bits()));
    return "DO " + Sql.literal(Sql.template(ShardView.class, "end-shard-view.sql", values));
  }

  private boolean hasRoomForCtid() {
    return table.visibleColumns().size() < MAX_COLUMNS;
  }

  private String ctidDefinition() {
    return hasRoomForCtid() ? ", ctid tid" : "";
  }

  /** Its columns, as a head's foreign table declares them. */
  public String columnDefinitions() {
    return Sql.list(new TableLayout(table).definitions(), GUARD_COLUMNS);
  }

  /**
   * A head knows a table as the source describes it. If the shard holds it in another shape or not
   * at all, it needs a view of the name that the head asks for, to refuse with.
   */
  public static String createStandIns(ReducedCatalog before, ReducedCatalog after) {
    Map<String, Table> needed = standIns(after);
    needed.keySet().removeAll(standIns(before).keySet());
    StringBuilder script = new StringBuilder();
    needed.forEach(
        (name, table) ->
            script.append(
                "SELECT tidemark_data.discard('VIEW', '%1$s'); CREATE VIEW %1$s AS SELECT * FROM tidemark_data.refuse_rows(%2$s, '%3$d') AS (%4$s, %5$s); SELECT tidemark.make_private('%1$s'), tidemark_data.dump_before_markers('%1$s');"
                    .formatted(
                        "tidemark_data." + name,
                        Sql.literal(table.qualifiedName()),
                        table.id(),
                        new TableLayout(ReducedCatalog.plain(table)).definitions(),
                        GUARD_COLUMNS + new ShardView(table).ctidDefinition())));
    return script.toString();
  }

  /** Marks those that are no longer needed, to be swept like any other retired view. */
  public static String retireStandIns(ReducedCatalog before, ReducedCatalog after, Lsn since) {
    Set<String> unneeded = standIns(before).keySet();
    unneeded.removeAll(standIns(after).keySet());
    return unneeded.stream()
        .map(
            name ->
                "COMMENT ON VIEW tidemark_data.%s IS 'retired at %d';"
                    .formatted(name, since.bits()))
        .collect(Collectors.joining());
  }

  private static Map<String, Table> standIns(ReducedCatalog catalog) {
    Map<String, Table> byName = new HashMap<>();
    Set<Integer> reduced = catalog.reductions().keySet();
    if (reduced.isEmpty()) {
      return byName;
    }
    for (Table table : catalog.source().tables()) {
      if (reduced.contains(table.id()) && table.visibleColumns().size() <= MAX_COLUMNS) {
        byName.put(new ShardView(table).name(), table);
      }
    }
    catalog.held().tables().stream()
        .filter(table -> reduced.contains(table.id()))
        .forEach(table -> byName.remove(new ShardView(table).name()));
    return byName;
  }

  private String storedNames() {
    return Sql.list(
        Sql.columns(table),
        table.computed().stream()
            .filter(Table.Computed::stored)
            .map(computed -> Sql.name(computed.name()))
            .collect(Collectors.joining(", ")),
        TaggedRows.boundsAsLsns(table));
  }
}
