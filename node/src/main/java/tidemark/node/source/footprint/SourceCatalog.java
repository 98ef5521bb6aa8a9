package tidemark.node.source.footprint;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import tidemark.core.Problem;
import tidemark.core.log.Moment;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Naming;
import tidemark.core.schema.Parent;
import tidemark.core.schema.Table;
import tidemark.core.schema.Type;
import tidemark.node.Json;
import tidemark.node.config.Selection;
import tidemark.node.postgres.DatabaseLocale;
import tidemark.node.postgres.Session;
import tidemark.node.postgres.Sql;

/** Reads from the source's system catalogs what is to be replicated. */
public final class SourceCatalog {
  private static final String ALL = "ARRAY(SELECT oid FROM pg_class WHERE relkind IN ('r', 'p'))";

  private static final String NAMING =
      "SELECT json_build_object('schemas', json_object_agg(oid::int4, nspname ORDER BY oid), 'renamers', '[]'::json)"
          + " FROM pg_namespace WHERE nspname !~ '^pg_'";

  private final Map<String, String> queries = new HashMap<>();

  public SourceCatalog(Selection selection) {
    queries.put("included", array(Selection.asLike(selection.include())));
    queries.put("excluded", array(Selection.asLike(selection.exclude())));
    queries.put("locale", DatabaseLocale.QUERY);
    queries.put("named", array(selection.names()));
    for (String part : List.of("carried", "column", "selected", "tables", "refusals")) {
      queries.put(part, query(part + ".sql"));
    }
  }

  private static String array(List<String> texts) {
    return texts.stream()
        .map(Sql::literal)
        .collect(Collectors.joining(", ", "ARRAY[", "]::text[]"));
  }

  /**
   * A template, in which {@code {tables}}, {@code {selected}} and the like stand for those files.
   */
  String query(String resource, Map<String, String> more) {
    Map<String, String> values = new HashMap<>(queries);
    values.putAll(more);
    return Sql.template(SourceCatalog.class, resource, values);
  }

  private String query(String resource) {
    return query(resource, Map.of());
  }

  public List<Problem> problems(Session session) throws SQLException {
    return session.problems(query("check-tables.sql"));
  }

  /** What does not stand in the way, but an operator should know. */
  public List<Problem> advice(Session session) throws SQLException {
    return session.problems(query("check-advice.sql"));
  }

  /** The OIDs of the tables that cannot be published until they have a replica identity. */
  List<Long> unidentified(Session session) throws SQLException {
    return session.list(
        "SELECT t.oid FROM (" + queries.get("tables") + ") t WHERE NOT t.identified",
        row -> row.getLong(1));
  }

  public Catalog read(Session session) throws SQLException {
    return new Catalog(
        read(session, among("describe-tables.sql", ALL), Table.class),
        read(session, among("describe-parents.sql", ALL), Parent.class),
        read(session, types(among("column-types.sql", ALL)), Type.class),
        Map.of(),
        Moment.ZERO,
        read(session, NAMING, Naming.class).get(0));
  }

  /** The body of the function that describes what a DDL command has changed. */
  String report(String footprint) {
    return query(
        "report.sql",
        Map.of(
            "name",
            footprint,
            "tables_examined",
            among("describe-tables.sql", "_examined"),
            "parents_among",
            among("describe-parents.sql", "_among"),
            "types_among",
            types(among("column-types.sql", "_among")),
            "outdated",
            among("outdated.sql", "_examined"),
            "types_altered",
            types("SELECT unnest($3)")));
  }

  /** {@code relations} is an SQL expression for an array of OIDs. */
  private String among(String resource, String relations) {
    return query(resource, Map.of("among", relations));
  }

  private String types(String roots) {
    return query("types.sql", Map.of("roots", roots));
  }

  private static <T> List<T> read(Session session, String query, Class<T> type)
      throws SQLException {
    return session.list(query, row -> Json.read(row.getString(1), type));
  }
}
