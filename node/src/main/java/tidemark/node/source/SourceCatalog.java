package tidemark.node.source;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import tidemark.core.Problem;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Parent;
import tidemark.core.schema.Table;
import tidemark.node.Json;
import tidemark.node.config.Selection;
import tidemark.node.postgres.Session;
import tidemark.node.postgres.Sql;

/** Reads from the source's system catalogs what is to be replicated. */
final class SourceCatalog {
  private final Map<String, String> queries = new HashMap<>();

  SourceCatalog(Selection selection) {
    queries.put("included", array(Selection.asLike(selection.include())));
    queries.put("excluded", array(Selection.asLike(selection.exclude())));
    queries.put("named", array(selection.names()));
    for (String part : List.of("carried", "column", "selected", "tables", "types")) {
      queries.put(part, query(part + ".sql"));
    }
    queries.put("parents", query("describe-parents.sql"));
  }

  private static String array(List<String> texts) {
    return texts.stream()
        .map(Sql::literal)
        .collect(Collectors.joining(", ", "ARRAY[", "]::text[]"));
  }

  /** A template, in which {@code {tables}}, {@code {types}} and the like stand for those files. */
  String query(String resource, Map<String, String> more) {
    Map<String, String> values = new HashMap<>(queries);
    values.putAll(more);
    return Sql.template(SourceCatalog.class, resource, values);
  }

  private String query(String resource) {
    return query(resource, Map.of());
  }

  List<Problem> problems(Session session) throws SQLException {
    return session.problems(query("check-tables.sql"));
  }

  /** The OIDs of the tables that cannot be published until they have a replica identity. */
  List<Long> unidentified(Session session) throws SQLException {
    return session.list(
        "SELECT t.oid FROM (" + queries.get("tables") + ") t WHERE NOT t.identified",
        row -> row.getLong(1));
  }

  /** The catalog, with an empty fingerprint: only the installed function can give that. */
  Catalog read(Session session) throws SQLException {
    List<Table> tables =
        session.list(query("describe-tables.sql"), row -> Json.read(row.getString(1), Table.class));
    List<Parent> parents =
        session.list(queries.get("parents"), row -> Json.read(row.getString(1), Parent.class));
    return new Catalog(tables, parents, session.texts(queries.get("types")), "");
  }
}
