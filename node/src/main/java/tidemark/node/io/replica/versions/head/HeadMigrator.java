package tidemark.node.io.replica.versions.head;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import tidemark.core.ddl.CatalogSteps;
import tidemark.core.ddl.Survivors;
import tidemark.core.log.Lsn;
import tidemark.core.quarantine.QuarantinedRelation;
import tidemark.core.quarantine.ReducedCatalog;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ParentTable;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.ddl.CatalogDiff;
import tidemark.node.io.replica.ddl.CatalogVersions;
import tidemark.node.io.replica.ddl.LockBudget;
import tidemark.node.io.replica.quarantine.ContainedChange;
import tidemark.node.io.replica.quarantine.QuarantineTable;
import tidemark.node.io.replica.versions.head.HeadCatalog.Stored;
import tidemark.node.io.replica.versions.view.FormerViews;
import tidemark.node.io.replica.versions.view.FreedNames;
import tidemark.node.io.replica.versions.view.PlaceholderViews;

/**
 * Takes a head to a catalog, in the caller's transaction, and quarantines (closes on this head
 * only) the relations that the head cannot create.
 */
final class HeadMigrator {
  /** How far a head has got with a catalog, in ascending order. */
  enum Progress {
    /** The change is too large for one transaction, and goes on in the next. */
    SOME_TABLES,
    /** What is left fits into one transaction, unless it drops very many tables. */
    ALL_BUT_LAST_STEP,
    ALL_BUT_DROPS,
    ALL
  }

  /** The script for more can take a gate longer to write than a head waits for an idle one. */
  private static final int FEW_FOREIGN_TABLES = 100;

  private final Session session;
  private final HeadLayout layout;
  private final HeadCatalog own;
  private final QuarantineTable quarantine;
  private CatalogDiff attempted = new CatalogDiff(Catalog.EMPTY, Catalog.EMPTY, Set.of());

  HeadMigrator(Session session, HeadLayout layout, HeadCatalog own) {
    this.own = own;
    this.session = session;
    this.layout = layout;
    quarantine = new QuarantineTable(session);
  }

  /** What the latest statements were about, and so whose readers may have been in their way. */
  CatalogDiff attempted() {
    return attempted;
  }

  /**
   * A head that has a later catalog keeps that.
   *
   * @param goal at least {@link Progress#ALL_BUT_LAST_STEP}
   * @param retry whether to try the quarantined relations again
   */
  Progress follow(CatalogVersions.Entry catalogNumber, Progress goal, boolean retry)
      throws SQLException {
    Optional<Stored> older = own.upTo(catalogNumber.since());
    if (older.isEmpty()) {
      if (retry) {
        // A site that waits for the quarantined relations stays below the catalog that has them.
        Stored later = own.upTo(Lsn.MAX).orElseThrow();
        follow(new CatalogVersions.Entry(0, later.since(), later.source()), Progress.ALL, true);
      }
      return Progress.ALL;
    }
    return older.get().precedesResync()
        ? followByNames(older.get(), catalogNumber, goal, retry)
        : follow(older.get(), catalogNumber, goal, retry);
  }

  private Progress follow(
      Stored stored, CatalogVersions.Entry catalogNumber, Progress goal, boolean retry)
      throws SQLException {
    if (!retry
        && stored.since().equals(catalogNumber.since())
        && stored.source().equals(catalogNumber.source())) {
      return Progress.ALL;
    }
    Catalog target =
        goal == Progress.ALL
            ? catalogNumber.source()
            : new CatalogSteps(stored.source(), catalogNumber.source()).keepingDropped();
    CatalogSteps steps = new CatalogSteps(stored.source(), target);
    List<Integer> independent = steps.independentTables(Set.of());
    int most = LockBudget.tablesOnHead(session, layout.site().shards());
    List<Integer> inTheWay = steps.typeUsersInTheWay(most);
    boolean last = inTheWay.isEmpty() && independent.size() <= most;
    if (last && goal == Progress.ALL_BUT_LAST_STEP && !retry) {
      return goal;
    }
    Catalog next = target;
    if (!inTheWay.isEmpty()) {
      next = steps.stripping(inTheWay.subList(0, Math.min(most, inTheWay.size())));
    } else if (!last) {
      next = steps.advancing(independent.subList(0, most));
    }
    ReducedCatalog made = step(stored, next, catalogNumber.since(), retry);
    own.write(stored.after(made, last ? catalogNumber.since() : stored.since()));
    if (!last) {
      return Progress.SOME_TABLES;
    }
    return target.equals(catalogNumber.source()) ? Progress.ALL : Progress.ALL_BUT_DROPS;
  }

  /** No WAL leads to the catalog of a resync of all tables; see {@link Survivors}. */
  private Progress followByNames(
      Stored old, CatalogVersions.Entry entry, Progress goal, boolean retry) throws SQLException {
    Survivors survivors = new Survivors(old.source(), entry.source());
    new FormerViews(session).forgetAllBut(survivors);
    if (!survivors.hasAllRelations()) {
      int most = LockBudget.tablesOnHead(session, layout.site().shards());
      ReducedCatalog made =
          step(old, survivors.droppingOthers(old.source(), most), entry.since(), false);
      own.write(old.after(made, old.since()));
      new FormerViews(session).forgetAllBut(survivors);
      return Progress.SOME_TABLES;
    }
    return follow(old.map(survivors::renumberingOthers), entry, goal, retry);
  }

  private ReducedCatalog step(Stored stored, Catalog next, Lsn since, boolean retry)
      throws SQLException {
    ReducedCatalog present =
        ReducedCatalog.of(stored.source(), stored.held(), quarantine.inForce());
    ReducedCatalog wanted = retry ? ReducedCatalog.of(next) : present.withSource(next);
    ReducedCatalog made = make(stored.held(), wanted, since);
    quarantine.removeAllBut(made.reductions().keySet());
    quarantine.addReductions(made, since);
    return made;
  }

  /**
   * For a head that has followed this catalog or a later one: the relations whose views would be
   * wrong at this catalog's LSNs.
   */
  Set<Integer> mismatchedWith(CatalogVersions.Entry catalogNumber) throws SQLException {
    if (session.queryBoolean(
        "SELECT since <= ? FROM tidemark_data.head", catalogNumber.since().bits())) {
      return Set.of();
    }
    Catalog later = own.upTo(Lsn.MAX).orElseThrow().source();
    return new CatalogDiff(catalogNumber.source(), later, Set.of()).views();
  }

  /**
   * Leaves the head with placeholders for just those names of these catalogs that it has lost by
   * following a later one, as far as its lock table has room.
   */
  void keepNamesOf(List<CatalogVersions.Entry> schemaChanges) throws SQLException {
    PlaceholderViews placeholders = new PlaceholderViews(session);
    placeholders.removeFromHead();
    for (CatalogVersions.Entry catalogNumber : schemaChanges) {
      createPlaceholders(
          placeholders.missing(catalogNumber.source(), mismatchedWith(catalogNumber)::contains));
    }
    keepNamesOfAbsent();
  }

  private void keepNamesOfAbsent() throws SQLException {
    List<QuarantinedRelation> quarantined = quarantine.inForce();
    if (!quarantined.isEmpty()) {
      Stored stored = own.upTo(Lsn.MAX).orElseThrow();
      new PlaceholderViews(session)
          .createOnHeadForAbsent(
              ReducedCatalog.of(stored.source(), stored.held(), quarantined),
              LockBudget.tablesOnHead(session, layout.site().shards()));
    }
  }

  /**
   * For a head that cannot get the locks to follow this catalog. It keeps its own, and returns the
   * relations that differ, which must be published as mismatched. Placeholders get their names, so
   * that no new table or column is denied. The next change undoes that. Empty if they are more than
   * the lock table has room for.
   */
  Optional<Set<Integer>> lagBehind(Catalog catalog) throws SQLException {
    Catalog kept = own.upTo(Lsn.MAX).orElseThrow().source();
    Set<Integer> differing = new TreeSet<>(new CatalogDiff(kept, catalog, Set.of()).views());
    // Only in this direction does an enum with a new label differ.
    differing.addAll(new CatalogDiff(catalog, kept, Set.of()).views());
    List<Table> candidates = differingOrHidden(catalog, differing);
    // Each has its placeholder dropped, and made again.
    if (candidates.size() > LockBudget.placeholders(session) / 2) {
      return Optional.empty();
    }
    PlaceholderViews placeholders = new PlaceholderViews(session);
    placeholders.removeFromHead();
    // A step that was made ahead of its LSN has hidden views that are right by now.
    session.call(
        "SELECT tidemark_data.unhide_views(?)",
        (Object)
            candidates.stream()
                .filter(table -> !differing.contains(table.id()))
                .map(Sql::name)
                .toArray(String[]::new));
    List<Table> closed = differingOrHidden(catalog, differing);
    closed.forEach(table -> differing.add(table.id()));
    new FreedNames(session).release(closed.stream().map(Sql::name));
    session.call(
        "SELECT tidemark_data.hide_views(?)",
        (Object) closed.stream().map(Sql::name).distinct().toArray(String[]::new));
    placeholders.createOnHead(placeholders.missing(catalog, differing::contains));
    keepNamesOfAbsent();
    return Optional.of(differing);
  }

  private List<Table> differingOrHidden(Catalog catalog, Set<Integer> differing)
      throws SQLException {
    Set<String> hidden = Set.copyOf(session.texts("SELECT held FROM tidemark_data.hidden_view"));
    return Stream.concat(
            catalog.tables().stream(), catalog.parents().stream().map(ParentTable::asTable))
        .filter(table -> differing.contains(table.id()) || hidden.contains(Sql.name(table)))
        .toList();
  }

  private void createPlaceholders(List<Table> tables) throws SQLException {
    if (!tables.isEmpty()) {
      int most = LockBudget.tablesOnHead(session, layout.site().shards());
      new PlaceholderViews(session).createOnHead(tables.subList(0, Math.min(most, tables.size())));
    }
  }

  private ReducedCatalog make(Catalog held, ReducedCatalog wanted, Lsn since) throws SQLException {
    new PlaceholderViews(session).removeFromHead();
    session.call("SELECT tidemark_data.unhide_views()");
    ContainedChange.Ddl ddl =
        target -> {
          attempted = new CatalogDiff(held, target.held(), Set.of());
          if (attempted.tables().size() * layout.site().shards() > FEW_FOREIGN_TABLES) {
            session.execute("SET LOCAL idle_in_transaction_session_timeout = '30s'");
          }
          layout.follow(session, attempted, since);
        };
    return new ContainedChange(session, ddl)
        .make(wanted, held, () -> new CatalogDiff(held, wanted.held(), Set.of()).views());
  }
}
