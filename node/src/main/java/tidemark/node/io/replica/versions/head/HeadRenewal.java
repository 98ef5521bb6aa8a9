package tidemark.node.io.replica.versions.head;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import tidemark.core.log.Lsn;
import tidemark.core.quarantine.ReducedCatalog;
import tidemark.core.routing.RoutingPlan;
import tidemark.core.routing.Shard;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.Json;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Site;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.replica.ddl.CatalogDiff;
import tidemark.node.io.replica.ddl.LockBudget;
import tidemark.node.io.replica.versions.ddl.Renewal;
import tidemark.node.io.replica.versions.storage.TableLayout;
import tidemark.node.io.replica.versions.view.ReaderViews;
import tidemark.node.io.replica.versions.view.ViewFloors;

/** Makes a head's views again. Its foreign tables stay as they are. */
public final class HeadRenewal implements Renewal {
  private final Session session;
  private final HeadLayout layout;
  private final Catalog catalog;

  public HeadRenewal(Session session, DatabaseUri uri) throws SQLException {
    this.session = session;
    layout = layoutOf(session, uri);
    catalog = Json.read(session.text("SELECT catalog FROM tidemark_data.head"), Catalog.class);
  }

  /** From the head's own records, since a promotion may have no configuration. */
  public static HeadLayout layoutOf(Session session, DatabaseUri uri) throws SQLException {
    int shards =
        (int)
            session.number(
                "SELECT count(*) FROM pg_inherits WHERE inhparent = 'tidemark_data.served'::regclass");
    List<Copy> copies =
        IntStream.range(0, shards)
            .mapToObj(shard -> new Copy("", new Shard(shard, shards), 0, uri, true))
            .toList();
    return session
        .first(
            "SELECT plan, replicator, queues FROM tidemark_data.head",
            row ->
                new HeadLayout(
                    new Site("", List.of(uri), copies, false),
                    Json.read(row.getString(1), RoutingPlan.class),
                    row.getString(2),
                    row.getLong(3),
                    Duration.ZERO))
        .orElseThrow();
  }

  @Override
  public Set<Integer> relations() {
    return Set.copyOf(ReducedCatalog.relations(catalog));
  }

  @Override
  public int relationsPerTransaction() throws SQLException {
    return LockBudget.tablesOnHead(session, layout.site().shards());
  }

  @Override
  public String nameOf(int relation) {
    return catalog.nameOf(relation);
  }

  @Override
  public void renewViews(Set<Integer> relations) throws SQLException {
    ViewFloors floors = new ViewFloors(session);
    Map<Integer, Lsn> since = floors.ofReaders(catalog, relations);
    ReaderViews views = new ReaderViews(CatalogDiff.ofViews(catalog, since.keySet()));
    views.lock(session);
    // The new views know nothing of the members that have come and gone.
    session.call(
        "DELETE FROM tidemark_data.attached WHERE parent = ANY (?)",
        since.keySet().stream().mapToInt(Integer::intValue).toArray());
    views.freeNames(session);
    for (Table table : catalog.tables()) {
      if (since.containsKey(table.id())) {
        // A table that others inherit from has a floor of its own.
        String portion = new TableLayout(table).name(layout.remotes(table).get(0));
        Lsn floor = floors.of("tidemark_portions." + portion).orElse(since.get(table.id()));
        session.execute(String.join(";\n", layout.portions(table, views, floor)));
      }
    }
    session.execute(String.join(";\n", views.create(since::get, HeadLayout.viewGuard())));
    views.reattachDependents(session);
  }
}
