package tidemark.node.io.replica.versions.ddl;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import tidemark.core.log.Lsn;
import tidemark.core.quarantine.QuarantinedRelation;
import tidemark.core.quarantine.ReducedCatalog;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.replica.ddl.CatalogDiff;
import tidemark.node.io.replica.ddl.CatalogVersions;
import tidemark.node.io.replica.ddl.LockBudget;
import tidemark.node.io.replica.quarantine.QuarantineTable;
import tidemark.node.io.replica.versions.view.ReaderViews;
import tidemark.node.io.replica.versions.view.ShardView;

/**
 * Keeps a site that waits for closed tables readable, by leaving its views as they are.
 *
 * <p>Storage that a schema change replaces is only set aside until that LSN is published, and a
 * view follows its tables and columns through every move and rename. So the old views stay right
 * for the last LSN with no table closed, while the copy applies far beyond it. They would be wrong
 * for any later LSN. But a waiting site publishes none until a transaction ends with no table
 * holding it, which ends the deferral, and {@code publish.sql} refuses a gate that does not wait.
 *
 * <p>Whether a transaction closes a table is known only at its end, so every one begins deferred.
 * All methods run in the caller's transaction, which holds {@link CatalogVersions#EXCLUSIVELY}.
 */
final class ViewDeferral {
  /** Making a view again takes far fewer locks than changing a table. */
  private static final int VIEWS_PER_TABLE_OF_BUDGET = 5;

  private final Session session;
  private final boolean behindHead;
  private final CatalogVersions catalogVersions;

  ViewDeferral(Session session, boolean behindHead) {
    this.session = session;
    this.behindHead = behindHead;
    catalogVersions = new CatalogVersions(session);
  }

  boolean siteWaits() throws SQLException {
    return session.queryBoolean("SELECT EXISTS (SELECT FROM tidemark.consistent WHERE waits)");
  }

  /** Whether some views are older than the storage, and still answer. */
  boolean isPending() throws SQLException {
    return session.queryBoolean("SELECT EXISTS (SELECT FROM tidemark_data.view_deferral)");
  }

  /**
   * Whether the next schema change may leave the views alone. It may not if an earlier one of its
   * transaction did not, or if {@link #end} would need too many locks.
   */
  boolean isPossible() throws SQLException {
    if (!siteWaits()) {
      return false;
    } else if (!isPending()) {
      return session.queryBoolean(
          "SELECT NOT EXISTS (SELECT FROM tidemark_data.catalog WHERE NOT shown)");
    }
    return unshownViewsFit();
  }

  /**
   * Whether a single server has to make the views now, in the middle of the source's transaction,
   * because they would be too many for one transaction of its own at the end.
   */
  boolean cannotWaitForTheEnd() throws SQLException {
    return !behindHead && !unshownViewsFit() && !isPending();
  }

  private boolean unshownViewsFit() throws SQLException {
    return session.queryBoolean(
        "SELECT count(DISTINCT id) <= ? FROM tidemark_data.catalog, unnest(touched) id WHERE NOT shown",
        VIEWS_PER_TABLE_OF_BUDGET * LockBudget.tablesOnCopy(session));
  }

  /** Comes before a change of the storage that leaves the views alone. */
  void beginOrContinue() throws SQLException {
    session.execute("INSERT INTO tidemark_data.view_deferral VALUES (true) ON CONFLICT DO NOTHING");
  }

  /**
   * Brings the views to where they would be had nothing been deferred: a shard gets new ones, and
   * those of a single server refuse readers until they are shown.
   *
   * @param latest what the storage holds now
   */
  void end(ReducedCatalog latest, Lsn commit) throws SQLException {
    if (!session.queryBoolean("DELETE FROM tidemark_data.view_deferral RETURNING true")) {
      return;
    }
    Optional<CatalogDiff> unshown = catalogVersions.unshown();
    if (unshown.isEmpty()) {
      return;
    }
    CatalogDiff diff = unshown.get();
    Set<Integer> changed = behindHead ? diff.tables() : diff.views();
    endViews(diff.before(), diff.after(), changed);
    if (behindHead) {
      List<String> script = new ArrayList<>();
      diff.after().tables().stream()
          .filter(table -> changed.contains(table.id()))
          .forEach(table -> script.add(new ShardView(table).create(diff.after(), commit)));
      script.add(ShardView.createStandIns(ReducedCatalog.of(Catalog.EMPTY), latest));
      session.execute(String.join(";\n", script));
    }
  }

  /**
   * A shard's old views go on serving a head that is still below the first deferred change, or
   * below a quarantine that has ended since.
   */
  private void endViews(Catalog shown, Catalog next, Set<Integer> relations) throws SQLException {
    if (!behindHead) {
      ReaderViews.suspend(session, shown, next, relations);
      return;
    }
    Lsn first =
        new Lsn(session.number("SELECT min(lsn) FROM tidemark_data.catalog WHERE NOT shown"));
    List<QuarantinedRelation> quarantined = new QuarantineTable(session).all();
    for (Table table : shown.tables()) {
      if (relations.contains(table.id())) {
        Lsn until =
            quarantined.stream()
                .filter(
                    each ->
                        each.id() == table.id() && !each.isInForce() && each.until().covers(first))
                .map(each -> each.since().lsn())
                .reduce(first, Lsn::min);
        session.execute(new ShardView(table).endingAt(until));
      }
    }
  }
}
