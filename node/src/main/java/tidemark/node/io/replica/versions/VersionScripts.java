package tidemark.node.io.replica.versions;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import tidemark.core.log.Lsn;
import tidemark.core.quarantine.ReducedCatalog;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.ddl.CatalogDiff;
import tidemark.node.io.replica.ddl.CatalogVersions;
import tidemark.node.io.replica.ddl.LockBudget;
import tidemark.node.io.replica.site.StorageScripts;
import tidemark.node.io.replica.versions.storage.TableLayout;
import tidemark.node.io.replica.versions.view.FreedNames;
import tidemark.node.io.replica.versions.view.ReaderViews;
import tidemark.node.io.replica.versions.view.ShardView;
import tidemark.node.io.replica.versions.view.StoragePolicy;

/** Creates the tables of row versions, and the views over them. */
public record VersionScripts(boolean behindHead, Lsn since) implements StorageScripts {
  /** The query for the statements that remove all storage but that of these tables. */
  public static String leftovers(Set<Integer> kept) {
    return Sql.template(
        VersionScripts.class, "leftovers.sql", Map.of("kept", Arrays.toString(kept.toArray())));
  }

  List<String> preview(Catalog catalog) {
    List<String> script = new ArrayList<>(storage(catalog, Set.of()).values());
    script.addAll(behindHead ? List.of() : views(catalog).create(since, ""));
    return script;
  }

  @Override
  public List<String> revocations(Session session, Catalog held) throws SQLException {
    return views(held).revokeWhereNamesMoved(session, new CatalogVersions(session).shownOrEmpty());
  }

  @Override
  public List<String> clearing(Session session, Catalog held) throws SQLException {
    return views(held).clear(session);
  }

  @Override
  public List<String> removals(Session session, Set<Integer> kept) throws SQLException {
    return session.texts(leftovers(kept));
  }

  @Override
  public Map<Integer, String> tables(Session session, Catalog held, Set<Integer> kept) {
    return storage(held, kept);
  }

  private Map<Integer, String> storage(Catalog held, Set<Integer> kept) {
    Map<Integer, String> scripts = new LinkedHashMap<>();
    for (Table table : held.tables()) {
      StoragePolicy policy = new StoragePolicy(table, held);
      scripts.put(
          table.id(),
          (kept.contains(table.id())
                  ? policy.replace()
                  : new TableLayout(table).create() + policy.create())
              + (behindHead ? new ShardView(table).create(held, since) : ""));
    }
    return scripts;
  }

  @Override
  public Map<Integer, String> links(Session session, Catalog held, IntFunction<Lsn> readableFrom)
      throws SQLException {
    return views(held).replace(session, readableFrom);
  }

  @Override
  public void coverAbsent(Session session, ReducedCatalog catalog) throws SQLException {
    if (behindHead) {
      session.execute(ShardView.createStandIns(ReducedCatalog.of(Catalog.EMPTY), catalog));
    } else if (!catalog.absent().isEmpty()) {
      new FreedNames(session).holdAbsent(catalog, since, LockBudget.placeholders(session));
    }
  }

  @Override
  public void reattach(Session session, Catalog held) throws SQLException {
    views(held).reattachAfterReplacing(session);
  }

  /** A shard has no view under the table's name, since it would return only some of the rows. */
  private ReaderViews views(Catalog held) {
    return new ReaderViews(
        new CatalogDiff(Catalog.EMPTY, behindHead ? Catalog.EMPTY : held, Set.of()));
  }
}
