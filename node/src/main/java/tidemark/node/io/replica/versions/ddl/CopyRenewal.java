package tidemark.node.io.replica.versions.ddl;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import tidemark.core.log.Lsn;
import tidemark.core.quarantine.ReducedCatalog;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.replica.ddl.CatalogDiff;
import tidemark.node.io.replica.ddl.CatalogVersions;
import tidemark.node.io.replica.ddl.LockBudget;
import tidemark.node.io.replica.ddl.RetiredObjects;
import tidemark.node.io.replica.versions.storage.TableLayout;
import tidemark.node.io.replica.versions.view.ShardView;
import tidemark.node.io.replica.versions.view.ViewFloors;

/**
 * Makes the views of a copy's tables again. Their storage stays as it is. So does a view that is
 * behind its storage, since it is made again when its schema change is shown.
 */
public final class CopyRenewal implements Renewal {
  private final Session session;
  private final boolean behindHead;
  private final Catalog catalog;

  public CopyRenewal(Session session) throws SQLException {
    this.session = session;
    behindHead = session.queryBoolean("SELECT place ^@ 'shard ' FROM tidemark_data.setup");
    Optional<CatalogVersions.Entry> latest = new CatalogVersions(session).latestAfter(-1);
    catalog = latest.map(CatalogVersions.Entry::catalog).orElse(Catalog.EMPTY);
  }

  /** A sync that resumes keeps only the tables that it has begun to load. */
  @Override
  public Set<Integer> relations() throws SQLException {
    Set<Integer> relations = new TreeSet<>(ReducedCatalog.relations(catalog));
    if (isBeingFilled()) {
      relations.retainAll(ids("SELECT source_table FROM tidemark_data.piece"));
    }
    return relations;
  }

  @Override
  public int relationsPerTransaction() throws SQLException {
    return LockBudget.tablesOnCopy(session);
  }

  @Override
  public void renewInternals(Set<Integer> relations) throws SQLException {
    List<Table> tables =
        catalog.tables().stream().filter(table -> relations.contains(table.id())).toList();
    List<String> script = new ArrayList<>();
    for (Table table : tables) {
      TableLayout layout = new TableLayout(table);
      if (session.hasRelation(layout.undo())) {
        script.add(
            "SELECT tidemark_data.refuse_restores('%s', '%s')"
                .formatted(layout.current(), layout.undo()));
        script.add(layout.leaveToCollector());
      }
      if (session.hasRelation(layout.routines().writeType())) {
        script.add(layout.routines().dropFormerFunctions());
        script.add(layout.indexes().compressIndexedInUndo());
      }
    }
    if (behindHead) {
      Set<Integer> shown = shownAmong(relations);
      for (Table table : tables) {
        if (shown.contains(table.id())) {
          new ViewFloors(session)
              .onShard(table)
              .ifPresent(since -> script.add(new ShardView(table).create(catalog, since)));
        }
      }
    }
    session.execute(String.join(";\n", script));
  }

  @Override
  public void renewViews(Set<Integer> relations) throws SQLException {
    if (!behindHead && !isBeingFilled()) {
      Map<Integer, Lsn> since = new ViewFloors(session).ofReaders(catalog, shownAmong(relations));
      new StorageMigration(session, false, new RetiredObjects(Lsn.ZERO, 0))
          .show(CatalogDiff.ofViews(catalog, since.keySet()), since);
    }
  }

  @Override
  public String nameOf(int relation) {
    return catalog.nameOf(relation);
  }

  private Set<Integer> shownAmong(Set<Integer> relations) throws SQLException {
    Set<Integer> shown = new TreeSet<>(relations);
    if (!behindHead || new ViewDeferral(session, true).isPending()) {
      shown.removeAll(ids("SELECT unnest(touched) FROM tidemark_data.catalog WHERE NOT shown"));
    }
    return shown;
  }

  private boolean isBeingFilled() throws SQLException {
    return session.queryBoolean("SELECT setup IS NULL FROM tidemark_data.setup");
  }

  private Set<Integer> ids(String query) throws SQLException {
    return Set.copyOf(session.list(query, row -> row.getInt(1)));
  }
}
