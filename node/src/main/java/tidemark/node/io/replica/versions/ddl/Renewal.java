package tidemark.node.io.replica.versions.ddl;

import java.sql.SQLException;
import java.util.Set;

/** For an upgrade: makes what is generated for each table again, as this release would make it. */
public interface Renewal {
  Set<Integer> relations() throws SQLException;

  /** How many fit into the server's lock table. */
  int relationsPerTransaction() throws SQLException;

  /** What is in Tidemark's own schemas. In the caller's transaction. */
  default void renewInternals(Set<Integer> relations) throws SQLException {}

  /** The views that readers use, which users may have altered. In the caller's transaction. */
  void renewViews(Set<Integer> relations) throws SQLException;

  String nameOf(int relation);
}
