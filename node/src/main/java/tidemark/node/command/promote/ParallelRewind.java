package tidemark.node.command.promote;

import java.sql.SQLException;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Task;
import tidemark.node.io.replica.ddl.CatalogVersions;
import tidemark.node.io.replica.quarantine.QuarantineTable;
import tidemark.node.io.replica.versions.storage.TableLayout;
import tidemark.node.io.replica.versions.tag.TaggedRows;

/**
 * Rewinds the large tables that a {@link RewindToLsn} would have to scan, on several sessions, each
 * with its own range of pages. No reader sees a difference, so the ranges need not commit together,
 * and all can be repeated.
 */
record ParallelRewind(SiteServer copy, Lsn lsn, int applyConnections) {
  private static final long PAGES_PER_RANGE = 128;

  /** Returns the tables that are done, by their ids. */
  Map<Integer, RewindToLsn.Undone> run() throws Exception {
    Session session = copy.session();
    CatalogVersions versions = new CatalogVersions(session);
    Set<Integer> tagged = TaggedRows.tablesAbove(session, lsn);
    Map<Integer, RewindToLsn.Undone> done = new HashMap<>();
    if (tagged.isEmpty()) {
      return done;
    }
    CatalogVersions.Entry entry = versions.at(lsn);
    Set<Integer> altered = versions.touchedSince(entry);
    Catalog readable = versions.readableAt(lsn);
    for (Table table : entry.catalog().tables()) {
      TableLayout layout = new TableLayout(table);
      if (tagged.contains(table.id())
          && !altered.contains(table.id())
          && !readable.isClosed(table.id())
          && !new QuarantineTable(session).closeIn(Catalog.EMPTY, Lsn.MAX).isClosed(table.id())
          && pages(layout.current()) + pages(layout.undo()) > PAGES_PER_RANGE) {
        // All keys are free before the first row comes back.
        long removed = inRanges(layout.current(), range -> RewindToLsn.removal(table, lsn, range));
        long restored =
            inRanges(layout.undo(), range -> RewindToLsn.restoration(table, lsn, range));
        done.put(table.id(), new RewindToLsn.Undone(table.qualifiedName(), removed, restored));
      }
    }
    return done;
  }

  private long pages(String storage) throws SQLException {
    return copy.session()
        .number(
            "SELECT pg_relation_size(?::regclass) / current_setting('block_size')::int", storage);
  }

  /** Runs a query that counts rows for each range, and returns the sum. */
  private long inRanges(String storage, UnaryOperator<String> query) throws Exception {
    long pages = pages(storage);
    String token = copy.token();
    AtomicLong next = new AtomicLong();
    AtomicLong rows = new AtomicLong();
    int sessions =
        (int)
            Math.min(
                BatchSessions.countOn(copy.session(), applyConnections),
                1 + pages / PAGES_PER_RANGE);
    try (Scope scope = new Scope()) {
      Task task =
          () -> {
            Session session = copy.openFurther(scope, token);
            copy.monitor()
                .watch(session, "rolling back a large transaction", true, Optional.empty());
            for (long first = next.getAndAdd(PAGES_PER_RANGE);
                first < pages;
                first = next.getAndAdd(PAGES_PER_RANGE)) {
              String range =
                  "ctid >= '(%d,0)' AND ctid < '(%d,0)'".formatted(first, first + PAGES_PER_RANGE);
              rows.addAndGet(session.number(query.apply(range)));
            }
            copy.monitor().endWatch(session);
          };
      scope.runAll("rewind", sessions, Collections.nCopies(sessions, task));
    }
    return rows.get();
  }
}
