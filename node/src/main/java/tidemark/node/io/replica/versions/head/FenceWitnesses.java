package tidemark.node.io.replica.versions.head;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;

/**
 * Gives a head a way to ask every copy for its fence, which it does for readers while no gate
 * renews its lease. See {@code is_vouched_for()} in {@code head.sql}.
 */
public final class FenceWitnesses {
  /** Idle readers must not keep these connections, which the limit on readers does not count. */
  private static final String CREATE =
      """
      ALTER SERVER %1$s OPTIONS (SET use_remote_estimate 'false', ADD keep_connections 'false');
      CREATE FOREIGN TABLE tidemark_data.%1$s (fence int8) SERVER %1$s
        OPTIONS (schema_name 'tidemark_data', table_name 'fresh_fence');
      SELECT tidemark.make_private('tidemark_data.%1$s')
      """;

  private FenceWitnesses() {}

  /** Does nothing, and returns false, if another gate has taken the head over. */
  public static boolean install(Scope scope, DatabaseUri head, List<Copy> copies, long gateToken)
      throws SQLException {
    Session session = new Database("head", head).open(scope, "probe");
    session.execute("SET idle_in_transaction_session_timeout = '1s'; BEGIN");
    List<String> tables = new ArrayList<>();
    for (Copy copy : copies) {
      String name = "tidemark_witness_" + tables.size();
      String marker =
          SchemaMarker.ready(
              session.text("SELECT replicator FROM tidemark_data.head"), copy.place());
      if (!session.hasRelation("tidemark_data." + name)) {
        session.execute(ForeignServer.create(name, marker, true) + CREATE.formatted(name));
      }
      ForeignServer server = new ForeignServer(session, name);
      server.pointAt(copy);
      server.require(marker);
      tables.add("tidemark_data." + name);
    }
    boolean isOurs =
        session.queryBoolean(
            "WITH old AS (DELETE FROM tidemark_data.witnesses) INSERT INTO tidemark_data.witnesses"
                + " SELECT epoch, string_to_array(?, ',') FROM tidemark.consistent WHERE gate_token = ? RETURNING true",
            String.join(",", tables),
            gateToken);
    session.execute(isOurs ? "COMMIT" : "ROLLBACK");
    return isOurs;
  }
}
