package tidemark.node.io.replica.versions.view;

import java.util.Map;
import tidemark.node.base.postgres.OwnTransactionIds;
import tidemark.node.base.postgres.Sql;

/** What the tables' views need on a copy or head, beside the {@code ReaderSchema}. */
public final class ViewFunctions {
  private ViewFunctions() {}

  /** The functions that the views call, those by which they are changed, and {@code fan_out()}. */
  public static String installScript(boolean onHead) {
    return Sql.loadAll(
            ViewFunctions.class,
            "former-install.sql",
            "replaced-types.sql",
            "make-way.sql",
            "freed-columns.sql",
            "freed-names.sql",
            "former-definition.sql",
            "open-placeholders.sql",
            "given-views.sql",
            "parents.sql",
            onHead ? "departed-on-head.sql" : "departed.sql")
        + (onHead ? "" : Sql.load(ViewFunctions.class, "groups.sql"))
        + Sql.loadAll(
            ViewFunctions.class, "no-jit.sql", "only.sql", "virtual-column.sql", "partial-dump.sql")
        + Sql.template(
            ViewFunctions.class, "at-most.sql", Map.of("on_head", Boolean.toString(onHead)))
        + Sql.template(
            ViewFunctions.class, "fan-out.sql", Map.of("operator_cost", onHead ? "1" : "0.0025"));
  }

  /**
   * For a server that keeps cut-offs, once all else is installed; see {@code enum-functions.sql}.
   */
  public static String guardingEnumFunctions() {
    return "SELECT tidemark_data.guard_enum_functions();\n";
  }

  /** A single server's short way past the guards. */
  public static String allClear() {
    return Sql.load(ViewFunctions.class, "all-clear.sql");
  }

  /** Comes after {@code tidemark_data.placeholders()} and all grants. */
  public static String refusingGrants() {
    return OwnTransactionIds.functionIn("tidemark_data")
        + Sql.load(ViewFunctions.class, "refuse-grant.sql");
  }
}
