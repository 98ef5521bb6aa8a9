package tidemark.node.io.replica.ddl;

import java.sql.SQLException;
import java.util.Set;

/** For an upgrade: makes what is generated for each table again, as this release would make it. */
public interface Renewal {
  Set<Integer> relations() throws SQLException;

  /** How many fit into the server's lock table. */
  int relationsPerTransaction() throws SQLException;

  /** In the caller's transaction. */
  void renew(Set<Integer> relations) throws SQLException;
}
