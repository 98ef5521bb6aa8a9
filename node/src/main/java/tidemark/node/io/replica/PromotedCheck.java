package tidemark.node.io.replica;

import java.sql.SQLException;
import java.util.Optional;
import tidemark.core.Problem;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Session;

/** Detects that a database has been promoted, and so no longer belongs to Tidemark. */
public final class PromotedCheck {
  private PromotedCheck() {}

  /** True from the first step of a promotion on. */
  public static boolean isPromoted(Session session) throws SQLException {
    return session.hasRelation("tidemark.promotion");
  }

  public static Optional<Problem> problem(Session session, DatabaseUri uri) throws SQLException {
    return !isPromoted(session)
        ? Optional.empty()
        : Optional.of(
            new Problem(
                uri + " has been promoted",
                "The database is no longer a replica, and Tidemark will not write to it again.",
                "If \"tidemark promote\" did not finish, run it again. Then run \"tidemark"
                    + " destroy\", or take the site out of the configuration with \"tidemark retire\"."));
  }

  /**
   * Fails if the database has been promoted. That ends the process if this is the only site;
   * otherwise replication to the other sites continues. A switchover ends the roles in either case.
   */
  public static void refuse(Session session, DatabaseUri uri, boolean onlySite)
      throws SQLException {
    Optional<Problem> problem = problem(session, uri);
    if (problem.isPresent()) {
      throw onlySite || SwitchoverRecord.decidedOn(session, uri).isPresent()
          ? new ConfigException(problem.stream().toList())
          : new PromotedException(problem.get());
    }
  }
}
