package tidemark.node.io.replica.versions.view;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ReadLimit;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.versions.storage.TableLayout;

/**
 * Keeps members of {@code pg_read_all_data}, who need no grant, out of the storage of a table that
 * has row security on the source. Grants on columns do not limit them there either.
 */
public record StoragePolicy(Table table, Catalog catalog) {
  public boolean isNeeded() {
    return !limits().isEmpty();
  }

  /** For storage that has no policy yet. Empty if it needs none. */
  public String create() {
    return isNeeded() ? replace() : "";
  }

  /** Gives the storage the policy that it needs, or takes away the one that it had. */
  public String replace() {
    String script =
        Sql.template(
            StoragePolicy.class,
            "storage-policy.sql",
            Map.of(
                "versions",
                new TableLayout(table).versions(),
                "condition",
                Sql.literal(condition())));
    return ";\nDO " + Sql.literal(script) + ";\n";
  }

  /**
   * For new storage, which shows such members no row until its transaction's last schema change.
   * That may yet enable row security.
   */
  public String hold() {
    Map<String, String> values = Map.of("versions", new TableLayout(table).versions());
    return "DO " + Sql.literal(Sql.template(StoragePolicy.class, "hold-storage.sql", values));
  }

  /** Ends every {@link #hold} that no policy has replaced. */
  public static String releaseHolds() {
    return "DO " + Sql.literal(Sql.load(StoragePolicy.class, "release-storage-holds.sql"));
  }

  /** True for an exempt role, and raises 42501 for any other. */
  String condition() {
    return limits().stream()
        .map(limit -> ReaderViews.exemptArguments(limit, table.schema() + "." + table.name()))
        .map("(SELECT tidemark_data.exempt_from%s)"::formatted)
        .collect(Collectors.joining(" AND "));
  }

  private List<ReadLimit> limits() {
    return catalog.limits().on(table.id()).stream()
        .filter(limit -> limit.kind() == ReadLimit.Kind.ROW_SECURITY)
        .toList();
  }
}
