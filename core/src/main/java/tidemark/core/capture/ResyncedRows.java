package tidemark.core.capture;

import tidemark.core.ddl.SchemaChange;
import tidemark.core.log.Lsn;

/**
 * These queues have had the rows of every resync that was ended on them up to here. It is stored
 * with the queues before a table is reopened, so it goes back in time when they do. It begins where
 * the WAL ended when they were made, which is beyond every resync of earlier queues.
 */
public record ResyncedRows(long queues, Lsn through) {
  /** Whether these queues have gone back to before that resync, which was on them or later ones. */
  public boolean lack(SchemaChange.Open open) {
    return !through.covers(open.rowsEnd());
  }

  public ResyncedRows with(Lsn rowsEnd) {
    return new ResyncedRows(queues, through.max(rowsEnd));
  }
}
