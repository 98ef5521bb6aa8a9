package tidemark.lab.rig;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;

/** A connection that is made when it is needed, and again once it has been lost or dropped. */
public final class ReconnectingConnection {
  /** Makes a new connection. */
  @FunctionalInterface
  public interface Connector {
    Connection open() throws SQLException;
  }

  private final Connector connector;
  private volatile Optional<Connection> current = Optional.empty();

  public ReconnectingConnection(Connector connector) {
    this.connector = connector;
  }

  /** For one thread. */
  public Connection get() throws SQLException {
    if (current.isEmpty() || current.get().isClosed()) {
      current = Optional.of(connector.open());
    }
    return current.get();
  }

  /** May be called from another thread, and then ends a statement that is under way. */
  public void drop() {
    try {
      if (current.isPresent()) {
        current.get().abort(Runnable::run);
      }
    } catch (SQLException alreadyBroken) {
      // The connection is being discarded anyway.
    }
  }
}
