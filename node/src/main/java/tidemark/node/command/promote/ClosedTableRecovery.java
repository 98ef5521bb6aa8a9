package tidemark.node.command.promote;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tidemark.core.ProblemException;
import tidemark.core.log.CorruptException;
import tidemark.core.log.Lsn;
import tidemark.core.quarantine.PromotionChoice;
import tidemark.core.quarantine.TableFailureException;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ClosureReason;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Database;
import tidemark.node.io.replica.ddl.LastWholeRows;
import tidemark.node.io.replica.quarantine.QuarantineTable;
import tidemark.node.io.replica.versions.ddl.MissedReplay;

/** Makes the most of the tables that are closed at the final LSN, on all shards alike. */
record ClosedTableRecovery(List<SiteServer> copies, Lsn lsn) {
  /**
   * Brings the tables that were closed intact up to the final LSN, and returns the catalog in which
   * they are open. It can be repeated until the first step has run. Whether a table's rows take its
   * changes shows only here, so the operator may have yet to give it up.
   */
  Catalog reopenIn(Catalog catalog, PromotionChoice choice) throws SQLException {
    Map<Integer, ClosureReason> closed = new TreeMap<>(catalog.closed());
    for (SiteServer copy : copies) {
      closed.keySet().removeAll(copy.layout().wholeThoughClosed(copy.session()));
    }
    for (Table table : catalog.tables()) {
      if (!closed.containsKey(table.id()) || !catalog.isClosedIntact(table.id())) {
        continue;
      }
      if (catchUp(table)) {
        closed.remove(table.id());
      } else if (!choice.without().contains(table.qualifiedName())) {
        throw new ProblemException(
            "table %s cannot be brought up to %s".formatted(table.qualifiedName(), lsn),
            "Its resync had not finished, and its rows from before do not fit its later changes. The site is fenced, and takes no writes yet.",
            "To go on without the table, run the command again, and add: "
                + PromotionChoice.option(table.qualifiedName()));
      }
    }
    return catalog.withClosed(closed);
  }

  private boolean catchUp(Table table) throws SQLException {
    for (SiteServer copy : copies) {
      copy.begin("bringing %s up to %s".formatted(table.qualifiedName(), lsn), true);
      copy.session().execute("BEGIN");
    }
    boolean whole = replay(table);
    for (SiteServer copy : copies) {
      copy.session().execute(whole ? "COMMIT" : "ROLLBACK");
      copy.endWatch();
    }
    return whole;
  }

  /** The rows may be damaged, which may be why the resync was asked for. */
  private boolean replay(Table table) throws SQLException {
    try {
      MissedReplay replay = new MissedReplay(table, lsn);
      for (SiteServer copy : copies) {
        if (new QuarantineTable(copy.session()).closeIn(Catalog.EMPTY, lsn).isClosed(table.id())
            || !replay.restore(copy.session())) {
          return false;
        }
      }
      return replay.applyChanges();
    } catch (TableFailureException | CorruptException e) {
      return false;
    } catch (SQLException e) {
      if (Database.isUnavailable(e) || StepRunner.isTemporary(e)) {
        throw e;
      }
      return false;
    }
  }

  /** For each of the tables, the last LSN at which all shards that have its rows had them whole. */
  Map<Integer, Lsn> lastWhole(Catalog catalog) throws SQLException {
    Map<Integer, Lsn> common = new HashMap<>();
    for (Table table : catalog.tables()) {
      for (SiteServer copy : catalog.isClosed(table.id()) ? copies : List.<SiteServer>of()) {
        Optional<LastWholeRows.Kept> kept =
            new LastWholeRows(copy.session()).latest(table.id(), lsn);
        kept.ifPresent(rows -> common.merge(table.id(), rows.lsn(), Lsn::min));
      }
    }
    return common;
  }
}
