package tidemark.node.io.replica;

import java.sql.SQLException;
import java.util.Optional;
import tidemark.core.Problem;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Session;

/** How the rest of Tidemark learns that a database is no longer its own. */
public final class PromotedCheck {
  private PromotedCheck() {}

  /** True from the first step of a promotion on. */
  public static boolean isSo(Session session) throws SQLException {
    return session.has("tidemark.promotion");
  }

  public static Optional<Problem> problem(Session session, DatabaseUri uri) throws SQLException {
    return !isSo(session)
        ? Optional.empty()
        : Optional.of(
            new Problem(
                uri + " has been promoted",
                "It is a database in its own right, and Tidemark will not write to it again.",
                "If \"tidemark promote\" did not finish, run it again. Then run \"tidemark"
                    + " destroy\", or take the site out of the configuration."));
  }

  /** Ends the process if this is the only site. Others go on being fed. */
  public static void refuse(Session session, DatabaseUri uri, boolean onlySite)
      throws SQLException {
    Optional<Problem> problem = problem(session, uri);
    if (problem.isPresent()) {
      throw onlySite
          ? new ConfigException(problem.stream().toList())
          : new PromotedException(problem.get());
    }
  }
}
