package tidemark.node.io.source.objects;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;

/**
 * The two things that a planned promotion changes in the source's database. The read-only setting
 * is only a default, which any session can override, so clients also lose the right to connect.
 *
 * @param readOnly whether the database sets {@code default_transaction_read_only}
 * @param grantees those who have {@code CONNECT}
 */
public record SourceAccess(boolean readOnly, List<Grantee> grantees) {
  /** An empty {@code role} is {@code PUBLIC}. */
  public record Grantee(String role, boolean grantable) {
    String sql() {
      return role.isEmpty() ? "PUBLIC" : Sql.name(role);
    }
  }

  public static SourceAccess read(Session source) throws SQLException {
    return new SourceAccess(
        source.queryBoolean(
            """
            SELECT split_part(setting, '=', 2)::bool FROM pg_db_role_setting, pg_database d, unnest(setconfig) setting
            WHERE d.oid = setdatabase AND datname = current_database() AND setrole = 0
              AND setting ^@ 'default_transaction_read_only='
            """),
        source.list(
            """
            SELECT coalesce(rolname, ''), bool_or(is_grantable)
            FROM pg_database, aclexplode(coalesce(datacl, acldefault('d', datdba))) LEFT JOIN pg_roles r ON r.oid = grantee
            WHERE datname = current_database() AND privilege_type = 'CONNECT' GROUP BY 1 ORDER BY 1
            """,
            row -> new Grantee(row.getString(1), row.getBoolean(2))));
  }

  /** Only this role may connect, and superusers, who need no grant. */
  public static SourceAccess stopped(String role) {
    return new SourceAccess(true, List.of(new Grantee(role, false)));
  }

  public boolean isStoppedFor(String role) {
    return readOnly && admitsOnly(role);
  }

  public boolean admitsPublic() {
    return grantees.stream().anyMatch(grantee -> grantee.role().isEmpty());
  }

  private boolean admitsOnly(String role) {
    return grantees.stream().allMatch(grantee -> grantee.role().equals(role));
  }

  /** This state, less what is left of the changes that were made to an {@code earlier} one. */
  public SourceAccess undoneTo(SourceAccess earlier, String role) {
    return new SourceAccess(
        readOnly && earlier.readOnly, admitsOnly(role) ? earlier.grantees : grantees);
  }

  /** The statements that lead from this state to another. They belong in one transaction. */
  public String changeTo(SourceAccess wanted, String database) {
    String name = Sql.name(database);
    List<String> statements = new ArrayList<>();
    statements.add(
        wanted.readOnly
            ? "ALTER DATABASE %s SET default_transaction_read_only = on;".formatted(name)
            : "ALTER DATABASE %s RESET default_transaction_read_only;".formatted(name));
    for (Grantee old : grantees) {
      if (!wanted.grantees.contains(old)) {
        statements.add("REVOKE CONNECT ON DATABASE %s FROM %s CASCADE;".formatted(name, old.sql()));
      }
    }
    for (Grantee each : wanted.grantees) {
      statements.add(
          "GRANT CONNECT ON DATABASE %s TO %s%s;"
              .formatted(name, each.sql(), each.grantable() ? " WITH GRANT OPTION" : ""));
    }
    return String.join(" ", statements);
  }
}
