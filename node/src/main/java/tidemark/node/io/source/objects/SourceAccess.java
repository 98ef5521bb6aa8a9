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
 * @param readOnly the database's own {@code default_transaction_read_only}
 * @param grantees those who have {@code CONNECT}: first from the owner, then from each other
 */
public record SourceAccess(Setting readOnly, List<Grantee> grantees) {
  private static final String READ_ONLY =
      """
      SELECT split_part(setting, '=', 2)::bool FROM pg_db_role_setting, pg_database d, unnest(setconfig) setting
      WHERE d.oid = setdatabase AND datname = current_database() AND setrole = 0
        AND setting ^@ 'default_transaction_read_only='
      """;

  /**
   * Only a grantor can make its grant again, so the owner stands in for one that we cannot become.
   */
  private static final String GRANTEES =
      """
      SELECT coalesce(rolname, ''), is_grantable, CASE WHEN other THEN pg_get_userbyid(grantor) ELSE '' END
      FROM pg_database, aclexplode(coalesce(datacl, acldefault('d', datdba))) WITH ORDINALITY LEFT JOIN pg_roles r ON r.oid = grantee,
        LATERAL (SELECT grantor <> datdba AND pg_has_role(session_user, grantor,
          CASE WHEN current_setting('server_version_num')::int < 160000 THEN 'MEMBER' ELSE 'SET' END)) made_by(other)
      WHERE datname = current_database() AND privilege_type = 'CONNECT' ORDER BY other, CASE WHEN other THEN ordinality END, 1, 2
      """;

  /** {@code OFF} overrides the server's default, and {@code UNSET} does not. */
  public enum Setting {
    UNSET,
    OFF,
    ON
  }

  /** An empty {@code role} is {@code PUBLIC}, and an empty {@code grantor} the database's owner. */
  public record Grantee(String role, boolean grantable, String grantor) {
    String sql() {
      return role.isEmpty() ? "PUBLIC" : Sql.name(role);
    }
  }

  public static SourceAccess read(Session source) throws SQLException {
    return new SourceAccess(
        source
            .first(READ_ONLY, row -> row.getBoolean(1) ? Setting.ON : Setting.OFF)
            .orElse(Setting.UNSET),
        source.list(
            GRANTEES, row -> new Grantee(row.getString(1), row.getBoolean(2), row.getString(3))));
  }

  /** Changes whenever this state does, even if it is changed back. */
  public static String version(Session source) throws SQLException {
    return source.text(
        """
        SELECT concat(d.xmin, '/', s.xmin) FROM pg_database d LEFT JOIN pg_db_role_setting s ON setdatabase = d.oid AND setrole = 0
        WHERE datname = current_database()
        """);
  }

  /** Only this role may connect, and superusers, who need no grant. */
  public static SourceAccess stopped(String role) {
    return new SourceAccess(Setting.ON, List.of(new Grantee(role, false, "")));
  }

  public boolean isStoppedFor(String role) {
    return readOnly == Setting.ON && admitsOnly(role);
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
        readOnly == Setting.ON ? earlier.readOnly : readOnly,
        admitsOnly(role) ? earlier.grantees : grantees);
  }

  /**
   * The statements that lead from this state to another. They belong in a transaction of their own.
   */
  public String changeTo(SourceAccess wanted, String database) {
    String name = Sql.name(database);
    List<String> statements = new ArrayList<>();
    statements.add(
        switch (wanted.readOnly) {
          case UNSET -> "ALTER DATABASE %s RESET default_transaction_read_only;".formatted(name);
          case OFF -> "ALTER DATABASE %s SET default_transaction_read_only = off;".formatted(name);
          case ON -> "ALTER DATABASE %s SET default_transaction_read_only = on;".formatted(name);
        });
    for (Grantee old : grantees) {
      if (!wanted.grantees.contains(old)) {
        statements.add("REVOKE CONNECT ON DATABASE %s FROM %s CASCADE;".formatted(name, old.sql()));
      }
    }
    for (Grantee each : wanted.grantees) {
      if (!each.grantor().isEmpty()) {
        statements.add("SET LOCAL ROLE %s;".formatted(Sql.name(each.grantor())));
      }
      statements.add(
          "GRANT CONNECT ON DATABASE %s TO %s%s;"
              .formatted(name, each.sql(), each.grantable() ? " WITH GRANT OPTION" : ""));
    }
    return String.join(" ", statements);
  }
}
