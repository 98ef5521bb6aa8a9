package tidemark.node.io.replica.reader;

import java.util.Map;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.quarantine.QuarantineTable;

/** What readers find in the schema {@code tidemark}, in either layout and on a head. */
public final class ReaderSchema {
  /** A promotion ends these before it opens writes, since they read tables that it drops later. */
  public static final String DROP_EVENT_TRIGGERS =
      "DROP EVENT TRIGGER IF EXISTS tidemark_placeholders, tidemark_placeholders_use, tidemark_views_stay, tidemark_schemas_stay, tidemark_login";

  private ReaderSchema() {}

  /** Comes before all else. */
  public static String schemas() {
    return Sql.load(ReaderSchema.class, "schemas.sql");
  }

  /** The functions that refuse a reader, and those that carry the source's definitions. */
  public static String functions(boolean onHead) {
    return QuarantineTable.installScript()
        + Sql.loadAll(
            ReaderSchema.class,
            "readable.sql",
            "safe-drop.sql",
            "names.sql",
            "read-limits.sql",
            "replaced-views.sql",
            "source-roles.sql",
            "memberships.sql",
            "lost-rights.sql",
            "former-owners.sql",
            "unlike-text-search.sql",
            "followed.sql",
            "access-lists.sql",
            "followed-rights.sql",
            "early-grants.sql",
            "catalog-readers.sql",
            "followed-checks.sql",
            "former-routines.sql",
            "followed-withdrawal.sql",
            "yielded-types.sql",
            "followed-creation.sql",
            "following.sql",
            "withdraw-all.sql",
            "same-meaning.sql",
            "hooks.sql",
            "role-settings.sql",
            "row-filter.sql")
        + (onHead
            ? ""
            : Sql.loadAll(
                ReaderSchema.class, "stop-at-ddl.sql", "refuse-login.sql", "declared-indexes.sql"));
  }

  /** {@code tidemark.status} and its sister views. */
  public static String statusViews(boolean onHead) {
    String leased =
        onHead ? " AND until > tidemark.uptime()" : " AND tidemark.kept_its_name(version, witness)";
    return Sql.template(ReaderSchema.class, "status.sql", Map.of("leased", leased));
  }

  /** Takes back what default privileges have granted, and grants what copies and heads share. */
  public static String privileges() {
    return Sql.load(ReaderSchema.class, "make-private.sql");
  }

  /** How a reader waits for an LSN. */
  public static String waiting() {
    return Sql.load(ReaderSchema.class, "wait.sql");
  }

  /** Comes after all functions have been created. */
  public static String pinSearchPath() {
    return Sql.load(ReaderSchema.class, "pin-search-path.sql");
  }
}
