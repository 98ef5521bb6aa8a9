package tidemark.core.handover;

import java.util.List;
import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.log.Tuple;
import tidemark.core.source.WalEvent;

/** Events for the tests of this package. */
final class Events {
  private Events() {}

  static WalEvent insert(int xid, int table, char value) {
    return new WalEvent.Insert(
        new WalEvent.Context(xid, 0),
        table,
        Tuple.of(List.of(Optional.of(Character.toString(value)))));
  }

  static WalEvent commit(int xid, long lsn) {
    return new WalEvent.Commit(xid, new TimedLsn(new Lsn(lsn), 0));
  }

  static WalEvent abort(int xid) {
    return new WalEvent.Abort(new WalEvent.Context(xid, 0));
  }
}
