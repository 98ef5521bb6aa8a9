package tidemark.node.io.replica.reader;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;

/**
 * Tidemark's role on a copy, if it was a superuser and no longer is. It had given its views to
 * {@code tidemark_views}, and can change them only once it has them back. The same goes for views
 * that were given to a superuser; see {@code given-views.sql}.
 */
public record DemotedRole(Session session) {
  /** Not before an upgrade. */
  private static final String CAN_MAKE_AGAIN =
      "SELECT to_regproc('tidemark_data.make_again') IS NOT NULL";

  private static final String MAKING_AGAIN =
      "SELECT format('SELECT tidemark_data.make_again(%s)', relation::oid) FROM tidemark_data.followed"
          + " JOIN pg_class c ON c.oid = relation WHERE kind = 'TABLE'"
          + " AND CASE WHEN NOT pg_has_role(relowner, 'USAGE') THEN tidemark_data.may_make_again(relation) END";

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
    List<String> scripts =
        new ArrayList<>(session.texts(Sql.load(DemotedRole.class, "take-views-back.sql")));
    if (session.queryBoolean(CAN_MAKE_AGAIN)) {
      scripts.addAll(session.texts(MAKING_AGAIN));
    }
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
