package tidemark.node.io.replica.versions.ddl;

import com.google.common.collect.Sets;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import tidemark.core.apply.StagedChanges;
import tidemark.core.ddl.CatalogSteps;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.quarantine.QuarantinedRelation;
import tidemark.core.quarantine.ReducedCatalog;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.PageRanges;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.ddl.CatalogDiff;
import tidemark.node.io.replica.ddl.CatalogVersions;
import tidemark.node.io.replica.ddl.LockBudget;
import tidemark.node.io.replica.ddl.MissedChanges;
import tidemark.node.io.replica.ddl.ReaderEviction;
import tidemark.node.io.replica.ddl.RetiredObjects;
import tidemark.node.io.replica.quarantine.ContainedChange;
import tidemark.node.io.replica.quarantine.QuarantineTable;
import tidemark.node.io.replica.versions.storage.TableLayout;
import tidemark.node.io.replica.versions.view.FreedNames;
import tidemark.node.io.replica.versions.view.ReaderViews;
import tidemark.node.io.replica.versions.view.ShardView;

/**
 * Applies one schema change to a copy, in the caller's transaction. A relation for which that fails
 * is quarantined (closed on this server only), and one that gets new storage leaves quarantine.
 */
public final class CopyMigrator {
  /**
   * So many tables may change together with their type. It is no share of the lock table, which may
   * be given another size between two steps.
   */
  private static final int FEW_TABLES = 10;

  private final Session session;
  private final boolean behindHead;
  private final CatalogVersions catalogVersions;
  private final QuarantineTable quarantine;
  private final ViewDeferral deferral;
  private final CatalogVersions.Entry before;
  private final List<QuarantinedRelation> quarantined;
  private final ReducedCatalog present;

  /** What the latest statements were about, and so whose readers may have been in their way. */
  private CatalogDiff attempted;

  private Map<Integer, String> lockHolders = Map.of();

  /**
   * What is asked of the copy, whatever catalog it turns out to be able to hold.
   *
   * @param released the relations that leave quarantine, unless they fail again
   * @param show whether the views are to follow too
   */
  private record Request(
      Lsn commit,
      SchemaChange.Outcome outcome,
      Map<Integer, Map<Integer, String>> fills,
      Set<Integer> released,
      boolean show,
      Step step) {}

  /**
   * How one transaction's change is recorded.
   *
   * @param whole the schema change, if this transaction makes all of it
   * @param advanced how many tables it will have changed so far; 0 once it is finished
   */
  private record Step(Optional<SchemaChange> whole, int advanced) {}

  /** The caller holds {@link CatalogVersions#EXCLUSIVELY}. */
  CopyMigrator(Session session, boolean behindHead) throws SQLException {
    this.session = session;
    this.behindHead = behindHead;
    catalogVersions = new CatalogVersions(session);
    quarantine = new QuarantineTable(session);
    deferral = new ViewDeferral(session, behindHead);
    before = catalogVersions.latest();
    quarantined = quarantine.inForce();
    present = ReducedCatalog.of(before.source(), before.catalog(), quarantined);
    attempted = new CatalogDiff(before.catalog(), before.catalog(), Set.of());
  }

  /**
   * Which of these quarantined relations the copy could now hold in full. It tries, and takes
   * everything back.
   */
  public static Set<Integer> restorable(Session session, boolean behindHead, Set<Integer> relations)
      throws SQLException {
    session.execute("BEGIN; SET LOCAL lock_timeout = '100ms'; " + CatalogVersions.EXCLUSIVELY);
    CopyMigrator migrator = new CopyMigrator(session, behindHead);
    Set<Integer> restorable = new HashSet<>();
    if (migrator.catalogVersions.unshown().isEmpty()) {
      SchemaChange.Outcome unchanged = new SchemaChange.Outcome(migrator.before.source(), Set.of());
      Request request =
          new Request(
              migrator.before.since(),
              unchanged,
              Map.of(),
              relations,
              true,
              new Step(Optional.empty(), 0));
      restorable.addAll(relations);
      restorable.removeAll(migrator.make(request).reductions().keySet());
    }
    session.execute("ROLLBACK");
    return restorable;
  }

  /**
   * For a site that no longer waits for closed tables: gives a copy the views that it has deferred,
   * if any. Readers that are in the way are ended, as for any schema change.
   */
  public static void showDeferredViews(Session session, boolean behindHead, ReaderEviction eviction)
      throws SQLException {
    while (new ViewDeferral(session, behindHead).isPending()) {
      Scope evicting = eviction.clearWayFor(session);
      try (evicting) {
        session.execute("BEGIN; " + CatalogVersions.EXCLUSIVELY);
        session.execute(
            "UPDATE tidemark.consistent SET waits = false; " + ReaderEviction.SHORT_LOCK_TIMEOUT);
        CopyMigrator migrator = new CopyMigrator(session, behindHead);
        Lsn since = migrator.before.since();
        SchemaChange end = new SchemaChange.End(new TimedLsn(since, 0), 0);
        migrator.follow(
            end,
            since,
            new SchemaChange.Outcome(migrator.before.source(), Set.of()),
            new Step(Optional.of(end), 0));
        session.execute("COMMIT");
      } catch (SQLException e) {
        if (!Database.isLockWait(e)) {
          throw e;
        }
        session.execute("ROLLBACK");
        eviction.blocked(session, new CatalogDiff(Catalog.EMPTY, Catalog.EMPTY, Set.of()));
      }
    }
  }

  /** These relations are closed and left as they are, if the change would need their locks. */
  CopyMigrator avoiding(Map<Integer, String> holders) throws SQLException {
    // A site that waits for closed tables would only wait longer.
    lockHolders = holders.isEmpty() || deferral.siteWaits() ? Map.of() : holders;
    return this;
  }

  CatalogDiff attempted() {
    return attempted;
  }

  /**
   * Applies the schema change, or as much more of it as fits into one transaction. Returns whether
   * it is finished; if not, call this again in the next transaction.
   */
  boolean follow(SchemaChange schemaChange, Lsn commit) throws SQLException {
    int done = catalogVersions.tablesAdvanced(commit);
    if (deferral.cannotWaitForTheEnd()) {
      showViews(commit, new Step(Optional.empty(), done));
      return false;
    }
    Catalog start = (done == 0 ? before : catalogVersions.latestFinished()).source();
    SchemaChange.Outcome whole = schemaChange.applyTo(start);
    CatalogSteps steps = new CatalogSteps(start, whole.catalog());
    List<Integer> inTheWay = steps.typeUsersInTheWay(FEW_TABLES);
    if (inTheWay.isEmpty() || !inTheWay.stream().allMatch(id -> losesItsRows(id, whole))) {
      return advance(schemaChange, commit, whole, steps, 0, done);
    } else if (done >= inTheWay.size()) {
      CatalogSteps rest = new CatalogSteps(steps.stripping(inTheWay), whole.catalog());
      return advance(schemaChange, commit, whole, rest, inTheWay.size(), done - inTheWay.size());
    }
    int stripped = Math.min(inTheWay.size(), done + LockBudget.tablesOnCopy(session));
    follow(
        schemaChange,
        commit,
        new SchemaChange.Outcome(
            steps.stripping(inTheWay.subList(0, stripped)),
            Set.copyOf(inTheWay.subList(done, stripped))),
        new Step(Optional.empty(), stripped));
    return false;
  }

  private static boolean losesItsRows(int table, SchemaChange.Outcome outcome) {
    return outcome.emptied().contains(table) || outcome.catalog().table(table).isEmpty();
  }

  /** Gives readers the views of the storage as it is. They refuse until the commit is published. */
  private void showViews(Lsn commit, Step step) throws SQLException {
    follow(
        new SchemaChange.End(new TimedLsn(commit, 0), 0),
        commit,
        new SchemaChange.Outcome(before.source(), Set.of()),
        step);
  }

  /** Earlier transactions have stripped so many tables, and then advanced {@code done}. */
  private boolean advance(
      SchemaChange schemaChange,
      Lsn commit,
      SchemaChange.Outcome whole,
      CatalogSteps steps,
      int stripped,
      int done)
      throws SQLException {
    List<Integer> independent = steps.independentTables(whole.emptied());
    int advanced = independent.isEmpty() ? 0 : done + LockBudget.tablesOnCopy(session);
    Set<Integer> emptied = new TreeSet<>(whole.emptied());
    independent.subList(0, done).forEach(emptied::remove);
    if (advanced >= independent.size()) {
      Step last = new Step(stripped + done == 0 ? Optional.of(schemaChange) : Optional.empty(), 0);
      follow(schemaChange, commit, new SchemaChange.Outcome(whole.catalog(), emptied), last);
      return true;
    }
    emptied.retainAll(Set.copyOf(independent.subList(done, advanced)));
    Catalog between = steps.advancing(independent.subList(0, advanced));
    follow(
        schemaChange,
        commit,
        new SchemaChange.Outcome(between, emptied),
        new Step(Optional.empty(), stripped + advanced));
    return false;
  }

  private void follow(
      SchemaChange schemaChange, Lsn commit, SchemaChange.Outcome outcome, Step step)
      throws SQLException {
    Set<Integer> released = QuarantinedRelation.releasedBy(schemaChange, outcome, quarantined);
    ReducedCatalog made =
        make(
            new Request(
                commit,
                outcome,
                schemaChange.fills(),
                released,
                schemaChange instanceof SchemaChange.End,
                step));
    // This can still fail the change, so it comes before the closures, which are logged.
    if (!behindHead && !(present.absent().isEmpty() && made.absent().isEmpty())) {
      new FreedNames(session).holdAbsent(made, commit, LockBudget.placeholders(session));
    }
    Set<Integer> failedAgain = made.reductions().keySet();
    quarantine.end(released.stream().filter(id -> !failedAgain.contains(id)).toList(), commit);
    quarantine.addReductions(made, commit);
    discardDeferredChanges(outcome);
    new MissedChanges(session).follow(before.source(), schemaChange, outcome, commit);
  }

  /**
   * This uses the source's catalog: a quarantined table keeps its deferred changes, since other
   * shards may wait for the rows that their key updates move to another channel.
   */
  private void discardDeferredChanges(SchemaChange.Outcome outcome) throws SQLException {
    long[] streams =
        before.source().closed().keySet().stream()
            .filter(id -> outcome.emptied().contains(id) || outcome.catalog().table(id).isEmpty())
            .mapToLong(StagedChanges::deferredStream)
            .toArray();
    if (streams.length > 0) {
      session.call("DELETE FROM tidemark_data.stage WHERE stream = ANY (?)", streams);
    }
  }

  private ReducedCatalog make(Request request) throws SQLException {
    ReducedCatalog wanted =
        avoidingLocks(
            present.restoring(request.released()).withSource(request.outcome().catalog()), request);
    Optional<CatalogDiff> unshown = request.show() ? catalogVersions.unshown() : Optional.empty();
    return new ContainedChange(session, target -> migrate(request, target))
        .make(wanted, before.catalog(), () -> suspects(request, wanted, unshown));
  }

  private ReducedCatalog avoidingLocks(ReducedCatalog wanted, Request request) {
    if (lockHolders.isEmpty()) {
      return wanted;
    }
    Set<Integer> locked = suspects(request, wanted, Optional.empty());
    locked.retainAll(lockHolders.keySet());
    String holders =
        locked.stream().map(lockHolders::get).distinct().collect(Collectors.joining(", "));
    return wanted.leavingOutdated(
        locked, "a schema change was blocked by " + holders + ", which Tidemark may not end");
  }

  private Set<Integer> suspects(
      Request request, ReducedCatalog wanted, Optional<CatalogDiff> unshown) {
    Set<Integer> suspects = new HashSet<>(request.released());
    suspects.addAll(
        new CatalogDiff(before.catalog(), wanted.held(), request.outcome().emptied()).views());
    unshown.ifPresent(diff -> suspects.addAll(diff.views()));
    return suspects;
  }

  private void migrate(Request request, ReducedCatalog target) throws SQLException {
    Lsn commit = request.commit();
    long number = before.number() + 1;
    Catalog held = target.held();
    StorageMigration migration =
        new StorageMigration(session, behindHead, new RetiredObjects(commit, number));
    // As closed, so that a released table gets new storage, which refuses older snapshots.
    CatalogDiff diff =
        migration.plan(
            ReducedCatalog.close(
                before.catalog(), Sets.difference(request.released(), target.outdated())),
            new SchemaChange.Outcome(held, emptied(request, target, held)));
    boolean freesName = !behindHead && ReaderViews.holdsNameOfNewType(session, diff);
    boolean defers = !freesName && request.step().advanced() == 0 && deferral.isPossible();
    if (defers) {
      deferral.beginOrContinue();
    } else {
      deferral.end(present, commit);
    }
    if (freesName) {
      show(commit);
    }
    attempted = diff;
    if (behindHead) {
      session.execute(ShardView.retireStandIns(present, target, commit));
    }
    String revert =
        defers
            ? migration.runUnderViews(diff, request.fills())
            : migration.run(diff, catalogVersions.shown().catalog(), request.fills());
    if (behindHead) {
      session.execute(ShardView.createStandIns(present, target));
    }
    Step step = request.step();
    if (step.whole().isEmpty()
        || !revert.isEmpty()
        || !held.equals(before.catalog())
        || !target.source().equals(before.source())) {
      CatalogVersions.Entry entry =
          new CatalogVersions.Entry(number, commit, held, target.source());
      catalogVersions.add(
          List.of(
              new CatalogVersions.Addition(entry, step.whole(), step.advanced(), revert, diff)));
    }
    if (request.show() && (!defers || !target.source().holdsSites())) {
      if (defers) {
        deferral.end(target, commit);
      }
      show(commit);
    }
  }

  /** A stand-in is never altered, but made anew. */
  private Set<Integer> emptied(Request request, ReducedCatalog target, Catalog held)
      throws SQLException {
    Map<Integer, Table> old = before.catalog().tablesById();
    Map<Integer, Table> tables = held.tablesById();
    Set<Integer> wereReduced = present.reductions().keySet();
    Set<Integer> emptied = new HashSet<>(request.outcome().emptied());
    emptied.removeAll(unwritten(emptied, target.source(), held));
    emptied.addAll(request.released());
    for (int id : target.reductions().keySet()) {
      if (tables.containsKey(id)
          && !(wereReduced.contains(id) && tables.get(id).equals(old.get(id)))) {
        emptied.add(id);
      }
    }
    emptied.retainAll(tables.keySet());
    emptied.removeAll(target.outdated());
    return emptied;
  }

  /** The tables whose resync begins in storage that has had no row since they were closed. */
  private Set<Integer> unwritten(Set<Integer> emptied, Catalog source, Catalog held)
      throws SQLException {
    Set<Integer> unwritten = new HashSet<>();
    for (int id : emptied) {
      if (quarantined.isEmpty()
          && before.catalog().isStale(id)
          && source.closed().containsKey(id)
          && !source.isStale(id)
          && held.types().equals(before.catalog().types())
          && held.table(id).isPresent()
          && held.table(id).equals(before.catalog().table(id))
          && PageRanges.countOf(session, new TableLayout(held.table(id).get()).current()) == 0) {
        unwritten.add(id);
      }
    }
    return unwritten;
  }

  private void show(Lsn commit) throws SQLException {
    Optional<CatalogDiff> unshown = catalogVersions.unshown();
    if (unshown.isPresent()) {
      attempted = unshown.get();
      new StorageMigration(session, behindHead, new RetiredObjects(commit, 0)).show(unshown.get());
      catalogVersions.markShown();
    }
  }
}
