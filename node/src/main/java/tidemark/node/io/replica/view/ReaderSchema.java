package tidemark.node.io.replica.view;

import java.util.Map;
import tidemark.node.base.postgres.OwnTransactionIds;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.cutoff.CutoffTable;
import tidemark.node.io.replica.quarantine.QuarantineTable;

/** What readers find in the schema {@code tidemark}, on a copy and on a head alike. */
public final class ReaderSchema {
  private ReaderSchema() {}

  /** Comes before all else. */
  public static String schemas() {
    return Sql.load(ReaderSchema.class, "schemas.sql");
  }

  /**
   * The functions by which a view refuses to answer, those by which views are changed, and {@code
   * fan-out.sql}.
   */
  public static String functions(boolean onHead) {
    return QuarantineTable.installScript()
        + Sql.load(ReaderSchema.class, "readable.sql")
        + Sql.load(ReaderSchema.class, "former-install.sql")
        + Sql.load(ReaderSchema.class, "replaced-types.sql")
        + Sql.load(ReaderSchema.class, "safe-drop.sql")
        + Sql.load(ReaderSchema.class, "names.sql")
        + Sql.load(ReaderSchema.class, "make-way.sql")
        + Sql.load(ReaderSchema.class, "freed-columns.sql")
        + Sql.load(ReaderSchema.class, "freed-names.sql")
        + Sql.load(ReaderSchema.class, "read-limits.sql")
        + Sql.load(ReaderSchema.class, "replaced-views.sql")
        + Sql.load(ReaderSchema.class, "source-roles.sql")
        + Sql.load(ReaderSchema.class, "memberships.sql")
        + Sql.load(ReaderSchema.class, "lost-rights.sql")
        + Sql.load(ReaderSchema.class, "former-owners.sql")
        + Sql.load(ReaderSchema.class, "unlike-text-search.sql")
        + Sql.load(ReaderSchema.class, "former-definition.sql")
        + Sql.load(ReaderSchema.class, "followed.sql")
        + Sql.load(ReaderSchema.class, "access-lists.sql")
        + Sql.load(ReaderSchema.class, "followed-rights.sql")
        + Sql.load(ReaderSchema.class, "early-grants.sql")
        + Sql.load(ReaderSchema.class, "open-placeholders.sql")
        + Sql.load(ReaderSchema.class, "given-views.sql")
        + Sql.load(ReaderSchema.class, "catalog-readers.sql")
        + Sql.load(ReaderSchema.class, "followed-checks.sql")
        + Sql.load(ReaderSchema.class, "former-routines.sql")
        + Sql.load(ReaderSchema.class, "followed-withdrawal.sql")
        + Sql.load(ReaderSchema.class, "yielded-types.sql")
        + Sql.load(ReaderSchema.class, "followed-creation.sql")
        + Sql.load(ReaderSchema.class, "following.sql")
        + Sql.load(ReaderSchema.class, "withdraw-all.sql")
        + Sql.load(ReaderSchema.class, "same-meaning.sql")
        + Sql.load(ReaderSchema.class, "hooks.sql")
        + Sql.load(ReaderSchema.class, "role-settings.sql")
        + Sql.load(ReaderSchema.class, "row-filter.sql")
        + Sql.load(ReaderSchema.class, "parents.sql")
        + Sql.load(ReaderSchema.class, onHead ? "departed-on-head.sql" : "departed.sql")
        + (onHead ? "" : Sql.load(ReaderSchema.class, "groups.sql"))
        + (onHead ? "" : Sql.load(ReaderSchema.class, "stop-at-ddl.sql"))
        + (onHead ? "" : Sql.load(ReaderSchema.class, "refuse-login.sql"))
        + (onHead ? "" : Sql.load(ReaderSchema.class, "declared-indexes.sql"))
        + Sql.load(ReaderSchema.class, "no-jit.sql")
        + Sql.load(ReaderSchema.class, "only.sql")
        + Sql.load(ReaderSchema.class, "virtual-column.sql")
        + Sql.load(ReaderSchema.class, "partial-dump.sql")
        + Sql.template(
            ReaderSchema.class, "at-most.sql", Map.of("on_head", Boolean.toString(onHead)))
        + Sql.template(
            ReaderSchema.class, "fan-out.sql", Map.of("operator_cost", onHead ? "1" : "0.0025"));
  }

  /**
   * {@code tidemark.status} and its sister views, and all that belongs to {@code tidemark.cutoffs}.
   */
  public static String statusViews(boolean onHead) {
    String leased =
        onHead ? " AND until > tidemark.uptime()" : " AND tidemark.kept_its_name(version, witness)";
    return Sql.template(ReaderSchema.class, "status.sql", Map.of("leased", leased))
        + CutoffTable.installScript(onHead);
  }

  /**
   * For a server that keeps cut-offs, once all else is installed; see {@code enum-functions.sql}.
   */
  public static String guardingEnumFunctions() {
    return "SELECT tidemark_data.guard_enum_functions();\n";
  }

  /** Takes back what default privileges have granted, and grants what copies and heads share. */
  public static String privileges() {
    return Sql.load(ReaderSchema.class, "make-private.sql");
  }

  /** A single server's short way past the guards. */
  public static String allClear() {
    return Sql.load(ReaderSchema.class, "all-clear.sql");
  }

  /** How a reader waits for an LSN. */
  public static String waiting() {
    return Sql.load(ReaderSchema.class, "wait.sql");
  }

  /** Comes after {@code tidemark_data.placeholders()} and all grants. */
  public static String refusingGrants() {
    return OwnTransactionIds.functionIn("tidemark_data")
        + Sql.load(ReaderSchema.class, "refuse-grant.sql");
  }

  /** Comes after all functions have been created. */
  public static String pinSearchPath() {
    return Sql.load(ReaderSchema.class, "pin-search-path.sql");
  }
}
