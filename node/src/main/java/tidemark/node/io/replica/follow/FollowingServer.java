package tidemark.node.io.replica.follow;

import java.sql.SQLException;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.definitions.DefinitionStore;

/** What differs between a single server and a head for a {@link DefinitionFollower}. */
public interface FollowingServer {
  /**
   * A query that says whether the server is still this gate's. It ends with the row lock that holds
   * off schema changes.
   */
  String lock();

  DefinitionStore definitions(Session server);

  /** Brings {@code tidemark.source_roles} up to date, unless capture does that. */
  default void storeRoles(Session server) throws SQLException {}
}
