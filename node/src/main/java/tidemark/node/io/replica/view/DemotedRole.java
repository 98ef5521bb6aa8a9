package tidemark.node.io.replica.view;

import java.sql.SQLException;
import java.util.List;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;

/**
 * Tidemark's role on a copy, if it was a superuser and no longer is. It had given its views to
 * {@code tidemark_views}, and can change them only once it has them back.
 */
public record DemotedRole(Session session) {
  /** A session keeps the {@code is_superuser} of its start, by which our functions decide. */
  public void requireNewerSession() throws SQLException {
    if (session.queryBoolean(
        "SELECT current_setting('is_superuser')::bool AND NOT rolsuper FROM pg_roles WHERE rolname = current_user")) {
      throw new SQLException("Tidemark's role on the replica is no longer a superuser", "57000");
    }
  }

  /** One transaction for each view. Returns false if a reader's lock has kept it from ending. */
  public boolean takeViewsBack() throws SQLException {
    if (session.queryBoolean("SELECT current_setting('is_superuser')::bool")) {
      return true;
    }
    session.execute("BEGIN; SET LOCAL enable_seqscan = on; SET LOCAL jit = off");
    List<String> scripts = session.texts(Sql.load(DemotedRole.class, "take-views-back.sql"));
    session.execute("COMMIT");
    for (String script : scripts) {
      try {
        session.execute("BEGIN; SET LOCAL lock_timeout = '400ms'; " + script + "; COMMIT");
      } catch (SQLException e) {
        if (!Database.isLockWait(e)) {
          throw e;
        }
        session.execute("ROLLBACK");
        return false;
      }
    }
    return true;
  }
}
