package tidemark.node.io.replica.versions.ddl;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.core.quarantine.ReducedCatalog;
import tidemark.core.schema.Catalog;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.replica.ddl.CatalogDiff;
import tidemark.node.io.replica.ddl.CatalogVersions;
import tidemark.node.io.replica.ddl.CatalogVersions.Entry;
import tidemark.node.io.replica.ddl.RetiredObjects;
import tidemark.node.io.replica.quarantine.QuarantineTable;
import tidemark.node.io.replica.versions.view.FreedNames;
import tidemark.node.io.replica.versions.view.PlaceholderViews;

/** Takes back the schema changes that a copy has made ahead of an LSN, for a promotion. */
public record CatalogRevert(Session session, boolean behindHead) {
  /**
   * Reverts the schema changes above an LSN that is at least the consistent one, within the
   * caller's transaction. The rows above it are still there, in the storage that was theirs at that
   * LSN.
   */
  public Catalog revertTo(Lsn lsn) throws SQLException {
    session.execute(CatalogVersions.EXCLUSIVELY);
    Entry target = catalogs().at(lsn);
    revertTo(target, lsn);
    new FreedNames(session).releaseAll();
    new PlaceholderViews(session).stopRefusingGrants();
    new QuarantineTable(session).revertTo(lsn);
    return target.catalog();
  }

  /**
   * Reverts only the latest of them, of about so many tables. The views then show no state of the
   * source's until {@link #revertTo}. Returns false if none was left.
   */
  public boolean revertSomeAbove(Lsn lsn, int tables) throws SQLException {
    session.execute(CatalogVersions.EXCLUSIVELY);
    long first =
        session.number(
            "SELECT coalesce(min(number) FILTER (WHERE total <= ?), max(number), 0) FROM (SELECT"
                + " number, sum(cardinality(touched)) OVER (ORDER BY number DESC) AS total FROM"
                + " tidemark_data.catalog WHERE number > ?) later",
            tables,
            catalogs().at(lsn).number());
    if (first == 0) {
      return false;
    }
    revertTo(catalogs().before(first), lsn);
    catalogs().markShown();
    return true;
  }

  private void revertTo(Entry target, Lsn lsn) throws SQLException {
    Entry latest = catalogs().latest();
    new ViewDeferral(session, behindHead)
        .end(
            ReducedCatalog.of(
                latest.source(), latest.catalog(), new QuarantineTable(session).inForce()),
            lsn);
    String above = "number > " + target.number();
    Catalog present = latest.catalog();
    CatalogDiff diff =
        new CatalogDiff(present, target.catalog(), catalogs().touchedAbove(target.number()));
    List<String> scripts =
        session.texts(
            "SELECT revert FROM tidemark_data.catalog WHERE " + above + " ORDER BY number DESC");
    if (!scripts.isEmpty()) {
      StorageMigration migration =
          new StorageMigration(session, behindHead, new RetiredObjects(lsn, 0))
              .withoutPlaceholders();
      // First forward: a column that was widened stays so, and its view has to be made anew.
      Optional<CatalogDiff> unshown = catalogs().unshown();
      if (unshown.isPresent()) {
        migration.show(unshown.get());
      }
      new FreedNames(session).releaseAll();
      migration.revert(diff, scripts);
      migration.show(diff);
      session.execute("DELETE FROM tidemark_data.catalog WHERE " + above);
    }
  }

  private CatalogVersions catalogs() {
    return new CatalogVersions(session);
  }
}
