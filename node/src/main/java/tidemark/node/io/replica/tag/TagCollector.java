package tidemark.node.io.replica.tag;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tidemark.core.apply.TagRange;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.layout.TableLayout;

/** Forgets the ranges that no one needs, after removing the versions that their tags have ended. */
public record TagCollector(Session session) {
  private static final String UNNEEDED = Sql.load(TagCollector.class, "unneeded.sql");

  /** Returns the names of the undo tables from which it has deleted. */
  public List<String> collect(Catalog catalog) throws SQLException {
    long[] ranges =
        session
            .list(
                "SELECT first_tag FROM tidemark_data.tag_range r WHERE\n" + UNNEEDED,
                row -> row.getLong(1))
            .stream()
            .mapToLong(Long::longValue)
            .toArray();
    if (ranges.length == 0) {
      return List.of();
    }
    List<String> changed = new ArrayList<>();
    for (Map.Entry<Integer, String> tags : tagsByTable(ranges)) {
      Optional<Table> table = catalog.table(tags.getKey());
      if (table.isEmpty()) {
        return changed; // The catalog is out of date.
      }
      TableLayout layout = new TableLayout(table.get());
      session.execute(
          "DELETE FROM %s WHERE _tm_to >= %d AND _tm_to <@ %s::int8multirange"
              .formatted(layout.undo(), TagRange.LOWEST_TAG, Sql.literal(tags.getValue())));
      changed.add(layout.name("undo"));
    }
    // A schema change may have retired some of that storage meanwhile.
    session.call(
        "WITH gone AS (DELETE FROM tidemark_data.tag_range r WHERE first_tag = ANY (?) AND\n"
            + UNNEEDED
            + " RETURNING first_tag, last_tag)"
            + " DELETE FROM tidemark_data.slice USING gone WHERE tag BETWEEN first_tag AND last_tag",
        ranges);
    session.execute("VACUUM (SKIP_LOCKED) tidemark_data.tag_range");
    return changed;
  }

  private List<Map.Entry<Integer, String>> tagsByTable(long[] ranges) throws SQLException {
    return session.list(
        "SELECT id, range_agg(int8range(first_tag, last_tag + 1))"
            + " FROM tidemark_data.tag_range, unnest(tables) id WHERE first_tag = ANY (?) GROUP BY id",
        row -> Map.entry(row.getInt(1), row.getString(2)),
        ranges);
  }
}
