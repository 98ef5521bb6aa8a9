package tidemark.node.io.replica.tables;

import static java.util.stream.Collectors.joining;

import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.site.StorageScripts;

/** Creates real tables before a sync. They are attached while they are empty, and need no scan. */
final class RealTableScripts implements StorageScripts {
  @Override
  public List<String> removals(Session session, Set<Integer> kept) throws SQLException {
    return session.texts(
        Sql.load(getClass(), "removals.sql"),
        (Object) kept.stream().mapToInt(Integer::intValue).toArray());
  }

  @Override
  public Map<Integer, String> tables(Session session, Catalog held, Set<Integer> kept)
      throws SQLException {
    return creations(held, kept, TablesLayout.hasVirtualColumns(session));
  }

  static Map<Integer, String> creations(
      Catalog held, Set<Integer> kept, boolean hasVirtualColumns) {
    RealSchema schema = new RealSchema(held);
    Map<Integer, String> scripts = new LinkedHashMap<>();
    for (int id : schema.ids()) {
      RealTable table = schema.get(id);
      scripts.put(
          id,
          kept.contains(id)
              ? SchemaScript.closure(table)
              : SchemaScript.creation(table, hasVirtualColumns));
    }
    return scripts;
  }

  @Override
  public Map<Integer, String> links(Session session, Catalog held, IntFunction<Lsn> readableFrom) {
    return attachments(held);
  }

  static Map<Integer, String> attachments(Catalog held) {
    RealSchema schema = new RealSchema(held);
    Map<Integer, String> scripts = new LinkedHashMap<>();
    for (int id : schema.ids()) {
      RealTable table = schema.get(id);
      if (!table.parents().isEmpty()) {
        scripts.put(
            id,
            table.parents().stream()
                .map(parent -> SchemaScript.attachment(table, parent))
                .collect(joining(";\n")));
      }
    }
    return scripts;
  }
}
