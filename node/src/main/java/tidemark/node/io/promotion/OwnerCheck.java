package tidemark.node.io.promotion;

import java.sql.SQLException;
import java.util.Map;
import java.util.Optional;
import tidemark.core.Problem;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;

/** Finds the owners of the source's objects that Tidemark's role on the replica cannot act as. */
public final class OwnerCheck {
  private static final String LAST_READ =
      """
      SELECT DISTINCT author ->> 'role' FROM (SELECT body FROM tidemark.definitions ORDER BY lsn DESC LIMIT 1) newest,
                                             json_array_elements(body::json -> 'authors') author
      WHERE NOT current_setting('is_superuser')::bool
      """;

  private OwnerCheck() {}

  /** By the copy's last reading of the definitions. */
  public static Optional<Problem> problem(Session copy) throws SQLException {
    String canCreate =
        "(SELECT rolsuper OR rolcreaterole FROM pg_roles WHERE rolname = current_user)";
    String user = copy.text("SELECT quote_ident(current_user)");
    return copy.first(query(LAST_READ, canCreate), row -> row.getString(1))
        .map(
            roles ->
                new Problem(
                    "Tidemark's role cannot act as " + roles,
                    "A promotion leaves out the functions, views and rules of ordinary users, with all that needs them.",
                    "Create any such role that is missing, and run: GRANT %s TO %s"
                        .formatted(roles, user)));
  }

  /** The same check as a query, for the steps of a promotion. */
  public static String queryForSteps() {
    return query("SELECT unnest(authors) FROM tidemark.promotion", "false");
  }

  private static String query(String authors, String ifMissing) {
    return Sql.template(
        OwnerCheck.class,
        "unassumable-roles.sql",
        Map.of("authors", authors, "if_missing", ifMissing));
  }
}
