package tidemark.node.io.replica.versions.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Sql;

/** Conditions that lead from a write {@code n} to the stored row {@code s}, by the key's index. */
public record KeyMatch(Table table) {
  /** An index's expression must fit into one page of {@code pg_index}. 600 columns do not. */
  private static final int MAX_DIGESTED_COLUMNS = 100;

  /** Whether the two have the same identity: their key or, without one, all their values. */
  public String same() {
    if (!table.isKeyless()) {
      return String.join(" AND ", equalities());
    }
    return digest("s.") + " = " + digest("n.") + " AND " + text("s.") + " = " + text("n.");
  }

  /** The columns by which a table without a key is indexed. */
  public List<Table.Column> digestedColumns() {
    return table.columns().subList(0, Math.min(MAX_DIGESTED_COLUMNS, table.columns().size()));
  }

  /** The indexed expression of a table without a key. It only narrows the search. */
  public String digest(String alias) {
    return "tidemark_data.digest(" + row(alias, digestedColumns()) + ")";
  }

  /** What tells the rows of a table without a key apart. */
  public String text(String alias) {
    return row(alias, table.columns()) + "::text COLLATE \"C\"";
  }

  private static String row(String alias, List<Table.Column> columns) {
    return columns.stream()
        .map(column -> alias + Sql.name(column.name()))
        .collect(Collectors.joining(", ", "ROW(", ")"));
  }

  /**
   * The same, with the index read backward. While an old snapshot keeps a row's versions, the live
   * one is the last under its key. The last column is compared by two inequalities, since with
   * equality the planner would drop the order as needless.
   */
  public String newestFirst() {
    if (table.isKeyless()) {
      return same();
    }
    List<String> tests = new ArrayList<>(equalities());
    Table.KeyColumn last = table.key().get(tests.size() - 1);
    if (!last.operatorSchema().equals("pg_catalog")) {
      return same();
    }
    tests.set(tests.size() - 1, compare(last, ">=") + " AND " + compare(last, "<="));
    return String.join(" AND ", tests) + " ORDER BY s." + asIndexed(last) + " DESC";
  }

  private List<String> equalities() {
    return table.key().stream().map(key -> compare(key, "=")).toList();
  }

  private String compare(Table.KeyColumn key, String operator) {
    return "s.%1$s OPERATOR(%2$s.%3$s) n.%1$s"
        .formatted(asIndexed(key), Sql.name(key.operatorSchema()), operator);
  }

  String asIndexed(Table.KeyColumn key) {
    return Sql.name(table.columns().get(key.position()).name())
        + (key.baseType().isEmpty() ? "" : "::" + key.baseType());
  }
}
