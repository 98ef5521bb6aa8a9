package tidemark.node.io.replica.versions.view;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;

/**
 * The LSN below which a view refuses its readers, which only the view's own text records. A view
 * that shows no rows, such as a placeholder, has none.
 */
public record ViewFloors(Session session) {
  private static final String QUERY = Sql.load(ViewFloors.class, "view-floor.sql");

  /** For those of the relations that have such a view, on a single server or a head. */
  public Map<Integer, Lsn> ofReaders(Catalog catalog, Set<Integer> relations) throws SQLException {
    Map<Integer, String> names = new HashMap<>();
    catalog.tables().forEach(table -> names.put(table.id(), Sql.name(table)));
    catalog.parents().forEach(parent -> names.put(parent.id(), Sql.name(parent)));
    Map<Integer, Lsn> floors = new TreeMap<>();
    for (int id : relations) {
      of(names.get(id)).ifPresent(floor -> floors.put(id, floor));
    }
    return floors;
  }

  public Optional<Lsn> onShard(Table table) throws SQLException {
    return of("tidemark_data." + new ShardView(table).name());
  }

  public Optional<Lsn> of(String view) throws SQLException {
    return session.first(QUERY, row -> new Lsn(row.getLong(1)), view);
  }
}
