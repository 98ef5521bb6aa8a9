package tidemark.node.io.source;

import java.sql.SQLException;
import tidemark.core.log.Lsn;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;

/** Lets another decoder take turns with the source's own logical decoding. */
public interface DecoderSwitch {
  /** Whether the other decoder is to be tried on this server. Asked before each stream. */
  boolean suits(Database source, Session session) throws SQLException;

  /** The initial sync is about to begin, and the first stream will start where this slot does. */
  void slotCreated(Scope scope, Database source, String slot);

  /** Wraps a logical stream that has just been started, and holds the slot. */
  Source.Stream wrap(Scope scope, SlotAccess access, LogicalStream first);

  /** Whether the other decoder is at work or soon will be, and so takes care of any backlog. */
  boolean takesBacklog();

  /** A stream from the source's logical decoding, which ends when its scope is closed. */
  record LogicalStream(Scope scope, PgOutputStream stream, Lsn from) {}
}
