package tidemark.core.simulation;

import java.util.List;
import tidemark.core.source.WalsenderMessages;

/** A record in the source's WAL. */
record LogRecord(long start, long end, Body body) {
  sealed interface Body {}

  record Write(int xid, int subXid, WalsenderMessages.Content content) implements Body {}

  /** Aborts these subtransactions; the whole transaction if its own id is among them. */
  record Abort(int xid, List<Integer> subXids) implements Body {}

  record Commit(int xid, long micros) implements Body {}

  /** Activity in another database. */
  record Unrelated() implements Body {}
}
