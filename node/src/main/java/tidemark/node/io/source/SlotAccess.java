package tidemark.node.io.source;

import java.sql.SQLException;
import tidemark.core.log.Lsn;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;

/**
 * The slot on one run of one server, whose WAL has been examined. Every method fails with a
 * connection error if the source's address now leads to another server, or to another run of it.
 */
public interface SlotAccess {
  String slot();

  /** Where the server's current timeline begins. */
  Lsn timelineBegin();

  /** An ordinary session. */
  Session open(Scope scope, String purpose) throws SQLException;

  /** A session that also takes replication commands, and counts as a reader of the slot. */
  Session openReplication(Scope scope) throws SQLException;

  /** Another such session, for reading the same WAL again. */
  Session openSecondReading(Scope scope) throws SQLException;

  /**
   * Takes the slot from whoever holds it, and has the source decode from this LSN on. Fails if the
   * slot's confirmed flush LSN is beyond it.
   */
  PgOutputStream logicalStream(Scope scope, Lsn from) throws SQLException;
}
