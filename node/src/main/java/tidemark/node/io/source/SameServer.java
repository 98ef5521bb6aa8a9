package tidemark.node.io.source;

import java.sql.SQLException;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;

/** Opens a connection to the same run of the same server. */
@FunctionalInterface
interface SameServer {
  Session open(Scope scope) throws SQLException;
}
