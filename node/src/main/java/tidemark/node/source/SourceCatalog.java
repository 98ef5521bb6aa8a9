package tidemark.node.source;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import tidemark.core.Problem;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.Json;
import tidemark.node.postgres.Session;
import tidemark.node.postgres.Sql;

/** Reads from the source's system catalogs what is to be replicated. */
final class SourceCatalog {
  private final Map<String, String> queries = new HashMap<>();

  SourceCatalog(List<String> exclude) {
    String names = exclude.stream().map(Sql::literal).collect(Collectors.joining(", "));
    queries.put("excluded", "ARRAY[" + names + "]::text[]");
    queries.put("tables", query("tables.sql"));
    queries.put("types", query("types.sql"));
  }

  /** A template, in which {@code {tables}} and {@code {types}} stand for those queries. */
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

  /** The catalog, with an empty fingerprint: only the installed function can give that. */
  Catalog read(Session session) throws SQLException {
    List<Table> tables =
        session.list(query("describe-tables.sql"), row -> Json.read(row.getString(1), Table.class));
    return new Catalog(tables, session.texts(queries.get("types")), "");
  }
}
