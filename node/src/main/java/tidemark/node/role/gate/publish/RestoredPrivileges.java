package tidemark.node.role.gate.publish;

import java.sql.SQLException;
import java.util.stream.Collectors;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.migration.SqlStatements;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.replica.versions.head.HeadRenewal;

/** The privileges on Tidemark's own objects, which {@code pg_restore --no-acl} leaves out. */
final class RestoredPrivileges {
  private static final String ARE_MISSING =
      "SELECT relacl IS NULL FROM pg_class WHERE oid = to_regclass('tidemark.consistent')";

  private RestoredPrivileges() {}

  /** Repeats the installation's grants and revocations on a copy or head that lacks them. */
  static void renew(Session session, DatabaseUri uri) throws SQLException {
    if (!session.queryBoolean(ARE_MISSING)) {
      return;
    }
    String installation =
        session.hasRelation("tidemark_data.head")
            ? HeadRenewal.layoutOf(session, uri).install()
            : Installation.script();
    session.execute(
        SqlStatements.of(installation).stream()
            .filter(each -> each.startsWith("GRANT ") || each.startsWith("REVOKE "))
            .collect(Collectors.joining(";\n")));
  }
}
