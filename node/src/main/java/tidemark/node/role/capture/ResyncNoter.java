package tidemark.node.role.capture;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import tidemark.core.schema.Catalog;
import tidemark.core.versions.cutoff.OwedResyncs;
import tidemark.node.io.source.ResyncNotes;

/**
 * Keeps the source's notes of {@link OwedResyncs} up to date. The resyncs write them at each
 * change. The comparison of schemas does so every second, which corrects a replaced capture's.
 */
final class ResyncNoter {
  private final OwedResyncs owed = new OwedResyncs();
  private final CaptureLoop captureLoop;

  ResyncNoter(CaptureLoop captureLoop) {
    this.captureLoop = captureLoop;
  }

  synchronized void update(ResyncNotes notes) throws SQLException {
    Optional<OwedResyncs.LostRows> lost = notes.lostRows();
    Catalog catalog = captureLoop.catalog();
    notes.write(owed.lacking(catalog), lost.filter(rows -> rows.isKnownTo(catalog)).isPresent());
  }

  /** So that no cut-off is refused for a table that readers already see again. */
  synchronized void beforeOpening(List<TableResync> tables, ResyncNotes notes) throws SQLException {
    tables.forEach(table -> owed.ending(table.relation(), table.token()));
    update(notes);
  }

  synchronized void restart() {
    owed.forgetEnds();
  }
}
