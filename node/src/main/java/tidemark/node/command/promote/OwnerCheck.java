package tidemark.node.command.promote;

import java.sql.SQLException;
import java.util.Map;
import java.util.Optional;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;

/** Finds the owners of the source's objects that Tidemark's role on the replica cannot act as. */
final class OwnerCheck {
  private static final String LAST_READ =
      """
      SELECT DISTINCT author ->> 'role' FROM (SELECT body FROM tidemark.definitions ORDER BY lsn DESC LIMIT 1) newest,
                                             json_array_elements(body::json -> 'authors') author
      """;

  private OwnerCheck() {}

  /** What the operator should know before agreeing, by the last reading of the definitions. */
  static Optional<String> warning(Session copy) throws SQLException {
    String canCreate =
        "(SELECT rolsuper OR rolcreaterole FROM pg_roles WHERE rolname = current_user)";
    String user = copy.text("SELECT quote_ident(current_user)");
    return copy.first(query(LAST_READ, canCreate), row -> row.getString(1))
        .map(
            roles ->
                ("Tidemark's role cannot act as %1$s, so the functions, views and rules of ordinary users will be left out,"
                        + " with all that needs them. To have them, create any such role that is missing and run: GRANT %1$s TO %2$s")
                    .formatted(roles, user));
  }

  /** The functions by which steps act as an owner. They make the same check at every step. */
  static String runAsFunctions() {
    String query = query("SELECT unnest(authors) FROM tidemark.promotion", "false");
    return Sql.template(OwnerCheck.class, "run-as.sql", Map.of("unassumable", query)) + Sql.load(OwnerCheck.class, "run-harmless.sql");
  }

  private static String query(String authors, String ifMissing) {
    return Sql.template(
        OwnerCheck.class,
        "unassumable-roles.sql",
        Map.of("authors", authors, "if_missing", ifMissing));
  }
}
