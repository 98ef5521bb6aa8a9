package tidemark.core.capture;

import tidemark.core.ddl.SchemaChange;
import tidemark.core.log.Lsn;

/**
 * These queues have had the rows of every resync that was ended on them up to here. It is stored
 * with the queues before a table is reopened, so it goes back in time when they do.
 */
public record ResyncedRows(long queues, Lsn through) {
  /** Whether that resync wrote to these queues, and they have since gone back to before its end. */
  public boolean lack(SchemaChange.Open open) {
    return open.queues() == queues && !through.covers(open.rowsEnd());
  }

  public ResyncedRows with(Lsn rowsEnd) {
    return new ResyncedRows(queues, through.max(rowsEnd));
  }
}
