package tidemark.node.io.source.objects;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import tidemark.core.Problem;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;

/**
 * Finds out what a session may do on the source by trying it. The administrator of a hosted service
 * may replicate and create event triggers, although {@code rolsuper} and often {@code
 * rolreplication} are false.
 *
 * <p>Each attempt names an object that does not exist. PostgreSQL checks the right first, so the
 * attempt always fails and changes nothing, and its SQLSTATE tells whether the right was there.
 */
public final class SourceRights {
  private static final String REPLICATE =
      "SELECT pg_logical_slot_peek_binary_changes('tidemark_rights_check', NULL, NULL)";

  private static final String CREATE_EVENT_TRIGGER =
      "CREATE EVENT TRIGGER tidemark_rights_check ON sql_drop"
          + " EXECUTE FUNCTION pg_catalog.tidemark_rights_check()";

  private SourceRights() {}

  /** Why this session could not install Tidemark's objects and read the tables. */
  public static List<Problem> missing(Session session, SourceCatalog catalog) throws SQLException {
    return session.problems(
        catalog.query("check-role.sql", Map.of()),
        isPermitted(session, REPLICATE),
        isPermitted(session, CREATE_EVENT_TRIGGER),
        DelegatedInstall.find(session).map(DelegatedInstall::schema).orElse(""));
  }

  private static boolean isPermitted(Session session, String attempt) throws SQLException {
    try {
      session.execute(attempt);
      return true;
    } catch (SQLException e) {
      if (Database.isUnavailable(e)) {
        throw e;
      }
      return !Database.isDenied(e);
    }
  }
}
