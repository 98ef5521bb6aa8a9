package tidemark.node.io.source.objects;

import java.sql.SQLException;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import tidemark.node.base.postgres.Session;

/**
 * Finds the tables whose rows an extension may keep in other tables, or on other servers. The
 * system catalogs do not show that, so each extension's own list is read. A table of any other such
 * extension is found by its plan, when it is read; see {@code ScanCheck}.
 */
public final class RowsElsewhere {
  /** By the relation that lists them, a query for their OIDs. */
  private static final Map<String, String> LISTS =
      Map.of(
          "timescaledb_information.hypertables",
          """
          SELECT c.oid FROM timescaledb_information.hypertables JOIN pg_namespace n ON nspname = hypertable_schema
          JOIN pg_class c ON relnamespace = n.oid AND relname = hypertable_name WHERE compression_enabled""",
          "pg_catalog.pg_dist_partition",
          "SELECT logicalrelid::oid FROM pg_catalog.pg_dist_partition");

  /**
   * Anyone could give a view of their own such a name, but only a superuser adds it to an
   * extension.
   */
  private static final String PRESENT =
      """
      SELECT name FROM unnest(?::text[]) name
      JOIN pg_class c ON relname = split_part(name, '.', 2)::name AND relnamespace = to_regnamespace(split_part(name, '.', 1))
      JOIN pg_depend ON classid = c.tableoid AND objid = c.oid AND deptype = 'e'
      WHERE (SELECT rolsuper FROM pg_roles WHERE oid = relowner)""";

  private static final String WITH_CHILDREN =
      """
      WITH RECURSIVE below(oid) AS (%s UNION SELECT inhrelid FROM below JOIN pg_inherits ON inhparent = below.oid)
      SELECT oid::int4 FROM below""";

  private RowsElsewhere() {}

  public static Set<Integer> find(Session session) throws SQLException {
    Set<Integer> tables = new TreeSet<>();
    for (String list : session.texts(PRESENT, (Object) LISTS.keySet().toArray(String[]::new))) {
      tables.addAll(session.list(WITH_CHILDREN.formatted(LISTS.get(list)), row -> row.getInt(1)));
    }
    return tables;
  }
}
