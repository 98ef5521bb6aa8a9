package tidemark.node.io.source;

import java.io.IOException;
import java.sql.SQLException;
import tidemark.core.log.Lsn;
import tidemark.core.source.WalEvent;

/** A walsender's replication messages. {@link PgOutputStream} makes events of them. */
public interface MessageStream {
  /** Waits for the next message. A live source sends one every few seconds. */
  byte[] next() throws IOException, SQLException;

  /**
   * False for a logical message that Tidemark's own functions did not write. Anyone can write one.
   */
  default boolean admits(WalEvent event) throws SQLException {
    return !(event instanceof WalEvent.LogicalMessage);
  }

  /** See {@link Source.Stream#release}. */
  void release(Lsn lsn) throws IOException, SQLException;

  /** See {@link Source.Stream#requestKeepalive}. */
  default void requestKeepalive() throws IOException, SQLException {}
}
