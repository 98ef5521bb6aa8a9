package tidemark.node.io.replica.versions.collect;

import com.google.common.collect.SetMultimap;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import tidemark.core.log.Lsn;
import tidemark.core.quarantine.QuarantinedRelation;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.core.versions.collect.AnalyzeSchedule;
import tidemark.core.versions.collect.UndoSchedule;
import tidemark.core.versions.cutoff.CutoffPolicy;
import tidemark.node.base.config.Config;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.PageRanges;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.CopyNotBuiltException;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.replica.PastSnapshot;
import tidemark.node.io.replica.Replica;
import tidemark.node.io.replica.ddl.CatalogVersions;
import tidemark.node.io.replica.ddl.LastWholeRows;
import tidemark.node.io.replica.ddl.MissedChanges;
import tidemark.node.io.replica.quarantine.QuarantineTable;
import tidemark.node.io.replica.versions.storage.TableLayout;
import tidemark.node.io.replica.versions.tag.KeptVersions;
import tidemark.node.io.replica.versions.tag.TagCollector;

/**
 * Removes the row versions that were replaced at or below the consistent LSN, and keeps the
 * planner's statistics fresh.
 *
 * <p>No grace period is needed: a snapshot that sees the delete also sees that LSN. Only shards
 * keep versions longer, for heads that read at an earlier LSN. The versions that were current at a
 * cut-off stay for as long as that does.
 */
public final class OldVersionCollector {
  private static final long PAUSE_MILLIS = 1000;
  private static final long LONGEST_PAUSE_MILLIS = 5000;

  static final String SET_LOCK_TIMEOUT = "SET lock_timeout = '1s'";

  /** For the tables that hold other things than undo, and are quiet between their bursts. */
  private static final long MAX_MISSED_BYTES = 4L << 30;

  private static final long SHRINK_ABOVE_BYTES = 64 << 20;

  private static final long MANY_DEAD_ROWS = 100;

  private static final int PASSES_HELD_BACK = 30;

  /** How fast the skipped beginnings of tables are read again. */
  private static final long REREAD_NANOS_PER_BYTE = 5000;

  private static final String FIRST_ROW = "(0,0)";
  private static final String ANY_VERSION = "true";
  private static final String UNDEFINED_COLUMN = "42703";

  /**
   * Further limits, beside the copy's own consistent LSN, on removing old row versions and moved
   * rows (those passed to another channel by a key update).
   *
   * @param elsewhere what the site's other shards have quarantined
   */
  public record Bounds(Lsn versions, Lsn handovers, List<QuarantinedRelation> elsewhere) {}

  private final Session session;
  private final CatalogVersions catalogVersions;
  private final Compaction compaction;
  private final CutoffKeeper cutoffs;
  private final TagCollector tags;
  private final OldSnapshotWatch snapshotWatch = new OldSnapshotWatch();

  private final UndoSchedule undoSchedule = new UndoSchedule();
  private final AnalyzeSchedule analyzeSchedule = new AnalyzeSchedule();

  /**
   * Keeps {@code ANALYZE} of a parent from doing its children too, as it would since PostgreSQL 18.
   */
  private final String only;

  /** For each table, its count of inserts when it was last collected. */
  private final Map<String, Long> collectedAt = new HashMap<>();

  /** For each table that is known to be empty, its count of inserts at that time. */
  private final Map<String, Long> emptyAt = new HashMap<>();

  private final Set<String> unvacuumed = new HashSet<>();
  private final Deque<Lsn> recent = new ArrayDeque<>();
  private final Map<String, String> firstLive = new HashMap<>();

  /** Since when a table's beginning is skipped. A worker's connection may still insert there. */
  private final Map<String, Long> skippedNanos = new HashMap<>();

  private Map<String, TableStatistics> statistics = Map.of();

  /** Whether {@code track_counts} is on, and was at the last pass. It can change at any time. */
  private boolean countsInserts;

  private boolean wasTracking;
  private boolean sweepWasPutOff;

  public OldVersionCollector(
      Scope scope, Replica replica, Config.Apply settings, CutoffKeeper.Pins pins)
      throws SQLException, CopyNotBuiltException {
    session = replica.openAsOwner(scope, "collect");
    session.execute(
        SET_LOCK_TIMEOUT
            + "; SET synchronous_commit = off;"
            + " SET synchronize_seqscans = off; SET max_parallel_workers_per_gather = 0");
    // On a gate that has frozen, a sweep's locks would hold back every schema change.
    session.execute("SET idle_in_transaction_session_timeout = '5s'");
    // It replaces tables' functions and never calls them. A backend would keep each that it
    // checked.
    session.execute("SET check_function_bodies = off");
    only = session.number("SHOW server_version_num") >= 180000 ? "ONLY " : "";
    catalogVersions = new CatalogVersions(session);
    compaction = new Compaction(session, settings.compactWithin());
    cutoffs = new CutoffKeeper(session, new CutoffPolicy(settings.cutoffCapBytes()), pins);
    tags = new TagCollector(session);
  }

  /** Gets the collector's session after each pass. */
  @FunctionalInterface
  public interface Observer {
    void lookAt(Session copy) throws Exception;
  }

  public void run(Supplier<Bounds> allowed, Observer observer) throws Exception {
    CatalogVersions.Entry catalogNumber = catalogVersions.latest();
    // A PastSnapshot may have begun to wait before this collector's first pass.
    recent.add(new Installation(session).floor());
    for (List<?> last = List.of(); ; ) {
      long started = System.nanoTime();
      Lsn consistent = new Installation(session).consistent().orElse(Lsn.ZERO);
      Bounds bounds = allowed.get();
      Lsn versions = cutoffs.admit(bounds.versions().min(removableUpTo(consistent)));
      Map<Integer, String> removable = removableWhileQuarantined(bounds.elsewhere(), versions);
      readStatistics();
      snapshotWatch.observe(session, statistics);
      List<?> state =
          List.of(consistent, versions, bounds.handovers(), snapshotWatch.isUnchanged());
      if (!state.equals(last)) {
        last = state;
        emptyAt.values().removeIf(inserts -> inserts < 0);
        raiseFloor(versions);
        session.execute(
            "VACUUM (SKIP_LOCKED) tidemark.consistent"
                + (snapshotWatch.isUnchanged() ? "" : ", tidemark_data.channel"));
      }
      if (cutoffs.refresh()) {
        emptyAt.clear();
        firstLive.clear();
      }
      Optional<CatalogVersions.Entry> newer = catalogVersions.latestAfter(catalogNumber.number());
      catalogNumber = newer.orElse(catalogNumber);
      // Schema changes come in bursts, and the next would wait for the sweep.
      sweepWasPutOff = newer.isPresent() && !sweepWasPutOff;
      if (!sweepWasPutOff) {
        sweep(catalogNumber.source(), versions, bounds.handovers());
      }
      collectTags(catalogNumber.catalog(), versions);
      collect("inserted", versions, ANY_VERSION, ANY_VERSION);
      collect("handover", bounds.handovers().min(consistent), ANY_VERSION, ANY_VERSION);
      collect("fragment", bounds.handovers().min(consistent), ANY_VERSION, ANY_VERSION);
      maintain(catalogNumber.catalog(), versions, removable);
      observer.lookAt(session);
      // Use about half a core at most. But a long pass means that the collector is behind, and a
      // long pause would add to that.
      long worked = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - started);
      pause(Math.min(LONGEST_PAUSE_MILLIS, Math.max(PAUSE_MILLIS, worked)));
    }
  }

  private void pause(long millis) throws SQLException, InterruptedException {
    long end = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
    try {
      compaction.runUntil(end);
    } catch (SQLException e) {
      rethrowUnlessLocked(e);
    }
    TimeUnit.NANOSECONDS.sleep(end - System.nanoTime());
  }

  /** Forgets what is known of the tables that are gone, or that have been made anew. */
  private void readStatistics() throws SQLException {
    Map<String, TableStatistics> earlier = statistics;
    statistics = TableStatistics.byName(session);
    boolean tracking = session.queryBoolean("SELECT current_setting('track_counts')::bool");
    countsInserts = tracking && wasTracking;
    wasTracking = tracking;
    earlier.forEach(
        (name, then) -> {
          if (!statistics.containsKey(name) || statistics.get(name).oid() != then.oid()) {
            emptyAt.remove(name);
            firstLive.remove(name);
            skippedNanos.remove(name);
            collectedAt.remove(name);
            cutoffs.forget(name);
          }
        });
  }

  /**
   * By table, a condition that spares the versions which were current just before its quarantine,
   * here or on another shard. They are its {@link LastWholeRows}, and workers that have not failed
   * go on replacing them. Call this after reading the consistent LSN, which reaches a quarantine
   * only once that is committed.
   */
  private Map<Integer, String> removableWhileQuarantined(
      List<QuarantinedRelation> elsewhere, Lsn horizon) throws SQLException {
    SetMultimap<Integer, Lsn> spared = new LastWholeRows(session).spare(elsewhere, horizon);
    for (QuarantinedRelation each : new QuarantineTable(session).inForce()) {
      spared.put(each.id(), new Lsn(each.since().lsn().bits() - 1));
    }
    Map<Integer, String> conditions = new HashMap<>();
    spared.forEach(
        (table, lsn) ->
            conditions.merge(
                table,
                "(_tm_from > %1$d OR _tm_to <= %1$d)".formatted(lsn.bits()),
                "%s AND %s"::formatted));
    return conditions;
  }

  private void maintain(Catalog catalog, Lsn bound, Map<Integer, String> removable)
      throws SQLException, InterruptedException {
    Map<Integer, TableLayout> layouts = new HashMap<>();
    for (Table table : catalog.tables()) {
      TableLayout layout = new TableLayout(table);
      // A barrier may have renamed or retired it a moment ago.
      if (statistics.containsKey(layout.name("undo"))) {
        layouts.put(table.id(), layout);
      }
    }
    for (int table : undoSchedule.choose(uncollected(layouts), layouts.size())) {
      collectUndo(layouts.get(table), bound, removable.getOrDefault(table, ANY_VERSION));
    }
    try {
      cutoffs.endPass();
    } catch (SQLException e) {
      rethrowUnlessLocked(e);
    }
    analyze(layouts);
    for (TableLayout layout : layouts.values()) {
      if (statistics.get(layout.name("undo")).seemsEmpty()) {
        inflateRowEstimate(layout.undo()); // After somebody else's vacuum.
      }
      setFillfactor(layout);
    }
    layouts.keySet().removeAll(catalog.closed().keySet());
    try {
      compaction.observe(layouts.values(), statistics, snapshotWatch.isUnchanged());
    } catch (SQLException e) {
      rethrowUnlessLocked(e);
    }
  }

  private void collectUndo(TableLayout layout, Lsn bound, String removable) throws SQLException {
    KeptVersions kept = new KeptVersions(layout.table(), cutoffs.kept());
    collect(
        layout.name("undo"),
        bound,
        removable + " AND " + kept.isUnneeded(),
        "(%s OR NOT %s)".formatted(kept.isUnneeded(), kept.endedBy(bound)));
    try {
      cutoffs.measure(layout.table(), bound);
    } catch (SQLException e) {
      if (!UNDEFINED_COLUMN.equals(e.getSQLState())) {
        rethrowUnlessLocked(e);
      }
    }
  }

  /** Without counts, each may have grown by any amount. */
  private List<UndoSchedule.Undo> uncollected(Map<Integer, TableLayout> layouts)
      throws SQLException {
    List<UndoSchedule.Undo> found = new ArrayList<>();
    for (TableLayout layout : layouts.values()) {
      String name = layout.name("undo");
      if (needsCollecting(name)) {
        TableStatistics now = statistics.get(name);
        long added = Math.abs(now.inserts() - collectedAt.getOrDefault(name, 0L));
        // Beside long queries, only a few passes can vacuum what the others have deleted.
        if (!snapshotWatch.isUnchanged() && unvacuumed.contains(name)) {
          added += now.deadRows();
        }
        found.add(
            new UndoSchedule.Undo(
                layout.table().id(),
                now.rows(),
                countsInserts ? added : Long.MAX_VALUE,
                cutoffs.keptRows(name)));
      }
    }
    return found;
  }

  /**
   * The LSN up to which versions may be removed. It stays back while a {@link PastSnapshot} waits
   * for its LSN, but never far.
   */
  private Lsn removableUpTo(Lsn consistent) throws SQLException {
    recent.addLast(consistent);
    if (recent.size() > PASSES_HELD_BACK) {
      recent.removeFirst();
    }
    return PastSnapshot.isWanted(session) ? recent.getFirst() : consistent;
  }

  /**
   * Runs before the deletes, so that a snapshot in which a version is missing also refuses the
   * readers who need that version.
   */
  private void raiseFloor(Lsn floor) throws SQLException {
    session.call(
        "UPDATE tidemark_data.shard SET collected = greatest(collected, ?),"
            + " rebuilt_at = CASE WHEN rebuilt_at > ? THEN rebuilt_at ELSE 0 END",
        floor.bits(),
        floor.bits());
  }

  private void sweep(Catalog catalog, Lsn retired, Lsn forgotten) throws SQLException {
    try {
      catalogVersions.sweep(retired, forgotten);
      new MissedChanges(session).limit(catalog, MAX_MISSED_BYTES);
    } catch (SQLException e) {
      rethrowUnlessLocked(e);
    }
  }

  private void collectTags(Catalog catalog, Lsn floor) throws SQLException {
    try {
      unvacuumed.addAll(tags.collect(catalog, floor, cutoffs.kept()));
    } catch (SQLException e) {
      rethrowUnlessLocked(e);
    }
  }

  /** Whether the table may have rows to delete, or has deleted ones that a vacuum can now free. */
  private boolean needsCollecting(String name) throws SQLException {
    // A vacuum leaves the rows that a query from before their delete can see.
    if (isRereadDue(name)
        || (!snapshotWatch.isUnchanged()
            && (unvacuumed.contains(name) || statistics.get(name).deadRows() >= MANY_DEAD_ROWS))) {
      return true;
    }
    long known = emptyAt.getOrDefault(name, Long.MAX_VALUE);
    boolean stillEmpty =
        known == statistics.get(name).inserts()
            && (countsInserts || firstRow("tidemark_data." + name).isEmpty());
    return known >= 0 && !stillEmpty;
  }

  private boolean isRereadDue(String name) {
    return skippedNanos.containsKey(name)
        && System.nanoTime() - skippedNanos.get(name)
            > REREAD_NANOS_PER_BYTE * statistics.get(name).bytes();
  }

  /** {@code pending} is the condition for a version that a later pass has to look at. */
  private void collect(String name, Lsn bound, String removable, String pending)
      throws SQLException {
    if (!needsCollecting(name)) {
      return;
    }
    TableStatistics now = statistics.get(name);
    String table = "tidemark_data." + name;
    collectedAt.put(name, now.inserts());
    // While nothing can be removed the table grows at its end, and the rest is seldom read again.
    String from =
        snapshotWatch.isUnchanged() && !isRereadDue(name)
            ? firstLive.getOrDefault(name, FIRST_ROW)
            : FIRST_ROW;
    if (from.equals(FIRST_ROW)) {
      skippedNanos.remove(name);
    } else {
      skippedNanos.putIfAbsent(name, System.nanoTime());
    }
    String rest =
        snapshotWatch.isUnchanged()
            ? "%s WHERE ctid >= '%s'".formatted(table, from)
            : table + " WHERE true";
    delete(table, from, "_tm_to <= " + bound.bits() + " AND " + removable);
    if (snapshotWatch.isUnchanged()) {
      unvacuumed.add(name);
    } else {
      unvacuumed.remove(name);
      boolean isUndo = name.startsWith("undo_");
      boolean shrink = now.bytes() > SHRINK_ABOVE_BYTES && !isUndo;
      // Or the server would add this session's deletes to what the vacuum has counted.
      session.execute("SELECT pg_stat_force_next_flush()");
      tolerateLock(
          "VACUUM (SKIP_LOCKED, INDEX_CLEANUP ON, TRUNCATE %s) %s".formatted(shrink, table));
      if (isUndo) {
        inflateRowEstimate(table);
      }
    }
    Optional<String> left = firstRow(rest + " AND " + pending);
    if (left.isPresent() || !snapshotWatch.isUnchanged()) {
      firstLive.put(name, left.orElse(FIRST_ROW));
    }
    // The remaining rows are above the bound. With -1, the table is skipped until something
    // changes.
    emptyAt.put(name, left.isEmpty() ? now.inserts() : -1);
  }

  /** {@code from} is the first {@code ctid} to look at. */
  private void delete(String table, String from, String condition) throws SQLException {
    try {
      long first = Long.parseLong(from.substring(1, from.indexOf(',')));
      PageRanges.deleteInSteps(session, table, first, condition);
    } catch (SQLException e) {
      rethrowUnlessLocked(e);
    }
  }

  /**
   * Call after anything that updates the planner's row count of an undo table. See
   * versions/install.sql.
   */
  private void inflateRowEstimate(String undo) throws SQLException {
    tolerateLock("SELECT tidemark_data.inflate_row_estimate('" + undo + "')");
  }

  private Optional<String> firstRow(String rows) throws SQLException {
    try {
      return session.first("SELECT ctid FROM " + rows + " LIMIT 1", row -> row.getString(1));
    } catch (SQLException e) {
      rethrowUnlessLocked(e);
      return Optional.of(FIRST_ROW);
    }
  }

  /**
   * Sets the fillfactor. For the sake of an old snapshot, the lock wait is long enough for an
   * autovacuum to cancel itself, and blocks no reader or worker.
   */
  private void setFillfactor(TableLayout layout) throws SQLException {
    TableStatistics now = statistics.get(layout.name("current"));
    int wanted = snapshotWatch.fillfactor(layout.name("current"), now);
    if (wanted != now.fillfactor()) {
      boolean isUrgent = Math.min(wanted, now.fillfactor()) < OldSnapshotWatch.USUAL_FILLFACTOR;
      tolerateLock(
          "SELECT set_config('lock_timeout', '%s', true); ALTER TABLE %s SET (fillfactor = %d)"
              .formatted(isUrgent ? "2s" : "1ms", layout.current(), wanted));
    }
  }

  /** Readers' plans depend on the statistics of the parent, and on those of the current rows. */
  private void analyze(Map<Integer, TableLayout> layouts) throws SQLException {
    List<AnalyzeSchedule.Candidate> candidates = new ArrayList<>();
    layouts.forEach(
        (table, layout) -> {
          TableStatistics now = statistics.get(layout.name("current"));
          candidates.add(
              new AnalyzeSchedule.Candidate(table, now.plannedRows(), now.changedSinceAnalyze()));
        });
    long began = System.nanoTime();
    for (int table : analyzeSchedule.choose(candidates, began)) {
      TableLayout layout = layouts.get(table);
      tolerateLock("ANALYZE (SKIP_LOCKED) " + only + layout.versions() + ", " + layout.current());
      analyzeSchedule.analyzed(began, System.nanoTime());
    }
  }

  /**
   * One table that is locked, or that a barrier has just retired, must not prevent the cleanup of
   * the others.
   */
  private void tolerateLock(String statement) throws SQLException {
    try {
      session.execute(statement);
    } catch (SQLException e) {
      rethrowUnlessLocked(e);
    }
  }

  private static void rethrowUnlessLocked(SQLException failure) throws SQLException {
    if (!Database.isLockWait(failure) && !"42P01".equals(failure.getSQLState())) {
      throw failure;
    }
  }
}
