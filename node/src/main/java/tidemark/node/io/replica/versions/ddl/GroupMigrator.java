package tidemark.node.io.replica.versions.ddl;

import com.google.common.collect.Sets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.apply.StagedChanges;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.ddl.SchemaChangeGroup;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.node.SourceMessageCodec;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.replica.ddl.CatalogDiff;
import tidemark.node.io.replica.ddl.CatalogVersions;
import tidemark.node.io.replica.ddl.LockBudget;
import tidemark.node.io.replica.ddl.ReaderEviction;
import tidemark.node.io.replica.ddl.RetiredObjects;
import tidemark.node.io.replica.quarantine.QuarantineTable;

/**
 * Applies a group of consecutive schema changes to a copy, in the caller's transaction.
 *
 * <p>The copy ends up as if {@link CopyMigrator} had applied each change: every one has its own
 * catalog and its own revert script, so the consistent LSN may land between any two. But a table's
 * view, functions and indexes are created only once, for its last state.
 */
final class GroupMigrator {
  private static final Logger LOG = LoggerFactory.getLogger(GroupMigrator.class);

  /** Readers of a group's tables wait until it commits. This keeps that to some 300 ms. */
  private static final int MAX_CHANGES = 64;

  /** A group holds many locks, so it hardly waits for one. */
  private static final String BEGIN = "SAVEPOINT together; SET LOCAL lock_timeout = '100ms'";

  private final Session session;
  private final boolean behindHead;
  private final CatalogVersions catalogVersions;
  private CatalogVersions.Entry latest;

  /** The caller holds {@link CatalogVersions#EXCLUSIVELY}. */
  GroupMigrator(Session session, boolean behindHead) throws SQLException {
    this.session = session;
    this.behindHead = behindHead;
    catalogVersions = new CatalogVersions(session);
    latest = catalogVersions.latest();
  }

  /** The first schema changes of the run that can be applied together. There may be none. */
  List<SchemaChangeGroup.Member> groupFrom(List<StagedChanges.Barrier> run) throws SQLException {
    ViewDeferral deferral = new ViewDeferral(session, behindHead);
    if (!latest.catalog().equals(latest.source())
        || deferral.isPending()
        || deferral.cannotWaitForTheEnd()
        || !new QuarantineTable(session).inForce().isEmpty()
        || catalogVersions.tablesAdvanced(run.get(0).commit()) > 0) {
      return List.of();
    }
    SchemaChangeGroup group =
        new SchemaChangeGroup(
            latest.source(), Math.min(MAX_CHANGES, LockBudget.tablesOnCopy(session)));
    for (StagedChanges.Barrier barrier : run) {
      if (!group.offer(
          (SchemaChange) SourceMessageCodec.CODEC.read(barrier.encodedChange()),
          barrier.commit())) {
        break;
      }
    }
    if (!deferral.siteWaits()) {
      return group.members();
    }
    // A group changes the views at once, so it takes only whole transactions that hold no site.
    List<SchemaChangeGroup.Member> open =
        group.members().stream()
            .takeWhile(member -> !member.outcome().catalog().holdsSites())
            .toList();
    return open.subList(0, throughLastEnd(open));
  }

  Set<Integer> tablesChangedBy(List<SchemaChangeGroup.Member> group) {
    return SchemaChangeGroup.changedTables(latest.source(), group);
  }

  /** How many of the members belong to transactions that end among them. */
  private static int throughLastEnd(List<SchemaChangeGroup.Member> members) {
    int ended = members.size();
    while (ended > 0 && !(members.get(ended - 1).schemaChange() instanceof SchemaChange.End)) {
      ended--;
    }
    return ended;
  }

  /** Returns false, and has changed nothing, if a statement fails or has to wait for a lock. */
  boolean tryToMake(List<SchemaChangeGroup.Member> group) throws SQLException {
    int ended = throughLastEnd(group);
    session.execute(BEGIN);
    try {
      // Readers get the names and columns of whole transactions only.
      if (ended > 0) {
        changeStorage(group.subList(0, ended));
        show(group.get(ended - 1).commit());
      }
      if (ended < group.size()) {
        changeStorage(group.subList(ended, group.size()));
      }
    } catch (SQLException e) {
      if (Database.isUnavailable(e)) {
        throw e;
      }
      LOG.debug("cannot make {} schema changes together: {}", group.size(), Database.firstLine(e));
      session.execute("ROLLBACK TO together; RELEASE together");
      return false;
    }
    session.execute("RELEASE together; " + ReaderEviction.SHORT_LOCK_TIMEOUT);
    return true;
  }

  private void changeStorage(List<SchemaChangeGroup.Member> members) throws SQLException {
    Catalog shown = catalogVersions.shown().catalog();
    Catalog last = members.get(members.size() - 1).outcome().catalog();
    // The locks that conflict with readers are taken first, so that this never waits for a reader
    // while others wait for it.
    Set<Integer> suspended =
        new HashSet<>(new CatalogDiff(latest.catalog(), last, Set.of()).views());
    migration(members.get(0).commit(), 0).suspendViews(shown, last, suspended);
    DerivedObjects derived = new DerivedObjects();
    List<CatalogVersions.Addition> additions = new ArrayList<>();
    for (SchemaChangeGroup.Member member : members) {
      Catalog after = member.outcome().catalog();
      if (member.outcome().emptied().isEmpty() && after.equals(latest.catalog())) {
        continue;
      }
      StorageMigration migration = migration(member.commit(), latest.number() + 1);
      CatalogDiff diff = migration.plan(latest.catalog(), member.outcome());
      migration.suspendViews(shown, last, Sets.difference(diff.views(), suspended));
      suspended.addAll(diff.views());
      String revert = migration.changeStorage(diff, member.schemaChange().fills());
      derived.add(diff);
      if (!revert.isEmpty() || !after.equals(latest.catalog())) {
        latest = new CatalogVersions.Entry(latest.number() + 1, member.commit(), after);
        additions.add(
            new CatalogVersions.Addition(
                latest, Optional.of(member.schemaChange()), 0, revert, diff));
      }
    }
    derived.create(session, last);
    catalogVersions.add(additions);
  }

  private void show(Lsn commit) throws SQLException {
    Optional<CatalogDiff> unshown = catalogVersions.unshown();
    if (unshown.isPresent()) {
      migration(commit, 0).show(unshown.get(), catalogVersions.lastUnshownChanges());
      catalogVersions.markShown();
    }
  }

  private StorageMigration migration(Lsn commit, long number) {
    return new StorageMigration(session, behindHead, new RetiredObjects(commit, number));
  }
}
