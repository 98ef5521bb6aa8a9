package tidemark.node.io.replica.head;

import java.sql.SQLException;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;

/**
 * Queries a copy through a head, and so by the path that readers use and the gate otherwise never
 * does.
 */
public final class ProbeSession {
  private final Session session;
  private final String question;

  /** {@code number} tells the copy from the others of its site. */
  public ProbeSession(Scope scope, DatabaseUri head, Copy copy, int number) throws SQLException {
    String name = "tidemark_probe_" + number;
    question = "SELECT fence FROM tidemark_data." + name;
    session = new Database("head", head).open(scope, "probe");
    String marker =
        SchemaMarker.ready(session.text("SELECT replicator FROM tidemark_data.head"), copy.place());
    // A query that hangs would hold a snapshot, and the head's one busy row would bloat.
    session.execute(
        "SET statement_timeout = '5s'; BEGIN; "
            + ForeignServer.create(name, marker, false)
            + (" CREATE FOREIGN TABLE IF NOT EXISTS tidemark_data.%1$s (fence int8) SERVER %1$s"
                    + " OPTIONS (schema_name 'tidemark_data', table_name 'shard'); SELECT tidemark.make_private('tidemark_data.%1$s')")
                .formatted(name));
    ForeignServer server = new ForeignServer(session, name);
    server.pointAt(copy);
    server.require(marker); // In an earlier file, this number may have been another shard's.
    session.execute("COMMIT");
  }

  /** Returns whether the copy has answered. It waits for as long as a reader would. */
  public boolean ask() throws SQLException {
    try {
      session.call(question);
      return true;
    } catch (SQLException e) {
      if (session.connection().isClosed()) {
        throw e;
      }
      return false;
    }
  }
}
