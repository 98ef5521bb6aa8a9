package tidemark.node.role.apply.tables;

import java.sql.SQLException;
import tidemark.core.controller.Assignment;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.Copy;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.CopyNotBuiltException;
import tidemark.node.io.replica.Replica;
import tidemark.node.io.replica.tables.LeaderSchema;

/** The server that an assignment writes to, and the settings under which it began. */
public record Destination(Config config, Replica replica, Assignment assignment) {
  Copy copy() {
    return config.copy(assignment.copy());
  }

  boolean waitsForClosedTables() {
    return config.site(copy().site()).waitsForClosedTables();
  }

  @SuppressWarnings("DoNotCallSuggester")
  LeaderSchema schemaOn(Session leader) throws SQLException {
    throw new SQLException("this build cannot follow a site of real tables yet", "0A000");
  }

  /** The name is that by which a later assignment ends this one's sessions. */
  Session connect(Scope scope) throws SQLException, CopyNotBuiltException {
    return replica.openForKeys(scope, "apply " + assignment.epoch());
  }
}
