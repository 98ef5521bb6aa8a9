package tidemark.core.wal.catalog;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The columns of one catalog. They differ between releases, so the server is asked for them. */
public final class CatalogColumns {
  /**
   * One column.
   *
   * @param length negative for a varlena
   * @param alignment in bytes
   */
  public record Column(String name, int length, int alignment) {
    /** For a {@code typalign}, whose codes stand for char, short, int and double. */
    public static int alignmentOf(char code) {
      return 1 << Math.max(0, "csid".indexOf(code));
    }
  }

  private final Catalog catalog;
  private final List<Column> columns;
  private final Map<String, Integer> positions = new HashMap<>();

  public CatalogColumns(Catalog catalog, List<Column> columns) {
    this.catalog = catalog;
    this.columns = List.copyOf(columns);
    columns.forEach(column -> positions.put(column.name(), positions.size()));
  }

  public Catalog catalog() {
    return catalog;
  }

  public List<Column> all() {
    return columns;
  }

  boolean has(String name) {
    return positions.containsKey(name);
  }

  int position(String name) {
    Integer position = positions.get(name);
    if (position == null) {
      throw FollowedCatalogs.lost(catalog + " has no column " + name);
    }
    return position;
  }
}
