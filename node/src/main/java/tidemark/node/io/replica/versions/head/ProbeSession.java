package tidemark.node.io.replica.versions.head;

import java.sql.SQLException;
import java.util.OptionalLong;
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
    question =
        "SELECT (extract(epoch FROM fenced_at_start) * 1000000)::int8 FROM tidemark_data.%s_start"
            .formatted(name);
    session = new Database("head", head).open(scope, "probe");
    String marker =
        SchemaMarker.ready(session.text("SELECT replicator FROM tidemark_data.head"), copy.place());
    // A query that hangs would hold a snapshot, and the head's one busy row would bloat.
    session.execute(
        "SET statement_timeout = '5s'; BEGIN; "
            + ForeignServer.create(name, marker, false)
            + (" CREATE FOREIGN TABLE IF NOT EXISTS tidemark_data.%1$s_start (fenced_at_start timestamptz) SERVER %1$s"
                    + " OPTIONS (schema_name 'tidemark_data', table_name 'shard'); SELECT tidemark.make_private('tidemark_data.%1$s_start')")
                .formatted(name));
    ForeignServer server = new ForeignServer(session, name);
    server.pointAt(copy);
    server.require(marker); // In an earlier file, this number may have been another shard's.
    session.execute("COMMIT");
  }

  /**
   * Returns when the server was started that the copy was last fenced on, in microseconds, or zero.
   * Empty if the copy has not answered. It waits for as long as a reader would.
   */
  public OptionalLong ask() throws SQLException {
    try {
      return OptionalLong.of(session.first(question, row -> row.getLong(1)).orElse(0L));
    } catch (SQLException e) {
      if (session.connection().isClosed()) {
        throw e;
      }
      return OptionalLong.empty();
    }
  }
}
