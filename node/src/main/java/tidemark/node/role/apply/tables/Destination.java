package tidemark.node.role.apply.tables;

import java.sql.SQLException;
import tidemark.core.controller.Assignment;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.Copy;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.CopyNotBuiltException;
import tidemark.node.io.replica.Replica;
import tidemark.node.io.replica.tables.leader.LeaderSchemas;

/** The server that an assignment writes to, and the settings under which it began. */
public record Destination(Config config, Replica replica, Assignment assignment) {
  Copy copy() {
    return config.copy(assignment.copy());
  }

  boolean waitsForClosedTables() {
    return config.site(copy().site()).waitsForClosedTables();
  }

  LeaderSchemas schemas(Scope scope) {
    return new LeaderSchemas(
        scope, config, copy(), replica.queues(), inner -> replica.openForKeys(inner, "follow"));
  }

  /** The name is that by which a later assignment ends this one's sessions. */
  Session connect(Scope scope) throws SQLException, CopyNotBuiltException {
    return replica.openForKeys(scope, "apply " + assignment.epoch());
  }
}
